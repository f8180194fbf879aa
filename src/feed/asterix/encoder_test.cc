// What the encoder writes is judged as Wireshark's decoder reads it.
#include "feed/asterix/encoder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <boost/algorithm/string/split.hpp>
#include <cstdlib>
#include <fstream>
#include <set>

#include "base/scratch_folder.h"
#include "feed/test_reports.h"
#include "net/test_switchboard.h"

namespace wam::feed::asterix {
namespace {

using ::testing::DoubleNear;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

using Fields = std::map<std::string, std::vector<double>>;

// Stations in rows of 20 to the north-east of the test aircraft, and five beacons.
Network grid(StationId stations) {
  Network network;
  for (StationId id = 1; id <= stations; ++id) {
    const StationId row = id / 20;
    network.stations.push_back({id, "", {-33.5 + row * 0.02, -70.25 + id % 20 * 0.02}});
  }
  for (Address address = 1; address <= 5; ++address) {
    network.beacons.push_back({address, "", {-33.5, -70.25}});
  }
  return network;
}

class Asterix : public ::testing::Test {
 protected:
  void SetUp() override {
    if (std::system("command -v tshark text2pcap > /dev/null") != 0) {
      GTEST_SKIP() << "tshark is not installed";
    }
    start({{{1, 2}}});
  }

  void start(const std::vector<Source>& sources, StationId stations = 220,
             bool takes_over = false) {
    encoder.emplace(sources, sink, takes_over);
    encoder->on_welcome(cluster::welcome_for(
        {.members = net::TestSwitchboard::members(3), .network = grid(stations)}));
  }

  void publish(std::vector<engine::Report> reports, std::vector<engine::TrackEnd> ended = {}) {
    const engine::Publication publication = test_publication(std::move(reports), std::move(ended));
    tick = publication.tick;
    encoder->on_publication(publication);
  }

  void publish_condition(const engine::NetworkCondition& condition = {.tied_to_utc = true},
                         const engine::Verdict& verdict = {engine::Fitness::kFit}) {
    encoder->on_publication({.tick = tick, .condition = condition, .verdict = verdict});
  }

  // The values of each field, in order. No packet may be malformed.
  Fields decode(const std::vector<std::string>& names) {
    ScratchFolder folder;
    std::string dump;
    for (const std::string& block : blocks) {
      EXPECT_LE(block.size(), 1400U);
      dump += fmt::format("0000 {:02x}\n", fmt::join(Bytes(block.begin(), block.end()), " "));
    }
    folder.write("dump", dump);
    const std::string command = fmt::format(
        "cd {} && (text2pcap -u 8600,8600 dump pcap && tshark -r pcap -T fields -e _ws.malformed "
        "-e _ws.expert -e asterix.{} > fields) > log 2>&1",
        folder.path().string(), fmt::join(names, " -e asterix."));
    EXPECT_EQ(std::system(command.c_str()), 0);
    Fields fields;
    std::ifstream lines(folder.path() / "fields");
    for (std::string line; std::getline(lines, line);) {
      std::vector<std::string> columns;
      boost::split(columns, line, [](char c) { return c == '\t'; });
      EXPECT_EQ(columns.at(0) + columns.at(1), "");
      for (std::size_t i = 0; i < names.size(); ++i) {
        std::istringstream values(columns.at(i + 2));
        for (std::string value; std::getline(values, value, ',');) {
          fields[names[i]].push_back(std::strtod(value.c_str(), nullptr));
        }
      }
    }
    return fields;
  }

  // Each field comes once, with this value to within that.
  void expect_one_of_each(const std::map<std::string, std::pair<double, double>>& expected) {
    std::vector<std::string> names;
    std::ranges::transform(expected, std::back_inserter(names),
                           [](auto& field) { return field.first; });
    Fields fields = decode(names);
    for (const auto& [name, value] : expected) {
      EXPECT_THAT(fields[name], ElementsAre(DoubleNear(value.first, value.second))) << name;
    }
  }

  void start_adsb(const Area& area = {}) {
    encoder.emplace(std::vector<Source>{}, sink, false, AdsbSource({1, 3}, area, sink));
  }

  Sink sink = [this](std::string_view block) { blocks.emplace_back(block); };
  std::optional<Encoder> encoder;
  engine::Tick tick{1, test_report().published};
  std::vector<std::string> blocks;
};

engine::Report aircraft(std::uint32_t number, Duration after_noon = 0s, double lat_deg = -33.5) {
  engine::Report report = test_report();
  report.target.id = report.track = number;
  report.time = report.time + after_noon;
  report.lat_e6 = static_cast<std::int32_t>(lat_deg * 1e6);
  return report;
}

TEST_F(Asterix, AReportHasEveryItem) {
  publish({test_report()});
  expect_one_of_each({{"020_010_SAC", {1, 0}},          {"020_010_SIC", {2, 0}},
                      {"020_020_SSR", {0, 0}},          {"020_020_MS", {1, 0}},
                      {"020_140_VALUE", {43'200, 0}},   {"020_041_LAT", {-33.5, 6e-6}},
                      {"020_041_LON", {-70.25, 6e-6}},  {"020_042_X", {-23'230, 5}},
                      {"020_042_Y", {-55'483, 5}},      {"020_161_TRN", {4095, 0}},
                      {"020_170_TRE", {0, 0}},          {"020_170_CDM", {1, 0}},
                      {"020_070_MODE3A", {07700, 0}},   {"020_202_VX", {-100, 1}},
                      {"020_202_VY", {200, 1}},         {"020_090_FL", {350, 0}},
                      {"020_220_VALUE", {0xABCDEF, 0}}, {"020_105_VALUE", {35'433, 4}},
                      {"020_500_SDP_X", {20, 0}},       {"020_500_SDP_Y", {10, 0}},
                      {"020_500_SDH_VALUE", {30, 0}}});
  // "WAM12" in six-bit letters; stations 20, 9, 2 and 1, counted from the right; no flags;
  // the covariance.
  EXPECT_THAT(blocks.at(0), HasSubstr("\x80\x5C\x13\x71\xCA\x08\x20"));
  EXPECT_THAT(blocks.at(0), HasSubstr(std::string("\x03\x08\x01\x03\0\0\x09\x80\x40", 9)));
}

TEST_F(Asterix, AnUncheckedHeightHasAnErrorThatCoversAFalseAltitude) {
  engine::Report unchecked = aircraft(2);
  unchecked.height_unchecked = true;
  publish({aircraft(1), unchecked});
  EXPECT_THAT(decode({"020_500_SDH_VALUE"})["020_500_SDH_VALUE"], ElementsAre(30, 10'000));
}

TEST_F(Asterix, ThePlaceInThePlaneDoesNotLeapWhenTheHeightIsNull) {
  std::vector reports{aircraft(1), aircraft(2)};
  reports[1].lat_e6 = reports[0].lat_e6 += 2'500'000;
  reports[1].lon_e6 = reports[0].lon_e6;
  reports[0].height_dm = 108'000;
  reports[1].height_dm.reset();
  reports.push_back(reports[1]);
  reports[2].target.id = reports[2].track = 3;
  reports[2].pressure_alt_ft.reset();
  publish(reports);
  const auto north_m = decode({"020_042_Y"})["020_042_Y"];
  EXPECT_NEAR(north_m.at(0), north_m.at(1), 15);
  EXPECT_NEAR(north_m.at(0), north_m.at(2), 15);
}

TEST_F(Asterix, AStaleAltitudeIsNotValidated) {
  std::vector reports{aircraft(1), aircraft(2), aircraft(3)};
  reports[1].altitude_stale = reports[2].altitude_stale = true;
  reports[2].pressure_alt_ft = -500;
  publish(reports);
  Fields fields = decode({"020_090_V", "020_090_G", "020_090_FL"});
  EXPECT_THAT(fields["020_090_V"], ElementsAre(0, 1, 1));
  EXPECT_THAT(fields["020_090_G"], Each(0));
  EXPECT_THAT(fields["020_090_FL"], ElementsAre(350, 350, -5));
}

TEST_F(Asterix, AnUncheckedTimeHasAnErrorThatCoversTheWayFlown) {
  engine::Report unchecked = aircraft(2);
  unchecked.velocity = {.east_cm_per_s = 20'000};
  unchecked.time_unchecked = true;
  publish({aircraft(1), unchecked});
  Fields fields = decode({"020_500_SDP_X", "020_500_SDP_Y"});
  EXPECT_THAT(fields["020_500_SDP_X"], ElementsAre(20, DoubleNear(std::hypot(20, 300 / 2), 1)));
  EXPECT_THAT(fields["020_500_SDP_Y"], ElementsAre(10, 10));
}

TEST_F(Asterix, AModeAcTargetHasNoAddressAndMayBeBelowSeaLevel) {
  publish({{.target = {engine::TargetKind::kModeAc, 5},
            .time = kTestMidnight,
            .lon_e6 = 180'000'000,
            .pressure_alt_ft = -500,
            .shared_address = true}});
  Fields fields =
      decode({"020_020_SSR", "020_220_VALUE", "020_090_FL", "020_090_V", "020_041_LON"});
  EXPECT_THAT(fields["020_020_SSR"], ElementsAre(1));
  EXPECT_THAT(fields["020_220_VALUE"], IsEmpty());
  EXPECT_THAT(fields["020_090_FL"], ElementsAre(-5));
  EXPECT_THAT(fields["020_090_V"], ElementsAre(0));
  EXPECT_THAT(fields["020_041_LON"], ElementsAre(-180));
}

TEST_F(Asterix, FlagsAndDoubtedSquawksAreCarried) {
  std::vector reports{aircraft(1), aircraft(2), aircraft(3), aircraft(4)};
  reports[1].ident = reports[1].squawk_stale = true;
  reports[2].on_ground = true;
  reports[2].address_type = engine::AddressType::kNonIcao;
  reports[3].alert = true;
  reports[3].former_squawk = 01200;
  reports[3].squawk.reset();
  reports[3].emergency = engine::Emergency::kNoCommunications;
  reports[3].emergency_state = 2;  // Version 3's lost link.
  reports[0].fine_altitude = true;
  publish(reports);
  Fields fields =
      decode({"020_020_SPI", "020_020_GBS", "020_070_V", "020_070_L", "020_070_MODE3A",
              "020_230_STAT", "020_230_ARC", "020_250_BDS1", "020_250_BDS2", "020_161_TRN"});
  EXPECT_THAT(fields["020_020_SPI"], ElementsAre(0, 1, 0, 0));
  EXPECT_THAT(fields["020_020_GBS"], ElementsAre(0, 0, 1, 0));
  EXPECT_THAT(fields["020_070_V"], ElementsAre(0, 0, 0, 1));
  EXPECT_THAT(fields["020_070_L"], ElementsAre(0, 1, 0, 1));
  EXPECT_THAT(fields["020_070_MODE3A"], ElementsAre(07700, 07700, 07700, 01200));
  EXPECT_THAT(fields["020_230_STAT"], ElementsAre(0, 5, 1, 2));
  EXPECT_THAT(fields["020_230_ARC"], ElementsAre(1, 0, 0, 0));
  EXPECT_THAT(fields["020_250_BDS1"], ElementsAre(6));
  EXPECT_THAT(fields["020_250_BDS2"], ElementsAre(1));
  EXPECT_THAT(fields["020_161_TRN"], ElementsAre(1, 2, 3, 4));
  // tshark shows neither the third octet of I020/020 nor what a register holds.
  EXPECT_THAT(blocks.at(0), AllOf(HasSubstr("\x01\x02\x41\x11\x40"), HasSubstr("\x01\xE1\x40")));
}

TEST_F(Asterix, TimeRisesStrictlyAcrossMidnight) {
  publish({aircraft(1, 12h - 17ms), aircraft(1, 12h - 1ms), aircraft(1, 12h + 2ms),
           aircraft(1, 12h + 15ms)},
          {{{.id = 1}, 1}});
  Fields fields = decode({"020_140_VALUE", "020_170_TRE"});
  EXPECT_THAT(fields["020_140_VALUE"], ElementsAre(86'400 - 2.0 / 128, 0, 2.0 / 128, 3.0 / 128));
  EXPECT_THAT(fields["020_170_TRE"], ElementsAre(0, 0, 0, 1));
}

TEST_F(Asterix, ARestartedEncoderGivesTheSameNumbersAndEndsOldTracks) {
  publish({aircraft(7), aircraft(9)});
  start({{{1, 2}}});
  publish({aircraft(9, 1s)}, {{{.id = 7}, 7}});
  Fields fields = decode({"020_161_TRN", "020_170_TRE"});
  EXPECT_THAT(fields["020_161_TRN"], ElementsAre(7, 9, 9, 7));
  EXPECT_THAT(fields["020_170_TRE"], ElementsAre(0, 0, 0, 1));
}

TEST_F(Asterix, ANumberRestsBeforeAnotherAircraftGetsIt) {
  publish({aircraft(7)}, {{{.id = 7}, 7}});
  publish({aircraft(4096 + 7, 29s)});
  publish({aircraft(8192 + 7, 31s)});
  EXPECT_THAT(decode({"020_161_TRN"})["020_161_TRN"], ElementsAre(7, 7, 8, 7));
}

TEST_F(Asterix, TooManyTracksAreFlaggedAndNoNumberIsShared) {
  publish_condition();
  std::vector<engine::Report> crowd;
  for (std::uint32_t number = 1; number <= 4200; ++number) {
    crowd.push_back(aircraft(number));
  }
  publish(crowd);
  publish_condition();
  Fields fields = decode({"020_161_TRN", "019_550_OVL", "019_550_NOGO"});
  const std::vector<double>& numbers = fields["020_161_TRN"];
  EXPECT_EQ(numbers.size(), 4096U);
  EXPECT_EQ(std::set(numbers.begin(), numbers.end()).size(), 4096U);
  EXPECT_THAT(fields["019_550_OVL"], ElementsAre(0, 1));
  EXPECT_THAT(fields["019_550_NOGO"], ElementsAre(0, 1));
}

TEST_F(Asterix, PastTheNumbersOfOneSourceALaterFeedStillNumbersAlike) {
  const std::vector<Source> sources = propose_sources(grid(220), {1, 1}, 9000);
  const std::vector crowd{aircraft(8192 + 7, 1s), aircraft(4096 + 7, 1s), aircraft(7, 1s)};
  start(sources);
  publish({aircraft(7), aircraft(4096 + 7)});
  blocks.clear();
  publish(crowd, {{{.id = 4096 + 7}, 4096 + 7}});
  const std::vector<std::string> of_first_feed = std::exchange(blocks, {});
  start(sources);
  publish(crowd, {{{.id = 4096 + 7}, 4096 + 7}});
  EXPECT_EQ(blocks, of_first_feed);
  publish_condition();
  publish({aircraft(12'288, 2s)});
  publish_condition();
  Fields fields = decode({"020_010_SIC", "020_161_TRN", "019_550_OVL"});
  EXPECT_THAT(fields["020_010_SIC"], ElementsAre(1, 2, 2, 3));
  EXPECT_THAT(fields["020_161_TRN"], Each(7));
  EXPECT_THAT(fields["019_550_OVL"], ElementsAre(0, 0, 0, 0, 0, 1));
}

TEST_F(Asterix, AFileOfAreasMustSayWhichTracksEachCarries) {
  ScratchFolder folder;
  EXPECT_THAT(
      [&] {
        return read_sources(
            folder.write("old.csv", "sac,sic,south,west,north,east\n1,2,-90,-80,0,0\n"));
      },
      ::testing::ThrowsMessage<Error>(HasSubstr("first_track")));
  start(read_sources(
      folder.write("a.csv", "sac,sic,south,west,north,east,first_track\n1,2,-90,-80,0,0,all\n")));
  publish({aircraft(7), aircraft(20'480 + 7)});
  EXPECT_THAT(decode({"020_161_TRN"})["020_161_TRN"], ElementsAre(7, 8));
  EXPECT_THROW(std::ignore = read_sources(folder.write(
                   "b.csv", "sac,sic,south,west,north,east,first_track\n1,2,-90,-80,0,0,4000\n")),
               Error);
}

TEST_F(Asterix, ANumberThatAnotherFeedMightNotGiveIsFlaggedUnlessItWasAskedFor) {
  for (const bool asked : {false, true}) {
    start({{.id = {1, 2}, .may_renumber = asked}});
    publish({aircraft(7)});
    publish_condition();
    publish({aircraft(4096 + 9)});
    publish_condition();
  }
  EXPECT_THAT(decode({"019_550_OVL"})["019_550_OVL"], ElementsAre(0, 1, 0, 0));
}

TEST_F(Asterix, ALargeNetworkMustSayHowItsTracksAreNumbered) {
  ScratchFolder folder;
  const auto corner = [&](const std::string& first_track) {
    return read_sources(folder.write(
        "a.csv", "sac,sic,south,west,north,east,first_track\n1,2,-90,-80,-33.4,0," + first_track));
  };
  const Source without_file{{1, 2}, {-90, -80, -33.4, 0}};
  EXPECT_NO_THROW(start({without_file}, 255));
  EXPECT_THROW(start({without_file}, 256), Error);
  EXPECT_THROW(corner(""), Error);
  EXPECT_NO_THROW(start(corner("all"), 256));
  EXPECT_NO_THROW(start(corner("0"), 256));
  EXPECT_THROW(corner("0\n1,3,-90,-80,-33.4,0,8192"), Error);
  EXPECT_THROW(corner("0\n1,3,-90,-80,-33.4,0,0"), Error);
  EXPECT_THROW(corner("0\n1,3,-90,-80,-33.4,0,all"), Error);
}

TEST_F(Asterix, EachAreaRefersToItsNearestPointToTheClustersWhateverItsStations) {
  ScratchFolder folder;
  const auto sources = read_sources(folder.write(
      "a.csv",
      "sac,sic,south,west,north,east,first_track,reference_lat,reference_lon\n"
      "1,1,-40,-80,-30,-60,0,,\n1,2,-30,-68,0,170,0,,\n1,3,-50,-80,-40,0,0,-45.5,-71\n"));
  for (const StationId stations : {5, 220}) {
    start(sources);
    encoder->on_welcome({.network = grid(stations), .reference_point = Geodetic{-34, -72}});
    publish_condition();
  }
  Fields fields = decode({"019_600_LAT", "019_600_LON"});
  const auto are = [](const std::vector<double>& degrees) {
    return ::testing::Pointwise(DoubleNear(1e-6), degrees);
  };
  EXPECT_THAT(fields["019_600_LAT"], are({-34, -30, -45.5, -34, -30, -45.5}));
  EXPECT_THAT(fields["019_600_LON"], are({-72, -68, -71, -72, -68, -71}));
}

TEST_F(Asterix, ABreakInHistoryEndsEveryTrackAndFreesItsNumber) {
  publish({aircraft(7)});
  encoder->on_break();
  engine::Report other = aircraft(8, 2s);
  other.track = 7;
  publish({other});
  Fields fields = decode({"020_161_TRN", "020_170_TRE"});
  EXPECT_THAT(fields["020_161_TRN"], ElementsAre(7, 7, 7));
  EXPECT_THAT(fields["020_170_TRE"], ElementsAre(0, 1, 0));
}

TEST_F(Asterix, ATrackThatEndedWhileTickTimeWasAheadIsReportedOnceThatIsSetBack) {
  publish({aircraft(7), aircraft(8)});
  encoder->on_publication({.tick = {2, test_report().published + 1h},
                           .ended = {{aircraft(7).target, 7}, {aircraft(8).target, 8}}});
  engine::Report returned = aircraft(7, 70s);
  returned.track = 8;
  publish({returned});
  Fields fields = decode({"020_161_TRN", "020_170_TRE"});
  EXPECT_THAT(fields["020_161_TRN"], ElementsAre(7, 8, 7, 8, 8));
  EXPECT_THAT(fields["020_170_TRE"], ElementsAre(0, 0, 1, 1, 0));
}

TEST_F(Asterix, ATrackPassesFromOneAreaToTheNext) {
  start({{{1, 1}, {.north_deg = -33}}, {{1, 2}, {.south_deg = -33}}});
  publish({aircraft(1, 0s, -33.01)});
  publish({aircraft(1, 5s, -32.99)});
  publish({aircraft(1, 10s, -32.97)});
  publish({aircraft(1, 15s, -32.95)});
  Fields fields = decode({"020_010_SIC", "020_170_TRE"});
  EXPECT_THAT(fields["020_010_SIC"], ElementsAre(1, 1, 2, 1, 2, 2));
  EXPECT_THAT(fields["020_170_TRE"], ElementsAre(0, 0, 0, 1, 0, 0));
}

TEST_F(Asterix, AnAreaEndsTheTracksThatTheProcessBeforeMayHaveSent) {
  start({{{1, 1}, {.north_deg = -33}}}, 220, true);
  // 1 is far outside, 2 is just too far, and 3 has fallen silent.
  publish({aircraft(1, 0s, -32), aircraft(2, 0s, -32.97)});
  publish({aircraft(2, 5s, -32.99)});
  publish({aircraft(4, 30s, -32)}, {{aircraft(1).target, 1}, {aircraft(3).target, 3}});
  Fields fields = decode({"020_161_TRN", "020_170_TRE"});
  EXPECT_THAT(fields["020_161_TRN"], ElementsAre(2, 3));
  EXPECT_THAT(fields["020_170_TRE"], Each(1));
}

TEST_F(Asterix, AnAreaGoesOnWithATrackAtItsBorderThatTheProcessBeforeMayHaveSent) {
  start({{{1, 1}, {.north_deg = -33}}}, 220, true);
  publish({aircraft(2, 0s, -32.99)});
  publish({aircraft(2, 5s, -32.99)});
  EXPECT_THAT(decode({"020_170_TRE"})["020_170_TRE"], ElementsAre(0, 0));
}

TEST(Site, AStationThatIsAddedHasItsIdAsItsNumber) {
  Site site({});
  Network network{.stations = {{255 + 7, "", {-33, -70}}}};
  site.describe(network);
  ASSERT_EQ(site.numbers().at(255 + 7), 7);
  network.stations.push_back({7, "", {-33, -70.1}});
  site.describe(network);
  EXPECT_EQ(site.numbers().at(7), 7);
  EXPECT_EQ(site.numbers().at(255 + 7), 8);
}

// As when a file catches up, since a welcome describes the present.
TEST_F(Asterix, AReportNamesAStationThatHasBeenRemovedSince) {
  engine::Report report = test_report();
  report.stations = {1, 2, 3, 20};
  for (const StationId stations : {20, 19}) {
    start({{{1, 2}}});
    encoder->on_welcome({.network = grid(stations)});
    publish({report});
  }
  EXPECT_EQ(blocks.at(0), blocks.at(1));
}

TEST(Site, ARemovedStationDoesNotGetAnothersNumber) {
  Network network = grid(3);
  network.stations.push_back({255 + 4, "", {-33.5, -70.25}});
  Site site({});
  site.describe(network);
  EXPECT_EQ(site.number_of(255 + 4), 4);
  EXPECT_EQ(site.number_of(4), std::nullopt);
  EXPECT_EQ(site.number_of(5), 5);
}

TEST_F(Asterix, StatusNamesWhatHasFailedAndGoesOnThroughSilence) {
  publish_condition();
  publish_condition(
      {{3}, {4}, {2}, false},
      {engine::Fitness::kDegraded, {}, {{.cause = engine::Cause::kNodeDown, .ids = {2}}}});
  encoder->on_silence(test_report().published + 1s);
  Fields fields =
      decode({"019_550_NOGO", "019_550_TSV", "019_550_TTF", "019_551_TP2B", "019_552_RSI",
              "019_552_RSS", "019_552_RSO", "019_553_REFTR2", "019_600_LAT"});
  EXPECT_THAT(fields["019_550_NOGO"], ElementsAre(0, 1, 2));
  EXPECT_THAT(fields["019_550_TSV"], ElementsAre(0, 1, 1));
  EXPECT_THAT(fields["019_550_TTF"], ElementsAre(0, 1, 0));
  EXPECT_THAT(fields["019_551_TP2B"], ElementsAre(1, 0));
  EXPECT_THAT(fields["019_553_REFTR2"], ElementsAre(3, 2));
  EXPECT_THAT(fields["019_600_LAT"], Each(DoubleNear(-33, 1e-6)));
  ASSERT_EQ(fields["019_552_RSI"].size(), 440U);
  EXPECT_EQ(fields["019_552_RSI"].back(), 220);
  const auto second_to_fourth = [&](const char* name) {
    return std::span(fields[name]).subspan(221, 3);
  };
  EXPECT_TRUE(std::ranges::equal(second_to_fourth("019_552_RSS"), std::array{1, 0, 0}));
  EXPECT_TRUE(std::ranges::equal(second_to_fourth("019_552_RSO"), std::array{1, 0, 1}));
}

TEST_F(Asterix, EachAreaIsReleasedByItsOwnShareOfTheBlindStations) {
  // Rows 0 and 1 are blind, and one station of the next three.
  start({{{1, 1}},
         {{1, 2}, {-34, -71, -33.47, -69}},
         {{1, 3}, {-33.47, -71, -33.41, -69}},
         {{1, 4}, {-33.41, -71, -33, -69}}});
  engine::Verdict::Reason blind{.cause = engine::Cause::kBlindArea, .count = 40, .of = 220};
  for (StationId id = 1; id <= blind.count; ++id) {
    blind.ids.push_back(id);
  }
  publish_condition({.tied_to_utc = true}, {engine::Fitness::kDegraded, {}, {blind}});
  publish_condition({.tied_to_utc = true}, engine::verdict_on_silence({}));
  EXPECT_THAT(decode({"019_550_NOGO"})["019_550_NOGO"], ElementsAre(1, 2, 1, 0, 2, 2, 2, 2));
}

TEST_F(Asterix, ALargeNetworkNeedsAreasAndThoseProposedFit) {
  EXPECT_THROW(start({{{1, 2}}}, 256), Error);
  EXPECT_THROW(std::ignore = propose_sources(grid(2200), {1, 120}), Error);
  ScratchFolder folder;
  const auto sources =
      read_sources(folder.write("areas.csv", sources_csv(propose_sources(grid(2200), {1, 1}))));
  start(sources, 2200);
  for (const double lon_deg : {-180.0, -70.1, 0.0, 110.5, 179.9}) {
    const auto holds = [&](const Source& source) {
      return source.area.contains({-32.001, lon_deg});
    };
    EXPECT_GE(std::ranges::count_if(sources, holds), 1) << lon_deg;
  }
  publish_condition();
  Fields fields = decode({"019_010_SIC", "019_550_OVL", "019_552_RSI"});
  EXPECT_EQ(fields["019_010_SIC"].size(), 160U);
  EXPECT_THAT(fields["019_550_OVL"], Each(0));
  const std::vector<double>& numbers = fields["019_552_RSI"];
  EXPECT_EQ(std::set(numbers.begin(), numbers.begin() + 255).size(), 255U);
}

// The first three messages are the worked examples of "The 1090 Megahertz Riddle".
engine::AdsbReport broadcast(Address address = 0x40621D) {
  using engine::Register;
  return {.address = address,
          .time = test_report().time,
          .lat_e6 = -33'500'000,
          .lon_e6 = -70'250'000,
          .position = {0x59, 0xC3, 0x82, 0xD6, 0x90, 0xC8, 0xAC},
          .velocity = Register{{0x99, 0x44, 0x09, 0x94, 0x08, 0x38, 0x17}, 5},
          .identification = Register{{0x23, 0x2C, 0xC3, 0x71, 0xC3, 0x2C, 0xE0}, 31},
          .status = Register{{0xE1, 0x2A, 0xAA}, 7},
          .advisory = Register{{0xE2, 0xC2, 0x00, 0x06, 0xAF, 0x37, 0xBC}, 2},
          .target_state = Register{{0xEA, 0x21, 0x48, 0x57, 0x65, 0x5F, 0x8C}, 9},
          .operational_status = Register{{0xF8, 0x21, 0x00, 0x02, 0x00, 0x59, 0xB8}, 20}};
}

TEST_F(Asterix, AnAdsbReportHasEveryItem) {
  start_adsb();
  encoder->on_publication({.tick = tick, .adsb = {broadcast()}});
  expect_one_of_each({{"021_010_SIC", {3, 0}},
                      {"021_040_ATP", {0, 0}},
                      {"021_040_ARC", {0, 0}},
                      {"021_040_CL", {0, 0}},
                      {"021_130_LAT", {-33.5, 2e-5}},
                      {"021_130_LON", {-70.25, 2e-5}},
                      {"021_080_VALUE", {0x40621D, 0}},
                      {"021_073_VALUE", {43'200, 0}},
                      {"021_075_VALUE", {43'199.5, 0}},
                      {"021_077_VALUE", {43'200.125, 0}},
                      {"021_140_VALUE", {38'550, 0}},
                      {"021_145_VALUE", {380, 0}},
                      {"021_090_NUCPNIC", {9, 0}},
                      {"021_090_NACP", {9, 0}},
                      {"021_090_SIL", {3, 0}},
                      {"021_090_NICBARO", {1, 0}},
                      {"021_090_SDA", {2, 0}},
                      {"021_090_GVA", {2, 0}},
                      {"021_210_VN", {2, 0}},
                      {"021_210_LTT", {2, 0}},
                      {"021_070_MODE3A", {07700, 0}},
                      {"021_200_PS", {1, 0}},
                      {"021_200_LNAV", {0, 0}},
                      {"021_157_GVR", {-832, 4}},
                      {"021_160_GS", {159.2 / 3600, 1e-4}},
                      {"021_160_TA", {182.88, 0.01}},
                      {"021_020_VALUE", {3, 0}},
                      {"021_146_S", {2, 0}},
                      {"021_146_ALT", {17'000, 0}},
                      {"021_260_ARA", {0x3080, 0}},
                      {"021_295_M3A_VALUE", {0.7, 1e-6}},
                      {"021_295_QI_VALUE", {2, 1e-6}},
                      {"021_295_SAL_VALUE", {0.9, 1e-6}},
                      {"021_295_TI2_VALUE", {3.1, 1e-6}},
                      {"021_295_TS_VALUE", {0.7, 1e-6}},
                      {"021_295_ARA_VALUE", {0.2, 1e-6}}});
  EXPECT_THAT(blocks.at(0), HasSubstr("\x2C\xC3\x71\xC3\x2C\xE0"));  // KLM1023
}

TEST_F(Asterix, AnAdsbReportHasItsPositionIntegrityCategory) {
  start_adsb();
  std::vector<engine::AdsbReport> reports;
  std::vector<double> expected;
  for (const auto& [version, type, a, b, category] : {std::array{2, 13, 0, 1, 9},
                                                      {2, 13, 0, 0, 8},
                                                      {2, 13, 1, 1, 7},
                                                      {2, 11, 1, 1, 12},
                                                      {2, 16, 0, 0, 3},
                                                      {1, 13, 0, 1, 8},
                                                      {1, 13, 1, 0, 7},
                                                      {0, 16, 0, 0, 2}}) {
    engine::AdsbReport& report = reports.emplace_back(broadcast(reports.size() + 1));
    report.position[0] = static_cast<std::uint8_t>(type << 3 | b);
    report.operational_status.value().bits[5] = static_cast<std::uint8_t>(version << 5 | a << 4);
    expected.push_back(category);
  }
  encoder->on_publication({.tick = tick, .adsb = reports});
  EXPECT_EQ(decode({"021_090_PIC"})["021_090_PIC"], expected);
}

TEST_F(Asterix, AnAdsbReportHasWhatOlderAndSimplerSetsBroadcast) {
  start_adsb();
  engine::AdsbReport report = broadcast();
  report.position[0] = 20 << 3;
  report.velocity.value().bits[1] |= 0x80;
  report.status.value().bits[1] |= 0xE0;
  report.advisory = engine::Register{{0xE2}};
  report.target_state = engine::Register{{0xE9, 0x80, 0x41, 0x00}};  // 12,000 ft, from the FMS.
  report.operational_status.reset();
  encoder->on_publication({.tick = tick, .adsb = {report}});
  expect_one_of_each({{"021_140_VALUE", {38'000, 0}},
                      {"021_040_SAA", {0, 0}},
                      {"021_146_S", {3, 0}},
                      {"021_146_ALT", {12'000, 0}},
                      {"021_200_ICF", {1, 0}},
                      {"021_200_PS", {1, 0}}});
  Fields absent = decode({"021_145_VALUE", "021_260_ARA"});
  EXPECT_THAT(absent["021_145_VALUE"], IsEmpty());
  EXPECT_THAT(absent["021_260_ARA"], IsEmpty());
}

TEST_F(Asterix, AnAdsbReportCarriesOurCheck) {
  start_adsb();
  std::vector reports{broadcast(1), broadcast(2), broadcast(3)};
  reports[0].check = engine::AdsbVerdict::kFalse;
  reports[1].time_unchecked = true;
  reports[2].check = engine::AdsbVerdict::kSound;
  encoder->on_publication({.tick = tick, .adsb = reports});
  Fields fields = decode({"021_040_CL", "021_040_IPC"});
  EXPECT_THAT(fields["021_040_CL"], ElementsAre(1, 2, 0));
  EXPECT_THAT(fields["021_040_IPC"], ElementsAre(1));
  EXPECT_THAT(blocks.at(0), ::testing::EndsWith("\x02\x40"));
}

TEST_F(Asterix, AdsbComesOnceAndOnlyFromItsArea) {
  start_adsb({.north_deg = 0});
  engine::AdsbReport outside = broadcast(2);
  outside.lat_e6 = 1;
  encoder->on_publication({.tick = tick, .adsb = {broadcast(1), outside}});
  encoder->on_publication({.tick = tick, .adsb = {broadcast(1)}});  // From the other centre.
  EXPECT_THAT(decode({"021_080_VALUE"})["021_080_VALUE"], ElementsAre(1));
}

TEST_F(Asterix, TheAdsbServiceTellsOfSpoofingAndSilence) {
  start_adsb();
  publish_condition();
  publish_condition(
      {.tied_to_utc = true},
      {.fitness = engine::Fitness::kDegraded,
       .interference = {{.kind = engine::InterferenceKind::kSpoofing, .aircraft = {1}}}});
  encoder->on_silence(tick.time);
  Fields fields =
      decode({"023_000_VALUE", "023_100_NOGO", "023_100_SPO", "023_110_STAT", "023_101_SSRP"});
  EXPECT_THAT(fields["023_000_VALUE"], ElementsAre(1, 2, 1, 2, 1, 2));
  EXPECT_THAT(fields["023_100_NOGO"], ElementsAre(0, 0, 1));
  EXPECT_THAT(fields["023_100_SPO"], ElementsAre(0, 1, 0));
  EXPECT_THAT(fields["023_110_STAT"], ElementsAre(4, 3, 1));
  EXPECT_THAT(fields["023_101_SSRP"], ElementsAre(1, 1, 1));
}

TEST_F(Asterix, RegistersGoAsTheyWereSentAndAnAdvisoryWhileItIsActive) {
  std::vector reports{aircraft(1), aircraft(2)};
  reports[0].registers = test_registers();
  reports[1].registers = {.advisory = engine::Register{{0x30, 0xC2, 0x00, 0x20}}};
  publish(reports);
  EXPECT_EQ(decode({"020_260_VALUE"})["020_260_VALUE"].size(), 1U);
  EXPECT_THAT(fmt::format("{:02x}", fmt::join(Bytes(blocks.at(0).begin(), blocks.at(0).end()), "")),
              HasSubstr("03"
                        "99680030a8000040"
                        "835b1f1f20648650"
                        "d919f719e3bc7660"
                        "0000"
                        "30c20006af37bc"));
}

}  // namespace
}  // namespace wam::feed::asterix
