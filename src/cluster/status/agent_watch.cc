#include "cluster/status/agent_watch.h"

#include <fmt/format.h>
#include <algorithm>
#include <utility>

#include "geo/durations.h"

namespace wam::cluster {
namespace {

constexpr Duration kConditionLasts = 4 * kAgentConditionPeriod;
// A spool overflows while the link is down, and nobody may be watching when that ends.
constexpr Duration kLossShownFor = 1h;

bool is_readable(const AgentCondition& condition) {
  const auto is_sane = [](const std::optional<Duration>& time) {
    return !time || (*time >= 0s && *time < 1'000'000h);
  };
  return condition.version.size() <= kLongestAgentVersion &&
         std::ranges::all_of(condition.version, [](char c) { return c > ' ' && c <= '~'; }) &&
         static_cast<std::size_t>(condition.receiver) < kReceiverStateNames.size() &&
         is_sane(condition.since_overflow) && is_sane(condition.since_disk_failure);
}

const Station* enabled_station(const Network& network, StationId id) {
  const auto found = std::ranges::lower_bound(network.stations, id, {}, &Station::id);
  return found != network.stations.end() && found->id == id && found->enabled ? &*found : nullptr;
}

std::string predicate_of(AgentTrouble trouble, const AgentStatus& agent) {
  const AgentCondition& condition = agent.condition;
  const auto ago = [&](std::optional<Duration> since) {
    return duration_text(round_duration(std::max<Duration>(agent.age + since.value_or(0s), 1s)));
  };
  switch (trouble) {
    case AgentTrouble::kOutOfTouch:
      return fmt::format("has been out of touch for {}: its link, machine or agent is down",
                         ago({}));
    case AgentTrouble::kReceiverOutOfReach:
      return "has a sound link, but its agent cannot reach the receiver";
    case AgentTrouble::kReceiverMute:
      return "has a sound link, but its receiver gives no timed frames";
    case AgentTrouble::kReceiverGarbled:
      return "has a sound link, but its receiver does not send the Beast binary format";
    case AgentTrouble::kDeaf:
      return "has gone deaf: beside its neighbours it hears under a fifth of what it did";
    case AgentTrouble::kSpoolOverflowed:
      return fmt::format("has dropped {} receptions from a full spool, the last {} ago",
                         condition.overflowed, ago(condition.since_overflow));
    case AgentTrouble::kSpoolFailing:
      return fmt::format("has a spool whose disk failed {} ago, and has lost {} receptions",
                         ago(condition.since_disk_failure), condition.lost);
  }
  return {};
}

}  // namespace

bool AgentWatch::on_condition(ClientId client, const Identity& identity, ByteView message) {
  const auto condition = unpack<AgentCondition>(kAgentConditionFormat, message);
  if (!condition || !is_readable(*condition)) {
    return false;
  }
  // An agent with the wrong keys learns that from its receipts, so it keeps its connection.
  if (identity.station.value_or(condition->station) == condition->station &&
      enabled_station(mesh_.settings().network, condition->station) != nullptr) {
    heard_[condition->station] = {*condition, mesh_.now()};
    untold_[condition->station] = *condition;
  }
  return chatter_.charge(client, Chatter::kAnswer, mesh_.now());
}

void AgentWatch::on_news(NodeId from, ByteView message) {
  if (auto news = unpack<News>(kAgentNewsFormat, message)) {
    for (const AgentCondition& condition : news->conditions) {
      heard_[condition.station] = {condition, mesh_.now()};
    }
    opinions_[from] = {std::move(news->deaf), mesh_.now()};
  }
}

void AgentWatch::review() {
  const SteadyTime now = mesh_.now();
  if (heard_.empty() || now < review_at_) {
    return;
  }
  review_at_ = now + kAgentConditionPeriod;
  const Network& network = mesh_.settings().network;
  std::erase_if(heard_, [&](const auto& it) { return !enabled_station(network, it.first); });
  if (mesh_.is_voter()) {
    if (std::exchange(revision_, network.revision) != network.revision) {
      deafness_.follow(network);
    }
    Deafness::Rates rates;
    for (const auto& [station, heard] : heard_) {
      // Mode A/C comes and goes with radars and noise.
      if (const AgentCondition& it = heard.condition;
          it.receiver == ReceiverState::kReceiving && now - heard.at < kConditionLasts) {
        rates[station] = it.short_mode_s_per_min / 60.0 + it.long_mode_s_per_min / 60.0;
      }
    }
    deafness_.review(rates);
  }
  pass_on();
}

void AgentWatch::pass_on() {
  News news{.deaf = {deafness_.deaf().begin(), deafness_.deaf().end()}};
  for (auto& [station, condition] : std::exchange(untold_, {})) {
    news.conditions.push_back(std::move(condition));
  }
  const SharedBytes message = share(pack(kAgentNewsFormat, news));
  for (const Peer& peer : mesh_.peers()) {
    if (peer.member.voter && peer.alive && peer.id() != mesh_.self()) {
      mesh_.shell().send_to_node(peer.id(), Channel::kBulk, message);
    }
  }
}

bool AgentWatch::is_deaf(StationId station) const {
  return deafness_.deaf().contains(station) || std::ranges::any_of(opinions_, [&](const auto& it) {
           return mesh_.now() - it.second.at < kConditionLasts &&
                  std::ranges::binary_search(it.second.deaf, station);
         });
}

// A station may go on with an agent that says nothing, so only a silent one is out of touch.
std::vector<AgentTrouble> AgentWatch::troubles_of(const Heard& heard, bool is_silent) const {
  using enum AgentTrouble;
  const AgentCondition& condition = heard.condition;
  const Duration age = mesh_.now() - heard.at;
  const auto receiver_is = [&](ReceiverState state) {
    return age < kConditionLasts && condition.receiver == state;
  };
  const auto lately = [&](const std::optional<Duration>& since) {
    return since && *since + age < kLossShownFor;
  };
  std::vector<AgentTrouble> troubles;
  for (const auto& [trouble, holds] :
       {std::pair{kOutOfTouch, age >= kConditionLasts && is_silent},
        {kReceiverOutOfReach, receiver_is(ReceiverState::kOutOfReach)},
        {kReceiverMute, receiver_is(ReceiverState::kMute)},
        {kReceiverGarbled, receiver_is(ReceiverState::kGarbled)},
        {kDeaf, receiver_is(ReceiverState::kReceiving) && is_deaf(condition.station)},
        {kSpoolOverflowed, lately(condition.since_overflow)},
        {kSpoolFailing, lately(condition.since_disk_failure)}}) {
    if (holds) {
      troubles.push_back(trouble);
    }
  }
  return troubles;
}

std::vector<AgentStatus> AgentWatch::agents(std::span<const StationId> silent) const {
  std::vector<AgentStatus> all;
  for (const auto& [id, heard] : heard_) {
    if (const Station* station = enabled_station(mesh_.settings().network, id)) {
      all.push_back({station->name, heard.condition, mesh_.now() - heard.at,
                     troubles_of(heard, std::ranges::binary_search(silent, id))});
    }
  }
  return all;
}

std::vector<std::string> trouble_texts(std::span<const AgentStatus> agents) {
  constexpr int kMostNamed = 10;
  std::vector<std::string> texts;
  std::map<AgentTrouble, int> counts;
  for (const AgentStatus& agent : agents) {
    for (const AgentTrouble trouble : agent.troubles) {
      if (++counts[trouble] <= kMostNamed) {
        texts.push_back(fmt::format("station {} ({}) {}", agent.condition.station, agent.name,
                                    predicate_of(trouble, agent)));
      }
    }
  }
  for (const auto& [trouble, count] : counts) {
    if (count > kMostNamed) {
      texts.push_back(
          fmt::format("{} stations in all have the trouble {}; see `wam status --stations`", count,
                      name(trouble)));
    }
  }
  return texts;
}

}  // namespace wam::cluster
