// A command's connections to the nodes, for reading history. They have a thread of their own, and
// dial again when they fail. Thread-safe.
#pragma once

#include <future>
#include <memory>
#include <string>
#include <vector>

#include "net/credentials.h"
#include "protocol/history_protocol.h"
#include "recording/history/history.h"

namespace wam::admin {

class HistoryLinks {
 public:
  // `progress` hears how much has been read, every few seconds, on that thread.
  HistoryLinks(const net::Credentials& credentials, const std::vector<recording::Member>& nodes,
               const std::vector<std::string>& revoked, recording::Notify progress);
  ~HistoryLinks();
  HistoryLinks(const HistoryLinks&) = delete;
  HistoryLinks& operator=(const HistoryLinks&) = delete;

  // The reply always comes. It is a failure at once if the node is known to be out of reach, and
  // otherwise within seconds of its falling silent.
  [[nodiscard]] std::future<cluster::HistoryReply> ask(std::size_t node,
                                                       const cluster::HistoryRequest& request);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace wam::admin
