// Which aircraft a piece of evidence comes from.
#pragma once

#include <cstdint>

namespace wam::engine {

// The last 16 bits of its address: a reply with data parity alters the first eight. Two aircraft
// that share these count as one, which only slows the learning.
using SourceId = std::uint16_t;

}  // namespace wam::engine
