#include "engine/calibration/fit/intake.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <tuple>
#include <utility>

#include "engine/solving/solver.h"
#include "engine/solving/station_choice.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

constexpr Duration kUntestedSampleGap = 50ms;
constexpr double kToleratedNs2 = 60 * 60;
constexpr double kAnyPlaceM = 1e4;

struct Member {
  const ReplySample* sample = nullptr;
  const StationRecord* station = nullptr;
  float spacing_m = 0;
  StationId site = 0;
};
using Members = boost::container::static_vector<Member, kMostArrivals>;

// The first may all stand on one airfield. Those that stay are put back in the order of time.
void keep_first(std::size_t count, auto& members) {
  widen_base(members, count, kMostHearings / 2, [](const Member& one) { return one.spacing_m; });
  members.resize(std::min(members.size(), count));
  std::ranges::sort(members, {}, &Member::sample);
}

// None if a station has heard the frame twice, so that it may be of two replies.
Members members_of(std::span<const ReplySample> samples, const Records& records,
                   const Sites& sites) {
  boost::container::small_vector<Member, kMostArrivals> all;
  for (const ReplySample& sample : samples) {
    if (const std::optional<StationIndex> index = sites.index_of(sample.station)) {
      const StationRecord& station = records.stations[*index];
      prefetch_line(&station.clock);
      prefetch_value(station.adjusted);
      prefetch_line(&station.correction);
      prefetch_line(&station.correction.is_tested);
      prefetch_line(&station.unsettled_at);
      all.push_back({&sample, &station, sites.spacing_m(*index), sites.shared_site(*index)});
    }
  }
  if (all.size() > kMostArrivals) {
    keep_first(kMostArrivals, all);
  }
  Members members;
  for (const Member& member : all) {
    const ReplySample& sample = *member.sample;
    const StationRecord* const station = member.station;
    if (station->clock.refusal || !station->adjusted || !station->clock.age_at(sample.arrival) ||
        station->is_unsettled()) {
      continue;
    }
    const auto earlier = std::ranges::find(members, station, &Member::station);
    if (earlier == members.end()) {
      members.push_back(member);
    } else if (sample.arrival - earlier->sample->arrival > kSameTransmission) {
      return {};
    }
  }
  return members;
}

// Receivers at one site share its faults, and would bear each other out. The first that hears is
// tested first, since fixes then use it. After that they take turns.
void keep_one_for_each_site(Members& members) {
  const auto rank = [](const Member& one) {
    const StationRecord& station = *one.station;
    return std::tuple(station.correction.is_tested ? station.sampled_at : WallTime{}, station.id);
  };
  const Members all = std::exchange(members, {});
  for (const Member& member : all) {
    const auto mate =
        member.site != 0 ? std::ranges::find(members, member.site, &Member::site) : members.end();
    if (mate == members.end()) {
      members.push_back(member);
    } else if (rank(member) < rank(*mate)) {
      *mate = member;
    }
  }
}

bool is_wanted(const Members& members, WallTime now) {
  std::size_t wanting = 0;
  for (const auto& [sample, station, spacing_m, site] : members) {
    const Duration gap = now - station->sampled_at;
    if (gap > (station->correction.is_tested ? kLongestSampleGap : kUntestedSampleGap)) {
      return true;
    }
    wanting += gap >= kSampleGap ? 1 : 0;
  }
  return 2 * wanting > members.size();
}

// Where a reply reaches too many, those that have waited longest stay.
void keep_one_island(Members& members) {
  const auto island_of = [](const Member& member) { return member.station->adjusted->island; };
  const auto size_of = [&](const Member& member) {
    return std::ranges::count(members, island_of(member), island_of);
  };
  const IslandId largest = island_of(2 * size_of(members.front()) > std::ssize(members)
                                         ? members.front()
                                         : std::ranges::max(members, {}, size_of));
  members.erase(
      std::ranges::remove_if(members, [&](const Member& one) { return island_of(one) != largest; })
          .begin(),
      members.end());
  if (members.size() > kMostHearings) {
    std::ranges::stable_sort(members.begin() + kFewestArrivals, members.end(), {},
                             [](const Member& one) { return one.station->sampled_at; });
    keep_first(kMostHearings, members);
  }
}

// With the corrections in force.
Timing timing_of(const StoredHearing& hearing, SignalKind kind, const Site& site,
                 const StationRecord& station, Air air) {
  const Correction& correction = station.correction;
  const double late_ns =
      correction.bias_ns + (kind == SignalKind::kModeAc ? to_ns(correction.mode_ac_late) : 0);
  return {site.position_ecef_m,
          site.height_m,
          hearing.late_m / kLightMetresPerNs - late_ns,
          kToleratedNs2 + station.clock.noise_ns2 + station.clock.steady_ns2,
          std::nullopt,
          air};
}

// However badly it fits, since the misfit may be what shows a fault.
bool find_height(StoredReply& reply, const Records& records, const Sites& sites) {
  boost::container::static_vector<Timing, kMostHearings> timings;
  for (const StoredHearing& hearing : reply.hearings) {
    const StationIndex index = sites.index_of(hearing.station).value();
    timings.push_back(timing_of(hearing, reply.kind, sites[index], records.stations[index], {}));
  }
  const auto solved =
      solve({timings.data(), timings.size()},
            {.worst_sigma_m = kAnyPlaceM, .most_exclusions = 0, .worst_misfit = 1e9});
  const Fix* const fix = std::get_if<Fix>(&solved);
  reply.altitude_m = fix != nullptr ? static_cast<float>(fix->height.value_m) : 0;
  return fix != nullptr;
}

}  // namespace

std::optional<StoredReply> take_in(std::span<const ReplySample> samples, const Records& records,
                                   const Sites& sites, WallTime now) {
  Members members = members_of(samples, records, sites);
  keep_one_for_each_site(members);
  if (members.size() < kFewestArrivals || !is_wanted(members, now)) {
    return std::nullopt;
  }
  keep_one_island(members);
  const ReplySample& first = *members.front().sample;
  StoredReply reply{now, first.aircraft, first.kind,
                    static_cast<float>(first.altitude_ft.value_or(0) * kMetresPerFoot),
                    first.roughly};
  reply.has_altitude = first.altitude_ft.has_value();
  std::vector<PartId> parts;
  for (const auto& [sample, station, spacing_m, site] : members) {
    const AdjustedClock& clock = *station->adjusted;
    const auto part = std::ranges::find(parts, clock.part) - parts.begin();
    if (part == std::ssize(parts)) {
      parts.push_back(clock.part);
    }
    const double clock_ns2 = clock.offset_ns2 + station->watch.doubt_ns2() +
                             station->clock.coasting_ns2(sample->arrival);
    reply.hearings.push_back(
        {station->id,
         static_cast<float>(clock.map.ns_after(first.roughly, sample->arrival) * kLightMetresPerNs),
         static_cast<float>(clock_ns2 * maths::square(kLightMetresPerNs)),
         sample->signal_centi_dbfs, static_cast<std::uint8_t>(part)});
  }
  const bool can_test = reply.has_altitude
                            ? has_one_to_spare(reply.hearings)
                            : reply.hearings.size() >= kFewestArrivals + parts.size() &&
                                  find_height(reply, records, sites);
  return can_test ? std::optional(reply) : std::nullopt;
}

FirstLook first_look(const StoredReply& reply, const Records& records, const Sites& sites,
                     Air air) {
  constexpr double kAnyWeatherM = 500;
  boost::container::static_vector<Timing, kMostHearings> timings;
  boost::container::static_vector<std::pair<std::size_t, StationIndex>, kMostHearings> sources;
  for (std::size_t row = 0; row < reply.hearings.size(); ++row) {
    const StoredHearing& hearing = reply.hearings[row];
    const StationIndex index = sites.index_of(hearing.station).value();
    const StationRecord& station = records.stations[index];
    if (!station.is_barred()) {
      timings.push_back(timing_of(hearing, reply.kind, sites[index], station, air));
      sources.emplace_back(row, index);
    }
  }
  const auto solved =
      solve({timings.data(), timings.size()}, {.height = Height{reply.altitude_m, kAnyWeatherM},
                                               .worst_sigma_m = kAnyPlaceM,
                                               .most_exclusions = 0});
  if (const NoFix* const reason = std::get_if<NoFix>(&solved)) {
    return {*reason >= NoFix::kInconsistent};
  }
  const Fix& fix = std::get<Fix>(solved);
  FirstLook look;
  for (std::size_t i = 0; i < timings.size(); ++i) {
    const auto [row, index] = sources[i];
    const Eigen::Vector3d away_m = fix.position_ecef_m - sites[index].position_ecef_m;
    const Correction& correction = records.stations[index].correction;
    const std::size_t bearing = bearing_of(sites[index].east_north * away_m.cast<float>());
    const Echo echo =
        with_reflectors(correction.echoes.at(bearing / kBearingsInASector), correction.reflectors,
                        bearing, level_of(away_m.normalized(), sites[index].position_ecef_m));
    const double late_ns =
        timings[i].time_ns - fix.sent_ns - echo.late_ns -
        flight_time_ns(away_m.norm(), fix.height.value_m, sites[index].height_m, air);
    look.late_sigmas.at(row) =
        static_cast<float>(late_ns / std::sqrt(timings[i].variance_ns2 - kToleratedNs2 +
                                               maths::square(echo.sigma_ns)));
    look.late_tolerances.at(row) = static_cast<float>(
        late_ns / std::sqrt(timings[i].variance_ns2 + maths::square(echo.sigma_ns)));
  }
  return look;
}

}  // namespace wam::engine
