// Compares the stations and beacons that calibration names with the faults that a run was given.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/calibration/health/health.h"
#include "engine/tick.h"

namespace wam::bench {

class Namings {
 public:
  explicit Namings(const std::filesystem::path& scenario_json);

  void add(const engine::NetworkHealth& health);
  // A counter that wraps is a fault too, though no scenario plants it.
  void find_wraps(std::span<const engine::Batch> batches, WallTime now);
  void print() const;

 private:
  struct Fault {
    std::string kind;
    std::string who;
    double size = 0;
    WallTime start;
    std::optional<WallTime> named;
    std::string named_as;
    int seconds_without_beacon = 0;  // Of those allowed for naming it.
  };

  void note(const std::string& who, std::string_view verdict,
            const std::optional<engine::SurveyError>& error, WallTime now);

  void note_silence(const std::string& who, WallTime now);
  void note_no_beacon(const std::string& who, WallTime now);

  WallTime start_;
  WallTime end_;
  std::vector<Fault> faults_;
  std::map<StationId, StationTime> last_stamps_;
  std::map<std::string, std::string> wrongly_named_;
};

}  // namespace wam::bench
