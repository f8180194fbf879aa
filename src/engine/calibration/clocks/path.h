// One station hearing one beacon: its clock filter, and the sightings that the filter cannot
// explain.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/clocks/acquisition.h"
#include "engine/calibration/clocks/clock_filter.h"
#include "engine/calibration/clocks/path_bias.h"
#include "engine/calibration/health/clock_log.h"
#include "engine/calibration/sites.h"

namespace wam::engine {

// What became of a sighting.
struct ClockEvent {
  enum class Kind : std::uint8_t {
    kAccepted,
    kOutlier,    // It does not fit a reply that three or more stations heard.
    kMissed,     // Nobody else heard that reply, and this station missed one that they heard.
    kUnmatched,  // Nothing can be said of it.
    kRepeated,
    kSecondClock,  // Its stray sightings fit a clock too, so two receivers share its stream.
    kFound,        // The clock was found; `order` is of the oldest sighting that it explains.
    kRefound,      // The same, where the other stations had contradicted the old filter.
    kJumped,       // The same, and so far from a proven filter that no wander explains it.
  };
  Kind kind = Kind::kAccepted;
  StationIndex station = 0;
  StationTime arrival;
  std::uint64_t order = 0;
  double late_ns = 0;     // How much later the stamp was than expected.
  bool in_a_run = false;  // Of measurements that are off the same way, as after a small jump.
  HandOver hand_over;

  [[nodiscard]] bool is_finding() const { return kind >= Kind::kFound; }
};
using ClockEvents = std::vector<ClockEvent>;

// One sighting against the send time that the other stations give.
struct Measurement {
  double innovation_ns = 0;
  double others_ns2 = 0;
  bool fits = false;
  bool blames = false;       // Whether the others are enough to doubt this station for a misfit.
  std::uint8_t hearers = 0;  // That agree on the transmission.
  bool minority = false;     // Whether they are at most half of the cell.
};

struct Path {
  StationId station = 0;
  bool locked = false;  // Whether `filter` follows the clock.
  ClockFilter filter;
  // The last accepted measurement: its stamp, its BeaconSighting::order, and the tick that accepted
  // it.
  StationTime accepted_arrival;
  std::uint64_t accepted_order = 0;
  std::optional<WallTime> accepted_at;
  WallTime locked_at;
  WallTime heard_at;
  std::optional<WallTime> sought_since;  // When the search for its clock began.

  // All oldest first.
  std::vector<BeaconSighting>
      unexplained;                     // Since the last accepted one. The clock may have jumped.
  std::vector<BeaconSighting> strays;  // From before it. There may be a second clock.
  std::vector<BeaconSighting>
      in_minority;  // Accepted in a row by few. They may have jumped together.
  std::uint8_t minority_size = 0;
  bool has_news = false;        // There is something new to search in one of the three.
  double flight_ns = 0;         // By the surveys.
  float signal_centi_dbfs = 0;  // Its recent mean.
  PathBias bias;
  // Both are of the measurements that a majority has vouched for. The count is since it locked.
  ClockLog log;
  std::uint8_t vouched = 0;

  // From the network description, and not saved.
  StationIndex index = 0;
  bool beyond_horizon = false;

  [[nodiscard]] ClockEvent event_of(ClockEvent::Kind kind, const BeaconSighting& sighting) const {
    return {kind, index, sighting.arrival, sighting.order, 0, false, sighting.hand_over};
  }
  [[nodiscard]] double variance_ns2(const BeaconSighting& sighting) const {
    return filter.variance_ns2(sighting.arrival) + filter.noise_ns2;
  }

  // Whether the clock has run on too long since the last measurement for the filter to be trusted.
  [[nodiscard]] bool has_coasted_to(const BeaconSighting& sighting) const;

  void keep_unexplained(const BeaconSighting& sighting);
  // The same, for one that is not even compared with the other stations'.
  void set_aside(const BeaconSighting& sighting, ClockEvents& events);
  // Of a transmission that this station has been heard on already.
  void note_repeat(const BeaconSighting& sighting, CellTime sent, ClockEvents& events);
  void measure(const BeaconSighting& sighting, const Measurement& measurement, WallTime now,
               ClockEvents& events);

  // Each of these looks for the pattern of one of the three lists among `landmarks`.
  // `contradicted` says that the other stations have agreed on a transmission without this one.
  // The first and last return whether they have set the filter anew.
  bool find_clock(std::span<const Landmark> landmarks, bool contradicted, WallTime now,
                  ClockEvents& events);
  void find_second_clock(std::vector<Landmark> landmarks, ClockEvents& events);
  bool join_majority(std::vector<Landmark> landmarks, WallTime now, ClockEvents& events);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.station, self.locked, self.filter, self.accepted_arrival,
                    self.accepted_order, self.accepted_at, self.locked_at, self.heard_at,
                    self.sought_since, self.unexplained, self.strays, self.in_minority,
                    self.minority_size, self.has_news, self.flight_ns, self.signal_centi_dbfs,
                    self.bias, self.log, self.vouched);
  }
};

// A detour of 900 m.
constexpr double kLongestEchoNs = 3000;

// Sightings that it takes to prove a small step or a second clock. Echoes can mimic fewer.
constexpr std::size_t kFewestToDoubt = 5;

// A filter that has coasted for longer is not trusted to pick the right transmission. A hobby
// receiver's clock is then some 4 us off.
constexpr Duration kLockLifetime = 60s;

// A Mode S reply lasts 64 us, so two from one beacon cannot be closer.
constexpr Duration kSameTransmission = 30us;

}  // namespace wam::engine
