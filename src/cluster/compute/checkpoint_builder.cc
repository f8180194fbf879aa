#include "cluster/compute/checkpoint_builder.h"

#include <algorithm>
#include <utility>

#include "cluster/ticks/tick_length.h"

namespace wam::cluster {
namespace {

constexpr std::size_t kMostMisses = 4;
// Two other copies were quicker, which is no reason to load a link with what is being made here.
constexpr Duration kOwnCopyAwaited = 200ms;
// A continent's states, some 60 MB, then take half the time to the next checkpoint. At the links'
// own speed they would fill a voter's thread, and cuts and results would wait behind them.
constexpr std::int64_t kBytesPerTick = 750'000;

}  // namespace

void CheckpointBuilder::begin(recording::Checkpoint the_rest, const CalibratorParts& calibrator) {
  begun_.emplace(CheckpointParts::of(std::move(the_rest))).add(calibrator);
}

void CheckpointBuilder::on_next_results(std::span<const Ballots::Taken> results) {
  if (!begun_) {
    return;
  }
  // The one under way is finished first, or a slow link would never finish any.
  queue_.resize(std::min<std::size_t>(queue_.size(), 1));
  Building& building =
      queue_.emplace_back(Building{*std::exchange(begun_, std::nullopt), mesh_.now()});
  for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
    building.checkpoint.manifest[unit] = results[unit].state;
    building.checkpoint.parts[unit] = mesh_.blobs().find(results[unit].state);
    building.witnesses.push_back(results[unit].witnesses);
  }
}

void CheckpointBuilder::poll() {
  for (; !queue_.empty(); queue_.pop_front()) {
    Building& building = queue_.front();
    if (!fetch_more(building)) {
      mesh_.count("checkpoints_left_out");
    } else if (building.checkpoint.is_whole()) {
      checkpoints_.on_made(building.checkpoint);
    } else {
      return;
    }
    mesh_.blobs().forget(BlobUse::kCheckpoint);
  }
}

bool CheckpointBuilder::fetch_more(Building& building) {
  Blobs& blobs = mesh_.blobs();
  CheckpointParts& checkpoint = building.checkpoint;
  const UnitSet awaited =
      mesh_.now() - building.began < kOwnCopyAwaited ? mesh_.mine().engine.live : UnitSet{};
  std::vector<Blobs::Wanted> wanted;
  for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
    checkpoint.parts[unit] = blobs.find(checkpoint.manifest[unit]);
    if (!checkpoint.parts[unit] && !awaited[unit]) {
      wanted.push_back({checkpoint.manifest[unit], mesh_.in_reach(building.witnesses[unit])});
      if (wanted.back().holders.empty()) {
        return false;
      }
    }
  }
  const Duration tick_length =
      length_after(checkpoint.tick, usual_tick_length(mesh_.settings().network));
  blobs.seek(BlobUse::kCheckpoint, wanted,
             {.per_megabyte = tick_length * 1'000'000 / kBytesPerTick});
  return blobs.misses(BlobUse::kCheckpoint) <= kMostMisses;
}

}  // namespace wam::cluster
