// What /proc says of this process, its children and the cores that it may use.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "protocol/load.h"

namespace wam::node {

// The times are running totals. What cannot be read counts as nothing.
struct ProcessTimes {
  std::array<Duration, cluster::kJobNames.size()> used{};
  Duration own_waiting{};
  Duration engine_waiting{};
  // Of those cores, by any process.
  Duration idle{};
  Duration niced{};
  std::uint32_t cpu_allowed_pct = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t memory_allowed_bytes = 0;
};

class ProcessReader {
 public:
  [[nodiscard]] ProcessTimes read();

 private:
  using Pair = std::array<Duration, 2>;

  void add_thread(const std::string& id);
  void add_child(const std::string& id);
  void add_cores();
  // How far these two have risen since the last reading. Threads, children and cores come and go.
  [[nodiscard]] Pair rise_of(const std::string& name, Pair now);

  ProcessTimes totals_;
  std::map<std::string, Pair> last_;
  std::map<std::string, Pair> before_;
};

[[nodiscard]] std::uint64_t allowed_memory_bytes();
[[nodiscard]] Duration own_thread_waiting();  // For a core, since it began.

}  // namespace wam::node
