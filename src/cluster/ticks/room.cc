#include "cluster/ticks/room.h"

#include <algorithm>
#include <cmath>

namespace wam::cluster {
namespace {

// Beyond the calm queue. Ticks are published in lumps, and less would leave processors idle.
constexpr Duration kAim = 125ms;
// An excess, or room to spare, is made up over this time. Less would follow each lump.
constexpr Duration kEvenedOver = 300ms;
// A cluster that keeps up is taken to have so much in hand. It then rides out a sudden queue of
// 375 ms, as at a checkpoint or a loss, while one that stands uses that up.
constexpr double kMostWork = 1.5;

// The part of the way that the capacity goes in a second. It rises by 30% a second where the queue
// has just gone, and ever faster while that stays away.
constexpr double kFallPerS = 2;
constexpr double kFirstFallPerS = 0.6;  // Until a cut puts traffic off, it may be a mere burst.
constexpr double kRisePerS = 0.7;
constexpr Duration kBolderIn = 500ms;
constexpr int kBolderIfIdle = 6;  // From the least share to the whole in about a second.
constexpr double kAlmost = 1.1;
constexpr Duration kLongestStep = 250ms;

// News of progress is this old on average.
constexpr Duration kLeastCalm = 40ms;
constexpr Duration kMostCalm = 250ms;
// A queue with nothing short is soon taken for calm, as with slow disks, and one that costs nothing
// slowly. In an overload the rule itself holds the queue up, so then the calm one is sought lower.
constexpr int kCalmRiseDivisorIfIdle = 5;
constexpr int kCalmRiseDivisor = 100;
constexpr int kCalmFallDivisor = 50;

}  // namespace

Capacity::Capacity(int put_off_pct)
    : work_(put_off_pct > 0 ? work_of(put_off_pct) : kMostWork), calm_(kLeastCalm) {}

void Capacity::learn(const TickQueue::Reading& reading, Duration length, bool is_short,
                     int asked_pct, int unasked_pct) {
  const int put_off_pct = std::max(asked_pct, unasked_pct);
  const Duration step = std::min(length, kLongestStep);
  if (is_short) {
    calm_ += put_off_pct > 0 ? -step / kCalmFallDivisor : step / kCalmRiseDivisor;
  } else {
    calm_ += step / kCalmRiseDivisorIfIdle;
  }
  calm_ = std::clamp(std::min(calm_, reading.queue), kLeastCalm, kMostCalm);
  const bool is_calm = !is_short || reading.queue < calm_ + kAim / 2;
  calm_for_ = is_calm ? calm_for_ + step * (is_short ? 1 : kBolderIfIdle) : 0s;

  // While a queue stands, the cluster can do about what it takes in, whoever has decided that.
  double target = room(is_short ? reading : TickQueue::Reading{});
  if (!is_calm) {
    target = put_off_pct > 0 ? std::min(target, work_of(put_off_pct)) : std::max(target, 1.0);
  }
  // A queue of the thinnest ticks has some other cause, such as a cold calibrator.
  const double least = work_of(100 - kLeastSharePct);
  target = std::max(target, reading.work < least * kAlmost ? work_ : least);
  const double fall_per_s = asked_pct > 0 || !is_enough() ? kFallPerS : kFirstFallPerS;
  const double per_s =
      target > work_ ? kRisePerS * (1 + to_seconds(calm_for_) / to_seconds(kBolderIn)) : fall_per_s;
  work_ = std::min(std::lerp(work_, target, std::min(per_s * to_seconds(step), 1.0)), kMostWork);
}

double Capacity::room(const TickQueue::Reading& reading, double most_slowness) const {
  const double slowness =
      reading.work / std::clamp(reading.done, reading.work / most_slowness, reading.work);
  const double waiting_s =
      to_seconds(std::max<Duration>(reading.queue - calm_, 0s)) * reading.work * slowness;
  return work_ + (work_ * to_seconds(kAim) - waiting_s) / to_seconds(kEvenedOver);
}

int put_off_pct_with(double room) { return std::min(put_off_pct_for(room), 100 - kLeastSharePct); }

}  // namespace wam::cluster
