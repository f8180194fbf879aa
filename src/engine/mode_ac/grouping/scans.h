// The questions that grouping asks of many receptions or sources at a time, in the widest registers
// that this processor has. Each answer rests on one row alone, so the width changes none.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/calibration/station_rows.h"
#include "engine/mode_ac/grouping/flight.h"
#include "engine/mode_ac/grouping/waiting.h"

namespace wam::engine {

// A scan may read so many rows past the last, and write so many past its answer.
constexpr std::size_t kWidestScan = 16;
constexpr std::size_t kScanOverrun = 5 * kWidestScan;

// From the top: a code, 32 bits of time, and a row.
using SortKey = std::uint64_t;
constexpr int kRowBits = 20;

struct Ages {
  std::uint32_t oldest_ns = 0;
  std::uint32_t early_ns = 0;  // These two are ends, counted from the first.
  std::uint32_t latest_ns = 0;
};
// Moves the early ones of `all` to `early`, and gives each a key. Drops those outside `ages`.
void take_earliest(WaitingColumns& all, Ages ages, WaitingColumns& early, SortKey* keys);

// Receptions by rising time, and where their stations stand. A row's number is its *place*.
struct Columns {
  // A taken reception's station is moved here, where nothing that is asked for fits it.
  static constexpr float kOutInSpaceM = 1e9F;

  std::vector<std::uint32_t> at_ns;  // Only differences count, so they may wrap round.
  std::vector<float> x_m;
  std::vector<float> y_m;
  std::vector<float> z_m;

  void make_room(std::size_t rows);
  void set(std::size_t place, std::uint32_t ns, const PlaceRow& station) {
    at_ns[place] = ns;
    x_m[place] = station.x_m;
    y_m[place] = station.y_m;
    z_m[place] = station.z_m;
  }
  // Call once they are all set. Only next_opening() needs the whole overrun.
  void close(std::size_t rows, std::size_t overrun = kWidestScan) {
    std::fill_n(&at_ns[rows], overrun, at_ns[rows - 1] + 4 * kLongestFlight.count());
    std::fill_n(&x_m[rows], overrun, kOutInSpaceM);
  }

  void take(std::size_t place) { x_m[place] = kOutInSpaceM; }
  [[nodiscard]] bool is_free(std::size_t place) const { return x_m[place] != kOutInSpaceM; }
  [[nodiscard]] std::int32_t ns_after(std::uint32_t ns, std::size_t place) const {
    return static_cast<std::int32_t>(at_ns[place] - ns);
  }
};

// A scan lists, from `first` on, the places that pass among those up to a reply's flight after some
// time. `found` has room for every row, and the overrun.
struct Scanned {
  std::uint32_t found = 0;
  std::uint32_t end = 0;  // The first place that came too late.
};

// Where and when a reply may have been sent.
struct Sending {
  std::uint32_t at_ns = 0;
  float x_m = 0;
  float y_m = 0;
  float z_m = 0;
  float slowness = 1;
  float tolerance_m = 0;
};
[[nodiscard]] Scanned list_fitting(const Columns& columns, std::uint32_t first,
                                   const Sending& sending, std::uint32_t* found);

// Those that light could have reached from wherever it reached `seed`.
[[nodiscard]] Scanned list_company(const Columns& columns, std::uint32_t first, std::uint32_t seed,
                                   std::uint32_t* found);

// The next free reception that is closely followed by `others` or more that can be of its reply.
struct Opening {
  std::uint32_t seed = 0;    // `end` if there is none.
  std::uint64_t others = 0;  // Bit 0 is for the place after it.
};
[[nodiscard]] Opening next_opening(const Columns& columns, std::uint32_t first, std::uint32_t end,
                                   std::uint32_t others);

// A rough place, which comes round again every 2,000 km: ten bits for each axis, of which one is
// spare.
using Cell = std::uint32_t;
constexpr int kCellBits = 10;
constexpr Cell kNearSteps = 3;
constexpr float kNearCellM = 12'000;
[[nodiscard]] Cell cell_of(float x_m, float y_m, float z_m);
// Lists the rows of all within kNearCellM of `cell`, and a few more. The overrun must be readable.
[[nodiscard]] std::size_t list_near(std::span<const Cell> cells, Cell cell, std::uint32_t* found);

// Leaves those of `places` that have the `count` greatest of `keys`, in order. No two keys are
// equal.
[[nodiscard]] std::size_t keep_greatest(std::span<const std::int32_t> keys, std::size_t count,
                                        std::uint32_t* places);

}  // namespace wam::engine
