// What a spool's centres will never get, for the next agent in case this one is killed. The counts
// are in the name of an empty file, since a rename is atomic and needs no room on a full disk.
// Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "station/segment_file.h"

namespace wam::station {

// Counts of receptions that a centre will never get.
struct Losses {
  std::uint64_t overflowed = 0;  // Dropped to stay within the bound.
  // Those that neither disk nor memory could keep. What a damaged part of a file held is estimated
  // from its size.
  std::uint64_t lost = 0;

  bool operator==(const Losses&) const = default;
};
using LossesByCentre = std::map<ClusterId, Losses>;

class LossNote {
 public:
  LossNote(recording::FileSystem& disk, const recording::Path& spool);

  // What an earlier agent left in any of them that can be read. Call it once, before keep().
  [[nodiscard]] LossesByCentre find(const std::vector<recording::Path>& folders);
  // In the first of `folders` that takes it, which is returned if it has changed.
  std::optional<recording::Path> keep(const LossesByCentre& losses,
                                      const std::vector<recording::Path>& folders);

 private:
  void move_to(const recording::Path& file);

  recording::FileSystem& disk_;
  std::string prefix_;                  // It names the spool, since several may share a refuge.
  std::vector<recording::Path> files_;  // After keep() there is one.
};

}  // namespace wam::station
