#pragma once

#include "geo/durations.h"

namespace wam::net {
using wam::duration_text;
using wam::kDurationRule;
using wam::parse_duration;
using wam::round_duration;
}  // namespace wam::net
