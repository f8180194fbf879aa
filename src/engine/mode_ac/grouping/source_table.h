// The sources of all of a lane's codes. Each is filed under its *ears*: the first stations to hear
// its last plot.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/mode_ac/grouping/plotting.h"
#include "engine/mode_ac/grouping/source.h"
#include "radio/mode_ac.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class SourceTable {
 public:
  using Row = std::uint32_t;  // Among the sources of one code, until they expire.

  // Call in each tick before any use. Forgets all and returns false if the network description
  // has been edited.
  [[nodiscard]] bool follow(const Sites& sites);

  // What the calls below are about, until the next call.
  void open(Code code);
  [[nodiscard]] std::size_t count() const { return open_ != nullptr ? open_->sources.size() : 0; }
  [[nodiscard]] const Source& operator[](Row row) const { return open_->sources[row]; }

  // The first free reception from `first` on that has company and is at an ear, or the burst's end.
  struct Seed {
    std::uint32_t place = 0;
    std::span<const Row> sources;  // Valid until the next call on this thread.
  };
  [[nodiscard]] Seed next_seed(const Burst& burst, std::uint32_t first) const;
  // How many have `fewest` ears among the first stations of `group`.
  [[nodiscard]] std::size_t count_heard(const Burst& burst, Places group, int fewest) const;
  // Empty unless one may then have been at `position`.
  [[nodiscard]] std::optional<Row> nearest(NetworkTime time, const Eigen::Vector3f& position,
                                           double height_sigma_m) const;

  // Empty if the table is full.
  [[nodiscard]] std::optional<Row> add();
  // `group` is the reply behind `fix`, by rising time.
  Source& update(Row row, NetworkTime time, const Fix& fix, const Group& group, Air air);

  // Starts to fetch from memory what open() will need.
  void prefetch() const;
  // And what those runs will.
  void prefetch_for(const Ripe& ripe, std::span<const Run> runs) const;

  void expire(NetworkTime now);

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  // One code's, side by side. The cells have the overrun of a scan.
  struct Shelf {
    std::vector<EarBlock> ears;
    std::vector<Cell> cells;  // Where they last were.
    std::vector<Source> sources;

    void resize(std::size_t count);
  };

  [[nodiscard]] std::size_t shelf_for(Code code) const;  // Where it is, or would go.

  std::uint32_t revision_ = 0;
  std::uint64_t station_count_ = 0;
  std::size_t source_count_ = 0;
  std::vector<Code> codes_;  // Rising, and side by side with the next.
  std::vector<Shelf> shelves_;
  Code open_code_ = 0;
  Shelf* open_ = nullptr;  // Null if that code has none.
};

}  // namespace wam::engine
