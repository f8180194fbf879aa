#include "cluster/publish/ballots.h"

#include <algorithm>

namespace wam::cluster {
namespace {

bool agree(const LaneResult& a, const LaneResult& b) {
  return a.state == b.state && *a.output == *b.output;
}

}  // namespace

void Ballots::Box::add(Vote vote) {
  const auto same = std::ranges::find_if(
      votes, [&](const Vote& other) { return agree(vote.result, other.result); });
  if (!agreed && same != votes.end()) {
    agreed = static_cast<std::uint8_t>(same - votes.begin());
  }
  votes.push_back(std::move(vote));
}

std::vector<Ballots::Dissent> Ballots::add(NodeId node, const LaneResults& results,
                                           SteadyTime now) {
  std::vector<Dissent> dissents;
  auto& boxes = boxes_[results.tick];
  for (const LaneResult& result : results.results) {
    if (result.lane >= boxes.size()) {
      continue;
    }
    Box& box = boxes[result.lane];
    box.opened = box.votes.empty() ? now : box.opened;
    const auto earlier = std::ranges::find(box.votes, node, &Vote::node);
    const bool revised = earlier != box.votes.end();
    if (revised && (box.agreed || agree(earlier->result, result))) {
      continue;
    }
    if (revised) {
      box.votes.erase(earlier);
    }
    box.add({node, result});
    const Vote* majority = box.majority();
    if (box.votes.size() == 1 || (box.votes.size() == 2 && majority != nullptr && !revised)) {
      continue;
    }
    disputes_[results.tick][result.lane] = majority == nullptr;
    for (const Vote& vote : box.votes) {
      if (majority != nullptr && !agree(vote.result, majority->result)) {
        dissents.push_back({vote.node, {result.lane, results.tick}});
      }
    }
  }
  return dissents;
}

Ballots::Count Ballots::count(TickNumber tick, const std::vector<Expected>& expected,
                              SteadyTime now) const {
  Count count{.open = ~LaneSet{}};
  const auto boxes = boxes_.find(tick);
  if (boxes == boxes_.end()) {
    return count;
  }
  const LaneSet suspect = disputed();
  count.taken.reserve(engine::kLaneCount);
  for (std::size_t lane = 0; lane < engine::kLaneCount; ++lane) {
    const Box& box = boxes->second[lane];
    const Vote* taken = box.majority();
    if (box.votes.size() == 1 && !suspect[lane]) {
      const bool another_is_expected = std::ranges::any_of(expected, [&](const Expected& other) {
        return other.lanes[lane] && other.node != box.votes.front().node;
      });
      if (!another_is_expected || now - box.opened >= kSecondCopyWait) {
        taken = &box.votes.front();
        ++count.alone;
      }
    }
    if (taken != nullptr) {
      count.taken.push_back(taken->result);
      count.open.reset(lane);
    }
  }
  return count;
}

LaneSet Ballots::disputed() const {
  LaneSet lanes;
  for (const auto& [tick, in_tick] : disputes_) {
    lanes |= in_tick;
  }
  return lanes;
}

void Ballots::forget_before(TickNumber tick) {
  boxes_.erase(boxes_.begin(), boxes_.lower_bound(tick));
  disputes_.erase(disputes_.begin(), disputes_.lower_bound(tick));
}

}  // namespace wam::cluster
