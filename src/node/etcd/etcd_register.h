// The register of cuts, kept by an etcd member that this node starts and supervises.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/shell.h"
#include "net/credentials.h"
#include "net/loop.h"

namespace wam::node {

struct EtcdOptions {
  recording::NodeId self = 0;
  std::vector<std::string> listen_addresses;  // Not names.
  std::filesystem::path folder;  // Absolute. Deleted at every start and stop of a member.
  // Their authority signs for etcd only, because whoever it vouches for can write cuts.
  net::KeyFiles keys;

  std::function<void(cluster::Severity, const std::string&)> log;
};

// Use it only on the one thread that runs `loop`. The member dies when that thread ends.
class EtcdRegister final : public cluster::Register {
 public:
  // Starts nothing and reads no file, so a node that never votes needs no etcd.
  EtcdRegister(net::Loop& loop, EtcdOptions options);
  ~EtcdRegister() override;  // Stops the member. No callback runs afterwards.
  EtcdRegister(const EtcdRegister&) = delete;
  EtcdRegister& operator=(const EtcdRegister&) = delete;

  // Who the members are, and whose keys are shut out. Call it before a member starts.
  void apply(const recording::Settings& settings);

  // A member that cannot start is logged, and the state becomes kStopped. A token that this object
  // has used before is joined and not founded: a member must not return without its votes.
  void found(std::uint64_t token, const std::vector<recording::Member>& voters) override;
  void join(std::uint64_t token, const std::vector<recording::Member>& voters) override;
  void stop() override;
  [[nodiscard]] State state() const override;
  [[nodiscard]] bool serves() const override;
  [[nodiscard]] bool is_sealed() const override;
  [[nodiscard]] bool leads() const override;
  void dismiss(const recording::Member& former) override;
  [[nodiscard]] bool is_dismissing() const override;
  [[nodiscard]] bool reaches(const recording::Member& voter) override;
  // NOLINTNEXTLINE(bugprone-exception-escape): not the swap of the standard library.
  void swap(const Bytes& expected, const Bytes& desired,
            std::function<void(std::optional<Bytes>)> done) override;

  // Founded or promoted, and answering.
  [[nodiscard]] bool voting() const;

 private:
  struct Parts;
  std::shared_ptr<Parts> parts_;
};

}  // namespace wam::node
