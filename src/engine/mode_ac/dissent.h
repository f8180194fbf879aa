// Which stations keep hearing Mode A/C replies at times that do not fit the other stations'.
//
// A plot has only the receptions that fit together. If its stations stamp differently, some of them
// fit at a wrong place, and all that shows it is what was left over. That does not tell who is
// wrong.
#pragma once

#include <boost/container/flat_map.hpp>
#include <span>
#include <tuple>
#include <vector>

#include "engine/mode_ac/grouping/plotting.h"

namespace wam::engine {

// How late `leftover` is, if it may be of the plot's reply and does not fit that.
[[nodiscard]] std::optional<double> miss_m(const Plot& plot, const Leftover& leftover,
                                           const Context& context);

// A plain value that serial.h can encode.
class Dissent {
 public:
  // Of one tick. Returns the stations of the replies in which one began to dissent.
  std::vector<StationId> hear(std::span<const Plot> plots, std::span<const Leftover> leftovers,
                              const Context& context);

  [[nodiscard]] std::vector<StationId> dissenters(WallTime now) const;  // Rising.

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.records_);
  }

 private:
  struct Record {
    float share = 0;     // Of its last few replies.
    WallTime dissented;  // When that was last too many.
  };

  [[nodiscard]] float share_of(StationId station) const;
  void note_fit(StationId station, WallTime now);
  // True if it has now begun to dissent.
  bool note_miss(StationId station, WallTime now);
  bool note_misfit(std::span<const StationId> stations, WallTime now);

  boost::container::flat_map<StationId, Record> records_;  // Of those that have lately missed.
};

}  // namespace wam::engine
