// Encodes receptions as a block, sorted by lane. This is the only time that they are encoded: the
// same records go to the stores and the lanes, and lie in the packs.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "engine/routing.h"
#include "recording/frame_memory.h"
#include "recording/sorted_layout.h"
#include "recording/wrapping.h"

namespace wam::recording {

// Takes receptions in *pieces*, as they come, and puts those in order at the end. It keeps its
// memory from block to block, and expects each to be like the one before. Any one thread may use
// it.
class BlockSorter {
 public:
  using PieceId = std::uint32_t;  // They count from 0 in each block.
  struct Heard {
    StationTime arrival;
    WallTime delivered;
    std::int16_t signal_centi_dbfs = 0;
    sorted::Spelling frame;
  };

  BlockSorter() { begin(); }

  // One or more consecutive receptions of one batch. Each call of `next` gives one as Heard.
  template <class Next>
  PieceId add(std::size_t count, bool backlog, Next next);
  [[nodiscard]] std::size_t receptions() const { return receptions_; }

  // `pieces` has each once, in the order of the batches. With a network, its beacons' receptions
  // come out with `from_beacon` set.
  [[nodiscard]] Bytes finish(std::span<const engine::Batch> batches,
                             std::span<const PieceId> pieces, const Network* network);

  // A whole block at once. Nothing may have been added.
  [[nodiscard]] Bytes sort(const engine::Traffic& traffic, const Network* network);

 private:
  // A reception, with its run's number in its piece and its frame's in the block. Once it is
  // sorted, they are those in the block and in its section.
  struct Entry {
    std::uint32_t run = 0;
    std::uint32_t frame = 0;
    std::uint64_t measured = 0;  // From the lowest bit: offsets of arrival and delivery, signal.
  };
  // Until it has its number, an entry holds its slot in the memory of frames.
  struct Unnumbered {
    sorted::Spelling frame;
    std::uint64_t kind = 0;
  };
  struct Run {
    std::int64_t arrival_ns = 0;
    std::int64_t delivered_ns = 0;
  };
  struct Piece {
    std::uint32_t first = 0;
    std::uint32_t count = 0;
    std::uint32_t first_run = 0;
    std::uint32_t runs = 0;
    std::uint8_t quiet_bits = 0xFF;  // Of its sample, if that is larger than the network's.
    bool has_all_mode_ac = false;    // Likewise.
  };
  // What decides a block's header, and the next one's.
  struct Survey {
    int least_signal = std::numeric_limits<std::int16_t>::max();
    int most_signal = std::numeric_limits<std::int16_t>::min();
    bool has_fine_signal = false;
    std::size_t deliveries = 0;
  };
  // Where a frame's receptions go, and its number there.
  struct Place {
    std::uint32_t frame = 0;
    std::uint32_t common_frame = 0;
    std::uint8_t section = 0;
    bool also_common = false;
    bool from_beacon = false;
    std::uint8_t quiet_bits = 0;    // The most of any such piece that has it in its sample.
    bool is_quiet_mode_ac = false;  // It is of Mode A/C, and a piece that has all of that has it.

    [[nodiscard]] bool is_also_common_in(const Piece& piece) const {
      return also_common || quiet_bits >= piece.quiet_bits ||
             (is_quiet_mode_ac && piece.has_all_mode_ac);
    }
    [[nodiscard]] bool is_ever_quiet() const { return quiet_bits > 0 || is_quiet_mode_ac; }
  };
  struct Extent {
    std::uint32_t first = 0;
    std::uint32_t count = 0;
  };
  using Extents = std::array<Extent, sorted::kSectionCount>;

  static constexpr int kSignalAt = 2 * sorted::kOffsetBits;  // In an entry.
  static constexpr int kCoarseSignalStep = 10;  // Many sources give tenths of a decibel.

  void expect(std::size_t receptions, std::size_t deliveries, std::size_t pieces);
  void begin(std::size_t least_frames = 0);
  void make_room_for(std::size_t more);
  void number_frames(std::span<Entry> piece);
  void put_batches(std::span<const engine::Batch> batches, std::span<const PieceId> pieces,
                   const engine::BeaconSieve* beacons);
  void place_frames(const engine::BeaconSieve* beacons);
  void sample_quiet_pieces(const engine::BeaconSieve& beacons);
  void sort_into_sections(std::span<const PieceId> pieces);
  [[nodiscard]] std::uint8_t* write_section(std::size_t section, std::uint8_t* to);

  sorted::Header header_;
  std::size_t receptions_ = 0;
  Survey survey_;
  std::vector<Piece> pieces_;
  serial::Writer links_;
  serial::Writer times_;
  serial::Writer head_;
  FrameMemory frames_;
  std::vector<Run> runs_;
  std::vector<Entry> entries_;
  std::vector<Unnumbered> unnumbered_;  // Of the piece that is being added.
  std::vector<Place> places_;           // By the frame's number in the block.
  Extents section_entries_;
  Extents section_frames_;
  std::vector<Entry> sorted_entries_;
  std::vector<sorted::Spelling> sorted_frames_;
  Bytes sections_;
};

template <class Next>
[[gnu::flatten]] BlockSorter::PieceId BlockSorter::add(std::size_t count, bool backlog, Next next) {
  const auto offset_from = [](std::int64_t base_ns, std::int64_t ns) {
    return static_cast<std::uint64_t>(minus(ns, base_ns));
  };
  make_room_for(count);
  const int delivery_bits = header_.delivery_bits();
  const int delivery_grain_bits = header_.delivery_grain_bits();
  const auto first = static_cast<std::uint32_t>(receptions_);
  const auto first_run = static_cast<std::uint32_t>(runs_.size());
  unnumbered_.resize(std::max(unnumbered_.size(), count));
  Unnumbered* const unnumbered = unnumbered_.data();
  Survey survey = survey_;
  Run run;
  std::uint32_t runs = 0;
  std::uint64_t last_offset = ~std::uint64_t{0};
  WallTime last_delivered;
  for (std::uint32_t place = first; place < first + count; ++place) {
    const Heard heard = next();
    std::uint64_t offset = offset_from(run.arrival_ns, heard.arrival.ns);
    std::uint64_t later = offset_from(run.delivered_ns, heard.delivered.ns);
    if ((offset >> sorted::kOffsetBits | later >> delivery_bits) != 0 || offset <= last_offset) {
      offset = heard.arrival.ns & sorted::low_bits(sorted::kGrainBits);
      later = heard.delivered.ns & sorted::low_bits(delivery_grain_bits);
      Run& added = runs_.emplace_back();
      added.arrival_ns = run.arrival_ns = heard.arrival.ns - static_cast<std::int64_t>(offset);
      added.delivered_ns = run.delivered_ns = heard.delivered.ns - static_cast<std::int64_t>(later);
      ++runs;
    }
    last_offset = offset;
    survey.least_signal = std::min<int>(survey.least_signal, heard.signal_centi_dbfs);
    survey.most_signal = std::max<int>(survey.most_signal, heard.signal_centi_dbfs);
    survey.has_fine_signal |= heard.signal_centi_dbfs % kCoarseSignalStep != 0;
    survey.deliveries += heard.delivered != last_delivered ? 1 : 0;
    last_delivered = heard.delivered;
    const auto period = engine::routing_period({.delivered = heard.delivered});
    const std::uint64_t kind = static_cast<std::uint64_t>(period) << 1 | (backlog ? 1U : 0U);
    unnumbered[place - first] = {heard.frame, kind};
    const std::uint64_t signal = static_cast<std::uint16_t>(heard.signal_centi_dbfs);
    entries_[place] = {runs - 1, frames_.slot_of(heard.frame, kind),
                       offset | later << sorted::kOffsetBits | signal << kSignalAt};
  }
  number_frames(std::span(entries_).subspan(first, count));
  survey_ = survey;
  receptions_ += count;
  pieces_.push_back({first, static_cast<std::uint32_t>(count), first_run, runs});
  return static_cast<PieceId>(pieces_.size() - 1);
}

}  // namespace wam::recording
