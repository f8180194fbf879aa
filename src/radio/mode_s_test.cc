#include "radio/mode_s.h"

#include <gtest/gtest.h>
#include <boost/algorithm/string.hpp>
#include <boost/property_tree/json_parser.hpp>
#include <filesystem>
#include <fstream>
#include <vector>

#include "radio/adsb.h"
#include "radio/frame_text.h"
#include "radio/registers.h"

namespace wam {
namespace {

Frame frame_of(std::string_view text) { return parse_frame(text).value(); }

Frame signed_with(Frame frame, std::uint32_t overlay) {
  const std::uint32_t parity = mode_s_parity(frame) ^ overlay;
  for (int i = 0; i < 3; ++i) {
    frame.bytes[frame.size - 1 - i] = static_cast<std::uint8_t>(parity >> (8 * i));
  }
  return frame;
}

TEST(ModeS, AnyBitErrorInAnExtendedSquitterIsNoticed) {
  const Frame sound = frame_of("8D4840D6202CC371C32CE0576098");
  EXPECT_EQ(mode_s_sender(sound), (Sender{0x4840D6, true}));
  EXPECT_EQ(mode_s_callsign(sound), "KLM1023");
  for (int bit = 0; bit < 112; ++bit) {
    Frame damaged = sound;
    damaged.bytes[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(mode_s_sender(damaged).value_or(Sender{}).verified) << bit;
  }
}

TEST(ModeS, AStatusSquitterGivesTheEmergencyAndTheSquawk) {
  const Frame distress = frame_of("8D1EFBB2E12AAA00000000F7D981");
  EXPECT_EQ(adsb_emergency(distress), 1);
  EXPECT_EQ(mode_s_squawk(distress), 07700);
  const Frame older_set = frame_of("8D1EFBB2E1600000000000000000");
  EXPECT_EQ(adsb_emergency(older_set), 3);
  EXPECT_FALSE(mode_s_squawk(older_set));
  const Frame resolution_advisory = frame_of("8D1EFBB2E22AAA00000000000000");
  EXPECT_FALSE(adsb_emergency(resolution_advisory));
  EXPECT_FALSE(mode_s_squawk(resolution_advisory));
}

TEST(ModeS, EachFormatSaysItsOwnPartOfTheFlightStatus) {
  constexpr std::nullopt_t kUnsaid = std::nullopt;
  const std::vector<std::pair<const char*, FlightStatus>> cases{
      {"20000000000000", {false, false, false}},
      {"2B000000000000", {true, false, true}},
      {"24000000000000", {true, true, kUnsaid}},
      {"AD00000000000000000000000000", {false, true, kUnsaid}},
      {"26000000000000", {}},
      {"04000000000000", {kUnsaid, kUnsaid, true}},
      {"5C000000000000", {kUnsaid, kUnsaid, true}},
      {"5E000000000000", {}},
      {"8D0000005A000000000000000000", {true, kUnsaid, false}},
      {"8D0000005E000000000000000000", {false, true, false}},
      {"9100000038000000000000000000", {kUnsaid, kUnsaid, true}},
      {"8D00000099000000000000000000", {}}};
  for (const auto& [text, status] : cases) {
    EXPECT_EQ(mode_s_status(frame_of(text)), status) << text;
  }
}

TEST(ModeS, ASquitterWithNoPositionStillGivesTheAltitude) {
  EXPECT_EQ(mode_s_altitude(frame_of("8D40621D00C38000000000000000")),
            (PressureAltitude{38'000, 25}));
}

TEST(ModeS, AllCallRepliesMayCarryAnInterrogatorCode) {
  const Frame reply = frame_of("5D4CA1B2000000");
  EXPECT_EQ(mode_s_sender(signed_with(reply, 0)), (Sender{0x4CA1B2, true}));
  EXPECT_EQ(mode_s_sender(signed_with(reply, 79)), (Sender{0x4CA1B2, true}));
  EXPECT_FALSE(mode_s_sender(signed_with(reply, 0x100)));
}

TEST(ModeS, OverlaidAddressesAreNotVerified) {
  for (const char* text :
       {"00001838000000", "20001838000000", "28001838000000", "8000183800000000000000000000"}) {
    EXPECT_EQ(mode_s_sender(signed_with(frame_of(text), 0xABCDEF)), (Sender{0xABCDEF, false}));
  }
}

TEST(ModeS, RefusesWrongLengthsAndRebroadcasts) {
  EXPECT_FALSE(mode_s_sender(frame_of("2451")));
  EXPECT_FALSE(mode_s_altitude(frame_of("2451")));
  EXPECT_FALSE(mode_s_sender(frame_of("8D4840D6202CC3")));
  EXPECT_TRUE(mode_s_sender(signed_with(frame_of("904840D6202CC371C32CE0000000"), 0)));
  EXPECT_FALSE(mode_s_sender(signed_with(frame_of("924840D6202CC371C32CE0000000"), 0)));
}

TEST(ModeS, ReadsBothAltitudeCodings) {
  EXPECT_EQ(mode_s_altitude(frame_of("20001838000000")), (PressureAltitude{38000, 25}));
  EXPECT_EQ(mode_s_altitude(frame_of("2000040A000000")), (PressureAltitude{0, 100}));
  EXPECT_FALSE(mode_s_altitude(frame_of("20000000000000")));
}

TEST(Adsb, LocatesEitherKindOfPositionNearAReference) {
  const Geodetic reference{52.258, 3.918, 0};
  const auto even =
      locate(adsb_position(frame_of("8D40621D58C382D690C8AC2863A7")).value(), reference);
  const auto odd =
      locate(adsb_position(frame_of("8D40621D58C386435CC412692AD6")).value(), reference);
  EXPECT_NEAR(even->lat_deg, 52.25720, 1e-5);
  EXPECT_NEAR(even->lon_deg, 3.91937, 1e-5);
  EXPECT_NEAR(odd->lat_deg, 52.26578, 1e-5);
  EXPECT_NEAR(odd->lon_deg, 3.93891, 1e-5);
}

TEST(Adsb, AVelocitySaysHowFarTheHeightIsFromTheAltitude) {
  EXPECT_EQ(adsb_height_less_altitude_ft(frame_of("8D485020994409940838175B284F")), 550);
  EXPECT_EQ(adsb_height_less_altitude_ft(frame_of("8D485020994409940838975B284F")), -550);
  EXPECT_FALSE(adsb_height_less_altitude_ft(frame_of("8DA05F219B06B6AF189400CBC33F")));
  EXPECT_FALSE(adsb_height_less_altitude_ft(frame_of("8D40621D58C382D690C8AC2863A7")));
}

TEST(Adsb, WrapsAtLongitude180AndStopsAtThePole) {
  // On the equator there are 59 even zones, so 180 degrees lies in the middle of one.
  EXPECT_NEAR(locate({false, 0, 65536 + 2148}, {0, 179.9, 0})->lon_deg, -179.9, 1e-4);
  EXPECT_FALSE(locate({false, 20000, 0}, {89.9, 0, 0}));
}

TEST(Adsb, APairNeedsNoReference) {
  const auto even = adsb_position(frame_of("8D40621D58C382D690C8AC2863A7")).value();
  const auto odd = adsb_position(frame_of("8D40621D58C386435CC412692AD6")).value();
  EXPECT_NEAR(locate_pair(even, odd).value().lat_deg, 52.25720, 1e-5);
  EXPECT_NEAR(locate_pair(even, odd).value().lon_deg, 3.91937, 1e-5);
  const auto mirrored = [](const CompactPosition& each) {
    return CompactPosition{each.odd, 131072 - each.lat, 131072 - each.lon};
  };
  EXPECT_NEAR(locate_pair(mirrored(even), mirrored(odd)).value().lat_deg, -52.25720, 1e-5);
  EXPECT_NEAR(locate_pair(mirrored(even), mirrored(odd)).value().lon_deg, -3.91937, 1e-5);
}

class RealFrames : public testing::Test {
 protected:
  static std::filesystem::path folder() { return WAM_SOURCE_DIR "/../shared/data/frames"; }

  void SetUp() override {
    if (!std::filesystem::exists(folder())) {
      GTEST_SKIP() << "no real data at " << folder();
    }
  }

  // The rows whose address is the one that we decode.
  static int matches(const char* file, std::size_t frame_column, std::size_t address_column) {
    std::ifstream rows(folder() / file);
    int count = 0;
    for (std::string row; std::getline(rows, row);) {
      std::erase_if(row, [](char c) { return c == '"' || c == '\r'; });
      std::vector<std::string> cells;
      boost::split(cells, row, [](char c) { return c == ','; });
      const auto sender = mode_s_sender(frame_of(cells.at(frame_column)));
      if (sender && sender->address == std::stoul(cells.at(address_column), nullptr, 16)) {
        ++count;
      }
    }
    return count;
  }
};

TEST_F(RealFrames, GiveTheirAddresses) {
  EXPECT_EQ(matches("sample_data_adsb.csv", 1, 2), 2000);
  EXPECT_EQ(matches("sample_data_commb_df20.csv", 2, 1), 4997);  // Three rows are damaged.
  EXPECT_EQ(matches("sample_data_commb_df21.csv", 2, 1), 5000);
}

TEST_F(RealFrames, DecodeAsPyModeSDoes) {
  boost::property_tree::ptree decodes;
  boost::property_tree::read_json(folder() / "golden_v2.json", decodes);
  ASSERT_EQ(decodes.size(), 600U);
  for (const auto& [text, decoded] : decodes) {
    SCOPED_TRACE(text);
    const Frame frame = frame_of(text);
    const auto squawk = mode_s_squawk(frame);
    const auto position = adsb_position(frame);
    EXPECT_EQ(mode_s_sender(frame)->address, std::stoul(decoded.get("icao", ""), nullptr, 16));
    EXPECT_EQ(mode_s_altitude(frame).value_or(PressureAltitude{}).ft, decoded.get("altitude", 0));
    EXPECT_EQ(squawk ? code_text(*squawk) : "", decoded.get("squawk", ""));
    EXPECT_EQ(mode_s_callsign(frame).value_or(""),
              boost::erase_all_copy(decoded.get("callsign", ""), "_"));
    EXPECT_EQ(position ? static_cast<int>(position->odd) : -1, decoded.get("cpr_format", -1));
  }
}

TEST_F(RealFrames, HaveTheRegistersThatPyModeSFinds) {
  boost::property_tree::ptree decodes;
  boost::property_tree::read_json(folder() / "golden_v2.json", decodes);
  int values = 0;
  for (const auto& entry : decodes) {
    const RegisterBits bits = register_of(frame_of(entry.first));
    const auto expect = [&](const char* name, std::optional<double> ours) {
      EXPECT_NEAR(ours.value_or(-1e9), entry.second.get(name, -1e9), 1e-9) << entry.first << name;
      ++values;
    };
    EXPECT_FALSE(advisory(bits));
    if (const std::string number = entry.second.get("bds", ""); number == "BDS40") {
      const VerticalIntention ours = vertical_intention(bits).value();
      expect("selected_altitude_mcp", ours.selected_alt_ft);
      expect("selected_altitude_fms", ours.fms_alt_ft);
      expect("baro_pressure_setting", ours.pressure_setting_hpa);
    } else if (number == "BDS50") {
      const TrackAndTurn ours = track_and_turn(bits).value();
      expect("roll", ours.roll_deg);
      expect("true_track", ours.track_deg);
      expect("groundspeed", ours.ground_speed_kt);
      expect("track_rate", ours.turn_deg_per_s);
      expect("true_airspeed", ours.true_airspeed_kt);
    } else if (number == "BDS60") {
      const HeadingAndSpeed ours = heading_and_speed(bits).value();
      expect("magnetic_heading", ours.magnetic_heading_deg);
      expect("indicated_airspeed", ours.indicated_airspeed_kt);
      expect("mach", ours.mach);
      expect("baro_vertical_rate", ours.pressure_climb_ft_per_min);
      expect("inertial_vertical_rate", ours.inertial_climb_ft_per_min);
    }
  }
  EXPECT_EQ(values, 77 * 3 + 111 * 5 + 158 * 5);
}

}  // namespace
}  // namespace wam
