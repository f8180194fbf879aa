// A checkpoint as nodes hold it: a row of blobs, and a *manifest* that lists their digests.
#pragma once

#include <span>
#include <vector>

#include "cluster/compute/units.h"
#include "recording/checkpoint.h"

namespace wam::cluster {

// The units come first, by their ids. The calibrator has the rest, or none before its first tick.
constexpr std::size_t kPublisherPart = kUnitCount;
constexpr std::size_t kSettingsPart = kUnitCount + 1;
constexpr std::size_t kFirstCalibratorPart = kUnitCount + 2;

using Manifest = std::vector<Digest>;

// Those that a stage starts from. The calibrator's begin with the settings.
[[nodiscard]] std::span<const Digest> parts_for(StageId stage, const Manifest& manifest);

struct CheckpointParts {
  engine::Tick tick;
  Digest cut = 0;  // 0 if it is an engine's empty start.
  std::uint32_t epoch = 0;
  std::uint32_t engine_version = 0;
  Manifest manifest;
  std::vector<SharedBytes> parts;  // Null where only the digest is here.

  // Units that it lacks are empty.
  [[nodiscard]] static CheckpointParts of(recording::Checkpoint checkpoint);
  void add(std::span<const SharedBytes> more);  // The calibrator's, if it has none.
  [[nodiscard]] bool is_whole() const;
  [[nodiscard]] recording::Checkpoint joined() const;  // Once it is whole.
};

}  // namespace wam::cluster
