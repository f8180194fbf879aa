#include "engine/mode_ac/degarbling/detection_rates.h"

#include <algorithm>
#include <ranges>
#include <vector>

namespace wam::engine {
namespace {

// Shares are means over about this many plots, which is three seconds' worth.
constexpr std::uint8_t kMostPlots = 16;
// What is supposed of a station before it has been tried counts for this many.
constexpr float kPriorPlots = 3;
constexpr float kHeardOnceShare = 0.5F;
constexpr float kUntriedShare = 0.2F;
constexpr float kDeafShare = 0.04F;

// No station hears an aircraft below the airways from farther away.
constexpr double kFarthestM = 300'000;

// The nearest first.
std::vector<StationId> nearest_stations(const Ecef& position,
                                        std::span<const StationIndex> stations,
                                        const Sites& sites) {
  std::vector<std::pair<double, StationId>> in_range;
  for (const StationIndex station : stations) {
    const Site& site = sites[station];
    const double range_m2 = (site.position_ecef_m - position).squaredNorm();
    if (range_m2 < kFarthestM * kFarthestM) {
      in_range.emplace_back(range_m2, site.id);
    }
  }
  std::vector<StationId> nearest(std::min(in_range.size(), DetectionRates::kMost));
  std::ranges::nth_element(in_range, in_range.begin() + std::ssize(nearest));
  in_range.resize(nearest.size());
  std::ranges::sort(in_range);
  std::ranges::copy(in_range | std::views::values, nearest.begin());
  return nearest;
}

}  // namespace

void DetectionRates::on_reply(const Group& group, const Sites& sites) {
  plots_ = std::min<std::uint8_t>(plots_ + 1, kMostPlots);
  const float gain = 1 / (kPriorPlots + static_cast<float>(plots_));
  for (Rate& rate : rates_) {
    rate.share *= 1 - gain;
  }
  for (const Leftover& hearing : group) {
    const StationId station = sites[hearing.station].id;
    if (const auto rate = std::ranges::find(rates_, station, &Rate::station);
        rate != rates_.end()) {
      rate->share = plots_ == 1 ? kHeardOnceShare : rate->share + gain;
    } else {
      add({station, plots_ == 1 ? kHeardOnceShare : kUntriedShare});
    }
  }
}

void DetectionRates::take_after(const DetectionRates& other, float part) {
  plots_ = kMostPlots / 4;
  for (const Rate& theirs : other.all()) {
    if (const auto rate = std::ranges::find(rates_, theirs.station, &Rate::station);
        rate != rates_.end()) {
      rate->share += part * theirs.share;
    } else if (rates_.size() < kMost ||
               std::ranges::min(rates_, {}, &Rate::share).share < part * theirs.share) {
      add({theirs.station, part * theirs.share});
    }
  }
}

void DetectionRates::try_others(const Ecef& position, std::span<const StationIndex> stations,
                                const Sites& sites) {
  const std::vector<StationId> nearest = nearest_stations(position, stations, sites);
  const auto is_useless = [&](const Rate& rate) {
    return rate.share < kDeafShare && std::ranges::find(nearest, rate.station) == nearest.end();
  };
  rates_.erase(std::remove_if(rates_.begin(), rates_.end(), is_useless), rates_.end());
  for (const StationId station : nearest) {
    if (rates_.size() < kMost && !has(station)) {
      rates_.push_back({station, kUntriedShare});
    }
  }
}

bool DetectionRates::has(StationId station) const {
  return std::ranges::find(rates_, station, &Rate::station) != rates_.end();
}

void DetectionRates::add(Rate rate) {
  if (rates_.size() < kMost) {
    rates_.push_back(rate);
  } else {
    *std::ranges::min_element(rates_, {}, &Rate::share) = rate;
  }
}

}  // namespace wam::engine
