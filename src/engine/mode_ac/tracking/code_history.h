// Works out which of the codes heard from one Mode A/C aircraft is its squawk, and which its
// altitude. Every altitude is also a legal squawk, so the evidence is that a squawk is usually no
// legal altitude or not one at which the timing puts the aircraft, that it stays while an altitude
// moves in steps, and that there is one of each. A plain value that serial.h can encode.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <ranges>
#include <tuple>

#include "engine/mode_ac/degarbling/quest.h"
#include "engine/mode_ac/mode_ac_output.h"

namespace wam::engine {

// How surprising a plot's code is from a given aircraft, as -2 ln of the odds against the usual.
constexpr double kKnownCodeCost = 0;
constexpr double kFirstCodeCost = 5;   // Nothing of its kind has been heard from that aircraft yet.
constexpr double kOtherCodeCost = 16;  // A new squawk, or a garbled reply.

// The cost of a plot that is an altitude, from an aircraft that was at `was_ft` so long before.
[[nodiscard]] double climb_cost(const Plot& plot, std::int32_t was_ft, Duration before);

class CodeHistory {
 public:
  enum class Lesson : std::uint8_t {
    kNothing,
    kAltitude,      // altitude_ft() is as of this plot.
    kNewAltitude,   // The same, and what was taken for the altitude before was not.
    kLostAltitude,  // What was taken for the altitude was not, or has fallen silent.
  };

  // Why altitude_ft() is taken for the altitude.
  enum class Grounds : std::uint8_t {
    kTooWeak,
    kRivalled,     // Another code may as well be the altitude.
    kTimingAlone,  // It is the only code, and may be a squawk that reads as about the right height.
    kCodes,        // It has stepped, or another code is the squawk.
  };

  [[nodiscard]] double cost(const Plot& plot) const;

  // `height_is_sharp` says that the timing alone gives this aircraft's height to a few hundred
  // metres.
  Lesson on_plot(const Plot& plot, bool height_is_sharp);

  // For a reply whose receptions have only the pulses `common` in common. True if that carries on
  // an altitude which is known already.
  bool on_garbled_reply(WallTime time, Code common);

  // Empty while in doubt.
  [[nodiscard]] std::optional<Code> squawk(WallTime time) const;
  // The last heard.
  [[nodiscard]] std::optional<std::int32_t> altitude_ft() const {
    const Voice* voice = altitude_voice();
    return voice != nullptr ? gillham_altitude_ft(voice->code) : std::nullopt;
  }

  // The same, if it has been heard more than once, and lately.
  [[nodiscard]] std::optional<std::int32_t> sure_altitude_ft(WallTime time) const;

  // A report asks for more than tracking does, which can use a likely guess.
  [[nodiscard]] Grounds altitude_grounds() const;
  [[nodiscard]] std::optional<Code> unrivalled_squawk(WallTime time) const;

  [[nodiscard]] ExpectedCodes expected() const;
  // Whether both a squawk and an altitude have been heard again and again.
  [[nodiscard]] bool complete() const;
  [[nodiscard]] auto heard() const { return voices_ | std::views::transform(&Voice::code); }
  [[nodiscard]] WallTime first_heard(Code code) const;  // Zero if never.
  [[nodiscard]] WallTime last_heard(Code code) const;
  // Whether `code` was a neighbour's reply, taken by mistake: a much commoner squawk has been read
  // since, perhaps in `next`.
  [[nodiscard]] bool is_passing(Code code, const Plot& next) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.voices_);
  }

 private:
  // A code that keeps coming, or a run of altitudes.
  struct Voice {
    Code code = 0;
    Code code_before = 0;  // Its last step.
    WallTime first;
    WallTime last;
    WallTime stepped;
    WallTime last_read;      // By a lane, which was not looking for it.
    std::uint8_t count = 0;  // These three stop rising at a small limit.
    std::uint8_t steps = 0;
    std::uint8_t doubt = 0;  // That it is an altitude.
    bool is_altitude = false;
    bool leapt = false;  // Its last step may be garbling, and no later pass has borne it out.

    [[nodiscard]] bool may_be_altitude() const;
    [[nodiscard]] double step_cost(const Plot& plot) const;
    void step_to(Code next, WallTime time);
    [[nodiscard]] bool displaces(const Voice& altitude, bool may_be_squawk) const;
  };

  Voice& voice_of(const Plot& plot);
  Voice& add_voice(Code code);
  [[nodiscard]] bool may_be_garbled(const Voice& voice) const;
  [[nodiscard]] const Voice* altitude_voice() const;
  [[nodiscard]] bool has_plain_squawk(const Voice& altitude, int fewest_heard) const;
  [[nodiscard]] bool has_rival(const Voice& altitude) const;
  [[nodiscard]] const Voice* choose_altitude(bool height_is_sharp) const;

  boost::container::static_vector<Voice, 5> voices_;
};

}  // namespace wam::engine
