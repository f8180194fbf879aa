#include "cluster/publish/publisher_check.h"

#include <algorithm>
#include <vector>

namespace wam::cluster {
namespace {

// Another publisher starts from the newest checkpoint, which failing disks can hold back this long.
constexpr std::size_t kMostKept = 15min / engine::kTickLength;
constexpr std::size_t kMostInAMessage = 400;
constexpr Duration kBetweenQuestions = 40ms;

}  // namespace

void PublisherCheck::add(Digest publication) {
  own_.push_back(publication);
  tell_the_others(own_from(first_ + own_.size() - 1));
  if (own_.size() > kMostKept) {
    own_.pop_front();
    ++first_;
  }
}

PublishedDigests PublisherCheck::own_from(TickNumber tick) const {
  PublishedDigests own{.first = std::max(tick, first_), .of_states = seconded_ == nullptr};
  for (std::size_t index = own.first - first_;
       index < own_.size() && own.digests.size() < kMostInAMessage; ++index) {
    own.digests.push_back(own_[index]);
  }
  return own;
}

void PublisherCheck::tell_the_others(const PublishedDigests& own) {
  std::vector<NodeId> others = mesh_.voters();
  std::erase_if(others, [&](NodeId id) { return id == mesh_.self() || !mesh_.peer(id)->alive; });
  tell(others, own);
}

void PublisherCheck::tell(std::span<const NodeId> nodes, const PublishedDigests& own) {
  for (const NodeId node : nodes) {
    if (seconded_ != nullptr) {
      (*seconded_)[node] = std::max((*seconded_)[node], first_ + own_.size() - 1);
    }
  }
  mesh_.send(nodes, own);
}

void PublisherCheck::on_digests(NodeId node, const PublishedDigests& theirs) {
  const TickNumber end = first_ + own_.size() + kMostInAMessage;
  for (std::size_t index = 0; index < theirs.digests.size() && theirs.first + index < end;
       ++index) {
    if (theirs.digests[index] != 0) {
      others_[theirs.first + index][node] = theirs.digests[index];
    }
  }
  if (theirs.wants_answer) {
    tell({&node, 1}, own_from(theirs.first));
  }
}

bool PublisherCheck::is_seconded(TickNumber tick) {
  others_.erase(others_.begin(), others_.lower_bound(tick));
  return std::ranges::any_of(
      others_[tick], [&](const auto& other) { return other.second == own_.at(tick - first_); });
}

bool PublisherCheck::is_contradicted(TickNumber tick) const {
  const auto said = others_.find(tick);
  return said != others_.end() && std::ranges::any_of(said->second, [&](const auto& other) {
           return other.second != own_.at(tick - first_);
         });
}

void PublisherCheck::ask_from(TickNumber tick) {
  if (mesh_.now() >= ask_at_) {
    ask_at_ = mesh_.now() + kBetweenQuestions;
    PublishedDigests own = own_from(tick);
    own.wants_answer = true;
    tell_the_others(own);
  }
}

}  // namespace wam::cluster
