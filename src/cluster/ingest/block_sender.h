// Gets a gateway's blocks onto enough disks, gives every other node its part of them, and offers
// them to the voters.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "cluster/peers/mesh.h"

namespace wam::cluster {

constexpr std::size_t kStoresPerBlock = 3;

class BlockSender {
 public:
  explicit BlockSender(Mesh& mesh);

  void send(Bytes sorted);  // From a BlockSorter.
  void on_stored(NodeId store, const BlocksStored& stored);
  void set_marks(std::vector<StationMark> marks) { marks_ = std::move(marks); }  // For its offers.
  // Repeats what may have been lost, and turns to further stores where some are slow.
  void retry();

  [[nodiscard]] std::size_t durable() const { return durable_; }  // How many of the oldest are.

  // Forgets the oldest blocks that `cut` or an earlier one names, and returns how many.
  [[nodiscard]] std::size_t take_settled(const recording::Cut& cut);
  // Forgets all blocks. Those already offered may still be cut.
  void start_afresh();

 private:
  struct Pending {
    recording::Block block;
    SteadyTime sent;
    Duration patience{};
    std::vector<NodeId> sent_to;
    std::vector<NodeId> synced_by;
    SteadyTime reviewed;
    std::uint64_t sent_after = 0;  // The newest block's number, when this one was last sent.
  };
  // The newest block that a store has confirmed.
  struct Progress {
    std::uint64_t number = 0;
    SteadyTime at;
  };

  [[nodiscard]] std::vector<NodeId> stores_for(std::uint64_t block, std::size_t count) const;
  [[nodiscard]] bool is_durable(const std::vector<NodeId>& stores) const;
  [[nodiscard]] std::vector<NodeId> likely_holders(const Pending& pending) const;
  [[nodiscard]] bool is_queued_for(const Pending& pending, NodeId store) const;
  [[nodiscard]] std::vector<NodeId> holders_to_name(const Pending& pending) const;
  void count_durable();
  void send_parts(const Pending& pending);
  void offer(std::span<const NodeId> voters);

  Mesh& mesh_;
  std::vector<StationMark> marks_;
  BlockId next_;
  std::deque<Pending> pending_;
  std::map<NodeId, Progress> progress_;
  std::size_t durable_ = 0;
  Position counted_under_;
  NodeId proposer_ = 0;  // Of the newest settled cut.
};

}  // namespace wam::cluster
