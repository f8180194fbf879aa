#include "feed/writer.h"

#include <gmock/gmock.h>
#include <boost/json/parse.hpp>

#include "base/error.h"
#include "feed/test_reports.h"

namespace wam::feed {
namespace {

std::string written(const WriterOptions& options, const std::vector<engine::Report>& reports) {
  std::string text;
  const auto writer = make_writer(options, [&](std::string_view more) { text += more; });
  writer->on_publication(test_publication(reports));
  writer->finish();
  return text;
}

engine::Report at(double lat_deg, double lon_deg) {
  engine::Report report = test_report();
  report.lat_e6 = static_cast<std::int32_t>(lat_deg * 1e6);
  report.lon_e6 = static_cast<std::int32_t>(lon_deg * 1e6);
  return report;
}

const engine::Report kBare{.target = {engine::TargetKind::kModeAc, 26}};

TEST(Writer, SbsHas22Fields) {
  EXPECT_EQ(
      written({OutputFormat::kSbs}, {test_report(), kBare}),
      "MSG,3,1,1,ABCDEF,1,2026/12/13,12:00:00.000,2026/12/13,12:00:00.125,WAM12,35000,435,333,"
      "-33.500000,-70.250000,1000,7700,0,-1,0,0\r\n"
      "MSG,3,1,1,D0001A,1,1970/01/01,00:00:00.000,1970/01/01,00:00:00.000,,,,,"
      "0.000000,0.000000,,,,,0,\r\n");
}

TEST(Writer, CsvHasAFieldForEachColumn) {
  const std::string text = written(
      {.format = OutputFormat::kCsv, .clock = [] { return WallTime{7}; }}, {test_report(), kBare});
  const std::size_t rows = text.find('\n') + 1;
  EXPECT_EQ(std::count(text.begin(), text.begin() + static_cast<std::ptrdiff_t>(rows), ','), 29);
  EXPECT_EQ(
      text.substr(rows),
      "81,ABCDEF,1797163200000000000,1797163200125000000,-33.500000,-70.250000,10800.0,35000,"
      "7700,1 2 9 20,310,4095,WAM12,-100.00,200.00,5.08,49.0,24.5,90,7,0,0,0,general,0,,0,0,0,0\n"
      "0,~00001A,0,0,0.000000,0.000000,,,,,0,0,,,,,0.0,0.0,0,7,0,0,0,,0,,0,0,0,0\n");
}

TEST(Writer, AJoinedLineSaysWhereItComesFrom) {
  const auto joined = [](OutputFormat format) {
    std::string text;
    const auto writer =
        make_writer({.format = format, .clock = [] { return WallTime{7}; }, .is_joined = true},
                    [&](std::string_view lines) { text += lines; });
    const Origins origins{{81, {2, {engine::TargetKind::kModeAc, 26}, 9}}};
    writer->on_origins(origins);
    writer->on_publication(test_publication({test_report()}));
    return text;
  };
  using ::testing::EndsWith;
  EXPECT_THAT(joined(OutputFormat::kJson),
              EndsWith(R"("centre":2,"centre_target":"~00001A","centre_track":9,"received_ns":7})"
                       "\n"));
  EXPECT_THAT(joined(OutputFormat::kCsv),
              AllOf(::testing::HasSubstr(",centre,centre_target,centre_track\n81,"),
                    EndsWith(",2,~00001A,9\n")));
}

TEST(Writer, EveryFormatCarriesWhatATransponderFlags) {
  using ::testing::EndsWith;
  using ::testing::HasSubstr;
  engine::Report report = test_report();
  report.squawk = 01200;
  report.ident = report.on_ground = report.alert = true;
  report.emergency = engine::Emergency::kMinimumFuel;
  report.address_type = engine::AddressType::kNonIcao;

  EXPECT_THAT(written({OutputFormat::kJson}, {report}),
              HasSubstr(R"("ident":true,"on_ground":true,"alert":true,"emergency":"minimum_fuel",)"
                        R"("non_icao_address":true)"));
  EXPECT_THAT(written({OutputFormat::kCsv}, {report}),
              EndsWith(",90,1,1,1,minimum_fuel,1,,0,0,0,0\n"));
  EXPECT_THAT(written({OutputFormat::kSbs}, {report}),
              AllOf(HasSubstr(",B00FFF,"), EndsWith(",1200,-1,-1,-1,-1\r\n")));

  engine::Report later = test_report();
  later.squawk = 01200;
  later.time = later.time + 1s;
  const boost::json::value track =
      boost::json::parse(written({OutputFormat::kGeoJson}, {report, later}))
          .at_pointer("/features/0/properties");
  EXPECT_EQ(track.at("emergency"), "minimum_fuel");
  for (const char* flag : {"ident_ms", "on_ground_ms", "alert_ms", "emergency_ms"}) {
    EXPECT_EQ(track.at(flag), boost::json::parse("[1797163200000]")) << flag;
  }
}

TEST(Writer, JsonSaysThatASquawkIsStale) {
  EXPECT_THAT(written({OutputFormat::kJson}, {{.squawk = 02453, .track = 1, .squawk_stale = true}}),
              ::testing::HasSubstr(R"("squawk_stale":true)"));
}

TEST(Writer, JsonSaysThatAModeAcSquawkIsUnchecked) {
  const auto says_so = ::testing::HasSubstr(R"("codes_unchecked":true)");
  engine::Report report{.squawk = 02453, .track = 1};
  EXPECT_THAT(written({OutputFormat::kJson}, {report}), ::testing::Not(says_so));
  report.target.kind = engine::TargetKind::kModeAc;
  EXPECT_THAT(written({OutputFormat::kJson}, {report}), says_so);
}

TEST(Writer, EveryFormatThatCanHoldThemHasTheStateOfAdsbAndTheFlags) {
  using enum engine::AdsbVerdict;
  using ::testing::HasSubstr;
  using Case = std::tuple<engine::Report, const char*, const char*, const char*, char>;
  for (auto [report, json, csv, geojson, asterix] : std::initializer_list<Case>{
           {{.adsb = kSound}, R"("adsb":"sound")", ",sound,0,0,0,0\n", "adsb_sound_ms", '\x40'},
           {{.adsb = kFalse}, R"("adsb":"false")", ",false,0,0,0,0\n", "adsb_false_ms", '\x80'},
           {{.adsb_lost = true}, R"("adsb_lost":true)", ",lost,0,0,0,0\n", "adsb_lost_ms", '\xC0'},
           {{.time_unchecked = true},
            R"("time_unchecked":true)",
            ",,1,0,0,0\n",
            "time_unchecked_ms",
            '\x20'},
           {{.altitude_stale = true},
            R"("altitude_stale":true)",
            ",,0,1,0,0\n",
            "altitude_stale_ms",
            '\x10'},
           {{.target = {engine::TargetKind::kModeAc, 1}, .squawk = 02453},
            R"("codes_unchecked":true)",
            ",,0,0,0,1\n",
            "codes_unchecked_ms",
            '\x08'},
           {{.squawk = 07500, .squawk_from_mode_a = true},
            R"("codes_unchecked":true)",
            ",,0,0,0,1\n",
            "codes_unchecked_ms",
            '\x08'}}) {
    report.track = 1;
    report.time = report.published = test_report().time;
    EXPECT_THAT(written({OutputFormat::kJson}, {report}), HasSubstr(json));
    EXPECT_THAT(written({OutputFormat::kCsv}, {report}), ::testing::EndsWith(csv));
    EXPECT_THAT(written({OutputFormat::kGeoJson}, {report}), HasSubstr(geojson));
    EXPECT_THAT(written({OutputFormat::kAsterix}, {report}),
                HasSubstr(std::string{'\0', '\2', asterix}));
  }
}

TEST(Writer, SbsLeavesOutAReportThatItsUncheckedTimeCouldPut150MOff) {
  const engine::Report report{.track = 1, .accuracy = {.major_cm = 12'500}, .time_unchecked = true};
  EXPECT_EQ(written({OutputFormat::kSbs}, {report}), "");
}

TEST(Writer, SbsStatesAnEmergencyFromModeAByItsCodeAndItsFlag) {
  engine::Report report = test_report();
  report.squawk_from_mode_a = true;
  EXPECT_THAT(written({OutputFormat::kSbs}, {report}), ::testing::EndsWith(",7700,0,-1,0,0\r\n"));
}

TEST(Writer, SbsHasNoAltitudeThatIsStale) {
  engine::Report stale = test_report();
  stale.altitude_stale = true;
  engine::Report unknown = test_report();
  unknown.pressure_alt_ft.reset();
  EXPECT_EQ(written({OutputFormat::kSbs}, {stale}), written({OutputFormat::kSbs}, {unknown}));
}

// Prompt links, or a lasting delay before every agent: UtcTie.TimeByCountersIsSaidToBeUnchecked…
// shows that both give the same report. The line must hold whichever time the reply had.
TEST(Writer, SbsGivesNoTimeOfReplyThatIsUnchecked) {
  engine::Report as_dated = test_report();
  as_dated.time_unchecked = true;
  engine::Report as_sent = as_dated;
  as_sent.time = as_dated.time - 800ms;
  EXPECT_EQ(written({OutputFormat::kSbs}, {as_dated}), written({OutputFormat::kSbs}, {as_sent}));
  EXPECT_EQ(written({OutputFormat::kSbs}, {as_dated}),
            "MSG,3,1,1,ABCDEF,1,,,2026/12/13,12:00:00.125,WAM12,35000,435,333,"
            "-33.500000,-70.250000,1000,7700,0,-1,0,0\r\n");
}

TEST(Writer, JsonHasTheRegistersDecoded) {
  engine::Report report = test_report();
  report.registers = test_registers();
  EXPECT_THAT(written({OutputFormat::kJson}, {report}),
              ::testing::EndsWith(
                  R"(,"advisory":{"age_s":0.0,"ara":12416,"rac":0,"terminated":false,)"
                  R"("several_threats":false,"threat":"ABCDEF"},)"
                  R"("vertical_intention":{"age_s":0.3,"selected_alt_ft":13008,"fms_alt_ft":null,)"
                  R"("pressure_setting_hpa":1013.2},)"
                  R"("track_and_turn":{"age_s":1.2,"roll_deg":4.6,"track_deg":250.1,)"
                  R"("ground_speed_kt":248,"turn_deg_per_s":0.38,"true_airspeed_kt":268},)"
                  R"("heading_and_speed":{"age_s":1.2,"magnetic_heading_deg":250.5,)"
                  R"("indicated_airspeed_kt":251,"mach":0.412,"pressure_climb_ft_per_min":3808,)"
                  R"("inertial_climb_ft_per_min":3776}})"
                  "\n"));
}

TEST(Writer, EveryFormatWithAHeightSaysThatItIsUnchecked) {
  using ::testing::HasSubstr;
  engine::Report report = test_report();
  report.height_unchecked = true;
  EXPECT_THAT(written({OutputFormat::kJson}, {report}), HasSubstr(R"("height_unchecked":true)"));
  EXPECT_THAT(
      written({OutputFormat::kCsv}, {report}),
      AllOf(HasSubstr(",height_unchecked,codes_unchecked\n"), ::testing::EndsWith(",1,0\n")));
  EXPECT_THAT(written({OutputFormat::kGeoJson}, {report}),
              HasSubstr(R"("height_unchecked_ms":[1797163200000])"));
}

TEST(Writer, AnAreaMayCrossLongitude180) {
  const WriterOptions options{.area = parse_area("-10,170,10,-170")};
  for (const double lon_deg : {170.0, 180.0, -180.0, -170.0}) {
    EXPECT_NE(written(options, {at(0, lon_deg)}), "") << lon_deg;
  }
  EXPECT_EQ(written(options, {at(0, 169), at(0, -169), at(0, 0), at(11, 175)}), "");
}

TEST(Writer, AMalformedAreaIsRefused) {
  for (const char* text : {"1,2,3", "1,2,3,4,5", "3,2,1,4", "1,2,91,4", "1,200,3,4", "a,b,c,d"}) {
    EXPECT_THROW(static_cast<void>(parse_area(text)), Error) << text;
  }
}

TEST(Writer, GeoJsonCutsATrackAtLongitude180) {
  const auto features = boost::json::parse(written({OutputFormat::kGeoJson},
                                                   {at(1, 179), at(2, 179.5), at(3, -179.5)}))
                            .at("features")
                            .as_array();
  ASSERT_EQ(features.size(), 2U);
  EXPECT_EQ(features[0].at("properties").at("callsign"), "WAM12");
  EXPECT_EQ(features[0].at("geometry"), boost::json::parse(R"({"type":"LineString",
                "coordinates":[[179.0,1.0,10800.0],[179.5,2.0,10800.0]]})"));
  EXPECT_EQ(features[1].at("geometry").at("type"), "Point");
}

TEST(Writer, GeoJsonGivesNoLineWithAHeightAtOnlySomePositions) {
  engine::Report with_none = at(2, 5);
  with_none.height_dm.reset();
  const auto line = boost::json::parse(written({OutputFormat::kGeoJson}, {at(1, 5), with_none}))
                        .at_pointer("/features/0");
  EXPECT_EQ(line.at_pointer("/geometry/coordinates"), boost::json::parse("[[5.0,1.0],[5.0,2.0]]"));
  EXPECT_EQ(line.at_pointer("/properties/heights_m"), boost::json::parse("[10800.0,null]"));
}

TEST(Writer, GeoJsonOfNothingIsStillGeoJson) {
  EXPECT_TRUE(
      boost::json::parse(written({OutputFormat::kGeoJson}, {})).at("features").as_array().empty());
}

}  // namespace
}  // namespace wam::feed
