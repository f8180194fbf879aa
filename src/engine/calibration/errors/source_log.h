// Tells which sampled replies are independent evidence.
//
// An aircraft repeats its errors: its altimeter's wherever it flies, and an echo for as long as it
// stays in one place. Counted as samples, one aircraft's replies would prove anything.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <tuple>

#include "engine/calibration/errors/sampled_reply.h"

namespace wam::engine {

enum class Novelty : std::uint8_t {
  kRepeat,    // It says again what the aircraft has just said.
  kReminder,  // The same, seconds later. It can bear a calibration out, but no more.
  kNewPlace,
};

// A plain value that serial.h can encode.
class SourceLog {
 public:
  // Needs no fix, so it also serves for replies that fit no place.
  [[nodiscard]] Novelty note(const SampledReply& reply, WallTime now);

  // What the reply's height is worth, as a share of all that one aircraft can tell in `memory`.
  [[nodiscard]] double note_height(const SampledReply& reply, WallTime now, Duration memory);

  void forget_the_departed(WallTime now);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.sources_, self.swept_at_);
  }

 private:
  struct Mark {
    StationIndex station = 0;
    float time_ns = 0;
  };
  struct Source {
    WallTime counted_at;
    std::array<Mark, kFewestArrivals> place{};  // The first arrivals of its last new place.
    WallTime height_at;
    float altitude_m = 0;
    float untold = 0;  // The share of what it can tell of heights that it has not told yet.
  };

  [[nodiscard]] static bool has_moved(const Source& source, const SampledReply& reply);

  std::map<SourceId, Source> sources_;
  WallTime swept_at_;
};

}  // namespace wam::engine
