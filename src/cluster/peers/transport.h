// Packs a node's messages and hands them to the shell. Those to the node itself wait here.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "cluster/peers/descriptions.h"

namespace wam::cluster {

class Transport {
 public:
  Transport(Shell& shell, NodeId self, std::uint32_t engine_version, Descriptions& descriptions)
      : shell_(shell), self_(self), engine_version_(engine_version), descriptions_(descriptions) {}

  void send(std::span<const NodeId> to, const NodeMessage& message, Channel channel);
  // With any description left in it, for a node that could not fetch one.
  void send_whole(NodeId to, const NodeMessage& message);

  [[nodiscard]] bool has_own_message() const { return !own_messages_.empty(); }
  [[nodiscard]] std::optional<NodeMessage> take_own_message();

 private:
  [[nodiscard]] SharedBytes packed(const NodeMessage& message,
                                   const std::vector<Digest>& descriptions, Channel channel) const;

  Shell& shell_;
  NodeId self_;
  std::uint32_t engine_version_;
  Descriptions& descriptions_;
  std::deque<NodeMessage> own_messages_;
};

}  // namespace wam::cluster
