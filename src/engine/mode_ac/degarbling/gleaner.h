// Gathers what the lanes leave: keeps the pool, shares it out among the tracks, and finds new
// aircraft in it. Those are candidates, which claim their replies like targets but are in nobody's
// sky. Call each step once a tick, in the order below. A plain value that serial.h can encode.
#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "engine/lane_output.h"
#include "engine/mode_ac/degarbling/claims.h"
#include "engine/mode_ac/initiation/scouting.h"

namespace wam::engine {

class Gleaner {
 public:
  // Amid garbling a lane's plot may hold a neighbour's reception and lacks the garbled ones, so its
  // receptions go into the pool too.
  void take_in(std::span<const Leftover> leftovers, std::span<const Plot* const> plots,
               const Context& context);

  [[nodiscard]] std::vector<Claim> claim(Sky& sky, const Context& context);

  [[nodiscard]] Garbling garbling_around(const Plot& plot) const {
    return pool_.garbling_around(plot);
  }
  // Whether a track has claimed most of its receptions.
  [[nodiscard]] bool has_gone(const Plot& plot, const Context& context) const;
  void on_explained(const Plot& plot, const Context& context);

  // Drops the candidates that have an id or no evidence, which voids the claims' pointers.
  [[nodiscard]] std::vector<Discovery> scout(std::span<const Plot* const> seeds, Sky& sky,
                                             const Context& context);
  void keep(ModeAcTrack candidate);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.pool_, self.candidates_, self.from_, self.to_, self.savings_);
  }

 private:
  Pool pool_;
  std::vector<ModeAcTrack> candidates_;
  WallTime from_;  // This tick has brought the replies sent between these.
  WallTime to_;
  std::int64_t savings_ = 0;  // For scouting, in Salvage's units.
};

}  // namespace wam::engine
