// Where an aircraft is, when any of its receptions may be a neighbour's: a few weighted Kalman
// filters, each for one account of the recent past (a Gaussian sum). A plain value that serial.h
// can encode.
//
// A cluster of stations gives little more than a bearing, and the range then hangs on one station
// outside it. One filter that takes a wrong reception there is sure of a wrong range, and refuses
// the right ones. Here the account without that reception lives on until later replies decide.
#pragma once

#include <tuple>
#include <vector>

#include "engine/estimation/kinematics.h"
#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/degarbling/agreement.h"

namespace wam::engine {

class Belief {
 public:
  struct Account {
    double weight = 1;
    Kinematics motion;
  };

  Belief() = default;  // Only to be loaded into.
  Belief(WallTime time, Ecef origin, const Kinematics& motion);
  Belief(const TrackFilter& filter, std::optional<Height> height);

  // Of a reply that is later than the last. Returns the odds that it is this aircraft's.
  double update(WallTime time, const Cues& cues);
  void on_altitude(Height height);  // As of the last reply.

  // These two take all accounts as one.
  void aim(Quest& quest, WallTime middle) const;
  void copy_to(TrackFilter& filter) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.time_, self.pass_began_, self.origin_, self.accounts_, self.overall_);
  }

 private:
  void advance(double seconds, bool new_pass);
  void sum_up();

  WallTime time_;
  WallTime pass_began_;
  Ecef origin_ = Ecef::Zero();
  std::vector<Account> accounts_;
  Kinematics overall_;  // Its position is the origin.
};

}  // namespace wam::engine
