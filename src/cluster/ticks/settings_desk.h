// Keeps the settings on this node's disk, and sees an operator's change through to a settled cut.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/status/disk_alarm.h"
#include "protocol/identity.h"

namespace wam::cluster {

void reply(Shell& shell, ClientId client, const OperatorReply& answer);

class SettingsDesk {
 public:
  SettingsDesk(Mesh& mesh, Jobs& jobs, const CutLog& log)
      : mesh_(mesh), jobs_(jobs), log_(log), alarm_(mesh, "settings") {}

  void on_change(ClientId client, ChangeSettings change, const Identity& author);
  void poll();

  void add_problems(std::vector<std::string>& problems) const { alarm_.add_problem(problems); }

 private:
  struct Request {
    ChangeSettings change;
    Digest description = 0;
    SteadyTime received;
    SteadyTime send_at;
    bool has_spread = false;
  };

  [[nodiscard]] std::optional<Outcome> pursue(Request& request);
  void send(Request& request);
  void tell_changes();
  void save();

  Mesh& mesh_;
  Jobs& jobs_;
  const CutLog& log_;
  DiskAlarm alarm_;
  std::map<ClientId, Request> requests_;
  std::optional<Position> saved_;
  std::uint32_t told_ = 0;  // The number of the last change that went to this node's log.
  bool saving_ = false;
};

}  // namespace wam::cluster
