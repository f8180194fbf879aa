// Gathers what is known of each aircraft's ADS-B and each station's GNSS into events. A plain value
// that serial.h can encode. docs/interference.md gives the rules.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/report.h"
#include "engine/target_table.h"

namespace wam::engine {

class AdsbTally;
class Context;
struct Sides;

class InterferenceWatch {
 public:
  // For every tick.
  void add(const Publication& publication, const AdsbTally& tally);
  // For every other tick. Among thousands of aircraft the search for one kind takes 5 to 10 ms, so
  // that for jamming is then made in a tick of its own, shortly before the next look.
  void look_ahead(const Context& context);
  // Once a second: the events that go on.
  [[nodiscard]] const std::vector<Interference>& look(const Context& context);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.aircraft_, self.events_, self.numbered_, self.looked_ahead_);
  }

 private:
  // By its last report that said anything of ADS-B.
  struct Aircraft {
    Target target;
    WallTime time;
    std::int32_t lat_e6 = 0;
    std::int32_t lon_e6 = 0;
    std::optional<InterferenceKind> sign;  // Empty if its ADS-B is sound.
    WallTime sound_at;                     // Renewed while it is in an event.
    // Since when it has stood still under a false claim, and how far off that then was.
    WallTime still_since;
    std::uint32_t distance_then_dm = 0;

    [[nodiscard]] bool has_just_turned() const;
    void note_false_claim(const Report& report);
  };

  struct Witness;  // A station or an aircraft.

  [[nodiscard]] std::vector<Witness> aircraft_on(InterferenceKind kind);
  [[nodiscard]] Sides aircraft_by_spoofing() const;
  [[nodiscard]] std::vector<Witness> stations_on(InterferenceKind kind,
                                                 const Context& context) const;
  static void find_events(InterferenceKind kind, std::span<const Witness> witnesses,
                          std::vector<Interference>& found);
  void look_for(InterferenceKind kind, const Context& context);
  void carry_on(std::vector<Interference> found, WallTime now);

  TargetTable<Aircraft> aircraft_;
  std::vector<Interference> events_;
  std::uint32_t numbered_ = 0;
  bool looked_ahead_ = false;  // Since the last look.
};

}  // namespace wam::engine
