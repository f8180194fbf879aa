#include "cluster/consensus/tenure.h"

#include <utility>

#include "base/error.h"

namespace wam::cluster {

Bytes pack_decision(Mesh& mesh, const Decision& decision) {
  NodeMessage slim = Head{decision.cut};
  std::vector<Digest> names = mesh.descriptions().take_out(slim);
  return pack(kHeadFormat, Decision{std::get<Head>(slim).cut, decision.lease, std::move(names)});
}

Tenure::Tenure(Mesh& mesh, const Chain& chain)
    : mesh_(mesh), chain_(chain), self_{mesh.self(), mesh.shell().random() | 1} {
  mesh.claim(&Heartbeat::life) = self_.life;
}

void Tenure::on_decision(const Decision& decision) {
  if (decision.cut->position() <= newest_) {
    return;
  }
  newest_ = decision.cut->position();
  const std::optional<Lease>& lease = decision.lease;
  const bool is_party = lease && (lease->holder == self_ || lease->second == self_);
  grant_ = is_party ? std::optional(decision) : std::nullopt;
  proposed_ = nullptr;
  ending_ = false;
}

// A later cut by another than the holder can have come only from a swap.
const Decision* Tenure::grant() const {
  const Chain::Link* top = chain_.top();
  const VoterNews& voter = mesh_.mine().voter;
  const bool lasts = grant_ && voter.phase == VoterNews::Phase::kMember &&
                     voter.epoch.number == newest_.epoch && top != nullptr &&
                     top->cut->epoch == newest_.epoch && top->cut->position() >= newest_ &&
                     top->cut->proposer == grant_->lease->holder.node;
  return lasts ? &*grant_ : nullptr;
}

Party Tenure::partner() const { return holds() ? grant_->lease->second : grant_->lease->holder; }

SharedCut Tenure::unanswered() const {
  return holds() && proposed_ && proposed_->position() > chain_.top_position() ? proposed_
                                                                               : nullptr;
}

Proposal Tenure::propose(SharedCut cut) {
  ensure(holds() && !ending_ && !unanswered(), "a holder proposes one cut for a tick");
  proposed_ = std::move(cut);
  return {*grant_, proposed_};
}

bool Tenure::accepts(const Proposal& proposal) const {
  return grant() != nullptr && !holds() && !ending_ && proposal.grant.cut->position() == newest_ &&
         proposal.cut->parent == chain_.top()->hash;
}

}  // namespace wam::cluster
