#include "geo/geoid.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <cmath>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/error.h"

namespace wam {
namespace {

// From the south pole and longitude -180.
constexpr std::size_t kRows = 721;
constexpr std::size_t kColumns = 1440;
constexpr double kStepDeg = 0.25;

std::vector<boost::endian::big_float32_buf_t> read_grid() {
  constexpr std::streamoff kHeaderBytes = 40;
  const char* const given = std::getenv("PROJ_DATA");
  std::istringstream folders(given != nullptr && *given != 0 ? given : "/usr/share/proj");
  std::vector<boost::endian::big_float32_buf_t> grid(kRows * kColumns);
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::ifstream file(std::filesystem::path(folder) / "egm96_15.gtx", std::ios::binary);
    if (file.seekg(kHeaderBytes).read(reinterpret_cast<char*>(grid.data()), 4 * std::ssize(grid))) {
      return grid;
    }
  }
  throw Error(
      "egm96_15.gtx in {}: cannot read the geoid, which heights above sea level need; install "
      "proj-data",
      folders.str());
}

}  // namespace

double sea_level_at(const Geodetic& place) {
  static const auto kGrid = read_grid();
  const double y = (place.lat_deg + 90) / kStepDeg;
  const double x = (std::remainder(place.lon_deg, 360) + 180) / kStepDeg;
  const std::size_t row = std::min(static_cast<std::size_t>(y), kRows - 2);
  const auto column = static_cast<std::size_t>(x);
  const auto along = [&](std::size_t each) {
    return std::lerp(kGrid[each * kColumns + column % kColumns].value(),
                     kGrid[each * kColumns + (column + 1) % kColumns].value(), x - std::floor(x));
  };
  return std::lerp(along(row), along(row + 1), y - static_cast<double>(row));
}

}  // namespace wam
