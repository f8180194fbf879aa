// A pack is the blocks of some consecutive ticks, kept as one. The stations that hear a reply send
// it through different gateways and in different ticks, so only a pack can spell its frame once.
// Nothing is decoded to make one: the blocks' records, most of their bytes, are copied as they are.
// docs/recording-format.md gives the bytes.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "recording/block.h"
#include "recording/frame_memory.h"
#include "recording/sorted_layout.h"

namespace wam::recording {

// A pack ends once it has this many receptions, which bounds the memory to make or read one.
constexpr std::size_t kPackReceptions = 1 << 19;

namespace packed {

// Like values go together, so that each stream is compressed by its own statistics.
enum Stream : std::uint8_t {
  kBlocks,
  kLinks,
  kRecordCounts,
  kFrameCounts,
  kRunBits,
  kRepeats,
  kFrames,
  kTimes,
  kRecords,
  kStreamCount,
};

// Turns a batch's stream and first number into their differences from what its station's batch
// before would lead one to expect, and back.
class LinkMemory {
 public:
  void clear() { stations_.clear(); }
  void pack(ByteView links, serial::Writer& out);
  void unpack(serial::Reader& in, std::size_t batches, serial::Writer& links);

 private:
  struct Expected {
    std::uint64_t stream = 0;
    std::uint64_t number = 0;
  };

  [[nodiscard]] Expected& expected_of(StationId station, std::uint64_t stream_before);

  boost::unordered_flat_map<StationId, Expected> stations_;
};

}  // namespace packed

// Keeps its memory from pack to pack.
class PackWriter {
 public:
  PackWriter() { clear(); }

  void clear();
  // Takes a whole block of any release. False, with nothing added, if it is not one.
  [[nodiscard]] bool add(BlockId id, ByteView block);
  [[nodiscard]] const std::vector<BlockId>& ids() const { return ids_; }
  [[nodiscard]] std::size_t receptions() const { return receptions_; }
  [[nodiscard]] ByteView finish();  // The body. Only clear() may follow.

 private:
  [[nodiscard]] bool add(BlockId id, const sorted::Layout& layout);
  void put_frames();

  std::vector<BlockId> ids_;
  std::size_t receptions_ = 0;
  std::array<serial::Writer, packed::kStreamCount> streams_;
  serial::Writer body_;
  packed::LinkMemory links_;
  FrameMemory frames_;                      // Their tallies are their numbers in their sections.
  std::vector<std::uint32_t> spelled_out_;  // How many frames of each section have been.
  std::vector<sorted::Section> sections_;   // These four are of one block.
  std::vector<std::uint32_t> slots_;
  std::vector<sorted::Spelling> block_frames_;
  Bytes spelled_;
};

// Gives a pack's blocks back, in order. Safe on any bytes.
class Unpacker {
 public:
  virtual ~Unpacker() = default;

  [[nodiscard]] virtual std::optional<Bytes> next() = 0;  // Empty if it is malformed.
};

// `body` must outlive it. The first edition is that of 0.1.0 and 0.2.0.
[[nodiscard]] std::unique_ptr<Unpacker> unpacker_for(ByteView body, std::uint8_t edition);

}  // namespace wam::recording
