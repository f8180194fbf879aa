// The messages between nodes that name the results of fits. See fit_exchange.h.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "cluster/ids.h"

namespace wam::cluster {

// It is answered once the fit is made.
struct FetchFit {
  Digest name = 0;
  TickNumber tick = 0;  // One after which the fit was under way.
};
struct FitResult {
  Digest contents = 0;
  Digest blob = 0;  // Of those bytes compressed, which may differ with the library's version.
};
struct FitAnswer {
  Digest name = 0;
  std::optional<FitResult> result;  // None if the sender has not made it, and will not.
};

}  // namespace wam::cluster
