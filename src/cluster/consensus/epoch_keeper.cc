#include "cluster/consensus/epoch_keeper.h"

#include <fmt/format.h>
#include <algorithm>
#include <functional>
#include <utility>

#include "base/contains.h"
#include "recording/lineage.h"

namespace wam::cluster {
namespace {

// From one probe to the next, and an election whose votes split.
constexpr Duration kWorkingWithin = 1800ms;
constexpr Duration kSettlingWithin = 1200ms;
// How long an etcd whose voters are all present may go without a quorum before it is given up.
constexpr Duration kQuorumPatience = 1200ms;
// While a lease still carries the cuts, etcd's leader gives it up this much sooner than the others.
// If only its own links were slow, they then elect another, and need no new epoch.
constexpr Duration kLeaderGoesFirstBy = 4s;
constexpr Duration kStartPatience = 6s;  // For founders to start on a busy machine.
// A member that is silent this long while the others work is hung, and is replaced.
constexpr Duration kHungAfter = 15s;
// A former voter's seat counts towards etcd's quorum until the others have removed it.
constexpr Duration kAwaitDismissal = 3s;
constexpr Duration kWaitWorthTelling = 5s;  // Longer than a restart.
constexpr Duration kAwaitAdmission = 5s;    // Through a member that is sound.
constexpr Duration kAwaitMembers = 3s;      // For those that are running to connect.
constexpr Duration kRestAfterFailure = 200ms;

bool has_same_seats(const std::vector<recording::Member>& a,
                    const std::vector<recording::Member>& b) {
  return std::ranges::equal(a, b, {}, &recording::Member::id, &recording::Member::id);
}

// No one clock that is ahead can raise it.
std::uint32_t number_after(std::vector<Pledge> pledges) {
  std::ranges::sort(pledges, {}, &Pledge::time);
  return std::max(std::ranges::max(pledges, {}, &Pledge::last_epoch).last_epoch + 1,
                  recording::epoch_by_clock(pledges[(pledges.size() - 1) / 2].time));
}

// Whether cuts may have been settled that are on none of these disks. That takes two electors.
bool are_on_copies(const std::vector<Pledge>& pledges) {
  if (pledges.front().head == Position{}) {
    return std::ranges::any_of(pledges, &Pledge::knows_of_history);
  }
  const auto strange = std::ranges::count(pledges, false, &Pledge::on_own_folder);
  return strange == std::ssize(pledges) || strange + (pledges.front().ordered ? 1 : 0) >= 2;
}

// Any node may be one cut ahead of the voters' disks.
bool is_past_lost(const std::vector<Pledge>& pledges) {
  return std::ranges::all_of(pledges, [](const Pledge& pledge) {
    return !pledge.on_own_folder && pledge.stored + 1 < pledge.head.tick;
  });
}

}  // namespace

EpochKeeper::EpochKeeper(Mesh& mesh, Jobs& jobs, const CutLog& log, std::uint32_t promised,
                         recording::Origin origin, const recording::Settings& from_file,
                         TickNumber stored)
    : mesh_(mesh),
      jobs_(jobs),
      log_(log),
      alarm_(mesh, "the number of a new epoch"),
      synced_promise_(promised),
      on_own_folder_(origin == recording::Origin::kOwn || origin == recording::Origin::kFirst),
      knew_of_history_(recording::tells_of_earlier_history(from_file.lineage) ||
                       recording::tells_of_earlier_history(mesh.settings().lineage)),
      stored_(stored),
      started_(mesh.now()) {
  news_.promised = promised;
}

void EpochKeeper::poll() {
  const Position top = news_.top = log_.chain().top_position();
  news_.promised = std::max(news_.promised, top.epoch);
  on_own_folder_ |= log_.is_up_to_date_at(top.epoch);
  if (mesh_.alone()) {
    if (news_.phase != Phase::kMember) {
      const std::vector<Pledge> own{{.head = top,
                                     .last_epoch = top.epoch,
                                     .time = mesh_.shell().wall_clock(),
                                     .on_own_folder = on_own_folder_}};
      enter(Phase::kMember, {.number = number_after(own), .on_copies = are_on_copies(own)});
      news_.working = news_.dependable = true;
    }
    return;
  }
  if (!log_.is_seated(mesh_.self())) {
    stand_down();
    return;
  }
  make_way();
  follow_member();
  dismiss_former_voters();
  log_long_wait();
  if (news_.phase == Phase::kPledged && try_to_found()) {
    return;
  }
  if (const auto working = working_epoch(); working && should_join(*working)) {
    join(*working);
  } else if (should_pledge()) {
    pledge();
  }
}

void EpochKeeper::stand_down() {
  if (news_.phase != Phase::kOutside) {
    enter(Phase::kOutside, {});
  }
  if (!seats_.empty() &&
      (etcd().state() != Register::State::kMember || mesh_.now() - entered_ > kAwaitDismissal)) {
    etcd().stop();
    seats_.clear();
  }
}

// A sealed member keeps its vote, which the quorum may need, until it keeps another voter out.
// Ending it may then take a new epoch, so all who would found that must be there.
void EpochKeeper::make_way() {
  const auto is_kept_out = [&](const Peer& peer) {
    return peer.responsive && log_.is_seated(peer.id()) && !peer.news.voter.working;
  };
  if (!etcd().is_sealed() || std::ranges::none_of(mesh_.peers(), is_kept_out) ||
      !std::ranges::all_of(founders(), std::bind_front(&EpochKeeper::is_responsive, this))) {
    in_the_way_since_.reset();
    return;
  }
  in_the_way_since_ = in_the_way_since_.value_or(mesh_.now());
  if (mesh_.now() - *in_the_way_since_ > kAwaitAdmission) {
    etcd().stop();
  }
}

void EpochKeeper::follow_member() {
  const Register::State state = etcd().state();
  const Phase phase = news_.phase;
  if (phase == Phase::kMember && state != Register::State::kMember) {
    mesh_.shell().log(Severity::kWarning, "this node's etcd member has stopped");
    enter(Phase::kOutside, news_.epoch);
  } else if (phase == Phase::kJoining && state != Register::State::kJoining) {
    enter(state == Register::State::kMember ? Phase::kMember : Phase::kOutside, news_.epoch);
  }
  const NodeId self = mesh_.self();
  const Electorate electorate = log_.electorate();
  news_.working =
      news_.phase == Phase::kMember && answered_ && mesh_.now() - *answered_ < kWorkingWithin;
  news_.leads = news_.phase == Phase::kMember && etcd().leads();
  news_.dependable = news_.working && etcd().serves() && log_.votes_in_step(self) &&
                     contains(electorate.present, self) &&
                     contains(electors_after(electorate), self);
  // An order that reached only some voters must not keep them apart once it is not needed.
  if (without_ && (is_responsive(*without_) || !contains(all_electors(electorate), *without_) ||
                   is_settling())) {
    without_.reset();
  }
}

void EpochKeeper::dismiss_former_voters() {
  if (!news_.working) {
    return;
  }
  for (const recording::Member& member : std::exchange(seats_, seated_members())) {
    if (!log_.is_seated(member.id)) {
      etcd().dismiss(member);
    }
  }
  news_.spare_seat = seats_.size() > recording::kVoters || etcd().is_dismissing();
}

void EpochKeeper::enter(Phase phase, const Epoch& epoch) {
  news_ = {.phase = phase, .epoch = epoch, .promised = news_.promised, .top = news_.top};
  entered_ = mesh_.now();
  answered_.reset();
  all_stuck_since_.reset();
  mesh_.announce();
}

bool EpochKeeper::is_responsive(NodeId node) const {
  const Peer* peer = mesh_.peer(node);
  return peer != nullptr && peer->responsive;
}

bool EpochKeeper::is_settling() const {
  return log_.settled() > 0 && log_.since_settled() < kSettlingWithin;
}

std::vector<recording::Member> EpochKeeper::seated_members() const {
  std::vector<recording::Member> members = mesh_.settings().members;
  std::erase_if(members, [&](const auto& member) { return !log_.is_seated(member.id); });
  return members;
}

std::vector<NodeId> EpochKeeper::founders() const {
  std::vector<NodeId> founders = all_electors(log_.electorate());
  if (without_ && std::erase(founders, *without_) > 0 && founders.size() < mesh_.quorum()) {
    founders = mesh_.voters();  // A cut needs two disks, so a voter that had dropped out steps in.
    std::erase(founders, *without_);
    // While a vote passes there are two such, and one will do.
    const auto absent = std::ranges::find_if(founders, [&](NodeId voter) {
      return !mesh_.peer(voter)->alive && !contains(all_electors(log_.electorate()), voter);
    });
    if (founders.size() > mesh_.quorum() && absent != founders.end()) {
      founders.erase(absent);
    }
  }
  return founders;
}

// Settings travel without their cut. Those of any tick but the first show that some disk has cuts.
bool EpochKeeper::lacks_history() const {
  return log_.chain().top() == nullptr && mesh_.settings().since.tick > 1;
}

// If the voters' folders were all emptied or put back, the other members know more.
bool EpochKeeper::awaits_other_members() const {
  return !on_own_folder_ && mesh_.now() - started_ < kAwaitMembers &&
         std::ranges::any_of(mesh_.peers(), [&](const Peer& peer) {
           return !log_.is_seated(peer.id()) && (!peer.responsive || !peer.introduced ||
                                                 peer.news.voter.top > log_.chain().top_position());
         });
}

// An epoch that any voter has promised to leave is as good as over.
std::optional<Epoch> EpochKeeper::working_epoch() const {
  std::optional<Epoch> newest;
  std::uint32_t promised = 0;
  for (const Peer& peer : mesh_.peers()) {
    const VoterNews& voter = peer.news.voter;
    if (peer.responsive && log_.is_seated(peer.id())) {
      promised = std::max(promised, voter.promised);
      if (voter.working && (!newest || voter.epoch.number > newest->number)) {
        newest = voter.epoch;
      }
    }
  }
  return newest && newest->number >= promised ? newest : std::nullopt;
}

bool EpochKeeper::is_ordered_out_of(const Epoch& working) const {
  return without_ && working.number == log_.chain().top_position().epoch;
}

bool EpochKeeper::should_join(const Epoch& working) const {
  const VoterNews& me = news_;
  if (me.working || !mesh_.settings_are_newest() || is_ordered_out_of(working)) {
    return false;
  }
  if (me.phase == Phase::kOutside || me.phase == Phase::kPledged) {
    return true;
  }
  if (me.epoch != working) {
    return working.number >= me.epoch.number;
  }
  if (me.phase == Phase::kJoining) {
    return !has_same_seats(seats_, seated_members());
  }
  return mesh_.now() - answered_.value_or(entered_) > kHungAfter;
}

void EpochKeeper::join(const Epoch& epoch) {
  mesh_.shell().log(Severity::kInfo, fmt::format("joining epoch {}", epoch.number));
  without_.reset();
  enter(Phase::kJoining, epoch);
  seats_ = seated_members();
  etcd().join(epoch.token, seats_);
}

bool EpochKeeper::should_pledge() {
  const std::vector<NodeId> needed = founders();
  const std::optional<Epoch> working = working_epoch();
  // An etcd can have a quorum while the electors have none, which takes an order to mend.
  const bool stuck = !working || is_ordered_out_of(*working);
  if (!stuck || lacks_history() || awaits_other_members() || !contains(needed, mesh_.self()) ||
      !std::ranges::all_of(needed, std::bind_front(&EpochKeeper::is_responsive, this))) {
    all_stuck_since_.reset();
    return false;
  }
  if (const auto& given = news_.pledge; news_.phase == Phase::kPledged) {
    return given->head != news_.top || given->settings != mesh_.settings().since ||
           given->founders != needed || given->ordered != without_.has_value();
  }
  all_stuck_since_ = all_stuck_since_.value_or(mesh_.now());
  const auto count_in = [&](Phase phase) {
    return static_cast<std::size_t>(std::ranges::count(
        needed, phase, [&](NodeId voter) { return mesh_.peer(voter)->news.voter.phase; }));
  };
  // A pledge has left too few members to go on, so patience would only be silence.
  const bool is_over = count_in(Phase::kPledged) > 0 && count_in(Phase::kMember) < mesh_.quorum();
  const bool starting = news_.pledge && !answered_ && mesh_.now() - entered_ < kStartPatience;
  const Duration patience =
      kQuorumPatience + (is_settling() && !news_.leads ? kLeaderGoesFirstBy : Duration{});
  return count_in(Phase::kMember) == 0 ||
         (!starting && (is_over || mesh_.now() - *all_stuck_since_ > patience));
}

void EpochKeeper::pledge() {
  etcd().stop();
  enter(Phase::kPledged, news_.epoch);
  const Position settings = mesh_.settings().since;
  news_.pledge = {mesh_.shell().random(),
                  news_.top,
                  std::max({news_.promised, news_.epoch.number, settings.epoch}),
                  settings,
                  founders(),
                  without_.has_value(),
                  mesh_.shell().wall_clock(),
                  on_own_folder_,
                  knew_of_history_,
                  stored_};
}

// Otherwise two foundings could take one number, or a later one a lower.
bool EpochKeeper::has_promised(std::uint32_t epoch) {
  news_.promised = std::max(news_.promised, epoch);
  if (synced_promise_ < epoch && !syncing_ && !alarm_.failed_within(kRestAfterFailure)) {
    syncing_ = true;
    const bool begins = log_.chain().top() == nullptr;  // So the folder can have lost nothing.
    on_own_folder_ |= begins;
    jobs_.write(
        Queue::kCutLog,
        [epoch, begins](recording::Recording& recording) {
          recording.save_promise(epoch);
          if (begins) {
            recording.set_origin(recording::Origin::kFirst);
          }
        },
        [this, epoch](const std::string& error) {
          syncing_ = false;
          if (alarm_.note(error)) {
            synced_promise_ = epoch;
          }
        });
  }
  return synced_promise_ >= epoch;
}

bool EpochKeeper::try_to_found() {
  const Pledge own = *news_.pledge;
  std::vector<Pledge> pledges;
  std::vector<recording::Member> members;
  for (const NodeId founder : own.founders) {
    if (!is_responsive(founder)) {
      return false;
    }
    const auto& given = mesh_.peer(founder)->news.voter.pledge;
    if (!given || given->head != own.head || given->settings != own.settings ||
        given->founders != own.founders || given->ordered != own.ordered) {
      return false;
    }
    pledges.push_back(*given);
    members.push_back(mesh_.peer(founder)->member);
  }
  const Digest seen = digest(serial::encode(pledges));
  const Epoch epoch{number_after(pledges),
                    seen,
                    own.head,
                    own.ordered ? own.founders : std::vector<NodeId>{},
                    are_on_copies(pledges),
                    is_past_lost(pledges)};
  if (epoch.number < news_.promised) {  // The pledge that it rested on has been withdrawn.
    pledge();
    return false;
  }
  if (!has_promised(epoch.number)) {
    return false;
  }
  if (std::exchange(news_.pledges_seen, seen) != seen) {
    mesh_.announce();
  }
  if (!std::ranges::all_of(own.founders, [&](NodeId founder) {
        return mesh_.peer(founder)->news.voter.pledges_seen == seen;
      })) {
    return false;
  }
  enter(Phase::kMember, epoch);
  news_.pledge = own;  // A slower founder still has to see them all.
  news_.pledges_seen = seen;
  mesh_.shell().log(Severity::kInfo,
                    fmt::format("starting epoch {} after tick {}", epoch.number, own.head.tick));
  mesh_.count("epochs_founded");
  seats_ = members;
  etcd().found(epoch.token, members);
  return true;
}

Outcome EpochKeeper::go_on_without(NodeId voter) {
  const Peer* absent = mesh_.peer(voter);
  if (absent != nullptr && absent->alive) {
    return {false, fmt::format("{} is running", absent->member.name)};
  }
  if (is_settling()) {
    return {false, "the cluster is not waiting for anyone"};
  }
  if (!contains(all_electors(log_.electorate()), voter)) {
    return {false, fmt::format("the cluster is not waiting for {}", mesh_.name_of(voter))};
  }
  without_ = voter;
  if (founders().size() < mesh_.quorum()) {
    without_.reset();
    return {false, fmt::format("one voter would be left without {}", mesh_.name_of(voter))};
  }
  return {true, {}};
}

// Empty if no founder is absent.
std::string EpochKeeper::wait_text() const {
  std::vector<std::string> absent;
  for (const NodeId founder : founders()) {
    if (!is_responsive(founder)) {
      absent.push_back(mesh_.name_of(founder));
    }
  }
  if (absent.empty()) {
    return {};
  }
  const std::string waits = fmt::format("the voters wait for {}", fmt::join(absent, " and "));
  const auto running =
      std::ranges::count_if(mesh_.voters(), std::bind_front(&EpochKeeper::is_responsive, this));
  if (absent.size() > 1 || std::cmp_less(running, mesh_.quorum())) {
    return waits +
           "; start the voters that are down: with two running, `wam go-on-without` can do without "
           "the third";
  }
  return fmt::format(
      "{0}; start it, or if it is stopped and will not return soon, run `wam go-on-without {1}`. "
      "If another voter's disk was lost or put back, that order loses what only {1} has saved",
      waits, absent.front());
}

void EpochKeeper::log_long_wait() {
  const std::string wait = is_settling() ? std::string() : wait_text();
  if (std::exchange(wait_, wait) != wait) {
    log_wait_at_ = wait.empty() ? std::nullopt : std::optional(mesh_.now() + kWaitWorthTelling);
  } else if (log_wait_at_ && mesh_.now() >= *log_wait_at_) {
    log_wait_at_.reset();
    mesh_.shell().log(Severity::kError, wait);
  }
}

void EpochKeeper::add_problems(std::vector<std::string>& problems) const {
  alarm_.add_problem(problems);
  const bool working = working_epoch().has_value();
  if (mesh_.alone() || (working && is_settling())) {
    return;
  }
  if (const std::string wait = wait_text(); !wait.empty()) {
    problems.push_back((working ? "" : "etcd has no quorum, and ") + wait);
  } else if (lacks_history()) {
    problems.emplace_back("the voters wait for any node that has the cluster's history");
  } else if (!working) {
    problems.emplace_back("etcd has no quorum, and the voters are starting a new epoch");
  }
}

}  // namespace wam::cluster
