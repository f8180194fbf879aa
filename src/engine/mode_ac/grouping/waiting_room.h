// The Mode A/C receptions of one lane that are in no group yet.
//
// A reception is looked at once the prompt links have had time to deliver its companions. What is
// then left over may stay until it is too old for a report, so that a late link can still complete
// it. All codes share two flat lists, because a lane hears each code too seldom to keep a list of
// its own in the processor's cache.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/serial.h"
#include "engine/calibration/sites.h"
#include "engine/lane_input.h"
#include "engine/mode_ac/grouping/flight.h"
#include "engine/prefetch.h"
#include "engine/refusal.h"
#include "geo/time.h"
#include "radio/mode_ac.h"

namespace wam::engine {

struct Waiting {
  enum class Stage : Code {
    kNew,       // Its turn is yet to come.
    kDue,       // This is its turn.
    kLeftOver,  // It has had its turn.
    kGone,
  };

  NetworkTime time;  // For grouping only: a group is calibrated afresh, with one table.
  StationTime arrival;
  StationIndex station = 0;
  std::int16_t signal_centi_dbfs = 0;
  Code code : 12 = 0;
  Stage stage : 3 = Stage::kNew;
  bool ident : 1 = false;
};

// The receptions at the front that have one code, and no gap as long as a reply's flight.
[[nodiscard]] std::span<Waiting> first_run(std::span<Waiting> sorted);
// False if that run is sure to have under `count`.
[[nodiscard]] inline bool may_begin_run(std::span<const Waiting> sorted, std::size_t count) {
  return sorted.size() >= count && sorted[count - 1].code == sorted.front().code &&
         sorted[count - 1].time - sorted.front().time < static_cast<int>(count) * kLongestFlight;
}

// A plain value that serial.h can encode. Start another when the network description changes.
class WaitingRoom {
 public:
  // Receptions of one code, by rising time and without repeats: some that are due, and all within
  // a reply's flight of them. The visitor marks as gone those that need not stay.
  using Visitor = std::function<void(std::span<Waiting>)>;
  // Is given all of a look's receptions first, by code and then by time, and returns those that
  // are left.
  using Filter = std::function<std::span<Waiting>(std::span<Waiting>)>;

  // `station` and `time` are the reception's, calibrated. False if too many are waiting.
  bool add(const ModeAcReception& reception, StationIndex station, NetworkTime time) {
    if (fresh_.size() >= kMostWaiting) {
      return false;
    }
    Waiting& waiting = fresh_.emplace_back();  // Filled in place, which spares a stalled copy.
    waiting.time = time;
    waiting.arrival = reception.arrival;
    waiting.station = station;
    waiting.signal_centi_dbfs = reception.signal_centi_dbfs;
    waiting.code = reception.code();
    waiting.stage = Waiting::Stage::kNew;  // With all three set, none is read back.
    waiting.ident = reception.pulses >= kCodeCount;
    return true;
  }

  // Gives their turn to the receptions up to `horizon`, which is not after `now`. Runs of under
  // `fewest` may go unvisited. Returns those whose turn has left them over, which are valid until
  // the next call on this thread.
  std::span<const Waiting> look(NetworkTime now, NetworkTime horizon, const Visitor& visit,
                                RefusalCounts& refusals, const Filter& filter = {},
                                std::size_t fewest = 1);

  // Starts to fetch from memory what add() and look() will need.
  void prefetch() const;
  // The rest of that, a little with each reception of the tick, counted from 0.
  void prefetch_with(std::size_t reception) const {
    prefetch_line(fresh_.data() + std::min(5 * reception / 2, fresh_.capacity()));
  }

  // False if it was loaded with stations that `sites` lacks.
  [[nodiscard]] bool fits(const Sites& sites) const { return highest_loaded_ < sites.size(); }

  // Drops the receptions that are too old for a report.
  void expire(NetworkTime now, RefusalCounts& refusals);

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  // In either list: a second of one code from a whole continent, none of it grouped.
  static constexpr std::size_t kMostWaiting = 200'000;

  [[nodiscard]] std::span<Waiting> take_ripe(NetworkTime oldest, NetworkTime horizon);
  [[nodiscard]] std::span<Waiting> with_earlier_leftovers(std::span<Waiting> run);
  void keep(std::span<const Waiting> leftovers, NetworkTime changed_from, RefusalCounts& refusals);

  StationIndex highest_loaded_ = 0;
  NetworkTime looked_through_;
  std::vector<Waiting> fresh_;      // In no order.
  std::vector<Waiting> left_over_;  // By rising time.
};

}  // namespace wam::engine
