// Operators' commands that change a running cluster. Each rewrites the cluster file to match, may
// be repeated if it was cut short, and throws Error.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "net/cluster_file.h"

namespace wam::admin {

class Administration {
 public:
  explicit Administration(const std::filesystem::path& cluster_file);

  [[nodiscard]] const net::ClusterFile& file() const { return file_; }

  // Takes the members and the other settings from the cluster.
  void refresh();
  void change(const std::function<void(recording::Settings&)>& edit);
  void change_as_authority(const std::function<void(recording::Settings&)>& edit);

  // The serial numbers of all that is known to have been issued to this holder. Some may repeat.
  [[nodiscard]] std::vector<std::string> serials_of(net::Role role, const std::string& name) const;
  void revoke_certificates(const std::vector<std::string>& serials);
  // Also shuts out its certificates that the authority has no record of, if they were issued
  // before the time that it returns.
  WallTime revoke_holder(net::Role role, const std::string& name);

  // These write the node's bundle to `folder`.
  void add(const recording::Member& member, const std::filesystem::path& folder);
  void replace(const recording::Member& successor, const std::filesystem::path& folder);

  // With `wait`, returns once the cluster has removed the node.
  void retire(const std::string& name, bool wait);

  void go_on_without(const std::string& name) const;

 private:
  void change_with(const net::ClusterFile& keys,
                   const std::function<void(recording::Settings&)>& edit);
  void record(recording::Settings settings);

  net::ClusterFile file_;
};

}  // namespace wam::admin
