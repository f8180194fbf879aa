#include "cluster/compute/snapshot_supply.h"

#include <algorithm>

#include "base/contains.h"

namespace wam::cluster {
namespace {

// A sixth of a core. The taker sees whether it keeps up with that before it asks for more.
constexpr std::uint32_t kMovedWorkUs = 4000;
constexpr std::size_t kMostMisses = 2;
constexpr Blobs::Pace kUrgently{
    .slice_bytes = 2 << 20, .holders_at_once = kUnitCount, .patience = 200ms};

}  // namespace

void SnapshotSupply::on_snapshots(NodeId node, const Snapshots& saved) {
  for (const Snapshots::OfUnit& of_unit : saved.units) {
    if (of_unit.unit >= kUnitCount) {
      continue;
    }
    std::vector<Snapshot>& known = known_[of_unit.unit];
    const auto same = std::ranges::find_if(known, [&](const Snapshot& each) {
      return each.tick == saved.tick && each.name == of_unit.name;
    });
    if (same == known.end()) {
      known.push_back({saved.tick, of_unit.name, of_unit.work_us, {node}});
    } else if (!contains(same->witnesses, node)) {
      same->witnesses.push_back(node);
    }
  }
}

const SnapshotSupply::Snapshot* SnapshotSupply::best_agreed(UnitId unit,
                                                            TickNumber rather_by) const {
  const auto distance = [rather_by](const Snapshot& each) {
    return std::pair(each.tick > rather_by,
                     std::max(each.tick, rather_by) - std::min(each.tick, rather_by));
  };
  const Snapshot* best = nullptr;
  for (const Snapshot& each : known_[unit]) {
    if (each.witnesses.size() >= 2 && (best == nullptr || distance(each) < distance(*best)) &&
        !mesh_.in_reach(each.witnesses).empty()) {
      best = &each;
    }
  }
  return best;
}

UnitSet SnapshotSupply::at_hand(const UnitSet& units, TickNumber by) const {
  UnitSet found;
  for (const UnitId unit : ids_of(units)) {
    const Snapshot* snapshot = best_agreed(unit, by);
    found[unit] = (snapshot != nullptr && snapshot->tick <= by) || taking_over_.contains(unit);
  }
  return found;
}

void SnapshotSupply::begin_move(const UnitSet& units, TickNumber since) {
  if (!moving_.empty()) {
    return;
  }
  std::uint32_t work_us = 0;
  for (const UnitId unit : ids_of(units)) {
    const Snapshot* snapshot = best_agreed(unit, ~TickNumber{0});
    if (snapshot != nullptr && snapshot->tick > since) {  // Those of one tick are stepped together.
      since = snapshot->tick;
      moving_.clear();
      work_us = 0;
    }
    if (snapshot != nullptr && snapshot->tick == since && work_us < kMovedWorkUs) {
      moving_[unit] = *snapshot;
      work_us += snapshot->work_us;
    }
  }
}

std::vector<SavedState> SnapshotSupply::take_moved(const UnitSet& units) {
  return take(moving_, units, BlobUse::kMove, {});
}

std::vector<SavedState> SnapshotSupply::take_over(const UnitSet& units, TickNumber rather_by) {
  for (const UnitId unit : ids_of(units)) {
    if (const Snapshot* snapshot = best_agreed(unit, rather_by)) {
      taking_over_.try_emplace(unit, *snapshot);
    }
  }
  return take(taking_over_, units, BlobUse::kTakeOver, kUrgently);
}

std::vector<SavedState> SnapshotSupply::take(Fetching& fetching, const UnitSet& units, BlobUse use,
                                             const Blobs::Pace& pace) {
  Blobs& blobs = mesh_.blobs();
  const bool is_in_vain = blobs.misses(use) > kMostMisses;
  std::vector<SavedState> states;
  std::vector<Blobs::Wanted> wanted;
  std::erase_if(fetching, [&](const auto& entry) {
    const auto& [unit, snapshot] = entry;
    const SharedBytes saved = blobs.find(snapshot.name);
    Blobs::Holders holders = mesh_.in_reach(snapshot.witnesses);
    if (holders.size() > 1 && mesh_.is_silent(*mesh_.peer(holders.front()))) {
      holders.erase(holders.begin());
    }
    if (units[unit] && saved) {
      states.push_back({unit, snapshot.tick, saved, snapshot.name});
    } else if (units[unit] && !is_in_vain && !holders.empty()) {
      wanted.push_back({snapshot.name, holders});
      return false;
    } else if (units[unit]) {
      known_[unit].clear();
    }
    return true;
  });
  blobs.seek(use, wanted, pace);
  return states;
}

void SnapshotSupply::forget_before(TickNumber tick) {
  for (std::vector<Snapshot>& known : known_) {
    std::erase_if(known, [tick](const Snapshot& each) { return each.tick < tick; });
  }
}

void SnapshotSupply::clear() {
  known_ = {};
  moving_.clear();
}

}  // namespace wam::cluster
