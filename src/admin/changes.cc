#include "admin/changes.h"

#include <algorithm>
#include <set>

#include "base/contains.h"
#include "base/error.h"
#include "net/members.h"
#include "protocol/whole_share.h"
#include "recording/lineage.h"

namespace wam::admin {

using recording::Member;
using recording::Settings;

namespace {

std::size_t zones_that_stay(const std::vector<Member>& members) {
  std::set<std::string> zones;
  for (const Member& member : members) {
    if (!member.leaving) {
      zones.insert(member.zone);
    }
  }
  return zones.size();
}

const cluster::NodeStatus* word_of(const std::string& name, const Settings& settings,
                                   const std::vector<net::Answer>& answers) {
  const auto own = std::ranges::find(answers, name, [](const auto& one) { return one.node.name; });
  return own != answers.end() && own->reply && !net::is_shut_out(settings, own->identity.value())
             ? std::get_if<cluster::NodeStatus>(&*own->reply)
             : nullptr;
}

bool stands_alone(const cluster::NodeStatus& status) {
  const auto whole = status.counters.find(cluster::kShareIsWhole);
  return whole != status.counters.end() && whole->second != 0 &&
         std::ranges::any_of(status.members, [&](const cluster::MemberStatus& entry) {
           return entry.member.id == status.self && entry.state == cluster::NodeState::kLive;
         });
}

}  // namespace

void add_node(Settings& settings, const Member& member, WallTime now) {
  const Member* same = net::find_member(settings, member.name);
  if (same != nullptr && net::address_text(*same) == net::address_text(member) &&
      same->zone == member.zone && !same->leaving) {
    return;
  }
  if (settings.members.size() == 1) {
    throw Error("a cluster of one node cannot grow; make one of three with `wam init`");
  }
  net::add_member(settings, member);
  if (!recording::is_complete(settings.lineage) ||
      std::ranges::any_of(settings.lineage, recording::is_break)) {
    revoke_all_of(settings, net::Role::kNode, member.name, now);
  }
}

void retire_node(Settings& settings, recording::NodeId id) {
  const auto found = std::ranges::find(settings.members, id, &Member::id);
  if (found == settings.members.end()) {
    return;
  }
  std::vector<Member> others = settings.members;
  std::erase(others, *found);
  if (const std::size_t zones = zones_that_stay(others); zones < recording::kVoters) {
    throw Error(
        "without {} the nodes would lie in {} zones, and it takes {} to survive a failure; "
        "use `wam add-node` first, or `wam replace-node`",
        found->name, zones, recording::kVoters);
  }
  found->leaving = true;
}

void move_node(Settings& settings, const Member& successor) {
  const auto found = std::ranges::find(settings.members, successor.name, &Member::name);
  if (found == settings.members.end()) {
    throw Error("the cluster has no node named '{}'", successor.name);
  }
  Member moved = *found;
  moved.host = successor.host;
  moved.port = successor.port;
  moved.zone = successor.zone;
  std::vector<Member> others = settings.members;
  std::erase(others, *found);
  if (const auto fault = net::fault_of_member(moved, others)) {
    throw Error("{}", *fault);
  }
  for (const Member& other : others) {
    if (moved.voter && other.voter && other.zone == moved.zone && moved.zone != found->zone) {
      throw Error("{} and {} both vote, so they cannot share a zone", moved.name, other.name);
    }
  }
  others.push_back(moved);
  if (const std::size_t zones = zones_that_stay(others);
      zones < std::min<std::size_t>(recording::kVoters, zones_that_stay(settings.members))) {
    throw Error(
        "with {} in zone {} the nodes that stay would lie in {} zones, and it takes {} to survive "
        "a failure",
        moved.name, moved.zone, zones, recording::kVoters);
  }
  *found = moved;
}

void set_lane_copies(Settings& settings, int copies) {
  const auto nodes = std::ssize(settings.members);
  if (copies < 1 || copies > nodes) {
    throw Error("{} nodes can run from 1 to {} copies of each lane, not {}", nodes, nodes, copies);
  }
  settings.lane_copies = static_cast<std::uint8_t>(copies);
}

void revoke(Settings& settings, const std::vector<std::string>& serials) {
  for (const std::string& serial : serials) {
    if (!contains(settings.revoked, serial)) {
      settings.revoked.push_back(serial);
    }
  }
}

void revoke_all_of(Settings& settings, net::Role role, const std::string& name, WallTime time) {
  // A certificate's date is in whole seconds, and may be that of an earlier revocation.
  WallTime before{std::chrono::floor<std::chrono::seconds>(Duration{time.ns}) / 1ns};
  for (const recording::RevokedHolder& earlier : settings.revoked_holders) {
    if (earlier.role == net::role_name(role) && earlier.name == name) {
      before = std::max(before, earlier.before + 1s);
    }
  }
  keep_revocations(settings,
                   {.revoked_holders = {{std::string(net::role_name(role)), name, before}}});
}

void keep_revocations(Settings& settings, const Settings& known) {
  revoke(settings, known.revoked);
  for (const recording::RevokedHolder& holder : known.revoked_holders) {
    if (!contains(settings.revoked_holders, holder)) {
      settings.revoked_holders.push_back(holder);
    }
  }
}

void check_revocation(const std::vector<std::string>& serials, const net::Holder& self,
                      const std::vector<net::Answer>& answers) {
  if (contains(serials, self.serial)) {
    throw Error(
        "{} is the certificate that this command runs with; issue a new one first with "
        "`wam issue operator NAME`, then revoke this one by its serial number",
        self.serial);
  }
  std::size_t voters = 0;
  std::size_t kept = 0;
  const Member* lost = nullptr;
  for (const net::Answer& answer : answers) {
    voters += answer.node.voter ? 1 : 0;
    if (!answer.node.voter || !answer.reply) {
      continue;
    }
    if (contains(serials, answer.identity->serial)) {
      lost = &answer.node;
    } else {
      ++kept;
    }
  }
  if (lost != nullptr && 2 * kept <= voters) {
    throw Error("shutting {} out would leave {} of {} voters, and stop the service", lost->name,
                kept, voters);
  }
}

std::optional<std::string> who_relies_on(const std::string& name, const Settings& settings,
                                         const std::vector<net::Answer>& answers) {
  if (word_of(name, settings, answers) == nullptr) {
    return std::nullopt;
  }
  for (const Member& other : settings.members) {
    const cluster::NodeStatus* status = word_of(other.name, settings, answers);
    if (other.name != name && !other.leaving && (status == nullptr || !stands_alone(*status))) {
      return other.name;
    }
  }
  return std::nullopt;
}

}  // namespace wam::admin
