// The sources of all of a lane's codes.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/mode_ac/grouping/source.h"
#include "radio/mode_ac.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class SourceTable {
 public:
  // Call in each tick before any use. Forgets all and returns false if the network description
  // has been edited.
  [[nodiscard]] bool follow(const Sites& sites);

  // What the calls below are about, until the next call.
  void open(Code code);
  [[nodiscard]] std::size_t count() const;

  // Those that have three ears in the burst. The rest are not even fetched from memory. Valid until
  // the next call on this thread.
  [[nodiscard]] std::span<Source* const> heard_by(const Burst& burst);
  // Null unless one may then have been at `position`.
  [[nodiscard]] Source* nearest(NetworkTime time, const Ecef& position, double height_sigma_m);

  // Call after updating one of them.
  void refresh(const Source& source);

  // Null if the table is full. The code's other sources may move.
  Source* add();

  // Starts to fetch from memory what open() will need.
  void prefetch() const;
  // And what nearest() or heard_by() will, for each of these rising codes.
  void prefetch_for_nearest(std::span<const Code> codes) const;
  void prefetch_for_bursts(std::span<const Code> codes) const;

  void expire(NetworkTime now);

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  // A source's ears, filled up with `station_count_`, which is at most 65,535. Every burst reads
  // all of its code's.
  using Key = std::array<std::uint16_t, Source::kMostEars>;

  // One code's, side by side.
  struct Shelf {
    std::vector<Key> keys;
    std::vector<Cell> cells;  // Where they last were, and the overrun of a scan.
    std::vector<Source> sources;
  };

  void prefetch_shelves(std::span<const Code> codes, const auto& each) const;
  void index(Shelf& shelf, std::size_t row) const;  // It may be one past the last so far.
  void index_all(Shelf& shelf) const;
  [[nodiscard]] bool has_open_shelf() const {
    return open_ < codes_.size() && codes_[open_] == open_code_;
  }

  std::uint32_t revision_ = 0;
  std::uint64_t station_count_ = 0;
  std::size_t source_count_ = 0;
  std::vector<Code> codes_;  // Rising, and side by side with the next.
  std::vector<Shelf> shelves_;
  Code open_code_ = 0;
  std::size_t open_ = 0;  // Where that code's shelf is, or would go.
};

}  // namespace wam::engine
