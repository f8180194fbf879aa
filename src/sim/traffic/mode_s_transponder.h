// Chooses the Mode S frame that carries an aircraft's claims.
#pragma once

#include <cstdint>

#include "sim/traffic/quirks.h"

namespace wam::sim {

struct ModeSTransponder {
  Address address = 0;
  bool gillham = false;
  bool adsb = false;
  bool adsb_code = false;  // It broadcasts its squawk even when there is no emergency.
  bool registers = false;
  bool vehicle = false;
  // Any other kind is not a transponder at all, and sends nothing but ADS-B.
  Squitter squitter = Squitter::kTransponder;
  Point adsb_error_m = Point::Zero();
  double adsb_lag_s = 0;

  [[nodiscard]] bool answers() const { return squitter == Squitter::kTransponder; }
  // A squitter, or a reply to an interrogation that was addressed to it.
  [[nodiscard]] Frame next_frame(const Claims& claims, const Motion& motion, const Map& map,
                                 Random& random) const;

 private:
  [[nodiscard]] std::uint32_t altitude(std::optional<std::int32_t> altitude_ft) const;
  [[nodiscard]] std::uint64_t adsb_message(const Claims& claims, const Motion& motion,
                                           const Map& map, Random& random) const;
};

}  // namespace wam::sim
