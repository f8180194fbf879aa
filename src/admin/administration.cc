#include "admin/administration.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <thread>

#include "admin/changes.h"
#include "admin/kept_network.h"
#include "admin/restoration.h"
#include "admin/set_up.h"
#include "base/error.h"
#include "base/folder_lock.h"
#include "net/keys.h"
#include "net/loop.h"
#include "net/members.h"

namespace wam::admin {
namespace {

using recording::Member;
using recording::Settings;

constexpr Duration kAnswerTime = 3s;
constexpr Duration kBetweenLooks = 500ms;
constexpr int kLooksBetweenNotes = 20;
constexpr Duration kPatienceWithRefills = 10s;

void check_revocation_live(const net::ClusterFile& file, const std::vector<std::string>& serials) {
  check_revocation(serials, file.credentials(net::Role::kOperator).holder(),
                   net::ask(file, file.settings.members, cluster::AskStatus{}, kAnswerTime));
}

// By tick time, which most nodes and stations bear out. Later keys are dated past it, so it is not
// followed far ahead of this clock.
WallTime time_of_revocation(const net::ClusterFile& file) {
  std::vector<WallTime> readings;
  for (const net::Answer& answer : net::ask(file, file.settings.members, cluster::AskStatus{},
                                            kAnswerTime, net::Stragglers::kBriefly)) {
    const auto* status = answer.reply ? std::get_if<cluster::NodeStatus>(&*answer.reply) : nullptr;
    if (status != nullptr && status->serving) {
      readings.push_back(status->tick_time);
    }
  }
  const WallTime now = net::wall_now();
  const WallTime ticks = readings.empty() ? now : std::ranges::max(readings);
  return std::min(ticks, now + net::kBackdating / 2) + 2s;  // Past keys of this very second.
}

// A machine that is replaced takes its disk with it, and refilling the next can take days.
void require_copies_elsewhere(const net::ClusterFile& file, const Settings& settings,
                              const std::string& name, SteadyTime deadline) {
  while (const auto other = who_relies_on(
             name, settings, net::ask(file, settings.members, cluster::AskStatus{}, kAnswerTime))) {
    if (net::steady_now() > deadline) {
      throw Error(
          "{0} may hold the only copy of some data while {1} is down or being refilled; wait, or "
          "stop {0} first if it must go now",
          name, *other);
    }
    std::this_thread::sleep_for(kBetweenLooks);
  }
}

// Those in use, which the authority may have lost, and which a fast clock may have dated.
// If a node is off, the others remember its own until they restart.
std::vector<std::string> serials_seen(const net::ClusterFile& file, net::Role role,
                                      const std::string& name) {
  std::vector<std::string> serials;
  for (const net::Answer& answer :
       net::ask(file, file.settings.members, cluster::AskStatus{}, kAnswerTime)) {
    if (role == net::Role::kNode && answer.identity && answer.node.name == name) {
      serials.push_back(answer.identity->serial);
    }
    const auto* status = answer.reply ? std::get_if<cluster::NodeStatus>(&*answer.reply) : nullptr;
    if (status == nullptr) {
      continue;
    }
    for (const cluster::Certificate& held : status->certificates) {
      if (held.role == net::role_name(role) && held.name == name) {
        serials.push_back(held.serial);
      }
    }
  }
  return serials;
}

// The nodes refuse a retired node by its id, but its keys should be listed as revoked.
void revoke_retired(const net::ClusterFile& file, Settings& settings) {
  if (!net::has_authority(file)) {
    return;
  }
  for (const net::Holder& holder : net::issued_keys(file)) {
    if (holder.role == net::Role::kNode && net::is_shut_out(settings, holder)) {
      revoke(settings, {holder.serial});
    }
  }
}

}  // namespace

Administration::Administration(const std::filesystem::path& cluster_file)
    : file_(net::read_cluster_file(cluster_file)) {}

// Those of an abandoned restore revoke the old nodes' keys, and the file never forgets a
// revocation.
void Administration::refresh() {
  if (Settings settings = net::current_settings(file_); are_of_abandoned_restore(settings, file_)) {
    spdlog::warn(
        "the cluster file is from before a restore, and a restored node answers; stop that if the "
        "restore was given up");
  } else {
    record(std::move(settings));
  }
}

void Administration::change(const std::function<void(Settings&)>& edit) {
  change_with(file_, edit);
}

void Administration::change_as_authority(const std::function<void(Settings&)>& edit) {
  net::as_authority(file_, [&](const net::ClusterFile& keys) { change_with(keys, edit); });
}

void Administration::change_with(const net::ClusterFile& keys,
                                 const std::function<void(Settings&)>& edit) {
  const net::Role role = keys.credentials(net::Role::kOperator).holder().role;
  record(net::change_settings(keys, [&](Settings& settings) {
    edit(settings);
    if (role != net::Role::kMaintainer) {
      keep_revocations(settings, file_.settings);
      revoke_retired(file_, settings);
    }
  }));
}

void Administration::record(Settings settings) {
  const FolderLock lock(file_.path.parent_path());
  // Another command has written it meanwhile, perhaps with later settings than these.
  if (auto stored = net::read_cluster_file(file_.path); stored.settings != file_.settings) {
    file_ = std::move(stored);
    if (Settings current = net::current_settings(file_); current.since > settings.since) {
      settings = std::move(current);
    }
  }
  keep_network_in_force(file_, settings);
  keep_revocations(settings, file_.settings);
  settings.since = {};
  settings.network = {};
  settings.lineage = {};
  settings.log = {};
  settings.maintenance = {};
  settings.reference_point = {};
  if (std::exchange(file_.settings, settings) != settings) {
    net::write_cluster_file(file_);
  }
}

std::vector<std::string> Administration::serials_of(net::Role role, const std::string& name) const {
  std::vector<std::string> serials;
  if (role == net::Role::kNode && net::find_member(file_.settings, name) != nullptr) {
    serials = serials_seen(file_, role, name);
  }
  if (!net::has_authority(file_)) {
    return serials;
  }
  for (const net::Holder& holder : net::issued_keys(file_)) {
    if (holder.role == role && holder.name == name) {
      serials.push_back(holder.serial);
    }
  }
  return serials;
}

void Administration::revoke_certificates(const std::vector<std::string>& serials) {
  refresh();
  check_revocation_live(file_, serials);
  change([&](Settings& settings) { revoke(settings, serials); });
}

WallTime Administration::revoke_holder(net::Role role, const std::string& name) {
  refresh();
  std::vector<std::string> serials = serials_of(role, name);
  std::ranges::move(serials_seen(file_, role, name), std::back_inserter(serials));
  if (const net::Holder self = file_.credentials(net::Role::kOperator).holder();
      self.role == role && self.name == name) {
    serials.push_back(self.serial);
  }
  check_revocation_live(file_, serials);
  const WallTime now = time_of_revocation(file_);
  change([&](Settings& settings) {
    revoke(settings, serials);
    revoke_all_of(settings, role, name, now);
  });
  return now;
}

void Administration::add(const Member& member, const std::filesystem::path& folder) {
  check_bundle_folder(file_, net::Role::kNode, member.name, folder);
  const WallTime now = time_of_revocation(file_);
  change([&](Settings& settings) { add_node(settings, member, now); });
  issue_bundle(file_, net::Role::kNode, member.name, folder, net::kCertificateLifetime);
}

void Administration::replace(const Member& successor, const std::filesystem::path& folder) {
  check_bundle_folder(file_, net::Role::kNode, successor.name, folder);
  const auto serials = serials_of(net::Role::kNode, successor.name);
  check_revocation_live(file_, serials);
  const WallTime now = time_of_revocation(file_);
  const SteadyTime deadline = net::steady_now() + kPatienceWithRefills;
  change([&](Settings& settings) {
    // Here, since the change takes effect only if no other has followed these settings.
    require_copies_elsewhere(file_, settings, successor.name, deadline);
    move_node(settings, successor);
    revoke_all_of(settings, net::Role::kNode, successor.name, now);
    revoke(settings, serials);
  });
  issue_bundle(file_, net::Role::kNode, successor.name, folder, net::kCertificateLifetime);
}

void Administration::retire(const std::string& name, bool wait) {
  // The name may have passed to another node since the file was written. If nobody has it, this
  // repeats a retirement that is over but for the revocation.
  const net::ClusterFile before = file_;
  refresh();
  const bool is_member = net::find_member(file_.settings, name) != nullptr;
  const recording::NodeId id = (is_member ? file_ : before).member_named(name).id;
  const auto serials =
      wait && is_member ? serials_seen(file_, net::Role::kNode, name) : std::vector<std::string>{};
  change([&](Settings& settings) { retire_node(settings, id); });
  if (!wait) {
    return;
  }
  for (int looks = 0; file_.settings.member(id) != nullptr; ++looks) {
    if (looks % kLooksBetweenNotes == 0) {
      spdlog::info("waiting until other nodes hold the blocks of {}; Ctrl-C does not undo this",
                   name);
    }
    std::this_thread::sleep_for(kBetweenLooks);
    refresh();
  }
  // Every change also revokes the recorded keys of the nodes that have left.
  change([&](Settings& settings) { revoke(settings, serials); });
}

void Administration::go_on_without(const std::string& name) const {
  const Member absent = file_.member_named(name);
  if (!absent.voter) {
    throw Error("{} is not a voter, so nothing waits for it", name);
  }
  if (net::ask(file_, {absent}, cluster::AskStatus{}, kAnswerTime).front().reply) {
    throw Error("{} answers; stop it for good before going on without it", name);
  }
  std::vector<Member> others = file_.settings.members;
  std::erase_if(others, [&](const Member& other) { return !other.voter || other.id == absent.id; });
  // A node that has only just started takes the others to be running until it learns better.
  const SteadyTime deadline = net::steady_now() + kAnswerTime;
  for (const Member& other : others) {
    while (const auto refusal = net::refusal_in(
               net::ask(file_, {other}, cluster::GoOnWithout{absent.id}, kAnswerTime).front())) {
      if (net::steady_now() > deadline) {
        throw Error("{}", *refusal);
      }
      std::this_thread::sleep_for(kBetweenLooks);
    }
  }
}

}  // namespace wam::admin
