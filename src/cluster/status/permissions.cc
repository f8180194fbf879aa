#include "cluster/status/permissions.h"

namespace wam::cluster {
namespace {

using recording::Settings;

bool only_maintains(Settings wanted, const Settings& current) {
  std::vector<Station>& stations = wanted.network.stations;
  for (std::size_t i = 0; i < std::min(stations.size(), current.network.stations.size()); ++i) {
    stations[i].enabled = current.network.stations[i].enabled;
  }
  wanted.network.revision -= wanted.network.revision > current.network.revision ? 1 : 0;
  wanted.maintenance = current.maintenance;
  return wanted == current;
}

}  // namespace

std::optional<std::string> denial_of(const OperatorRequest& request, Identity::Role role,
                                     const Settings& current) {
  using enum Identity::Role;
  const auto* change = std::get_if<ChangeSettings>(&request);
  if (std::holds_alternative<AskStatus>(request) || std::holds_alternative<AskSettings>(request)) {
    return std::nullopt;
  }
  if (role < kMaintainer) {
    return "a viewer's keys change nothing";
  }
  if (change != nullptr && change->settings.since != current.since) {
    return "the settings have changed meanwhile; try again";
  }
  if (role < kOperator && (change == nullptr || !only_maintains(change->settings, current))) {
    return "a maintainer's keys only disable and enable stations";
  }
  if (role < kAuthority && change != nullptr &&
      change->settings.least_retention != current.least_retention) {
    return "only the authority sets the least retention";
  }
  return std::nullopt;
}

}  // namespace wam::cluster
