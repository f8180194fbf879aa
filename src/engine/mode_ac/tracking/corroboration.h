// Which of a track's codes rest on more than one radar's replies. At each pass of one radar the
// same neighbours answer at the same delays, and add the same pulses. Amid clutter many of those
// neighbours are unknown, so a code that only that radar brings is no likelier true for repeating.
// A plain value that serial.h can encode.
#pragma once

#include <array>
#include <optional>
#include <tuple>

#include "engine/mode_ac/degarbling/code_reading.h"

namespace wam::engine {

class Corroboration {
 public:
  // `stands_alone` if this reading is proof enough. `kept` is never forgotten for another code.
  void note(const CodeReading& reading, WallTime time, bool stands_alone, std::optional<Code> kept);

  [[nodiscard]] bool bears_out(Code code) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.read_);
  }

 private:
  struct Read {
    Code code = 0;
    WallTime time;           // When a station last read it with no other pulse.
    WallTime doubted_until;  // Since a part of it came after the whole, as no new squawk does.
    bool stood_alone = false;
    bool two_radars = false;
    bool disputed = false;  // Some of its pulses have been read without the rest.
  };
  std::array<Read, 6> read_{};
};

}  // namespace wam::engine
