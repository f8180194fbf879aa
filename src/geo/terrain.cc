#include "geo/terrain.h"

#include <tiffio.h>
#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <cmath>
#include <cstdlib>
#include <memory>
#include <span>
#include <sstream>
#include <string>

#include "base/contains.h"
#include "base/error.h"

namespace wam {
namespace {

constexpr std::uint32_t kPixelScaleTag = 33550;
constexpr std::uint32_t kTiePointTag = 33922;
constexpr std::uint32_t kGeoKeysTag = 34735;
constexpr std::uint32_t kMetadataTag = 42112;
constexpr std::uint32_t kNoDataTag = 42113;
constexpr int kVerticalSystem = 4096;  // A key.
constexpr std::size_t kMostCells = 500'000'000;
constexpr const char* kRemedy = "`gdalwarp -t_srs EPSG:4326 -ot Float32` converts it";

constexpr int kHighestLandM = 9000;
constexpr int kLowestLandM = -450;
constexpr int kDeepestSeaM = -11'100;

// How a stored number becomes a height.
struct Scaling {
  double scale = 1;
  double offset = 0;
  double unit_m = 1;
  float no_data = 0;

  [[nodiscard]] double metres(float stored) const {
    return stored == no_data ? 0 : (stored * scale + offset) * unit_m;
  }
};

// A sea floor would let radio pass under the water. Its shallows cannot be told from low land.
void flood_any_sea_floor(std::vector<std::int16_t>& heights_m) {
  if (std::ranges::min(heights_m) < kLowestLandM) {
    std::ranges::replace_if(
        heights_m, [](int metres) { return metres < 0; }, std::int16_t{0});
  }
}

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
    flood_any_sea_floor(terrain.heights_m);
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

  [[nodiscard]] std::string text(std::uint32_t tag) const {
    const TIFFField* known = TIFFFindField(file_.get(), tag, TIFF_ASCII);
    const auto counted = list<char>(tag, TIFF_ASCII);
    const char* plain =
        known != nullptr && TIFFFieldPassCount(known) == 0 ? field<const char*>(tag) : nullptr;
    return plain != nullptr ? plain : std::string(counted.begin(), counted.end());
  }

  [[nodiscard]] bool has_alpha() const {
    std::uint16_t count = 0;
    const std::uint16_t* kinds = nullptr;
    TIFFGetField(file_.get(), TIFFTAG_EXTRASAMPLES, &count, &kinds);
    return count == 1 && *kinds != EXTRASAMPLE_UNSPECIFIED;
  }

  // What GDAL has noted of the first band.
  template <class Value>
  [[nodiscard]] Value noted(std::string_view role, Value otherwise) const {
    namespace tree = boost::property_tree;
    std::istringstream xml(text(kMetadataTag));
    if (xml.view().empty()) {
      return otherwise;
    }
    try {
      tree::ptree notes;
      tree::read_xml(xml, notes);
      for (const auto& [name, item] : notes.get_child("GDALMetadata")) {
        if (item.get("<xmlattr>.role", "") == role && item.get("<xmlattr>.sample", 0) == 0) {
          return item.template get_value<Value>();
        }
      }
    } catch (const tree::ptree_error& error) {
      throw Error("{}: its metadata is damaged: {}", name_, error.what());
    }
    return otherwise;
  }

  // GDAL keeps a scale and an offset in its notes. With a vertical datum it keeps them as the third
  // axis of the grid, where other files have values that mean nothing.
  [[nodiscard]] Scaling scaling_with(float no_data) const {
    const auto scale = list<double>(kPixelScaleTag, TIFF_DOUBLE);
    const auto tie = list<double>(kTiePointTag, TIFF_DOUBLE);
    const bool has_axis = geo_key(kVerticalSystem) != 0 && scale.size() > 2;
    const double step = has_axis && scale[2] != 0 ? scale[2] : 1;
    const double origin = has_axis ? tie[5] - tie[2] * step : 0;
    return {noted("scale", step), noted("offset", origin), unit_m(), no_data};
  }

  [[nodiscard]] double unit_m() const {
    constexpr int kVerticalUnit = 4099;
    // EPSG's codes. Its feet differ by millionths.
    constexpr int kMetre = 9001;
    constexpr std::array kFeet{9002, 9003, 9095};
    constexpr std::array kSystemsInFeet{5702, 5754, 6130, 6131, 6132, 6360, 8050, 8052, 8228};
    const int code = geo_key(kVerticalUnit);
    const std::string name = boost::to_lower_copy(noted<std::string>("unittype", ""));
    if (contains(kFeet, code) || contains(kSystemsInFeet, geo_key(kVerticalSystem)) ||
        name == "ft" || name.ends_with("foot") || name.ends_with("feet")) {
      return 0.3048;
    }
    if ((code != 0 && code != kMetre) ||
        (!name.empty() && name != "m" && !name.starts_with("met"))) {
      throw Error("{}: its unit of height, {}, is neither metres nor feet", name_,
                  name.empty() ? std::to_string(code) : name);
    }
    return 1;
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
        field<std::uint16_t>(TIFFTAG_SAMPLESPERPIXEL) != (has_alpha() ? 2 : 1)) {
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
    const std::string no_data = text(kNoDataTag);
    const auto none =
        static_cast<float>(no_data.empty() ? -32768 : std::strtod(no_data.c_str(), nullptr));
    const Scaling scaling = scaling_with(none);
    const std::size_t stride =
        has_alpha() && field<std::uint16_t>(TIFFTAG_PLANARCONFIG) == PLANARCONFIG_CONTIG ? 2 : 1;
    std::vector<Sample> buffer(width * height * stride);
    std::uint32_t number = 0;
    for (std::size_t top = 0; top < rows; top += height) {
      for (std::size_t left = 0; left < terrain.columns; left += width) {
        const std::size_t part_rows = std::min(height, rows - top);
        const auto part = std::span(buffer).first(width * part_rows * stride);
        if (!read_part(number++, std::as_writable_bytes(part), top) && !no_data.empty()) {
          continue;
        }
        for (std::size_t row = 0; row < part_rows; ++row) {
          for (std::size_t column = 0; column < std::min(width, terrain.columns - left); ++column) {
            const float stored = part[(row * width + column) * stride];
            terrain.heights_m[(top + row) * terrain.columns + left + column] =
                height_of(scaling.metres(stored));
          }
        }
      }
    }
  }

  // False, with zeros, for a tile that a sparse file leaves out.
  [[nodiscard]] bool read_part(std::uint32_t number, std::span<std::byte> part,
                               std::size_t top) const {
    int failed = 0;
    if (TIFFGetStrileByteCountWithErr(file_.get(), number, &failed) == 0 && failed == 0) {
      std::ranges::fill(part, std::byte{});
      return false;
    }
    const auto decode = TIFFIsTiled(file_.get()) != 0 ? TIFFReadEncodedTile : TIFFReadEncodedStrip;
    if (decode(file_.get(), number, part.data(), std::ssize(part)) != std::ssize(part)) {
      throw Error("{}: is damaged or cut short, at row {}", name_, top);
    }
    return true;
  }

  [[nodiscard]] std::int16_t height_of(double metres) const {
    if (metres > kHighestLandM || metres < kDeepestSeaM) {
      throw Error("{}: has a height of {:g}, which no land has in metres", name_, metres);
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
