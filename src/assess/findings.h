// The counts behind an assessment's figures. All are integers, so their sums do not depend on the
// order in which threads add them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "engine/report.h"
#include "sim/scoring/tally.h"

namespace wam::assess {

using sim::Ratio;

// Why an update was missed: the first of these that holds.
enum class Miss : std::uint8_t {
  kInaccurate,
  kLate,
  kOutage,
  kOverload,
  kNotHeard,
  kTooFewStations,
  kStationsUnusable,
  kBacklog,
  kLeftOut,
  kWithheld,
};

struct MissText {
  std::string_view name;
  std::string_view meaning;
};

// By Miss.
constexpr auto kMisses = std::to_array<MissText>({
    {"inaccurate", "its report was over 150 m from the reference"},
    {"late", "its report was over 1.5 s old"},
    {"outage", "there were no ticks, or the verdict was unfit"},
    {"overload", "the cluster was overloaded"},
    {"not_heard", "no reply was heard"},
    {"too_few_stations", "no reply reached four stations"},
    {"stations_unusable", "too few of those had a beacon and a prompt link"},
    {"backlog", "their receptions reached the centre too late"},
    {"left_out", "calibration had left out too many of them"},
    {"withheld", "the engine was not sure of the position, or of the aircraft"},
});

struct Misses {
  struct Example {
    WallTime time{kLatestTimeNs};
    engine::Target target;

    auto operator<=>(const Example&) const = default;
  };

  std::array<std::uint64_t, kMisses.size()> counts{};
  std::array<Example, kMisses.size()> first;

  void add(Miss miss, const Example& example);
  void merge(const Misses& other);
};

struct CodeTally {
  Ratio correct;  // Both are of the reports that have a reference.
  Ratio wrong;

  // `is_wrong` is empty if the report states none.
  void add(std::optional<bool> is_wrong) {
    correct.add(is_wrong == false);
    wrong.add(is_wrong == true);
  }
  void merge(const CodeTally& other) {
    correct.merge(other.correct);
    wrong.merge(other.wrong);
  }
};

struct VolumeTally {
  Ratio delivered;  // Of due intervals.
  Misses undelivered;

  Ratio updated;  // These two are of aircraft-seconds.
  Ratio in_long_gaps;
  Misses not_updated;
  Ratio poor_targets;  // Whose own probability of update is under the limit.
  // What may have been missed besides: by targets of unknown level, in aircraft-seconds,
  std::uint64_t perhaps_missed = 0;
  std::uint64_t perhaps_in_long_gaps = 0;
  std::vector<Duration> dark_spells;  // and by any target, while the traffic could not be seen.
  // Aircraft-seconds that the verdict called unreported. Those with no track may have been
  // anywhere.
  std::uint64_t unreported = 0;

  Ratio referenced;           // Of all reports.
  std::uint64_t refuted = 0;  // Reports whose aircraft's ADS-B the timing ruled out.
  std::uint64_t by_flight_log = 0;
  Ratio false_positions;                 // Of those with a reference.
  std::uint64_t squared_errors_dm2 = 0;  // Of the rest of those.
  CodeTally squawks;
  CodeTally altitudes;
  Ratio timely_changes;                             // Of squawks.
  std::map<std::int64_t, std::uint64_t> by_age_ms;  // Reports.

  void merge(const VolumeTally& other);
};

// A square of the map.
struct Cell {
  static constexpr int kPerDegree = 10;
  using Key = std::pair<int, int>;  // Its south and west, in those steps.

  Ratio updated;  // Outside outages, which are everywhere at once.
  std::array<std::uint64_t, kMisses.size()> misses{};
  std::optional<std::int32_t> lowest_ft;  // Of a report.

  [[nodiscard]] static Key key_of(const Geodetic& place);
  void note_level(std::int32_t feet) { lowest_ft = std::min(feet, lowest_ft.value_or(feet)); }
  void merge(const Cell& other);
};

struct Findings {
  explicit Findings(std::size_t volume_count) : volumes(volume_count) {}

  // Of due intervals anywhere. By engine::TargetKind.
  std::array<Ratio, 2> delivered;
  Misses undelivered;
  std::vector<VolumeTally> volumes;
  std::map<Cell::Key, Cell> cells;

  void merge(const Findings& other);
};

}  // namespace wam::assess
