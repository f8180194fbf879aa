// What has gone wrong lately, with its start and end, as far as this node has seen since it began.
// Not thread-safe.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "protocol/operator_protocol.h"

namespace wam::console {

struct Event {
  std::string key;  // The same for as long as it lasts, though its text may change.
  std::string text;
  WallTime from;
  WallTime seen;  // The last sign of it.
  bool goes_on = true;
};

class EventLog {
 public:
  static constexpr std::size_t kMostEnded = 50;

  // The verdict's reasons, interference, and what nodes are short of.
  void on_status(const cluster::NodeStatus& status);
  [[nodiscard]] const std::deque<Event>& events() const { return events_; }  // The newest first.

 private:
  void note(Event event);

  std::deque<Event> events_;
};

}  // namespace wam::console
