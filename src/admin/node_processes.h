// Nodes as child processes, each the leader of its own process group.
#pragma once

#include <sys/types.h>
#include <map>
#include <string>
#include <vector>

namespace wam::admin {

class NodeProcesses {
 public:
  NodeProcesses() = default;
  ~NodeProcesses();  // Stops every node that still runs, even a paused one, and waits for it.
  NodeProcesses(const NodeProcesses&) = delete;
  NodeProcesses& operator=(const NodeProcesses&) = delete;

  // `command` starts with the path of a program. The node is told to stop if this thread dies.
  pid_t start(const std::string& name, std::vector<std::string> command);

  // A sentence for each node that has ended since the last call. It begins with the name.
  [[nodiscard]] std::vector<std::string> reap();

 private:
  std::map<pid_t, std::string> running_;
};

}  // namespace wam::admin
