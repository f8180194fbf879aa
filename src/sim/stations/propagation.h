// Which stations a reply reaches, how strongly, and when.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sim/traffic/reply.h"
#include "sim/world/world.h"

namespace wam::sim {

// A reply at one antenna, before other replies garble it.
struct Signal {
  double arrival_s = 0;
  Reply* reply = nullptr;
  float level_dbfs = 0;
  float air_time_s = 0;
  bool decodable = true;      // Otherwise it can only garble others.
  bool widely_heard = false;  // It is decodable at enough stations to time their clocks.
};
using SignalsBySite = std::vector<std::vector<Signal>>;

constexpr double kSensitivityDbfs = -42;

// The sites whose receptions are wanted: part `index`, from 0, of `count` strips of the map.
struct Share {
  std::size_t index = 0;
  std::size_t count = 1;
};

// What changes slowly between one sender and the stations that may hear it.
struct Paths {
  struct Path {
    std::uint32_t site = 0;
    float level_dbfs = 0;
    double s_per_m = 0;
    double echo_s = 0;
    bool detoured = false;  // Once its site's detour has set in.
    float detection = 1;    // The chance that a reply which is strong enough is heard.
  };
  std::vector<Path> all;    // To the map's own sites.
  std::vector<Path> added;  // To the receivers that were added to them.
  std::uint32_t aircraft = 0;
  double stale_s = 0;
  bool reach_share = true;
};

// Thread-safe. `world` must outlive it.
class Propagation {
 public:
  Propagation(const World& world, Share share);

  [[nodiscard]] bool in_share(std::size_t site) const { return in_share_[site]; }
  [[nodiscard]] Paths beacon_paths(const Mast& mast) const;

  // Appends `reply`'s signals. `paths` is the sender's, and is brought up to date for an aircraft.
  void radiate(Reply& reply, Paths& paths, SignalsBySite& signals) const;

 private:
  [[nodiscard]] std::size_t cell_of(const Point& point) const;
  [[nodiscard]] Paths::Path path(const Place& from, std::size_t site, double level_dbfs) const;
  [[nodiscard]] std::optional<double> level_at(const Reply& reply, std::size_t index) const;
  [[nodiscard]] float detection(const Reply& reply, std::size_t index, double level_dbfs) const;
  void trace(const Reply& reply, Paths& paths) const;

  const World& world_;
  std::vector<bool> in_share_;
  Eigen::Vector2i cells_;
  std::vector<std::vector<std::size_t>> sites_near_;  // The map's own, by cell of the map.
  std::vector<std::vector<std::size_t>> added_to_;    // By host.
};

}  // namespace wam::sim
