// The stations that one aircraft's replies are looked for at, and how often each hears them. A
// plain value that serial.h can encode.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <span>
#include <tuple>

#include "engine/calibration/sites.h"
#include "engine/mode_ac/grouping/plotting.h"

namespace wam::engine {

class DetectionRates {
 public:
  // Terrain and fading let a station that is so far down the list hear better than the nearest, and
  // one that stands apart from the rest is worth the most.
  static constexpr std::size_t kMost = 32;

  struct Rate {
    StationId station = 0;
    float share = 0;  // Of the recent plots, those that it heard.
  };

  void on_reply(const Group& group, const Sites& sites);

  // Adds that part of the shares of another aircraft.
  void take_after(const DetectionRates& other, float part);

  // A station that garbles every reply is in no lane's plot, so those nearest to `position` are
  // added, in the free places and in place of farther ones that hear nothing.
  void try_others(const Ecef& position, std::span<const StationIndex> stations, const Sites& sites);

  [[nodiscard]] std::span<const Rate> all() const { return {rates_.data(), rates_.size()}; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.rates_, self.plots_);
  }

 private:
  [[nodiscard]] bool has(StationId station) const;
  void add(Rate rate);

  boost::container::static_vector<Rate, kMost> rates_;
  std::uint8_t plots_ = 0;  // Stops rising at a small limit.
};

}  // namespace wam::engine
