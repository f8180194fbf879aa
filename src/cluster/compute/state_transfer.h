// Asks one node at a time for saved states. An answer holds only as many as make a small message,
// and the asker comes back for the rest, so a transfer can fill no link's queue.
#pragma once

#include <algorithm>
#include <optional>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

class StateTransfer {
 public:
  explicit StateTransfer(Mesh& mesh) : mesh_(mesh) {}

  // False once the answer has come, or its holder is out of reach or has taken too long.
  [[nodiscard]] bool is_under_way() const {
    const Peer* holder = holder_ ? mesh_.peer(*holder_) : nullptr;
    return holder != nullptr && holder->responsive && mesh_.now() - asked_ < patience_;
  }

  void ask(NodeId holder, const FetchStates& fetch) {
    // If the last was not answered, a large state may need longer on this link.
    patience_ = holder_ ? std::min(2 * patience_, kLongestPatience) : kFirstPatience;
    holder_ = holder;
    asked_ = mesh_.now();
    mesh_.send(holder, fetch);
  }

  // False unless `node` is the one that was asked last.
  bool on_answer(NodeId node) {
    const bool awaited = holder_ == node;
    holder_ = awaited ? std::nullopt : holder_;
    return awaited;
  }

 private:
  static constexpr Duration kFirstPatience = 1s;
  static constexpr Duration kLongestPatience = 4s;

  Mesh& mesh_;
  std::optional<NodeId> holder_;
  SteadyTime asked_;
  Duration patience_ = kFirstPatience;
};

}  // namespace wam::cluster
