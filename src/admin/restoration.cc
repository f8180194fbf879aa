#include "admin/restoration.h"

#include <algorithm>
#include <random>
#include <set>

#include "admin/changes.h"
#include "admin/history_note.h"
#include "admin/kept_network.h"
#include "admin/network_edit.h"
#include "admin/set_up.h"
#include "base/contains.h"
#include "base/error.h"
#include "net/keys.h"
#include "net/loop.h"
#include "net/members.h"
#include "net/operator_client.h"
#include "recording/history/restore.h"
#include "recording/history/time_text.h"
#include "recording/lineage.h"
#include "recording/seq_leap.h"
#include "recording/settings_log.h"
#include "recording/whole_file.h"

namespace wam::admin {
namespace {

namespace fs = std::filesystem;
using recording::Member;
using recording::Settings;

constexpr const char* kRestoreFile = "restore";
constexpr const char* kWayBackFile = "way-back";
constexpr Format kWayBackFormat{{'W', 'W', 'B'}, 1};
constexpr Duration kAnswerTime = 2s;

// Two clusters would then share the stations, and give out the same `seq`.
void require_stopped(net::ClusterFile file, const std::vector<Member>& members) {
  file.settings.revoked.clear();  // An earlier restore has revoked just those nodes.
  for (const net::Answer& answer : net::ask(file, members, cluster::AskStatus{}, kAnswerTime)) {
    if (answer.reply || answer.identity) {  // It may have refused our keys.
      throw Error(
          "{} still runs at {}; stop every node first, or use `wam replace-node` if the cluster "
          "is serving",
          answer.node.name, net::address_text(answer.node));
    }
  }
}

void move_members(std::vector<Member>& members, const std::vector<std::string>& moves) {
  for (const std::string& text : moves) {
    const Member place = net::parse_member(text);
    const auto member = std::ranges::find(members, place.name, &Member::name);
    if (member == members.end()) {
      throw Error("the copy has no node named '{}'; add nodes once the cluster runs", place.name);
    }
    member->host = place.host;
    member->port = place.port;
    member->zone = text.find('@') != std::string::npos ? place.zone : member->zone;
  }
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (const auto fault = net::fault_of_member(members[i], std::span(members).first(i))) {
      throw Error("{}", *fault);
    }
  }
}

// The copy may be from while a vote was passing. Those that have the reports keep theirs.
void choose_voters(std::vector<Member>& members) {
  const std::size_t due = std::min(members.size(), recording::kVoters);
  std::set<std::string> zones;
  std::set<recording::NodeId> chosen;
  for (const bool was_voter : {true, false}) {
    for (const Member& member : members) {
      if (member.voter == was_voter && chosen.size() < due && zones.insert(member.zone).second) {
        chosen.insert(member.id);
      }
    }
  }
  if (chosen.size() < due) {
    throw Error("the nodes lie in {} zones, and it takes {} to survive the loss of one",
                zones.size(), due);
  }
  for (Member& member : members) {
    member.voter = chosen.contains(member.id);
  }
}

// The copy may be older than the admin machine's folder, or newer.
void add_what_is_known_here(Settings& settings, const net::ClusterFile& file) {
  keep_revocations(settings, file.settings);
  settings.next_node_id = std::max(settings.next_node_id, file.settings.next_node_id);
  settings.retention = settings.retention.at_least(file.settings.retention);
  settings.least_retention = settings.least_retention.at_least(file.settings.least_retention);
  take_newer_network(file, settings);
}

// The admin folder may be a backup, and lack later keys. A revocation by a clock that was ahead
// would refuse the new ones too.
void revoke_by_name(Settings& settings, const std::vector<Member>& nodes, WallTime now) {
  for (const Member& node : nodes) {
    std::erase_if(settings.revoked_holders, [&](const recording::RevokedHolder& earlier) {
      return earlier.role == net::role_name(net::Role::kNode) && earlier.name == node.name;
    });
    revoke_all_of(settings, net::Role::kNode, node.name, now);
  }
}

void save_cut(const fs::path& folder, const recording::Cut& cut) {
  recording::replace_file(recording::real_file_system(), folder / kRestoreFile,
                          recording::kCutFormat, serial::encode(cut));
}

// That of an earlier run, if this one only repeats it: nothing shows that its nodes have started.
std::optional<std::string> earlier_way_back(const net::ClusterFile& file, const Settings& copy) {
  try {
    const std::optional<recording::Cut> cut = restoring_cut_of(file);
    if (!cut || contains(copy.lineage, cut->settings->lineage.back()) ||
        has_seen_branch(file, cut->settings->lineage.back())) {
      return std::nullopt;
    }
    return recording::read_value<std::string>(
        recording::real_file_system(), file.path.parent_path() / kWayBackFile, kWayBackFormat);
  } catch (const Error&) {
    return std::nullopt;  // This run replaces both files.
  }
}

std::optional<recording::Cut> last_cut_of(const net::ClusterFile& file) {
  return recording::read_value<recording::Cut>(
      recording::real_file_system(), file.path.parent_path() / kRestoreFile, recording::kCutFormat);
}

// The cluster file from before the restore has been put back.
bool is_abandoned(const Settings& restored, const net::ClusterFile& file) {
  return !std::ranges::all_of(restored.revoked, [&](const std::string& serial) {
    return contains(file.settings.revoked, serial);
  });
}

// The nodes of the last restore may have run without a word to this folder.
std::uint64_t highest_seq_seen(const net::ClusterFile& file) {
  const auto earlier = last_cut_of(file);
  return std::max(bundle_note(file).seq_clock, earlier ? recording::seq_clock(*earlier) : 0);
}

}  // namespace

Restoration restore_cluster(net::ClusterFile& file, recording::History& history,
                            const std::vector<std::string>& moves) {
  net::require_authority(file);
  if (history.newest_settings().cluster != file.settings.cluster) {
    throw Error("these folders are not of the cluster of {}", file.path.string());
  }
  const Settings before = recording::settings_to_restore(history);
  Settings settings = before;
  move_members(settings.members, moves);
  choose_voters(settings.members);
  add_what_is_known_here(settings, file);
  for (const net::Holder& holder : net::issued_keys(file)) {
    if (holder.role == net::Role::kNode) {
      revoke(settings, {holder.serial});
    }
  }
  // The copy may know of moves that the cluster file does not, and the other way round.
  std::vector<Member> known = file.settings.members;
  std::ranges::copy(before.members, std::back_inserter(known));
  require_stopped(file, known);

  const WallTime now = net::wall_now();
  revoke_by_name(settings, known, now);
  recording::log_change(before, settings, now, "wam restore");
  std::random_device random;
  recording::Cut cut = recording::restoring_cut(
      history, settings, std::uniform_int_distribution<std::uint64_t>()(random), now,
      highest_seq_seen(file));

  const fs::path folder = file.path.parent_path();
  const std::string as_found = fmt::format("cluster-before-{}.toml", recording::time_text(now));
  const std::string way_back = earlier_way_back(file, before).value_or(as_found);
  net::ClusterFile kept = file;
  kept.path = folder / as_found;
  net::write_cluster_file(kept);
  recording::replace_file(recording::real_file_system(), folder / kWayBackFile, kWayBackFormat,
                          serial::encode(way_back));

  file.settings = std::move(settings);
  keep_network_in_force(file, cut.settings.value());
  for (const Member& member : file.settings.members) {
    net::issue_keys(file, file, net::Role::kNode, member.name);
    copy_node_bundle(file, member.name, folder / "bundles" / member.name);
    save_cut(folder / "bundles" / member.name, cut);
  }
  save_cut(folder, cut);
  net::write_cluster_file(file);
  return {std::move(cut), way_back, as_found};
}

std::optional<recording::Cut> restoring_cut_of(const net::ClusterFile& file) {
  const fs::path path = file.path.parent_path() / kRestoreFile;
  if (!fs::is_regular_file(path)) {
    return std::nullopt;
  }
  auto cut = last_cut_of(file);
  if (!cut || !cut->settings || cut->settings->lineage.empty() ||
      cut->settings->cluster != file.settings.cluster) {
    throw Error("{}: is damaged, or another cluster's; copy the bundle again", path.string());
  }
  return is_abandoned(*cut->settings, file) ? std::nullopt : cut;
}

bool are_of_abandoned_restore(const Settings& settings, const net::ClusterFile& file) {
  const auto cut = last_cut_of(file);
  return cut && cut->settings && is_abandoned(*cut->settings, file) &&
         std::ranges::count(settings.lineage, recording::last_branch(*cut->settings),
                            &recording::Branch::id) > 0;
}

}  // namespace wam::admin
