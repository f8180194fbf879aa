// A place that one Mode A/C code has lately come from. It has no identity and is never reported: it
// only predicts which receptions belong together, so a wrong one costs time and nothing else.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/mode_ac/grouping/burst.h"
#include "engine/mode_ac/grouping/plotting.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// Names stations by their places in one network description. A plain value that serial.h can
// encode.
class Source {
 public:
  // One turn of an approach radar. Each step of a climb leaves a source behind for this long.
  static constexpr Duration kLasts = 7s;
  static constexpr std::size_t kMostEars = 8;
  static constexpr std::size_t kFewestAgreeing = 3;
  // A vaguer source gathers other aircraft's receptions, and the solves that then fail are dear.
  // The blind search finds its replies for less.
  static constexpr double kWidestToleranceM = 600;

  // `group` is the reply behind `fix`, the nearest station first.
  void update(NetworkTime time, const Fix& fix, const Group& group);

  [[nodiscard]] Duration age() const { return time_ - began_; }
  [[nodiscard]] NetworkTime time() const { return time_; }
  [[nodiscard]] Ecef position_at(NetworkTime time) const;
  [[nodiscard]] double tolerance_m(NetworkTime time) const;
  [[nodiscard]] Height height(NetworkTime time) const;

  [[nodiscard]] const Eigen::Vector3f& last_position_m() const { return position_m_; }
  [[nodiscard]] std::span<const StationIndex> ears() const { return {ears_.data(), ears_.size()}; }

  // Receptions at three or more of those stations that imply one send time.
  struct Sign {
    double support = 0;       // Up to one for each station.
    std::uint32_t place = 0;  // Of the most central, in the burst.
    Source* source = nullptr;
  };
  // Returns how many receptions its ears have in the burst, of which none is taken yet.
  std::size_t find_signs(const Burst& burst, std::vector<Sign>& signs);

  // Supposes that `heard` is of this source.
  [[nodiscard]] Guess guess(const Heard& heard, Air air) const;

  // Replies before this time add nothing that a report needs.
  [[nodiscard]] NetworkTime served_until() const { return served_until_; }
  void serve_until(NetworkTime time) { served_until_ = time; }
  // In its first pass after a silence. It may then have come upon a neighbour with the same code,
  // and so may the aircraft's track, which needs the plots of both.
  [[nodiscard]] bool is_just_found(NetworkTime time) const;
  // Whether it is, and has gathered that neighbour's reply: so many of the receptions miss it.
  [[nodiscard]] bool is_beside(NetworkTime time, std::size_t missing, std::size_t gathered) const {
    return is_just_found(time) && 3 * missing > gathered;
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.ears_, self.began_, self.time_, self.found_, self.served_until_,
                    self.position_m_, self.velocity_m_per_s_, self.speed_sigma_m_per_s_,
                    self.sigma_m_, self.height_m_, self.height_sigma_m_);
  }

 private:
  boost::container::static_vector<StationIndex, kMostEars> ears_;  // Stations that heard it lately.
  NetworkTime began_;
  NetworkTime time_;
  NetworkTime found_;
  NetworkTime served_until_;
  Eigen::Vector3f position_m_ = Eigen::Vector3f::Zero();
  Eigen::Vector3f velocity_m_per_s_ = Eigen::Vector3f::Zero();  // Level.
  float speed_sigma_m_per_s_ = 150;
  float sigma_m_ = 0;
  float height_m_ = 0;
  float height_sigma_m_ = 0;
};

}  // namespace wam::engine
