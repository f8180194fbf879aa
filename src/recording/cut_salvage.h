// A lone node has no second copy of a cut, and cannot go on past a hole since its checkpoint. But
// the checksum is long enough to tell which bit has flipped, if it is only one.
#pragma once

#include <vector>

#include "recording/cut.h"
#include "recording/span_files.h"

namespace wam::recording {

// The cuts of the span's files that one flipped bit has made unreadable.
[[nodiscard]] std::vector<Cut> salvage_cuts(const SpanFiles& files, Span span);

}  // namespace wam::recording
