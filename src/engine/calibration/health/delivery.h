// Watches one station's link: how far it has delivered, how late it usually is, and what its
// agent's wall clock says about the station's clock.
#pragma once

#include <cstdint>
#include <optional>

#include "engine/calibration/clock_table.h"
#include "engine/calibration/health/hand_overs.h"
#include "engine/tick.h"

namespace wam::engine {

// The limit for a usable station, as in docs/scoring.md.
constexpr Duration kLongestUsableDelay = 1s;

struct Delivery {
  std::optional<WallTime> heard_at;    // The last tick that brought anything.
  std::optional<StationTime> through;  // The newest stamp so far.
  std::optional<Duration> usual_delay;
  std::optional<HandOvers> hand_overs;  // Since the clock last jumped.
  // Batches that were behind `through`, by the lead of the last: how many in a row had that lead
  // since the last beacon measurement.
  Duration lead_behind{};
  std::uint8_t batches_behind = 0;
  std::optional<Duration> forgotten_lead;  // That `hand_overs` last remembered.
  StationTime gap_at;                      // When the stamps last went on after kLongestGap.
  // The lead that a prompt reception has had since the clock stepped back, if it has.
  std::optional<Duration> stepped_lead;
  // When that was, until it is known whether the other clocks stepped too.
  std::optional<WallTime> stepped_at;

  // Whether a stamp would choose too early a transmission of a beacon that keeps a period.
  [[nodiscard]] bool stamp_is_behind(const HandOver& hand_over) const {
    return stepped_lead && *stepped_lead > 2 * kLeap &&
           hand_over.lead() > *stepped_lead - 2 * kLeap;
  }

  // A batch that brings nothing newer only counts towards a step back. `clock` may be unknown.
  void note(const Batch& batch, const StationClock& clock, WallTime tick_time, NetworkTime now);
  void note(const HandOver& hand_over);
  // For a beacon reception whose stamp is nearly that of an earlier one. An echo comes at once.
  void note_heard_again(const HandOver& hand_over);

  // For when the stamps have jumped.
  void forget_stamps() {
    through.reset();
    forgotten_lead = hand_overs ? hand_overs->remembered.lead() : forgotten_lead;
    hand_overs.reset();
    usual_delay.reset();
  }
};

}  // namespace wam::engine
