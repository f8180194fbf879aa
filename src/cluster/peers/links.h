// Measures the links between nodes by the messages that cross them. The least that one has lately
// taken is the link's length, and any more is its queue, as in LEDBAT (RFC 6817). The nodes' clocks
// need not agree: their difference cancels out of both.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "cluster/shell.h"

namespace wam::cluster {

struct LinkNews {
  SteadyTime sent;
  // One other node's in turn: the least by which this one's clock has read more than its `sent`.
  std::uint64_t echoed_life = 0;
  Duration echoed_offset{};
};

// Those whose messages to the sender wait in a queue. It goes with each heartbeat while there are
// any, or nearly, but by the bulk channel, or it would wait in those queues itself.
struct QueuedLinks {
  std::vector<NodeId> senders;
};

class Links {
 public:
  void on_news(NodeId from, std::uint64_t life, const LinkNews& news, std::uint64_t own_life,
               SteadyTime now);
  [[nodiscard]] LinkNews news(SteadyTime now);
  void on_arrival(NodeId from, SteadyTime sent, SteadyTime now);  // Of any live message.
  // Call it before that, and every few ms. What comes while this node stands still, or is starved,
  // waits for the node and not for a link.
  void on_running(SteadyTime now, bool is_starved);
  void on_queued(NodeId from, const QueuedLinks& queued, SteadyTime now);
  [[nodiscard]] std::optional<QueuedLinks> queued(SteadyTime now) const;
  // Call it often. `in_reach` are the other nodes that are responsive. `others` is how many
  // this node or one of those hears, so that its own broken links do not pass for absent nodes.
  void review(std::span<const NodeId> in_reach, std::size_t others, SteadyTime now);

  [[nodiscard]] Duration round_trip(NodeId other) const;  // With no queue. Zero until it is known.
  // Whether two nodes each fill their links to two others. Less can be bypassed.
  [[nodiscard]] bool are_full() const { return full_; }
  [[nodiscard]] bool were_full() const { return were_full_; }  // Lately, and still near it.
  [[nodiscard]] bool are_feared() const { return feared_; }    // They were full lately.
  // Whether it has lately filled its links to two others.
  [[nodiscard]] bool was_choked(NodeId sender) const { return choked_at_.contains(sender); }

 private:
  struct Link {
    std::uint64_t life = 0;
    std::array<Duration, 2> least{};  // Offsets, in this span of time and the one before.
    Duration latest{};
    SteadyTime latest_at;
    SteadyTime span_began;
    Duration round_trip{};
    std::vector<NodeId> queued_there;
    SteadyTime told_at;
    std::optional<SteadyTime> queued_since;

    [[nodiscard]] bool is_queued() const;
    [[nodiscard]] bool queue_has_stood() const;
  };

  void note_reach(std::size_t in_reach, SteadyTime now);

  std::map<NodeId, Link> links_;
  std::map<NodeId, SteadyTime> choked_at_;  // By sender, this node included.
  NodeId echoed_ = 0;
  std::optional<SteadyTime> ran_at_;
  SteadyTime held_up_until_;
  std::size_t in_reach_ = 0;
  SteadyTime reach_in_doubt_until_;
  bool full_ = false;
  bool were_full_ = false;
  bool feared_ = false;
  SteadyTime feared_until_;
  SteadyTime loaded_until_;  // Some link to this node has had a short queue.
  SteadyTime others_loaded_until_;
};

}  // namespace wam::cluster
