#include "sim/traffic/mode_s_transponder.h"

#include <array>

#include "sim/traffic/registers.h"

namespace wam::sim {
namespace {

// Of its ADS-B messages. These give about one each 0.8 s and each 5 s, as DO-260B asks.
constexpr double kUrgentCodeShare = 0.5;
constexpr double kRoutineCodeShare = 0.09;

}  // namespace

std::uint32_t ModeSTransponder::altitude(std::optional<std::int32_t> altitude_ft) const {
  constexpr std::int32_t kHighestFineFt = 50'175;
  return altitude_ft ? altitude_field(*altitude_ft, gillham || *altitude_ft > kHighestFineFt) : 0;
}

Frame ModeSTransponder::next_frame(const Claims& claims, const Motion& motion, const Map& map,
                                   Random& random) const {
  if (!answers() || (adsb && random.chance(0.45))) {
    const bool landed = answers() && claims.status.on_ground;
    return extended_squitter(landed ? Squitter::kTransponderOnGround : squitter, address,
                             adsb_message(claims, motion, map, random));
  }
  constexpr std::array kFormats{0, 0, 0, 4, 4, 4, 5, 11, 11, 11, 20, 20, 21};
  int format = random.pick(kFormats);
  if (format == 11) {
    return all_call_reply(address, 0, claims.status);
  }
  const bool identity = format == 5 || format == 21;
  format -= identity && !claims.asked_for_code ? 1 : 0;
  const std::uint32_t field = identity && claims.asked_for_code ? identity_field(claims.squawk)
                                                                : altitude(claims.mode_s_ft);
  std::uint64_t message = callsign_message(claims.callsign);
  if (!random.chance(0.25)) {
    // Registers that are not modelled stand in as random bits after a set status bit.
    message = registers ? any_register(motion, map, random) : (random() >> 8 | 1ULL << 55);
  }
  return addressed_reply(format, address, field, message, claims.status);
}

std::uint64_t ModeSTransponder::adsb_message(const Claims& claims, const Motion& motion,
                                             const Map& map, Random& random) const {
  const bool urgent = is_emergency(claims.squawk);
  if ((urgent || adsb_code) && random.chance(urgent ? kUrgentCodeShare : kRoutineCodeShare)) {
    return code_message(claims.squawk);
  }
  const double choice = random.unit();
  if (choice < 0.08) {
    return vehicle ? vehicle_message(claims.callsign) : callsign_message(claims.callsign);
  }
  if (!claims.has_position) {
    return altitude_only_message(altitude(claims.adsb_ft));
  }
  const Point velocity = map.to_east_north(motion.velocity + claims.spoofed_m_per_s);
  if (choice < 0.54 && !claims.status.on_ground) {
    const double height_ft = claims.height_m / kMetresPerFoot;
    return velocity_message(
        velocity.x(), velocity.y(), motion.climb_m_per_s,
        claims.adsb_ft ? std::optional(height_ft - *claims.adsb_ft) : std::nullopt);
  }
  // Even an honest position is a little old by the time that it is sent.
  const Point claimed = motion.point - motion.velocity * (random.uniform(0, 0.2) + adsb_lag_s) +
                        adsb_error_m + claims.spoofed_m;
  const Geodetic position = map.place(claimed, 0).geodetic;
  const bool odd = random.chance(0.5);
  if (claims.status.on_ground) {
    return surface_message(position, velocity.x(), velocity.y(), odd);
  }
  return position_message(position, altitude(claims.adsb_ft), odd) |
         surveillance_status(claims.status, urgent);
}

}  // namespace wam::sim
