#include "cluster/compute/checkpoint_parts.h"

#include <algorithm>
#include <utility>

namespace wam::cluster {

std::span<const Digest> parts_for(StageId stage, const Manifest& manifest) {
  return stage == recording::kCalibratorStage
             ? std::span(manifest).subspan(kSettingsPart)
             : std::span(manifest).subspan(stage < kUnitCount ? stage : kPublisherPart, 1);
}

CheckpointParts CheckpointParts::of(recording::Checkpoint checkpoint) {
  CheckpointParts split{checkpoint.tick, checkpoint.cut, checkpoint.settings.since.epoch,
                        checkpoint.engine_version};
  split.parts.assign(kFirstCalibratorPart, share({}));
  std::ranges::copy(checkpoint.tiles, std::ranges::copy(checkpoint.lanes, split.parts.begin()).out);
  split.parts[kPublisherPart] = share(std::move(checkpoint.publisher));
  split.parts[kSettingsPart] = share(serial::encode(checkpoint.settings));
  split.add(std::exchange(split.parts, {}));
  if (!checkpoint.calibrator.empty()) {
    // If it is malformed, the calibrator fails to start.
    auto parts = serial::decode<std::vector<SharedBytes>>(checkpoint.calibrator);
    split.add(std::move(parts).value_or(std::vector{share({})}));
  }
  return split;
}

void CheckpointParts::add(std::span<const SharedBytes> more) {
  for (const SharedBytes& part : more) {
    parts.push_back(part);
    manifest.push_back(digest(*part));
  }
}

bool CheckpointParts::is_whole() const { return std::ranges::count(parts, SharedBytes{}) == 0; }

recording::Checkpoint CheckpointParts::joined() const {
  const std::vector calibrator(parts.begin() + kFirstCalibratorPart, parts.end());
  const auto tiles = parts.begin() + engine::kLaneCount;
  return {.tick = tick,
          .cut = cut,
          .engine_version = engine_version,
          .settings = serial::decode<recording::Settings>(*parts[kSettingsPart]).value(),
          .calibrator = calibrator.empty() ? Bytes{} : serial::encode(calibrator),
          .lanes = {parts.begin(), tiles},
          .publisher = *parts[kPublisherPart],
          .tiles = {tiles, tiles + engine::kTileCount}};
}

}  // namespace wam::cluster
