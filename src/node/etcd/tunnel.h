// etcd's only way to and from other machines. etcd speaks plainly on Unix sockets in a private
// folder, and this carries each connection over mutual TLS, on a thread of its own. So it is the
// node that decides whose keys are let in, for how long, and which of a name's addresses is
// dialled.
#pragma once

#include <filesystem>
#include <future>
#include <memory>

#include "node/etcd/member_options.h"

namespace wam::node::etcd {

class Tunnel {
 public:
  Tunnel(EtcdOptions options, const recording::Member& self, const recording::Settings& settings,
         Entry entry);
  ~Tunnel();  // Closes the ports and deletes the folder, which may wait for the disk.
  Tunnel(const Tunnel&) = delete;
  Tunnel& operator=(const Tunnel&) = delete;

  // Where the sockets are, once the ports are open. Throws Error if they cannot be.
  [[nodiscard]] const std::shared_future<std::filesystem::path>& folder() const { return folder_; }

  // Somebody has deleted them. Connections that are open go on, but no new one can be made.
  [[nodiscard]] bool has_lost_sockets() const;

  // Leads to these members, and ends the connections of those who are shut out.
  void apply(const recording::Settings& settings);

 private:
  class Parts;
  std::shared_future<std::filesystem::path> folder_;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wam::node::etcd
