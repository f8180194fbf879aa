// Whether the places of a track's passes lie on one aircraft's flight. An aircraft keeps its rate
// of turn, or goes from one rate to another. A track that crosses to a neighbour bends one way and
// then as far the other. Only places count: under a slow radar the filter's velocity rings for many
// passes after either (journal/bugs/hopping-ids.md).
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "engine/mode_ac/tracking/crossing.h"

namespace wam::engine {

// Where several radars pass, a track is seldom unheard for so long.
constexpr Duration kSlowRadarTurn = 3500ms;

// A plain value that serial.h can encode.
class Trail {
 public:
  // For each reply, by rising time. False if the passes before it were not one aircraft's.
  [[nodiscard]] bool follow(const StraightFlight& place, double sigma_m);
  void set_company(bool has_company) { has_company_ = has_company; }  // Of like aircraft.

  // Whether the last reply came from a place that the earlier ones did not lead to.
  [[nodiscard]] bool is_in_doubt() const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.corner_, self.leg_, self.last_, self.was_silent_, self.sigma_m_,
                    self.has_company_, self.steady_, self.unsteady_);
  }

 private:
  // The acceleration from one leg to the next.
  struct Bend {
    Eigen::Vector2f m_per_s2 = Eigen::Vector2f::Zero();  // Forward and to the left.
    float lever_s2 = 0;  // Times a change of that, gives the leap that would explain the change.

    [[nodiscard]] float leap_m(const Eigen::Vector2f& from_m_per_s2) const {
      return lever_s2 * (m_per_s2 - from_m_per_s2).norm();
    }
  };

  [[nodiscard]] float tolerance_m() const;
  [[nodiscard]] Bend last_bend() const;
  [[nodiscard]] bool is_foreseen(const Bend& bend) const;
  [[nodiscard]] bool is_one_manoeuvre(const Bend& end) const;
  [[nodiscard]] bool turn_corner();

  StraightFlight corner_;  // Where the present leg began, with the mean velocity of the one before.
  Duration leg_{};         // The length of that one. Zero for the run that began the track.
  StraightFlight last_;
  bool was_silent_ = false;  // In the present leg.
  float sigma_m_ = 0;
  bool has_company_ = false;
  std::optional<Bend> steady_;  // The last that was foreseen.
  std::vector<Bend> unsteady_;  // Those since.
};

}  // namespace wam::engine
