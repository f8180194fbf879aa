#include "engine/mode_ac/degarbling/ears.h"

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
std::vector<StationId> nearest_stations(const Ecef& position, const Sites& sites) {
  std::vector<std::pair<double, StationId>> in_range;
  for (const Site& site : sites.all()) {
    const double range_m2 = (site.position_ecef_m - position).squaredNorm();
    if (range_m2 < kFarthestM * kFarthestM) {
      in_range.emplace_back(range_m2, site.id);
    }
  }
  std::vector<StationId> nearest(std::min(in_range.size(), Ears::kMost));
  std::ranges::nth_element(in_range, in_range.begin() + std::ssize(nearest));
  in_range.resize(nearest.size());
  std::ranges::sort(in_range);
  std::ranges::copy(in_range | std::views::values, nearest.begin());
  return nearest;
}

}  // namespace

void Ears::on_plot(const Plot& plot, const Sites& sites) {
  plots_ = std::min<std::uint8_t>(plots_ + 1, kMostPlots);
  const float gain = 1 / (kPriorPlots + static_cast<float>(plots_));
  for (Ear& ear : ears_) {
    ear.share *= 1 - gain;
  }
  for (const Hearing& hearing : plot.hearings) {
    const StationId station = sites[hearing.station].id;
    if (const auto ear = std::ranges::find(ears_, station, &Ear::station); ear != ears_.end()) {
      ear->share = plots_ == 1 ? kHeardOnceShare : ear->share + gain;
    } else {
      add({station, plots_ == 1 ? kHeardOnceShare : kUntriedShare});
    }
  }
}

void Ears::take_after(const Ears& other, float part) {
  plots_ = kMostPlots / 4;
  for (const Ear& theirs : other.all()) {
    if (const auto ear = std::ranges::find(ears_, theirs.station, &Ear::station);
        ear != ears_.end()) {
      ear->share += part * theirs.share;
    } else if (ears_.size() < kMost ||
               std::ranges::min(ears_, {}, &Ear::share).share < part * theirs.share) {
      add({theirs.station, part * theirs.share});
    }
  }
}

void Ears::try_others(const Ecef& position, const Sites& sites) {
  const std::vector<StationId> nearest = nearest_stations(position, sites);
  const auto is_useless = [&](const Ear& ear) {
    return ear.share < kDeafShare && std::ranges::find(nearest, ear.station) == nearest.end();
  };
  ears_.erase(std::remove_if(ears_.begin(), ears_.end(), is_useless), ears_.end());
  for (const StationId station : nearest) {
    if (ears_.size() < kMost && !has(station)) {
      ears_.push_back({station, kUntriedShare});
    }
  }
}

bool Ears::has(StationId station) const {
  return std::ranges::find(ears_, station, &Ear::station) != ears_.end();
}

void Ears::add(Ear ear) {
  if (ears_.size() < kMost) {
    ears_.push_back(ear);
  } else {
    *std::ranges::min_element(ears_, {}, &Ear::share) = ear;
  }
}

}  // namespace wam::engine
