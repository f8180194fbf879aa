// The catalogue of faults. Each strikes at once and mends itself later.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "outsiders.h"
#include "world.h"

namespace wam::simulation {

// One fault's time and place.
struct Strike {
  World& world;
  Outsiders& outsiders;
  Machine& victim;
  Machine& other;  // The same machine only in a cluster of one.
  Duration length;
  Duration& all_mended;  // The time by which every fault so far has been undone.

  // Both count as part of the fault.
  void after(Duration delay, Action action) const;
  void mend(Action action) const { after(length, std::move(action)); }

  // Strikes with another fault of the catalogue, as part of this one.
  void also(std::string_view fault, Machine& machine, Duration its_length) const;

  [[nodiscard]] Chance& chance() const { return world.timeline.chance; }
};

enum class Reach : std::uint8_t {
  kOneMachine,  // Must be invisible to a consumer.
  kWider,       // May hold up reports, and must break no other promise.
};

struct Fault {
  std::string_view name;
  void (*strike)(const Strike&) = nullptr;
  Reach reach = Reach::kOneMachine;
  std::size_t least_nodes = 1;
  bool loses_a_disk = false;
  bool only_alone = false;  // The promises do not cover it together with another.
};

void retire(const Strike& s);  // The victim, with no node added in its place.

[[nodiscard]] std::span<const Fault> operator_faults();
[[nodiscard]] std::span<const Fault> voter_faults();
[[nodiscard]] std::span<const Fault> disk_faults();
[[nodiscard]] std::span<const Fault> catalogue();  // Those too.

}  // namespace wam::simulation
