// Makes the tiny world's tiles as dear as a corridor's.
#pragma once

#include "world.h"

namespace wam::simulation {

// A step takes 10 ms, but `in_a_burst` in three ticks running of every 67.
void crowd_the_tiles(World& world, Duration in_a_burst = 70ms);

}  // namespace wam::simulation
