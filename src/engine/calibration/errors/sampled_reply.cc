#include "engine/calibration/errors/sampled_reply.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "engine/solving/limits.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Echoes and biases that are not learned yet. Such errors move a fix by some 30 m.
constexpr double kToleratedNs2 = 100 * 100;
// Aircraft are often weaker than beacons. No receiver that is of use is noisier than the limit.
constexpr double kToleratedNoiseRatio = 2;
constexpr double kMostNoiseNs2 = 150 * 150;
constexpr int kMostEchoes = 2;

struct Member {
  const ReplySample* sample = nullptr;
  StationIndex index = 0;
  IslandId island = 0;
};
using Members = SampledReply::List<Member>;

Members members_of(std::span<const ReplySample> samples, const Records& records,
                   const Sites& sites) {
  for (const ReplySample& sample : samples) {
    if (const auto index = sites.index_of(sample.station)) {
      prefetch_value(records.stations[*index].adjusted);
      prefetch_value(records.stations[*index].errors);
      prefetch_line(&sites[*index]);
    }
  }
  Members members;
  for (const ReplySample& sample : samples) {
    const std::optional<StationIndex> index = sites.index_of(sample.station);
    if (!index || members.size() == kMostArrivals) {
      continue;
    }
    const StationRecord& station = records.stations[*index];
    if (station.clock.refusal || !station.adjusted || !station.clock.age_at(sample.arrival)) {
      continue;
    }
    const auto earlier = std::ranges::find(members, *index, &Member::index);
    if (earlier == members.end()) {
      members.push_back({&sample, *index, station.adjusted->island});
    } else if (sample.arrival - earlier->sample->arrival > kSameTransmission) {
      return {};
    }
  }
  return members;
}

void keep_largest_island(Members& members) {
  if (std::ranges::adjacent_find(members, std::not_equal_to{}, &Member::island) == members.end()) {
    return;
  }
  const IslandId largest = std::ranges::max(members, {}, [&](const Member& member) {
                             return std::ranges::count(members, member.island, &Member::island);
                           }).island;
  const auto others = std::ranges::remove_if(
      members, [&](const Member& member) { return member.island != largest; });
  members.erase(others.begin(), others.end());
}

// Keeps the order of time within both parts, and returns how many the references are. Where most
// stations are excluded, those that are not proven faulty must serve, or none would ever be
// cleared.
std::size_t put_references_first(Members& members, const Records& records) {
  const auto is_trusted = [&](const Member& member) {
    return !records.stations[member.index].integrity.is_excluded();
  };
  const auto trusted = static_cast<std::size_t>(std::ranges::count_if(members, is_trusted));
  if (trusted == members.size()) {
    return trusted;
  }
  const auto others = std::ranges::stable_partition(members, [&](const Member& member) {
    return trusted >= kFewestArrivals ? is_trusted(member)
                                      : !records.stations[member.index].integrity.is_faulty();
  });
  return members.size() - others.size();
}

// An echo was learned against the other stations. Were it then trusted as a clear path is, they and
// the air would be learned against it in turn, and all would drift together for hours.
Echo doubted(Echo echo) {
  echo.sigma_ns = static_cast<std::uint16_t>(maths::hypot(echo.sigma_ns, echo.late_ns));
  return echo;
}

}  // namespace

SampledReply::SampledReply(std::span<const ReplySample> samples, const Records& records,
                           const Sites& sites, const NoiseBySignal& noise, Air air)
    : source(samples.front().source),
      kind(samples.front().kind),
      pressure_alt_m(samples.front().altitude_ft * kMetresPerFoot) {
  Members members = members_of(samples, records, sites);
  keep_largest_island(members);
  reference_count = put_references_first(members, records);
  for (const auto& [sample, index, island] : members) {
    const StationRecord& station = records.stations[index];
    const AdjustedClock& clock = *station.adjusted;
    const double coasting_ns2 = station.clock.coasting_ns2(sample->arrival);
    stations.push_back(index);
    stamps.push_back(sample->arrival);
    air_paths_m.push_back(clock.air_path_m);
    signals_centi_dbfs.push_back(sample->signal_centi_dbfs);
    timings.push_back(
        {sites[index].position_ecef_m, sites[index].height_m,
         clock.map.ns_after(samples.front().roughly, sample->arrival) - station.errors.bias_ns,
         station.noise_ns2() * noise.factor(sample->signal_centi_dbfs) + station.steady_ns2() +
             coasting_ns2,
         std::nullopt, air});
    tolerances_ns2.push_back(kToleratedNs2 + clock.offset_ns2 + coasting_ns2 +
                             kToleratedNoiseRatio *
                                 std::min<double>(clock.noise_ns2, kMostNoiseNs2));
  }
  echoes.resize(stations.size());
}

// Solves it however badly it fits, and then takes the known echoes off its timings.
void SampledReply::fit(std::uint32_t chosen, const Height& height, const Records& records,
                       const ClockTable& table, const HeightMap& heights) {
  fix = fit_chosen(span(), chosen, height, kMostEchoes);
  if (!fix) {
    return;
  }
  offset = heights.at(fix->position_ecef_m, pressure_alt_m);
  for (std::size_t i = 0; i < stations.size(); ++i) {
    // The table's also have the doubt of what is not learned yet, which would slow the learning.
    const Echoes& known = records.stations[stations[i]].errors.echo_map.echoes();
    const Echo old = std::exchange(
        echoes[i], doubted(known[table.sector_towards(stations[i], fix->position_ecef_m)]));
    timings[i].time_ns -= echoes[i].late_ns - old.late_ns;
    timings[i].variance_ns2 += square(echoes[i].sigma_ns) - square(old.sigma_ns);
  }
  check = cross_check(span(), offset.height_at(pressure_alt_m), *fix);
}

bool SampledReply::references_agree() const {
  const auto residual_m = [&](const CrossCheck::Row& row) {
    return row.residual_m - row.slope.dot(check.step);
  };
  double chi_square = square(residual_m(check.rows.back()) / offset.of_one_aircraft().sigma_m);
  for (std::size_t i = 0; i < reference_count; ++i) {
    chi_square += square(residual_m(check.rows[i]) / kLightMetresPerNs) / tolerances_ns2[i];
  }
  return chi_square < chi_square_limit(static_cast<int>(reference_count + 1 - kFewestArrivals));
}

Consistency SampledReply::locate(const Records& records, const ClockTable& table,
                                 const HeightMap& heights, std::size_t& searches_left) {
  // The station that heard first is near enough to choose a region.
  const Height height =
      heights.at(timings[0].station_ecef_m, pressure_alt_m).height_at(pressure_alt_m);
  fit(first_bits(reference_count), height, records, table, heights);
  if (fix && references_agree()) {
    return Consistency::kExplained;
  }
  if (searches_left == 0) {
    return Consistency::kUnclear;
  }
  --searches_left;
  List<Timing> tolerant = timings;
  for (std::size_t i = 0; i < tolerant.size(); ++i) {
    tolerant[i].variance_ns2 = tolerances_ns2[i];
  }
  const Isolation found = isolate_faults({tolerant.data(), reference_count}, height);
  if (found.agreeing == 0) {
    return found.consistency;
  }
  fit(found.agreeing, height, records, table, heights);
  return fix ? found.consistency : Consistency::kUnclear;
}

}  // namespace wam::engine
