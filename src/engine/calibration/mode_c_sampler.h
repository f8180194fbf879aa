// Lets Mode C replies test the sites and tie the islands, while no Mode S aircraft does.
//
// A reply does not say whether its code is an altitude. But a radar asks for the squawk in the same
// pass, and that comes from the same place. If it cannot be an altitude, the other code is one
// (journal/mode-c-evidence.md). A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/mode_ac_offsets.h"
#include "engine/calibration/reply_sampler.h"

namespace wam::engine {

class NetworkFit;
struct Records;

class ModeCSampler {
 public:
  // Any Mode A/C reception of a network that is sampled in full.
  void hear(const Reception& reception, const ClockTable& table, NetworkTime now);
  // `samples` are of Mode S, by frame and then by time.
  void yield_to(std::span<const ReplySample> samples, NetworkTime now);

  // The replies that the prompt links have delivered, each under a frame key of its own.
  [[nodiscard]] std::vector<ReplySample> take(const ModeAcOffsets& offsets, Duration link_delay,
                                              NetworkTime now);

  // Until Mode S replies have come, stamps are taken on trust. Call this whenever a fit may be new.
  // If it may have mistaken their offsets for faults, the trust ends and every station is tested
  // anew.
  void check_trust(const NetworkFit& fit, Records& records, WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.waiting_, self.habits_, self.given_until_, self.mode_s_at_, self.trust_);
  }

 private:
  enum class Trust : std::uint8_t {
    kUnused,
    kUsed,    // The fit has had replies of stations whose offsets are unknown, and no others.
    kEnding,  // It has just had Mode S replies too.
    kEnded,   // Only stations whose offsets have been measured count.
  };

  struct Habit {
    NetworkTime heard;
    std::uint8_t passes = 0;
  };

  [[nodiscard]] bool is_needed(NetworkTime now) const;
  // `code` could be one, and has come from the same place as `other`.
  [[nodiscard]] bool is_altitude(Code code, Code other, NetworkTime heard);

  std::vector<ReplySample> waiting_;  // Each has its code for a frame key.
  std::map<Code, Habit> habits_;      // Of squawks, and of altitudes that may be squawks.
  NetworkTime given_until_;
  std::optional<NetworkTime> mode_s_at_;  // Or else when it began to listen.
  Trust trust_ = Trust::kUnused;
};

}  // namespace wam::engine
