#include "cluster/compute/snapshot_supply.h"

#include <algorithm>

#include "base/contains.h"

namespace wam::cluster {
namespace {

// A sixth of a core. The taker sees whether it keeps up with that before it asks for more.
constexpr std::uint32_t kMovedWorkUs = 4000;
constexpr std::size_t kMostMisses = 2;
// A request and its answer took 33 ms between busy machines, and a nation's lanes have 43 MB.
constexpr Blobs::Pace kPaceOfARescue{.slice_bytes = 6 << 20, .holders_at_once = 2};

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

const SnapshotSupply::Snapshot* SnapshotSupply::newest_agreed(UnitId unit, TickNumber until) const {
  const Snapshot* newest = nullptr;
  for (const Snapshot& each : known_[unit]) {
    if (each.witnesses.size() >= 2 && each.tick <= until &&
        (newest == nullptr || each.tick > newest->tick)) {
      newest = &each;
    }
  }
  return newest;
}

void SnapshotSupply::begin_move(const UnitSet& units, TickNumber since) {
  if (!moving_.empty()) {
    return;
  }
  std::uint32_t work_us = 0;
  for (const UnitId unit : ids_of(units)) {
    const Snapshot* snapshot = newest_agreed(unit);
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

std::optional<TickNumber> SnapshotSupply::tick_of(UnitId unit, TickNumber since,
                                                  TickNumber until) const {
  const Snapshot* snapshot = newest_agreed(unit, until);
  return snapshot != nullptr && snapshot->tick >= since &&
                 !mesh_.in_reach(snapshot->witnesses).empty()
             ? std::optional(snapshot->tick)
             : std::nullopt;
}

bool SnapshotSupply::begin_rescue(UnitId unit, TickNumber since, TickNumber until) {
  if (!moving_.contains(unit) && tick_of(unit, since, until)) {
    moving_[unit] = *newest_agreed(unit, until);
  }
  return moving_.contains(unit);
}

std::vector<SavedState> SnapshotSupply::take_moved(const UnitSet& units, bool reports_wait) {
  Blobs& blobs = mesh_.blobs();
  const bool is_in_vain = blobs.misses(BlobUse::kMove) > kMostMisses;
  std::vector<SavedState> states;
  std::vector<Blobs::Wanted> wanted;
  std::erase_if(moving_, [&](const auto& entry) {
    const auto& [unit, snapshot] = entry;
    const SharedBytes saved = blobs.find(snapshot.name);
    const Blobs::Holders holders = mesh_.in_reach(snapshot.witnesses);
    if (units[unit] && saved) {
      states.push_back({unit, snapshot.tick, saved, snapshot.name});
    } else if (units[unit] && !is_in_vain && !holders.empty()) {
      wanted.push_back({snapshot.name, holders});
      return false;
    } else if (units[unit]) {
      std::erase_if(known_[unit],
                    [&](const Snapshot& each) { return each.tick <= entry.second.tick; });
    }
    return true;
  });
  blobs.seek(BlobUse::kMove, wanted, reports_wait ? kPaceOfARescue : Blobs::Pace{});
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
