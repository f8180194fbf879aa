// An aircraft with its transponder: when it replies, and what it says.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sim/traffic/dispatcher.h"
#include "sim/traffic/interrogations.h"
#include "sim/traffic/mode_s_transponder.h"
#include "sim/traffic/reply.h"

namespace wam::sim {

class Aircraft {
 public:
  // `generation` counts the earlier holders of the slot.
  Aircraft(const World& world, Dispatcher& dispatcher, std::uint32_t slot, std::uint32_t generation,
           double now_s);

  // Flies one slice and appends the replies that it triggers, in order. The last may be sent a few
  // milliseconds after the slice.
  void fly(double start_s, std::vector<Reply>& replies);
  [[nodiscard]] bool gone() const { return sortie_.flight.finished(); }

 private:
  void fit_mode_s(bool gillham, bool adsb, double now_s);
  [[nodiscard]] Code draw_squawk();
  void gather_prompts(double start_s);
  [[nodiscard]] Claims claims_at(double time_s, std::int32_t pressure_alt_ft);
  void mislead_adsb(double time_s, const Point& point, Claims& claims) const;
  [[nodiscard]] Reply reply_to(const Prompt& prompt, double start_s);

  const World* world_;
  std::uint32_t number_;
  Random random_;
  Sortie sortie_;
  Quirks quirks_;
  Interrogations interrogations_;

  std::optional<ModeSTransponder> mode_s_;
  Callsign callsign_{};
  Code squawk_ = 0;
  double altimeter_error_m_ = 0;
  double satellite_height_error_m_ = 0;

  double born_s_;
  double busy_until_s_;
  double next_squawk_s_ = kForever;
  double alert_until_s_ = 0;
  double next_mode_s_s_ = kForever;
  std::vector<Prompt> prompts_;
};

}  // namespace wam::sim
