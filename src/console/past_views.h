// What the recording lacks of each second of the last minutes. Not thread-safe.
#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "console/aircraft_table.h"

namespace wam::console {

struct PastView {
  WallTime time;
  std::uint64_t revision = 0;                         // Of the network description.
  std::string overview;                               // With no aircraft.
  std::optional<std::vector<Unreported>> unreported;  // None if the node had just begun to watch.
};

class PastViews {
 public:
  [[nodiscard]] bool is_due(WallTime time) const;
  void add(const PastView& view);
  // The one that was current then.
  [[nodiscard]] std::optional<PastView> at(WallTime time) const;

 private:
  std::map<WallTime, Bytes> views_;  // Compressed.
  std::size_t bytes_ = 0;
};

}  // namespace wam::console
