#include "engine/publishing/probation.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "engine/cadence.h"
#include "radio/mode_ac.h"

namespace wam::engine {
namespace {

// In 64 runs of formations, three second targets in four were among an id's first two reports, and
// three wrong squawks in four among a squawk's.
constexpr std::uint8_t kNeededReports = 3;

// Receptions of two aircraft that are mixed, or a squawk that is taken for an altitude, can put a
// track this far from its aircraft.
constexpr double kBesideM = 2000;
// A neighbour en route may have let a slot pass.
constexpr Duration kNeighbourLasts = 2 * slot_length(Airspace::kEnRoute) + kOldestReport;
// Of latitude: kBesideM, and the fastest flight in that time.
constexpr std::int32_t kFarthestE6 = 100'000;

constexpr double kSameLevelFt = 200;  // Two steps of Mode C.

bool count_up(std::uint8_t& reports) {
  reports += reports < kNeededReports ? 1 : 0;
  return reports == kNeededReports;
}

}  // namespace

TrackState Probation::Place::state() const {
  return state_of({.time = time, .lat_e6 = lat_e6, .lon_e6 = lon_e6, .velocity = velocity});
}

// A report with no squawk is a sign of doubt. It takes one off the count and no more, since a
// slow radar leaves some reports so.
bool Probation::History::repeats_squawk(const Report& report) {
  if (!report.squawk) {
    squawk_reports -= squawk_reports > 0 ? 1 : 0;
    return false;
  }
  if (std::exchange(squawk, *report.squawk) != *report.squawk) {
    squawk_reports = 0;
  }
  return count_up(squawk_reports) || is_emergency(squawk);
}

bool Probation::History::repeats_altitude(const Report& report) {
  if (!report.pressure_alt_ft) {
    return false;
  }
  const std::int32_t up_cm_per_s = report.velocity.value_or(Velocity{}).up_cm_per_s.value_or(0);
  const Level now{report.time, *report.pressure_alt_ft,
                  static_cast<float>(0.01 * up_cm_per_s / kMetresPerFoot)};
  const std::optional<Level> last = std::exchange(level, now);
  if (!last) {
    return false;
  }
  // It may have kept either rate of climb in between, or changed from one to the other.
  const double seconds = to_seconds(now.time - last->time);
  const auto [least, most] = std::minmax(last->climb_ft_per_s, now.climb_ft_per_s);
  const double climbed_ft = now.altitude_ft - last->altitude_ft;
  return climbed_ft >= least * seconds - kSameLevelFt &&
         climbed_ft <= most * seconds + kSameLevelFt;
}

Probation::Probation(const Ledger& ledger) {
  for (const Ledger::Entry& entry : ledger.entries()) {
    if (const auto& seen = entry.last_seen; seen && entry.track != 0) {
      places_.find_or_add(entry.target) = {entry.target, entry.last_time, seen->lat_e6,
                                           seen->lon_e6};
      History& history = histories_.find_or_add(entry.target);
      history.reports = kNeededReports;
      history.squawk = seen->squawk.value_or(0);
      history.squawk_reports = seen->squawk ? kNeededReports : 0;
      if (seen->pressure_alt_ft) {
        history.level = {entry.last_time, *seen->pressure_alt_ft};
      }
    }
  }
}

void Probation::on_mode_s(const Report& report) { note_place(report); }

bool Probation::admit(Report& report) {
  const Place& place = note_place(report);
  History& history = histories_.find_or_add(report.target);
  const bool emergency = is_emergency(report.squawk.value_or(0));
  if (!history.repeats_squawk(report)) {
    report.squawk.reset();
    report.squawk_stale = false;
  }
  if (!history.repeats_altitude(report)) {
    report.pressure_alt_ft.reset();
  }
  if (!count_up(history.reports) && !emergency && has_neighbour(place)) {
    return false;
  }
  history.reports = kNeededReports;  // It is not taken back when a neighbour comes.
  return true;
}

const Probation::Place& Probation::note_place(const Report& report) {
  return places_.find_or_add(report.target) = {report.target, report.time, report.lat_e6,
                                               report.lon_e6, report.velocity};
}

// This reads every target, at most twice in the life of a new one.
bool Probation::has_neighbour(const Place& own) const {
  const TrackState state = own.state();
  return std::ranges::any_of(places_.rows(), [&](const Place& other) {
    return std::abs(own.lat_e6 - other.lat_e6) < kFarthestE6 && own.target != other.target &&
           own.time - other.time < kNeighbourLasts && distance_m(other.state(), state) < kBesideM;
  });
}

void Probation::sweep(WallTime now) {
  places_.erase_if([now](const Place& place) {
    return std::chrono::abs(now - place.time) > Ledger::kLongestSilence;
  });
  histories_.erase_if([&](const History& one) { return places_.find(one.target) == nullptr; });
}

}  // namespace wam::engine
