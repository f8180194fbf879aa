#include "cluster/consensus/epoch_keeper.h"

#include <fmt/format.h>
#include <algorithm>

namespace wam::cluster {
namespace {

constexpr Duration kWorkingWithin = 1200ms;  // Two probes and an election.
// How long an etcd whose voters are all present may go without a quorum before it is given up.
constexpr Duration kQuorumPatience = 1500ms;
constexpr Duration kStartPatience = 6s;  // For founders to start on a busy machine.
// A member that is silent this long while the others work is hung, and is replaced.
constexpr Duration kHungAfter = 15s;
constexpr Duration kCalmBeforeRenewal = 2s;

std::uint32_t revoked_nodes(const recording::Settings& settings) {
  return std::ranges::count_if(settings.revoked, [](const std::string& serial) {
    return serial.starts_with(recording::kNodeSerialStart);
  });
}

std::vector<recording::Member> members_of(const std::vector<const Mesh::Peer*>& peers) {
  std::vector<recording::Member> members;
  members.reserve(peers.size());
  for (const Mesh::Peer* peer : peers) {
    members.push_back(peer->member);
  }
  return members;
}

}  // namespace

void EpochKeeper::poll() {
  if (mesh_.alone()) {
    if (mine().phase != Phase::kMember) {
      enter(Phase::kMember, {log_.chain().top_position().epoch + 1, 0});
      founding_ = Founding{};
      mine().working = true;
    }
    return;
  }
  if (!mesh_.is_voter()) {
    if (mine().phase != Phase::kOutside) {
      mesh_.shell().cut_register().stop();
      enter(Phase::kOutside, {});
    }
    return;
  }
  follow_member();
  if (mine().phase == Phase::kPledged && try_to_found()) {
    return;
  }
  if (should_renew()) {
    renew();
  } else if (const auto working = working_epoch(); working && should_join(*working)) {
    join(*working);
  } else if (should_pledge()) {
    pledge();
  }
}

void EpochKeeper::follow_member() {
  const Register::State state = mesh_.shell().cut_register().state();
  const Phase phase = mine().phase;
  if (phase == Phase::kMember && state != Register::State::kMember) {
    mesh_.shell().log(Severity::kWarning, "this node's etcd member has stopped");
    enter(Phase::kOutside, mine().epoch);
  } else if (phase == Phase::kJoining && state != Register::State::kJoining) {
    enter(state == Register::State::kMember ? Phase::kMember : Phase::kOutside, mine().epoch);
  }
  mine().working =
      mine().phase == Phase::kMember && answered_ && mesh_.now() - *answered_ < kWorkingWithin;
  // An order that reached only some voters must not keep them apart once all are back.
  const Mesh::Peer* left_out = without_ ? mesh_.peer(*without_) : nullptr;
  if (mine().working || (left_out != nullptr && left_out->responsive)) {
    without_.reset();
  }
}

void EpochKeeper::enter(Phase phase, const Epoch& epoch) {
  const bool told = mesh_.shell().etcd_knows_revocations();
  mine() = {
      .phase = phase, .epoch = epoch, .revoked_nodes = told ? revoked_nodes(mesh_.settings()) : 0};
  entered_ = mesh_.now();
  answered_.reset();
  all_stuck_since_.reset();
  founding_.reset();
  mesh_.announce();
}

std::vector<const Mesh::Peer*> EpochKeeper::needed_voters() const {
  std::vector<const Mesh::Peer*> voters;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    if (peer.member.voter && peer.id() != without_) {
      voters.push_back(&peer);
    }
  }
  return voters;
}

std::optional<Epoch> EpochKeeper::working_epoch() const {
  std::optional<Epoch> newest;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    const VoterNews& voter = peer.news.voter;
    if (peer.member.voter && peer.responsive && voter.working &&
        voter.epoch.number >= log_.chain().top_position().epoch &&
        (!newest || voter.epoch.number > newest->number)) {
      newest = voter.epoch;
    }
  }
  return newest;
}

bool EpochKeeper::should_join(const Epoch& working) const {
  const VoterNews& me = mesh_.mine().voter;
  if (me.working || !mesh_.settings_are_newest()) {
    return false;
  }
  if (me.phase == Phase::kOutside || me.phase == Phase::kPledged) {
    // The cut that makes a node a voter is settled by the two who stay, never by the newcomer.
    return log_.settled() >= mesh_.settings().since.tick;
  }
  if (me.epoch != working) {
    return working.number >= me.epoch.number;
  }
  if (me.phase == Phase::kJoining) {
    return joining_with_ != mesh_.voters();
  }
  return mesh_.now() - answered_.value_or(entered_) > kHungAfter;
}

// etcd checks for revocation only in a handshake, so a member that is older than a node's
// revocation may still be serving its keys. They are renewed one by one, while all three are sound.
bool EpochKeeper::should_renew() {
  const auto voters = needed_voters();
  const auto first_due = std::ranges::find_if(voters, [&](const Mesh::Peer* voter) {
    return voter->news.voter.revoked_nodes < revoked_nodes(mesh_.settings());
  });
  const bool all_sound = std::ranges::all_of(voters, [&](const Mesh::Peer* voter) {
    return voter->responsive && voter->news.voter.working &&
           voter->news.settings == mesh_.settings().since;
  });
  if (voters.size() < 3 || !all_sound || first_due == voters.end() ||
      (*first_due)->id() != mesh_.self() || !mesh_.shell().etcd_knows_revocations()) {
    turn_to_renew_since_.reset();
    return false;
  }
  turn_to_renew_since_ = turn_to_renew_since_.value_or(mesh_.now());
  return mesh_.now() - *turn_to_renew_since_ > kCalmBeforeRenewal;
}

// A restart leaves two voters for half a second, so it is the second choice.
void EpochKeeper::renew() {
  if (mesh_.shell().cut_register().hang_up()) {
    mine().revoked_nodes = revoked_nodes(mesh_.settings());
    mesh_.count("etcd_hang_ups");
  } else {
    join(Epoch(mine().epoch));
  }
}

void EpochKeeper::join(const Epoch& epoch) {
  mesh_.shell().log(Severity::kInfo, fmt::format("joining epoch {}", epoch.number));
  without_.reset();
  enter(Phase::kJoining, epoch);
  joining_with_ = mesh_.voters();
  mesh_.shell().cut_register().join(epoch.token, members_of(needed_voters()));
}

bool EpochKeeper::should_pledge() {
  const auto voters = needed_voters();
  // Nobody may join before the newest settings are settled, which may need one who has to join.
  const bool stalled_on_settings = log_.settled() < mesh_.settings().since.tick &&
                                   mesh_.now() - entered_ > kHungAfter &&
                                   log_.since_settled() > kHungAfter;
  const bool all_stuck = std::ranges::all_of(voters, [&](const Mesh::Peer* voter) {
    return voter->responsive && (!voter->news.voter.working || stalled_on_settings);
  });
  if (!all_stuck) {
    all_stuck_since_.reset();
    return false;
  }
  if (const auto& given = mine().pledge; mine().phase == Phase::kPledged) {
    return given->settings != mesh_.settings().since || given->without != without_;
  }
  all_stuck_since_ = all_stuck_since_.value_or(mesh_.now());
  const bool no_members = std::ranges::none_of(
      voters, [](const Mesh::Peer* voter) { return voter->news.voter.phase == Phase::kMember; });
  const bool starting = founding_ && !answered_ && mesh_.now() - entered_ < kStartPatience;
  return no_members || (!starting && mesh_.now() - *all_stuck_since_ > kQuorumPatience);
}

void EpochKeeper::pledge() {
  mesh_.shell().cut_register().stop();
  enter(Phase::kPledged, mine().epoch);
  const Position head = log_.chain().top_position();
  mine().pledge = {mesh_.shell().random(), head,
                   std::max({head.epoch, mine().epoch.number, mesh_.settings().since.epoch}),
                   mesh_.settings().since, without_};
}

bool EpochKeeper::try_to_found() {
  const auto voters = needed_voters();
  std::vector<Pledge> pledges;
  for (const Mesh::Peer* voter : voters) {
    const auto& given = voter->news.voter.pledge;
    if (!voter->responsive || !given || given->settings != mesh_.settings().since ||
        given->without != without_) {
      return false;
    }
    pledges.push_back(*given);
  }
  const Digest seen = digest(serial::encode(pledges));
  if (std::exchange(mine().pledges_seen, seen) != seen) {
    mesh_.announce();
  }
  if (!std::ranges::all_of(voters, [&](const Mesh::Peer* voter) {
        return voter->news.voter.pledges_seen == seen;
      })) {
    return false;
  }
  const Pledge own = *mine().pledge;
  const Epoch epoch{std::ranges::max(pledges, {}, &Pledge::last_epoch).last_epoch + 1, seen};
  enter(Phase::kMember, epoch);
  mine().pledge = own;  // A slower voter still has to see all three.
  mine().pledges_seen = seen;
  founding_ = {std::ranges::max(pledges, {}, &Pledge::head).head, without_};
  mesh_.shell().log(Severity::kInfo, fmt::format("starting epoch {} after tick {}", epoch.number,
                                                 founding_->head.tick));
  mesh_.count("epochs_founded");
  mesh_.shell().cut_register().found(epoch.token, members_of(voters));
  return true;
}

Outcome EpochKeeper::go_on_without(NodeId voter) {
  const Mesh::Peer* absent = mesh_.peer(voter);
  if (absent == nullptr || !absent->member.voter || mesh_.voters().size() < 3) {
    return {false, fmt::format("{} is not one of three voters", mesh_.name_of(voter))};
  }
  if (absent->alive) {
    return {false, fmt::format("{} is running", absent->member.name)};
  }
  if (working_epoch()) {
    return {false, "the cluster is not waiting for anyone"};
  }
  without_ = voter;
  return {true, {}};
}

void EpochKeeper::add_problems(std::vector<std::string>& problems) const {
  if (mesh_.alone() || working_epoch()) {
    return;
  }
  std::vector<std::string> absent;
  for (const Mesh::Peer* voter : needed_voters()) {
    if (!voter->responsive) {
      absent.push_back(voter->member.name);
    }
  }
  problems.push_back(absent.empty() ? "etcd has no quorum, and the voters are starting a new epoch"
                                    : fmt::format("etcd has no quorum, and the voters wait for {}",
                                                  fmt::join(absent, " and ")));
}

}  // namespace wam::cluster
