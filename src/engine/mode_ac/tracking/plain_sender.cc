#include "engine/mode_ac/tracking/plain_sender.h"

#include <algorithm>
#include <cmath>
#include <ranges>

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

bool has_rival(const Plot& plot, const Eigen::Vector3f& ground_m, const TrackTable& table) {
  bool found = false;
  table.tracks_near(ground_m, [&](const Track& track, std::uint32_t /*row*/) {
    found = found || is_rival(track, plot);
  });
  return found;
}

// Its code may pass for another level, so only its arrival times tell where it came from.
bool is_garbled_copy(const Plot& plot, const ModeSNeighbour& neighbour, const Context& context) {
  constexpr double kSpreadM = 80;

  const Sighting& last = neighbour.last;
  const auto holds_level = [&](int steps) {
    const auto sent = gillham_code(last.pressure_alt_ft.value_or(0) + steps * gillham::kStepFt);
    return last.pressure_alt_ft && sent && holds(plot.code, *sent);
  };
  if (!last.velocity_ecef_m_per_s || neighbour.is_faint(plot.time) ||
      !((last.squawk && holds(plot.code, *last.squawk)) ||
        std::ranges::any_of(std::array{0, -1, 1}, holds_level))) {
    return false;
  }
  const Ecef position = neighbour.in_steady_flight(plot.time).position;
  const auto sent_m = [&](const Hearing& hearing) {
    return hearing.after_ns * kLightMetresPerNs -
           kSlowness * (context.sites()[hearing.station].position_ecef_m - position).norm();
  };
  const auto [first, latest] = std::ranges::minmax(plot.hearings | std::views::transform(sent_m));
  return latest - first < kSpreadM;
}

// A few stations often read one of its replies alike, with pulses of another. A wingman's pulses
// would come at all of them.
const ModeSNeighbour* garbled_sender_of(const Plot& plot, const TrackTable& table,
                                        const Context& context) {
  constexpr std::size_t kMostOfFragment = 8;

  if (plot.trust == Trust::kCertain || plot.hearings.size() > kMostOfFragment ||
      is_emergency(plot.code)) {
    return nullptr;
  }
  const Eigen::Vector3f ground_m = ground_below(plot.position());
  const ModeSNeighbour* sender = nullptr;
  table.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour, std::uint32_t /*row*/) {
    sender = sender == nullptr && is_garbled_copy(plot, neighbour, context) ? &neighbour : sender;
  });
  return sender != nullptr && !has_rival(plot, ground_m, table) ? sender : nullptr;
}

}  // namespace

PlainSender plain_sender_of(const Plot& plot, const TrackTable& table, const Context& context) {
  const Eigen::Vector3f ground_m = ground_below(plot.position());
  const ModeSNeighbour* sender = nullptr;
  int count = 0;
  table.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour, std::uint32_t /*row*/) {
    if (may_have_sent(plot, neighbour) && is_at_its_place(plot, neighbour)) {
      sender = &neighbour;
      ++count;
    }
  });
  if (count == 0) {
    return {garbled_sender_of(plot, table, context), false};
  }
  if (count != 1 || sender->is_faint(plot.time) || has_rival(plot, ground_m, table)) {
    return {};
  }
  return {sender, sender->last.velocity_ecef_m_per_s.has_value()};
}

}  // namespace wam::engine
