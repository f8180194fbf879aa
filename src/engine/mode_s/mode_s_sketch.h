// Keeps sight of a Mode S aircraft whose replies cannot be solved, as where a radar's neighbours
// garble them at all but two or three stations. It yields sightings and never reports: with them
// the publisher knows the aircraft's Mode A/C replies, which garble less. A plain value that
// serial.h can encode.
#pragma once

#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_s/mode_s_output.h"
#include "engine/mode_s/mode_s_track.h"
#include "engine/mode_s/motion_fit.h"
#include "radio/mode_s.h"

namespace wam::engine {

class ModeSSketch {
 public:
  // `timings` are on one time scale. With fewer than two, only what the frame says is noted. A
  // reply whose address may have data parity places no aircraft, and begins no rumour. But it adds
  // to the rumour that other replies give.
  void add(const Frame& frame, WallTime heard, std::span<const Timing> timings,
           bool address_is_sure);

  // Empty if it is too soon after the last, or the replies do not place the aircraft. `track` is
  // null if it has none.
  [[nodiscard]] std::optional<Sighting> sight(const Context& context, Address address,
                                              const ModeSTrack* track);

  // Empty if it has a sighting, or has heard no news since its last rumour, and nothing well after
  // it.
  [[nodiscard]] std::optional<Rumour> rumour(Address address);

  // Empty if it has heard nothing since the last, or the aircraft cannot have been sighted.
  [[nodiscard]] std::optional<SignOfLife> sign_of_life(Address address, const ModeSTrack* track);

  // Fills in what a young track does not know yet.
  void complete(const ModeSTrack& track, Sighting& sighting) const;

  // Whether `fix` is where its last sighting leads.
  [[nodiscard]] bool bears_out(WallTime sent, const Fix& fix) const;

  [[nodiscard]] bool expired(WallTime now) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.heard_, self.tried_, self.rumoured_, self.signed_, self.grown_,
                    self.glimpses_, self.heights_, self.squawk_, self.squawk_time_, self.last_,
                    self.heard_at_, self.heard_surely_, self.hyperbolas_, self.has_news_);
  }

 private:
  [[nodiscard]] std::optional<Motion> fit(const Context& context, const ModeSTrack* track) const;
  [[nodiscard]] std::optional<std::int32_t> pressure_alt_ft(WallTime time) const;
  [[nodiscard]] std::optional<Code> squawk() const;

  WallTime heard_;
  WallTime heard_surely_;              // The last reply whose address was sure.
  WallTime tried_;                     // The tick of the last fit.
  WallTime rumoured_;                  // The last reply that a rumour told of.
  WallTime signed_;                    // And that a sign of life did.
  bool grown_ = false;                 // Since the last fit.
  std::vector<Glimpse> glimpses_;      // By rising time.
  std::vector<Hyperbola> hyperbolas_;  // Likewise.
  bool has_news_ = false;              // A code, or a first hyperbola, that its last rumour lacked.
  ModeSHeights heights_;
  std::optional<Code> squawk_;
  WallTime squawk_time_;
  std::optional<std::array<float, 3>> heard_at_;  // As in Rumour.
  std::optional<Sighting> last_;                  // Empty if the last fit failed.
};

}  // namespace wam::engine
