// From what three nodes used in a trial to the machines that a centre needs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace wam::sizing {

// Of three nodes together, with their etcd members.
struct Use {
  double cores = 0;
  double station_cores = 0;  // Of those.
  double memory_bytes = 0;
};

struct Trial {
  Use idle;
  Use loaded;
  double receptions_per_s = 0;
};

struct Machine {
  double cores = 0;
  double memory_bytes = 0;
};

struct Estimate {
  // The fewest of which the rest are at most kFullest used with one lost. None if more would not
  // help; the other figures are then those of three.
  std::optional<std::size_t> machines;
  double cores = 0;                 // That all use together, with none lost.
  double share_with_one_lost = 0;   // Of each one's CPU.
  double memory_bytes_of_each = 0;  // At most.
};

constexpr double kFullest = 0.7;  // As for the alert.

[[nodiscard]] Estimate estimate(const Trial& trial, double receptions_per_s,
                                const Machine& machine);

// What each of that many nodes should have, by a trial on one server, for want of one here.
[[nodiscard]] double usual_cores_of_each(std::size_t nodes, double receptions_per_s);

}  // namespace wam::sizing
