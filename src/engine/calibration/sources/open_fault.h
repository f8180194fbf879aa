// The faults that may have misled a region's clocks, and that the replies have not ruled out.
#pragma once

#include <Eigen/Core>
#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/fit/fault.h"
#include "engine/calibration/sources/fault_effects.h"

namespace wam::engine {

struct OpenFault {
  // Its value is mean_m + spread_m * z, for three independent standard normal z.
  struct Size {
    float chance = 0;
    Eigen::Vector3f mean_m = Eigen::Vector3f::Zero();
    Eigen::Matrix3f spread_m = Eigen::Matrix3f::Zero();
    std::uint32_t pairing = 0;  // With one, it is OpenFaults::seconds[pairing - 1].
  };
  // The same for a fault of one number, which most are.
  struct PlainSize {
    float chance = 0;
    float mean_m = 0;
    float sigma_m = 0;
  };
  // Another that is there as well. Its value goes by the same z.
  struct Second {
    Fault fault;
    Eigen::Vector3f mean_m;
    Eigen::Matrix3f spread_m;
  };

  Fault fault;
  std::uint32_t first_size = 0;
  std::uint16_t size_count = 0;
  std::uint16_t column = 0;  // The first of its numbers.
  float largest_m = 0;       // Of their means plus their spreads.
  bool is_likely = false;    // In some size.
};

// How much of a fault the clocks allow for, and how much the arrivals do.
struct Allowance {
  Eigen::Vector3d allowed_m = Eigen::Vector3d::Zero();
  Eigen::Vector3d moved_m = Eigen::Vector3d::Zero();
};

// Immutable once it is listed, and shared by the ticks until the next list.
struct OpenFaults {
  std::vector<OpenFault> faults;  // Rising.
  std::vector<OpenFault::PlainSize> plain_sizes;
  std::vector<OpenFault::Size> sizes;
  std::vector<OpenFault::Second> seconds;
  // These three give places in `faults`.
  std::vector<std::pair<std::uint16_t, Allowance>> allowances;
  std::vector<std::uint16_t> likely;
  std::vector<std::uint16_t> gross;  // It may well be too large for the slopes to hold.

  // By column, of which there are a multiple of kSideBySide.
  std::vector<std::uint16_t> owners;  // Places in `faults`.
  AlignedFloats largest_m;            // Times the root of the owner's count of numbers.
  // A row of columns for each of the weather's terms, and then for each member's clock: the error,
  // or by how much it makes arrivals late, for each metre.
  AlignedFloats effects;

  [[nodiscard]] const float* weather_row(int term) const {
    return &effects[term * largest_m.size()];
  }
  [[nodiscard]] const float* clock_row(std::size_t member) const {
    return &effects[(JointFilter::kWeatherTerms + member) * largest_m.size()];
  }
  [[nodiscard]] static Eigen::RowVector3f slopes_in(const float* row, const OpenFault& open) {
    row += open.column;
    return open.fault.dimensions() == 3 ? Eigen::RowVector3f(row[0], row[1], row[2])
                                        : Eigen::RowVector3f(row[0], 0, 0);
  }

  // Null if it is not open.
  [[nodiscard]] const OpenFault* find(const Fault& fault) const {
    const auto found = std::ranges::lower_bound(faults, fault, {}, &OpenFault::fault);
    return found != faults.end() && found->fault == fault ? &*found : nullptr;
  }

  void each_size(const OpenFault& open, const auto& visit) const {
    for (std::uint32_t i = open.first_size; i < open.first_size + open.size_count; ++i) {
      if (open.fault.dimensions() == 3) {
        visit(sizes[i]);
      } else {
        const auto [chance, mean_m, sigma_m] = plain_sizes[i];
        visit(OpenFault::Size{chance, {mean_m, 0, 0}, Eigen::Vector3f(sigma_m, 0, 0).asDiagonal()});
      }
    }
  }
};

}  // namespace wam::engine
