// Tracks as one GeoJSON FeatureCollection (RFC 7946), written as they end.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "feed/area.h"
#include "feed/consumer.h"

namespace wam::feed {

// A track is cut into several features where it crosses longitude 180, where it leaves the area,
// and every 1,000 positions, which bounds the memory needed.
class GeoJsonTracks final : public Consumer {
 public:
  GeoJsonTracks(const Area& area, Sink sink);

  void on_publication(const engine::Publication& publication) override;
  void finish() override;

 private:
  struct Position {
    std::int32_t lon_e6 = 0;
    std::int32_t lat_e6 = 0;
    std::optional<std::int32_t> height_dm;
  };

  struct Piece {
    std::vector<Position> positions;
    std::vector<std::int64_t> times_ms;
    engine::Report last;
    // Of the positions at which each flag was set, by its name.
    std::map<std::string_view, std::vector<std::int64_t>> flagged_ms;
    std::string_view emergency;  // The last that there was.
  };

  void add(const engine::Report& report);
  void end(const engine::Target& target);

  Area area_;
  Sink sink_;
  std::map<engine::Target, Piece> pieces_;
  bool first_feature_ = true;
};

}  // namespace wam::feed
