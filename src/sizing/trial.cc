#include "sizing/trial.h"

#include <fstream>
#include <list>
#include <sstream>

#include "admin/health.h"
#include "admin/node_processes.h"
#include "base/scratch_folder.h"
#include "geo/network_csv.h"
#include "net/members.h"
#include "net/socket.h"

namespace wam::sizing {
namespace {

namespace fs = std::filesystem;
using cluster::kLoadWindow;

constexpr std::size_t kNodes = 3;
constexpr Duration kTimeToStart = 60s;
constexpr Duration kWarmUp = 20s;  // The first fits of a network are its dearest.
constexpr int kWindowsMeasured = 3;

// Below the ports that the kernel gives to outgoing connections.
int free_base_port(net::Loop& loop) {
  constexpr int kPorts = kNodes * net::kPortsPerNode;
  for (int base = net::kDefaultPort + 1000; base + kPorts < 32768; base += kPorts) {
    try {
      std::list<net::Acceptor> taken;
      for (int port = base; port < base + kPorts; ++port) {
        taken.emplace_back(loop, "127.0.0.1", port, nullptr);
      }
      return base;
    } catch (const Error&) {
      continue;
    }
  }
  throw Error("no {} ports in a row are free", kPorts);
}

class Rig {
 public:
  Rig(const Network& whole, const Network& part, const Traffic& traffic) {
    loop_.on_stop_signal([] { throw Error("the trial was interrupted"); });
    write_network(path("whole"), whole);
    write_network(path("part"), part);
    folder_.write("traffic.toml", traffic.scenario);
  }

  void start_nodes() {
    start({"up", "--network", path("whole"), "--data", path("data"), "--base-port",
           std::to_string(free_base_port(loop_))});
    for (const SteadyTime deadline = net::steady_now() + kTimeToStart;
         ("\n" + log()).find("\nready") == std::string::npos; wait(200ms)) {
      if (net::steady_now() > deadline) {
        throw Error("the trial's nodes did not start:\n{}", log());
      }
    }
  }

  void start_traffic() {
    start({"sim", path("traffic.toml"), "--network", path("part"), "--seconds", "120", "--cluster",
           path("data/cluster.toml"), "--connections-per-station"});
  }

  void wait(Duration time) {
    loop_.run_for(time);
    for (const std::string& ending : programs_.reap()) {
      throw Error("the trial's `wam {}:\n{}", ending, log());
    }
  }

  // Adds the next window's figures with that weight. False if the nodes did not keep up in it.
  bool measure(double weight, Use& use, double& receptions_per_s) {
    wait(kLoadWindow);
    const admin::Health health =
        admin::check_health(net::read_cluster_file(path("data/cluster.toml")), 2s);
    for (const admin::NodeHealth& node : health.nodes) {
      if (!node.own || !node.own->load) {
        return false;
      }
      const cluster::MachineLoad& machine = node.own->load->machine;
      use.cores += weight * machine.cpu_used_pct() / 100;
      use.station_cores += weight * machine.cpu_pct_of(cluster::Job::kStations) / 100;
      use.memory_bytes += weight * machine.memory_mb * 1e6;
    }
    receptions_per_s += weight * static_cast<double>(health.load.saved_per_s);
    return health.serving() && !health.service.verdict.has(engine::Cause::kOverloaded);
  }

 private:
  [[nodiscard]] std::string path(const char* name) const { return folder_.path() / name; }

  [[nodiscard]] std::string log() const {
    std::ostringstream text;
    text << std::ifstream(path("log")).rdbuf();
    return text.str();
  }

  void start(const std::vector<std::string>& arguments) {
    std::vector<std::string> command{"/bin/sh", "-c", R"(exec "$@" >>"$0" 2>&1)", path("log"),
                                     fs::read_symlink("/proc/self/exe")};
    command.insert(command.end(), arguments.begin(), arguments.end());
    programs_.start(arguments.front() + '`', std::move(command));
  }

  net::Loop loop_;
  ScratchFolder folder_;
  admin::NodeProcesses programs_;
};

}  // namespace

std::optional<Trial> run_trial(const Network& whole, const Network& part, const Traffic& traffic) {
  Rig rig(whole, part, traffic);
  Trial trial;
  rig.start_nodes();
  rig.wait(1s);
  if (!rig.measure(1, trial.idle, trial.receptions_per_s)) {
    return std::nullopt;
  }
  rig.start_traffic();
  rig.wait(kWarmUp);
  for (int window = 0; window < kWindowsMeasured; ++window) {
    if (!rig.measure(1.0 / kWindowsMeasured, trial.loaded, trial.receptions_per_s)) {
      return std::nullopt;
    }
  }
  if (trial.receptions_per_s < 1) {
    throw Error("the trial's stations heard nothing");
  }
  return trial;
}

}  // namespace wam::sizing
