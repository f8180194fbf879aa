// The volumes of airspace that are judged one by one.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "geo/network.h"
#include "geo/time.h"

namespace wam::assess {

// What ED-142 asks in one kind of airspace, as OpenATS COMPASS's profile for it has the figures.
struct Limits {
  Duration interval{};
  Duration long_gap{};
  double rms_m = 0;
  double false_beyond_m = 0;
  Duration code_change{};
};

constexpr Limits kTerminalLimits{5s, 16'500ms, 150, 1690, 15s};
constexpr Limits kEnRouteLimits{8s, 26'400ms, 350, 2100, 24s};
constexpr double kLeastUpdatePct = 97;

struct Volume {
  std::string name;
  bool terminal = false;
  std::optional<double> floor_ft;  // Pressure altitudes. The ceiling is not included.
  std::optional<double> ceiling_ft;
  // Without these it is all that lies within an airport's radius, or else all the rest.
  std::vector<std::vector<Geodetic>> rings;
  std::function<bool(const Geodetic&)> lies_over;

  [[nodiscard]] const Limits& limits() const { return terminal ? kTerminalLimits : kEnRouteLimits; }
  [[nodiscard]] bool has_levels() const { return floor_ft || ceiling_ft; }
  // With no level, whether it may.
  [[nodiscard]] bool holds(const Geodetic& place, std::optional<double> level_ft,
                           bool near_airport) const;
};

[[nodiscard]] std::vector<Volume> default_volumes();

// From a GeoJSON feature collection. Throws Error, naming the feature and the cause.
[[nodiscard]] std::vector<Volume> read_volumes(const std::filesystem::path& path);

}  // namespace wam::assess
