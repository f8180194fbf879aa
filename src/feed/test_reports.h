// For tests: reports and publications.
#pragma once

#include <utility>
#include <vector>

#include "engine/report.h"

namespace wam::feed {

constexpr WallTime kTestMidnight{20'800 * Duration{24h}.count()};  // 2026-12-13.

// An airliner at noon, with all that can be known of it.
inline engine::Report test_report() {
  return {.seq = 81,
          .target = {.id = 0xABCDEF},
          .time = kTestMidnight + 12h,
          .published = kTestMidnight + 12h + 125ms,
          .lat_e6 = -33'500'000,
          .lon_e6 = -70'250'000,
          .height_dm = 108'000,
          .pressure_alt_ft = 35'000,
          .squawk = 07700,
          .stations = {1, 2, 9, 20},
          .calibration_age_ms = 310,
          .track = 4095,
          .callsign = "WAM12",
          .velocity = engine::Velocity{-10'000, 20'000, 508},
          .accuracy = {2000, 1000, 90, 3000}};
}

inline engine::Publication test_publication(std::vector<engine::Report> reports,
                                            std::vector<engine::TrackEnd> ended = {}) {
  const WallTime time = reports.empty() ? test_report().published : reports.back().time + 125ms;
  return {.tick = {1, time}, .reports = std::move(reports), .ended = std::move(ended)};
}

inline engine::Registers test_registers() {
  using engine::Register;
  return {Register{{0x30, 0xC2, 0x00, 0x06, 0xAF, 0x37, 0xBC}, 0},
          Register{{0x99, 0x68, 0x00, 0x30, 0xA8, 0x00, 0x00}, 3},
          Register{{0x83, 0x5B, 0x1F, 0x1F, 0x20, 0x64, 0x86}, 12},
          Register{{0xD9, 0x19, 0xF7, 0x19, 0xE3, 0xBC, 0x76}, 12}};
}

}  // namespace wam::feed
