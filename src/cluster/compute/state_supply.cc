#include "cluster/compute/state_supply.h"

#include <algorithm>

#include "cluster/compute/calibration.h"

namespace wam::cluster {

// One that a newer checkpoint has just overtaken is still used, or a slow link would chase on.
bool StateSupply::is_worth_fetching(const Checkpoints::Source& source) const {
  const TickNumber newest = checkpoints_.newest_known();
  const std::size_t tries_of_each = source.tick == newest ? 4 : 1;
  return source.tick <= newest && newest <= source.tick + kCheckpointTicks &&
         mesh_.blobs().misses(BlobUse::kStart) < tries_of_each * holders_of(0, source).size();
}

// A unit's state is likeliest to be with those that run it, but it may have moved since.
Blobs::Holders StateSupply::holders_of(StageId stage, const Checkpoints::Source& source) const {
  if (source.is_whole || stage >= kUnitCount) {
    return mesh_.in_reach(source.holders);
  }
  Blobs::Holders holders;
  for (const bool runs_it : {true, false}) {
    for (const Peer& peer : mesh_.peers()) {
      if (peer.responsive && peer.id() != mesh_.self() && peer.news.engine.live[stage] == runs_it) {
        holders.push_back(peer.id());
      }
    }
  }
  return holders;
}

std::vector<SavedState> StateSupply::from_checkpoint(const std::vector<StageId>& stages) {
  Blobs& blobs = mesh_.blobs();
  if (source_ && !source_->is_whole && !stages.empty() &&
      blobs.misses(BlobUse::kStart) >= 2 * holders_of(0, *source_).size()) {
    checkpoints_.on_state_not_found(source_->tick);
  }
  if (source_ && (stages.empty() || !is_worth_fetching(*source_))) {
    clear();
  }
  if (!source_ && !stages.empty()) {
    source_ = checkpoints_.source_of_newest();
  }
  if (!source_) {
    return {};
  }
  std::vector<Blobs::Wanted> wanted{{source_->manifest, mesh_.in_reach(source_->holders)}};
  const SharedBytes listed = blobs.find(source_->manifest);
  const auto manifest = listed ? serial::decode<Manifest>(*listed) : std::nullopt;
  if (manifest) {
    for (const StageId stage : stages) {
      for (const Digest name : parts_for(stage, *manifest)) {
        wanted.push_back({name, holders_of(stage, *source_)});
      }
    }
  }
  if (!manifest || !std::ranges::all_of(wanted, [&](const Blobs::Wanted& each) {
        return blobs.find(each.name) != nullptr;
      })) {
    blobs.seek(BlobUse::kStart, wanted, {});
    return {};
  }
  std::vector<SavedState> states;
  for (const StageId stage : stages) {
    const std::span<const Digest> names = parts_for(stage, *manifest);
    states.push_back({stage, source_->tick, blobs.find(names.front())});
    for (const Digest name : names.subspan(1)) {
      states.back().further_parts.push_back(blobs.find(name));
    }
  }
  clear();
  return states;
}

void StateSupply::clear() {
  source_.reset();
  mesh_.blobs().forget(BlobUse::kStart);
}

}  // namespace wam::cluster
