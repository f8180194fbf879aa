// Writes a run to a folder: the network description, receptions.csv, truth.csv and scenario.json.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "sim/simulation.h"

namespace wam::sim {

// Whether a run would overwrite anything but an earlier run's own files.
[[nodiscard]] bool holds_others_files(const std::filesystem::path& folder);

// Every failure is an Error that names the file.
class RunFiles {
 public:
  enum class Contents : std::uint8_t { kEverything, kNoReceptions };

  RunFiles(const std::filesystem::path& folder, const World& world, WallTime start,
           Contents contents);

  // Whole rows are in the files when it returns, so that they can be read as they grow.
  void append(const Slice& slice);

 private:
  std::filesystem::path folder_;
  WallTime start_;
  bool claims_;    // Whether the truth has the columns for what transponders claim,
  bool stations_;  // and the one that lists stations.
  std::ofstream receptions_;
  std::ofstream truth_;
};

}  // namespace wam::sim
