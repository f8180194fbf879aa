// Lets a large network's traffic into a cold engine gradually. Lanes and tiles are
// several times as dear until the clocks have settled, and while every aircraft is new, in ticks
// that are cut before any lag shows. So the clocks get a head start, and the share then grows.
//
// The engine is cold at a start, when its stages are reset, and when stations return or an overload
// ends after it has long had little traffic. Stations that were served all along are not held back,
// which ration.h sees to. See journal/ramp.md.
#pragma once

#include <cstddef>

#include "cluster/ticks/news.h"
#include "recording/cut.h"

namespace wam::cluster {

// Whether `warmth` is recent enough to be carried on to that cut.
[[nodiscard]] bool reaches(const Warmth& warmth, const recording::Cut& cut);

// `stations` is how many are heard.
[[nodiscard]] Warmth warmth_after(const Warmth& before, const recording::Cut& cut,
                                  std::size_t stations);

// Makes the next cut put off at least what the engine is not ready for.
void ramp_up(const Warmth& before, recording::Cut& cut, std::size_t stations);

}  // namespace wam::cluster
