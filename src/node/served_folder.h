// A node's data folder, as one reader of history sees it: the files of the recording, and no
// others. Safe on any request. Not thread-safe.
#pragma once

#include <map>
#include <memory>

#include "protocol/history_protocol.h"

namespace wam::node {

class ServedFolder {
 public:
  // Beyond `most_open` the file that was read longest ago is closed, to be opened again by name.
  ServedFolder(recording::FileSystem& files, recording::Path folder, std::size_t most_open)
      : files_(files), folder_(std::move(folder)), most_open_(most_open) {}

  [[nodiscard]] cluster::HistoryReply answer(const cluster::HistoryRequest& request);

 private:
  struct Open {
    std::unique_ptr<recording::ReadableFile> file;
    std::uint64_t last_read = 0;
  };

  [[nodiscard]] std::vector<recording::FolderEntry> list(const std::string& path);
  [[nodiscard]] cluster::FileContents read(const cluster::ReadFile& request);
  [[nodiscard]] const recording::ReadableFile* open(const cluster::ReadFile& request);

  recording::FileSystem& files_;
  recording::Path folder_;
  std::size_t most_open_;
  std::map<std::uint64_t, Open> open_;
  std::uint64_t reads_ = 0;
};

}  // namespace wam::node
