// Making a new cluster's folder, and the bundles that go to other machines. Everything throws
// Error.
#pragma once

#include <filesystem>
#include <string>

#include "net/cluster_file.h"

namespace wam::admin {

// Writes the cluster file, the network description and all keys to `folder`. The file comes last,
// so an attempt that was cut short can be repeated.
net::ClusterFile create_cluster(const std::filesystem::path& folder, recording::Settings settings);

// A bundle is a folder with a cluster file and one holder's keys; a node's also has the network
// description. This issues new keys for it, and leaves the holder's earlier ones valid.
net::Holder issue_bundle(const net::ClusterFile& file, net::Role role, const std::string& name,
                         const std::filesystem::path& folder, Duration lifetime);

// Throws if issue_bundle() would, for want of the authority or because of what `folder` holds.
void check_bundle_folder(const net::ClusterFile& file, net::Role role, const std::string& name,
                         const std::filesystem::path& folder);

// A node's bundle with the keys that create_cluster() made.
void copy_node_bundle(const net::ClusterFile& file, const std::string& name,
                      const std::filesystem::path& folder);

}  // namespace wam::admin
