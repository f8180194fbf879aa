#include "engine/calibration/health/clock_watch.h"

#include <algorithm>
#include <cmath>

namespace wam::engine {
namespace {

using Kind = ClockEvent::Kind;

// An echo is always late, and seldom by more than a detour of 300 m.
constexpr float kUsualEchoNs = 1000;

constexpr Duration kMixedFor = 6s;  // A second clock shows again every few beacons.

// One fault shows on each of the station's beacons in turn.
constexpr Duration kSameJump = 3s;

}  // namespace

void ClockWatch::note(const ClockEvent& event, WallTime now) {
  switch (event.kind) {
    case Kind::kAccepted:
      ++counts.accepted;
      doubts = 0;
      surprised_at = event.in_a_run ? now : surprised_at;
      break;
    case Kind::kOutlier:
      ++counts.outliers;
      surprised_at = doubts > 0 ? now : surprised_at;
      doubts = std::min<std::uint8_t>(doubts + 1, 100);
      doubt_ns = static_cast<float>(event.late_ns);
      break;
    case Kind::kMissed:
      doubts = std::min<std::uint8_t>(doubts + 1, 100);
      doubt_ns = 0;
      [[fallthrough]];
    case Kind::kUnmatched:
      ++counts.unmatched;
      break;
    case Kind::kRepeated:
      ++counts.repeated;
      break;
    case Kind::kSecondClock:
      second_clock_at = now;
      break;
    case Kind::kFound:
    case Kind::kRefound:
    case Kind::kJumped:
      break;
  }
}

void ClockWatch::note_jump(WallTime now) {
  if (!jumped_at || now - *jumped_at > kSameJump) {
    ++jumps;
  }
  jumped_at = now;
}

bool ClockWatch::in_doubt() const {
  return doubts > 1 || (doubts == 1 && (doubt_ns < 0 || doubt_ns > kUsualEchoNs));
}

bool ClockWatch::is_mixed(WallTime now) const {
  return second_clock_at && now - *second_clock_at < kMixedFor;
}

}  // namespace wam::engine
