// cluster::Shell on real sockets, threads, clocks and etcd.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <random>
#include <string>

#include "cluster/shell.h"
#include "net/cluster_file.h"
#include "node/etcd/etcd_register.h"
#include "node/job_threads.h"
#include "node/kept_revocations.h"
#include "node/peer_links.h"
#include "node/port.h"

namespace wam::node {

struct ShellOptions {
  net::ClusterFile file;
  std::string name;
  std::filesystem::path data;
  std::string listen;  // Empty: the member's own host.
  std::size_t max_clients = PortOptions{}.max_clients;
  std::size_t max_handshakes = net::ListenerOptions{}.max_handshakes;
  // Called once, on learning that this node has been retired or its certificate revoked.
  std::function<void()> on_dismissed;
};

// Throws Error unless the keys that `file` has for `self` are sound, and its own.
net::Credentials own_credentials(const net::ClusterFile& file, const recording::Member& self);

class RealShell final : public cluster::Shell {
 public:
  // Listens at once, and throws Error if it cannot. No handler is called until the loop runs.
  RealShell(net::Loop& loop, ShellOptions options, PortHandlers handlers);

  [[nodiscard]] Port& port() { return port_; }

  // Stops etcd and the threads. Call it before the logic is destroyed, and run the loop no more.
  void stop();

  [[nodiscard]] SteadyTime now() const override { return net::steady_now(); }
  [[nodiscard]] WallTime wall_clock() const override { return net::wall_now(); }
  [[nodiscard]] std::uint64_t random() override { return random_(); }
  void log(cluster::Severity severity, const std::string& message) override;
  void apply(const recording::Settings& settings) override;

  void send_to_node(cluster::NodeId node, cluster::Channel channel, SharedBytes message) override {
    links_.send(node, channel, std::move(message));
  }
  void send_to_client(cluster::ClientId client, SharedBytes message) override {
    port_.send(client, std::move(message));
  }
  [[nodiscard]] std::size_t unsent_bytes(cluster::ClientId client) const override {
    return port_.unsent_bytes(client);
  }
  [[nodiscard]] cluster::Transit transit(cluster::ClientId client) const override {
    return port_.transit(client);
  }
  void pause_client(cluster::ClientId client, bool paused) override { port_.pause(client, paused); }
  void close_client(cluster::ClientId client) override { port_.close(client); }

  void run(cluster::Queue queue, std::function<void()> work, std::function<void()> done) override {
    jobs_.run(queue, std::move(work), std::move(done));
  }
  void compute(std::function<void()> work, std::function<void(bool)> done) override {
    jobs_.compute(std::move(work), std::move(done));
  }
  void compute_aside(std::function<void()> work, std::function<void(bool)> done) override {
    jobs_.compute_aside(std::move(work), std::move(done));
  }
  [[nodiscard]] JobThreads& jobs() { return jobs_; }
  [[nodiscard]] std::size_t compute_threads() const override { return jobs_.compute_threads(); }
  [[nodiscard]] engine::ForEach for_each() override {
    return std::bind_front(&JobThreads::for_each, &jobs_);
  }
  [[nodiscard]] cluster::ThreadTime thread_time() const override;

  [[nodiscard]] cluster::Register& cut_register() override { return register_; }

 private:
  void dismiss();

  ShellOptions options_;
  recording::Settings revocations_ = kept_revocations(options_.file);
  recording::Member self_;
  std::vector<std::string> listen_addresses_;
  net::Credentials credentials_;
  std::mt19937_64 random_;
  Port port_;
  PeerLinks links_;
  EtcdRegister register_;
  JobThreads jobs_;
};

}  // namespace wam::node
