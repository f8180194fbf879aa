// One station's clock, as one region of clocks has it.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>

#include "engine/calibration/health/stamp_step.h"
#include "engine/calibration/network_time/islands.h"
#include "engine/calibration/records.h"
#include "engine/calibration/sources/joint_filter.h"

namespace wam::engine {

// Each region keeps a time scale of its own.
using RegionTime = Instant<struct OfRegion>;
using RegionMap = TimeMap<StationTime, RegionTime>;

// Replies alone follow a clock that so many aircraft have timed in this long.
constexpr std::size_t kAircraftToFollowBy = 8;
constexpr Duration kAircraftCountFor = 4s;

// The last few different ones.
struct RecentAircraft {
  std::array<Address, kAircraftToFollowBy> addresses{};
  std::array<WallTime, kAircraftToFollowBy> times{};

  void note(Address aircraft, WallTime now) {
    std::size_t place = std::ranges::find(addresses, aircraft) - addresses.begin();
    if (place == addresses.size()) {
      place = std::ranges::min_element(times) - times.begin();
    }
    addresses[place] = aircraft;
    times[place] = now;
  }
  [[nodiscard]] bool are_many(WallTime now) const {
    return now - std::ranges::min(times) < kAircraftCountFor;
  }
};

struct ClockMember {
  static constexpr float kFirstNoiseNs2 = 40 * 40;
  static constexpr std::uint8_t kMisfitsToStop = 2;

  StationId id = 0;
  Ecef position = Ecef::Zero();  // Where it is used from.
  StationId site = 0;            // The first station at its site, whose lasting faults it shares.
  std::optional<RegionMap> map;  // Empty until the clock is found.
  bool is_held = false;          // Its rate is taken from GNSS, and not left to the replies.
  bool is_acquitted = false;     // Many aircraft have timed it at once since it was last upset.
  bool is_anchored = false;      // As in beacon_evidence.h, at the last step.
  bool is_astray = false;        // Its GNSS, likewise.
  float noise_ns2 = kFirstNoiseNs2;
  float noise_count = 10;  // How many measurements that is worth.
  StampStep step;

  // The same for clocks that are known well against each other. Empty if it is of no use yet.
  std::optional<std::uint16_t> piece;
  float offset_ns2 = 0;  // Both against its neighbours in that piece.
  float rate_ns2_per_s2 = 0;

  WallTime sampled_at;
  WallTime sought_at;
  WallTime suspected_at;  // When a reply could last have taught a fault of its site to a clock.
  WallTime borne_out_at;
  WallTime upset_at;          // When the replies last contradicted it.
  WallTime upset_since;       // Again and again.
  WallTime strayed_at;        // When that began, if it was in use then.
  WallTime distrusted_until;  // Its GNSS.
  Measurements measured;      // By replies.
  RecentAircraft aircraft;    // Those that bore it out.
  RecentAircraft taught_by;   // Those that it was learned from.

  float lean = 0;     // The running mean of its misfits, in standard deviations.
  float scatter = 0;  // The same, of their squares.
  float strikes = 0;
  Address struck_by = 0;
  std::uint8_t misfits = 0;  // Replies in a row that it may have spoilt.
  std::uint8_t jolts = 0;    // Those of them that no noise explains, after it had long been sound.
  WallTime jolted_at;
  Address jolted_by = 0;
  WallTime drifted_at;  // When it last strayed bit by bit, as a drag would take it.

  // These follow from the network, and are not saved.
  StationIndex index = 0;
  ClockSource source = ClockSource::kBeacon;
  double height_m = 0;
  float spacing_m = 0;
  boost::container::static_vector<std::uint8_t, kMostClocks> nearest;  // All other members.

  [[nodiscard]] double rounding_ns2() const { return step.ns() * step.ns() / 12; }
  void note_stamp(StationTime stamp) {
    step.note(stamp);
    noise_ns2 = std::max(noise_ns2, static_cast<float>(rounding_ns2()));
  }
  // Whatever its source, a clock is used only while replies bear it out.
  [[nodiscard]] bool is_fresh(WallTime now) const {
    return piece && misfits < kMisfitsToStop && now - borne_out_at < kOldestTie;
  }
  // By replies alone.
  [[nodiscard]] bool is_followed(WallTime now) const {
    constexpr float kWellFollowedNs = 25;
    return piece && offset_ns2 < kWellFollowedNs * kWellFollowedNs && aircraft.are_many(now);
  }
  [[nodiscard]] bool trusts_gnss(WallTime now) const {
    return source == ClockSource::kGnss && now >= distrusted_until;
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(
        self.id, self.position, self.site, self.map, self.is_held, self.is_acquitted,
        self.is_anchored, self.is_astray, self.noise_ns2, self.noise_count, self.step, self.piece,
        self.offset_ns2, self.rate_ns2_per_s2, self.sampled_at, self.sought_at, self.suspected_at,
        self.borne_out_at, self.upset_at, self.upset_since, self.strayed_at, self.distrusted_until,
        self.measured, self.aircraft, self.taught_by, self.lean, self.scatter, self.strikes,
        self.struck_by, self.misfits, self.jolts, self.jolted_at, self.jolted_by, self.drifted_at);
  }
};

}  // namespace wam::engine
