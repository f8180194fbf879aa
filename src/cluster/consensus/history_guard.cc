#include "cluster/consensus/history_guard.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/contains.h"
#include "base/overloaded.h"
#include "recording/lineage.h"

namespace wam::cluster {
namespace {

constexpr Duration kRunningWithin = 1s;

}  // namespace

using recording::last_branch;

HistoryGuard::HistoryGuard(Mesh& mesh, const CutLog& log, recording::Origin origin)
    : mesh_(mesh), log_(log) {
  news_.first_hand = origin == recording::Origin::kOwn || origin == recording::Origin::kCopy;
}

void HistoryGuard::tell() {
  // It may have come to one through etcd, or from a checkpoint.
  std::erase_if(news_.refused, [&](std::uint64_t branch) {
    return std::ranges::count(mesh_.settings().lineage, branch, &recording::Branch::id) > 0;
  });
  news_.first_hand |= log_.settled() > 0;
  news_.running = log_.settled() > 0 && log_.since_settled() < kRunningWithin;
}

// A cut does not say whose it is, so none becomes the top until its sender has the same settings.
bool HistoryGuard::admits(NodeId from, const NodeMessage& message) {
  if (std::holds_alternative<FetchBlobs>(message) || std::holds_alternative<BlobSlices>(message)) {
    return true;  // A node needs the other history's settings to give its own up.
  }
  const auto is_no_top = [&](const SharedCut& cut) {
    return cut->position() <= log_.chain().top_position();
  };
  // A disk may have an epoch's first cuts and not yet its settings, and its node may take ours.
  const auto is_vouched_for = [&](const Head& head) {
    return head.branch == mesh_.mine().branch && head.cut->epoch <= mesh_.settings().since.epoch;
  };
  const bool is_ours = std::visit(
      Overloaded{[&](const Heartbeat& news) {
                   hear(from, news);
                   return true;
                 },
                 [&](const recording::Settings& offered) { return accepts(offered); },
                 [&](const Head& head) {
                   return head.cut->settings ? accepts(*head.cut->settings)
                                             : is_vouched_for(head) || is_no_top(head.cut);
                 },
                 [&](const Cuts& fetched) { return std::ranges::all_of(fetched.cuts, is_no_top); },
                 [&](const Proposal&) {  // It may be for this node's last life.
                   return log_.settled() > 0 || words_[from].branch == mesh_.mine().branch;
                 },
                 [](const auto&) { return true; }},
      message);
  return is_ours && !is_rival(from);
}

void HistoryGuard::hear(NodeId from, const Heartbeat& news) {
  words_[from] = {news.history, news.settings.epoch, news.branch};
  // Neither would send its settings to the other, if their positions were the same.
  if (news.settings.epoch == mesh_.settings().since.epoch && news.branch != mesh_.mine().branch) {
    refuse(news.branch);
  }
}

bool HistoryGuard::accepts(const recording::Settings& offered) {
  const recording::Settings& own = mesh_.settings();
  if (offered.since.epoch < own.since.epoch || own.since == Position{}) {
    return true;
  }
  const bool same_epoch = offered.since.epoch == own.since.epoch;
  const Position top = log_.chain().top_position();
  const TickNumber last = std::max(own.since.tick, top.epoch == own.since.epoch ? top.tick : 0);
  TickNumber settled = recording::last_surely_settled(own.lineage, last);
  // An archive has the newest settings, even if its cuts end before them.
  settled = top == Position{} ? settled : std::min(settled, top.tick);
  if (same_epoch ? last_branch(offered) == last_branch(own)
                 : recording::last_common_tick(own.lineage, offered.lineage) >= settled) {
    return true;
  }
  refuse(last_branch(offered));
  if (offered.since.epoch <= epoch() || !is_in_minority()) {
    return false;
  }
  mesh_.shell().log(Severity::kWarning,
                    "the data folder holds a history that has been replaced; taking the cluster's");
  news_.refused.clear();
  return true;
}

void HistoryGuard::refuse(std::uint64_t branch) {
  if (branch != 0 && !contains(news_.refused, branch)) {
    news_.refused.push_back(branch);
    mesh_.count("other_histories_met");
  }
}

bool HistoryGuard::is_rival(NodeId node) const {
  const auto word = words_.find(node);
  return word != words_.end() && contains(news_.refused, word->second.branch);
}

std::uint32_t HistoryGuard::epoch() const {
  return std::max(mesh_.settings().since.epoch, log_.chain().top_position().epoch);
}

bool HistoryGuard::is_at_odds(NodeId node) const {
  const auto word = words_.find(node);
  return is_rival(node) ||
         (word != words_.end() && contains(word->second.history.refused, mesh_.mine().branch));
}

// A node that has seen its history go on since it started knows better than any disk.
bool HistoryGuard::is_in_minority() const {
  const std::vector<NodeId> voters = mesh_.voters();
  std::size_t against = 0;
  bool running = false;
  for (const auto& [node, word] : words_) {
    if (is_at_odds(node)) {
      running |= word.history.running;
      against += word.history.first_hand && contains(voters, node) ? 1 : 0;
    }
  }
  return log_.settled() == 0 && (running || 2 * against > voters.size());
}

bool HistoryGuard::is_outvoted() const {
  return is_in_minority() && std::ranges::none_of(words_, [&](const auto& word) {
           return is_at_odds(word.first) && word.second.epoch > epoch();
         });
}

void HistoryGuard::add_problems(std::vector<std::string>& problems) const {
  for (const Peer& peer : mesh_.peers()) {
    if (is_at_odds(peer.id())) {
      problems.push_back(fmt::format(
          "{} holds another history: move aside the data folders of the one that is not "
          "wanted, and start those nodes again",
          peer.member.name));
    }
  }
}

}  // namespace wam::cluster
