// The data folders of a running cluster, as a file system that can only be read. That of node n1 is
// called "n1:". All other paths are those of `local`.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "admin/history_links.h"
#include "admin/remote_folder.h"
#include "net/cluster_file.h"

namespace wam::admin {

class ClusterFolders final : public recording::FileSystem {
 public:
  // Asks the nodes of `file` who the members are now. `warn` names those that do not answer. Throws
  // Error if the file has no keys that may read history.
  ClusterFolders(const net::ClusterFile& file, recording::FileSystem& local, recording::Notify warn,
                 const recording::Notify& progress);

  // Of `others` and the nodes that answer. Throws Error as History does, or if there is neither.
  [[nodiscard]] std::unique_ptr<recording::History> history(
      const std::vector<recording::Path>& others);
  // Returns whether any node has noted it.
  bool note_backup(WallTime until);

  std::unique_ptr<recording::ReadableFile> open(const recording::Path& path) override;
  std::vector<recording::FolderEntry> list(const recording::Path& folder) override;

  std::unique_ptr<recording::WritableFile> create(const recording::Path& path,
                                                  recording::Readers /*readers*/) override {
    refuse(path);
  }
  std::unique_ptr<recording::WritableFile> overwrite(const recording::Path& path) override {
    refuse(path);
  }
  void sync_file(const recording::Path& path) override { refuse(path); }
  void rename(const recording::Path& from, const recording::Path& /*to*/) override { refuse(from); }
  void remove(const recording::Path& path) override { refuse(path); }
  void make_folder(const recording::Path& folder) override { refuse(folder); }
  void sync_folder(const recording::Path& folder) override { refuse(folder); }
  recording::Space space(const recording::Path& folder) override { refuse(folder); }
  std::unique_ptr<recording::FileLock> lock(const recording::Path& path) override { refuse(path); }

 private:
  [[noreturn]] static void refuse(const recording::Path& path);

  void connect(const net::Credentials& credentials, const recording::Settings& settings,
               const recording::Notify& progress);
  [[nodiscard]] recording::Settings newest_settings(const recording::Settings& known);
  // `silent` gets a sentence for each of the rest.
  [[nodiscard]] std::vector<recording::Path> answering(std::vector<std::string>& silent);
  // Null for a local path.
  [[nodiscard]] std::pair<RemoteFolder*, std::string> find(const recording::Path& path);

  recording::FileSystem& local_;
  recording::Notify warn_;
  std::unique_ptr<HistoryLinks> links_;
  std::deque<RemoteFolder> folders_;
};

}  // namespace wam::admin
