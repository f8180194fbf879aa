// The sanitizers make a seed 40 times as dear, so a search for a rare one is left to the release.
#pragma once

namespace wam::simulation {

#ifdef __SANITIZE_ADDRESS__
inline constexpr bool kSeeksRareSeeds = false;
#else
inline constexpr bool kSeeksRareSeeds = true;
#endif

}  // namespace wam::simulation
