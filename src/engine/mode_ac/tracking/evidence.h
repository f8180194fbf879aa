// How well a track's recent replies show that an aircraft is there: a running sum of the natural
// logarithms of their odds, which time wears down (Wald's sequential test, with a cap so that old
// merit cannot shield a track that has strayed). A plain value that serial.h can encode.
#pragma once

#include <cstddef>
#include <cstdint>
#include <tuple>

#include "geo/time.h"

namespace wam::engine {

class Evidence {
 public:
  void on_reply(WallTime time, double odds, std::size_t stations);

  // Enough to become a target, enough to go on being reported, and too little to be looked for.
  [[nodiscard]] bool convinces(bool has_two_codes) const;
  [[nodiscard]] bool holds() const;
  [[nodiscard]] bool is_gone(WallTime now) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.pass_began_, self.before_pass_, self.of_pass_, self.broad_at_,
                    self.broad_passes_);
  }

 private:
  [[nodiscard]] double at(WallTime time) const;

  WallTime pass_began_;
  float before_pass_ = 0;
  float of_pass_ = 0;  // From its best reply.
  WallTime broad_at_;
  std::uint8_t broad_passes_ = 0;
};

}  // namespace wam::engine
