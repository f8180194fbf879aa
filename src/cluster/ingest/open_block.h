// The receptions that a gateway has taken since it last sealed a block.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <vector>

#include "cluster/shell.h"
#include "protocol/station_protocol.h"
#include "recording/block_sorter.h"

namespace wam::cluster {

// Consecutive runs from one client, joined.
struct TakenRange {
  ClientId client = 0;
  ReceptionRange range;
};

// Keeps its memory from block to block.
class OpenBlock {
 public:
  // The run must not be empty, and its times must be in range.
  void add(ClientId client, bool backlog, const UploadedRun& run);
  [[nodiscard]] std::size_t receptions() const { return sorter_.receptions(); }

  // Empties it, and appends the range of each of the block's batches to `taken`.
  [[nodiscard]] Bytes seal(const Network& network, std::vector<TakenRange>& taken);

 private:
  using PieceId = recording::BlockSorter::PieceId;

  // Each run is a piece to the sorter.
  struct Joined {
    TakenRange taken;
    bool backlog = false;
    PieceId first_run = 0;
    PieceId last_run = 0;
    StationTime last_arrival;
    WallTime last_delivered;
  };

  Joined& join(ClientId client, bool backlog, const ReceptionRange& range, PieceId run);
  void put_in_order();

  std::vector<PieceId> next_runs_;  // For each run, the next of its batch, or 0.
  std::vector<Joined> joined_;
  boost::unordered_flat_map<StationId, std::uint32_t> latest_;  // In `joined_`.
  std::vector<std::uint64_t> order_;  // Each ends with a place in `joined_`.
  std::vector<engine::Batch> batches_;
  std::vector<PieceId> pieces_;
  recording::BlockSorter sorter_;
};

}  // namespace wam::cluster
