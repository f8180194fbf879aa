// Reads a block, which is sorted by lane. A node decodes only its own lanes, and another node's
// part is cut out without decoding. decode_traffic() reads a whole one.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/lane_input.h"
#include "engine/routing.h"
#include "recording/sorted_layout.h"

namespace wam::recording {

// As much of a block as these lanes need. Empty unless this engine sorted it.
[[nodiscard]] std::optional<Bytes> part_of_block(ByteView block, const engine::LaneSet& lanes);

// Deals as engine::deal() does, one stage at a time. It takes a block of any release, or a part
// with the lanes that are asked for. Safe on any bytes: dealing returns false if they are
// malformed. Many threads may deal at once.
class BlockDealer {
 public:
  explicit BlockDealer(ByteView block);  // The bytes must outlive this.
  explicit BlockDealer(SharedBytes block) : BlockDealer(ByteView(*block)) {
    shared_ = std::move(block);
  }

  [[nodiscard]] bool is_of(const SharedBytes& block) const { return shared_ == block; }

  [[nodiscard]] bool deal_common(engine::CommonInput& common) const;
  // Both append. The second gives whole receptions, which a lane does not need.
  [[nodiscard]] bool deal_lane(engine::LaneId lane, engine::LaneInput& input) const;
  [[nodiscard]] bool deal_lane(engine::LaneId lane, std::vector<Reception>& receptions) const;
  [[nodiscard]] bool deal(const engine::LaneSet& lanes, engine::TickInput& input) const;  // Both.

  [[nodiscard]] std::size_t receptions() const;  // In the whole block, with its backlog.
  [[nodiscard]] std::span<const engine::Batch> batches() const { return batches_; }  // Likewise.
  [[nodiscard]] bool has_backlog() const;

 private:
  friend std::optional<engine::Traffic> decode_traffic(ByteView bytes);

  struct Run {
    StationTime arrival;
    StationId station = 0;
    std::uint32_t batch = 0;
  };

  explicit BlockDealer(sorted::Layout layout);

  [[nodiscard]] bool read_batches();
  struct Record;
  // Gives `start` the section's frames and its number of records, and then `take` each Record.
  template <class Start, class Take>
  [[nodiscard]] bool each_record(ByteView section, Start start, Take take) const;
  // Appends its receptions, and calls `note` with the index of each one's run.
  template <class Note>
  [[nodiscard]] bool read(ByteView section, std::vector<Reception>& receptions, Note note) const;
  [[nodiscard]] std::optional<engine::Traffic> unsort() const;

  SharedBytes shared_;
  std::unique_ptr<const Bytes> resorted_;  // Unless this engine sorted it.
  sorted::Layout layout_;
  std::vector<engine::Batch> batches_;
  std::vector<Run> runs_;
  std::vector<WallTime> deliveries_;  // By run. Lanes need none, and read the runs faster so.
  bool sound_ = false;
};

}  // namespace wam::recording
