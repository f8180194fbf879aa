// What the plots of a Mode A/C track have shown of it: whether it is still on its aircraft, and
// whether that aircraft is no other target's. It is reported only while both hold. A plain value
// that serial.h can encode.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/report.h"
#include "geo/time.h"

namespace wam::engine {

// Whether some other aircraft could have sent a plot. Later ones outweigh earlier ones.
enum class Origin : std::uint8_t {
  kUnrivalled,  // No other is near.
  kOwn,         // None of those near could have.
  kUnclear,
  kMixed,     // Most of its receptions could be theirs.
  kShared,    // One in the same place could have sent all of it.
  kBorrowed,  // One that has the better right to a target could have sent all of it.
};

// A Mode S aircraft that the track, as a whole, may be of.
struct Suspect {
  Target target;
  bool sure = false;  // It is sharply placed, and its squawk is the track's.
};

// What one plot says of the track that takes it.
struct Testimony {
  // The odds, before it is looked at, that taking it leads the track astray. Positive.
  double risk = 1e-6;
  double support = 1;  // How much likelier it is from the track's aircraft than by accident.
  Origin origin = Origin::kUnrivalled;
  std::optional<Suspect> suspect;  // Empty unless there is just one.
};

class Standing {
 public:
  void weigh(WallTime time, const Testimony& testimony);

  [[nodiscard]] bool on_its_aircraft() const;
  // Its plots have shown an aircraft that no other target has, and it has not been lost since.
  [[nodiscard]] bool distinct() const { return distinct_; }
  [[nodiscard]] bool reportable() const;
  [[nodiscard]] bool discredited() const;
  // It may have passed to another aircraft, and must prove itself like a new track.
  void start_again();
  void forgive() { credit_ = -1; }
  // The Mode S aircraft whose Mode A/C replies it follows.
  [[nodiscard]] const std::optional<Target>& shadowed() const { return shadowed_; }
  // Its last plot may hold receptions of a neighbour.
  [[nodiscard]] bool contested() const { return origin_ >= Origin::kUnclear; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.pass_, self.astray_odds_, self.pass_odds_, self.pass_risk_, self.credit_,
                    self.pass_credited_, self.distinct_, self.origin_, self.shadowed_,
                    self.suspected_until_, self.was_alone_, self.pass_debited_);
  }

 private:
  void weigh_place(const Testimony& testimony, bool new_pass);
  void weigh_origin(Origin origin);

  WallTime pass_;  // When the radar's beam last came to it.
  float astray_odds_ = 0;
  float pass_odds_ = 0;  // The same before this pass, with its risk.
  float pass_risk_ = 0;
  float credit_ = 0;  // Passes that were its own, less those that were not.
  std::optional<Target> shadowed_;
  bool pass_credited_ = false;
  bool pass_debited_ = false;
  bool distinct_ = false;
  bool was_alone_ = false;               // Since it was last not distinct.
  WallTime suspected_until_;             // Unless a plot is clearly its own before then.
  Origin origin_ = Origin::kUnrivalled;  // Of its last plot.
};

}  // namespace wam::engine
