// The registers that one address has sent since its last report. They are kept as heard, and only
// a report has them read. A plain value that serial.h can encode.
#pragma once

#include <array>
#include <tuple>

#include "engine/calibration/context.h"

namespace wam::engine {

class RegisterInbox {
 public:
  // Any long frame. It keeps DF20 and 21, and advisories in any format.
  void hear(const Context& context, const Reception& reception);
  // Hands them over to a report that is otherwise complete.
  void empty_into(Report& report);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.replies_, self.advisories_, self.taken_);
  }

 private:
  struct Reply {
    WallTime heard;           // Zero for none.
    StationId only_from = 0;  // Zero once a second station has heard the same bits.
    Frame frame;

    auto operator<=>(const Reply&) const = default;
  };

  void keep(const Context& context, const Reception& reception, std::span<Reply> among) const;

  std::array<Reply, 6> replies_;     // Enough for two radars' questions.
  std::array<Reply, 3> advisories_;  // To a radar, to the threat, and in ADS-B.
  WallTime taken_;                   // Of the newest that the last report took.
};

}  // namespace wam::engine
