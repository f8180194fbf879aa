// An aircraft can fly into an echo, or one can begin, among too few stations to tell whose it is.
// Its replies may then misfit for a while, but sooner or later a wrong place or height takes the
// echo up, and the fixes bear each other out. The one sure sign is the first: against the track's
// course, one station's arrivals step. This remembers that station until replies clear it. A plain
// value that serial.h can encode.
#pragma once

#include <Eigen/Core>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/estimation/course_watch.h"
#include "engine/solving/solver.h"

namespace wam::engine {

// A course, and how well its place is known.
struct Bearings {
  Course course;
  Eigen::Matrix2f level_m2 = Eigen::Matrix2f::Zero();
  float height_m2 = 0;
  bool had_altitude = true;  // Else it had none, or one that was not believed.
};

class EchoWatch {
 public:
  // Any reply that may be the aircraft's, whether or not it gives a fix. `stated` is the height by
  // its own altitude, and `corrected` is as in Witnesses. Its `own` fix only saves work.
  void on_reply(WallTime time, std::span<const Timing> timings, std::optional<Height> stated,
                std::uint32_t corrected, const Fix* own = nullptr);
  // The track has then taken its fix, which gives it `course`. Only one that `is_steady` can show
  // a step.
  void on_fix(const Fix& fix, std::span<const Timing> timings, const Course& course,
              bool is_steady);

  // Whether the track may have such an echo in it, and would then be far off.
  [[nodiscard]] bool in_doubt() const { return in_doubt_; }
  // Such a watch must outlive its track.
  [[nodiscard]] bool has_suspects(WallTime now) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.before_, self.suspects_, self.height_, self.height_at_, self.has_stepped_,
                    self.fixed_at_, self.gap_, self.in_doubt_);
  }

 private:
  struct Suspect {
    Eigen::Vector3f station_ecef_m;
    float late_m = 0;
    Bearings onset;  // The old course, from where the aircraft then was if this is true.
    WallTime until;
    std::uint8_t denials = 0;  // By the last replies.
    bool has_stayed = false;
  };

  // The track has come back from a silence far off its course, and its fixes test little.
  struct Gap {
    Bearings before;
    std::optional<Course> after;  // By its first steady fix.
  };

  void bridge(const Fix& fix, std::span<const Timing> timings, WallTime time, bool is_steady);
  void suspect_any(const Bearings& from, WallTime time, std::span<const Timing> timings);
  void try_again(Suspect& suspect, WallTime time, std::span<const Timing> timings) const;
  // With the suspect's echo taken off, or else as they are.
  [[nodiscard]] std::optional<Fix> solved(std::span<const Timing> timings, const Suspect* suspect,
                                          std::optional<Height> height) const;
  [[nodiscard]] Height height_at(WallTime time) const;

  Bearings before_;                // The last that a sound fix kept to.
  std::vector<Suspect> suspects_;  // Of one onset. Those that are cleared stay until all are.
  Height height_;  // While there are any. The track's own may have followed the echo.
  WallTime height_at_;
  WallTime fixed_at_;
  std::optional<Gap> gap_;
  bool has_stepped_ = false;  // The last reply did not keep to `before_`.
  bool in_doubt_ = false;
};

}  // namespace wam::engine
