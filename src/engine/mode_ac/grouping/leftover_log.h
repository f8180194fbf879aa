// The receptions that their turn has left over, kept until they are too old for a report, so that a
// late link can still complete them.
//
// Hardly one in thirty is ever asked for, so they are only written down, in the order they come.
// Each names the one before it with about its time and its code, and those chains are searched.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/mode_ac/grouping/waiting.h"

namespace wam::engine {

// A plain value that serial.h can encode.
class LeftoverLog {
 public:
  [[nodiscard]] std::size_t size() const {
    return end_ - begin_;
  }  // With those that were recalled.

  // None of `more` is later than `now`, or too old for a report then.
  void keep(std::span<const Waiting> more, NetworkTime now);
  // Takes out those with that code between the two times, and lists them by rising time.
  void recall(Code code, NetworkTime after, NetworkTime before, std::vector<Waiting>& recalled);
  // Call first in each tick. Drops those that were kept before any that a report could still use.
  // Returns how many.
  std::size_t expire(NetworkTime now);

  // Starts to fetch from memory what a look that follows one up to `horizon` will need.
  void prefetch(NetworkTime horizon) const;
  void prefetch_newest() const;  // The rest, which is needed later.

  [[nodiscard]] std::uint16_t highest_station() const;

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  using Number = std::uint32_t;  // Entries are numbered as they come, round and round.

  struct Entry {
    std::uint32_t at_ns = 0;  // These three are a Waiting's.
    std::uint32_t tag = 0;
    std::uint32_t stamp = 0;
    Number before = 0;  // In its chain. Its own once it has been recalled.
  };
  // Entries that were kept at about one time.
  struct Page {
    NetworkTime opened;
    std::uint32_t size = 0;
  };

  [[nodiscard]] bool is_between(Number number, Number end) const {
    return Number{number - begin_} < Number{end - begin_};
  }
  [[nodiscard]] std::size_t place_of(Number number) const { return number & (ring_.size() - 1); }
  void make_room(std::size_t more);
  void append(const Waiting& one);

  std::vector<Entry> ring_;    // Its size is a power of two.
  std::vector<Number> heads_;  // The last of each chain.
  Number begin_ = 1;
  Number end_ = 1;
  Number last_kept_ = 0;  // Only for prefetch_newest().
  std::vector<Page> pages_;
  std::uint32_t recalled_ = 0;  // Not yet taken off what has expired.
};

}  // namespace wam::engine
