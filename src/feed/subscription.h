// One connection to the cluster's feed, with the outputs that it serves. It says in the log why
// nothing comes. Not thread-safe.
#pragma once

#include <optional>
#include <string>

#include "feed/fan_out.h"
#include "feed/merger.h"
#include "net/cluster_file.h"
#include "net/tls_switchboard.h"

namespace wam::feed {

class Subscription {
 public:
  // All but `name`, which is for the log, must outlive this.
  Subscription(net::Loop& loop, const net::ClusterFile& cluster, std::string name, FanOut& outputs);

  // Call one of them first, and again after an exception.
  void start(std::optional<std::uint64_t> from_seq);
  void resume(const Bookmark& bookmark);

  // Runs the loop for a moment. Throws BrokenFeed, and whatever an output throws.
  void step();

  [[nodiscard]] std::optional<Bookmark> bookmark() const { return merger_->bookmark(); }
  // Call it last.
  void finish();

 private:
  void connect(MergerOptions options);
  void explain_silence();

  net::Loop& loop_;
  const net::ClusterFile& cluster_;
  std::string name_;
  FanOut& outputs_;
  std::optional<net::TlsSwitchboard> switchboard_;
  std::optional<Merger> merger_;
  SteadyTime asked_the_time_;
  std::optional<SteadyTime> explained_;  // In the present silence.
};

}  // namespace wam::feed
