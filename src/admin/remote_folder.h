// A node's data folder, read from afar. It reads ahead, so that a pass over a file takes few round
// trips. Thread-safe. Each call throws Error, naming the node and the path, if it fails.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "protocol/history_protocol.h"

namespace wam::admin {

class RemoteFolder {
 public:
  using Reply = std::future<cluster::HistoryReply>;
  using Ask = std::function<Reply(const cluster::HistoryRequest&)>;

  RemoteFolder(recording::Path name, Ask ask) : name_(std::move(name)), ask_(std::move(ask)) {}

  [[nodiscard]] const recording::Path& name() const { return name_; }

  // As those of a FileSystem, with paths inside the folder. Its files must not outlive it.
  [[nodiscard]] std::unique_ptr<recording::ReadableFile> open(const std::string& path);
  [[nodiscard]] std::vector<recording::FolderEntry> list(const std::string& path);
  void note_backup(WallTime until);

 private:
  class File;

  template <class Wanted>
  [[nodiscard]] Wanted await(const std::string& path, Reply reply);
  [[nodiscard]] Reply read(cluster::ReadFile request);

  recording::Path name_;
  Ask ask_;
  std::mutex mutex_;
  std::uint64_t handles_ = 0;
  std::vector<std::uint64_t> closed_;  // The node is told with the next read.
};

}  // namespace wam::admin
