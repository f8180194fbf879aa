#include "admin/cluster_folders.h"

#include <fmt/format.h>
#include <algorithm>

#include "recording/layout.h"
#include "recording/whole_file.h"

namespace wam::admin {

using recording::Path;
using recording::Settings;

ClusterFolders::ClusterFolders(const net::ClusterFile& file, recording::FileSystem& local,
                               recording::Notify warn, const recording::Notify& progress)
    : local_(local), warn_(std::move(warn)) {
  const net::Credentials credentials = file.history_credentials();
  connect(credentials, file.settings, progress);
  const Settings newest = newest_settings(file.settings);
  if (newest.members != file.settings.members || newest.revoked != file.settings.revoked) {
    connect(credentials, newest, progress);
  }
}

void ClusterFolders::connect(const net::Credentials& credentials, const Settings& settings,
                             const recording::Notify& progress) {
  folders_.clear();
  // One zone of three has a whole copy, so if its nodes come first, no block is fetched twice.
  std::vector<recording::Member> members = settings.members;
  std::ranges::stable_sort(members, {}, &recording::Member::zone);
  links_ = std::make_unique<HistoryLinks>(credentials, members, settings.revoked, progress);
  for (const recording::Member& member : members) {
    folders_.emplace_back(member.name + ':', [this, node = folders_.size()](const auto& request) {
      return links_->ask(node, request);
    });
  }
}

// With every revocation that any of them knows, since a revoked node might claim to be the newest.
Settings ClusterFolders::newest_settings(const Settings& known) {
  std::optional<Settings> newest;
  std::vector<std::string> revoked = known.revoked;
  for (const RemoteFolder& folder : folders_) {
    auto stored = recording::read_value<Settings>(*this, folder.name() / recording::kSettingsFile,
                                                  recording::kSettingsFormat, [](const Error&) {});
    if (stored) {
      std::ranges::copy_if(stored->revoked, std::back_inserter(revoked),
                           [&](const auto& one) { return std::ranges::count(revoked, one) == 0; });
      if (!newest || stored->since > newest->since) {
        newest = std::move(stored);
      }
    }
  }
  Settings settings = std::move(newest).value_or(known);
  settings.revoked = std::move(revoked);
  return settings;
}

std::vector<Path> ClusterFolders::answering(std::vector<std::string>& silent) {
  std::vector<Path> names;
  silent.clear();
  for (RemoteFolder& folder : folders_) {
    try {
      static_cast<void>(folder.list(""));
      names.push_back(folder.name());
    } catch (const Error& error) {
      silent.emplace_back(error.what());
    }
  }
  return names;
}

std::unique_ptr<recording::History> ClusterFolders::history(const std::vector<Path>& others) {
  std::vector<std::string> silent;
  for (std::vector<Path> nodes = answering(silent);;) {
    if (nodes.empty() && others.empty()) {
      throw Error("no node gives its history:\n  {}", fmt::join(silent, "\n  "));
    }
    for (const std::string& sentence : silent) {
      warn_(sentence + "; going on without that node");
    }
    std::vector<Path> all = others;
    all.insert(all.end(), nodes.begin(), nodes.end());
    try {
      return std::make_unique<recording::History>(
          *this, all, warn_,
          nodes.empty() ? recording::Source::kFolders : recording::Source::kCluster);
    } catch (const Error&) {
      // It may be that a node has died meanwhile.
      const std::vector<Path> left = answering(silent);
      if (std::erase_if(nodes, [&](auto& one) { return std::ranges::count(left, one) == 0; }) ==
          0) {
        throw;
      }
    }
  }
}

bool ClusterFolders::note_backup(WallTime until) {
  bool noted = false;
  for (RemoteFolder& folder : folders_) {
    try {
      folder.note_backup(until);
      noted = true;
    } catch (const Error&) {
      // Status takes the latest that any node knows.
    }
  }
  return noted;
}

std::pair<RemoteFolder*, std::string> ClusterFolders::find(const Path& path) {
  const std::string& text = path.native();
  const std::size_t slash = text.find('/');
  const auto folder = std::ranges::find(folders_, Path(text.substr(0, slash)), &RemoteFolder::name);
  return {folder != folders_.end() ? &*folder : nullptr,
          slash != std::string::npos ? text.substr(slash + 1) : ""};
}

std::unique_ptr<recording::ReadableFile> ClusterFolders::open(const Path& path) {
  const auto [folder, inside] = find(path);
  return folder != nullptr ? folder->open(inside) : local_.open(path);
}

std::vector<recording::FolderEntry> ClusterFolders::list(const Path& folder) {
  const auto [remote, inside] = find(folder);
  return remote != nullptr ? remote->list(inside) : local_.list(folder);
}

void ClusterFolders::refuse(const Path& path) {
  throw Error("{}: history is only read through the cluster", path.string());
}

}  // namespace wam::admin
