#include "engine/calibration/errors/traffic_study.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <map>

#include "engine/calibration/atmosphere/timed_height.h"
#include "engine/calibration/errors/cross_check.h"
#include "engine/calibration/errors/surveys.h"
#include "engine/calibration/order_statistics.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr std::size_t kFewestStations = 5;
constexpr std::size_t kStationsOfAFewCells = 16;

// A settled station is satisfied by three samples a second. Limits on work are counts, not times.
constexpr Duration kSampleGap = 300ms;
constexpr Duration kShortSampleGap = 50ms;
constexpr Duration kLongSampleGap = 1s;
// Only one reply in 24 comes from the direction in question, so such a station counts for more.
constexpr std::size_t kVotesOfAnOpenEcho = 2;

// In each round, which is 100 ms. One search takes up to 0.2 ms.
constexpr std::size_t kLeastSearches = 8;
constexpr std::size_t kStationsPerSearch = 16;

// An error of 150 m in range. Smaller ones are learned: as bias, noise, echoes or a wrong survey.
constexpr double kOutlierNs = 500;
constexpr double kOutlierSigmas = 3;
// A prediction that is vaguer would not show such an error.
constexpr double kWorstPredictionNs = 200;

// A timed height that is vaguer is not worth its work.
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

bool tells_height(const SampledReply& reply) {
  if (!reply.check.height || reply.pressure_alt_m > kHighestAltitudeM) {
    return false;
  }
  const double sigma_m = std::sqrt(reply.check.height->others_variance);
  return sigma_m < kWorstTimedHeightM &&
         timing_tells_height(*reply.fix, sigma_m, reply.offset.height_at(reply.pressure_alt_m));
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

// A station that the fix leans on would be blamed for the errors of the others, magnified.
bool is_outlier(const Residual& residual, bool used) {
  const auto& [excess_ns, others_ns2] = residual.late_ns;
  return std::abs(excess_ns) > kOutlierNs + kOutlierSigmas * std::sqrt(others_ns2) &&
         (!used || others_ns2 < residual.variance_ns2);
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
    const Integrity& integrity = records.stations[*index].integrity;
    const bool eager = integrity.is_faulty() ? gap > kShortSampleGap
                                             : errors.is_unsettled() || integrity.is_suspect();
    if (gap > kLongSampleGap || eager) {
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
  const auto part_of = [&](StationIndex index) { return records.stations[index].adjusted->part; };
  return std::ranges::adjacent_find(reply.stations, std::not_equal_to{}, part_of) ==
         reply.stations.end();
}

void keep_for_regions(RegionalBias& regions, const SampledReply& reply, const Records& records,
                      bool troubled) {
  boost::container::static_vector<RegionalBias::Row, kMostArrivals + 1> rows;
  for (std::size_t i = 0; i < reply.check.rows.size(); ++i) {
    const auto& [slope, residual_m, weight] = reply.check.rows[i];
    const Eigen::Vector3f unit = slope.head<3>().cast<float>();
    RegionalBias::Row row{.slope = {unit.x(), unit.y(), unit.z()}};
    if (i == reply.stations.size()) {
      row.late_ns = static_cast<float>(residual_m / kLightMetresPerNs);
      row.variance_ns2 = static_cast<float>(1 / (weight * square(kLightMetresPerNs)));
      rows.push_back(row);
      break;
    }
    row.station = reply.stations[i];
    const StationRecord& station = records.stations[row.station];
    if (station.integrity.is_faulty()) {
      continue;
    }
    row.range_ns = static_cast<float>(
        (reply.fix->position_ecef_m - reply.timings[i].station_ecef_m).norm() / kLightMetresPerNs);
    row.late_ns = static_cast<float>(residual_m / kLightMetresPerNs + station.errors.bias_ns);
    const float beacon_noise_ns2 = station.adjusted->noise_ns2;
    row.variance_ns2 = 2 * beacon_noise_ns2 + station.adjusted->offset_ns2;
    rows.push_back(row);
    troubled = troubled || regions.is_mending(row.station) || station.integrity.is_suspect() ||
               station.errors.is_troubled(beacon_noise_ns2);
  }
  if (troubled) {
    regions.add_troubled({rows.data(), rows.size()});
  } else {
    regions.add_calm({rows.data(), rows.size()});
  }
}

// No reply joins two islands, so each keeps its median bias. Else a step would show when they
// rejoin.
void move_biases(Records& records, std::span<const double> late_ns) {
  std::map<IslandId, std::vector<double>> by_island;
  for (std::size_t index = 0; index < late_ns.size(); ++index) {
    if (const auto& adjusted = records.stations[index].adjusted) {
      by_island[adjusted->island].push_back(late_ns[index]);
    }
  }
  for (auto& [island, all_ns] : by_island) {
    all_ns = {median(all_ns)};
  }
  for (std::size_t index = 0; index < late_ns.size(); ++index) {
    StationRecord& station = records.stations[index];
    if (station.adjusted) {
      const double ns = late_ns[index] - by_island[station.adjusted->island].front();
      station.errors.move_bias(ns);
      if (std::abs(ns) > kOutlierNs) {
        station.integrity.note_correction();
      }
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
  Round round{records, table, tick_time,
              kLeastSearches + records.stations.size() / kStationsPerSearch};
  each_reply(samples, kReplySpread, [&](std::span<const ReplySample> reply) {
    if (reply.size() >= kFewestStations && is_wanted(reply, records, table.sites(), tick_time)) {
      study_reply(reply, round);
    }
  });
  sources_.forget_the_departed(tick_time);
}

void TrafficStudy::study_reply(std::span<const ReplySample> samples, Round& round) {
  Records& records = round.records;
  SampledReply reply(samples, records, round.table.sites(), noise_by_signal_, air());
  const std::span<const StationIndex> stations(reply.stations.data(), reply.stations.size());
  if (stations.size() < kFewestStations || reply.reference_count < kFewestArrivals) {
    return;
  }
  const Novelty novelty = sources_.note(reply, round.now);
  if (novelty == Novelty::kRepeat) {
    return;
  }
  bias_fit_.prefetch_rows(stations);
  const Consistency consistency =
      reply.locate(records, round.table, *heights(), round.searches_left);
  if (novelty == Novelty::kNewPlace) {
    cells_.add(reply, records, round.now);
  }
  if (consistency == Consistency::kUnclear) {
    return;
  }
  for (std::size_t i = 0; i < stations.size(); ++i) {
    StationRecord& station = records.stations[stations[i]];
    station.errors.sampled_at = round.now;
    station.integrity.note_witness(reply.source, round.now);
    if (consistency == Consistency::kExplained) {
      station.integrity.note_explained();
    } else if (i < reply.reference_count && novelty == Novelty::kNewPlace) {
      station.integrity.note_unexplained(round.now);
    }
  }
  if (consistency == Consistency::kUnexplained) {
    if (reply.fix && novelty == Novelty::kNewPlace) {
      keep_for_regions(regions_, reply, records, true);
    }
    return;
  }

  for (std::size_t i = 0; i < stations.size(); ++i) {
    learn_station(reply, i, novelty, round);
  }
  learn_atmosphere(reply, round.now);
  if (novelty != Novelty::kNewPlace) {
    return;
  }
  keep_for_regions(regions_, reply, records, false);
  if (is_within_one_part(reply, records) &&
      std::ranges::none_of(stations, [&](auto index) { return regions_.is_mending(index); })) {
    bias_fit_.add(stations, reply.check);
  }
}

void TrafficStudy::learn_station(const SampledReply& reply, std::size_t timing, Novelty novelty,
                                 const Round& round) {
  const StationIndex index = reply.stations[timing];
  StationRecord& station = round.records.stations[index];
  Integrity& integrity = station.integrity;
  if (!reply.check.timings[timing]) {
    return;
  }
  const Ecef& position = reply.fix->position_ecef_m;
  const std::int16_t signal = reply.signals_centi_dbfs[timing];
  const Eigen::Vector3d from_site = position - reply.timings[timing].station_ecef_m;
  const Residual residual{*reply.check.timings[timing],
                          reply.timings[timing].variance_ns2,
                          station.noise_ns2() * noise_by_signal_.factor(signal),
                          station.adjusted->noise_ns2,
                          from_site + station.errors.shift_m.value_or(Eigen::Vector3d::Zero()),
                          reply.offset.sigma_m < kFirmHeightM && others_agree(reply.check, timing),
                          round.table.sector_towards(index, position),
                          reply.echoes[timing],
                          reply.source};

  const bool was_excluded = integrity.is_excluded();
  const bool outlier = is_outlier(residual, reply.uses(timing));
  if (!outlier && residual.late_ns.others_variance < square(kWorstPredictionNs)) {
    integrity.note_fit(reply.kind, round.now);
  }
  if (novelty != Novelty::kNewPlace) {
    return;
  }
  if (outlier) {
    integrity.note_outlier(reply.kind, round.now);
  }
  if (outlier || was_excluded) {
    station.errors.keep_length(residual);
    return;
  }
  if (station.errors.lengths.empty()) {
    const double own_share =
        residual.noise_ns2 / (residual.variance_ns2 + residual.late_ns.others_variance);
    noise_by_signal_.learn(
        signal, own_share * (std::min(square(residual.sigmas()), square(kMostResidualSigmas)) - 1));
  }
  station.errors.learn(residual);
}

void TrafficStudy::learn_atmosphere(const SampledReply& reply, WallTime now) {
  if (!tells_height(reply)) {
    return;
  }
  const std::optional<Eigen::Vector2d> per_air_m =
      air_.add(reply.span(), {reply.air_paths_m.data(), reply.air_paths_m.size()}, *reply.fix);
  if (!per_air_m) {
    return;
  }
  const Discrepancy& found = *reply.check.height;
  const double variance_m2 = found.others_variance * misfit_of(*reply.fix) +
                             square(kAltimeterSigmaM) + air_.variance_of(*per_air_m);
  const double surprise =
      square(found.excess / kHalfWeightSigmas) / (variance_m2 + square(reply.offset.sigma_m));
  const double offset_m = reply.offset.offset_m - found.excess - per_air_m->dot(air_.departure());
  const double share = sources_.note_height(reply, now, evidence_.memory());
  height_samples_.push_back({reply.fix->position_ecef_m.cast<float>(),
                             static_cast<float>(reply.pressure_alt_m), static_cast<float>(offset_m),
                             static_cast<float>(variance_m2 * (1 + surprise) / share),
                             per_air_m->cast<float>()});
}

bool TrafficStudy::judge_cells(Records& records, WallTime now) {
  const bool corrected = cells_.judge(records, now);
  // The heights have taken up some of the error, and would teach it to the biases again. Those of a
  // large network rest mostly on other cells.
  if (corrected && records.stations.size() <= kStationsOfAFewCells) {
    evidence_ = {.air = evidence_.air};
    height_samples_.clear();
    heights_.reset();
  } else if (corrected) {
    evidence_.age = {};
  }
  return corrected;
}

void TrafficStudy::fit_regions(Records& records) {
  centre_biases(records);
  std::vector<RegionalBias::Station> stations;
  stations.reserve(records.stations.size());
  for (const StationRecord& station : records.stations) {
    stations.push_back({station.cell < records.beacons.size() ? station.cell : 0,
                        station.errors.bias_ns, station.integrity.is_excluded()});
  }
  if (const auto late_ns = regions_.solve(stations)) {
    move_biases(records, *late_ns);
  }
}

void TrafficStudy::restart(const Records& records) {
  regions_ = {};
  bias_fit_.restart(records);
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
