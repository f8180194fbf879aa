// The first receptions of a reply that many stations heard, which are enough to place it.
//
// They come from the nearest stations, close together in time, so they are seldom mixed with
// another reply's. No choices among them are tried, and nothing need be known of the sender. That
// costs a tenth of a blind search, and fails at once where one is needed.
#pragma once

#include <array>
#include <span>

#include "engine/mode_ac/grouping/burst.h"

namespace wam::engine {

class FirstArrivals {
 public:
  static constexpr std::size_t kOthers = 8;

  // Times are counted from `seed`. Its site must outlive this.
  void start(const Site& seed) {
    seed_ = &seed;
    count_ = 0;
    last_m_.setZero();
  }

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

  // Several are placed side by side, for little more than the cost of one.
  static void place_all(std::span<FirstArrivals> all, Air air);
  // Null unless all fit one place.
  [[nodiscard]] const Guess* guess() const { return is_placed_ ? &guess_ : nullptr; }

  [[nodiscard]] bool fit(const Guess& guess, Air air) const;

 private:
  using Row = std::array<float, kOthers>;

  static void place(std::span<FirstArrivals> some, Air air);

  const Site* seed_ = nullptr;
  std::size_t count_ = 0;
  Eigen::Vector3f last_m_ = Eigen::Vector3f::Zero();
  Row x_m_{};
  Row y_m_{};
  Row z_m_{};
  Row later_m_{};
  bool is_placed_ = false;
  Guess guess_;
};

}  // namespace wam::engine
