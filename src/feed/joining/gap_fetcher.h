// Fetches what one centre published in the gaps of a file, whenever that centre can be reached.
#pragma once

#include "feed/joining/centre_bundle.h"
#include "feed/joining/gaps.h"
#include "feed/outlet.h"

namespace wam::feed::joining {

// One for each file. They are run as outlets are. `bundle` must outlive them.
[[nodiscard]] std::vector<std::unique_ptr<Outlet>> make_gap_fetchers(const LiveFeedOptions& options,
                                                                     CentreIndex centre,
                                                                     const CentreBundle& bundle);

}  // namespace wam::feed::joining
