// Runs the wam program as an operator would, in a folder of its own.
#pragma once

#include <gmock/gmock.h>
#include <functional>
#include <string>

#include "admin/node_processes.h"
#include "base/scratch_folder.h"
#include "net/cluster_file.h"

namespace wam::operations {

struct Result {
  int code = 0;
  std::string text;  // Standard output and standard error.
};

[[nodiscard]] bool eventually(const std::function<bool()>& holds);

// Commands run in the folder. It holds the network description `net`, and up() makes `d` in it.
class Workbench : public testing::Test {
 protected:
  Workbench();
  void TearDown() override;

  [[nodiscard]] Result wam(const std::string& arguments) const;
  // The same with --cluster d/cluster.toml. The second fails the test unless the command succeeds.
  [[nodiscard]] Result operate(const std::string& arguments) const;
  void must(const std::string& arguments) const;

  // Runs in the background, and writes to the file `log`.
  pid_t start(const std::string& arguments, const std::string& log = "log");
  pid_t start_from_bundle(const std::string& bundle, const std::string& name);
  // Returns once the cluster is ready, and throws if it never is.
  pid_t up(const std::string& options = "");
  [[nodiscard]] std::string ending_of_one();  // Waits for a background command to end.

  [[nodiscard]] bool becomes_healthy(const std::string& place = "d") const;
  [[nodiscard]] net::ClusterFile file(const std::string& place = "d") const;
  [[nodiscard]] std::filesystem::path path(const std::string& name) const;
  [[nodiscard]] std::string read(const std::string& name) const;
  [[nodiscard]] pid_t group_of(const std::string& node) const;
  [[nodiscard]] int port_of(int node_number) const;  // The first node's number is 1.

  ScratchFolder folder;

 private:
  [[nodiscard]] std::string shell_line(const std::string& arguments) const;

  int base_port_;
  admin::NodeProcesses background_;
};

}  // namespace wam::operations
