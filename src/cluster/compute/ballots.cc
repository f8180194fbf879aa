#include "cluster/compute/ballots.h"

#include <algorithm>

namespace wam::cluster {
namespace {

constexpr Duration kOutputOverdue = 40ms;  // After the first digest.

}  // namespace

bool Ballots::Box::add(const Vote& vote) {
  if (const auto earlier = std::ranges::find(votes, vote.node, &Vote::node);
      earlier != votes.end()) {
    if (majority || earlier->digests == vote.digests) {
      return false;
    }
    votes.erase(earlier);
  }
  if (!majority && std::ranges::count(votes, vote.digests, &Vote::digests) > 0) {
    majority = vote;
  }
  votes.push_back(vote);
  return true;
}

bool Ballots::Box::is_unanimous() const {
  return std::ranges::all_of(votes,
                             [&](const Vote& vote) { return vote.digests == votes[0].digests; });
}

const Ballots::Vote* Ballots::Box::leading() const {
  if (majority) {
    return &*majority;
  }
  return !votes.empty() && is_unanimous() ? &votes.front() : nullptr;
}

const Ballots::Parcel* Ballots::Box::parcel_for(const Vote& vote, const Readers& readers) const {
  const Parcel* best = nullptr;
  std::size_t most = 0;
  for (const Parcel& parcel : parcels) {
    if (const std::size_t served = (parcel.readers & readers).count();
        parcel.whole == vote.digests.output && served > most) {
      best = &parcel;
      most = served;
    }
  }
  return best;
}

void Ballots::name_dissent(const Box& box, const OddCopy& copy, std::vector<Dissent>& dissents) {
  for (const Vote& vote : box.votes) {
    if (vote.digests != box.majority->digests) {
      dissents.push_back({vote.node, {copy.unit, copy.tick, vote.digests}});
    }
  }
}

std::vector<Ballots::Dissent> Ballots::add(NodeId node, const Results& results, SteadyTime now) {
  std::vector<Dissent> dissents;
  auto& boxes = boxes_[results.tick];
  for (const UnitResult& result : results.results) {
    if (result.unit >= boxes.size()) {
      continue;
    }
    Box& box = boxes[result.unit];
    box.opened = box.votes.empty() ? now : box.opened;
    const Vote vote{node, result.digests, result.work_us, now - box.opened};
    if (const Parcel* held = box.parcel_for(vote, results.readers);
        result.output && (held == nullptr || (results.readers & ~held->readers).any())) {
      box.parcels.push_back({result.digests.output, results.readers, *result.output});
    }
    const bool was_unanimous = box.is_unanimous();
    if (!box.add(vote) || (was_unanimous && box.is_unanimous() && disputes_.empty())) {
      continue;
    }
    if (!box.is_unanimous() || box.majority) {
      disputes_[results.tick][result.unit] = !box.majority;
    }
    if (box.majority) {
      name_dissent(box, {result.unit, results.tick}, dissents);
    }
  }
  std::erase_if(disputes_, [](const auto& in_tick) { return in_tick.second.none(); });
  return dissents;
}

// A node computes ticks in order. If it still owes an earlier one that was awaited in vain, it
// would hold up every tick for the whole wait and second none.
bool Ballots::was_unseconded_before(TickNumber tick, std::size_t unit, SteadyTime now) const {
  for (auto earlier = std::make_reverse_iterator(boxes_.lower_bound(tick));
       earlier != boxes_.rend(); ++earlier) {
    const Box& box = earlier->second[unit];
    if (box.votes.empty() || box.votes.size() > 1) {
      return false;
    }
    if (now - box.opened >= kSecondCopyWait) {
      return true;
    }
  }
  return false;
}

Ballots::Count Ballots::count(const Need& need) const {
  const auto boxes = boxes_.find(need.tick);
  if (boxes == boxes_.end()) {
    return {};
  }
  Count count{need.readers};
  std::array<const Parcel*, kUnitCount> parcels{};
  // The tiles' results come last, so a look from the end is soon over while any is missing.
  for (std::size_t unit = need.units(); unit-- > 0;) {
    if (need.excused[unit]) {
      continue;
    }
    const Box& box = boxes->second[unit];
    const Vote* vote = box.leading();
    if (vote != nullptr && (box.majority || need.witnesses == 1)) {
      parcels[unit] = box.parcel_for(*vote, count.served);
    }
    if (parcels[unit] == nullptr) {
      return {};
    }
    count.served &= parcels[unit]->readers;
  }
  count.taken.reserve(need.units());
  for (std::size_t unit = 0; unit < need.units(); ++unit) {
    if (need.excused[unit]) {
      count.taken.emplace_back();
      continue;
    }
    const Box& box = boxes->second[unit];
    const Vote& leading = *box.leading();
    Taken& taken = count.taken.emplace_back(Taken{parcels[unit]->sections, leading.digests.state});
    for (const Vote& vote : box.votes) {
      if (vote.digests == leading.digests) {
        taken.witnesses.push_back(vote.node);
        taken.work_us.push_back(vote.work_us);
        taken.delays.push_back(vote.delay);
      }
    }
  }
  return count;
}

bool Ballots::is_agreed(UnitId unit, TickNumber tick, std::size_t witnesses) const {
  const auto boxes = boxes_.find(tick);
  return boxes != boxes_.end() && (witnesses == 1 ? !boxes->second[unit].votes.empty()
                                                  : boxes->second[unit].majority.has_value());
}

Ballots::Lack Ballots::lack(const Need& need, SteadyTime now) const {
  const auto boxes = boxes_.find(need.tick);
  if (boxes == boxes_.end()) {
    return {~UnitSet{} >> (kUnitCount - need.units()) & ~need.excused};
  }
  Lack lack;
  for (const UnitId unit : ids_of(~UnitSet{} >> (kUnitCount - need.units()) & ~need.excused)) {
    const Box& box = boxes->second[unit];
    const Vote* vote = box.leading();
    const Parcel* parcel = vote != nullptr ? box.parcel_for(*vote, need.readers) : nullptr;
    const bool supplied = parcel != nullptr && (need.readers & ~parcel->readers).none();
    lack.supplied[unit] = supplied;
    lack.open[unit] = !supplied || (!box.majority && need.witnesses > 1);
    if (vote != nullptr && !supplied &&
        (box.majority || now - box.opened >= kOutputOverdue ||
         was_unseconded_before(need.tick, unit, now))) {
      lack.unsupplied[vote->node].set(unit);
    }
  }
  return lack;
}

UnitSet Ballots::disputed() const {
  UnitSet units;
  for (const auto& [tick, in_tick] : disputes_) {
    units |= in_tick;
  }
  return units;
}

void Ballots::forget_before(TickNumber tick) {
  boxes_.erase(boxes_.begin(), boxes_.lower_bound(tick));
  disputes_.erase(disputes_.begin(), disputes_.lower_bound(tick));
}

}  // namespace wam::cluster
