// All that the recording shows of one aircraft, for some minutes around those being judged.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/report.h"
#include "sim/scoring/feed.h"
#include "sim/scoring/tally.h"
#include "sim/scoring/truth.h"

namespace wam::assess {

// Between two reports that are no further apart, an aircraft is taken to have flown straight.
constexpr Duration kLongestBridge = 60s;

// Counts of the stations that heard one reply. Each is of those in the count before.
struct Reply {
  WallTime time;
  std::uint16_t heard = 0;
  std::uint16_t usable = 0;    // As the scorer defines it.
  std::uint16_t fresh = 0;     // Their receptions did not come as backlog.
  std::uint16_t accepted = 0;  // Calibration had not left them out.
  Eigen::Vector3f amid_ecef_m = Eigen::Vector3f::Zero();  // The mean of all their places.
};

// Whether it has samples on both sides of `time`, at most `gap` apart.
[[nodiscard]] bool brackets(const sim::TrueFlight& path, WallTime time, Duration gap);
// Null unless the nearest is within `reach`.
[[nodiscard]] const sim::Sample* sample_near(const sim::TrueFlight& path, WallTime time,
                                             Duration reach);

// Every list is by rising time.
struct Flight {
  engine::Target target;
  WallTime first_seen{kLatestTimeNs};
  bool shared_address = false;  // So that its replies may be another aircraft's.

  std::vector<sim::SeenReport> reports;
  std::vector<Reply> replies;
  sim::TrueFlight track;          // The places of the reports.
  sim::TrueFlight adsb;           // Those that it broadcast.
  sim::TrueFlight sound_adsb;     // The accurate ones that the timing bore out, and dated.
  std::vector<WallTime> refuted;  // When the timing ruled such a place out.
  sim::TrueFlight levels;         // As its Mode S replies gave them, and 0 on the ground.
  sim::TrueFlight altitudes;      // These two are from replies that several stations dated alike.
  sim::TrueFlight squawks;
  const sim::TrueFlight* log = nullptr;

  std::vector<sim::Ratio> updates;  // In each volume, since it was first seen.

  void add(const engine::Report& report);
  void forget_before(WallTime time);
  [[nodiscard]] bool has_left_by(WallTime time) const;

  // By the flight log, its reports or its ADS-B.
  [[nodiscard]] std::optional<Geodetic> place_at(WallTime time) const;
  // That, or else a guess that may be tens of kilometres off.
  [[nodiscard]] Geodetic rough_place(const Reply& reply) const;
  [[nodiscard]] std::optional<double> level_ft_at(WallTime time) const;  // 0 on the ground.
  // What a report is held against: the flight log, or sound ADS-B.
  [[nodiscard]] std::optional<Geodetic> reference_at(WallTime time) const;
  [[nodiscard]] bool is_logged_at(WallTime time) const;
  [[nodiscard]] bool is_refuted_at(WallTime time) const;
};

}  // namespace wam::assess
