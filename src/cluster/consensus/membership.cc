#include "cluster/consensus/membership.h"

#include <fmt/core.h>
#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <set>

#include "base/contains.h"
#include "geo/durations.h"
#include "protocol/revocation.h"

namespace wam::cluster {
namespace {

using recording::kVoters;
using recording::Member;
using recording::Settings;

std::optional<std::string> objection_to_members(const Settings& wanted, const Settings& current) {
  std::set<std::string> names;
  std::set<std::pair<std::string, int>> addresses;
  NodeId last_id = 0;
  for (const Member& member : wanted.members) {
    const Member* before = current.member(member.id);
    if (&member != wanted.members.data() && member.id <= last_id) {
      return "the nodes are not in the order of their ids";
    }
    last_id = member.id;
    if (member.id >= wanted.next_node_id ||
        (before == nullptr && member.id < current.next_node_id)) {
      return fmt::format("{} does not have a new id", member.name);
    }
    if (!names.insert(member.name).second || !addresses.emplace(member.host, member.port).second) {
      return fmt::format("{} has another node's name or address", member.name);
    }
    if (member.voter != (before != nullptr && before->voter)) {
      return "the cluster chooses its voters itself";
    }
  }
  for (const Member& member : current.members) {
    if (wanted.member(member.id) == nullptr) {
      return fmt::format("{} must be retired, so that its blocks are copied first", member.name);
    }
  }
  const auto staying = std::ranges::count(wanted.members, false, &Member::leaving);
  if (current.members.size() == 1 && (wanted.members.size() != 1 || staying != 1)) {
    return "a cluster of one node stays one node";
  }
  if (current.members.size() > 1 && staying < static_cast<std::ptrdiff_t>(kVoters)) {
    return "three nodes must stay: add one first";
  }
  return std::nullopt;
}

std::optional<std::string> objection_to_maintenance(const Settings& wanted) {
  constexpr std::size_t kLongestReason = 200;
  std::set<StationId> disabled;
  for (const Station& station : wanted.network.stations) {
    if (!station.enabled) {
      disabled.insert(station.id);
    }
  }
  for (const recording::Maintenance& work : wanted.maintenance) {
    if (disabled.erase(work.station) == 0 || work.until.ns < 0 || work.until.ns >= kLatestTimeNs) {
      return "maintenance needs a disabled station, and one end time";
    }
    if (work.reason.empty() || work.reason.size() > kLongestReason ||
        boost::locale::conv::utf_to_utf<char>(work.reason) != work.reason ||
        std::ranges::any_of(work.reason, [](unsigned char c) { return c < ' '; })) {
      return fmt::format("a reason is one line of UTF-8, of 1 to {} bytes", kLongestReason);
    }
  }
  return std::nullopt;
}

}  // namespace

// Every node takes a description in within one tick, and each epoch's first cut carries it.
std::optional<std::string> objection_to_size(const Settings& settings) {
  constexpr std::size_t kMostBytes = 1'000'000;
  const Network& network = settings.network;
  if (const std::size_t bytes = serial::encode(network).size(); bytes > kMostBytes) {
    return fmt::format("the network description takes {} bytes, and the limit is {}", bytes,
                       kMostBytes);
  }
  for (const auto& [what, count, most] : {std::tuple("stations", network.stations.size(), 10'000U),
                                          {"beacons", network.beacons.size(), 2'500U},
                                          {"airports", network.airports.size(), 5'000U}}) {
    if (count > most) {
      return fmt::format("the network description has {} {}, and the limit is {}", count, what,
                         most);
    }
  }
  return std::nullopt;
}

std::optional<std::string> objection_to_retention(const Settings& wanted) {
  if (wanted.retention.receptions <= 0s || wanted.retention.reports <= 0s) {
    return "a retention time must be positive";
  }
  if (const recording::Retention& least = wanted.least_retention;
      wanted.retention.falls_below(least)) {
    const bool of_reports = wanted.retention.reports < least.reports;
    return fmt::format("the least retention of {} is {}", of_reports ? "reports" : "receptions",
                       duration_text(of_reports ? least.reports : least.receptions));
  }
  return std::nullopt;
}

std::optional<std::string> objection_to(const Settings& wanted, const Settings& current) {
  if (wanted.since != current.since) {
    return "the settings have changed meanwhile; try again";
  }
  if (wanted.cluster != current.cluster) {
    return "the settings are another cluster's";
  }
  if (wanted.lineage != current.lineage) {
    return "the cluster keeps the record of its history itself";
  }
  // One that is in force already must not stand in the way of a revocation.
  if (auto objection =
          wanted.network != current.network ? objection_to_size(wanted) : std::nullopt) {
    return objection;
  }
  // One request to etcd may hold two cuts with settings, and is limited to 8 MiB.
  if (serial::encode(wanted).size() > 4'150'000) {
    return "the settings would be too large for a cut";
  }
  const auto keeps_all = [](const auto& after, const auto& before) {
    return std::ranges::all_of(before, [&](const auto& one) { return contains(after, one); });
  };
  if (!keeps_all(wanted.revoked, current.revoked) ||
      !keeps_all(wanted.revoked_holders, current.revoked_holders)) {
    return "a revocation cannot be taken back; issue new keys";
  }
  if (wanted.lane_copies == 0) {
    return "a lane needs at least one copy";
  }
  if (auto objection = objection_to_retention(wanted)) {
    return objection;
  }
  if (auto objection = objection_to_maintenance(wanted)) {
    return objection;
  }
  if (wanted.network != current.network && wanted.network.revision <= current.network.revision) {
    return "an edited network description needs a higher revision";
  }
  if (!std::ranges::is_sorted(wanted.network.stations, {}, &Station::id) ||
      !std::ranges::is_sorted(wanted.network.beacons, {}, &Beacon::address)) {
    return "the stations and beacons are not in order";
  }
  return objection_to_members(wanted, current);
}

std::optional<std::string> objection_to(const Settings& wanted, const View& view) {
  if (auto objection = objection_to(wanted, view.settings())) {
    return objection;
  }
  const Member* lost = nullptr;
  std::size_t kept = 0;
  for (const Peer& peer : view.peers()) {
    const Certificate keys{.role = "node",
                           .name = peer.member.name,
                           .serial = peer.news.service.certificate_serial,
                           .issued = peer.news.service.certificate_issued};
    if (!peer.member.voter || !peer.responsive || is_revoked(view.settings(), keys)) {
      continue;
    }
    if (is_revoked(wanted, keys)) {
      lost = &peer.member;
    } else {
      kept += peer.news.voter.dependable ? 1 : 0;
    }
  }
  if (lost == nullptr || kept >= view.quorum()) {
    return std::nullopt;
  }
  return fmt::format("shutting {} out would leave {} working voters, and stop the service",
                     lost->name, kept);
}

}  // namespace wam::cluster
