// How a node tells an operator that no other machine is needed for its share of the recording.
#pragma once

namespace wam::cluster {

// Among the counters: 1 once it has shown that it holds all its receptions and, if it votes, all
// reports. Otherwise 0.
constexpr const char* kShareIsWhole = "share_is_whole";

}  // namespace wam::cluster
