#include "cluster/compute/load_meter.h"

#include <algorithm>

namespace wam::cluster {
namespace {

// Shorter than it takes the publishers to fall behind by the lag that counts as overload.
constexpr Duration kLastMoments = 300ms;
constexpr Duration kFirstMoments = 100ms;
// An overloaded node is idle at times too, while it waits for the others.
constexpr int kBusyPct = 50;
constexpr int kStarvedPct = 45;
// One pause, however long, is not starvation.
constexpr Duration kLatestCounted = 100ms;
// Or a node that is woken only once in that time would never have waited more.
constexpr std::size_t kFewestReadings = 4;

}  // namespace

void LoadMeter::on_woken(SteadyTime now, SteadyTime due) {
  Reading reading{.at = now, .computing = jobs_.time_computing(), .used = jobs_.own_time_used()};
  if (!readings_.empty()) {
    const Reading& last = readings_.back();
    const auto counted = [](Duration late) {
      return std::clamp<Duration>(late, 0s, kLatestCounted);
    };
    reading.late = last.late + counted(now - due);
    reading.kept_waiting = last.kept_waiting + counted(now - due - (reading.used - last.used));
  }
  readings_.push_back(reading);
  while (readings_.size() > kFewestReadings && now - readings_[1].at >= kLastMoments) {
    readings_.pop_front();
  }
}

bool LoadMeter::may_be_starved() const {
  Duration waited{};
  for (std::size_t i = 1; i < readings_.size(); ++i) {
    if (readings_.back().at - readings_[i].at < kFirstMoments) {
      waited +=
          std::min(readings_[i].kept_waiting - readings_[i - 1].kept_waiting, kFirstMoments / 3);
    }
  }
  return 100 * waited / kFirstMoments >= kStarvedPct;
}

Pressure LoadMeter::pressure() const {
  if (readings_.empty()) {
    return Pressure::kIdle;
  }
  const Reading& first = readings_.front();
  const Reading& last = readings_.back();
  const auto late_pct = 100 * (last.late - first.late) / kLastMoments;
  const auto computing_pct =
      100 * (last.computing - first.computing) / std::max(last.at - first.at, kLastMoments);
  if (100 * (last.kept_waiting - first.kept_waiting) / kLastMoments >= kStarvedPct) {
    return Pressure::kStarved;
  }
  return late_pct + computing_pct >= kBusyPct ? Pressure::kBusy : Pressure::kIdle;
}

}  // namespace wam::cluster
