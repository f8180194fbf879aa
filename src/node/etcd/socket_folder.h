// A temporary folder that only this user can enter. Sockets in the data folder would trip programs
// that copy it, so that is only a last resort.
#pragma once

#include <filesystem>
#include <set>

#include "net/descriptor.h"

namespace wam::node::etcd {

class SocketFolder {
 public:
  // Also deletes those that killed nodes have left. Throws Error.
  explicit SocketFolder(const std::filesystem::path& last_resort);
  ~SocketFolder();
  SocketFolder(const SocketFolder&) = delete;
  SocketFolder& operator=(const SocketFolder&) = delete;

  // Short enough for a socket's address. It holds in this process, and for a child until its exec.
  [[nodiscard]] std::filesystem::path path() const;

  // Whether anything has gone that was in it at an earlier call.
  [[nodiscard]] bool has_lost_any();

 private:
  std::set<std::filesystem::path> seen_;
  std::filesystem::path real_path_;
  net::Descriptor lock_;  // Which also keeps systemd-tmpfiles away.
};

}  // namespace wam::node::etcd
