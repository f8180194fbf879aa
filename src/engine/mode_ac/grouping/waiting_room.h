// The Mode A/C receptions of one lane that are in no group yet.
//
// A reception is looked at once the prompt links have had time to deliver its companions. All codes
// share one flat list, because a lane hears each code too seldom to keep a list of its own in the
// processor's cache.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/flight.h"
#include "engine/mode_ac/grouping/leftover_log.h"
#include "engine/mode_ac/grouping/scans.h"
#include "engine/refusal.h"

namespace wam::engine {

// The receptions of one look, by code and then by time. Only their keys are sorted.
struct Ripe {
  std::span<SortKey> keys;
  const WaitingColumns* unsorted = nullptr;
  NetworkTime horizon;

  [[nodiscard]] std::size_t size() const { return keys.size(); }
  [[nodiscard]] std::size_t row(std::size_t place) const { return keys[place] % (1U << kRowBits); }
  // Writes in place, which spares a stalled copy.
  void copy(std::size_t place, Waiting& to) const {
    const Waiting waiting = (*unsorted)[row(place)];
    to.at_ns = waiting.at_ns;
    to.tag = waiting.tag;
    to.stamp = waiting.stamp;
    to.stage = static_cast<Waiting::Stage>(waiting.after(horizon) <= 0ns);
  }
  [[nodiscard]] std::uint16_t station(std::size_t place) const {
    return (*unsorted)[row(place)].station();
  }
  [[nodiscard]] NetworkTime time(std::size_t place) const {
    return (*unsorted)[row(place)].time(horizon);
  }
  [[nodiscard]] bool is_due(std::size_t place) const { return time(place) <= horizon; }
  [[nodiscard]] Code code(std::size_t place) const {
    return static_cast<Code>(keys[place] >> (32 + kRowBits));
  }
  // Seconds, if their codes differ.
  [[nodiscard]] std::uint64_t ns_between(std::size_t earlier, std::size_t later) const {
    return (keys[later] >> kRowBits) - (keys[earlier] >> kRowBits);
  }
};

// A plain value that serial.h can encode. Start another when the network description changes.
class WaitingRoom {
 public:
  // Receptions of one code, by rising time and without repeats: some that are due, and all within
  // a reply's flight of them. The visitor marks as gone those that need not stay.
  using Visitor = std::function<void(std::span<Waiting>)>;
  // Is given all of a look's receptions first, and leaves the keys of those that it does not take.
  using Filter = std::function<void(Ripe&)>;

  // Call in each tick, before look(). Drops what is too old for a report.
  void take_in(std::span<const ModeAcReception> receptions, const Context& context,
               RefusalCounts& refusals);

  // Gives their turn to the receptions up to `horizon`, which is not after the tick. Runs of under
  // `fewest` may go unvisited. Returns those whose turn has left them over, which are valid until
  // the next call on this thread.
  std::span<const Waiting> look(NetworkTime horizon, const Visitor& visit, RefusalCounts& refusals,
                                const Filter& filter = {}, std::size_t fewest = 1);

  // Starts to fetch from memory what take_in() and look() will need.
  void prefetch() const;

  // False if it was loaded with stations that `sites` lacks.
  [[nodiscard]] bool fits(const Sites& sites) const { return highest_loaded_ < sites.size(); }

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  [[nodiscard]] Ripe take_ripe(NetworkTime horizon, RefusalCounts& refusals);
  [[nodiscard]] std::span<Waiting> with_earlier_leftovers(std::span<Waiting> run);

  StationIndex highest_loaded_ = 0;
  NetworkTime now_;
  NetworkTime looked_through_;
  WaitingColumns fresh_;  // In no order.
  LeftoverLog left_over_;
};

}  // namespace wam::engine
