// The cluster file: where the nodes are and where the keys are. docs/cluster-file.md describes it.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "net/credentials.h"
#include "recording/settings.h"

namespace wam::net {

// Paths are absolute here, and relative to the file inside it.
struct ClusterFile {
  std::filesystem::path path;
  recording::Settings settings;  // Without the network description, which is in network_folder.
  std::filesystem::path network_folder;
  std::filesystem::path keys_folder;

  // The usual layout inside `folder`. Nothing is written.
  [[nodiscard]] static ClusterFile in(const std::filesystem::path& folder,
                                      recording::Settings settings);

  // Throws Error if there is no such node.
  [[nodiscard]] const recording::Member& member_named(std::string_view name) const;

  // `name` is a node's name or a station's id, and is ignored for the other roles.
  [[nodiscard]] std::filesystem::path folder_of(Role role, std::string_view name = {}) const;
  // A node's keys for etcd, from an authority of their own. The certificate names the node's host
  // and 127.0.0.1, serves for both ends of a connection, and has the serial number of the node's.
  [[nodiscard]] KeyFiles etcd_keys(std::string_view node_name) const;

  // These throw Error, which says how to get the keys that are missing. A lesser role's
  // stand in for an operator's, and the nodes refuse what they may not do.
  [[nodiscard]] Credentials credentials(Role role, std::string_view name = {}) const;
  // The station's own if they are here, and otherwise the concentrator's.
  [[nodiscard]] Credentials station_credentials(StationId station) const;
  // An archivist's, an operator's or a node's.
  [[nodiscard]] Credentials history_credentials() const;
};

// Throws Error, which names the file, the line and the cause.
[[nodiscard]] ClusterFile read_cluster_file(const std::filesystem::path& path);

// Replaces the file at `file.path` in one step.
void write_cluster_file(const ClusterFile& file);

}  // namespace wam::net
