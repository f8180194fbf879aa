#include "geo/terrain.h"

#include <gmock/gmock.h>
#include <tiffio.h>
#include <array>
#include <cstdlib>
#include <fstream>
#include <sstream>

#include "base/scratch_folder.h"
#include "geo/geoid.h"
#include "geo/test_terrain.h"
#include "geo/viewshed.h"

namespace wam {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// The values that NGA publishes for checking EGM96.
TEST(Geoid, HasThePublishedHeights) {
  EXPECT_NEAR(sea_level_at({38.628155, 269.779155}), -31.628, 0.1);
  EXPECT_NEAR(sea_level_at({-14.621217, 305.021114}), -2.969, 0.1);
  EXPECT_NEAR(sea_level_at({46.874319, 102.448729}), -43.575, 0.1);
  EXPECT_NEAR(sea_level_at({38.625473, 359.9995}), 50.066, 0.1);
  EXPECT_NEAR(sea_level_at({10, 179.999}), sea_level_at({10, -180}), 0.01);
  EXPECT_NEAR(sea_level_at({90, 180}), 13.6, 0.1);
}

// The grid is read once, so this takes a new process.
TEST(Geoid, IsSoughtInEachFolderOfProjData) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto look = [] {
    const char* const given = std::getenv("PROJ_DATA");
    const std::string folders =
        std::string("/nowhere:") + (given != nullptr ? given : "/usr/share/proj");
    setenv("PROJ_DATA", folders.c_str(), 1);
    std::_Exit(static_cast<int>(sea_level_at({90, 180})));
  };
  EXPECT_EXIT(look(), testing::ExitedWithCode(13), "");
}

// The ridge is 33.4 km away. It stands 970 m above the antenna, less 65 m for the Earth's curve. At
// twice the distance the shadow is 1,810 m above the antenna's level, and that is 262 m above it.
TEST(Viewshed, ARidgeCastsItsShadow) {
  const double antenna_m = sea_level_at({}) + 30;
  const Viewshed view(ridge_terrain(), {0, 0, antenna_m});
  EXPECT_TRUE(view.hides({0, 0.6, antenna_m + 2020}));
  EXPECT_FALSE(view.hides({0, 0.6, antenna_m + 2090}));
  EXPECT_FALSE(view.hides({0, 0.29, antenna_m}));
  EXPECT_FALSE(view.hides({0, -0.6, antenna_m + 100}));
  EXPECT_TRUE(view.hides({0, -0.6, antenna_m + 70}));  // Below the horizon.
}

// GDAL made both from one grid of 20 by 18 cells of 0.1 degree across longitude 180, whose heights
// are 100 times the row plus the column, and whose last cell has no data.
TEST(Terrain, ReadsStripsOfIntegersAndCompressedTilesOfFloats) {
  const Network network{.stations = {{1, "", {-16.5, 179.5}}}};
  for (const std::string name : {"strips.tif", "tiles.tif"}) {
    const std::string path = WAM_SOURCE_DIR "/tests/coverage/" + name;
    const Terrain terrain = read_terrain(path, network);
    EXPECT_EQ(terrain.above_sea_m({-16.11, 179.01}), 100);
    EXPECT_EQ(terrain.above_sea_m({-17.79, -179.11}), 1718);
    EXPECT_EQ(terrain.above_sea_m({-17.79, -179.01}), 0);
    EXPECT_EQ(terrain.above_sea_m({-17.79, -178.99}), std::nullopt);
    EXPECT_EQ(terrain.above_sea_m({-15.99, 179.5}), std::nullopt);
    EXPECT_THAT([&] { return read_terrain(path, {}); },
                ThrowsMessage<Error>(HasSubstr("none of the stations")));

    std::ostringstream bytes;
    bytes << std::ifstream(path).rdbuf();
    ScratchFolder folder;
    for (std::size_t size = 0; size < bytes.str().size() - 20; size += 7) {
      EXPECT_THROW(static_cast<void>(
                       read_terrain(folder.write("cut.tif", bytes.str().substr(0, size)), network)),
                   Error)
          << size;
    }
  }
}

// A column of two cells, each a strip. A strip with no samples is left out.
struct Saved {
  std::vector<std::int16_t> north{1000};
  std::vector<std::int16_t> south{-100};
  std::string role = "description";
  std::string note = "ground";
  std::array<std::uint16_t, 2> key{4096, 5773};
  double z_scale = 0;
  std::array<double, 6> tie{};
};

std::vector<std::int16_t> heights_of(Saved saved) {
  const ScratchFolder folder;
  const auto path = folder.path() / "terrain.tif";
  TIFF* const file = TIFFOpen(path.c_str(), "w");
  std::string name = "tag";
  const auto add = [&](std::uint32_t tag, TIFFDataType type, const auto& values) {
    const TIFFFieldInfo info{tag, TIFF_VARIABLE2, TIFF_VARIABLE2, type, FIELD_CUSTOM, 1,
                             1,   name.data()};
    TIFFMergeFieldInfo(file, &info, 1);
    if (TIFFFieldPassCount(TIFFFieldWithTag(file, tag)) != 0) {
      TIFFSetField(file, tag, static_cast<std::uint32_t>(values.size()), values.data());
    } else {
      TIFFSetField(file, tag, values.data());
    }
  };
  const auto bands = static_cast<int>(saved.north.size());
  for (const auto& [tag, value] : {std::pair{TIFFTAG_IMAGEWIDTH, 1},
                                   {TIFFTAG_IMAGELENGTH, 2},
                                   {TIFFTAG_ROWSPERSTRIP, 1},
                                   {TIFFTAG_BITSPERSAMPLE, 16},
                                   {TIFFTAG_SAMPLEFORMAT, SAMPLEFORMAT_INT},
                                   {TIFFTAG_SAMPLESPERPIXEL, bands},
                                   {TIFFTAG_PLANARCONFIG, PLANARCONFIG_CONTIG},
                                   {TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK}}) {
    TIFFSetField(file, tag, value);
  }
  const std::uint16_t alpha = EXTRASAMPLE_UNASSALPHA;
  TIFFSetField(file, TIFFTAG_EXTRASAMPLES, bands - 1, &alpha);
  add(33550, TIFF_DOUBLE, std::array<double, 3>{1, 1, saved.z_scale});
  add(33922, TIFF_DOUBLE, saved.tie);
  add(34735, TIFF_SHORT,
      std::array<std::uint16_t, 12>{1, 1, 1, 2, 1024, 0, 1, 2, saved.key[0], 0, 1, saved.key[1]});
  add(42112, TIFF_ASCII,
      R"(<GDALMetadata><Item sample="0" role=")" + saved.role + "\">" + saved.note +
          "</Item></GDALMetadata>" + '\0');
  TIFFWriteEncodedStrip(file, 0, saved.north.data(), 2 * std::ssize(saved.north));
  if (!saved.south.empty()) {
    TIFFWriteEncodedStrip(file, 1, saved.south.data(), 2 * std::ssize(saved.south));
  }
  TIFFClose(file);
  return read_terrain(path, {.stations = {{1, "", {-0.5, 0.5}}}}).heights_m;
}

TEST(Terrain, FollowsADeclaredScaleOffsetOrUnit) {
  EXPECT_THAT(heights_of({}), ElementsAre(1000, -100));
  EXPECT_THAT(heights_of({.role = "scale", .note = "0.1"}), ElementsAre(100, -10));
  EXPECT_THAT(heights_of({.role = "offset", .note = "300"}), ElementsAre(1300, 200));
  EXPECT_THAT(heights_of({.role = "unittype", .note = "ft"}), ElementsAre(305, -30));
  EXPECT_THAT(heights_of({.key = {4096, 6360}}), ElementsAre(305, -30));
  EXPECT_THAT(heights_of({.key = {4099, 9002}}), ElementsAre(305, -30));
  EXPECT_THAT([] { return heights_of({.role = "unittype", .note = "fathom"}); },
              ThrowsMessage<Error>(HasSubstr("fathom")));
}

TEST(Terrain, FollowsTheGridsThirdAxisIfItHasAVerticalDatum) {
  EXPECT_THAT(heights_of({.z_scale = 0.1}), ElementsAre(100, -10));
  EXPECT_THAT(heights_of({.z_scale = 1, .tie = {0, 0, 0, 0, 0, 500}}), ElementsAre(1500, 400));
  EXPECT_THAT(heights_of({.z_scale = 2, .tie = {0, 0, 100, 0, 0, 500}}), ElementsAre(2300, 100));
  EXPECT_THAT(heights_of({.role = "scale", .note = "0.1", .z_scale = 1}), ElementsAre(100, -10));
  EXPECT_THAT(heights_of({.key = {2048, 4326}, .z_scale = 0.1}), ElementsAre(1000, -100));
}

TEST(Terrain, MayBeSparseOrHaveAnAlphaBandOrASeaFloor) {
  EXPECT_THAT(heights_of({.south = {}}), ElementsAre(1000, 0));
  EXPECT_THAT(heights_of({.north = {7, 255}, .south = {8, 255}}), ElementsAre(7, 8));
  EXPECT_THAT(heights_of({.north = {-900}}), ElementsAre(0, 0));
}

}  // namespace
}  // namespace wam
