// Holds the reports that replay computes against those that were stored when they were published.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>

#include "recording/history/history.h"

namespace wam::recording {

class StoredCheck {
 public:
  // It reads only the stored reports, so it may run beside other users of `history`.
  explicit StoredCheck(const History& history) : history_(history) {}

  void check(const engine::Publication& computed);  // For ticks that rise.

  // A sentence, if any tick has differed.
  [[nodiscard]] std::optional<std::string> difference() const;

 private:
  const History& history_;
  std::deque<engine::Publication> stored_;
  TickNumber read_through_ = 0;
  std::uint64_t compared_ = 0;
  std::uint64_t differing_ = 0;
  engine::Tick first_differing_;
};

}  // namespace wam::recording
