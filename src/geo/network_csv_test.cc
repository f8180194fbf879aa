#include "geo/network_csv.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/scratch_folder.h"
#include "base/serial.h"

namespace wam {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::string kStationsHeader = "id,name,lat,lon,height_m\n";
const std::string kBeaconsHeader = "address,name,lat,lon,height_m\n";

Network read(const std::string& stations, const std::string& beacons = kBeaconsHeader) {
  ScratchFolder folder;
  folder.write("stations.csv", stations);
  folder.write("beacons.csv", beacons);
  folder.write("airports.csv", "name,lat,lon,height_m,radius_km");
  return read_network(folder.path());
}

TEST(NetworkCsv, ReadsWhatSpreadsheetsSave) {
  for (const char* text : {
           "id,name,lat,lon,height_m\n7,Cape,35.5,-5.25,12",
           "\xEF\xBB\xBFid;name;lat;lon;height_m\r\n7;Cape;35,5;-5,25;12\r\n",
           "Sites, \"2027;;\n\nLON\tHeight m\tNote\t Id \tName\tLat\n-5.25\t12\tx\t7\tCape\t35.5\n",
           "sep=;\nid;name;lat;lon;height_m;;\n;;;;;;\n7;Cape;+35.5;-5.25;12;;\n\n;;\n",
           "id,name,lat,lon,height_m\r7.0, Cape ,35.5,\u22125.25,1.2e1\r",
           "\"id\",name,lat,lon,height_m,note\n\"7\",Cape,\"35,5\",\"-5,25\",12,\"two\nlines\"\n",
       }) {
    EXPECT_THAT(read(text).stations, ElementsAre(Station{7, "Cape", {35.5, -5.25, 12}})) << text;
  }
}

TEST(NetworkCsv, ReadsASurveyorsSheet) {
  for (const std::string place :
       {"38°37'41.358\"N;90°13'15.042\"W", "38° 37′ 41,358″ N;90° 13′ 15,042″ W",
        "N38 37 41.358;W 090 13 15.042", "38:37:41.358;-90:13:15.042",
        "38-37-41.358N;090-13-15.042W", "383741.358N;0901315.042W", "38°37.6893';-90°13.2507'",
        "38.628155 N;90.220845°W", "38\xB0 37'41.358'';-90\xB0 13'15.042''"}) {
    const Geodetic got =
        read("id;name;lat;lon;height amsl m\n7;Cape;" + place + ";150").stations.at(0).position;
    EXPECT_NEAR(got.lat_deg, 38.628155, 1e-9) << place;
    EXPECT_NEAR(got.lon_deg, -90.220845, 1e-9) << place;
    EXPECT_NEAR(got.height_m, 150 - 31.628, 0.1) << place;
  }
  EXPECT_EQ(
      read("id,name,lat,lon,height_amsl_m,height_m\n7,,1,-0 30 0,3,4").stations.at(0).position,
      (Geodetic{1, -0.5, 4}));
  for (const std::string lat :
       {"38 61 00 N", "38 37 41 E", "-38 37 41 S", "91 0 0", "3837N", "38:+5", "38.5 30"}) {
    EXPECT_THAT([&] { read(fmt::format("{}7,Cape,{},0,0", kStationsHeader, lat)); },
                ThrowsMessage<Error>(HasSubstr("stations.csv:2: lat")))
        << lat;
  }
}

TEST(NetworkCsv, TypographicDashesAndSpacesPartAnAngleAsPlainOnesDo) {
  for (const char* sign :
       {"\u2010", "\u2011", "\u2012", "\u2013", "\u2014", "\u2212", "\u00A0", "\u2009", "\u202F"}) {
    const Geodetic got =
        read(kStationsHeader + fmt::format("7,,36{0}04{0}12N,1{0}36.3{1},0", sign, "\u00A0W"))
            .stations.at(0)
            .position;
    EXPECT_NEAR(got.lat_deg, 36.07, 1e-9) << sign;
    EXPECT_NEAR(got.lon_deg, -1.605, 1e-9) << sign;
  }
}

TEST(NetworkCsv, AnAngleWhosePartsAreInDoubtIsRefused) {
  for (const char* lon : {"00136.205W", "0136.205W", "-00136.205", "000136W", "1\u200B36.205W",
                          "5\u279636W", "\u20135 36 W", "\u27965 36 W", "5°.6034"}) {
    EXPECT_THAT([&] { read(fmt::format("{}7,Cape,0,{},0", kStationsHeader, lon)); },
                ThrowsMessage<Error>(HasSubstr("stations.csv:2: lon")))
        << lon;
  }
}

TEST(NetworkCsv, AMarkThatMayPartThousandsNeedsAnotherNumberToSettleIt) {
  for (const char* row : {"1,,47 07 12.3 N,11 0 0 E,\"1,234\"", "1,,47 07 12 N,11 0 0 E,1.234",
                          "1,,\"47 07 12,3 N\",11 0 0 E,1.234", "1,,47,11,\"1,234\""}) {
    EXPECT_THAT([&] { read(kStationsHeader + row + "\n2,,47,11,845"); },
                ThrowsMessage<Error>(::testing::AllOf(HasSubstr("stations.csv:2: height_m"),
                                                      HasSubstr("thousands"))))
        << row;
  }
  for (const char* rows :
       {"1,,47 07 12 N,11,1.234\n2,,47,11,845.125", "1,,47 07 12 N,11,1.2340", "1,,47,11,1.234"}) {
    EXPECT_EQ(read(kStationsHeader + rows).stations.at(0).position.height_m, 1.234) << rows;
  }
}

TEST(NetworkCsv, LongitudesPast180AreTheSamePlaces) {
  const Network network =
      read(kStationsHeader + "1,A,0,180.5,0\n2,B,0,354.75,0\n3,C,0,-181,0\n4,D,0,180,0");
  EXPECT_THAT(network.stations,
              ElementsAre(Station{1, "A", {0, -179.5, 0}}, Station{2, "B", {0, -5.25, 0}},
                          Station{3, "C", {0, 179, 0}}, Station{4, "D", {0, 180, 0}}));
}

TEST(NetworkCsv, AStationsClockIsReadWrittenAndStored) {
  const std::string header = "id,name,lat,lon,height_m,clock,enabled\n";
  const Network network = read(header + "1,A,1,2,3,,\n2,B,1,2,3, GNSS ,no\n3,C,1,2,3,free,");
  EXPECT_THAT(network.stations, ElementsAre(Station{1, "A", {1, 2, 3}},
                                            Station{2, "B", {1, 2, 3}, false, ClockSource::kGnss},
                                            Station{3, "C", {1, 2, 3}, true, ClockSource::kFree}));
  const ScratchFolder folder;
  replace_network(folder.path(), network, EnabledColumn::kWhereNeeded);
  EXPECT_EQ(read_network(folder.path()), network);
  EXPECT_EQ(serial::decode<Network>(serial::encode(network)), network);
  EXPECT_THAT(
      [&] { read(header + "1,A,1,2,3,gps,"); },
      ThrowsMessage<std::exception>(HasSubstr(":2: clock \"gps\" is not beacon, gnss or free")));
}

TEST(NetworkCsv, AnOptionalColumnIsKnownThoughItsHeadingHasAStrayEnd) {
  for (const std::string heading : {"Enabled?", "enabled\xC2\xA0", "enabled\xA0"}) {
    EXPECT_FALSE(
        read("id,name,lat,lon,height_m," + heading + "\n1,A,1,2,3,no").stations.at(0).enabled)
        << heading;
  }
}

TEST(NetworkCsv, AStationTimedByBeaconsIsStoredAsBefore) {
  for (const bool enabled : {false, true}) {
    EXPECT_EQ(
        serial::encode(Station{7, "Cape", {1, 2, 3}, enabled}),
        serial::encode(std::tuple(StationId{7}, std::string("Cape"), Geodetic{1, 2, 3}, enabled)));
  }
}

TEST(NetworkCsv, NamesTheLineAndCauseOfABadStation) {
  for (const auto& [rows, message] : std::vector<std::pair<std::string, std::string>>{
           {"1,A,1,2,3\n\n1,B,1,2,3", "stations.csv:4: id \"1\" is already used on line 2"},
           {"0,A,1,2,3", ":2: id \"0\" is not between 1 and"},
           {"1,A,91,2,3", ":2: lat \"91\" is not between -90 and 90"},
           {"1,A,1,361,3", ":2: lon \"361\" is not between -360 and 360"},
           {"1,A,nan,2,3", ":2: lat \"nan\" is not between"},
           {"1,A,1,2,30000", ":2: height_m \"30000\" is not between"},
           {"1,A,1,2", ":2: height_m is empty"},
           {"1,A,35X,2,3", ":2: lat \"35X\" is not a plain decimal number"},
           {"1,A,1.5,2.5,\"1,234\"", "no thousands separator"},
           {"1,Cape, North,1,2,3", ":2: 6 fields where the header has 5"},
           {"1,\"A,1,2,3\n2,B,1,2,3\n", ":2: a quote is opened and never closed"},
           {"1,\"new\" A,1,2,3\n2,B,1,2,3\n3,\"C\",1,2,3\n", ":2: a field starts with a quote"},
           {"1,\"A,1,2,3\n2,B,1,2,3\n3,\"C\",1,2,3\n", ":2: a field starts with a quote"},
           {"1,M\xE1laga,1,2,3", ":2: the name is not UTF-8"},
       }) {
    const std::string text = kStationsHeader + rows;
    EXPECT_THAT([&] { read(text); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

TEST(NetworkCsv, RefusesAMissingOrRepeatedColumn) {
  EXPECT_THAT([] { read("title\nid,name,lat,lon,height_ft\n"); },
              ThrowsMessage<Error>(HasSubstr(":2: the header has no column \"height_m\"")));
  EXPECT_THAT([] { read("id,name,lat,lon,LAT,height_m\n"); },
              ThrowsMessage<Error>(HasSubstr("two columns \"lat\"")));
  EXPECT_THAT([] { read(""); }, ThrowsMessage<Error>(HasSubstr("no header row")));
}

TEST(NetworkCsv, RefusesAnAddressThatASpreadsheetTookForANumber) {
  for (const char* address : {"1234", "4.00E+12", "4E+120"}) {
    EXPECT_THAT([&] { read(kStationsHeader, kBeaconsHeader + address + ",B,1,2,3"); },
                ThrowsMessage<Error>(HasSubstr("format the column as text")));
  }
}

TEST(NetworkCsv, ReadsBackWhatItWrote) {
  const Network network{.stations = {{3, "Cape \"A\", north", {35.123456789012, -5.1, 1.0 / 3}},
                                     {9, "Málaga", {-1, 180, 0}, false}},
                        .beacons = {{0x00A1B2, "", {1, 2, 3}}},
                        .airports = {{"Port", {4, 5, 6}, 55.5}}};
  const ScratchFolder folder;
  write_network(folder.path() / "new", network);
  EXPECT_EQ(read_network(folder.path() / "new"), network);
}

TEST(NetworkCsv, WritesNoFormulaAndReadsEachNameBack) {
  Network network;
  for (const char* name : {"=HYPERLINK(\"x\")", "+1", "-1", "@A", "'=1", "'Cape", "a;=1", "'"}) {
    network.airports.push_back({name});
  }
  const ScratchFolder folder;
  write_network(folder.path(), network);
  EXPECT_EQ(read_network(folder.path()), network);
  CsvReader row(folder.path() / "airports.csv", {"name"});
  while (row.next_row()) {
    EXPECT_NE(row.text(0).find_first_of("=+-@"), 0U) << row.text(0);
  }
}

}  // namespace
}  // namespace wam
