// A node whose engine can be made to crash or to give a wrong result.
// Usage: sabotaged_node CLUSTER_FILE NAME DATA
#include <cstdio>

#include "engine/lane_output.h"
#include "node/run_node.h"
#include "sabotage.h"

namespace wam::faults {
namespace {

constexpr engine::LaneId kCrashingLane = 7;

void spoil(engine::LaneId lane, engine::TickNumber tick, Bytes& output) {
  const auto number = static_cast<std::int64_t>(tick);
  if (number == switches().crash_tick && lane == kCrashingLane) {
    std::abort();
  }
  if (lane >= engine::kLaneCount || switches().wrong_from_tick == 0 ||
      number < switches().wrong_from_tick) {
    return;
  }
  auto decoded = serial::decode<engine::LaneOutput>(output).value();
  if (!decoded.mode_s.reports.empty() && switches().wrong_from_tick.exchange(0) != 0) {
    decoded.mode_s.reports.front().lat_e6 += 100'000;
    output = serial::encode(decoded);
  }
}

}  // namespace
}  // namespace wam::faults

int main(int count, char** arguments) try {
  if (count != 4) {
    return 2;
  }
  wam::node::run_node({arguments[1], arguments[2], arguments[3]},
                      {.after_lane_step = wam::faults::spoil});
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
