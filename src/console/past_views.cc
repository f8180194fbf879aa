#include "console/past_views.h"

#include <limits>

#include "base/serial.h"
#include "recording/compression.h"

namespace wam::console {
namespace {

constexpr std::size_t kMostBytes = 64 << 20;
constexpr Duration kBetweenViews = 1s;
constexpr Duration kViewLasts = 1500ms;

}  // namespace

bool PastViews::is_due(WallTime time) const {
  const auto step_of = [](WallTime it) { return (it - WallTime{}) / kBetweenViews; };
  return views_.empty() || step_of(time) != step_of(views_.rbegin()->first);
}

void PastViews::add(const PastView& view) {
  const WallTime time = view.time;
  if (!views_.empty() && time <= views_.rbegin()->first) {  // Tick time was set back.
    *this = {};
  }
  views_[time] =
      recording::compress(serial::encode(view), recording::Redundancy::kRepeatedStretches);
  bytes_ += views_[time].size();
  while (!views_.empty() &&
         (bytes_ > kMostBytes || time - views_.begin()->first > AircraftTable::kRemembered)) {
    bytes_ -= views_.extract(views_.begin()).mapped().size();
  }
}

std::optional<PastView> PastViews::at(WallTime time) const {
  const auto next = views_.upper_bound(time);
  if (next == views_.begin() || time - std::prev(next)->first > kViewLasts) {
    return std::nullopt;
  }
  return serial::decode<PastView>(
      recording::expand(std::prev(next)->second, std::numeric_limits<std::size_t>::max()).value());
}

}  // namespace wam::console
