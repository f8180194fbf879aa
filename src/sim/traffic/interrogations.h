// The pulses of the rotating radars around one transponder.
#pragma once

#include <cstdint>
#include <vector>

#include "sim/traffic/flight.h"
#include "sim/world/world.h"

namespace wam::sim {

enum class Trigger : std::uint8_t { kModeA, kModeC, kAllCall, kOtherModeS };

// A reply that is to be sent.
struct Prompt {
  double sent_s = 0;
  Trigger trigger = Trigger::kOtherModeS;
  std::uint8_t interrogator = 0;
};

class Interrogations {
 public:
  // `world` must outlive it.
  Interrogations(const World& world, bool mode_s, bool under_one_radar = false)
      : world_(&world), mode_s_(mode_s), under_one_radar_(under_one_radar) {}

  // Call both for each slice, in this order, with `flight` at that slice.
  void look_for_radars(double start_s, const Flight& flight, Random& random);
  // Appends the replies to the slice's pulses, in no order.
  void answer(double start_s, const Flight& flight, Random& random, std::vector<Prompt>& prompts);

 private:
  // A radar in range, and the next pass of its beam.
  struct Sweep {
    const Radar* radar = nullptr;
    double centre_s = 0;
    double half_dwell_s = 0;
  };

  void aim(Sweep& sweep, double after_s, const Flight& flight, Random& random) const;
  void answer(const Sweep& sweep, double start_s, const Flight& flight, Random& random,
              std::vector<Prompt>& prompts) const;

  const World* world_;
  bool mode_s_;
  bool under_one_radar_;  // Only every second pass of the nearest reaches it.
  double next_search_s_ = 0;
  std::vector<Sweep> sweeps_;
};

}  // namespace wam::sim
