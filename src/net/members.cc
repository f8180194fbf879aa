#include "net/members.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdlib>
#include <random>
#include <set>

#include "base/contains.h"
#include "base/error.h"
#include "net/certificate.h"
#include "protocol/revocation.h"

namespace wam::net {
namespace {

using recording::Member;

constexpr int kHighestPort = 65536 - kPortsPerNode;

bool made_of(std::string_view text, std::string_view punctuation) {
  return !text.empty() && std::ranges::all_of(text, [&](char letter) {
    return std::isalnum(static_cast<unsigned char>(letter)) != 0 ||
           punctuation.find(letter) != std::string_view::npos;
  });
}

// Removes `mark` and what follows it from `text`, and returns what followed.
std::optional<std::string_view> cut_from(std::string_view& text, std::size_t mark) {
  if (mark == std::string_view::npos) {
    return std::nullopt;
  }
  const std::string_view tail = text.substr(mark + 1);
  text = text.substr(0, mark);
  return tail;
}

}  // namespace

bool is_plain_name(std::string_view name) {
  return name.size() <= 40 && made_of(name, "-_.") && made_of(name.substr(0, 1), "");
}

std::optional<std::string> fault_of_member(const Member& member, std::span<const Member> others) {
  if (!is_plain_name(member.name)) {
    return fmt::format("'{}' will not do as a node's name: {}", member.name, kPlainNameRule);
  }
  if (!is_plain_name(member.zone)) {
    return fmt::format("'{}' will not do as a zone's name: {}", member.zone, kPlainNameRule);
  }
  if (!made_of(member.host, "-_.:") || member.host == "0.0.0.0" || member.host == "::" ||
      std::ranges::count(member.host, ':') == 1) {
    return fmt::format("'{}' is not a name or address at which others can reach {}", member.host,
                       member.name);
  }
  if (member.port == 0 || member.port > kHighestPort) {
    return fmt::format("the port of {} must be from 1 to {}", member.name, kHighestPort);
  }
  for (const Member& other : others) {
    if (other.name == member.name) {
      return fmt::format("there is already a node named {}", member.name);
    }
    if (other.id == member.id) {
      return fmt::format("{} has the id of {}", member.name, other.name);
    }
    if (other.host == member.host && std::abs(other.port - member.port) < kPortsPerNode) {
      return fmt::format("the ports of {} and {} overlap: each node takes {} in a row", other.name,
                         member.name, kPortsPerNode);
    }
  }
  if (others.size() >= kMaxNodes) {
    return fmt::format("a cluster has at most {} nodes", kMaxNodes);
  }
  return std::nullopt;
}

std::optional<std::string> fault_of_cluster(std::span<const Member> members) {
  if (members.size() != 1 && members.size() < recording::kVoters) {
    return fmt::format("a cluster has one node, or three or more, not {}", members.size());
  }
  const std::size_t due = std::min(members.size(), recording::kVoters);
  const auto voters = static_cast<std::size_t>(std::ranges::count_if(members, &Member::voter));
  if (voters != due) {
    return fmt::format("exactly {} of the nodes must be voters, not {}", due, voters);
  }
  return std::nullopt;
}

Member parse_member(const std::string& text) {
  std::string_view name = text;
  std::string_view host = cut_from(name, name.find('=')).value_or("");
  const std::string_view zone = cut_from(host, host.find('@')).value_or(name);
  const auto port = cut_from(host, host.find(':', host.starts_with('[') ? host.find(']') : 0));
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  Member member{.name = std::string(name),
                .host = std::string(host),
                .port = kDefaultPort,
                .zone = std::string(zone)};
  if (port) {
    std::from_chars(port->data(), port->data() + port->size(), member.port);
  }
  if (host.empty() || (port && *port != std::to_string(member.port))) {
    throw Error("'{}' is not NAME=HOST[:PORT][@ZONE], as in n1=10.0.0.1:7400@east", text);
  }
  return member;
}

void add_member(recording::Settings& settings, Member member) {
  member.id = settings.next_node_id;
  if (const auto fault = fault_of_member(member, settings.members)) {
    throw Error("{}", *fault);
  }
  ++settings.next_node_id;
  settings.members.push_back(std::move(member));
}

std::vector<Member> loopback_members(int count, int base_port) {
  if (base_port + (count - 1) * kPortsPerNode > kHighestPort) {
    throw Error("{} nodes of {} ports each do not fit above port {}", count, kPortsPerNode,
                base_port);
  }
  std::vector<Member> members;
  for (int i = 0; i < count; ++i) {
    const std::string name = fmt::format("n{}", i + 1);
    members.push_back({.name = name,
                       .host = "127.0.0.1",
                       .port = static_cast<std::uint16_t>(base_port + i * kPortsPerNode),
                       .zone = name});
  }
  return members;
}

recording::Settings new_cluster(const std::vector<Member>& members) {
  std::random_device random;
  recording::Settings settings{.cluster = std::uniform_int_distribution<std::uint64_t>(1)(random)};
  std::set<std::string> voting_zones;
  for (Member member : members) {
    member.voter =
        voting_zones.size() < recording::kVoters && voting_zones.insert(member.zone).second;
    add_member(settings, std::move(member));
  }
  if (members.size() >= recording::kVoters && voting_zones.size() < recording::kVoters) {
    throw Error("the nodes lie in {} zones, and it takes {} to survive the loss of one",
                voting_zones.size(), recording::kVoters);
  }
  if (const auto fault = fault_of_cluster(settings.members)) {
    throw Error("{}", *fault);
  }
  return settings;
}

const Member* find_member(const recording::Settings& settings, std::string_view name) {
  const auto found = std::ranges::find(settings.members, name, &Member::name);
  return found != settings.members.end() ? &*found : nullptr;
}

bool is_shut_out(const recording::Settings& settings, const Holder& holder) {
  // A node that these settings have yet to hear of is not retired. One of a lost history may find
  // its id given to another.
  const Member* member = settings.member(static_cast<recording::NodeId>(holder.number));
  const bool retired = holder.role == Role::kNode && holder.number < settings.next_node_id &&
                       (member == nullptr || member->name != holder.name);
  return retired || cluster::is_revoked(settings, certificate_of(holder));
}

recording::Settings keys_only(const recording::Settings& settings) {
  return {.members = settings.members,
          .next_node_id = settings.next_node_id,
          .revoked = settings.revoked,
          .revoked_holders = settings.revoked_holders};
}

std::string address_text(const Member& member) {
  return member.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", member.host, member.port)
             : fmt::format("[{}]:{}", member.host, member.port);
}

}  // namespace wam::net
