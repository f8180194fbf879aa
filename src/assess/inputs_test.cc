// The two files that a user gives: volumes, and a flight log.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <cmath>
#include <numbers>

#include "assess/flight_log.h"
#include "assess/volumes.h"
#include "base/scratch_folder.h"

namespace wam::assess {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kVolumes = R"({"type": "FeatureCollection", "features": [
{"properties": {"name": "TMA", "airspace": "terminal", "floor_ft": 1000, "ceiling_ft": 9500},
 "geometry": {"type": "Polygon", "coordinates": [[[0, 50], [2, 50], [2, 52], [0, 52], [0, 50]],
   [[0.5, 50.5], [1, 50.5], [1, 51], [0.5, 51], [0.5, 50.5]]]}}]})";

TEST(Volumes, HoldWhatIsInTheirPolygonAndBand) {
  ScratchFolder folder;
  const Volume volume =
      read_volumes(folder.write("v", "\xEF\xBB\xBF" + std::string(kVolumes) + "\r\n")).at(0);
  EXPECT_TRUE(volume.holds({51.5, 1.5}, 1000, false));
  EXPECT_TRUE(volume.holds({51.5, 1.5}, std::nullopt, false));
  EXPECT_FALSE(volume.holds({51.5, 1.5}, 900, true));
  EXPECT_FALSE(volume.holds({51.5, 1.5}, 9500, true));
  EXPECT_FALSE(volume.holds({50.7, 0.7}, 2000, true));
  EXPECT_FALSE(volume.holds({51.5, 2.5}, 2000, true));
}

TEST(Volumes, HoldTheirBorderAndPlacesLevelWithACorner) {
  ScratchFolder folder;
  const Volume volume = read_volumes(folder.write("v", std::string(kVolumes))).at(0);
  for (const Geodetic& place :
       {Geodetic{52, 1}, {50, 0}, {51, 2}, {51, 0.7}, {51, 0.2}, {50.5, 0.2}}) {
    EXPECT_TRUE(volume.lies_over(place)) << place.lat_deg << " " << place.lon_deg;
  }
}

// To try every edge for every place would take 10,000 million steps.
TEST(Volumes, ABorderMayHaveVeryManyCorners) {
  constexpr int kCorners = 50'000;
  const auto place = [](int corner, double radius_deg) {
    const double angle = 2 * std::numbers::pi * (corner % kCorners) / kCorners;
    return Geodetic{radius_deg * std::sin(angle), radius_deg * std::cos(angle)};
  };
  std::string text = R"({"features": [{"properties": {"name": "FIR", "airspace": "en_route"},
                         "geometry": {"type": "Polygon", "coordinates": [[[4, 0])";
  for (int i = 1; i <= kCorners; ++i) {
    text += fmt::format(",[{:.5f},{:.5f}]", place(i, 4).lon_deg, place(i, 4).lat_deg);
  }
  ScratchFolder folder;
  const Volume volume = read_volumes(folder.write("v", text + "]]}}]}")).at(0);
  for (int i = 0; i < kCorners; ++i) {
    for (const double radius_deg : {1.0, 3.0, 3.999, 4.001}) {
      ASSERT_EQ(volume.lies_over(place(i, radius_deg)), radius_deg < 4) << i;
    }
  }
}

TEST(Volumes, AMistakeIsNamedWithItsPlace) {
  ScratchFolder folder;
  for (const auto& [right, wrong, message] : std::vector<std::array<std::string, 3>>{
           {"\"TMA\",", "\"TMA\"", "v:2: it is not GeoJSON"},
           {"\"features\"", "\"feature\"", "must be a GeoJSON FeatureCollection"},
           {"\"name\"", "\"id\"", "feature 1: it needs the property name"},
           {"terminal", "TMA", "airspace must be"},
           {"1000", "\"FL10\"", "floor_ft must be a number"},
           {"9500", "500", "floor_ft must be under"},
           {"Polygon", "Point", "must be a Polygon"},
           {"[2, 52]", "[500000, 5700000]", "[longitude, latitude]"},
           {", [0, 50]]", "]", "must end where it begins"}}) {
    std::string text(kVolumes);
    const auto path = folder.write("v", text.replace(text.find(right), right.size(), wrong));
    EXPECT_THAT([&] { return read_volumes(path); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
  EXPECT_THAT([&] { return read_volumes(folder.path() / "none"); },
              ThrowsMessage<Error>(HasSubstr("none: No such file")));
}

TEST(FlightLog, IsReadAsASpreadsheetSavesItAndAMistakeIsNamed) {
  ScratchFolder folder;
  const std::string log =
      "Time;Target;Lat;Lon;Height_m\r\n2027-01-15T08:00:00.5Z;4ca1b2;50,5;1;900\r\n";
  EXPECT_EQ(read_flight_log(folder.write("log", log)).at({.id = 0x4CA1B2}).samples.at(0).lat_e7,
            505'000'000);
  for (const auto& [row, message] : {std::pair{"08:00;4CA1B2;50;1;900", "is not UTC"},
                                     {"2027-01-15T08:00:01Z;FLTCHK1;50;1;900", "is not an address"},
                                     {"2027-01-15T08:00:00Z;4CA1B2;50;1;900", "is not later"}}) {
    const auto path = folder.write("log", log + row);
    EXPECT_THAT([&] { return read_flight_log(path); }, ThrowsMessage<Error>(HasSubstr(message)));
  }
}

}  // namespace
}  // namespace wam::assess
