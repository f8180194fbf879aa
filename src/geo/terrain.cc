#include "geo/terrain.h"

#include <tiffio.h>
#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <memory>
#include <span>
#include <string>

#include "base/error.h"

namespace wam {
namespace {

constexpr std::uint32_t kPixelScaleTag = 33550;
constexpr std::uint32_t kTiePointTag = 33922;
constexpr std::uint32_t kGeoKeysTag = 34735;
constexpr std::uint32_t kNoDataTag = 42113;
constexpr std::size_t kMostCells = 500'000'000;
constexpr const char* kRemedy = "`gdalwarp -t_srs EPSG:4326 -ot Int16` converts it";

class GeoTiff {
 public:
  explicit GeoTiff(const std::filesystem::path& path) : name_(path.string()) {
    TIFFSetWarningHandler(nullptr);
    TIFFSetErrorHandler(nullptr);
    file_.reset(TIFFOpen(name_.c_str(), "rm"));
    if (!file_) {
      throw Error("{}: cannot be opened as a GeoTIFF", name_);
    }
  }

  [[nodiscard]] Terrain read() const {
    Terrain terrain = read_grid();
    const std::pair kind{field<std::uint16_t>(TIFFTAG_SAMPLEFORMAT),
                         field<std::uint16_t>(TIFFTAG_BITSPERSAMPLE)};
    if (kind.first == SAMPLEFORMAT_IEEEFP && kind.second == 32) {
      read_heights<float>(terrain);
    } else if (kind.first == SAMPLEFORMAT_INT && kind.second == 16) {
      read_heights<std::int16_t>(terrain);
    } else {
      throw Error("{}: its heights are neither Int16 nor Float32; {}", name_, kRemedy);
    }
    return terrain;
  }

 private:
  template <class Value>
  [[nodiscard]] Value field(std::uint32_t tag) const {
    Value value{};
    TIFFGetFieldDefaulted(file_.get(), tag, &value);
    return value;
  }

  // Empty unless the tag is there, with this type. libtiff counts the tags that it does not know.
  template <class Value>
  [[nodiscard]] std::span<const Value> list(std::uint32_t tag, TIFFDataType type) const {
    const TIFFField* known = TIFFFindField(file_.get(), tag, type);
    std::uint32_t count = 0;
    const Value* values = nullptr;
    if (known != nullptr && TIFFFieldReadCount(known) == TIFF_VARIABLE2) {
      TIFFGetField(file_.get(), tag, &count, &values);
    }
    return {values, count};
  }

  [[nodiscard]] double no_data() const {
    const TIFFField* known = TIFFFindField(file_.get(), kNoDataTag, TIFF_ASCII);
    const auto counted = list<char>(kNoDataTag, TIFF_ASCII);
    const char* plain = known != nullptr && TIFFFieldPassCount(known) == 0
                            ? field<const char*>(kNoDataTag)
                            : nullptr;
    const std::string text = plain != nullptr ? plain : std::string(counted.begin(), counted.end());
    return text.empty() ? -32768 : std::strtod(text.c_str(), nullptr);
  }

  [[nodiscard]] int geo_key(int id) const {
    const auto keys = list<std::uint16_t>(kGeoKeysTag, TIFF_SHORT);
    for (std::size_t at = 4; at + 4 <= keys.size(); at += 4) {
      if (keys[at] == id) {
        return keys[at + 3];
      }
    }
    return 0;
  }

  [[nodiscard]] Terrain read_grid() const {
    constexpr int kModelType = 1024;
    constexpr int kGeographic = 2;
    constexpr int kRasterType = 1025;
    constexpr int kPixelIsPoint = 2;
    const auto scale = list<double>(kPixelScaleTag, TIFF_DOUBLE);
    const auto tie = list<double>(kTiePointTag, TIFF_DOUBLE);
    const auto is_step = [](double deg) { return deg > 1e-7 && deg <= 1; };
    if (geo_key(kModelType) != kGeographic || scale.size() < 2 || tie.size() != 6 ||
        !is_step(scale[0]) || !is_step(scale[1]) ||
        field<std::uint16_t>(TIFFTAG_SAMPLESPERPIXEL) != 1) {
      throw Error("{}: is not one band on a grid of latitude and longitude; {}", name_, kRemedy);
    }
    const std::size_t columns = field<std::uint32_t>(TIFFTAG_IMAGEWIDTH);
    const std::size_t cells = columns * field<std::uint32_t>(TIFFTAG_IMAGELENGTH);
    if (cells == 0 || cells > kMostCells) {
      throw Error("{}: has {} cells, and the limit is {}; `gdalwarp -r max -tr` makes them larger",
                  name_, cells, kMostCells);
    }
    const double half = geo_key(kRasterType) == kPixelIsPoint ? 0.5 : 0;
    return {tie[4] + (tie[1] + half) * scale[1],
            tie[3] - (tie[0] + half) * scale[0],
            scale[1],
            scale[0],
            columns,
            std::vector<std::int16_t>(cells)};
  }

  // A strip is read as a tile of the full width.
  template <class Sample>
  void read_heights(Terrain& terrain) const {
    const bool tiled = TIFFIsTiled(file_.get()) != 0;
    const std::size_t rows = terrain.heights_m.size() / terrain.columns;
    const std::size_t width = tiled ? field<std::uint32_t>(TIFFTAG_TILEWIDTH) : terrain.columns;
    const std::size_t height = std::min<std::size_t>(
        field<std::uint32_t>(tiled ? TIFFTAG_TILELENGTH : TIFFTAG_ROWSPERSTRIP), rows);
    if (width * height == 0 || width * height > kMostCells) {
      throw Error("{}: is damaged", name_);
    }
    const auto none = static_cast<float>(no_data());
    std::vector<Sample> part(width * height);
    std::uint32_t number = 0;
    for (std::size_t top = 0; top < rows; top += height) {
      for (std::size_t left = 0; left < terrain.columns; left += width) {
        const std::size_t count = width * std::min(height, rows - top);
        const auto bytes = static_cast<tmsize_t>(count * sizeof(Sample));
        if ((tiled ? TIFFReadEncodedTile : TIFFReadEncodedStrip)(file_.get(), number++, part.data(),
                                                                 bytes) != bytes) {
          throw Error("{}: is damaged or cut short, at row {}", name_, top);
        }
        for (std::size_t row = 0; row < count / width; ++row) {
          std::ranges::transform(
              std::span(part).subspan(row * width, std::min(width, terrain.columns - left)),
              &terrain.heights_m[(top + row) * terrain.columns + left],
              [&](float metres) { return height_of(metres == none ? 0 : metres); });
        }
      }
    }
  }

  // A sea floor would let radio pass under the water.
  [[nodiscard]] std::int16_t height_of(float metres) const {
    if (metres > 9000 || metres < -450) {
      throw Error("{}: has a height of {}, which no land has in metres", name_, metres);
    }
    return static_cast<std::int16_t>(std::isnan(metres) ? 0 : std::lround(metres));
  }

  std::string name_;
  std::unique_ptr<TIFF, void (*)(TIFF*)> file_{nullptr, TIFFClose};
};

}  // namespace

std::optional<double> Terrain::above_sea_m(const Geodetic& place) const {
  const double east_deg = place.lon_deg - west_deg;
  const double column = (east_deg - 360 * std::floor(east_deg / 360)) / lon_step_deg;
  const double row = (north_deg - place.lat_deg) / lat_step_deg;
  const double cell = std::floor(row) * static_cast<double>(columns) + std::floor(column);
  if (column < static_cast<double>(columns) && cell >= 0 &&
      cell < static_cast<double>(heights_m.size())) {
    return heights_m[static_cast<std::size_t>(cell)];
  }
  return std::nullopt;
}

Terrain read_terrain(const std::filesystem::path& path, const Network& network) {
  Terrain terrain = GeoTiff(path).read();
  if (std::ranges::none_of(network.stations, [&](const Station& station) {
        return terrain.above_sea_m(station.position).has_value();
      })) {
    throw Error("{}: holds none of the stations; its north-west corner is at {:.3f}, {:.3f}",
                path.string(), terrain.north_deg, terrain.west_deg);
  }
  return terrain;
}

}  // namespace wam
