// The questions that grouping asks of many receptions or sources at a time, in the widest registers
// that this processor has. Each answer rests on one row alone, so the width changes none.
#pragma once

#include <Eigen/Core>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "engine/mode_ac/grouping/flight.h"
#include "engine/prefetch.h"

namespace wam::engine {

// A scan may read so many rows past the last, and write so many past its answer.
constexpr std::size_t kWidestScan = 16;

// Receptions by code and time, and where their stations stand. A row's number is its *place*.
struct Columns {
  // The station of a reception that is taken is moved here, where nothing fits it.
  static constexpr float kTakenM = 1e9F;

  std::vector<std::uint32_t> at_ns;  // Only differences count.
  std::vector<float> x_m;
  std::vector<float> y_m;
  std::vector<float> z_m;
  std::vector<std::uint32_t> station;  // Its StationIndex.

  void resize(std::size_t rows);  // With room for a scan past them.

  [[nodiscard]] bool is_free(std::size_t place) const { return x_m[place] < kTakenM; }
  [[nodiscard]] std::int32_t ns_after(std::uint32_t ns, std::size_t place) const {
    return static_cast<std::int32_t>(at_ns[place] - ns);
  }
};

// Some places that follow each other.
struct Stretch {
  std::uint32_t first = 0;
  std::uint32_t end = 0;

  [[nodiscard]] std::uint32_t size() const { return end - first; }
};

[[nodiscard]] std::size_t list_free(const Columns& columns, Stretch places, std::uint32_t* found);

// A scan lists the places of one code that pass, among those up to a reply's flight after some
// time. `found` has room for every row, and the overrun.
struct Scanned {
  std::uint32_t found = 0;
  std::uint32_t end = 0;  // The first place that came too late.
};

// Where and when a reply may have been sent.
struct Sending {
  std::uint32_t at_ns = 0;
  Eigen::Vector3f place_m = Eigen::Vector3f::Zero();
  float slowness = 1;
  float tolerance_m = 0;  // How far an arrival may be from what this predicts.
};
[[nodiscard]] Scanned list_fitting(const Columns& columns, Stretch places, const Sending& sending,
                                   std::uint32_t* found);

// Takes them instead, and returns how many.
std::uint32_t take_fitting(Columns& columns, Stretch places, const Sending& sending);

// How many receptions agree with a Sending. Each count includes the one before.
struct Turnout {
  static constexpr float kExactM = 30;
  static constexpr float kNearM = 3000;

  std::uint32_t exact = 0;
  std::uint32_t fitting = 0;
  std::uint32_t near = 0;
  std::uint32_t scanned = 0;
};
[[nodiscard]] Turnout tally_of(const Columns& columns, Stretch places, const Sending& sending,
                               std::int32_t within_ns);

// Counts the free receptions at the station of each of `group` that are within
// that time of it. `group` is by rising time.
[[nodiscard]] std::uint32_t count_close(const Columns& columns, Stretch places,
                                        std::span<const std::uint32_t> group,
                                        std::int32_t within_ns);

// Those that light could have reached from wherever it reached `seed`, up to so far from it.
[[nodiscard]] Scanned list_company(const Columns& columns, Stretch places, std::uint32_t seed,
                                   float farthest_m, std::uint32_t* found);

// Different stations, by StationIndex.
using Ears = std::array<std::uint16_t, 4>;
constexpr Ears kNoEars{UINT16_MAX, UINT16_MAX, UINT16_MAX, UINT16_MAX};

// The Ears of some rows. Those after a list's last have kNoEars.
struct alignas(kCacheLineBytes) EarBlock {
  static constexpr std::size_t kRows = 16;

  std::array<std::array<std::uint16_t, kRows>, kNoEars.size()> by_ear;

  EarBlock() { std::memset(&by_ear, UINT8_MAX, sizeof by_ear); }
};
[[nodiscard]] Ears ears_of(std::span<const EarBlock> blocks, std::size_t row);
void set_ears(std::span<EarBlock> blocks, std::size_t row, const Ears& ears);

// Ends at the first free place that three more follow, and whose station is among `ears`. Lists the
// rows of those.
[[nodiscard]] Scanned next_at_an_ear(const Columns& columns, Stretch places,
                                     std::span<const EarBlock> ears, std::uint32_t* found);
// How many rows have `fewest` or more of the stations of `group`.
[[nodiscard]] std::size_t count_with_ears(const Columns& columns,
                                          std::span<const std::uint32_t> group,
                                          std::span<const EarBlock> ears, int fewest);

// A rough place, which comes round again every 2,000 km: ten bits for each axis, of which one is
// spare.
using Cell = std::uint32_t;
constexpr int kCellBits = 10;
constexpr Cell kNearSteps = 3;
constexpr float kNearCellM = 12'000;
[[nodiscard]] Cell cell_of(const Eigen::Vector3f& place_m);
// Lists the rows of all within kNearCellM of `cell`, and a few more. The overrun must be readable.
[[nodiscard]] std::size_t list_near(std::span<const Cell> cells, Cell cell, std::uint32_t* found);

// For each of `keys`, how many others are greater. The overrun must be readable.
void rank(std::span<const std::int32_t> keys, std::int32_t* greater);
// Leaves those of `places` that have the `count` greatest of `keys`, in order. No two keys are
// equal.
[[nodiscard]] std::size_t keep_greatest(std::span<const std::int32_t> keys, std::size_t count,
                                        std::uint32_t* places);

}  // namespace wam::engine
