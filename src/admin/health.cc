#include "admin/health.h"

#include <fmt/format.h>
#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "admin/history_note.h"
#include "base/error.h"
#include "cluster/bundle_note.h"
#include "cluster/status/shortages.h"
#include "geo/durations.h"
#include "net/certificate.h"
#include "net/keys.h"
#include "net/loop.h"
#include "net/members.h"
#include "protocol/unchecked_time.h"
#include "recording/lineage.h"

namespace wam::admin {
namespace {

using cluster::NodeStatus;
using net::Answer;

// Long enough to reach a remote station.
constexpr Duration kExpiryWarning = 60 * 24h;
constexpr std::size_t kExpiriesNamed = 5;
constexpr Duration kBreakShownFor = 7 * 24h;
constexpr Duration kFeedMissedAfter = 10s;  // It has had time to move to other nodes.
constexpr Duration kOldestBackup = 3h;      // The hourly timer has failed twice.

const NodeStatus* status_in(const Answer& answer) {
  return answer.reply ? std::get_if<NodeStatus>(&*answer.reply) : nullptr;
}

bool was_turned_away(const Answer& answer) {
  return answer.identity && !answer.reply && answer.failure != net::kNoAnswer;
}

bool knows_better(const NodeStatus& one, const NodeStatus& other) {
  return std::tie(one.serving, one.settled) > std::tie(other.serving, other.settled);
}

const NodeStatus* best_informed(const std::vector<Answer>& answers) {
  const NodeStatus* best = nullptr;
  for (const Answer& answer : answers) {
    const NodeStatus* status = status_in(answer);
    if (status != nullptr && (best == nullptr || knows_better(*status, *best))) {
      best = status;
    }
  }
  return best;
}

std::optional<cluster::MemberStatus> entry_of(const NodeStatus& status, recording::NodeId id) {
  for (const cluster::MemberStatus& entry : status.members) {
    if (entry.member.id == id) {
      return entry;
    }
  }
  return std::nullopt;
}

// A problem that only some of the nodes see is given with their names.
void gather_problems(Health& health) {
  std::vector<std::string> in_order;
  std::map<std::string, std::vector<std::string>> seen_by;
  std::size_t answered = 0;
  for (const NodeHealth& node : health.nodes) {
    if (!node.status) {
      health.problems.push_back(fmt::format("{} at {} does not answer: {}", node.member.name,
                                            net::address_text(node.member), node.failure));
      continue;
    }
    ++answered;
    for (const std::string& problem : node.status->problems) {
      if (!seen_by.contains(problem)) {
        in_order.push_back(problem);
      }
      seen_by[problem].push_back(node.member.name);
    }
  }
  for (const std::string& problem : in_order) {
    const std::vector<std::string>& names = seen_by[problem];
    health.problems.push_back(
        names.size() >= answered ? problem
                                 : fmt::format("{} (seen by {})", problem, fmt::join(names, ", ")));
  }
}

// A node that is cut off says unfit, and one that publishes knows better.
Health service_in(const std::vector<Answer>& answers, WallTime now) {
  const NodeStatus* best = nullptr;
  for (const Answer& answer : answers) {
    const NodeStatus* status = status_in(answer);
    if (status != nullptr && status->service && (best == nullptr || knows_better(*status, *best))) {
      best = status;
    }
  }
  if (best == nullptr) {
    return {.service = {engine::verdict_on_silence(now), {"no node that publishes answers"}}};
  }
  return {.service = *best->service, .agents = best->agents};
}

struct Expiry {
  cluster::Certificate certificate;
  bool in_use = false;
};

// A renewal that lies in a folder is of no help, so only one that is seen in use ends a warning. Of
// a holder that is not connected, the last certificate to have expired stands for all that have.
std::vector<Expiry> expiries_of(const Health& health, const std::vector<net::Holder>& issued,
                                WallTime now) {
  using Name = std::pair<std::string, std::string>;
  std::map<std::string, Expiry> by_serial;
  std::set<Name> seen;
  for (const NodeHealth& node : health.nodes) {
    if (node.status) {
      for (const cluster::Certificate& held : node.status->certificates) {
        if (held.role != net::role_name(net::Role::kNode) || held.name == node.member.name) {
          by_serial[held.serial] = {held, true};
          seen.emplace(held.role, held.name);
        }
      }
    }
  }
  std::map<Name, WallTime> last_expiry;
  for (const net::Holder& holder : issued) {
    WallTime& last = last_expiry[{std::string(net::role_name(holder.role)), holder.name}];
    last = std::max(last, holder.expires);
  }
  for (const net::Holder& holder : issued) {
    const cluster::Certificate certificate = net::certificate_of(holder);
    const Name name{certificate.role, certificate.name};
    if (!seen.contains(name) && (holder.expires > now || holder.expires == last_expiry[name])) {
      by_serial[holder.serial] = {certificate};
    }
  }
  std::vector<Expiry> expiries;
  for (const auto& [serial, expiry] : by_serial) {
    if (expiry.certificate.expires - now <= kExpiryWarning) {
      expiries.push_back(expiry);
    }
  }
  std::ranges::stable_sort(expiries, {}, [](const Expiry& it) { return it.certificate.expires; });
  return expiries;
}

std::vector<std::string> expiry_warnings(const std::vector<Expiry>& expiries, WallTime now) {
  std::vector<std::string> warnings;
  for (const auto& [certificate, in_use] : expiries) {
    if (warnings.size() == kExpiriesNamed) {
      warnings.push_back(fmt::format("{} more certificates expire soon; see `wam certificates`",
                                     expiries.size() - kExpiriesNamed));
      break;
    }
    const Duration left = round_duration(certificate.expires - now);
    warnings.push_back(fmt::format(
        "the certificate of {0} {1} {2}; renew it with `wam issue {0} {1}`, and install that{3}",
        certificate.role, certificate.name,
        left > 0s ? "expires in " + duration_text(left) : "has expired",
        in_use
            ? ""
            : fmt::format(" (if it is out of use: `wam revoke --serial {}`)", certificate.serial)));
  }
  return warnings;
}

void warn_of_breaks(const NodeStatus& status, std::vector<std::string>& warnings) {
  using Cause = recording::Branch::Cause;
  for (const recording::Branch& branch : status.lineage) {
    // The nodes that start on the copies of a `wam restore` mark the break again, perhaps much
    // later.
    const bool is_repeated =
        std::ranges::any_of(status.lineage, [&](const recording::Branch& other) {
          return other.cause == Cause::kRestored && other.first_tick == branch.first_tick + 1;
        });
    if (recording::is_break(branch) && (branch.cause != Cause::kRestored || !is_repeated) &&
        status.tick_time - branch.began < kBreakShownFor) {
      warnings.push_back(recording::branch_text(branch));
    }
  }
}

void warn_of_an_unvouched_start(Health& health) {
  const recording::Lineage& lineage = health.cluster->lineage;
  const auto says_so = [&](const NodeHealth& node) {
    return node.status && node.status->counters.contains(cluster::kUnvouchedTick) &&
           node.status->counters.at(cluster::kUnvouchedTick) == lineage.back().first_tick;
  };
  if (!lineage.empty() && !recording::is_break(lineage.back()) &&
      health.cluster->tick_time - lineage.back().began < kBreakShownFor &&
      std::ranges::any_of(health.nodes, says_so)) {
    health.warnings.emplace_back(cluster::kUnvouchedText);
  }
}

void warn_of_unchecked_time(Health& health) {
  if (std::ranges::any_of(health.nodes, [](const NodeHealth& node) {
        return node.status && node.status->counters.contains(cluster::kTimeUnchecked);
      })) {
    health.warnings.emplace_back(cluster::kTimeUncheckedText);
  }
}

void add_load(Health& health) {
  const std::vector<cluster::MemberStatus> accounts = health.own_accounts();
  health.load = judge_load(accounts);
  health.load.put_off_pct = health.cluster->load.put_off_pct;
  if (health.load.shortages.empty()) {
    health.load.shortages = health.cluster->load.shortages;
  }
  std::ranges::move(shortage_texts(health.load.shortages, accounts),
                    std::back_inserter(health.warnings));
}

void warn_of_feeds(Health& health) {
  std::map<std::string, WallTime> last_seen;
  for (const NodeHealth& node : health.nodes) {
    for (const cluster::FeedStatus& feed :
         node.status ? node.status->feeds : std::vector<cluster::FeedStatus>{}) {
      last_seen[feed.holder] = std::max(
          last_seen[feed.holder], feed.is_connected ? health.cluster->tick_time : feed.last_seen);
    }
  }
  for (const auto& [holder, seen] : last_seen) {
    if (const Duration gone = health.cluster->tick_time - seen; gone >= kFeedMissedAfter) {
      health.warnings.push_back(fmt::format(
          "the feed of consumer {0} has been gone for {1} (if for good: `wam revoke consumer {0}`)",
          holder, duration_text(round_duration(gone))));
    }
  }
}

void add_backup(Health& health) {
  for (const NodeHealth& node : health.nodes) {
    if (node.status) {
      health.backed_up_until = std::max(health.backed_up_until, node.status->backed_up_until);
    }
  }
  const WallTime now = health.cluster->tick_time;
  if (const Duration age = now - health.backed_up_until.value_or(now); age > kOldestBackup) {
    health.warnings.push_back(
        fmt::format("the last good archive lacks the last {}", duration_text(round_duration(age))));
  }
}

// The operator's own, and where the authority is at hand, all that are not revoked.
std::vector<net::Holder> known_certificates(const net::ClusterFile& file) {
  std::vector<net::Holder> known =
      net::has_authority(file) ? net::issued_keys(file) : std::vector<net::Holder>{};
  std::erase_if(known, [&](const auto& it) { return net::is_shut_out(file.settings, it); });
  known.push_back(file.credentials(net::Role::kOperator).holder());
  return known;
}

}  // namespace

// Only a node itself knows that it has just restarted, so each must say so.
std::optional<std::string> Health::weakness() const {
  for (const NodeHealth& node : nodes) {
    if (!node.status) {
      return fmt::format("{} does not answer", node.member.name);
    }
  }
  for (const NodeHealth& node : nodes) {
    if (!node.status->survives_one_failure) {
      return node.status->weakness;
    }
  }
  const bool all_asked = cluster && nodes.size() == cluster->members.size();
  return all_asked ? std::nullopt : std::optional("not every node has answered");
}

bool Health::is_new() const { return service.verdict.has(engine::Cause::kNoStationYet); }

engine::Fitness Health::fitness_but_for_being_new() const {
  engine::Fitness worst = engine::Fitness::kFit;
  for (const engine::Verdict::Reason& reason : service.verdict.reasons) {
    if (reason.cause != engine::Cause::kNoStationYet) {
      worst = std::max(worst, fitness_with(reason.cause));
    }
  }
  return worst;
}

bool Health::all_live() const {
  return serving() && std::ranges::all_of(nodes, [](const NodeHealth& node) {
           return node.own && node.own->state == cluster::NodeState::kLive;
         });
}

std::vector<cluster::MemberStatus> Health::own_accounts() const {
  std::vector<cluster::MemberStatus> accounts;
  for (const NodeHealth& node : nodes) {
    if (auto entry = node.own || !cluster ? node.own : entry_of(*cluster, node.member.id)) {
      accounts.push_back(std::move(*entry));
    }
  }
  return accounts;
}

Health judge_health(const std::vector<Answer>& answers, const std::vector<net::Holder>& issued,
                    WallTime now) {
  Health health = service_in(answers, now);
  if (const NodeStatus* best = best_informed(answers)) {
    health.cluster = *best;
  }
  for (const Answer& answer : answers) {
    const auto entry = health.cluster ? entry_of(*health.cluster, answer.node.id) : std::nullopt;
    if (health.cluster && !entry) {
      continue;  // Retired since the cluster file was written.
    }
    NodeHealth node{.member = entry ? entry->member : answer.node,
                    .failure = answer.failure,
                    .turned_away = was_turned_away(answer)};
    if (const NodeStatus* status = status_in(answer)) {
      node.status = *status;
      node.own = entry_of(*status, answer.node.id);
    }
    health.nodes.push_back(std::move(node));
  }
  gather_problems(health);
  health.warnings = expiry_warnings(expiries_of(health, issued, now), now);
  std::ranges::copy(health.service.stations, std::back_inserter(health.warnings));
  if (health.cluster) {
    warn_of_breaks(*health.cluster, health.warnings);
    warn_of_an_unvouched_start(health);
    warn_of_unchecked_time(health);
    add_load(health);
    warn_of_feeds(health);
    add_backup(health);
  }
  return health;
}

Health check_health(const net::ClusterFile& file, Duration timeout) {
  auto answers = net::ask(file, file.settings.members, cluster::AskStatus{}, timeout);
  const auto refusal = std::ranges::find_if(
      answers, [](const Answer& answer) { return answer.failure.starts_with("our certificate"); });
  if (refusal != answers.end() && best_informed(answers) == nullptr) {
    throw Error("cannot ask {}: {}", refusal->node.name, refusal->failure);
  }
  std::vector<recording::Member> news;
  if (const NodeStatus* first = best_informed(answers)) {
    for (const cluster::MemberStatus& entry : first->members) {
      const recording::Member* known = file.settings.member(entry.member.id);
      if (known == nullptr || net::address_text(*known) != net::address_text(entry.member)) {
        news.push_back(entry.member);
      }
    }
  }
  for (Answer& answer : net::ask(file, news, cluster::AskStatus{}, timeout * 2 / 3)) {
    std::erase_if(answers, [&](const Answer& old) { return old.node.id == answer.node.id; });
    answers.push_back(std::move(answer));
  }
  std::ranges::sort(answers, {}, [](const Answer& answer) { return answer.node.id; });
  const NodeStatus* best = best_informed(answers);
  for (Answer& answer : answers) {
    if (best != nullptr && status_in(answer) == best) {
      mark_break(file, std::get<NodeStatus>(*answer.reply));
    }
  }
  return judge_health(answers, known_certificates(file), net::wall_now());
}

// It asks again, since a node that is just stopping also ends a call.
void require_same_release(const net::ClusterFile& file, const Health& health, Duration timeout) {
  const auto node = std::ranges::find(health.nodes, true, &NodeHealth::turned_away);
  if (!health.serving() && node != health.nodes.end() &&
      was_turned_away(net::ask(file, {node->member}, cluster::AskStatus{}, timeout).front())) {
    throw Error(
        "cannot ask {}, though it runs ({}); if it is of another release, use that release's "
        "program",
        node->member.name, node->failure);
  }
}

}  // namespace wam::admin
