#include "engine/tiles/tile_input.h"

#include <array>

#include "engine/prefetch.h"
#include "engine/report_place.h"

namespace wam::engine {
namespace {

// How far from a station an aircraft may be that is too low or too garbled to be placed.
constexpr double kRumourRangeM = 150'000;

Ecef ecef_of(const std::array<float, 3>& floats) {
  return Eigen::Vector3f(floats.data()).cast<double>();
}

}  // namespace

std::span<const TileInput> TileDealer::deal(const LaneOutput& output, const Tiling& tiling) {
  // As many as last time are likely to be used, and each list is a miss in the cache.
  const std::span<const TileInput> likely = dealt();
  prefetch(likely);
  for (const TileInput& input : likely) {
    prefetch(std::span(input.found.plots));
    prefetch(std::span(input.found.leftovers));
    prefetch(std::span(input.found.sightings));
    prefetch(std::span(input.mode_s_reports));
  }
  used_ = 0;
  std::array<std::uint8_t, kTileCount> rows{};  // Counted from 1.
  const auto input_of = [&](TileId tile) -> TileInput& {
    if (rows[tile] == 0) {
      TileInput& input = used_ < inputs_.size() ? inputs_[used_] : inputs_.emplace_back();
      input.tile = tile;
      input.found.make_empty();
      input.mode_s_reports.clear();
      rows[tile] = static_cast<std::uint8_t>(++used_);
    }
    return inputs_[rows[tile] - 1];
  };
  for (const Plot& plot : output.mode_ac.plots) {
    for (const TileId tile : tiling.tiles_near(plot.position(), kTrackedMarginM)) {
      input_of(tile).found.plots.push_back(plot);
    }
  }
  for (const Leftover& leftover : output.mode_ac.leftovers) {
    for (const TileId tile : tiling.tiles_served_by(leftover.station)) {
      input_of(tile).found.leftovers.push_back(leftover);
    }
  }
  // A Mode S aircraft is known further out than any of its plots.
  for (const Sighting& sighting : output.mode_s.sightings) {
    for (const TileId tile :
         tiling.tiles_near(ecef_of(sighting.position_ecef_m), 2 * kTrackedMarginM)) {
      input_of(tile).found.sightings.push_back(sighting);
    }
  }
  for (const Rumour& rumour : output.mode_s.rumours) {
    for (const TileId tile : tiling.tiles_near(ecef_of(rumour.heard_at_ecef_m), kRumourRangeM)) {
      input_of(tile).found.rumours.push_back(rumour);
    }
  }
  for (const SignOfLife& sign : output.mode_s.signs_of_life) {
    for (const TileId tile : tiling.tiles_near(ecef_of(sign.heard_at_ecef_m), kRumourRangeM)) {
      input_of(tile).found.signs_of_life.push_back(sign);
    }
  }
  for (const Report& report : output.mode_s.reports) {
    bare_ = report;  // Into the same memory each time, so that no list of stations is allocated.
    bare_.stations.clear();
    bare_.registers.reset();
    for (const TileId tile : tiling.tiles_near(ground_of(report), kTrackedMarginM)) {
      input_of(tile).mode_s_reports.push_back(bare_);
    }
  }
  return dealt();
}

}  // namespace wam::engine
