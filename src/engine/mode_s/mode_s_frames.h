// One tick's Mode S receptions in a lane, by frame. Some twenty stations hear each frame, and what
// is decided from its bits alone need be decided only once.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/lane_input.h"

namespace wam::engine {

// Its order is that of the receptions, however the input lists their frames. It keeps its memory.
class ModeSFrames {
 public:
  using Place = std::uint32_t;

  // `input` must last until the next call.
  void gather(const ModeSInput& input);

  // Each frame once, by its first reception.
  [[nodiscard]] std::span<const Place> all() const { return std::span(order_).first(count_); }
  [[nodiscard]] const Frame& operator[](Place place) const { return input_->frames[place]; }

  // Visits the frame's receptions for as long as that returns true. They have no time of delivery.
  void each_while(Place place, const auto& visit) const {
    const std::span<const ModeSInput::Copy> copies = input_->copies;
    Reception reception{.frame = (*this)[place]};
    for (std::size_t at = copies.size() + place; at != last_[place];) {
      at = next_[at];
      reception.arrival = copies[at].arrival;
      reception.station = copies[at].station;
      reception.signal_centi_dbfs = copies[at].signal_centi_dbfs;
      if (!visit(reception)) {
        return;
      }
    }
  }
  void each(Place place, const auto& visit) const {
    each_while(place, [&](const Reception& reception) {
      visit(reception);
      return true;
    });
  }
  [[nodiscard]] std::size_t receptions(Place place) const;

 private:
  void find_firsts();

  const ModeSInput* input_ = nullptr;
  std::vector<Place> slots_;  // A hash table of frames.
  std::vector<Place> first_;  // By frame: the first with the same bits.
  // Each frame's copies form a list. The heads of the lists come after the copies.
  std::vector<std::uint32_t> next_;
  std::vector<std::uint32_t> last_;  // By frame.
  std::vector<Place> order_;
  std::size_t count_ = 0;
};

}  // namespace wam::engine
