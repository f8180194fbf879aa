// A node's log: one line of key=value pairs for each event, on standard error.
#pragma once

#include <memory>
#include <string>

namespace spdlog {
class logger;
}  // namespace spdlog

namespace wam::node {

// Is spdlog's default logger for as long as it lives. A message that keeps recurring is shown only
// a few times a minute.
class NodeLog {
 public:
  NodeLog(const std::string& node_name, bool verbose);
  ~NodeLog();
  NodeLog(const NodeLog&) = delete;
  NodeLog& operator=(const NodeLog&) = delete;

 private:
  std::shared_ptr<spdlog::logger> earlier_;
};

}  // namespace wam::node
