// The steps that every Mode A/C reception takes, from a lane's input to its place in the columns.
// They use the widest registers, and write past their answers as the scans do.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/calibration/station_rows.h"
#include "engine/mode_ac/grouping/scans.h"
#include "engine/mode_ac/grouping/waiting.h"

namespace wam::engine {

// Appends to `waiting`, which has room, those that `rows` calibrate to under `span_ns` after
// `oldest`. Lists the others by their numbers, and returns how many they are.
[[nodiscard]] std::size_t calibrate_by_rows(std::span<const ModeAcReception> receptions,
                                            std::span<const ClockRow> rows, NetworkTime oldest,
                                            std::uint32_t span_ns, WaitingColumns& waiting,
                                            std::uint32_t* others);

// From the top: a zero, a code, 32 bits of time, and a row.
using SortKey = std::uint64_t;
constexpr int kRowBits = 19;
[[nodiscard]] constexpr SortKey key_of(Code code, std::uint32_t ns, std::uint32_t row) {
  return (SortKey{code} << 32 | ns) << kRowBits | row;
}

struct Ages {
  std::uint32_t oldest_ns = 0;
  std::uint32_t early_ns = 0;  // These two are ends, counted from the first.
  std::uint32_t latest_ns = 0;
};
// Moves the early ones of `all` to `early`, and gives each a key. Drops those outside `ages`.
void take_earliest(WaitingColumns& all, Ages ages, WaitingColumns& early, SortKey* keys);

// Fills in the columns from `keys`, which are by place, and `tags`, which are by their rows.
void fill(Columns& columns, Stretch places, const SortKey* keys, const std::uint32_t* tags,
          const PlaceRow* stations);

// Lists the places after the first that come too soon after the one before to be sure that they are
// another reception, or too late to be of its reply.
struct Gaps {
  std::size_t short_count = 0;
  std::size_t long_count = 0;
};
[[nodiscard]] Gaps list_gaps(const SortKey* keys, Stretch places, std::uint32_t* short_ones,
                             std::uint32_t* long_ones);

}  // namespace wam::engine
