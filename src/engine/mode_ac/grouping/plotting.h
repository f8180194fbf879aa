// From a group of Mode A/C arrivals to a plot, for those who group them.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>
#include <span>
#include <variant>

#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/flight.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/solving/solver.h"

namespace wam::engine {

class ModeAcStamps;

using Timings = boost::container::static_vector<Timing, kMostHearings>;

// Receptions that are taken to be of one reply. Whether they are left over does not matter here.
using Group = boost::container::static_vector<Leftover, kMostHearings>;

[[nodiscard]] Group group_of(const Plot& plot, const Context& context);

// Standing multipath is taken out if the aircraft is known to be `near` a place.
[[nodiscard]] Timing timing_of(const Leftover& heard, NetworkTime epoch,
                               const std::optional<Prior>& near, const Context& context);
[[nodiscard]] Timings timings_of(const Group& group, NetworkTime epoch,
                                 const std::optional<Prior>& near, const Context& context);

// Well enough to find the track, which solves again. Never leaves out so many that fewer than five
// remain, since any four arrivals fit somewhere.
[[nodiscard]] std::variant<Fix, NoFix> solve_roughly(const Timings& timings,
                                                     std::optional<Height> height,
                                                     const std::optional<Prior>& prior);

// Solves a reply again for an aircraft that is known to be `near` a place.
[[nodiscard]] std::optional<Fix> solve_group(const Group& group, NetworkTime epoch,
                                             const Ecef& near, std::optional<Height> height,
                                             const Context& context);

// The width of the window that the residual test leaves for one more station.
constexpr double kResidualWindowM = 30;

// The chance that `hits` of `stations` each have a stray reception in a window, where one such
// window in `odds` has one.
[[nodiscard]] double chance_of(std::size_t hits, std::size_t stations, double odds);

// How much the position leans on its most needed station: the error that leaving it out would add.
// If that station's reception is of another reply, the fix may be several times as far off while
// its residuals show nothing (Baarda's external reliability).
[[nodiscard]] double fragility_m(const Timings& timings, const Fix& fix,
                                 std::optional<Height> height);

// Whether a fix stands although other replies were heard among its receptions. `checks` is the
// number of its stations, and one more if the code says how high the aircraft is.
[[nodiscard]] bool firm_in_crowd(const Timings& timings, const Fix& fix,
                                 std::optional<Height> height, int checks);

// Of a list in the order of the timings that `fix` was solved from.
template <class List>
[[nodiscard]] List those_used(const List& all, const Fix& fix) {
  List used;
  for (std::size_t i = 0; i < all.size(); ++i) {
    if ((fix.used >> i & 1U) != 0) {
      used.push_back(all[i]);
    }
  }
  return used;
}

[[nodiscard]] inline NetworkTime sent_time(const Fix& fix, NetworkTime epoch) {
  return epoch + Duration{static_cast<std::int64_t>(fix.sent_ns)};
}

// All but what is known of the code, and its trust.
[[nodiscard]] Plot plot_of(const Group& group, const Fix& fix, NetworkTime epoch,
                           const Context& context);

// Sets the risk of a fix that solve_group() has made.
void weigh(const Group& group, NetworkTime epoch, const Context& context, Fix& fix,
           const ModeAcStamps* stamps = nullptr);

[[nodiscard]] bool has_an_untested_station(const Group& group, const Context& context);

}  // namespace wam::engine
