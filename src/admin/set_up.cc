#include "admin/set_up.h"

#include "admin/history_note.h"
#include "admin/kept_network.h"
#include "admin/network_edit.h"
#include "base/error.h"
#include "base/folder_lock.h"
#include "cluster/consensus/membership.h"
#include "geo/network_csv.h"
#include "net/files.h"
#include "net/keys.h"

namespace wam::admin {
namespace {

namespace fs = std::filesystem;

// Only nodes shut clients out, so the others' bundles need no revoked holders.
net::ClusterFile bundle_in(const fs::path& folder, const net::ClusterFile& file, net::Role role) {
  net::ClusterFile bundle = net::ClusterFile::in(folder, file.settings);
  if (role != net::Role::kNode) {
    bundle.settings.revoked_holders.clear();
    bundle.settings.least_retention = {0s, 0s};  // Agents and feeds of 0.4.0 would refuse the key.
  }
  return bundle;
}

void finish_bundle(const net::ClusterFile& file, const net::ClusterFile& bundle, net::Role role) {
  if (role == net::Role::kNode) {
    recording::Settings described{.cluster = file.settings.cluster};
    read_revision(newest_network(file), described);
    write_revision(bundle.network_folder, described);
    copy_history_note(file, bundle);
    net::sync_tree(bundle.keys_folder);
  }
  net::write_cluster_file(bundle);
}

bool is_the_authoritys(const net::ClusterFile& bundle, const net::ClusterFile& file) {
  std::error_code unused;
  return fs::equivalent(bundle.path.parent_path(), file.path.parent_path(), unused);
}

}  // namespace

net::ClusterFile create_cluster(const fs::path& folder, recording::Settings settings) {
  net::ClusterFile file = net::ClusterFile::in(folder, std::move(settings));
  if (const auto objection = cluster::objection_to_size(file.settings)) {
    throw Error("{}", *objection);
  }
  recording::real_file_system().make_folder(folder);
  const FolderLock lock(folder);
  if (fs::exists(file.path)) {
    throw Error("{} exists already; use another folder for a new cluster", file.path.string());
  }
  if (net::has_authority(file) &&
      std::ranges::count(net::issued_keys(file), net::Role::kStation, &net::Holder::role) > 0) {
    throw Error("{} holds another cluster's authority; use another folder",
                file.keys_folder.string());
  }
  // The user's own description may be lying just there, with columns that a copy would lose.
  if (!fs::exists(file.network_folder)) {
    write_network(file.network_folder, file.settings.network);
  } else if (read_network(file.network_folder) != file.settings.network) {
    throw Error("{} holds another network description", file.network_folder.string());
  }
  if (file.settings.reference_point) {
    write_reference_point(file.network_folder, file.settings);
  }
  if (!file.settings.maintenance.empty()) {
    write_maintenance(file.network_folder, file.settings);
  }
  net::sync_tree(file.network_folder);  // No node starts without it.
  net::make_keys(file);
  net::write_cluster_file(file);
  return file;
}

void check_bundle_folder(const net::ClusterFile& file, net::Role role, const std::string& name,
                         const fs::path& folder) {
  net::require_authority(file);
  const net::ClusterFile bundle = net::ClusterFile::in(folder, {});
  const fs::path& there = bundle.path;
  if (fs::exists(there) &&
      net::read_cluster_file(there).settings.cluster != file.settings.cluster) {
    throw Error("{} belongs to another cluster; use another folder", there.string());
  }
  // A bundle gets its keys first, so a description without any is somebody's own.
  if (!fs::exists(bundle.keys_folder)) {
    if (holds_network(bundle.network_folder)) {
      throw Error("{} holds a network description; use another folder",
                  bundle.network_folder.string());
    }
  } else if (!is_the_authoritys(bundle, file)) {
    for (const fs::directory_entry& keys : fs::directory_iterator(bundle.keys_folder)) {
      const fs::path certificate = net::KeyFiles::in(keys.path()).certificate;
      if (keys.path() != bundle.folder_of(role, name) ||
          (fs::exists(certificate) && net::read_holder(certificate).name != name)) {
        throw Error("{} holds another holder's keys; use another folder", keys.path().string());
      }
    }
  }
}

net::Holder issue_bundle(const net::ClusterFile& file, net::Role role, const std::string& name,
                         const fs::path& folder, Duration lifetime) {
  net::require_authority(file);
  recording::real_file_system().make_folder(folder);
  const FolderLock lock(folder);
  check_bundle_folder(file, role, name, folder);
  const net::ClusterFile bundle = bundle_in(folder, file, role);
  if (is_the_authoritys(bundle, file)) {
    return net::issue_keys(file, file, role, name, lifetime);
  }
  net::Holder holder = net::issue_keys(file, bundle, role, name, lifetime);
  finish_bundle(file, bundle, role);
  if (role == net::Role::kNode) {
    leave_history_open(bundle);
  }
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

}  // namespace wam::admin
