// Keeps the agents that ask for it told how often to upload: once a tick.
#pragma once

#include <set>
#include <utility>

#include "cluster/shell.h"
#include "engine/tick.h"
#include "protocol/upload_pace.h"

namespace wam::cluster {

class Pacer {
 public:
  explicit Pacer(Shell& shell) : shell_(shell) {}

  void on_offer(ClientId client) {
    if (agents_.insert(client).second && period_ != engine::kTickLength) {
      shell_.send_to_client(client, message_);
    }
  }
  void on_closed(ClientId client) { agents_.erase(client); }

  void set_period(Duration period) {
    if (std::exchange(period_, period) != period) {
      message_ = share(pack(kUploadPaceFormat, UploadPace{period}));
      for (const ClientId client : agents_) {
        shell_.send_to_client(client, message_);
      }
    }
  }

 private:
  Shell& shell_;
  std::set<ClientId> agents_;
  Duration period_ = engine::kTickLength;
  SharedBytes message_;
};

}  // namespace wam::cluster
