// Times the stations that are declared `gnss` or `free`, where no beacon does. In a network with
// none of those it does nothing.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/sources/gnss_watch.h"
#include "engine/calibration/sources/stitching.h"
#include "engine/for_each.h"

namespace wam::engine {

class OtherSources {
 public:
  // After each edit of the network, and after loading.
  void adopt(const Sites& surveyed, bool edited, Records& records);

  // For a sampled Mode S reception, or kLostLock.
  void hear(const Reception& reception, const Sites& sites, WallTime now);
  // Measures the clocks by the replies that are complete.
  void study(Records& records, const ClockTable& table, Air air, WallTime now,
             const ForEach& for_each);

  // The fit goes by these clocks, which a fault may have misled. This takes back what it has just
  // put in force, where their own test of the site does not agree.
  void check_corrections(Records& records) const;

  // Call these before and after the beacons' adjustment. The second is as stitch().
  void remember(const Records& records);
  [[nodiscard]] std::vector<Island> join(std::vector<Island> by_beacons, Records& records,
                                         const Sites& sites, WallTime tick_time, NetworkTime now,
                                         const ForEach& for_each);

  [[nodiscard]] const std::shared_ptr<const ClockErrors>& errors() const { return errors_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.bundler_, self.regions_, self.watch_, self.errors_, self.newer_faults_);
  }

 private:
  [[nodiscard]] std::vector<std::vector<const Bundle*>> by_region(
      std::span<const Bundle> bundles) const;
  void publish(ClockErrors errors);

  ReplyBundler bundler_;
  std::vector<ClockRegion> regions_;
  GnssWatch watch_;
  std::shared_ptr<const ClockErrors> errors_ = std::make_shared<const ClockErrors>();
  // By region. They hold for clocks that the next stitching will be the first to read.
  std::map<std::size_t, std::shared_ptr<const OpenFaults>> newer_faults_;

  std::vector<Seats> seats_;  // By station. They follow from the network.
  std::vector<std::optional<AdjustedClock>> previous_;
};

}  // namespace wam::engine
