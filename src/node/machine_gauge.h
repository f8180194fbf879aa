// Measures this process and its children from /proc, once a second, on a thread of its own. That
// thread also notices when the whole process has stood still. Thread-safe.
#pragma once

#include <memory>
#include <optional>

#include "protocol/load.h"

namespace wam::node {

class MachineGauge {
 public:
  MachineGauge();
  ~MachineGauge();
  MachineGauge(const MachineGauge&) = delete;
  MachineGauge& operator=(const MachineGauge&) = delete;

  // Empty for the first second. It costs no system call.
  [[nodiscard]] std::optional<cluster::MachineLoad> read() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace wam::node
