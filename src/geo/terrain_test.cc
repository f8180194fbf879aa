#include "geo/terrain.h"

#include <gmock/gmock.h>
#include <fstream>
#include <sstream>

#include "base/scratch_folder.h"
#include "geo/geoid.h"
#include "geo/test_terrain.h"
#include "geo/viewshed.h"

namespace wam {
namespace {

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

}  // namespace
}  // namespace wam
