// Which stations have been shown to stamp Mode A/C at the same point: those of one *make*.
//
// Stations that are off together can fit a wrong place with the rest, though each alone would stand
// out. So two count as alike only once replies have ruled out every split of its stations into an
// earlier and a later part that would put them on different sides. The gate on risk is given the
// likeliest splits of a fix, each as far as the plots from all places have left it open.
#pragma once

#include <boost/container/flat_map.hpp>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/fit/doubts.h"
#include "engine/mode_ac/stamp_residuals.h"

namespace wam::engine {

// Adds a threat of the Mode A/C stamps, with a row of zeros for each of `stations`.
Threat& add_stamp_threat(std::span<const StationId> stations, std::size_t blamed, double chance,
                         Exposure& exposure);

// A plain value that serial.h can encode.
class Makes {
 public:
  using Stations = std::span<const StationId>;

  [[nodiscard]] bool are_alike(Stations stations) const;

  // `stations` are in the same order whenever they are the same.
  void learn(Stations stations, const StampResiduals& residuals, const Plot& plot);
  // Those stations have turned out not to be all alike, nor then may any others of their makes be.
  void dissolve(Stations stations);

  // Of the stations nearby, those that have been seen to be off.
  enum class Off : std::uint8_t { kNone, kFew, kSeveral };

  // `exposure` has a row for each of `stations`.
  void add_threats(Stations stations, const StampResiduals& residuals, Off off,
                   Exposure& exposure) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.makes_, self.last_make_, self.trials_);
  }

 private:
  using Make = std::uint32_t;
  static constexpr Make kUnknown = 0;
  using Parts = std::vector<StationMask>;

  // The last few plots from one place, by one set of stations that are not known to be alike.
  struct Trial {
    std::vector<StationId> stations;
    Eigen::Vector3f place_ecef_m = Eigen::Vector3f::Zero();
    StampEvidence evidence;
  };

  [[nodiscard]] Make make_of(StationId station) const;
  [[nodiscard]] Parts parts_of(Stations stations, StationMask used) const;
  [[nodiscard]] Trial& trial_of(Stations stations, const Plot& plot);
  [[nodiscard]] std::vector<const Trial*> trials_of_splits(Stations stations,
                                                           std::span<const Make> makes) const;
  [[nodiscard]] StampEvidence evidence_on(Stations stations) const;
  [[nodiscard]] int tests_of(Stations stations, const StampResiduals& residuals) const;
  void join(StationId one, StationId other);

  boost::container::flat_map<StationId, Make> makes_;
  Make last_make_ = kUnknown;
  std::vector<Trial> trials_;  // The one that last had a plot is last.
};

}  // namespace wam::engine
