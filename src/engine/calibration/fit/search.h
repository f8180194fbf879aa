// Finds the likeliest story of a region, one fault at a time: detection, identification and
// adaptation, after Baarda and Teunissen. The last story is only where it starts.
#pragma once

#include <memory>

#include "engine/calibration/fit/weighing.h"

namespace wam::engine {

struct Conclusion {
  std::unique_ptr<Adjustment> adjustment;
  std::unique_ptr<Weighing> weighing;
};

// If a fault has lately begun or ended, it drops the replies from before. With `reconsidered`, it
// also searches afresh without that fault. `evidence` must outlive the result.
[[nodiscard]] Conclusion search(Evidence& evidence, const Story& story,
                                const std::optional<Fault>& reconsidered);

}  // namespace wam::engine
