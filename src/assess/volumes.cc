#include "assess/volumes.h"

#include <algorithm>
#include <boost/geometry.hpp>
#include <boost/geometry/index/rtree.hpp>
#include <boost/iterator/function_output_iterator.hpp>
#include <boost/json.hpp>
#include <fstream>
#include <set>
#include <sstream>

#include "base/error.h"

namespace wam::assess {
namespace {

namespace geometry = boost::geometry;
namespace json = boost::json;

// GeoJSON's edges are straight in longitude and latitude (RFC 7946).
using Point = geometry::model::d2::point_xy<double>;
using Box = geometry::model::box<Point>;
using Segment = geometry::model::segment<Point>;
using Edge = std::tuple<Box, Segment, std::size_t>;  // With its bounds, and its polygon's number.
using Border = geometry::index::rtree<Edge, geometry::index::linear<16>>;

constexpr std::uintmax_t kMostBytes = 4'000'000;
constexpr std::size_t kMostVolumes = 200;

const json::value& member(const json::value& of, std::string_view key) {
  static const json::value kAbsent;
  const json::value* found = of.is_object() ? of.get_object().if_contains(key) : nullptr;
  return found != nullptr ? *found : kAbsent;
}

const json::array& list(const json::value& value, std::size_t fewest, std::string_view fault) {
  if (!value.is_array() || value.get_array().size() < fewest) {
    throw Error("{}", fault);
  }
  return value.get_array();
}

std::vector<Geodetic> ring_of(const json::value& positions) {
  constexpr std::string_view kFault = "a position must be [longitude, latitude], in degrees";
  std::vector<Geodetic> ring;
  for (const json::value& position : list(positions, 4, "a ring needs four positions or more")) {
    const json::array& pair = list(position, 2, kFault);
    if (!pair[0].is_number() || !pair[1].is_number()) {
      throw Error("{}", kFault);
    }
    const Geodetic place{pair[1].to_number<double>(), pair[0].to_number<double>()};
    if (std::abs(place.lat_deg) > 90 || std::abs(place.lon_deg) > 180) {
      throw Error("{}", kFault);
    }
    ring.push_back(place);
  }
  if (ring.front() != ring.back()) {
    throw Error("a ring must end where it begins");
  }
  return ring;
}

// A polygon holds its border, and each point from which a ray crosses that an odd number of times.
bool encloses(const Border& border, const Point& point) {
  bool on_border = false;
  std::set<std::size_t> around;
  const auto cross = [&](const Edge& edge) {
    const auto& [bounds, segment, polygon] = edge;
    const Point& a = segment.first;
    const Point& b = segment.second;
    const double left =
        (b.x() - a.x()) * (point.y() - a.y()) - (b.y() - a.y()) * (point.x() - a.x());
    on_border = on_border || (left == 0 && geometry::covered_by(point, bounds));
    const bool crosses =
        (a.y() > point.y()) != (b.y() > point.y()) && (left > 0) == (b.y() > a.y());
    if (crosses && around.erase(polygon) == 0) {
      around.insert(polygon);
    }
  };
  border.query(geometry::index::intersects(Box(point, {180, point.y()})),
               boost::make_function_output_iterator(std::cref(cross)));
  return on_border || !around.empty();
}

void read_shape(const json::value& given, Volume& volume) {
  const json::value& type = member(given, "type");
  if (type != "Polygon" && type != "MultiPolygon") {
    throw Error("its geometry must be a Polygon or a MultiPolygon");
  }
  std::vector<Edge> edges;
  const auto add = [&](const json::value& rings) {
    const std::size_t polygon = volume.rings.size();
    for (const json::value& positions : list(rings, 1, "a polygon needs a ring")) {
      const std::vector<Geodetic>& ring = volume.rings.emplace_back(ring_of(positions));
      for (std::size_t i = 1; i < ring.size(); ++i) {
        const Segment segment({ring[i - 1].lon_deg, ring[i - 1].lat_deg},
                              {ring[i].lon_deg, ring[i].lat_deg});
        edges.emplace_back(geometry::return_envelope<Box>(segment), segment, polygon);
      }
    }
  };
  if (type == "Polygon") {
    add(member(given, "coordinates"));
  } else {
    std::ranges::for_each(list(member(given, "coordinates"), 1, "it has no polygon"), add);
  }
  volume.lies_over = [border = Border(edges)](const Geodetic& place) {
    const Point point(std::remainder(place.lon_deg, 360), place.lat_deg);
    return geometry::covered_by(point, border.bounds()) && encloses(border, point);
  };
}

Volume volume_of(const json::value& feature) {
  const json::value& properties = member(feature, "properties");
  const auto level = [&](std::string_view key) {
    const json::value& value = member(properties, key);
    if (!value.is_null() && !value.is_number()) {
      throw Error("{} must be a number of feet", key);
    }
    return value.is_null() ? std::nullopt : std::optional(value.to_number<double>());
  };
  const json::value& name = member(properties, "name");
  const json::value& airspace = member(properties, "airspace");
  if (!name.is_string() || name.get_string().empty()) {
    throw Error("it needs the property name");
  }
  if (airspace != "terminal" && airspace != "en_route") {
    throw Error(R"(its property airspace must be "terminal" or "en_route")");
  }
  Volume volume{std::string(name.get_string()), airspace == "terminal", level("floor_ft"),
                level("ceiling_ft")};
  if (volume.ceiling_ft && volume.floor_ft >= volume.ceiling_ft) {
    throw Error("floor_ft must be under ceiling_ft");
  }
  read_shape(member(feature, "geometry"), volume);
  return volume;
}

json::value parse_file(const std::filesystem::path& path) {
  std::error_code unread;
  if (std::filesystem::file_size(path, unread) > kMostBytes) {
    throw Error("{}: {}", path.string(), unread ? unread.message() : "it is over 4 MB");
  }
  std::ostringstream bytes;
  if (!(bytes << std::ifstream(path).rdbuf())) {
    throw Error("{}: it is empty, or cannot be read", path.string());
  }
  std::string_view text = bytes.view();
  text.remove_prefix(text.starts_with("\xEF\xBB\xBF") ? 3 : 0);
  json::parser parser;
  json::error_code error;
  const std::string_view sound = text.substr(0, parser.write(text, error));
  if (error) {
    throw Error("{}:{}: it is not GeoJSON in UTF-8: {}", path.string(),
                1 + std::ranges::count(sound, '\n'), error.message());
  }
  return parser.release();
}

}  // namespace

bool Volume::holds(const Geodetic& place, std::optional<double> level_ft, bool near_airport) const {
  if (level_ft && (level_ft < floor_ft || (ceiling_ft && level_ft >= ceiling_ft))) {
    return false;
  }
  return lies_over ? lies_over(place) : near_airport == terminal;
}

std::vector<Volume> default_volumes() { return {{"terminal", true}, {"en_route", false}}; }

std::vector<Volume> read_volumes(const std::filesystem::path& path) {
  const json::value file = parse_file(path);
  const json::array* features = member(file, "features").if_array();
  if (features == nullptr || features->empty() || features->size() > kMostVolumes) {
    throw Error("{}: it must be a GeoJSON FeatureCollection of 1 to {} features", path.string(),
                kMostVolumes);
  }
  std::vector<Volume> volumes;
  for (const json::value& feature : *features) {
    try {
      Volume volume = volume_of(feature);
      if (std::ranges::count(volumes, volume.name, &Volume::name) != 0) {
        throw Error("another has its name");
      }
      volumes.push_back(std::move(volume));
    } catch (const Error& error) {
      throw Error("{}: feature {}: {}", path.string(), volumes.size() + 1, error.what());
    }
  }
  return volumes;
}

}  // namespace wam::assess
