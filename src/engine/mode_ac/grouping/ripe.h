// The Mode A/C receptions of one look into a lane's waiting room, by code and then by time. A
// reception's number in that order is its *place*.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/grouping/lining_up.h"

namespace wam::engine {

// Places of one code, with no gap as long as a reply's flight.
struct Run : Stretch {
  std::uint32_t free = 0;  // How many of them are.
};

class Ripe {
 public:
  // Starts again, with those of `waiting` that are of `ages`. Those up to `horizon` are due.
  // `stations` must outlive the look.
  void take(WaitingColumns& waiting, NetworkTime oldest, Ages ages, NetworkTime horizon,
            std::span<const PlaceRow> stations);

  // Moves `run` to new places, among `earlier` ones that have had their turn. They are by time.
  [[nodiscard]] Run join(Run run, std::span<const Waiting> earlier);

  // Those that begin with a due reception, and have `fewest` or begin before `early`. Call it
  // before join().
  [[nodiscard]] std::span<Run> runs(std::uint32_t fewest, NetworkTime early);
  // The places that no reply has taken.
  [[nodiscard]] std::span<const std::uint32_t> free();

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t taken_in() const { return fresh_rows_; }
  [[nodiscard]] std::size_t repeats() const { return repeats_; }  // They are taken.

  [[nodiscard]] Columns& columns() { return columns_; }
  [[nodiscard]] Waiting operator[](std::uint32_t place) const {
    return unsorted_[row_of(keys_[place])];
  }
  [[nodiscard]] Code code(std::uint32_t place) const {
    return static_cast<Code>(keys_[place] >> (32 + kRowBits));
  }
  [[nodiscard]] NetworkTime time(std::uint32_t place) const {
    return oldest_ + Duration{static_cast<std::uint32_t>(keys_[place] >> kRowBits)};
  }
  [[nodiscard]] bool is_due(std::uint32_t place) const { return time(place) <= horizon_; }
  [[nodiscard]] bool had_its_turn(std::uint32_t place) const {
    return row_of(keys_[place]) >= fresh_rows_;
  }

 private:
  [[nodiscard]] static std::uint32_t row_of(SortKey key) { return key % (1U << kRowBits); }
  void make_room(std::size_t more);
  [[nodiscard]] Run place_keys(std::uint32_t count);
  [[nodiscard]] bool drop_if_repeat(std::uint32_t place, std::uint32_t first);

  NetworkTime oldest_;
  NetworkTime horizon_;
  const PlaceRow* stations_ = nullptr;
  WaitingColumns unsorted_;
  std::size_t fresh_rows_ = 0;
  std::size_t repeats_ = 0;
  std::uint32_t size_ = 0;
  std::vector<SortKey> keys_;
  Columns columns_;
  std::vector<std::uint32_t> places_;
  std::vector<std::uint32_t> starts_;  // Of runs.
  std::size_t run_count_ = 0;
  std::vector<Run> runs_;
};

}  // namespace wam::engine
