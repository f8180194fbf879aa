// Tests the calibration of each beacon's hearers against the aircraft that they hear.
//
// A few replies from different places are kept for each beacon, and every single fault is tried on
// them (cell_stories.h). If a likely story puts the aircraft well away from where the calibration
// in force does, the hearers give no reports, though it is not known which of them is wrong. Once
// all likely stories agree, the best replaces what the hearers have learned.
#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "engine/calibration/errors/cell_stories.h"
#include "engine/calibration/errors/sampled_reply.h"
#include "engine/calibration/records.h"

namespace wam::engine {

// A plain value that serial.h can encode. It names beacons and stations by index, so an edit of the
// network voids it.
class CellStudy {
 public:
  void add(const SampledReply& reply, const Records& records, WallTime now);

  // Once a second. Sets each station's `integrity.standing`, and returns whether it has corrected a
  // cell.
  [[nodiscard]] bool judge(Records& records, WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.cells_);
  }

 private:
  struct Cell {
    std::uint32_t generation = 0;    // Of the beacon's scale, which may be another sender's.
    std::vector<CellReply> replies;  // Oldest first.
    std::uint8_t news = 0;           // Replies since it was judged.
    std::uint8_t since_corrected = 0;
    Standing standing = Standing::kUntested;
  };

  Cell& cell_of(std::uint32_t beacon, const Records& records);
  void add_to(std::uint32_t beacon, const SampledReply& reply, const Records& records,
              WallTime now);
  void forget_the_outdated(Records& records, WallTime now);
  void tell_stations(Records& records, WallTime now) const;

  std::map<std::uint32_t, Cell> cells_;  // By beacon.
};

}  // namespace wam::engine
