#include "cluster/compute/checkpoint_builder.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "cluster/ticks/tick_length.h"

namespace wam::cluster {
namespace {

constexpr std::size_t kMostMisses = 4;
// Two other copies were quicker, which is no reason to load a link with what is being made here.
constexpr Duration kOwnCopyAwaited = 200ms;
// At the links' own speed states would fill a voter's thread, and cuts and results would wait
// behind them.
constexpr std::int64_t kBytesPerTick = 750'000;

}  // namespace

void CheckpointBuilder::begin(CheckpointParts the_rest, std::span<const Ballots::Taken> results) {
  // The one under way is finished first, or a slow link would never finish any.
  queue_.resize(std::min<std::size_t>(queue_.size(), 1));
  Building& building = queue_.emplace_back(Building{std::move(the_rest), mesh_.now()});
  for (std::size_t unit = 0; unit < kUnitCount; ++unit) {
    building.checkpoint.manifest[unit] = results[unit].state;
    building.checkpoint.parts[unit] = mesh_.blobs().find(results[unit].state);
    building.witnesses.push_back(results[unit].witnesses);
  }
  if (states_are_large_) {
    name(building);
    if (queue_.size() > 1 || !checkpoints_.is_due_to_be_saved(building.checkpoint.tick.number)) {
      queue_.pop_back();
    }
  }
}

void CheckpointBuilder::name(Building& building) {
  if (!std::exchange(building.is_named, true)) {
    checkpoints_.on_made(building.checkpoint);
  }
}

bool CheckpointBuilder::has_fetched_much(const Building& building) const {
  std::size_t bytes = 0;
  for (const UnitId unit : ids_of(~mesh_.mine().engine.wanted)) {
    const SharedBytes& state = building.checkpoint.parts[unit];
    bytes += state ? state->size() : 0;
  }
  return bytes > checkpoints_.most_fetched_bytes();
}

void CheckpointBuilder::poll() {
  for (; !queue_.empty(); queue_.pop_front()) {
    Building& building = queue_.front();
    if (!fetch_more(building)) {
      mesh_.count("checkpoints_left_out");
    } else if (building.checkpoint.is_whole()) {
      mesh_.count("checkpoints_joined");
      states_are_large_ = has_fetched_much(building);
      building.is_named ? checkpoints_.on_completed(building.checkpoint)
                        : checkpoints_.on_made(building.checkpoint);
    } else {
      if (!states_are_large_ && has_fetched_much(building)) {
        states_are_large_ = true;
        std::ranges::for_each(queue_, std::bind_front(&CheckpointBuilder::name, this));
        queue_.resize(1);
      }
      break;
    }
    mesh_.blobs().forget(BlobUse::kCheckpoint);
  }
  checkpoints_.set_fetching(queue_.empty() ? 0 : queue_.front().checkpoint.tick.number);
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
