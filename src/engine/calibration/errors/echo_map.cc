#include "engine/calibration/errors/echo_map.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kStepsPerNat = 8;
constexpr double kMostEvidence = 8 * kStepsPerNat;  // So that a sector can change its story.
// One sector in fifty has a reflector, but as often as not where the next sector has.
constexpr int kPriorOdds = -4 * static_cast<int>(kStepsPerNat);
// Its reflector may be beside the aircraft, so one alone gets no further than even odds.
constexpr double kMostByOneAircraft = -kPriorOdds;
constexpr double kLongestDelayNs = 1500;
constexpr double kLeastSigmaNs = 6;
// So many stations count as at most so many times as rough as the next.
constexpr std::size_t kFewStations = 2;
constexpr double kRougherAtMost = 6;

// One reception in ten may be far off for reasons of its own.
constexpr double kWildShare = 0.1;
constexpr double kWildNs2 = 150 * 150;

// In proportion to the normal density.
double density(double ns, double variance_ns2) {
  return maths::exp(-0.5 * square(ns) / variance_ns2) / std::sqrt(variance_ns2);
}

// With the long tails of Cauchy's distribution.
double wild_density(double ns, double variance_ns2) {
  const double spread_ns2 = variance_ns2 + kWildNs2;
  return kWildShare * 0.8 / (std::sqrt(spread_ns2) * (1 + square(ns) / spread_ns2));
}

}  // namespace

void EchoMap::learn(std::size_t sector, double late_ns, double variance_ns2, SourceId source) {
  if (!(std::abs(late_ns) < kLongestDelayNs)) {
    return;
  }
  Sector& own = sectors_[sector];
  const double off_ns = late_ns - own.late_ns;
  const double own_ns2 = square(own.sigma_ns);
  const double tame = density(off_ns, own_ns2 + variance_ns2);
  const double if_delayed = tame + wild_density(off_ns, own_ns2 + variance_ns2);
  const double if_clear = density(late_ns, variance_ns2) + wild_density(late_ns, variance_ns2);
  const double evidence = own.evidence + kStepsPerNat * maths::log(if_delayed / if_clear);
  const bool alone =
      std::exchange(own.source, source) == source && own.evidence <= kMostByOneAircraft;
  const double most = alone ? kMostByOneAircraft : kMostEvidence;
  own.evidence =
      static_cast<std::int16_t>(std::round(std::clamp(evidence, -kMostEvidence / 2, most)));

  // The sample counts by the chance that it is not wild. The doubt about that widens the estimate.
  const double trust = tame / if_delayed;
  const double gain = own_ns2 / (own_ns2 + variance_ns2);
  const double step_ns = gain * off_ns;
  const double variance = own_ns2 * (1 - trust * gain) + trust * (1 - trust) * square(step_ns) +
                          (1 - trust) * std::min(square(off_ns), kWildNs2) / 64;
  own.late_ns = static_cast<std::int16_t>(std::round(own.late_ns + trust * step_ns));
  own.sigma_ns = static_cast<std::uint16_t>(
      std::clamp<double>(std::round(std::sqrt(variance)), kLeastSigmaNs, kFirstSigmaNs));

  for (const std::size_t step : {kSectorCount - 1, kSectorCount, kSectorCount + 1}) {
    conclude((sector + step) % kSectorCount);
  }
}

void EchoMap::conclude(std::size_t sector) {
  const Sector& own = sectors_[sector];
  const int beside = std::max(sectors_[(sector + 1) % kSectorCount].evidence,
                              sectors_[(sector + kSectorCount - 1) % kSectorCount].evidence);
  const int odds =
      own.evidence + kPriorOdds + std::clamp(beside + kPriorOdds, 0, -kPriorOdds * 3 / 4);
  const std::uint32_t bit = 1U << sector;
  in_question_ &= ~bit;
  tested_[sector] = static_cast<float>(1 - maths::exp(-std::abs(own.evidence) / kStepsPerNat));
  if (odds <= kPriorOdds) {
    echoes_[sector] = {};
    return;
  }
  const double chance = 1 / (1 + maths::exp(-odds / kStepsPerNat));
  const double sigma_ns =
      std::sqrt(chance * (square(own.sigma_ns) + (1 - chance) * square(own.late_ns)));
  echoes_[sector] = {static_cast<std::int16_t>(std::round(chance * own.late_ns)),
                     static_cast<std::uint16_t>(sigma_ns)};
  if (sigma_ns > 3 * kLeastSigmaNs) {
    in_question_ |= bit;
  }
}

int EchoMap::count() const {
  return static_cast<int>(std::ranges::count_if(
      sectors_, [](const Sector& own) { return own.evidence > -kPriorOdds; }));
}

void EchoMap::add_to(Roughness& roughness) const {
  double own_ns2 = 0;
  for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
    if (sectors_[sector].evidence != 0) {
      own_ns2 += square(echoes_[sector].late_ns);
      ++roughness.sectors;
    }
  }
  roughness.sum_ns2 += own_ns2;
  roughness.stations_ns2.push_back(own_ns2);
}

double EchoMap::Roughness::mean_ns2() const {
  std::vector<double> falling_ns2 = stations_ns2;
  std::ranges::sort(falling_ns2, std::greater());
  const double most_ns2 =
      falling_ns2.size() > kFewStations ? kRougherAtMost * falling_ns2[kFewStations] : 0;
  double rest_ns2 = sum_ns2;
  for (const double station_ns2 : falling_ns2) {
    rest_ns2 -= std::max(station_ns2 - most_ns2, 0.0);
  }
  return sectors > 0 ? std::max(rest_ns2, 0.0) / sectors : 0;
}

Echoes EchoMap::echoes_amid(float roughness_ns2) const {
  Echoes all = echoes_;
  for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
    const auto sigma_ns = static_cast<float>(all[sector].sigma_ns);
    all[sector].sigma_ns = static_cast<std::uint16_t>(
        std::sqrt(sigma_ns * sigma_ns + (1 - tested_[sector]) * roughness_ns2));
  }
  return all;
}

void EchoMap::write(serial::Writer& writer) const { writer.put(sectors_); }

void EchoMap::read(serial::Reader& reader) {
  reader.get(sectors_);
  for (std::size_t sector = 0; sector < kSectorCount; ++sector) {
    conclude(sector);
  }
}

}  // namespace wam::engine
