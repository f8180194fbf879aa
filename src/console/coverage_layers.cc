#include "console/coverage_layers.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include "console/documents.h"
#include "engine/coverage/coverage.h"

namespace wam::console {
namespace {

// Links stall for a second or two all day, and a prediction takes about as long.
constexpr Duration kDownAfter = 4s;
constexpr Duration kBetweenPredictions = 5s;

std::vector<StationId> stations_down(const engine::NetworkHealth& health) {
  std::vector<StationId> down;
  for (const engine::StationHealth& station : health.stations) {
    const bool lasting = (station.verdict != engine::StationVerdict::kSound &&
                          health.time - station.since >= kDownAfter) ||
                         station.calibration_age.value_or(kDownAfter) >= kDownAfter;
    if (!station.usable && lasting && station.verdict != engine::StationVerdict::kDisabled) {
      down.push_back(station.id);
    }
  }
  return down;
}

SharedText predict(const Network& network, const engine::CoverageOptions& options,
                   const std::string& key) {
  constexpr int kLowestPriority = 19;  // On Linux it is the thread's own.
  ::setpriority(PRIO_PROCESS, ::gettid(), kLowestPriority);
  return share_text(fmt::format(R"({{"key":"{}","down":{},"cells":{}}})", key, options.down.size(),
                                coverage_geojson(predict_coverage(network, options))));
}

}  // namespace

bool CoverageLayers::offers(std::uint32_t height_m) {
  return height_m == 500 || height_m == 3'000 || height_m == 10'000;
}

std::string CoverageLayers::key_of(const engine::Context& context) {
  return fmt::format("{}-{:x}", console::key_of(context.network()),
                     digest(serial::encode(stations_down(context.health()))));
}

SharedText CoverageLayers::at(std::uint32_t height_m, const engine::Context& context) {
  Layer& layer = layers_[height_m];
  if (layer.next.valid() && layer.next.wait_for(0s) == std::future_status::ready) {
    layer.text = layer.next.get();
    return layer.text;  // Even if a station has changed since, or a busy network would get none.
  }
  const std::string key = key_of(context);
  if (!layer.next.valid() && key == layer.key) {
    return layer.text;
  }
  const WallTime now = context.tick().time;
  if (!layer.next.valid() && now - layer.started >= kBetweenPredictions) {
    layer.key = key;
    layer.started = now;
    layer.next = std::async(std::launch::async, predict, context.network(),
                            engine::CoverageOptions{.height_m = static_cast<double>(height_m),
                                                    .down = stations_down(context.health())},
                            key);
  }
  return nullptr;
}

}  // namespace wam::console
