#include "engine/mode_ac/tracking/plain_sender.h"

#include <algorithm>
#include <cmath>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kGateVariances = 4;  // Of both axes together.
constexpr double kFarthestM = 120;
// A track that is farther away, whatever it has done since its last reply, is no rival.
constexpr double kRivalM = 400;

// An aircraft has a velocity by then, unless garbling hides it.
constexpr Duration kNewFor = 4s;
constexpr double kAirlinerMPerS = 300;

bool is_at_its_level(const Plot& plot, const Sighting& last) {
  const std::optional<std::int32_t> feet = gillham_altitude_ft(plot.code);
  if (!feet || !last.pressure_alt_ft) {
    return false;
  }
  const auto is_near = [&](double own_ft) { return std::abs(*feet - own_ft) <= gillham::kStepFt; };
  if (is_near(*last.pressure_alt_ft) || !last.velocity_ecef_m_per_s) {
    return is_near(*last.pressure_alt_ft);
  }
  const double climb_m_per_s =
      vector_of(last.position_ecef_m).normalized().dot(vector_of(*last.velocity_ecef_m_per_s));
  return is_near(*last.pressure_alt_ft +
                 climb_m_per_s * to_seconds(plot.time - last.time) / kMetresPerFoot);
}

// Its lane learns its codes in the first seconds.
bool may_have_sent(const Plot& plot, const ModeSNeighbour& neighbour) {
  const Sighting& last = neighbour.last;
  if (plot.code == last.squawk || is_at_its_level(plot, last)) {
    return true;
  }
  return plot.time - neighbour.first_sighted < kNewFor && plot.trust == Trust::kCertain &&
         !is_emergency(plot.code) && (plot.may_be_altitude ? !last.pressure_alt_ft : !last.squawk);
}

bool is_rival(const Track& track, const Plot& plot) {
  if (track.is_in_crowd()) {
    return true;
  }
  const Forecast expected = track.motion().predict(plot.time);
  const double variance_m2 = expected.level_m2() + kHardTurn.spread_m2(expected.seconds).x() +
                             plot.covariance_m2().trace();
  return level_distance_m2(expected.position, plot.position()) <
         square(kRivalM + 3 * std::sqrt(variance_m2));
}

bool is_at_its_place(const Plot& plot, const ModeSNeighbour& neighbour) {
  const Forecast expected = neighbour.in_steady_flight(plot.time);
  const double apart_m2 = level_distance_m2(expected.position, plot.position());
  if (neighbour.last.velocity_ecef_m_per_s) {
    return apart_m2 <
           std::min(kGateVariances * (expected.level_m2() + plot.covariance_m2().trace()),
                    square(kFarthestM));
  }
  return plot.time - neighbour.first_sighted < kNewFor && plot.trust == Trust::kCertain &&
         !is_emergency(plot.code) &&
         apart_m2 < square(kFarthestM + kAirlinerMPerS * std::abs(expected.seconds));
}

}  // namespace

PlainSender plain_sender_of(const Plot& plot, const TrackTable& table) {
  const Eigen::Vector3f ground_m = ground_below(plot.position());
  const ModeSNeighbour* sender = nullptr;
  int count = 0;
  table.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour, std::uint32_t /*row*/) {
    if (may_have_sent(plot, neighbour) && is_at_its_place(plot, neighbour)) {
      sender = &neighbour;
      ++count;
    }
  });
  if (count != 1 || sender->is_faint(plot.time)) {
    return {};
  }
  bool has_rival = false;
  table.tracks_near(ground_m, [&](const Track& track, std::uint32_t /*row*/) {
    has_rival = has_rival || is_rival(track, plot);
  });
  return has_rival ? PlainSender{}
                   : PlainSender{sender, sender->last.velocity_ecef_m_per_s.has_value()};
}

}  // namespace wam::engine
