// For tests: what a transponder may send, and a flight through a whole lane that sends by a script.
#pragma once

#include <gtest/gtest.h>

#include "engine/mode_s/test_flights.h"

namespace wam::engine::test_flights::scripts {

constexpr Address kAddress = 0x4CA1B2;
constexpr std::uint32_t kSquawk1200 = 0x0808;
constexpr std::uint32_t kSquawk2000 = 0x0200;
constexpr std::uint32_t kSquawk7700 = 0x0AAA;
constexpr std::uint32_t kAlertStatus = 2;
constexpr int kDf17 = 17 << 3 | 5;

inline Frame squitter(std::uint64_t message, int first_byte = kDf17) {
  Frame frame{14, {static_cast<std::uint8_t>(first_byte), 0x4C, 0xA1, 0xB2}};
  for (int i = 0; i < 7; ++i) {
    frame.bytes[4 + i] = static_cast<std::uint8_t>(message >> (48 - 8 * i));
  }
  return sealed(frame, 0);
}

inline Frame identity_reply(std::uint32_t field, std::uint32_t status = 0) {
  Frame frame = short_frame(5, field, 0);
  frame.bytes[0] |= status;
  return sealed(frame, kAddress);
}

inline Frame status_reply(std::uint32_t status) {
  Frame frame = altitude_reply(kAddress, 3000);
  frame.bytes[0] |= status;
  return sealed(frame, kAddress);
}

inline Frame status_squitter(std::uint64_t state, std::uint64_t field) {
  return squitter(0xE1ULL << 48 | state << 45 | field << 32);
}

inline Frame callsign_squitter(std::string_view callsign, int first_byte = kDf17) {
  std::uint64_t message = 0x23;
  for (const char sign : callsign) {
    message = message << 6 | (sign & 0x3F);
  }
  return squitter(message, first_byte);
}

inline Frame callsign_reply(std::string_view callsign) {
  Frame frame = callsign_squitter(callsign);
  std::ranges::copy_n(altitude_reply(kAddress, 3000).bytes.begin(), 4, frame.bytes.begin());
  frame.bytes[0] = 20 << 3;
  frame.bytes[4] = 0x20;
  return sealed(frame, kAddress);
}

// With no position.
inline Frame altitude_squitter(double altitude_m) {
  const std::uint64_t field = frame_bits(altitude_reply(kAddress, altitude_m), 20, 13);
  return squitter((field >> 7 << 6 | (field & 0x3F)) << 36);
}

inline Flight at_height(double height_m, double climb_m_per_s = 0, double km_per_s = 0.06) {
  return {.path = [=](double s) {
    return Eigen::Vector3d{km_per_s * s - 2, 2, height_m + climb_m_per_s * s};
  }};
}

// What it sends, by the second and by the reply's number.
using Script = std::function<Frame(double, int)>;

struct Flown {
  Flown(const Flight& flight, const Script& script, Duration length = 40s) {
    Sky sky;
    sky.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    int number = 0;
    for (Duration time = 0s; time < length; time += 170ms) {
      sky.send(script(to_seconds(time), number++), flight.at(kStart + time), kStart + time);
    }
    const LaneOutput output = sky.run(length);
    EXPECT_TRUE(output ==
                sky.run(length, [](Lane& lane) { lane = Lane::load(lane.save()).value(); }));
    reports = output.mode_s.reports;
  }

  // One a second, or the test fails.
  [[nodiscard]] std::vector<Report> between(Duration from, Duration to) const {
    std::vector<Report> found;
    std::ranges::copy_if(reports, std::back_inserter(found), [&](const Report& report) {
      return report.time >= kStart + from && report.time < kStart + to;
    });
    EXPECT_GE(std::ssize(found), (to - from) / 1s - 1);
    return found;
  }

  std::vector<Report> reports;
};

inline void expect_true_height(const Report& report, const Flight& flight) {
  if (report.height_dm) {
    EXPECT_NEAR(*report.height_dm / 10.0, vertical_at(flight.at(report.time)).height_m,
                4 * report.accuracy.height_cm.value() / 100.0);
  }
}

inline std::int32_t sent_ft(double altitude_m) {
  return mode_s_altitude(altitude_reply(kAddress, altitude_m)).value().ft;
}

// Where the timing cannot tell its height.
inline Flight low_and_far(double height_m = 400, double north_km = 18) {
  return {.path = [=](double s) { return Eigen::Vector3d{0.06 * s - 2, north_km, height_m}; }};
}

// There the timing is so vague that it often strays far enough to withhold a true height.
inline std::vector<Report> with_heights(std::vector<Report> reports) {
  std::erase_if(reports, [](const Report& report) { return !report.height_dm; });
  EXPECT_GE(reports.size(), 10U);
  return reports;
}

}  // namespace wam::engine::test_flights::scripts
