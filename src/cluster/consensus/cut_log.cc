#include "cluster/consensus/cut_log.h"

#include <algorithm>
#include <memory>
#include <ranges>

#include "base/contains.h"

namespace wam::cluster {
namespace {

constexpr Duration kRepeatHead = 60ms;
constexpr Duration kStalledAfter = 500ms;
constexpr TickNumber kInStepWithinTicks = 1s / engine::kTickLength;
constexpr Duration kFetchPatience = 40ms;
constexpr Duration kRestAfterFailure = 200ms;
constexpr TickNumber kCutsPerFetch = 1024;
constexpr TickNumber kSpareCuts = 400;  // Kept in memory for nodes that are further behind.

}  // namespace

void CutLog::learn(const SharedCut& cut, SteadyTime at) {
  if (cut->settings) {
    mesh_.adopt(*cut->settings);
  }
  if (chain_.learn(cut)) {
    clock_.anchor(cut->tick.time, at);
    if (std::exchange(settings_at_top_, mesh_.settings().since) != mesh_.settings().since) {
      lineage_at_top_ = std::make_shared<const recording::Lineage>(mesh_.settings().lineage);
    }
  }
}

void CutLog::on_head(NodeId voter, const Head& head) {
  learn(head.cut, mesh_.now());
  if (head.standing == Head::Standing::kDecided) {
    return;
  }
  const Word word{head.cut->position(), head.cut->hash(), head.settled};
  VoterWords& words = words_[voter];
  words.synced = word;
  if (head.standing == Head::Standing::kVoted) {
    words.voted = word;
  }
}

void CutLog::on_cuts(const Cuts& cuts) {
  for (const SharedCut& cut : std::views::reverse(cuts.cuts)) {
    if (cut->tick.number + 1 == chain_.linked_from()) {
      learn(cut, mesh_.now());
    }
  }
}

void CutLog::on_fetch(NodeId asker, const FetchCuts& fetch) {
  if (fetch.last < fetch.first || fetch.last - fetch.first >= kCutsPerFetch) {
    return;
  }
  Cuts answer;
  for (TickNumber tick = std::max(fetch.first, chain_.linked_from());
       tick <= fetch.last && chain_.at(tick) != nullptr; ++tick) {
    answer.cuts.push_back(chain_.at(tick)->cut);
  }
  if (!answer.cuts.empty()) {
    mesh_.send(asker, answer);
    return;
  }
  jobs_.read(
      Queue::kReads,
      [fetch](const recording::Recording& recording) {
        Cuts found;
        for (recording::Cut& cut : recording.read_cuts(fetch.first, fetch.last)) {
          found.cuts.push_back(std::make_shared<const recording::Cut>(std::move(cut)));
        }
        return found;
      },
      [this, asker](const Cuts& found) { mesh_.send(asker, found, Channel::kBulk); });
}

// Earlier cuts were settled on other disks, and repair brings those that have not expired.
TickNumber CutLog::votes_from(TickNumber newest_checkpoint) const {
  const Chain::Link* top = chain_.top();
  if (newest_checkpoint > 0 || top == nullptr) {
    return newest_checkpoint + 1;
  }
  const TickNumber last = top->cut->tick.number;
  const TickNumber wanted = is_seated(mesh_.self()) ? kCutsPerFetch : 1;
  return std::max(last + 1 - std::min(last, wanted), top->cut->floors.cuts());
}

void CutLog::poll(TickNumber newest_checkpoint, TickNumber engine_needs_from) {
  const TickNumber first_voted = votes_from(newest_checkpoint);
  // An upgrade's handover looks at the checkpoint's own cut.
  const TickNumber needed_from =
      std::min(newest_checkpoint > 0 ? newest_checkpoint : first_voted, engine_needs_from);
  chain_.forget_before(needed_from - std::min(needed_from, kSpareCuts));
  fetch_down_to(needed_from);
  sync();
  settle();
  speak(first_voted);
}

void CutLog::sync() {
  if (syncing_ || alarm_.failed_within(kRestAfterFailure)) {
    return;
  }
  const std::vector<Chain::Link> links = chain_.unsynced();
  if (links.empty()) {
    return;
  }
  syncing_ = true;
  // Before its first vote, or a crash would make a second break in history of one copy.
  // Tick 1 alone does not tie a node to a history.
  const recording::Cut& last = *links.back().cut;
  const bool is_present = last.tick.number > 1 && is_up_to_date_at(last.epoch);
  jobs_.write(
      Queue::kCutLog,
      [links, is_present, lineage = lineage_at_top_,
       top = chain_.top_position().tick](recording::Recording& recording) {
        std::vector<recording::Cut> cuts;
        cuts.reserve(links.size());
        for (const Chain::Link& link : links) {
          cuts.push_back(*link.cut);
        }
        recording.append_cuts(cuts, *lineage, top);
        if (is_present) {
          recording.set_origin(recording::Origin::kOwn);
        }
      },
      [this, links](const std::string& error) {
        syncing_ = false;
        if (alarm_.note(error)) {
          for (const Chain::Link& link : links) {
            chain_.mark_synced(link);
          }
        }
      });
}

Head CutLog::head_of(const SharedCut& cut) const {
  return {cut, Head::Standing::kDecided, 0, mesh_.mine().branch};
}

void CutLog::speak(TickNumber votes_from) {
  if (chain_.top() == nullptr) {
    return;
  }
  if (!is_seated(mesh_.self())) {
    tell_those_behind();
    return;
  }
  const Chain::Link* synced = chain_.synced_since(votes_from);
  Head head = head_of(chain_.top()->cut);
  if (synced != nullptr) {
    const bool votes = is_member_of(synced->cut->epoch);
    head = {synced->cut, votes ? Head::Standing::kVoted : Head::Standing::kSynced,
            std::min(settled_, synced->cut->tick.number), head.branch};
  }
  const std::pair saying(synced != nullptr ? synced->hash : 0, head.standing);
  const bool stalled = mesh_.now() - spoken_at_ >= kRepeatHead;
  if (saying == spoken_ && !stalled) {
    return;
  }
  spoken_ = saying;
  spoken_at_ = mesh_.now();
  mesh_.send(mesh_.others(), head);
  mesh_.send(mesh_.self(), head);
  if (stalled && head.cut != chain_.top()->cut) {  // This disk must not hold up the others'.
    mesh_.send(mesh_.others(), head_of(chain_.top()->cut));
  }
}

// A former voter may be the only one left with the cut that replaced it.
void CutLog::tell_those_behind() {
  if (since_settled() < kStalledAfter || mesh_.now() - spoken_at_ < kStalledAfter) {
    return;
  }
  spoken_at_ = mesh_.now();
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive && peer.id() != mesh_.self() &&
        peer.news.voter.top < chain_.top_position()) {
      mesh_.send(peer.id(), head_of(chain_.top()->cut));
    }
  }
}

void CutLog::settle() {
  const auto is_held = [this](const Word& word) {
    return word.position.tick > settled_ && chain_.holds(word.position.tick, word.hash);
  };
  TickNumber settled = settled_;
  for (const auto& [speaker, words] : words_) {
    if (is_held(words.synced)) {
      settled = std::max(settled, words.synced.settled);
    }
    if (!is_held(words.voted)) {
      continue;
    }
    const Position cut = words.voted.position;
    std::vector<NodeId> votes;  // A vote for a cut is one for those before it in its epoch too.
    for (const auto& [voter, theirs] : words_) {
      const Position voted = theirs.voted.position;
      if (voted.epoch == cut.epoch && voted.tick >= cut.tick && is_held(theirs.voted)) {
        votes.push_back(voter);
      }
    }
    if (is_quorum(chain_.at(cut.tick)->cut->electorate, votes)) {
      settled = std::max(settled, cut.tick);
    }
  }
  if (settled > settled_) {
    settled_ = settled;
    settled_at_ = mesh_.now();
  }
}

bool CutLog::top_is_replicated() const {
  const Chain::Link* top = chain_.top();
  if (top == nullptr || top->cut->tick.number <= settled_) {
    return true;
  }
  const auto holders = std::ranges::count_if(
      words_, [&](const auto& words) { return words.second.synced.hash == top->hash; });
  return static_cast<std::size_t>(holders) >= mesh_.quorum();
}

Electorate CutLog::electorate() const {
  const Chain::Link* top = chain_.top();
  return electorate_of(top != nullptr ? top->cut.get() : nullptr, mesh_.settings());
}

bool CutLog::is_seated(NodeId node) const {
  const Peer* peer = mesh_.peer(node);
  if (peer == nullptr || peer->member.voter || chain_.top() == nullptr) {
    return peer != nullptr && peer->member.voter;
  }
  const Electorate& electorate = chain_.top()->cut->electorate;
  return contains(electorate.present, node) || contains(electorate.next, node);
}

bool CutLog::is_member_of(std::uint32_t epoch) const {
  const VoterNews& voter = mesh_.mine().voter;
  return voter.phase == VoterNews::Phase::kMember && voter.epoch.number == epoch;
}

// A voter must see for itself, since word of a settled tick may be from a node that was cut off.
bool CutLog::is_up_to_date_at(std::uint32_t epoch) const {
  return is_seated(mesh_.self()) ? is_member_of(epoch) : settled_ > 0;
}

bool CutLog::votes_in_step(NodeId node) const {
  return has_voted_for_top(node, kInStepWithinTicks);
}

bool CutLog::has_voted_for_top(NodeId node, TickNumber or_below_by) const {
  const auto words = words_.find(node);
  const Position top = chain_.top_position();
  return words != words_.end() && words->second.voted.position.epoch == top.epoch &&
         words->second.voted.position.tick + or_below_by >= top.tick;
}

// Asks this node's own disk and one other node, a different one each time that nothing comes.
void CutLog::fetch_down_to(TickNumber first) {
  const TickNumber lowest = chain_.linked_from();
  const bool progressed = lowest != fetched_below_;
  if (lowest <= first) {
    return;
  }
  const FetchCuts fetch{lowest - std::min(lowest - first, kCutsPerFetch), lowest - 1};
  if (!progressed && mesh_.now() - fetched_at_ < kFetchPatience + mesh_.round_trip()) {
    return;
  }
  fetched_below_ = lowest;
  fetched_at_ = mesh_.now();
  std::vector<NodeId> sources;
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive && peer.id() != mesh_.self()) {
      sources.push_back(peer.id());
    }
  }
  mesh_.send(mesh_.self(), fetch);
  fetch_turn_ += progressed ? 0 : 1;
  if (!sources.empty()) {
    mesh_.send(sources[fetch_turn_ % sources.size()], fetch);
  }
}

}  // namespace wam::cluster
