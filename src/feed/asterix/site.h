// An ASTERIX source: an area with its own SAC/SIC, and its view of the network.
#pragma once

#include <Eigen/Core>
#include <bitset>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "feed/area.h"
#include "feed/asterix/record.h"

namespace wam::feed::asterix {

constexpr std::size_t kMostStations = 255;  // I019/552 has an 8-bit id.

constexpr std::uint32_t kTrackNumbers = 4096;  // I020/161 has 12 bits.

struct Source {
  SourceId id;
  Area area;
  // It carries the tracks from this multiple of kTrackNumbers up to the next, so that every feed
  // process numbers them alike. None: all tracks, as far as this process finds numbers for them.
  std::optional<std::uint32_t> first_track;
  bool may_renumber = false;                // The operator has asked for all tracks, knowing that.
  std::optional<Geodetic> reference_point;  // None: the area's nearest to the cluster's.

  bool operator==(const Source&) const = default;

  [[nodiscard]] bool carries(std::uint32_t track) const {
    return !first_track || track / kTrackNumbers == *first_track / kTrackNumbers;
  }
};

// A file with the columns sac,sic,south,west,north,east and first_track, which may be "all", and
// perhaps reference_lat and reference_lon. Throws Error, also if an area's sources would leave
// tracks out or send them twice.
[[nodiscard]] std::vector<Source> read_sources(const std::filesystem::path& file);
[[nodiscard]] std::string sources_csv(const std::vector<Source>& sources);

// Areas that together cover the world, each well within ASTERIX's limits, with rising ids. Each has
// as many sources as `tracks` in the whole network need; by default, what its size suggests.
[[nodiscard]] std::vector<Source> propose_sources(const Network& network, SourceId first,
                                                  std::optional<std::uint32_t> tracks = {});

class Site {
 public:
  explicit Site(const Source& source) : source_(source) {}

  // Stations that stay keep their numbers, unless one comes whose id that is.
  void describe(const Network& network);
  void refer_to(const Geodetic& point_of_cluster);

  [[nodiscard]] const Source& source() const { return source_; }
  // The area's own stations and, as far as numbers last, the nearest outside it. A station's number
  // is its id where that fits.
  [[nodiscard]] const std::map<StationId, std::uint8_t>& numbers() const { return numbers_; }
  // Also of one that has been removed since it served for a report, if its id is a free number.
  [[nodiscard]] std::optional<std::uint8_t> number_of(StationId station) const;
  // Those inside the area that are enabled.
  [[nodiscard]] const std::vector<StationId>& own_stations() const { return own_; }
  [[nodiscard]] bool has_too_many_stations() const { return too_many_stations_; }
  [[nodiscard]] bool is_disabled(StationId station) const;
  [[nodiscard]] const std::vector<Beacon>& beacons() const { return beacons_; }

  // The system plane touches the ellipsoid at the reference point, with x east and y north there.
  [[nodiscard]] const std::optional<Geodetic>& reference() const { return reference_; }
  struct InPlane {
    Eigen::Vector2d position_m;
    Eigen::Matrix2d from_east_north;  // Turns a horizontal vector at that position.
  };
  // Of the point on the ellipsoid below it, since a report may have no height.
  [[nodiscard]] InPlane project(const Geodetic& position) const;

 private:
  void number(const std::vector<StationId>& stations);

  Source source_;
  std::map<StationId, std::uint8_t> numbers_;
  std::bitset<kMostStations + 1> spoken_for_;  // As a number, or as the id of a station.
  std::vector<StationId> own_;
  std::vector<StationId> disabled_;
  std::vector<Beacon> beacons_;
  bool too_many_stations_ = false;
  std::optional<Geodetic> reference_;
  Eigen::Vector3d origin_ = Eigen::Vector3d::Zero();
  Eigen::Matrix3d axes_ = Eigen::Matrix3d::Identity();
};

}  // namespace wam::feed::asterix
