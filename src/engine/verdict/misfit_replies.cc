#include "engine/verdict/misfit_replies.h"

#include <algorithm>

namespace wam::engine {
namespace {

// Echoes and one wrong clock have left at most 1.4 for each plot, and misstamps that hid all 30.
constexpr std::uint64_t kMostMisfitsPerPlot = 4;
constexpr Duration kSlowestRadar = 13s;      // For one turn.
constexpr std::uint32_t kSteadySeconds = 6;  // The altitudes of a climb do not last so long.

}  // namespace

void MisfitReplies::add(std::span<const LaneOutput> lanes, WallTime now) {
  for (std::uint32_t lane = 0; lane < lanes.size(); ++lane) {
    const ModeAcSample& sample = lanes[lane].mode_ac_sample;
    plots_ += sample.plots;
    misfits_ += sample.misfits;
    if (sample.misfits > 0) {
      Spell& spell = by_lane_[lane];
      spell = {now, spell.seconds + (spell.last <= looked_ ? 1 : 0)};
    }
  }
}

std::uint32_t MisfitReplies::look(WallTime now) {
  looked_ = now;
  plots_ = plots_ * 7 / 8;
  misfits_ = misfits_ * 7 / 8;
  std::erase_if(by_lane_, [now](const auto& entry) {
    return std::chrono::abs(now - entry.second.last) > kSlowestRadar;
  });
  const auto codes = std::ranges::count_if(
      by_lane_, [](const auto& entry) { return entry.second.seconds >= kSteadySeconds; });
  // An aircraft has a squawk and an altitude.
  return misfits_ > kMostMisfitsPerPlot * plots_ ? static_cast<std::uint32_t>(codes + 1) / 2 : 0;
}

}  // namespace wam::engine
