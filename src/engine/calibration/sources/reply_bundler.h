// Gathers sampled receptions into replies without any clock: by their bits, and the tick they came
// in.
#pragma once

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <tuple>
#include <vector>

#include "engine/calibration/health/hand_overs.h"
#include "engine/calibration/sites.h"

namespace wam::engine {

struct Stamp {
  std::uint32_t station = 0;  // A StationIndex, or in a region the place of a member.
  HandOver hand_over;

  [[nodiscard]] StationTime arrival() const { return hand_over.heard; }
};

struct Bundle {
  Frame frame;
  WallTime came;
  std::vector<Stamp> stamps;
  bool is_repeated = false;  // So a station that missed the first may have stamped the next.
};

class ReplyBundler {
 public:
  // `reception` is a Mode S one with an altitude. An edit of the network needs a new bundler.
  void hear(const Reception& reception, const Sites& sites, WallTime now);
  // The bundles that are complete, oldest first, but for those that were repeated too soon for
  // any clock to tell the transmissions apart.
  [[nodiscard]] std::vector<Bundle> take(WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.open_, self.held_);
  }

 private:
  struct Open {
    Bundle bundle;
    bool is_muddled = false;
    std::bitset<256> hearers;  // By the low bits of their index. It spares most searches.
  };

  struct Hash {
    std::size_t operator()(const Frame& frame) const;
  };

  std::deque<Open> open_;                                       // Oldest first.
  std::vector<std::uint16_t> held_;                             // By station.
  boost::unordered_flat_map<Frame, std::size_t, Hash> places_;  // In `open_`. Made anew when empty.
};

}  // namespace wam::engine
