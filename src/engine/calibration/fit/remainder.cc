#include "engine/calibration/fit/remainder.h"

#include <algorithm>
#include <array>

#include "engine/calibration/atmosphere/timed_height.h"
#include "engine/calibration/fit/reflectors.h"
#include "engine/calibration/order_statistics.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Residuals count for no more than this, because multipath gives them a heavy tail.
constexpr double kMostSigmas = 3;

constexpr double kLongestEchoM = 450;
constexpr double kFaintM = 30;  // The story adopts no smaller echo.

// Fisher's scoring for a factor on a part of some variances.
struct NoiseScore {
  double score = 0;
  double information = 0;

  // The solver leaves out an arrival that is very late, so it is no part of the noise of fixes.
  void add(const LeftOut& own, double noise_m2) {
    const double sigmas = own.excess_m / std::sqrt(own.variance_m2);
    const double share = noise_m2 / own.variance_m2;
    if (sigmas < kMostSigmas) {
      score += share * (std::min(square(sigmas), square(kMostSigmas)) - 1);
      information += square(share);
    }
  }
  // `usual` counts as `weight` residuals.
  [[nodiscard]] double improve(double value, double usual, double weight) const {
    return value *
           std::max(0.3, 1 + (score + weight * (usual / value - 1)) / (information + weight));
  }
};

struct SectorSample {
  LeftOut late;  // With no echo taken off.
  Address aircraft = 0;
  float redundancy = 0;  // The share of its error that shows in its own residual.
};
using Sectors = std::array<std::vector<SectorSample>, kSectorCount>;

// A sector has a delay of its own, or none.
struct SectorDelay {
  double late_m = 0;
  double variance_m2 = 0;
  double ratio = 1;  // Of the likelihoods.
  double chance = 0;
};

SectorDelay delay_of(const std::vector<SectorSample>& samples) {
  constexpr double kUsualDelayM = 45;
  constexpr double kLeastSigmaM = 2;
  // The reflector may be beside the aircraft.
  constexpr double kMostByOneReply = 4;
  constexpr double kMostByOneAircraft = 50;
  std::vector<double> all_m(samples.size());
  std::ranges::transform(samples, all_m.begin(), [](const auto& one) { return one.late.excess_m; });
  // Of an even number the earlier, since a passing echo is late.
  const double middle_m = ranked(all_m, (all_m.size() - 1) / 2);
  double weight = 0;
  double moment = 0;
  for (const auto& [late, aircraft, redundancy] : samples) {
    const double own = 1 / (late.variance_m2 + square((late.excess_m - middle_m) / kMostSigmas));
    weight += own;
    moment += own * late.excess_m;
  }
  const double mean_m = moment / weight;
  const double variance_m2 = 1 / weight + square(kLeastSigmaM);
  const double gain = square(kUsualDelayM) / (square(kUsualDelayM) + variance_m2);
  const bool alone = std::ranges::all_of(
      samples, [&](const SectorSample& one) { return one.aircraft == samples.front().aircraft; });
  const double most = samples.size() == 1 ? kMostByOneReply : (alone ? kMostByOneAircraft : 1e6);
  const double log_ratio = gain * square(std::max(mean_m, 0.0)) / variance_m2 / 2;
  return {gain * mean_m, gain * variance_m2,
          std::min(std::sqrt(1 - gain) * maths::exp(std::min(log_ratio, 30.0)), most)};
}

// One sector in fifty has a reflector, but as often as not where the next sector has.
std::array<SectorDelay, kSectorCount> delays_of(const Sectors& sectors) {
  constexpr double kOdds = 0.02;
  constexpr double kOddsBesideOne = 0.5;
  std::array<SectorDelay, kSectorCount> delays;
  for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
    delays.at(sector) = sectors.at(sector).empty() ? SectorDelay{} : delay_of(sectors.at(sector));
  }
  for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
    const SectorDelay& beside = std::max(
        delays.at((sector + 1) % kSectorCount),
        delays.at((sector + kSectorCount - 1) % kSectorCount),
        [](const SectorDelay& one, const SectorDelay& other) { return one.ratio < other.ratio; });
    SectorDelay& own = delays.at(sector);
    const double odds = own.ratio * (kOdds + kOddsBesideOne / (1 + 1 / (kOdds * beside.ratio)));
    own.chance = odds / (1 + odds);
    if (sectors.at(sector).empty()) {
      own.variance_m2 = square(beside.late_m);
    }
  }
  return delays;
}

// Reflectors at one or two stations say nothing of the others.
double roughness_m2(std::vector<double> by_station_m2, double sectors) {
  constexpr std::size_t kFewStations = 2;
  constexpr double kRougherAtMost = 6;
  std::ranges::sort(by_station_m2, std::greater{});
  const double most_m2 =
      by_station_m2.size() > kFewStations ? kRougherAtMost * by_station_m2[kFewStations] : 0;
  double sum_m2 = 0;
  for (const double own_m2 : by_station_m2) {
    sum_m2 += std::min(own_m2, most_m2);
  }
  return sum_m2 / std::max(sectors, 1.0);
}

// Each station reads the same residuals as its own echo. If all went the whole way at once, those
// that few others test would overshoot together, and by more in each fit.
double share_of_step(const std::vector<SectorSample>& samples) {
  constexpr double kLeast = 1.0 / 3;
  constexpr double kOverRelaxation = 1.5;
  double sum = 0;
  for (const SectorSample& sample : samples) {
    sum += sample.redundancy;
  }
  return samples.empty()
             ? 1
             : std::clamp(kOverRelaxation * sum / static_cast<double>(samples.size()), kLeast, 1.0);
}

// The story counts a faint echo that it has adopted as taken off, but fixes go by the map. Where
// few stations test it, the map may take off less.
double left_of_adopted_m(const Story& story, const SurveyedSite& station, std::size_t sector,
                         double taken_m) {
  double adopted_m = 0;
  for (const AdoptedFault& each : story.faults) {
    if (each.fault.kind == FaultKind::kSectorEcho && each.fault.strikes(station.id, station.site) &&
        !is_a_strong_echo(each) && Arc::of(each.fault.detail).covers(sector * kBearingsInASector)) {
      adopted_m += each.value_m.x();
    }
  }
  return adopted_m > 0 ? std::max(adopted_m - taken_m, 0.0) : 0;
}

// Of the strong ones that have no ceiling. A low one says nothing of other sectors' roughness.
double strong_m(const Story& story, const SurveyedSite& station, std::size_t sector) {
  double late_m = 0;
  for (const AdoptedFault& each : story.faults) {
    if (is_a_strong_echo(each) && each.fault.strikes(station.id, station.site) &&
        Arc::of(each.fault.detail)
            .covers(sector * kBearingsInASector + kBearingsInASector / 2, kLevelCount - 1)) {
      late_m += each.value_m.x();
    }
  }
  return late_m;
}

void map_echoes(const Adjustment& adjustment, const std::vector<Sectors>& samples, Story& story) {
  const Evidence& evidence = adjustment.evidence();
  std::vector<std::array<SectorDelay, kSectorCount>> all;
  std::vector<double> by_station_m2(samples.size());
  double sampled = 0;
  for (std::size_t station = 0; station < samples.size(); ++station) {
    const auto& delays = all.emplace_back(delays_of(samples[station]));
    for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
      if (!samples[station].at(sector).empty()) {
        by_station_m2[station] += square(delays.at(sector).chance * delays.at(sector).late_m +
                                         strong_m(story, evidence.stations[station], sector));
        ++sampled;
      }
    }
  }
  story.roughness_m2 = static_cast<float>(roughness_m2(by_station_m2, sampled));
  for (std::size_t station = 0; station < samples.size(); ++station) {
    const StationId id = evidence.stations[station].id;
    Echoes& echoes = story.stations[id].echoes;
    for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
      const auto [late_m, variance_m2, ratio, chance] = all[station].at(sector);
      const double short_m = (1 - share_of_step(samples[station].at(sector))) *
                             (chance * late_m - echoes.at(sector).late_ns * kLightMetresPerNs);
      // The gate knows the rivals only of what the story has adopted.
      const double unvouched_m = std::max(chance * late_m - short_m - kFaintM, 0.0);
      const double left_m2 = std::max(square(short_m) + square(unvouched_m) +
                                          chance * (variance_m2 + (1 - chance) * square(late_m)) +
                                          std::min(ratio, 1 / ratio) * story.roughness_m2,
                                      square(left_of_adopted_m(story, evidence.stations[station],
                                                               sector, chance * late_m - short_m)));
      echoes.at(sector) = {static_cast<std::int16_t>(std::clamp(chance * late_m - short_m,
                                                                -kLongestEchoM, kLongestEchoM) /
                                                     kLightMetresPerNs),
                           static_cast<std::uint16_t>(std::min(std::sqrt(left_m2), kLongestEchoM) /
                                                      kLightMetresPerNs)};
    }
  }
}

std::optional<HeightSample> height_of(const Adjustment& adjustment, std::size_t index,
                                      const Block& block) {
  constexpr double kWorstTimedHeightM = 200;
  constexpr double kHighestAltitudeM = 20'000;
  constexpr double kWeatherM = 100;  // Around the region's own shape.
  constexpr Duration kWeatherLasts = 5min;
  const Evidence& evidence = adjustment.evidence();
  const StoredReply& reply = evidence.replies[index];
  const auto row = static_cast<int>(reply.hearings.size());
  const auto [excess_m, both_m2] = block.left_out(row);
  const double timed_m2 = both_m2 - block.variances_m2[row];
  const double offset_m = adjustment.height_offset_m(index);
  Fix fix{.height = {reply.altitude_m + offset_m}, .level_m = kLowestM};
  for (const StoredHearing& hearing : reply.hearings) {
    fix.level_m = std::max(fix.level_m, evidence.stations[hearing.index].height_m);
  }
  if (!evidence.stations[reply.hearings.front().index].own || !reply.has_altitude ||
      reply.altitude_m > kHighestAltitudeM || timed_m2 <= 0 ||
      timed_m2 > square(kWorstTimedHeightM) || adjustment.story().doubts_altitude(reply.aircraft) ||
      !timing_tells_height(fix, std::sqrt(timed_m2), {fix.height.value_m, kWeatherM})) {
    return std::nullopt;
  }
  // One aircraft's replies share its altimeter, and much of their timing's error.
  const double variance_m2 =
      timed_m2 * std::max(1.0, block.chi_square / block.spare / 2) + square(kAltimeterSigmaM);
  const double surprise = square(excess_m / kMostSigmas) / (variance_m2 + square(kWeatherM / 2));
  const double age = to_seconds(evidence.time - reply.time) / to_seconds(kWeatherLasts);
  return HeightSample{
      adjustment.places()[index].cast<float>(), reply.altitude_m,
      static_cast<float>(offset_m - excess_m),
      static_cast<float>(variance_m2 * (1 + surprise) * reply.alike * (1 + age + square(age)))};
}

}  // namespace

std::vector<HeightSample> read_remainder(const Adjustment& adjustment, Story& story) {
  constexpr double kBeaconsCountAs = 4;
  constexpr double kFlatCountsAs = 10;
  constexpr double kLeastNoiseM2 = 0.8;
  const Evidence& evidence = adjustment.evidence();
  std::vector<NoiseScore> by_station(evidence.stations.size());
  std::array<NoiseScore, NoiseBySignal::kBands> by_band;
  std::vector<Sectors> sectors(evidence.stations.size());
  std::vector<const StationStory*> stations;
  std::vector<double> scatters_m2;
  for (const SurveyedSite& site : evidence.stations) {
    stations.push_back(&story.stations[site.id]);
    const AdoptedFault* const scatter = story.find({FaultKind::kScatter, site.id});
    scatters_m2.push_back(scatter != nullptr && scatter->size > 0 ? square(scatter->prior().sigma_m)
                                                                  : 0);
  }

  std::vector<HeightSample> heights;
  Block block{};
  for (std::size_t index = 0; index < evidence.replies.size(); ++index) {
    const StoredReply& reply = evidence.replies[index];
    // As a fix weighs it: with the map's echoes in place of the story's, and no errors shared.
    block = adjustment.blocks()[index];
    Block::Rows noises_m2(reply.hearings.size());
    const auto echo_of = [&](int row) {
      const StoredHearing& hearing = reply.hearings[row];
      const Echo echo = stations[hearing.index]->echoes.at(hearing.sector());
      return LeftOut{echo.late_ns * kLightMetresPerNs, square(echo.sigma_ns * kLightMetresPerNs)};
    };
    for (int row = 0; row < noises_m2.size(); ++row) {
      const StoredHearing& hearing = reply.hearings[row];
      noises_m2[row] = stations[hearing.index]->noise_m2.value_or(
                           evidence.stations[hearing.index].beacon_noise_m2) *
                       story.noise.factor(hearing.signal_centi_dbfs);
      block.variances_m2[row] =
          noises_m2[row] + hearing.clock_m2 + echo_of(row).variance_m2 + scatters_m2[hearing.index];
      block.residuals_m[row] += block.echoes_m[row] - echo_of(row).excess_m;
    }
    block.eliminate(reply.hearings);
    for (int row = 0; row < noises_m2.size(); ++row) {
      const StoredHearing& hearing = reply.hearings[row];
      const LeftOut own = block.left_out(row);
      // One wild arrival makes all the others look wrong.
      const double others =
          (block.chi_square - square(own.excess_m) / own.variance_m2) / block.spare;
      if (others < kMostSigmas) {
        by_station[hearing.index].add(own, noises_m2[row]);
        by_band.at(NoiseBySignal::band_of(hearing.signal_centi_dbfs)).add(own, noises_m2[row]);
      }
      if (std::abs(own.excess_m) > kLongestEchoM) {
        continue;
      }
      sectors[hearing.index]
          .at(hearing.sector())
          .push_back({{own.excess_m + echo_of(row).excess_m,
                       (own.variance_m2 - echo_of(row).variance_m2) * std::max(1.0, others)},
                      reply.aircraft,
                      static_cast<float>((block.variances_m2[row] - echo_of(row).variance_m2) /
                                         (own.variance_m2 - echo_of(row).variance_m2))});
    }
    if (const auto height = height_of(adjustment, index, block)) {
      heights.push_back(*height);
    }
  }

  // What all levels share is left to the stations.
  NoiseScore all;
  for (const NoiseScore& band : by_band) {
    all.score += band.score;
    all.information += band.information;
  }
  for (std::size_t band = 0; band < by_band.size(); ++band) {
    NoiseScore own = by_band.at(band);
    own.score -= own.information * all.score / std::max(all.information, 1.0);
    float& excess = story.noise.excess.at(band);
    excess =
        static_cast<float>(std::clamp(own.improve(1 + excess, 1, kFlatCountsAs), 0.1, 10.0) - 1);
  }
  for (std::size_t station = 0; station < stations.size(); ++station) {
    const SurveyedSite& site = evidence.stations[station];
    std::optional<float>& noise_m2 = story.stations[site.id].noise_m2;
    const double improved_m2 = by_station[station].improve(noise_m2.value_or(site.beacon_noise_m2),
                                                           site.beacon_noise_m2, kBeaconsCountAs);
    noise_m2 = by_station[station].information > 0
                   ? std::optional(static_cast<float>(std::max(improved_m2, kLeastNoiseM2)))
                   : std::nullopt;
  }
  map_echoes(adjustment, sectors, story);
  return heights;
}

}  // namespace wam::engine
