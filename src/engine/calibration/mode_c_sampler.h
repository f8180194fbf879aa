// Lets Mode A/C replies test the sites and tie the islands, while few Mode S aircraft do.
//
// A reply does not say whether its code is an altitude. But a radar asks for the squawk in the same
// pass, and that comes from the same place. If it cannot be an altitude, the other code is one.
// Other replies count by their timing alone (journal/mode-c-evidence.md). Stamps are left as they
// came, since the fit weighs their offsets. A plain value that serial.h can encode.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "engine/calibration/reply_sampler.h"

namespace wam::engine {

class ModeCSampler {
 public:
  // So many test the sites well enough by themselves.
  static constexpr std::size_t kEnoughModeS = 4;

  void hear(const Reception& reception, const ClockTable& table, NetworkTime now);
  // Call this before each take(). `samples` are of Mode S, by frame and then by time.
  void yield_to(std::span<const ReplySample> samples, NetworkTime now);

  // The replies that the prompt links have delivered, each under a frame key of its own.
  [[nodiscard]] std::vector<ReplySample> take(Duration link_delay, NetworkTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.waiting_, self.habits_, self.given_until_, self.began_, self.mode_s_,
                    self.is_needed_);
  }

 private:
  struct Habit {
    NetworkTime heard;
    std::uint8_t passes = 0;
  };
  struct Witness {
    std::uint16_t aircraft = 0;  // Data parity alters the first eight bits of an address.
    NetworkTime heard;
  };

  // `code` could be one, and has come from the same place as `other`.
  [[nodiscard]] bool is_altitude(Code code, Code other, NetworkTime heard);

  std::vector<ReplySample> waiting_;  // Each has its code for a frame key.
  std::map<Code, Habit> habits_;      // Of squawks, and of altitudes that may be squawks.
  NetworkTime given_until_;
  std::optional<NetworkTime> began_;            // To listen.
  std::array<Witness, kEnoughModeS> mode_s_{};  // The last that were heard.
  bool is_needed_ = false;
};

}  // namespace wam::engine
