// A checkpoint as nodes hold it: a row of blobs, and a *manifest* that lists their digests.
#pragma once

#include <array>

#include "cluster/compute/units.h"
#include "recording/checkpoint.h"

namespace wam::cluster {

// The units come first, by their ids.
constexpr std::size_t kCalibratorPart = kUnitCount;
constexpr std::size_t kPublisherPart = kUnitCount + 1;
constexpr std::size_t kSettingsPart = kUnitCount + 2;
constexpr std::size_t kPartCount = kUnitCount + 3;

[[nodiscard]] constexpr std::size_t part_of(StageId stage) {
  if (stage < kUnitCount) {
    return stage;
  }
  return stage == recording::kCalibratorStage ? kCalibratorPart : kPublisherPart;
}

using Manifest = std::array<Digest, kPartCount>;

struct CheckpointParts {
  engine::Tick tick;
  Digest cut = 0;  // 0 if it is an engine's empty start.
  std::uint32_t epoch = 0;
  std::uint32_t engine_version = 0;
  Manifest manifest{};
  std::array<SharedBytes, kPartCount> parts;  // Null where only the digest is here.

  // Units that it lacks are empty.
  [[nodiscard]] static CheckpointParts of(recording::Checkpoint checkpoint);
  [[nodiscard]] bool is_whole() const;
  [[nodiscard]] recording::Checkpoint joined() const;  // Once it is whole.
};

}  // namespace wam::cluster
