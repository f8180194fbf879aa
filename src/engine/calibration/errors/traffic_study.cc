#include "engine/calibration/errors/traffic_study.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <map>

#include "engine/calibration/errors/cross_check.h"
#include "engine/calibration/order_statistics.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr std::size_t kFewestStations = 5;

// A settled station is satisfied by three samples a second. Limits on work are counts, not times.
constexpr Duration kSampleGap = 300ms;
constexpr Duration kShortSampleGap = 50ms;
constexpr Duration kLongSampleGap = 1s;
// Only one reply in 24 comes from the direction in question, so such a station counts for more.
constexpr std::size_t kVotesOfAnOpenEcho = 2;

// Where timing tells less than this, it is also too far from linear in the height.
constexpr double kWorstTimedHeightM = 200;
// With a looser height, a low aircraft may be solved at its mirror image.
constexpr double kFirmHeightM = 80;
constexpr double kHalfWeightSigmas = 2.5;
constexpr double kHighestAltitudeM = 20'000;

// The fits over all stations are made every second at first, and less often as they settle.
int round_length_s(std::uint64_t seconds) {
  constexpr std::uint64_t kSettlingS = 12;
  constexpr std::uint64_t kLongestRoundS = 4;
  return static_cast<int>(
      std::clamp<std::uint64_t>(std::bit_floor(seconds / kSettlingS), 1, kLongestRoundS));
}

// By how much a fix's variances are too small, if that is more than chance explains.
double misfit_of(const Fix& fix) {
  return std::max(1.0, fix.chi_square / std::max(fix.spare, 1) / 2);
}

// Whether the measurements other than that timing test each other, and pass.
bool others_agree(const CrossCheck& check, std::size_t timing) {
  constexpr double kMostChiSquarePerSpare = 4;
  const CrossCheck::Row& row = check.rows[timing];
  const Discrepancy& own = *check.timings[timing];
  const double own_part =
      row.weight > 0 ? square(own.excess) /
                           (own.others_variance + 1 / (row.weight * square(kLightMetresPerNs)))
                     : 0;
  const int spare = check.spare - (row.weight > 0 ? 1 : 0);
  return check.spare >= 2 && check.chi_square - own_part < kMostChiSquarePerSpare * spare;
}

bool is_wanted(std::span<const ReplySample> reply, const Records& records, const Sites& sites,
               WallTime now) {
  std::size_t usable = 0;
  std::size_t wanting = 0;
  for (const ReplySample& sample : reply) {
    const std::optional<StationIndex> index = sites.index_of(sample.station);
    if (!index || records.stations[*index].clock.refusal) {
      continue;
    }
    const StationErrors& errors = records.stations[*index].errors;
    const Duration gap = now - errors.sampled_at;
    if (gap > kLongSampleGap || errors.is_unsettled()) {
      return true;
    }
    ++usable;
    wanting += gap > kSampleGap ? 1 : 0;
    wanting += gap > kShortSampleGap && errors.echo_map.in_question() ? kVotesOfAnOpenEcho : 0;
  }
  return 2 * wanting > usable;
}

// Between parts, a reply measures their tie. Biases that were fitted to it would take up the tie's
// error, and keep it after the beacons are back.
bool is_within_one_part(const SampledReply& reply, const Records& records) {
  const auto part_of = [&](StationIndex index) { return records.stations[index].stitched->part; };
  return std::ranges::adjacent_find(reply.stations, std::not_equal_to{}, part_of) ==
         reply.stations.end();
}

void add_to_seams(Seams& seams, const SampledReply& reply, const CrossCheck& check,
                  const Records& records) {
  boost::container::static_vector<Seams::Row, kMostArrivals + 1> rows;
  bool troubled = false;
  for (std::size_t i = 0; i < check.rows.size(); ++i) {
    const auto& [slope, residual_m, weight] = check.rows[i];
    const Eigen::Vector3f unit = slope.head<3>().cast<float>();
    Seams::Row& row = rows.emplace_back();
    row.slope = {unit.x(), unit.y(), unit.z()};
    row.late_ns = static_cast<float>(residual_m / kLightMetresPerNs);
    if (i == reply.stations.size()) {
      row.variance_ns2 = static_cast<float>(1 / (weight * square(kLightMetresPerNs)));
      continue;
    }
    row.station = reply.stations[i];
    const StationRecord& station = records.stations[row.station];
    const float beacon_noise_ns2 = station.stitched->noise_ns2;
    row.variance_ns2 = 2 * beacon_noise_ns2 + station.stitched->offset_ns2;
    troubled =
        troubled || seams.is_mending(row.station) || station.errors.is_troubled(beacon_noise_ns2);
  }
  if (troubled) {
    seams.add_troubled({rows.data(), rows.size()});
  } else {
    seams.add_calm({rows.data(), rows.size()});
  }
}

// No reply joins two islands, so each keeps its median bias. Else a seam would show when they
// rejoin.
void move_biases(Records& records, std::span<const double> late_ns) {
  std::map<IslandId, std::vector<double>> by_island;
  for (std::size_t index = 0; index < late_ns.size(); ++index) {
    if (const auto& stitched = records.stations[index].stitched) {
      by_island[stitched->island].push_back(late_ns[index]);
    }
  }
  for (auto& [island, all_ns] : by_island) {
    all_ns = {median(all_ns)};
  }
  for (std::size_t index = 0; index < late_ns.size(); ++index) {
    StationRecord& station = records.stations[index];
    if (station.stitched) {
      station.errors.move_bias(late_ns[index] - by_island[station.stitched->island].front());
    }
  }
}

// Residuals fix only the differences between biases. Left alone, all of them creep together by some
// 20 ns an hour, and a station that starts from none would be that far off.
void centre_biases(Records& records) {
  constexpr double kMostStepNs = 0.1;
  std::vector<double> biases_ns;
  for (const StationRecord& station : records.stations) {
    if (station.errors.samples > 0) {
      biases_ns.push_back(station.errors.bias_ns);
    }
  }
  const double step_ns =
      biases_ns.empty() ? 0 : std::clamp(median(biases_ns), -kMostStepNs, kMostStepNs);
  for (StationRecord& station : records.stations) {
    station.errors.bias_ns -= station.errors.samples > 0 ? step_ns : 0;
  }
}

}  // namespace

void TrafficStudy::study(std::span<const ReplySample> samples, Records& records,
                         const ClockTable& table, WallTime tick_time) {
  each_reply(samples, kReplySpread, [&](std::span<const ReplySample> reply) {
    if (reply.size() >= kFewestStations) {
      study_reply(reply, records, table, tick_time);
    }
  });
}

// Those of its receptions that are on the time scale of the first.
//
// The timings come from the records, which the last reply may have changed, and not from the table,
// which is up to 200 ms behind. Against the table, each reply would correct the same error again.
SampledReply TrafficStudy::calibrate(std::span<const ReplySample> samples, const Records& records,
                                     const Sites& sites) const {
  for (const ReplySample& sample : samples) {
    if (const auto index = sites.index_of(sample.station)) {
      prefetch_value(records.stations[*index].stitched);
      prefetch_value(records.stations[*index].errors);
      prefetch_line(&sites[*index]);
    }
  }
  SampledReply reply;
  reply.pressure_alt_m = samples.front().altitude_ft * kMetresPerFoot;
  std::optional<IslandId> island;
  for (const ReplySample& sample : samples) {
    const std::optional<StationIndex> index = sites.index_of(sample.station);
    if (!index || reply.stations.size() == kMostArrivals ||
        std::ranges::count(reply.stations, *index) > 0) {
      continue;
    }
    const StationRecord& station = records.stations[*index];
    if (station.clock.refusal || !station.stitched || !station.clock.age_at(sample.arrival) ||
        station.stitched->island != island.value_or(station.stitched->island)) {
      continue;
    }
    island = station.stitched->island;
    reply.stations.push_back(*index);
    reply.signals_centi_dbfs.push_back(sample.signal_centi_dbfs);
    reply.timings.push_back(
        {sites[*index].position_ecef_m, sites[*index].height_m,
         station.stitched->map.ns_after(samples.front().roughly, sample.arrival) -
             station.errors.bias_ns,
         station.noise_ns2() * noise_by_signal_.factor(sample.signal_centi_dbfs) +
             station.steady_ns2() + station.clock.coasting_ns2(sample.arrival),
         std::nullopt, air()});
  }
  return reply;
}

// Solves it however badly it fits, and then takes the known echoes off its timings.
bool TrafficStudy::locate(SampledReply& reply, const ClockTable& table) {
  // The station that heard first is near enough to choose a region.
  const HeightOffset near = heights()->at(reply.timings[0].station_ecef_m, reply.pressure_alt_m);
  const auto solved = solve(reply.span(), {.height = near.height_at(reply.pressure_alt_m),
                                           .worst_sigma_m = 1e5,
                                           .most_exclusions = 2,
                                           .worst_misfit = 1e9});
  if (!std::holds_alternative<Fix>(solved)) {
    return false;
  }
  reply.fix = std::get<Fix>(solved);
  reply.offset = heights()->at(reply.fix.position_ecef_m, reply.pressure_alt_m);
  for (std::size_t i = 0; i < reply.stations.size(); ++i) {
    const Echo echo = table.echo_towards(reply.stations[i], reply.fix.position_ecef_m);
    reply.echoes.push_back(echo);
    reply.timings[i].time_ns -= echo.late_ns;
    reply.timings[i].variance_ns2 += square(echo.sigma_ns);
  }
  return true;
}

void TrafficStudy::study_reply(std::span<const ReplySample> samples, Records& records,
                               const ClockTable& table, WallTime tick_time) {
  if (!is_wanted(samples, records, table.sites(), tick_time)) {
    return;
  }
  SampledReply reply = calibrate(samples, records, table.sites());
  bias_fit_.prefetch_rows({reply.stations.data(), reply.stations.size()});
  for (const StationIndex station : reply.stations) {
    table.prefetch_echoes(station);
  }
  if (reply.stations.size() < kFewestStations || !locate(reply, table)) {
    return;
  }
  const CrossCheck check =
      cross_check(reply.span(), reply.offset.height_at(reply.pressure_alt_m), reply.fix);
  learn_stations(reply, check, records, table, tick_time);
  add_to_seams(seams_, reply, check, records);
  if (is_within_one_part(reply, records) &&
      std::ranges::none_of(reply.stations, [&](auto index) { return seams_.is_mending(index); })) {
    bias_fit_.add({reply.stations.data(), reply.stations.size()}, check);
  }
  const std::optional<Eigen::Vector2d> per_air_m = air_.add(reply.span(), reply.fix);
  if (check.height && per_air_m) {
    learn_height(reply, *check.height, *per_air_m);
  }
}

void TrafficStudy::learn_stations(const SampledReply& reply, const CrossCheck& check,
                                  Records& records, const ClockTable& table, WallTime tick_time) {
  const Ecef& position = reply.fix.position_ecef_m;
  for (std::size_t i = 0; i < reply.stations.size(); ++i) {
    if (!check.timings[i]) {
      continue;
    }
    StationRecord& station = records.stations[reply.stations[i]];
    const std::int16_t signal = reply.signals_centi_dbfs[i];
    const Eigen::Vector3d from_site = position - reply.timings[i].station_ecef_m;
    const Residual residual{*check.timings[i],
                            reply.timings[i].variance_ns2,
                            station.noise_ns2() * noise_by_signal_.factor(signal),
                            station.stitched->noise_ns2,
                            from_site + station.errors.shift_m.value_or(Eigen::Vector3d::Zero()),
                            reply.offset.sigma_m < kFirmHeightM && others_agree(check, i),
                            table.sector_towards(reply.stations[i], position),
                            reply.echoes[i]};
    if (station.errors.lengths.empty()) {
      const double own_share =
          residual.noise_ns2 / (residual.variance_ns2 + residual.late_ns.others_variance);
      noise_by_signal_.learn(
          signal,
          own_share * (std::min(square(residual.sigmas()), square(kMostResidualSigmas)) - 1));
    }
    station.errors.learn(residual, tick_time);
  }
}

void TrafficStudy::learn_height(const SampledReply& reply, const Discrepancy& found,
                                const Eigen::Vector2d& per_air_m) {
  const double variance_m2 =
      found.others_variance * misfit_of(reply.fix) + square(kAltimeterSigmaM);
  if (variance_m2 > square(kWorstTimedHeightM) || reply.pressure_alt_m > kHighestAltitudeM) {
    return;
  }
  const double surprise =
      square(found.excess / kHalfWeightSigmas) / (variance_m2 + square(reply.offset.sigma_m));
  const double offset_m = reply.offset.offset_m - found.excess - per_air_m.dot(air_.departure());
  height_samples_.push_back({reply.fix.position_ecef_m.cast<float>(),
                             static_cast<float>(reply.pressure_alt_m), static_cast<float>(offset_m),
                             static_cast<float>(variance_m2 * (1 + surprise)),
                             per_air_m.cast<float>()});
}

void TrafficStudy::close_seams(Records& records) {
  centre_biases(records);
  std::vector<std::uint32_t> cells;
  cells.reserve(records.stations.size());
  for (const StationRecord& station : records.stations) {
    cells.push_back(station.cell < records.beacons.size() ? station.cell : 0);
  }
  if (const auto late_ns = seams_.close(cells)) {
    move_biases(records, *late_ns);
  }
}

void TrafficStudy::fit_biases(Records& records) {
  if (const int length_s = round_length_s(++seconds_); seconds_ % length_s == 0) {
    bias_fit_.apply(records, length_s);
  }
}

void TrafficStudy::update_heights(Duration elapsed) {
  unmapped_ += elapsed;
  if ((seconds_ + 1) % round_length_s(seconds_) != 0) {
    return;
  }
  elapsed = std::exchange(unmapped_, {});
  air_.update(elapsed);
  evidence_.roughness = heights()->roughness();
  evidence_.air = air_.departure();
  evidence_.add(height_samples_, elapsed);
  height_samples_.clear();
  heights_.reset();
}

const std::shared_ptr<const HeightMap>& TrafficStudy::heights() {
  if (!heights_) {
    heights_ = std::make_shared<const HeightMap>(evidence_);
  }
  return heights_;
}

}  // namespace wam::engine
