// Lets one command at a time change the files of a folder. A thread may take it again while it has
// it. Take a folder's before that of a folder in it.
#pragma once

#include <chrono>
#include <filesystem>

namespace wam {

class FolderLock {
 public:
  // Waits for another holder, and throws Error after `patience`. A folder that is not there, or
  // that its file system cannot lock, is left unlocked.
  explicit FolderLock(const std::filesystem::path& folder,
                      std::chrono::seconds patience = std::chrono::minutes(1));
  ~FolderLock();
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;

 private:
  std::filesystem::path folder_;
  int descriptor_ = -1;
  const FolderLock* outer_;  // The one that this thread took before.
};

}  // namespace wam
