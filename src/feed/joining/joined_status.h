// The state of the service that two centres give together, as CAT019 shows it.
#pragma once

#include <vector>

#include "feed/joining/arbiter.h"

namespace wam::feed::joining {

// In place of the voters, so that I019/551 says which centre could serve.
[[nodiscard]] std::vector<recording::Member> centres_as_members();

// What has become of the aircraft that the centres have just reported.
struct Census {
  std::size_t shown = 0;
  std::size_t withheld = 0;           // Since the centres differ on them, or may.
  std::array<bool, 2> is_shut_out{};  // Most of its reports are disputed.
  std::array<std::vector<StationId>, 2> disputed_stations;  // Rising.
};

[[nodiscard]] Census take_census(const Tracks& tracks, const Arbiter& arbiter);

// Gives `joined` the condition and verdict of the `preferred` centre, less what the other makes up
// for, and with what the picture lacks.
void put_status(const Centres& centres, CentreIndex preferred, const Census& census,
                engine::Publication& joined);

}  // namespace wam::feed::joining
