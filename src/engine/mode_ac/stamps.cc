#include "engine/mode_ac/stamps.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <utility>

#include "base/contains.h"
#include "engine/estimation/risk.h"
#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/degarbling/overlap.h"
#include "engine/mode_ac/grouping/plotting.h"
#include "engine/mode_ac/tracking/detection.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Before any test, a receiver may be off by a sample or a pulse, or by a good part of a frame.
constexpr std::array kOffsetSigmasM{300.0, 5000.0};
// An offset that is known to be under this is no worse than a station's other errors.
constexpr double kHarmlessM = 30;
// Sound surveys and paths leave less.
constexpr double kSoundM = 10;
// A station that is known so well is tested again only this often.
constexpr Duration kRetestedAfter = 5s;

// A plot tells so much if it gives the offset, or its own place, to within this.
constexpr double kSharpM = 60;
// A miss is beyond the solver's own test.
constexpr double kLeastMissM = 60;
constexpr double kSameMissM = 150;
// A stray reception may join or miss one plot by chance.
constexpr std::uint8_t kTellingPlots = 3;
// Misses in only a pass or two of a radar may have been echoes, so those count for a minute.
constexpr Duration kTwoPasses = 10s;
constexpr Duration kEchoCounts = 1min;
// A station may hear only a wingman for a pass or two of a radar. Naming it takes longer.
constexpr std::uint8_t kRepeatsToName = 10;
constexpr Duration kRepeatGap = 1s;
constexpr Duration kNamedFor = 10min;

using PlotStations = boost::container::static_vector<StationId, kMostHearings>;

// They lie in `room`.
std::span<const StationId> stations_of(const Plot& plot, const Context& context,
                                       PlotStations& room) {
  room.clear();
  for (const Hearing& hearing : plot.hearings) {
    room.push_back(context.sites()[hearing.station].id);
  }
  return {room.data(), room.size()};
}

// Two parked aircraft with one squawk answer a radar the same time apart for as long as they stand,
// and an echo is late alike for a whole sector. A station's own fault is the same everywhere.
bool is_elsewhere(const Ecef& place, const Ecef& first, const Ecef& station, double miss_m) {
  constexpr double kElsewhereM = 1500;
  constexpr double kSectorCosine = 0.5;
  const bool may_be_echo = miss_m > 0 && miss_m < kPulseSpacingM - kLeastMissM;
  return (place - first).norm() > kElsewhereM &&
         (!may_be_echo ||
          (place - station).normalized().dot((first - station).normalized()) < kSectorCosine);
}

}  // namespace

// A test's lasting errors do not average out, so the same test again soon adds no weight.
void ModeAcStamps::Offset::update(double measured_m, double measured_weight) {
  const double most = std::max<double>(weight, measured_weight / kUsualLastingShare);
  weight = static_cast<float>(std::min(weight + measured_weight, most));
  mean_m += static_cast<float>(measured_weight / weight * (measured_m - mean_m));
}

bool ModeAcStamps::Offset::is_off() const {
  constexpr double kSureSigmas = 4;
  return std::abs(mean_m) > 2 * kSoundM && square(mean_m) * weight > square(kSureSigmas);
}

bool ModeAcStamps::Misses::expose(WallTime now) const {
  return count == kTellingPlots && (last - first > kTwoPasses || now - last < kEchoCounts);
}

void ModeAcStamps::Misses::add(double by_m, WallTime heard, const Ecef& place,
                               const Ecef& station) {
  const bool is_alike = std::abs(by_m - miss_m) <= kSameMissM;
  if (count == 0 || (!is_alike && count == kTellingPlots && !expose(heard))) {
    *this = {1, static_cast<float>(by_m), place.cast<float>(), heard, heard};
  } else if (is_alike) {
    if (count == kTellingPlots &&
        is_elsewhere(place, place_ecef_m.cast<double>(), station, miss_m)) {
      repeats = std::min<std::uint8_t>(repeats + 1, kRepeatsToName);
      last_repeat = heard;
    }
    count = std::min<std::uint8_t>(count + 1, kTellingPlots);
    last = heard;
    fits = 0;
  } else if (count < kTellingPlots) {
    --count;
  } else if (repeats == 0) {
    miss_m = static_cast<float>(by_m);
    place_ecef_m = place.cast<float>();
  }
}

bool ModeAcStamps::Record::is_settled(WallTime now) const {
  return now - fitted < kRetestedAfter && misses.count == 0 && std::abs(offset.mean_m) < kSoundM &&
         offset.weight > square(3 / kHarmlessM);
}

// A station whose correction changes is as new, and no longer like those that it was found like.
void ModeAcStamps::follow_corrections(const Context& context) {
  const std::span<const Duration> late = context.clocks().mode_ac_late();
  if (late.empty() && taken_out_.empty()) {
    return;
  }
  const auto changed_to = [&](StationId id) {
    const std::optional<StationIndex> station = context.sites().index_of(id);
    const Duration now = station && !late.empty() ? late[*station] : 0ns;
    const auto before = taken_out_.find(id);
    const Duration change = now - (before != taken_out_.end() ? before->second : 0ns);
    return std::abs(static_cast<double>(change.count())) * kLightMetresPerNs > kHarmlessM
               ? std::optional(now)
               : std::nullopt;
  };
  for (auto& [id, record] : records_) {
    if (const std::optional<Duration> now = changed_to(id)) {
      record = {};
      makes_.dissolve({&id, 1});
      known_until_ = {};
      taken_out_[id] = *now;
    }
  }
  taken_out_.erase(std::remove_if(taken_out_.begin(), taken_out_.end(),
                                  [](const auto& each) { return each.second == 0ns; }),
                   taken_out_.end());
}

void ModeAcStamps::prepare(const Context& context) {
  constexpr Duration kAhead = 250ms;

  follow_corrections(context);
  const WallTime now = context.tick().time;
  if (std::exchange(known_revision_, context.network().revision) == context.network().revision &&
      now <= known_until_) {
    return;
  }
  known_until_ = now + kAhead;
  known_settled_.assign(context.sites().size(), false);
  for (const auto& [id, record] : records_) {
    if (const std::optional<StationIndex> station = context.sites().index_of(id)) {
      known_settled_[*station] = record.is_settled(known_until_);
    }
  }
}

bool ModeAcStamps::is_settled(StationIndex station, WallTime now, const Context& context) const {
  if (is_known_settled(station, now)) {
    return true;
  }
  const auto found = records_.find(context.sites()[station].id);
  return found != records_.end() && found->second.is_settled(now);
}

void ModeAcStamps::learn(const Plot& plot, const std::optional<Forecast>& sender,
                         const Context& context) {
  if (plot.trust == Trust::kDoubtful) {
    return;
  }
  PlotStations room;
  if (std::ranges::all_of(
          plot.hearings,
          [&](const Hearing& one) { return is_settled(one.station, plot.time, context); }) &&
      makes_.are_alike(stations_of(plot, context, room))) {
    return;
  }
  Plot in_order = plot;
  std::ranges::stable_sort(in_order.hearings, {}, &Hearing::station);
  const std::span<const StationId> stations = stations_of(in_order, context, room);
  const StampResiduals residuals(in_order, sender, context);
  const auto is_off = [&](StationId station) { return records_[station].offset.is_off(); };
  if (makes_.are_alike(stations) && std::ranges::count_if(stations, is_off) > 1) {
    makes_.dissolve(stations);
  }
  makes_.learn(stations, residuals, plot);
  // With one measurement to spare, an offset of kilometres may fit at some other place.
  if (residuals.spare() < 2) {
    return;
  }
  // Stations of two makes may have fitted at a wrong place, which clears none of them.
  const bool clears = makes_.are_alike(stations) || how_many_off(plot.time) != Makes::Off::kSeveral;
  for (std::size_t i = 0; i < stations.size(); ++i) {
    const StampEvidence::Test test = residuals.evidence().test(StationMask{1} << i);
    if (!std::isfinite(test.late_m)) {
      continue;
    }
    Record& record = records_[stations[i]];
    record.offset.update(test.late_m, test.weight);
    if (const StationIndex station = in_order.hearings[i].station; is_known_settled(station, {})) {
      known_settled_[station] = false;
    }
    if (clears && test.weight * square(kSharpM) > 1) {
      record.fitted = std::max(record.fitted, plot.time);
      if (++record.misses.fits >= kTellingPlots) {
        record.misses = {};
      }
    }
  }
}

void ModeAcStamps::learn(const Leftover& leftover, std::span<const Plot> plots,
                         const Context& context) {
  const WallTime heard = context.to_utc(leftover.time);
  if (is_known_settled(leftover.station, heard)) {
    return;
  }
  const Site& site = context.sites()[leftover.station];
  Record& record = records_[site.id];
  if (std::chrono::abs(heard - record.misses.last_repeat) < kRepeatGap ||
      heard - record.fitted < kRetestedAfter) {
    return;
  }
  for (const Plot& plot : plots) {
    if (const std::optional<double> by_m = miss_m(plot, leftover, context);
        by_m && std::abs(*by_m) > kLeastMissM && plot.covariance_m2().trace() <= square(kSharpM)) {
      record.misses.add(*by_m, heard, plot.position(), site.position_ecef_m);
      if (is_known_settled(leftover.station, {})) {
        known_settled_[leftover.station] = false;
      }
      return;
    }
  }
}

void ModeAcStamps::hear_dissent(std::span<const Plot> plots, std::span<const Leftover> leftovers,
                                const Context& context) {
  const std::vector<StationId> involved = dissent_.hear(plots, leftovers, context);
  if (!involved.empty() && how_many_off(context.tick().time) != Makes::Off::kNone) {
    makes_.dissolve(involved);
  }
}

// Each size of offset is weighed against none, by Bayes's rule. It stays untested, since one
// receiver's fault spoils report after report.
void ModeAcStamps::add_threats(std::span<const StationId> stations, WallTime now,
                               Exposure& exposure) const {
  for (std::size_t i = 0; i < stations.size(); ++i) {
    const auto add = [&](double chance, double mean_m, double sigma_m) {
      Threat& threat = add_stamp_threat(stations, i, chance, exposure);
      threat.mean_m[static_cast<Eigen::Index>(i)] = mean_m;
      threat.spread_m(static_cast<Eigen::Index>(i), 0) = sigma_m;
    };
    const auto found = records_.find(stations[i]);
    const Record record = found != records_.end() ? found->second : Record{};
    if (record.misses.expose(now)) {
      add(0.5, record.misses.miss_m, kSharpM);
    }
    const auto [mean_m, weight] = record.offset;
    for (const double sigma_m : kOffsetSigmasM) {
      const double left_m2 = 1 / (1 / square(sigma_m) + weight);
      if (std::abs(weight * mean_m * left_m2) + 3 * std::sqrt(left_m2) <= kHarmlessM) {
        continue;
      }
      const double evidence = std::min(0.5 * square(weight * mean_m) * left_m2, 50.0);
      const double odds = kModeAcOffsetChance * std::sqrt(left_m2) / sigma_m * maths::exp(evidence);
      add(odds / (1 + odds), weight * mean_m * left_m2, std::sqrt(left_m2));
    }
  }
}

void ModeAcStamps::add_shared_threats(std::span<const StationId> stations, const Timings& timings,
                                      const Fix& fix, WallTime now, Exposure& exposure) const {
  if (!makes_.are_alike(stations)) {
    makes_.add_threats(stations, {timings, fix}, how_many_off(now), exposure);
  }
}

// In a large tile, a few always have echoes.
Makes::Off ModeAcStamps::how_many_off(WallTime now) const {
  constexpr std::ptrdiff_t kOneIn = 8;
  std::vector<StationId> off = dissent_.dissenters(now);
  for (const auto& [station, record] : records_) {
    if ((record.misses.expose(now) || record.offset.is_off()) && !contains(off, station)) {
      off.push_back(station);
    }
  }
  const std::ptrdiff_t count = std::ssize(off);
  if (count <= std::ssize(records_) / (2 * kOneIn)) {
    return Makes::Off::kNone;
  }
  return count > 1 && count > std::ssize(records_) / kOneIn ? Makes::Off::kSeveral
                                                            : Makes::Off::kFew;
}

bool ModeAcStamps::contest(IslandId island, const Context& context) const {
  constexpr double kTellingSigmas = 3;
  return std::ranges::any_of(records_, [&](const auto& each) {
    const auto [mean_m, weight] = each.second.offset;
    if (!each.second.misses.expose(context.tick().time) &&
        (std::abs(mean_m) < kSoundM || square(mean_m) * weight < square(kTellingSigmas))) {
      return false;
    }
    const std::optional<StationIndex> station = context.sites().index_of(each.first);
    return station && context.clocks().is_untested(*station) &&
           context.clocks().island_of(*station) == island;
  });
}

std::vector<StationId> ModeAcStamps::misstamping(WallTime now) const {
  std::vector<StationId> stations;
  for (const auto& [station, record] : records_) {
    if (record.misses.repeats == kRepeatsToName && now - record.misses.last_repeat < kNamedFor) {
      stations.push_back(station);
    }
  }
  return stations;
}

}  // namespace wam::engine
