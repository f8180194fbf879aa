// Judges a period of a recording, with no truth but what the aircraft sent and a flight check's
// log. Memory does not grow with the period. docs/assess.md defines every figure.
#pragma once

#include <functional>
#include <vector>

#include "assess/findings.h"
#include "assess/flight_log.h"
#include "assess/service_log.h"
#include "assess/volumes.h"
#include "recording/history/history.h"

namespace wam::assess {

struct Request {
  recording::TimeRange times;
  std::vector<Volume> volumes = default_volumes();
  FlightLog log;
  std::function<void(WallTime)> on_progress = [](WallTime) {};
};

struct Assessment {
  Span asked;
  Span period;  // The part of that from the recording's start to its end.
  std::vector<Volume> volumes;
  Network network;  // At the end.
  ServiceLog service;
  std::vector<StationRecord> stations;
  Findings findings;
  std::vector<Span> gaps;  // Of the recording, within the period.
};

// Throws Error, also if the recording has nothing of that time.
[[nodiscard]] Assessment assess(recording::History& history, const Request& request);

}  // namespace wam::assess
