// Predicts, from the network description alone, how well an aircraft at one place can be located,
// and how likely each single loss is to leave it unseen. docs/coverage.md gives the model.
// Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "engine/coverage/landscape.h"
#include "geo/geodesy.h"
#include "geo/network.h"

namespace wam::engine {

struct HearingModel {
  // How many of the stations in sight hear one reply.
  std::size_t stations_hearing = 8;
  // One standard deviation at each station: 21 ns of noise, 10 of its clock's filter, and the 15 of
  // a beacon's path, which only spare stations can take out.
  double timing_sigma_ns = 28;
  // Of the paths near the horizon, those that hills or buildings block. An assumption.
  double obstructed_share = 0.15;
  const Terrain* terrain = nullptr;
};

struct Prediction {
  double chance = 0;   // That there is a position here.
  double error_m = 0;  // 95% of the fixes from single replies are this close, horizontally.
  std::size_t stations_in_sight = 0;  // Those that a beacon can calibrate.
  // If there is a position, the chance that there would be none without this one.
  std::map<StationId, double> station_risks;
  std::map<Address, double> beacon_risks;
};

class CoveragePredictor {
 public:
  // `down` are stations that are part of the network and cannot be used at present.
  CoveragePredictor(const Network& network, const HearingModel& model,
                    std::span<const StationId> down = {});

  // Empty if there would more likely than not be no position within the promised 150 m.
  [[nodiscard]] std::optional<Prediction> at(const Geodetic& aircraft) const;

  // No station is in sight of an aircraft at this height that is further from it.
  [[nodiscard]] double reach_m(double height_m) const;

 private:
  struct Antenna {
    StationId id = 0;
    Ecef position;
    double height_m = 0;
    std::size_t place = 0;  // The same for stations that count as one site.
    bool down = false;
  };
  struct Sight {
    double range_m = 0;
    std::size_t station = 0;
    double slope = 0;             // Of the aircraft, as the station sees it.
    Eigen::Matrix4d information;  // What its arrival time adds to a fix.
  };
  using Sights = std::vector<const Sight*>;
  struct Outlook {
    std::optional<double> error_m;  // Empty if there is no position.
    std::vector<Loss> blinding;
  };

  [[nodiscard]] std::vector<Sight> within_horizon(const Geodetic& aircraft) const;
  void leave_out_those_down(Sights& sights) const;
  [[nodiscard]] std::optional<double> error_on_island(const Sights& sights, const Islands& islands,
                                                      std::size_t island,
                                                      std::optional<Loss> loss) const;
  [[nodiscard]] std::optional<double> error_m(const Sights& sights, const Islands& islands,
                                              std::optional<Loss> loss = {}) const;
  [[nodiscard]] std::vector<Loss> blinding_losses(const Sights& sights,
                                                  const Islands& islands) const;
  [[nodiscard]] static bool stay_tied(const Sights& sights, const Islands& islands);
  [[nodiscard]] Outlook outlook(const Sights& sights, const Islands& islands) const;

  HearingModel model_;
  std::vector<Antenna> antennas_;
  std::vector<Address> beacons_;
  std::vector<Viewshed> viewsheds_;  // Empty with no terrain.
  std::vector<Landscape> landscapes_;
};

}  // namespace wam::engine
