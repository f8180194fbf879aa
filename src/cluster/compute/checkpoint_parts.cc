#include "cluster/compute/checkpoint_parts.h"

#include <algorithm>
#include <utility>

namespace wam::cluster {

CheckpointParts CheckpointParts::of(recording::Checkpoint checkpoint) {
  CheckpointParts split{checkpoint.tick, checkpoint.cut, checkpoint.settings.since.epoch,
                        checkpoint.engine_version};
  split.parts.fill(share({}));
  std::ranges::copy(checkpoint.tiles, std::ranges::copy(checkpoint.lanes, split.parts.begin()).out);
  split.parts[kCalibratorPart] = share(std::move(checkpoint.calibrator));
  split.parts[kPublisherPart] = share(std::move(checkpoint.publisher));
  split.parts[kSettingsPart] = share(serial::encode(checkpoint.settings));
  std::ranges::transform(split.parts, split.manifest.begin(),
                         [](const SharedBytes& part) { return digest(*part); });
  return split;
}

bool CheckpointParts::is_whole() const { return std::ranges::count(parts, SharedBytes{}) == 0; }

recording::Checkpoint CheckpointParts::joined() const {
  const auto* const tiles = parts.begin() + engine::kLaneCount;
  return {.tick = tick,
          .cut = cut,
          .engine_version = engine_version,
          .settings = serial::decode<recording::Settings>(*parts[kSettingsPart]).value(),
          .calibrator = *parts[kCalibratorPart],
          .lanes = {parts.begin(), tiles},
          .publisher = *parts[kPublisherPart],
          .tiles = {tiles, tiles + engine::kTileCount}};
}

}  // namespace wam::cluster
