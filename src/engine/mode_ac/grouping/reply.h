// Solves some of a burst's receptions as one reply, and judges whether they are of one.
#pragma once

#include <optional>
#include <variant>

#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/burst.h"
#include "engine/mode_ac/grouping/plotting.h"

namespace wam::engine {

// Any four arrivals fit somewhere.
constexpr std::size_t kFewestMembers = 5;
// Outside a throng, so many stations hardly ever agree by accident.
constexpr std::size_t kWellHeard = 9;

constexpr std::int32_t kHighestAltitudeFt = 62'700;  // Above this, pulse D2 is set.

// Empty if `code` is no altitude, or one at which nothing flies.
[[nodiscard]] inline std::optional<std::int32_t> altitude_in_use_ft(Code code) {
  const std::optional<std::int32_t> altitude_ft = gillham_altitude_ft(code);
  return altitude_ft <= kHighestAltitudeFt ? altitude_ft : std::nullopt;
}

// That `size` of `stations` agree by accident, beyond the four that fix the place, where the
// receptions of other replies are `spacing_m` apart.
[[nodiscard]] double agreement_chance(std::size_t size, std::size_t stations, double spacing_m);

struct Reply {
  Reply();  // Leaves the lists' room as it is.

  Members members;  // Those that the fix rests on.
  Group group;      // The same, calibrated.
  Timings timings;  // Those that it was solved from.
  Fix fix;
  std::optional<Height> height;  // What the solver was told.
  bool may_be_altitude = false;
  double spacing_m = 0;  // Between the receptions of other replies at its stations.

  // So many stations agree that no crowd short of a throng casts doubt on it.
  [[nodiscard]] bool beyond_doubt() const;

  // Whether it stands although other replies of its code may have been mixed in.
  [[nodiscard]] bool stands_in_crowd() const;
};

// What is known of the sender beforehand.
struct Hint {
  std::optional<Height> height;
  std::optional<Prior> prior;
};

// Tries the burst's code as an altitude first, because most codes that can be one are. Adds to
// `solves` how often it ran the solver.
[[nodiscard]] std::variant<Reply, NoFix> solve_reply(const Burst& burst, const Members& members,
                                                     const Hint& hint, const Context& context,
                                                     int& solves);

}  // namespace wam::engine
