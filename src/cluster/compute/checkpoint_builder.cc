#include "cluster/compute/checkpoint_builder.h"

#include <algorithm>
#include <utility>

#include "cluster/ticks/credit.h"

namespace wam::cluster {
namespace {

constexpr std::size_t kMostMisses = 4;
// Two other copies were quicker, which is no reason to load a link with what is being made here.
constexpr Duration kOwnCopyAwaited = 200ms;
// A continent's states, some 60 MB, then take half the time to the next checkpoint. At the links'
// own speed they would fill a voter's thread, and cuts and results would wait behind them.
constexpr std::int64_t kBytesPerTick = 750'000;
// But it is fetched within this many, so that one is whole for each turn to save.
constexpr std::int64_t kMostTicksOfFetching = recording::kSaveEveryTicks / 2;
constexpr Duration kUsedIncompleteAfter = 2s;

}  // namespace

void CheckpointBuilder::begin(recording::Checkpoint the_rest, const CalibratorParts& calibrator,
                              std::span<const Ballots::Taken> results) {
  // The one under way is finished first, or a slow link would never finish any.
  queue_.resize(std::min<std::size_t>(queue_.size(), 1));
  Building& building =
      queue_.emplace_back(Building{CheckpointParts::of(std::move(the_rest)), mesh_.now()});
  building.checkpoint.add(calibrator);
  for (const Peer& peer : mesh_.peers()) {
    building.lives[peer.id()] = peer.news.life;
  }
  for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
    building.checkpoint.manifest[unit] = results[unit].state;
    building.checkpoint.parts[unit] = mesh_.blobs().find(results[unit].state);
    building.bytes += results[unit].state_bytes;
    building.witnesses.push_back(results[unit].witnesses);
  }
}

void CheckpointBuilder::use_those_that_are_slow() {
  for (Building& building : queue_) {
    if (mesh_.now() - building.began < kUsedIncompleteAfter) {
      return;
    }
    if (!missing_from(building)) {
      checkpoints_.drop_incomplete(building.checkpoint.tick.number);
    } else if (!std::exchange(building.is_in_use, true)) {
      mesh_.count("checkpoints_used_incomplete");
      checkpoints_.on_made(building.checkpoint);
    }
  }
}

void CheckpointBuilder::poll() {
  use_those_that_are_slow();
  for (; !queue_.empty(); queue_.pop_front()) {
    Building& building = queue_.front();
    if (!fetch_more(building)) {
      mesh_.count("checkpoints_left_out");
      checkpoints_.drop_incomplete(building.checkpoint.tick.number);
    } else if (building.checkpoint.is_whole() && !building.is_in_use) {
      checkpoints_.on_made(building.checkpoint);
    } else if (building.checkpoint.is_whole()) {
      checkpoints_.on_whole(building.checkpoint);
    } else {
      return;
    }
    mesh_.blobs().forget(BlobUse::kCheckpoint);
  }
}

std::optional<std::vector<Blobs::Wanted>> CheckpointBuilder::missing_from(Building& building) {
  const Blobs& blobs = mesh_.blobs();
  CheckpointParts& checkpoint = building.checkpoint;
  const UnitSet awaited =
      mesh_.now() - building.began < kOwnCopyAwaited ? mesh_.mine().engine.live : UnitSet{};
  const auto has_restarted = [&](NodeId node) {
    return mesh_.peer(node)->news.life != building.lives[node];
  };
  std::vector<Blobs::Wanted> wanted;
  for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
    checkpoint.parts[unit] = blobs.find(checkpoint.manifest[unit]);
    if (!checkpoint.parts[unit] && !awaited[unit]) {
      wanted.push_back({checkpoint.manifest[unit], mesh_.in_reach(building.witnesses[unit])});
      if (std::ranges::all_of(wanted.back().holders, has_restarted)) {
        return std::nullopt;
      }
    }
  }
  return wanted;
}

bool CheckpointBuilder::fetch_more(Building& building) {
  const auto wanted = missing_from(building);
  if (!wanted) {
    return false;
  }
  Blobs& blobs = mesh_.blobs();
  const std::int64_t per_tick = std::max(kBytesPerTick, building.bytes / kMostTicksOfFetching);
  blobs.seek(BlobUse::kCheckpoint, *wanted,
             {.per_megabyte = length_after(building.checkpoint.tick) * 1'000'000 / per_tick});
  return blobs.misses(BlobUse::kCheckpoint) <= kMostMisses;
}

}  // namespace wam::cluster
