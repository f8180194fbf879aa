// A Mode S aircraft, which answers in Mode A/C too, and so competes with the tracks for replies.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/degarbling/code_reading.h"
#include "engine/mode_ac/tracking/answers.h"
#include "engine/mode_ac/tracking/ground_grid.h"
#include "engine/mode_ac/tracking/kinematics.h"
#include "engine/mode_s/mode_s_output.h"

namespace wam::engine {

// From the form in which sightings and rumours travel.
[[nodiscard]] inline Eigen::Vector3d vector_of(const std::array<float, 3>& floats) {
  return Eigen::Vector3f(floats.data()).cast<double>();
}

// The square of the distance between the points on the ground below two nearby positions.
[[nodiscard]] inline double level_distance_m2(const Ecef& a, const Ecef& b) {
  const Eigen::Vector3d apart_m = a - b;
  const double up_m = apart_m.dot(a) * (1 / a.norm());
  return apart_m.squaredNorm() - up_m * up_m;
}

// Covers the plots of the second before and the second after the moment of `expected`.
[[nodiscard]] Footprint footprint_of(const Forecast& expected);

// A Mode S transponder squitters so often, so for that long it is taken to be still there.
constexpr Duration kSquitterEvery = 1s;
// Between reports its lane solves few replies, so only a longer gap tells of trouble.
constexpr Duration kLateSighting = 3500ms;

// A plain value that serial.h can encode.
struct ModeSNeighbour {
  Target target;
  Sighting last;
  WallTime first_sighted;
  WallTime excused_until;  // No aircraft could be sighted then, so that silence tells nothing.
  float acceleration_m_per_s2 = 0;  // Between its last two sightings.
  WallTime overdue_at;              // When it was last sighted late.
  WallTime stranger_at;             // When it was last given a reply that it cannot have sent.
  // The first and last of its replies on a quiet channel, since its address was last heard.
  std::optional<std::pair<WallTime, WallTime>> only_mode_ac;
  Footprint footprint;
  Answers answers;

  [[nodiscard]] TrackEstimate predict(WallTime time) const;  // With room for a turn.
  [[nodiscard]] Forecast in_steady_flight(WallTime time) const;
  // That it is still there. It is sighted every 1 to 2 s, unless it has landed or is garbled.
  [[nodiscard]] double probability(WallTime time) const;
  // Whether its Mode S replies have lately been too few to rely on.
  [[nodiscard]] bool is_faint(WallTime time) const;
  void on_sighting(const Sighting& sighting);
  // For each reply that is put down to it, or to a track that follows it.
  void on_reply(const CodeReading& reading, WallTime time);
  // For each that is put down to it. `is_plain` if its Mode S replies would have been heard too.
  void note_mode_ac(WallTime time, bool is_plain);
  // It goes on answering Mode A/C, and no station hears its address.
  [[nodiscard]] bool has_lost_mode_s() const;
  // Whether a reply with `code` at its place shows where it is, if it has not gone. `clutter_per_s`
  // is as in Clutter, and 0 if it is not known.
  [[nodiscard]] bool is_shown_by(std::optional<Code> code, WallTime time,
                                 double clutter_per_s) const;
  // The chance that its reply at `time` would read so.
  [[nodiscard]] double chance_of(const CodeReading& reading, WallTime time) const;
};

}  // namespace wam::engine
