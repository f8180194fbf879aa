// Whether aircraft bear out one station's calibration, and so whether reports may use it.
//
// Two things are watched, each by a cumulative-sum test on the sampled replies. If the other
// stations of a reply agree and this one is far off, it is the station. If they do not agree among
// themselves, it is the area. Neither test uses the noise that has been learned, which would grow
// to fit any error. While several aircraft are heard, it takes two to fail either.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <tuple>

#include "engine/calibration/errors/source.h"
#include "geo/time.h"

namespace wam::engine {

// Page's test, with hysteresis: it fails when over a third of the recent samples are bad.
struct Cusum {
  float sum = 0;
  bool failed = false;

  [[nodiscard]] bool is_raised() const { return sum > 0; }
  void count_against(float most);
  void count_for();
};

// Receivers stamp a different point of each, and may be right about one and wrong about another.
enum class FrameKind : std::uint8_t { kShort, kLong };
constexpr std::size_t kFrameKindCount = 2;

// What the beacons that a station hears say of each other. One that has fallen silent says nothing.
enum class Beacons : std::uint8_t { kUnknown, kAgree, kDisagree };

// What aircraft in several places say of a beacon's hearers together, as cell_study.h finds it. Of
// a station's beacons, the last in this order counts.
enum class Standing : std::uint8_t { kUntested, kContradicted, kBorneOut };

struct Integrity {
  std::array<Cusum, kFrameKindCount> own;
  Cusum area;
  Standing standing = Standing::kUntested;
  // Its beacons contradict its survey. Aircraft that bear it out overrule them.
  bool contradicted = false;
  bool disputed = false;  // A beacon that it hears disagrees with the beacons around.
  // While its area has failed for that alone: when the beacons last did not agree.
  std::optional<WallTime> presumed_unsound_at;
  bool far_away = false;  // It has been found kilometres from its survey.
  bool faulty = false;
  bool restarted = false;  // Its area has just been, and is not yet sound again.
  std::uint8_t fits = 0;   // Up to a limit.

  // Each of these two has the time of its start, and the adverse replies since.
  struct Spell {
    WallTime since;
    std::uint16_t replies = 0;
  };
  std::optional<Spell> exclusion;
  std::optional<Spell> area_failure;

  // The aircraft that were last heard.
  struct Witnesses {
    SourceId last = 0;
    std::optional<WallTime> last_at;
    std::optional<WallTime> other_at;  // When one that is not `last` was.
    bool repeating = false;            // `last` had just had its say, and there is another to ask.
  };
  Witnesses witnesses;

  // For each reply, before what it shows.
  void note_witness(SourceId source, WallTime now);
  void note_fit(FrameKind kind, WallTime now);
  void note_outlier(FrameKind kind, WallTime now);
  // For a reply whose other stations agree, or do not.
  void note_explained();
  void note_unexplained(WallTime now);
  // It has been given a new bias or place, so the replies so far prove no fault.
  void note_correction();
  // The dispute of its beacons is explained, and its clock put right.
  void note_settled();
  void note_restart(WallTime now);
  // At each update of the clocks.
  void note_place(bool is_contradicted, bool is_far_away, WallTime now);
  // Likewise. A new dispute fails the area's test: its clocks may be microseconds off with nothing
  // else to show it, so reports wait until aircraft have borne them out, or the beacons agree
  // again.
  void note_beacons(Beacons beacons, WallTime now);

  // It takes no part in reports, in tying beacons together, or in what is learned of others.
  [[nodiscard]] bool is_excluded() const { return exclusion.has_value(); }
  // In an area that has restarted, the bridges between beacons may be what is wrong.
  [[nodiscard]] bool may_bridge() const { return !exclusion && !restarted; }
  [[nodiscard]] bool bars_reports() const {
    return exclusion || area_failure || standing == Standing::kContradicted;
  }
  // Whether a recent reply has told against it or its area.
  [[nodiscard]] bool is_suspect() const;
  // It has stayed excluded for longer than finding a new bias takes.
  [[nodiscard]] bool is_faulty() const { return faulty; }
  // Its area has stayed unsound for longer than correcting its biases takes.
  [[nodiscard]] bool wants_restart(WallTime now) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.own, self.area, self.standing, self.contradicted, self.disputed,
                    self.presumed_unsound_at, self.far_away, self.faulty, self.restarted, self.fits,
                    self.exclusion, self.area_failure, self.witnesses);
  }

 private:
  [[nodiscard]] bool needs_second_witness(const Cusum& test) const;
  void conclude(WallTime now);
};

}  // namespace wam::engine
