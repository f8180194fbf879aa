#include "engine/publishing/probation.h"

#include <algorithm>
#include <utility>

#include "radio/mode_ac.h"

namespace wam::engine {
namespace {

// In 64 runs of formations, three second targets in four were among an id's first two reports, and
// three wrong squawks in four among a squawk's.
constexpr std::uint8_t kNeededReports = 3;

constexpr double kSameLevelFt = 200;  // Two steps of Mode C.

// A phantom of mixed receptions lasts while its aircraft keep their places, on an apron or in a
// formation. But it has no altitude, a vague place, and a report only now and then. A track that
// takes over from a close neighbour's for some seconds has no squawk, and too few replies for a
// sharp place.
constexpr std::uint32_t kVagueCm = 700;
constexpr std::uint32_t kSharpCm = 400;
constexpr std::uint8_t kNeededWithOneCode = 9;

// In so long a formation can turn, unheard, until one aircraft is where another was heading. That
// one's track then takes it for a reply or two.
constexpr Duration kTimeToCross = 3s;

bool count_up(std::uint8_t& reports, std::uint8_t needed = kNeededReports) {
  reports += reports < needed ? 1 : 0;
  return reports == needed;
}

}  // namespace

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
      places_.add({.target = entry.target,
                   .time = entry.last_time,
                   .lat_e6 = seen->lat_e6,
                   .lon_e6 = seen->lon_e6},
                  {seen->squawk, seen->pressure_alt_ft});
      History& history = histories_.find_or_add(entry.target);
      history.time = entry.last_time;
      history.published.reported(entry.last_time);
      history.passed = true;
      history.squawk = seen->squawk.value_or(0);
      history.squawk_reports = seen->squawk ? kNeededReports : 0;
      if (seen->pressure_alt_ft) {
        history.level = {entry.last_time, *seen->pressure_alt_ft};
      }
    }
  }
}

bool Probation::passes(const Draft& draft, History& history) const {
  const Report& report = draft.report;
  // With no squawk, one that has come just once may be any neighbours' codes, garbled.
  const bool has_altitude = report.pressure_alt_ft && (report.squawk || history.level);
  if (history.reports == 0) {
    history.began = report.time;
  } else if (report.time - history.time > ShownPlaces::kShownFor) {
    history.reports = std::min(history.reports, kNeededReports);
  }
  const bool steady =
      count_up(history.reports, kNeededWithOneCode) && (report.squawk || has_altitude);
  if (draft.evident_since && !places_.has_lost_neighbour(report, *draft.evident_since)) {
    return true;
  }
  if (history.reports < kNeededReports) {
    return !places_.has_neighbour(report, draft.solved_at_m);
  }
  const bool definite =
      has_altitude || report.accuracy.major_cm < (report.squawk ? kVagueCm : kSharpCm);
  // A squawk in doubt may be that of the very target which it would tell this one from.
  Report shown = report;
  if (draft.squawk_in_doubt) {
    shown.squawk.reset();
  }
  const bool distinct = shown.squawk || report.accuracy.major_cm < kSharpCm;
  return (steady || definite || !places_.has_close_neighbour(report)) &&
         (steady || distinct || !places_.may_be_taken(shown)) &&
         !places_.has_lost_neighbour(report, history.began);
}

std::optional<Refusal> Probation::admit(Draft& draft) {
  Report& report = draft.report;
  History& history = histories_.find_or_add(report.target);
  history.passed =
      history.passed || is_emergency(report.squawk.value_or(0)) || passes(draft, history);
  const WallTime last = std::exchange(history.time, report.time);
  history.squawk_is_fresh |= report.squawk && !report.squawk_stale;
  if (!history.repeats_squawk(report)) {
    report.squawk.reset();
  }
  report.squawk_stale = report.squawk && !history.squawk_is_fresh;
  if (!history.repeats_altitude(report)) {
    report.pressure_alt_ft.reset();
  }
  if (!history.passed) {
    return Refusal::kUnconfirmed;
  }
  const bool may_have_crossed = report.time - last > kTimeToCross && places_.has_swerved(report) &&
                                places_.has_lost_neighbour(report, last + kTimeToCross);
  if (may_have_crossed || places_.is_taken(report)) {
    return Refusal::kAmbiguous;
  }
  history.codes = {report.squawk, report.pressure_alt_ft};
  if (draft.squawk_in_doubt) {
    report.squawk.reset();
    report.squawk_stale = false;
  }
  if (draft.altitude_in_doubt) {
    report.pressure_alt_ft.reset();
  }
  return std::nullopt;
}

bool Probation::is_due(const Report& report, Airspace airspace) const {
  return histories_.find(report.target)->published.due(report.time, airspace);
}

void Probation::on_published(const Report& report) {
  if (report.target.kind != TargetKind::kModeAc) {
    places_.add(report, {report.squawk, report.pressure_alt_ft});
    return;
  }
  History& history = histories_.find_or_add(report.target);
  places_.add(report, history.codes);
  history.published.reported(report.time);
  history.squawk_is_fresh = false;
}

void Probation::rename(const Target& from, const Target& to) {
  histories_.rename(from, to);
  // One that was never shown has no place to swerve from, and may now be on a neighbour's aircraft.
  if (History* history = histories_.find(to);
      history != nullptr && history->published.last_report().ns == 0) {
    history->passed = false;
    history->reports = 0;
  }
  places_.rename(from, to);
}

void Probation::sweep(WallTime now) {
  places_.sweep(now);
  histories_.erase_if([now](const History& history) {
    return std::chrono::abs(now - history.time) > Ledger::kLongestSilence;
  });
}

}  // namespace wam::engine
