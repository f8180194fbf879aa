// What aircraft say of themselves, through a whole lane.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "engine/downlink/register_choice.h"
#include "engine/mode_s/test_flights.h"
#include "radio/adsb.h"
#include "radio/registers.h"

namespace wam::engine {
namespace {

using namespace test_flights;
using ::testing::Each;
using ::testing::Field;

constexpr Address kAddress = 0x4CA1B2;

// Bits `first` to `last`, and the status bit before them.
constexpr std::uint64_t field(std::uint64_t steps, int first, int last) {
  return (2ULL << (last - first) | steps) << (56 - last);
}

// The default flight is due east at 292 kt and 9,850 ft.
constexpr std::uint64_t kIntention = field(11'008 / 16, 2, 13) | field(2132, 28, 39);
constexpr std::uint64_t kTurn = field(0, 2, 11) | field(512, 13, 23) | field(146, 25, 34) |
                                field(0, 36, 45) | field(140, 47, 56);
constexpr std::uint64_t kHeading = field(520, 2, 12) | field(243, 14, 23) | field(110, 25, 34);
constexpr std::uint64_t kClimb = 0x30'C200'04'000000 | 0xABCDEFULL << 2;
constexpr std::uint64_t kTerminated = 1ULL << 29;

Frame long_frame(Frame head, std::uint64_t message, Address overlay) {
  head.size = 14;
  for (int i = 0; i < 7; ++i) {
    head.bytes[4 + i] = static_cast<std::uint8_t>(message >> (48 - 8 * i));
  }
  return sealed(head, overlay);
}

Frame comm_b(std::uint64_t message, const Frame& altitude = altitude_reply(kAddress, 3000)) {
  Frame head = altitude;
  head.bytes[0] = 20 << 3;
  return long_frame(head, message, kAddress);
}

Frame squitter(std::uint64_t message) {
  return long_frame(short_frame(17, kAddress, 0), message, 0);
}

Frame position_squitter(const Ecef& position, bool odd) {
  const Geodetic place = to_geodetic(position);
  const double lat_zone_deg = 360.0 / (odd ? 59 : 60);
  const auto lat =
      static_cast<std::uint32_t>(std::llround(place.lat_deg / lat_zone_deg * 131072) & 0x1FFFF);
  const double lon_step_deg = locate({odd, lat, 1}, {place.lat_deg, 0, 0}).value().lon_deg;
  return squitter(11ULL << 51 | (odd ? 1ULL << 34 : 0) | std::uint64_t{lat} << 17 |
                  (std::llround(place.lon_deg / lon_step_deg) & 0x1FFFF));
}

class Downlink : public ::testing::Test {
 protected:
  void send(const Frame& frame, Duration time) {
    sky.send(frame, flight.at(kStart + time), kStart + time);
  }

  void broadcast(const Flight& claimed, Duration from, Duration to) {
    for (Duration time = from; time < to; time += 500ms) {
      send(position_squitter(claimed.at(kStart + time), time / 500ms % 2 == 1), time);
    }
  }

  ModeSOutput run(Duration length) {
    const LaneOutput output = sky.run(length);
    EXPECT_TRUE(output ==
                sky.run(length, [](Lane& lane) { lane = Lane::load(lane.save()).value(); }));
    return output.mode_s;
  }

  std::vector<Registers> registers(Duration length = 15s) {
    sky.fly(flight, 0s, length);
    std::vector<Registers> all;
    for (const Report& report : run(length).reports) {
      if (report.registers) {
        all.push_back(*report.registers);
      }
    }
    return all;
  }

  static std::vector<AdsbReport> between(std::vector<AdsbReport> all, Duration from, Duration to) {
    std::erase_if(all, [&](const AdsbReport& report) {
      return report.time < kStart + from || report.time >= kStart + to;
    });
    EXPECT_EQ(std::ssize(all), (to - from) / 1s);
    return all;
  }

  Sky sky;
  Flight flight;
  Flight north{.path = [](double s) { return Eigen::Vector3d{-10 + 0.15 * s, 7, 3000}; }};
};

TEST_F(Downlink, EachRegisterGoesWithTheNextReportOnly) {
  send(comm_b(kIntention), 10'300ms);
  send(comm_b(kTurn), 10'305ms);
  send(comm_b(kHeading), 10'310ms);
  const std::vector<Registers> all = registers();
  ASSERT_EQ(all.size(), 1U);
  EXPECT_EQ(all[0].vertical_intention.value().bits, register_of(comm_b(kIntention)));
  EXPECT_EQ(all[0].track_and_turn.value().bits, register_of(comm_b(kTurn)));
  EXPECT_EQ(all[0].heading_and_speed.value().bits, register_of(comm_b(kHeading)));
  EXPECT_LT(all[0].track_and_turn.value().age_ds, 15);
}

TEST_F(Downlink, ARegisterInDoubtIsLeftOut) {
  send(comm_b(kTurn ^ 1024ULL << 33), 8s);                        // Due west.
  send(comm_b(kHeading + (40ULL << 22)), 9s);                     // Not that airspeed's Mach.
  send(comm_b(kIntention, altitude_reply(kAddress, 9000)), 10s);  // Another aircraft's.
  const auto all_hear = std::exchange(sky.link, [](StationId id, WallTime /*sent*/) {
    return id == 1 ? std::optional<Duration>(30ms) : std::nullopt;
  });
  send(comm_b(kIntention), 11s);
  send(comm_b(kClimb), 12s);
  sky.link = all_hear;
  EXPECT_TRUE(registers().empty());
}

TEST_F(Downlink, AircraftThatShareAnAddressGetNoRegisters) {
  sky.fly({.path = [](double s) { return Eigen::Vector3d{0.15 * s, -20, 3000}; }}, 0s, 15s);
  send(comm_b(kIntention), 10s);
  EXPECT_TRUE(registers().empty());
}

TEST_F(Downlink, AnAdvisoryFromElsewhereOnTheSameAddressIsNotThisAircrafts) {
  send(squitter(kClimb ^ 0xD2ULL << 48), 6s);
  sky.link = [](StationId station, WallTime time) {
    return time == kStart + 10s && station > 3 ? std::nullopt : std::optional<Duration>(30ms);
  };
  sky.send(squitter((kClimb | kTerminated) ^ 0xD2ULL << 48),
           to_ecef(test_sky::place(150, -60, 9000)), kStart + 10s);
  const std::vector<Registers> all = registers();
  ASSERT_EQ(all.size(), 1U);
  EXPECT_FALSE(advisory(all[0].advisory.value().bits).value().terminated);
}

TEST_F(Downlink, ARegisterThatARadarAsksForTwiceIsReported) {
  const auto all_hear = sky.link;
  // A bit for each station that hears the first reply, and for each that hears the second.
  const std::array<std::pair<unsigned, unsigned>, 4> hearers{
      {{0xFF, 0xFF}, {0x03, 0x03}, {0x03, 0xFC}, {0x01, 0x02}}};
  Duration time = 5s;
  for (const auto& [first, second] : hearers) {
    for (const auto& [after, mask] : {std::pair(0us, first), std::pair(1200us, second)}) {
      sky.link = [mask](StationId id, WallTime /*sent*/) {
        return (mask >> (id - 1) & 1) != 0 ? std::optional<Duration>(30ms) : std::nullopt;
      };
      send(comm_b(kIntention), time + after);
    }
    time += 8s;
  }
  sky.link = all_hear;
  EXPECT_EQ(registers(35s).size(), hearers.size());
}

TEST_F(Downlink, AnAdvisoryComesByRadarByAcasOrByAdsb) {
  send(comm_b(kClimb), 6s);
  send(long_frame(short_frame(16, 0, 0), kClimb, kAddress), 9s);
  send(squitter((kClimb | kTerminated) ^ 0xD2ULL << 48), 12s);
  std::vector<bool> terminated;
  for (const Registers& each : registers()) {
    const Advisory values = advisory(each.advisory.value().bits).value();
    EXPECT_EQ(values.threat, 0xABCDEF);
    terminated.push_back(values.terminated);
  }
  EXPECT_EQ(terminated, (std::vector{false, false, true}));
}

TEST_F(Downlink, ARegisterWaitsForItsSecondStationAndIsReportedOnce) {
  sky.link = [](StationId id, WallTime /*sent*/) {
    return id == 1 ? 10ms : 250ms + id % 3 * 200ms;
  };
  std::vector<RegisterBits> sent;
  for (std::uint64_t i = 0; i < 20; ++i) {
    const Frame frame = comm_b(field(300 + 25 * i, 2, 13) | field(2132, 28, 39));
    send(frame, 5s + static_cast<int>(i) * 2050ms);
    sent.push_back(register_of(frame));
  }
  std::vector<RegisterBits> reported;
  for (const Registers& each : registers(50s)) {
    reported.push_back(each.vertical_intention.value().bits);
  }
  EXPECT_EQ(reported, sent);
}

TEST_F(Downlink, OneFastLinkLeavesNoGapInAnAdvisory) {
  sky.link = [](StationId id, WallTime /*sent*/) { return id == 1 ? 10ms : 600ms; };
  for (Duration time = 20ms; time < 40s; time += 700ms) {
    send(comm_b(kClimb), time);
  }
  sky.fly(flight, 0s, 40s);
  const std::vector<Report> reports = run(40s).reports;
  ASSERT_GT(reports.size(), 35U);
  for (std::size_t i = 3; i < reports.size(); ++i) {
    if (reports[i].time - reports[i - 1].time > 800ms) {
      EXPECT_TRUE(reports[i].registers.value_or(Registers{}).advisory) << i;
    }
  }
}

TEST_F(Downlink, LaterRepliesPushNoRegisterOut) {
  send(comm_b(kIntention), 10'300ms);
  for (std::uint64_t i = 0; i < 40; ++i) {
    send(comm_b(kTurn + i), 10'301ms + static_cast<int>(i) * 500us);
  }
  EXPECT_TRUE(registers().at(0).vertical_intention);
}

TEST_F(Downlink, ACoordinationReplyKeepsTheThreatOfItsEncounter) {
  constexpr std::uint64_t kNoThreat = kClimb >> 28 << 28;
  constexpr std::uint64_t kIncrease = 1ULL << 44;
  const auto coordinate = [&](std::uint64_t message, Duration time) {
    send(long_frame(short_frame(16, 0, 0), message, kAddress), time);
  };
  send(comm_b(kClimb), 6300ms);
  coordinate(kNoThreat | kIncrease, 6305ms);
  send(comm_b(kClimb | kTerminated), 10'300ms);
  coordinate(kNoThreat, 10'305ms);
  const std::vector<Registers> all = registers();
  ASSERT_EQ(all.size(), 2U);
  EXPECT_EQ(all[0].advisory.value().bits, register_of(comm_b(kClimb | kIncrease)));
  EXPECT_EQ(all[1].advisory.value().bits, register_of(comm_b(kNoThreat)));
}

TEST_F(Downlink, ACoordinationReplyTakesNoThreatFromAnotherFormat) {
  constexpr std::uint64_t kNoThreat = kClimb >> 28 << 28;
  constexpr std::uint64_t kContinuedAcasX = 1ULL << 34 | 1ULL << 27;
  constexpr std::uint64_t kComplement = 1ULL << 33;
  send(comm_b(kClimb | kContinuedAcasX), 6300ms);
  send(long_frame(short_frame(16, 0, 0), kNoThreat, kAddress), 6303ms);
  send(long_frame(short_frame(16, 0, 0), kNoThreat | kComplement, kAddress), 6306ms);
  EXPECT_EQ(registers().at(0).advisory.value().bits, register_of(comm_b(kNoThreat | kComplement)));
}

TEST_F(Downlink, RandomRegistersGiveOnlyAdvisoriesThatCanBeRead) {
  std::mt19937_64 random(1);
  const auto after = [&](std::uint64_t first_byte) { return first_byte << 48 | random() >> 16; };
  for (Duration time = 5s; time < 45s; time += 50ms) {
    send(comm_b(random()), time + 1ms);
    send(comm_b(after(kAdvisoryRegister)), time + 4ms);
    send(squitter(after(kAdsbAdvisory)), time + 7ms);
    for (const Duration later : {10ms, 13ms}) {
      send(long_frame(short_frame(16, 0, 0), after(kAdvisoryRegister) >> 28 << 28, kAddress),
           time + later);
    }
  }
  int advisories = 0;
  for (const Registers& each : registers(45s)) {
    if (each.advisory) {
      ++advisories;
      EXPECT_TRUE(advisory(each.advisory->bits));
    }
  }
  EXPECT_GT(advisories, 35);
}

TEST_F(Downlink, AnEmptyRegisterHidesNoAdvisoryThatWasBroadcast) {
  send(squitter(kClimb ^ 0xD2ULL << 48), 6300ms);
  send(comm_b(0x30ULL << 48), 6305ms);
  EXPECT_EQ(registers().size(), 1U);
}

TEST(Advisory, IsReadInTheFormatThatItNames) {
  constexpr std::uint64_t kAcasX = 1ULL << 34;
  constexpr std::uint64_t kSeveralThreats = 1ULL << 28;
  constexpr std::uint64_t kContinued = 1ULL << 27;
  constexpr std::uint64_t kUpward = 0x30'40ULL << 40;
  const auto read = [](std::uint64_t message) { return advisory(register_of(comm_b(message))); };
  EXPECT_FALSE(read(0x30ULL << 48 | kAcasX));
  EXPECT_FALSE(read(kUpward));
  EXPECT_TRUE(read(kUpward | kSeveralThreats));
  EXPECT_TRUE(read(0x30ULL << 48 | kSeveralThreats));  // Above one threat, and below another.
  EXPECT_FALSE(read(kClimb | kContinued));
  EXPECT_FALSE(read(kClimb | 3 * kAcasX));
  EXPECT_EQ(read(kClimb | kAcasX | kContinued).value().threat, 0xABCDEF);
  EXPECT_FALSE(read((kClimb ^ kContinued >> 1) | kAcasX | kContinued).value().threat);
}

TEST(RegisterChoice, ARegistrationIsNoSelectedAltitude) {
  for (const std::string_view end : {"XA ", "5U ", "78 ", "670"}) {
    for (int number = 100; number < 1000; ++number) {
      std::uint64_t message = 1;
      for (const char sign : "N" + std::to_string(number) + std::string(end)) {
        message = message << 6 | (sign & 0x3F);
      }
      ASSERT_NE(choose_register({register_of(comm_b(message << 13))}, {}),
                &Registers::vertical_intention)
          << number << end;
    }
  }
}

TEST(RegisterChoice, AnAltitudeThatBothPanelsHoldIsNoRegistration) {
  const Report report{.pressure_alt_ft = 26'000, .velocity = Velocity{16'000, 16'000}};
  for (std::uint64_t feet = 1000; feet <= 45'000; feet += 1000) {
    const std::uint64_t steps = (feet + 8) / 16;
    const Frame frame = comm_b(field(steps, 2, 13) | field(steps, 15, 26) | field(2132, 28, 39));
    EXPECT_EQ(choose_register({register_of(frame)}, report), &Registers::vertical_intention)
        << feet;
  }
}

TEST_F(Downlink, ASelectedAltitudeThatSpellsARegistrationIsBorneOutByTheLast) {
  constexpr std::uint64_t kCruiseFt = 27'000;
  const auto intention = [](std::uint64_t panel_ft, std::uint64_t fms_ft) {
    return comm_b(field((panel_ft + 8) / 16, 2, 13) | field((fms_ft + 8) / 16, 15, 26) |
                  field(2132, 28, 39));
  };
  Duration time = 5s;
  std::vector<RegisterBits> sent;
  for (std::uint64_t panel_ft = kCruiseFt; panel_ft >= 3000; panel_ft -= 1000, time += 2s) {
    send(intention(panel_ft, kCruiseFt), time);
    sent.push_back(register_of(intention(panel_ft, kCruiseFt)));
  }
  ASSERT_GT(std::ranges::count_if(sent, may_be_registration), 3);
  std::uint64_t registration = 1;
  for (const char sign : std::string_view("N60XXU ")) {
    registration = registration << 6 | (sign & 0x3F);
  }
  send(comm_b(registration << 13), time);
  std::vector<RegisterBits> reported;
  for (const Registers& each : registers(time + 3s)) {
    reported.push_back(each.vertical_intention.value().bits);
  }
  EXPECT_EQ(reported, sent);
}

TEST(KnownBug, ASelectedAltitudeThatAlsoSpellsARegistrationIsLeftOut) {
  const Report report{.pressure_alt_ft = 26'000, .velocity = Velocity{16'000, 16'000}};
  int left_out = 0;
  for (std::uint64_t panel_ft = 1000; panel_ft <= 45'000; panel_ft += 1000) {
    for (std::uint64_t fms_ft = 1000; fms_ft <= 45'000; fms_ft += 1000) {
      const RegisterBits bits =
          register_of(comm_b(field((panel_ft + 8) / 16, 2, 13) | field((fms_ft + 8) / 16, 15, 26) |
                             field(2132, 28, 39)));
      left_out += may_be_registration(bits) && choose_register({bits}, report) == nullptr ? 1 : 0;
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(left_out, 0), "left_out");
}

TEST(RegisterChoice, BitsThatCouldBeEitherNeedTheFlight) {
  const Register heard{
      {0x90, 0x1A, 0x2F, 0x2B, 0x21, 0xB0, 0x00}};  // 45 degrees, 279 kt, Mach 0.69.
  EXPECT_EQ(choose_register(heard, {}), nullptr);
  EXPECT_EQ(
      choose_register(heard, {.pressure_alt_ft = 26'000, .velocity = Velocity{16'000, 16'000}}),
      &Registers::heading_and_speed);
}

TEST(RegisterChoice, RandomBitsHardlyEverPass) {
  const Report report{.pressure_alt_ft = 26'000, .velocity = Velocity{16'000, 16'000}};
  std::mt19937_64 random(1);
  int passed = 0;
  for (int i = 0; i < 500'000; ++i) {
    passed +=
        choose_register({register_of(long_frame({}, random(), 0)), 50}, report) != nullptr ? 1 : 0;
  }
  EXPECT_LT(passed, 10);
}

TEST_F(Downlink, OneStationIsEnoughForAdsb) {
  sky.link = [](StationId id, WallTime /*sent*/) {
    return id == 1 ? std::optional<Duration>(30ms) : std::nullopt;
  };
  broadcast(flight, 0s, 20s);
  send(squitter(0x99'44'09'94'08'38'17), 10'100ms);
  const ModeSOutput output = run(20s);
  EXPECT_TRUE(output.reports.empty());
  for (const AdsbReport& report : between(output.adsb, 4s, 20s)) {
    EXPECT_LT(
        error_m({.time = report.time, .lat_e6 = report.lat_e6, .lon_e6 = report.lon_e6}, flight),
        5);
    EXPECT_EQ(report.check, AdsbVerdict::kNotHeard);
    EXPECT_EQ(report.velocity.has_value(),
              report.time > kStart + 10'100ms && report.time < kStart + 15'100ms);
  }
}

TEST_F(Downlink, AnEmergencyThatOneStationHeardOnceIsNotPassedOn) {
  constexpr std::uint64_t kSound = std::uint64_t{kAdsbEmergencyStatus} << 48;
  constexpr std::uint64_t kHijack = kSound | 5ULL << 45;
  broadcast(flight, 0s, 16s);
  send(squitter(kSound), 2100ms);
  sky.link = [](StationId id, WallTime /*sent*/) {
    return id == 1 ? std::optional<Duration>(30ms) : std::nullopt;
  };
  send(squitter(kHijack), 5100ms);
  send(squitter(kSound), 7100ms);
  send(squitter(kHijack), 10'100ms);
  send(squitter(kHijack), 10'900ms);
  for (const AdsbReport& report : between(run(16s).adsb, 4s, 14s)) {
    EXPECT_EQ(adsb_emergency(as_squitter(report.status.value().bits)),
              report.time < kStart + 10'900ms ? 0 : 5);
  }
}

TEST_F(Downlink, Version1sCodeJoinsItsEmergencyStatus) {
  constexpr std::uint64_t kPulsesOf7700 = 0xAAA;
  broadcast(flight, 0s, 12s);
  send(squitter(std::uint64_t{kAdsbSquawkTest} << 48 | kPulsesOf7700 << 35), 3100ms);
  send(squitter(std::uint64_t{kAdsbEmergencyStatus} << 48 | 1ULL << 45), 7900ms);
  for (const AdsbReport& report : between(run(12s).adsb, 4s, 10s)) {
    const Frame status = as_squitter(report.status.value().bits);
    EXPECT_EQ(mode_s_squawk(status), 07700);
    EXPECT_EQ(adsb_emergency(status), report.time < kStart + 7900ms ? 0 : 1);
  }
}

TEST_F(Downlink, AnAircraftThatWaversAcrossAZoneBoundaryFromTheStartIsReported) {
  constexpr double kFrom48To47ZonesDeg = 36.85025;
  for (int i = 0; i < 40; ++i) {
    const Geodetic place{kFrom48To47ZonesDeg + (i / 4 % 2 == 0 ? 3e-4 : -3e-4), 179.5, 3000};
    send(position_squitter(to_ecef(place), i % 2 == 1), i * 500ms);
  }
  EXPECT_EQ(run(20s).adsb.size(), 4U);  // It is en route.
}

TEST_F(Downlink, AnAircraftThatCannotBePlacedHasItsCallsign) {
  sky.link = [](StationId id, WallTime /*sent*/) {
    return id <= 3 ? std::optional<Duration>(30ms) : std::nullopt;
  };
  sky.fly(flight, 0s, 10s);
  send(comm_b(0x20'2CC371C32CE0), 1s);
  const std::vector<Withheld> withheld = run(10s).withheld;
  ASSERT_FALSE(withheld.empty());
  EXPECT_EQ(withheld.back().callsign, "KLM1023");
}

TEST_F(Downlink, AFalsePositionIsNeverCalledSoundAndSoonFalse) {
  sky.fly(flight, 0s, 30s);
  broadcast(flight, 0s, 15s);
  broadcast({.path =
                 [](double s) {
                   return Eigen::Vector3d{-10 + 0.15 * s, 4.6, 3000};
                 }},
            15s, 30s);
  const std::vector<AdsbReport> all = run(30s).adsb;
  EXPECT_THAT(between(all, 6s, 15s), Each(Field(&AdsbReport::check, AdsbVerdict::kSound)));
  EXPECT_THAT(between(all, 15s, 20s),
              Each(Field(&AdsbReport::check, ::testing::Ne(AdsbVerdict::kSound))));
  EXPECT_THAT(between(all, 20s, 30s), Each(Field(&AdsbReport::check, AdsbVerdict::kFalse)));
}

TEST_F(Downlink, TwoWhoBroadcastOnOneAddressAreNotMixed) {
  broadcast(flight, 0s, 20s);
  broadcast(north, 100ms, 20s);
  EXPECT_TRUE(run(20s).adsb.empty());
}

TEST_F(Downlink, ALateStationRepeatsNoPosition) {
  sky.link = [](StationId id, WallTime /*sent*/) { return id == 1 ? 1050ms : 30ms; };
  broadcast(flight, 0s, 12s);
  EXPECT_TRUE(std::ranges::is_sorted(between(run(12s).adsb, 4s, 12s), {}, &AdsbReport::time));
}

}  // namespace
}  // namespace wam::engine
