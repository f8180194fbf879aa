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
#include "engine/mode_ac/grouping/ripe.h"
#include "engine/refusal.h"

namespace wam::engine {

// A plain value that serial.h can encode. Start another when the network description changes.
class WaitingRoom {
 public:
  // Is given runs by rising code, whose repeats are taken. Each has some receptions that are due,
  // and all within a reply's flight of them. It takes those that need not stay.
  using Visitor = std::function<void(Ripe&, std::span<Run>)>;

  // Call in each tick, before look(). Drops what is too old for a report.
  void take_in(std::span<const ModeAcReception> receptions, const Context& context,
               RefusalCounts& refusals);

  // Gives their turn to the receptions up to `horizon`, which is not after the tick. Runs of under
  // `fewest` go unvisited. Returns those whose turn has left them over, which are valid until
  // the next call on this thread.
  std::span<const Waiting> look(NetworkTime horizon, const Context& context, std::uint32_t fewest,
                                const Visitor& visit, RefusalCounts& refusals);

  // Starts to fetch from memory what take_in() and look() will need.
  void prefetch() const;

  // False if it was loaded with stations that `sites` lacks.
  [[nodiscard]] bool fits(const Sites& sites) const { return highest_loaded_ < sites.size(); }

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  void take_ripe(NetworkTime horizon, const Context& context, Ripe& ripe, RefusalCounts& refusals);
  [[nodiscard]] Run with_earlier_leftovers(Ripe& ripe, Run run);
  [[nodiscard]] std::span<const Waiting> put_back(Ripe& ripe, RefusalCounts& refusals);

  StationIndex highest_loaded_ = 0;
  NetworkTime now_;
  NetworkTime looked_through_;
  WaitingColumns fresh_;  // In no order.
  LeftoverLog left_over_;
};

}  // namespace wam::engine
