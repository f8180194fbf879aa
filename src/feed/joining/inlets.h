// What makes the joined picture of a running feed: a thread that hears each centre, one that saves
// the track numbers, and those that fetch the gaps of its files.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "feed/joining/centre_bundle.h"
#include "feed/joining/picture.h"
#include "feed/joining/state_file.h"
#include "feed/outlet.h"

namespace wam::feed::joining {

class Inlets {
 public:
  // There are two `centres`. `options` must outlive this, and this all that it makes. Throws Error.
  Inlets(const std::vector<net::ClusterFile>& centres, const LiveFeedOptions& options);

  [[nodiscard]] MakeSupply supply();
  // Each is run as an outlet is.
  [[nodiscard]] std::vector<std::unique_ptr<Outlet>> tasks(CentreIndex centre);
  [[nodiscard]] std::unique_ptr<Outlet> saver();
  // A centre's tasks take up a change when they are next run.
  [[nodiscard]] CentreBundle& bundle(CentreIndex centre) { return bundles_[centre]; }
  void review() { picture_.review(); }

 private:
  const LiveFeedOptions& options_;
  std::array<CentreBundle, 2> bundles_;
  StateFile state_;
  std::optional<Handover> taken_over_;
  Handover heard_;  // Each centre's task sets its own as it ends, and the saver ends after them.
  Picture picture_;
};

}  // namespace wam::feed::joining
