#include "cluster/peers/transport.h"

#include <tuple>
#include <utility>

namespace wam::cluster {

void Transport::send(std::span<const NodeId> to, const NodeMessage& message, Channel channel) {
  SharedBytes bytes;
  for (const NodeId node : to) {
    if (node == self_) {
      own_messages_.push_back(message);
      continue;
    }
    if (!bytes && Descriptions::may_be_in(message)) {
      NodeMessage slim = message;
      const std::vector<Digest> names = descriptions_.take_out(slim);
      bytes = packed(slim, names, channel);
    } else if (!bytes) {
      bytes = packed(message, {}, channel);
    }
    shell_.send_to_node(node, channel, bytes);
  }
}

void Transport::send_whole(NodeId to, const NodeMessage& message) {
  shell_.send_to_node(to, Channel::kBulk, packed(message, {}, Channel::kBulk));
}

SharedBytes Transport::packed(const NodeMessage& message, const std::vector<Digest>& descriptions,
                              Channel channel) const {
  const auto sent = channel == Channel::kLive ? std::optional(shell_.now()) : std::nullopt;
  return share(pack(kNodeFormat, std::tie(engine_version_, message, descriptions, sent)));
}

std::optional<NodeMessage> Transport::take_own_message() {
  if (own_messages_.empty()) {
    return std::nullopt;
  }
  NodeMessage message = std::move(own_messages_.front());
  own_messages_.pop_front();
  return message;
}

}  // namespace wam::cluster
