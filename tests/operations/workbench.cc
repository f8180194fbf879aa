#include "workbench.h"

#include <sys/wait.h>
#include <unistd.h>
#include <cstdio>
#include <fstream>
#include <sstream>
#include <thread>

#include "geo/network_csv.h"
#include "net/members.h"
#include "net/socket.h"

namespace wam::operations {
namespace {

constexpr int kLowestPort = LOWEST_PORT;
constexpr int kPortsPerTest = 6 * net::kPortsPerNode;
constexpr int kRanges = PORT_COUNT / kPortsPerTest;

// Claims a range of ports until this process ends, by listening on the last of them.
int claim_ports() {
  static net::Loop loop;
  static std::optional<net::Acceptor> claim;
  for (int i = 0; i < kRanges; ++i) {
    const int base = kLowestPort + (::getpid() + i) % kRanges * kPortsPerTest;
    try {
      claim.emplace(loop, "127.0.0.1", base + kPortsPerTest - 1, nullptr);
      return base;
    } catch (const Error&) {
      continue;
    }
  }
  throw Error("no range of ports is free");
}

}  // namespace

bool eventually(const std::function<bool()>& holds) {
  for (const SteadyTime deadline = net::steady_now() + 60s; !holds();) {
    if (net::steady_now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(50ms);
  }
  return true;
}

Workbench::Workbench() : base_port_(claim_ports()) {
  Network network{.beacons = {{0xF00001, "mast", {36.1, -5.4, 300}}}};
  for (StationId id = 1; id <= 5; ++id) {
    network.stations.push_back(
        {id, fmt::format("s{}", id), {36 + 0.05 * id, -5.5 + 0.2 * (id % 2), 50}});
  }
  write_network(path("net"), network);
}

void Workbench::TearDown() {
  if (HasFailure()) {
    fmt::print("{}{}{}", read("up.log"), read("log"), operate("status").text);
  }
}

std::string Workbench::shell_line(const std::string& arguments) const {
  return fmt::format("cd '{}' && exec '{}' {} 2>&1", folder.path().string(), WAM_PROGRAM,
                     arguments);
}

Result Workbench::wam(const std::string& arguments) const {
  FILE* output = ::popen(shell_line(arguments).c_str(), "re");
  Result result;
  for (int letter = 0; (letter = std::fgetc(output)) != EOF;) {
    result.text += static_cast<char>(letter);
  }
  const int status = ::pclose(output);
  result.code = WIFEXITED(status) ? WEXITSTATUS(status) : -1;
  return result;
}

Result Workbench::operate(const std::string& arguments) const {
  return wam(arguments + " --cluster d/cluster.toml");
}

void Workbench::must(const std::string& arguments) const {
  const Result result = operate(arguments);
  EXPECT_EQ(result.code, 0) << arguments << ": " << result.text;
}

pid_t Workbench::start(const std::string& arguments, const std::string& log) {
  return background_.start(arguments.substr(0, arguments.find(' ')),
                           {"/bin/sh", "-c", shell_line(arguments + " >>" + log)});
}

pid_t Workbench::start_from_bundle(const std::string& bundle, const std::string& name) {
  return start(
      fmt::format("node --cluster {0}/cluster.toml --name {1} --data {0}/data", bundle, name));
}

pid_t Workbench::up(const std::string& options) {
  std::filesystem::remove(path("up.log"));
  const pid_t pid = start(
      fmt::format("up --network net --data d --base-port {} {}", base_port_, options), "up.log");
  if (!eventually([&] { return read("up.log").find("\nready") != std::string::npos; })) {
    throw Error("the cluster never became ready");
  }
  return pid;
}

std::string Workbench::ending_of_one() {
  std::vector<std::string> endings;
  return eventually([&] { return !(endings = background_.reap()).empty(); }) ? endings.front() : "";
}

bool Workbench::becomes_healthy(const std::string& place) const {
  return eventually([&] {
    return wam(fmt::format("status --nodes --cluster {}/cluster.toml", place))
        .text.starts_with("healthy: serving, and would survive");
  });
}

net::ClusterFile Workbench::file(const std::string& place) const {
  return net::read_cluster_file(path(place) / "cluster.toml");
}

std::filesystem::path Workbench::path(const std::string& name) const {
  return folder.path() / name;
}

std::string Workbench::read(const std::string& name) const {
  std::ostringstream text;
  text << std::ifstream(path(name)).rdbuf();
  return text.str();
}

pid_t Workbench::group_of(const std::string& node) const {
  return std::stoi(read("d/" + node + "/pid"));
}

int Workbench::port_of(int node_number) const {
  return base_port_ + (node_number - 1) * net::kPortsPerNode;
}

}  // namespace wam::operations
