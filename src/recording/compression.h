// Zstandard, for what stays on disk for long.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "base/bytes.h"

namespace wam::recording {

// Either half of Zstandard takes half the time of both, and one of them gives nearly all the gain.
enum class Redundancy : bool { kRepeatedStretches, kCommonBytes };

[[nodiscard]] Bytes compress(ByteView bytes, Redundancy redundancy);
// The same for the pieces in a row, which are never joined in memory.
void compress_onto(Bytes& output, std::span<const ByteView> pieces, Redundancy redundancy);

// Safe on any bytes. Empty if they are malformed, or stand for more than `max_size`.
[[nodiscard]] std::optional<Bytes> expand(ByteView compressed, std::size_t max_size);

}  // namespace wam::recording
