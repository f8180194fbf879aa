// What a node asks of its own process.
#pragma once

#include <cstddef>
#include <filesystem>

namespace wam::node {

// Makes this process the leader of a process group, which its etcd member then shares, and keeps
// the group's id in `file` for as long as this lives. Throws Error.
class ProcessGroup {
 public:
  explicit ProcessGroup(std::filesystem::path file);
  ~ProcessGroup();
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;

 private:
  std::filesystem::path file_;
};

// Raises the limit on open files as far as it will go, and returns it.
std::size_t raise_descriptor_limit();

struct CallerLimits {
  std::size_t clients = 0;
  std::size_t handshakes = 0;
  std::size_t console_connections = 0;
  std::size_t history_descriptors = 0;  // Connections of readers, and their open files.
};

// Callers of all kinds together may not take the descriptors that other nodes and the recording
// need.
[[nodiscard]] CallerLimits caller_limits(std::size_t descriptors);

}  // namespace wam::node
