// One connection to the cluster's feed, with the outputs that it serves. It says in the log why
// nothing comes. Not thread-safe.
#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "feed/supply.h"
#include "net/cluster_file.h"
#include "net/tls_switchboard.h"

namespace wam::feed {

// The members as a subscription of this process last heard of them. Thread-safe.
class KnownMembers {
 public:
  explicit KnownMembers(std::vector<recording::Member> members) : members_(std::move(members)) {}

  [[nodiscard]] std::vector<recording::Member> get() const;
  void set(const std::vector<recording::Member>& members);

 private:
  mutable std::mutex mutex_;
  std::vector<recording::Member> members_;
};

class Subscription final : public Supply {
 public:
  // All but `name`, which is for the log, must outlive this.
  Subscription(net::Loop& loop, const net::ClusterFile& cluster, KnownMembers& known,
               std::string name, FanOut& outputs);

  void start(std::optional<std::uint64_t> from_seq) override;
  bool resume(const Bookmark& bookmark) override;
  // In place of those: from an earlier tick of that history, or a later one if no publisher has it.
  void rewind(const Bookmark& present, engine::TickNumber tick);
  void step() override;
  [[nodiscard]] std::optional<Bookmark> bookmark() const override;
  [[nodiscard]] std::optional<Bookmark> origin() const override { return merger_->origin(); }
  void finish() override;

 private:
  void connect(MergerOptions options);
  void explain_silence();

  net::Loop& loop_;
  const net::ClusterFile& cluster_;
  KnownMembers& known_;
  std::vector<recording::Member> members_;  // The merger's, after the last step.
  std::string name_;
  FanOut& outputs_;
  std::optional<net::Credentials> credentials_;
  std::optional<net::TlsSwitchboard> switchboard_;
  std::optional<Merger> merger_;
  std::optional<Bookmark> in_picture_;  // What it resumed from, if that was no cluster's.
  SteadyTime asked_the_time_;
  std::optional<SteadyTime> explained_;  // In the present silence.
};

// Both must outlive the result, and what it makes.
[[nodiscard]] MakeSupply subscriber_to(const net::ClusterFile& cluster, KnownMembers& known);

}  // namespace wam::feed
