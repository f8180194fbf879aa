// Lets commands read this node's data folder. All of it, TLS included, runs on one thread of the
// lowest priority. Replies are paced so that they build no queue on any link, and while the cluster
// is overloaded they only trickle. Its methods may be called from any thread.
#pragma once

#include <memory>
#include <optional>

#include "net/listener.h"
#include "recording/file_system.h"

namespace wam::node {

class HistoryServer {
 public:
  // It keeps to that many open files and connections together.
  HistoryServer(recording::FileSystem& files, recording::Path folder, std::size_t descriptors);
  ~HistoryServer();
  HistoryServer(const HistoryServer&) = delete;
  HistoryServer& operator=(const HistoryServer&) = delete;

  // A holder whose role may not read history is told so, whatever it asks.
  void accept(std::unique_ptr<net::SecureSocket> socket);
  void set_barred(net::IsRevoked is_barred);  // Closes their connections.
  void set_overloaded(bool overloaded);

  // How far the last good backup goes, as far as this node has been told.
  [[nodiscard]] std::optional<WallTime> backed_up_until() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace wam::node
