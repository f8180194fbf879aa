// Gathers the sampled Mode S receptions into replies, once the prompt links have had time to
// deliver, and again whenever a slower link adds one that a report could still use.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/clock_table.h"
#include "engine/calibration/fit/fault.h"

namespace wam::engine {

struct ReplySample {
  std::uint32_t frame_key = 0;
  NetworkTime roughly;
  StationId station = 0;
  StationTime arrival;
  std::int16_t signal_centi_dbfs = 0;
  std::optional<std::int32_t> altitude_ft;  // Only a Mode A/C reply may lack one.
  SignalKind kind = SignalKind::kShort;
  Address aircraft = 0;
};

// The arrivals of one reply lie within this on one time scale (450 km), and within that on any.
constexpr Duration kReplySpread = 1500us;
constexpr Duration kReplySpreadOverIslands = 12ms;

// Calls `visit` on each run of `samples` that have one frame and span at most `spread`.
template <class Visit>
void each_reply(std::span<const ReplySample> samples, Duration spread, Visit visit) {
  for (auto first = samples.begin(); first != samples.end();) {
    const auto last = std::find_if(first, samples.end(), [&](const ReplySample& sample) {
      return sample.frame_key != first->frame_key || sample.roughly - first->roughly > spread;
    });
    visit(std::span(first, last));
    first = last;
  }
}

// Both are by frame and then by time.
struct SampledReplies {
  std::vector<ReplySample> first;  // Of replies that are handed over for the first time.
  std::vector<ReplySample> grown;  // All receptions of those that have gained some since.
};

class ReplySampler {
 public:
  void hear(const Reception& reception, const ClockTable& table, NetworkTime now);
  void wait_for(Duration link_delay) { wait_ = link_delay; }

  [[nodiscard]] SampledReplies take(NetworkTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.wait_, self.waiting_, self.taken_, self.levels_);
  }

 private:
  struct Level {
    std::int32_t ft = 0;
    NetworkTime heard;
    NetworkTime heard_short;
  };
  // The receptions that one call of take() was the first to hand over.
  struct Taken {
    NetworkTime at;
    std::shared_ptr<const std::vector<ReplySample>> samples;
  };

  [[nodiscard]] std::optional<std::int32_t> own_or_borrowed_ft(const Frame& frame, Address aircraft,
                                                               NetworkTime heard);
  // The receptions of that reply which have been handed over.
  [[nodiscard]] std::vector<ReplySample> taken_of(const ReplySample& of_reply) const;

  Duration wait_ = 140ms;  // For the prompt links.
  std::vector<ReplySample> waiting_;
  std::vector<Taken> taken_;
  std::map<Address, Level> levels_;
};

}  // namespace wam::engine
