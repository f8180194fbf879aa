// The first receptions of a reply that many stations heard, which are enough to place it.
//
// They come from the nearest stations, close together in time, so they are seldom mixed with
// another reply's. No choices among them are tried, and nothing need be known of the sender. That
// costs a tenth of a blind search, and fails at once where one is needed.
#pragma once

#include <array>
#include <optional>

#include "engine/mode_ac/grouping/burst.h"
#include "engine/solving/quad.h"

namespace wam::engine {

class FirstArrivals {
 public:
  static constexpr std::size_t kOthers = 2 * kQuadWidth;

  // Times are counted from `seed`. Its site must outlive this.
  FirstArrivals(const Site& seed, Air air) : seed_(seed), air_(air) {}

  // By rising time, and from the seed's station. One that stands beside the last adds nothing.
  void offer(const Eigen::Vector3f& offset_m, float later_m) {
    constexpr float kLeastApartM = 4000;  // An airfield.
    x_m_[count_] = offset_m.x();
    y_m_[count_] = offset_m.y();
    z_m_[count_] = offset_m.z();
    later_m_[count_] = later_m;
    if ((offset_m - last_m_).squaredNorm() > kLeastApartM * kLeastApartM) {
      last_m_ = offset_m;
      ++count_;
    }
  }
  // Offer until it is, and only then ask for more.
  [[nodiscard]] bool is_full() const { return count_ == kOthers; }

  // Empty unless all fit one place.
  [[nodiscard]] std::optional<Guess> place() const;
  [[nodiscard]] bool fit(const Guess& guess) const;

 private:
  using Row = std::array<float, kOthers>;

  const Site& seed_;
  Air air_;
  std::size_t count_ = 0;
  Eigen::Vector3f last_m_ = Eigen::Vector3f::Zero();
  Row x_m_{};
  Row y_m_{};
  Row z_m_{};
  Row later_m_{};
};

}  // namespace wam::engine
