// Keeps the agents that ask for it told how often to upload, and whether another node would be
// better.
#pragma once

#include <map>
#include <utility>

#include "cluster/shell.h"
#include "engine/tick.h"
#include "protocol/upload_pace.h"

namespace wam::cluster {

class Pacer {
 public:
  explicit Pacer(Shell& shell) : shell_(shell) {}

  void on_offer(ClientId client) { tell(*told_.try_emplace(client, kAssumed).first); }
  void on_closed(ClientId client) { told_.erase(client); }

  [[nodiscard]] Duration period() const { return period_; }
  void set_period(Duration period) { set(period_, period); }
  void set_relief(int share_pct) { set(relief_pct_, share_pct); }  // Of the agents.

 private:
  static constexpr UploadPace kAssumed{engine::kTickLength};

  template <class T>
  void set(T& setting, T value) {
    if (std::exchange(setting, value) != value) {
      for (auto& agent : told_) {
        tell(agent);
      }
    }
  }

  void tell(std::pair<const ClientId, UploadPace>& agent) {
    // Consecutive ids get places that lie far apart.
    const auto place_pct = static_cast<int>(agent.first * 61 % 100);
    if (const UploadPace pace{period_, place_pct < relief_pct_};
        std::exchange(agent.second, pace) != pace) {
      shell_.send_to_client(agent.first, share(pack(kUploadPaceFormat, pace)));
    }
  }

  Shell& shell_;
  std::map<ClientId, UploadPace> told_;
  Duration period_ = kAssumed.period;
  int relief_pct_ = 0;
};

}  // namespace wam::cluster
