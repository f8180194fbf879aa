// Which of a track's codes the other replies from its place bear out. Close aircraft answer the
// same interrogations and garble each other alike at pass after pass, so a code is no likelier true
// for repeating. But each now and then answers alone, with a part of the sum. That reply fits the
// track badly, and often goes to another or to none, so those count too. A plain value that
// serial.h can encode.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <tuple>

#include "engine/mode_ac/degarbling/code_reading.h"

namespace wam::engine {

// The likeliest codes of a track.
struct OwnCodes {
  std::optional<Code> squawk;
  std::optional<Code> altitude;
};

// Garbling only adds pulses.
[[nodiscard]] constexpr bool is_part_of(Code whole, Code part) {
  return part != 0 && part != whole && holds(whole, part);
}

// A clean reply that a track was not given, from so near on the level that it and the track's own
// would merge at the stations.
struct Aside {
  static constexpr double kMergingM = 150;  // A pulse is 135 m long.
  // A station that hears a reply faintly may miss a pulse, but seldom the same one so often.
  static constexpr std::uint8_t kTellingStations = 3;

  Code code = 0;
  std::size_t stations = 0;   // That read it so.
  bool at_its_place = false;  // The track might pass to the sender.
  bool is_fragment = false;   // As in CodeReading.
  bool has_a_target = false;  // Another aircraft, which is shown, was given it.
};

class Corroboration {
 public:
  // `stands_alone` if this reading is proof enough.
  void note(const CodeReading& reading, WallTime time, bool stands_alone, const OwnCodes& own);
  void note(const Aside& reply, WallTime time, const OwnCodes& own);
  // Each station times whichever of two merged replies reaches it first, so no one place fits.
  void note_fit(double chi_square, int spare, WallTime time);
  void note_misfit(WallTime time);
  // Of each of its own replies.
  void note_pulses(std::span<const Code> receptions, WallTime time, const OwnCodes& own);
  // Of its squawk, that a track which is merged into it has heard.
  void take_parts(const Corroboration& other, WallTime now, const OwnCodes& own);
  void note_merged_level(Code altitude, WallTime now, const OwnCodes& own);  // That track's.

  // Whether the track's own replies do, and a station has read just that code from `since` on.
  [[nodiscard]] bool bears_out(Code squawk, WallTime since) const;
  // Whether it may be a neighbour's, or the sum of two.
  [[nodiscard]] bool has_rival(Code squawk, WallTime now) const;
  [[nodiscard]] bool has_rival_level(const OwnCodes& own, WallTime now) const;
  // An emergency code that has come alone from its place in this pass. Or one that did lately, if
  // this pass's replies are its sum with a wingman's squawk.
  [[nodiscard]] std::optional<Code> emergency(WallTime now, const OwnCodes& own) const;
  // Whether a reply with `code` is a wingman's alone, and so places the wingman and not the sender
  // of that emergency.
  [[nodiscard]] bool is_wingmans(Code code, WallTime now, const OwnCodes& own) const;
  [[nodiscard]] WallTime emergency_at() const { return emergency_at_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.read_, self.strangers_, self.census_, self.chi_square_, self.spare_,
                    self.misfits_until_, self.level_doubted_until_, self.level_, self.emergency_,
                    self.emergency_at_);
  }

 private:
  struct Read {
    Code code = 0;
    WallTime time;           // When a station last read it with no other pulse.
    WallTime doubted_until;  // Since a part of it came after the whole, as no new squawk does.
    WallTime clean;          // When all of five or more last did.
    WallTime clean_again;    // And when they last had under two radars.
    float receptions = 0;    // That have, each fading with its age, as of `time`.
    bool stood_alone = false;
    bool two_radars = false;
    bool disputed = false;  // Some of its pulses have been read without the rest.
    WallTime since;         // When it was first read, after a minute or more without it.

    [[nodiscard]] double receptions_at(WallTime now) const;
  };
  struct Stranger {
    Code code = 0;
    std::uint8_t receptions = 0;  // Up to the number that is needed.
    WallTime time;
    WallTime at_its_place;
    WallTime since;  // As for a Read.
    bool has_a_target = false;
  };

  // Of the receptions of one squawk, each fading with its age.
  struct Census {
    Code squawk = 0;
    WallTime time;
    float receptions = 0;
    std::array<float, 12> lacking{};  // By pulse.
  };

  // The last altitude that was read cleanly.
  struct Level {
    std::int32_t feet = 0;
    WallTime time;
    WallTime since;
    std::int8_t way = 0;         // Steps above the one before, or 0 after a leap.
    bool within_a_pass = false;  // Of that one.
  };

  // Whether the codes show a second aircraft at its place.
  [[nodiscard]] bool has_wingman(Code squawk, WallTime now) const;
  // Of a fragment, whose code has lately had so many `receptions`.
  [[nodiscard]] bool is_garbled_copy(Code code, double receptions, WallTime now) const;
  [[nodiscard]] bool needs_the_emergency(Code sum, WallTime now) const;
  // Whether most of its Mode A replies are the emergency's sum with a wingman's squawk.
  [[nodiscard]] bool lives_on_its_sum(WallTime now, const OwnCodes& own) const;
  [[nodiscard]] bool is_sum_of_lone_squawks(Code code, WallTime now) const;
  void note_clean(const CodeReading& reading, WallTime time, const OwnCodes& own, Read& read);
  void note_emergency(Code code, std::size_t stations, WallTime time);
  void note_step(std::int32_t feet, WallTime time);
  [[nodiscard]] bool has_doubtful_pulse(Code squawk, WallTime now) const;
  void note_level(Code code, bool at_its_place, WallTime time, const OwnCodes& own);

  std::array<Read, 6> read_{};
  std::array<Stranger, 6> strangers_{};
  Census census_;
  float chi_square_ = 0;  // These two are sums over its last twenty fixes or so.
  float spare_ = 0;
  WallTime misfits_until_;
  WallTime level_doubted_until_;
  Level level_;
  Code emergency_ = 0;
  WallTime emergency_at_;
};

}  // namespace wam::engine
