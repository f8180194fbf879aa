#include "node/operator/set_up.h"

#include "base/error.h"
#include "cluster/consensus/membership.h"
#include "geo/network_csv.h"
#include "net/files.h"
#include "net/keys.h"

namespace wam::node {
namespace {

namespace fs = std::filesystem;

void finish_bundle(const net::ClusterFile& file, const net::ClusterFile& bundle, net::Role role) {
  if (role == net::Role::kNode) {
    write_network(bundle.network_folder, read_network(file.network_folder));
    net::sync_tree(bundle.network_folder);
    net::sync_tree(bundle.keys_folder);
  }
  net::write_cluster_file(bundle);
}

}  // namespace

net::ClusterFile create_cluster(const fs::path& folder, recording::Settings settings) {
  net::ClusterFile file = net::ClusterFile::in(folder, std::move(settings));
  if (fs::exists(file.path)) {
    throw Error("{} exists already; use another folder for a new cluster", file.path.string());
  }
  if (const auto objection = cluster::objection_to_size(file.settings)) {
    throw Error("{}", *objection);
  }
  // The user's own description may be lying just there, with columns that a copy would lose.
  if (!fs::exists(file.network_folder)) {
    write_network(file.network_folder, file.settings.network);
  } else if (read_network(file.network_folder) != file.settings.network) {
    throw Error("{} holds another network description", file.network_folder.string());
  }
  net::sync_tree(file.network_folder);  // No node starts without it.
  net::make_keys(file);
  net::write_cluster_file(file);
  return file;
}

void check_bundle_folder(const net::ClusterFile& file, const fs::path& folder) {
  net::require_authority(file);
  const fs::path there = net::ClusterFile::in(folder, {}).path;
  if (fs::exists(there) &&
      net::read_cluster_file(there).settings.cluster != file.settings.cluster) {
    throw Error("{} belongs to another cluster; use another folder", there.string());
  }
}

net::Holder issue_bundle(const net::ClusterFile& file, net::Role role, const std::string& name,
                         const fs::path& folder, Duration lifetime) {
  check_bundle_folder(file, folder);
  const net::ClusterFile bundle = net::ClusterFile::in(folder, file.settings);
  if (std::error_code unused;
      fs::equivalent(bundle.path.parent_path(), file.path.parent_path(), unused)) {
    return net::issue_keys(file, file, role, name, lifetime);
  }
  net::Holder holder = net::issue_keys(file, bundle, role, name, lifetime);
  finish_bundle(file, bundle, role);
  return holder;
}

void copy_node_bundle(const net::ClusterFile& file, const std::string& name,
                      const fs::path& folder) {
  const net::ClusterFile bundle = net::ClusterFile::in(folder, file.settings);
  fs::create_directories(bundle.keys_folder);
  fs::copy(file.folder_of(net::Role::kNode, name), bundle.folder_of(net::Role::kNode, name),
           fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  finish_bundle(file, bundle, net::Role::kNode);
}

}  // namespace wam::node
