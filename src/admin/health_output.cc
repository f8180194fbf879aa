#include "admin/health_output.h"

#include <fmt/format.h>
#include <array>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <ranges>

#include "admin/agents_output.h"
#include "admin/load_output.h"
#include "base/table_text.h"
#include "console/load_document.h"
#include "console/verdict_document.h"
#include "geo/durations.h"
#include "net/members.h"
#include "recording/history/time_text.h"
#include "recording/lineage.h"

namespace wam::admin {
namespace {

namespace json = boost::json;

std::string_view state_name(const NodeHealth& node) {
  return cluster::state_name(node.own ? node.own->state : cluster::NodeState::kDown);
}

std::string duties(const cluster::MemberStatus& node) {
  std::vector<std::string_view> names;
  for (const auto& [does, name] : {std::pair{node.voting, "votes"},
                                   {node.publishing, "publishes"},
                                   {node.storing, "stores"},
                                   {node.repairing, "repairs"},
                                   {node.member.leaving, "leaves"}}) {
    if (does) {
      names.emplace_back(name);
    }
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string headline(const Health& health, Scope scope) {
  using engine::Fitness;
  if (!health.serving()) {
    return health.cluster ? "NOT SERVING" : "NOT SERVING: no node answers";
  }
  const Fitness fitness = health.fitness_but_for_being_new();
  std::string_view word = health.is_new() ? "ready" : "healthy";
  if (scope == Scope::kNodes) {
    word = health.nodes_healthy() ? "healthy" : "DEGRADED";
  } else if (fitness == Fitness::kUnfit) {
    return "UNFIT: controllers cannot rely on the picture";
  } else if (!health.healthy()) {
    word = fitness == Fitness::kDegraded ? "DEGRADED" : "ATTENTION";
  }
  return fmt::format("{}: serving, and {} survive one more failure", word,
                     health.survives_one_failure() ? "would" : "would not");
}

std::string verdict_text(const Health& health) {
  const auto& [verdict, sentences, interference, stations, overdue] = health.service;
  const auto since = [&](WallTime time) {
    if (!health.cluster) {
      return std::string();
    }
    const Duration lasted = std::max<Duration>(health.cluster->tick_time - time, 1s);
    return fmt::format(" for {}", duration_text(round_duration(lasted)));
  };
  std::string text =
      fmt::format("  verdict: {}{}{}\n", name(verdict.fitness), since(verdict.since),
                  health.cluster ? ", since " + recording::time_text(verdict.since) : "");
  for (std::size_t i = 0; i < std::min(sentences.size(), verdict.reasons.size()); ++i) {
    text += fmt::format("  reason{}: {}\n", since(verdict.reasons[i].since), sentences[i]);
  }
  for (std::size_t i = 0; i < std::min(interference.size(), verdict.interference.size()); ++i) {
    text += fmt::format("  interference{}: {}\n", since(verdict.interference[i].since),
                        interference[i]);
  }
  return text;
}

std::string newest_tick(const cluster::NodeStatus& cluster) {
  if (cluster.settled.tick == 0) {
    return "no tick settled since the nodes started";
  }
  return fmt::format("tick {} of epoch {}, {} ms ago", cluster.settled.tick, cluster.settled.epoch,
                     to_ms(cluster.since_last_tick));
}

std::string backup_text(const Health& health) {
  if (!health.backed_up_until) {
    return "no archive is known to back the recording up\n";
  }
  const Duration age = std::max<Duration>(health.cluster->tick_time - *health.backed_up_until, 1s);
  return fmt::format("the last good archive goes up to {}, {} ago\n",
                     recording::time_text(*health.backed_up_until),
                     duration_text(round_duration(age)));
}

Duration longest_of(const Health& health, const char* counter) {
  std::uint64_t seconds = 0;
  for (const NodeHealth& node : health.nodes) {
    if (node.status && node.status->counters.contains(counter)) {
      seconds = std::max(seconds, node.status->counters.at(counter));
    }
  }
  return std::chrono::seconds(seconds);
}

// The newest restore, or else the beginning. None before the first tick.
std::optional<recording::Branch> origin_of(const Health& health) {
  using Cause = recording::Branch::Cause;
  const recording::Lineage& lineage = health.cluster->lineage;
  for (const recording::Branch& branch : std::views::reverse(lineage)) {
    if (branch.cause == Cause::kRestored) {
      return branch;
    }
  }
  const bool begun = !lineage.empty() && lineage.front().first_tick != 0;
  return begun ? std::optional(lineage.front()) : std::nullopt;
}

json::object history_json(const recording::Branch& origin) {
  constexpr std::array kCauses{"founded", "founded_again", "resumed", "restored"};
  return {{"id", fmt::format("{:016x}", origin.id)},
          {"origin", kCauses.at(static_cast<std::size_t>(origin.cause))},
          {"since_ns", origin.began.ns},
          {"first_tick", origin.first_tick}};
}

std::vector<std::string> row_of(const NodeHealth& node) {
  std::vector<std::string> row{node.member.name, net::address_text(node.member), node.member.zone,
                               std::string(state_name(node))};
  if (const auto& own = node.own) {
    row.insert(row.end(),
               {std::to_string(own->lanes), bytes_text(static_cast<double>(own->disk.used_bytes)),
                bytes_text(static_cast<double>(own->disk.free_bytes)),
                own->disk_lasts ? duration_text(round_duration(*own->disk_lasts)) : "-",
                fmt::format("{:+} ms", to_ms(own->clock_error)), duties(*own)});
  }
  return row;
}

json::object node_json(const NodeHealth& node) {
  json::object object{{"name", node.member.name},       {"id", node.member.id},
                      {"host", node.member.host},       {"port", node.member.port},
                      {"zone", node.member.zone},       {"voter", node.member.voter},
                      {"leaving", node.member.leaving}, {"answers", node.status.has_value()},
                      {"state", state_name(node)}};
  if (const auto& own = node.own) {
    object.insert(
        {{"serving", node.status->serving},
         {"voting", own->voting},
         {"publishing", own->publishing},
         {"storing", own->storing},
         {"repairing", own->repairing},
         {"lanes", own->lanes},
         {"engine_version", own->engine_version},
         {"computed_tick", own->computed_tick},
         {"clock_error_ms", to_ms(own->clock_error)},
         {"disk_used_bytes", own->disk.used_bytes},
         {"disk_free_bytes", own->disk.free_bytes},
         {"disk_lasts_s", own->disk_lasts ? json::value(*own->disk_lasts / 1s) : json::value()},
         {"load", console::load_document(own->load)},
         {"counters", json::value_from(node.status->counters)}});
  }
  return object;
}

}  // namespace

std::string bytes_text(double bytes) {
  constexpr std::array kUnits{"kB", "MB", "GB", "TB"};
  std::size_t unit = 0;
  for (bytes /= 1000; bytes >= 1000 && unit + 1 < kUnits.size(); bytes /= 1000) {
    ++unit;
  }
  return fmt::format("{:.1f} {}", bytes, kUnits[unit]);
}

std::string health_text(const Health& health, Scope scope) {
  std::string text = headline(health, scope) + '\n';
  if (scope == Scope::kService) {
    text += verdict_text(health);
  }
  if (const auto weakness = health.weakness(); weakness && health.serving()) {
    text += fmt::format("  no margin: {}\n", *weakness);
  }
  for (const std::string& problem : health.problems) {
    text += fmt::format("  problem: {}\n", problem);
  }
  for (const std::string& warning : health.warnings) {
    text += fmt::format("  warning: {}\n", warning);
  }
  if (const auto& cluster = health.cluster) {
    std::vector<std::vector<std::string>> rows{{"node", "address", "zone", "state", "lanes", "used",
                                                "free", "full in", "clock", "duties"}};
    std::ranges::transform(health.nodes, std::back_inserter(rows), row_of);
    text += fmt::format(
        "\n{}\n{}{}; engine {}; network revision {}\n"
        "live copies of each lane: at least {} of {}; receptions are kept for {}, reports for {}\n",
        table_text(rows), load_text(health), newest_tick(*cluster), cluster->engine_version,
        cluster->network_revision, cluster->fewest_live_copies, cluster->lane_copies,
        duration_text(cluster->retention.receptions), duration_text(cluster->retention.reports));
    if (const Duration limit = longest_of(health, cluster::kUnreadLimitSeconds); limit > 0s) {
      const Duration unread = longest_of(health, cluster::kUnreadSeconds) + 1s;
      text += fmt::format(
          "damage on a disk is unknown for the last {} at most; the all-clear allows {}\n",
          duration_text(round_duration(unread)), duration_text(round_duration(limit)));
    }
    text += backup_text(health);
    if (const auto origin = origin_of(health)) {
      text += recording::branch_text(*origin) + '\n';
    }
  }
  return text;
}

json::object health_object(const Health& health) {
  json::object object{{"healthy", health.healthy()},
                      {"verdict", console::verdict_document(health.service)},
                      {"nodes_healthy", health.nodes_healthy()},
                      {"serving", health.serving()},
                      {"survives_one_failure", health.survives_one_failure()},
                      {"weakness", health.weakness().value_or("")},
                      {"problems", json::value_from(health.problems)},
                      {"warnings", json::value_from(health.warnings)},
                      {"agents", agents_json(health.agents)}};
  if (const auto& cluster = health.cluster) {
    object.insert(
        {{"epoch", cluster->settled.epoch},
         {"tick", cluster->settled.tick},
         {"tick_time_ns", cluster->tick_time.ns},
         {"since_last_tick_ms", to_ms(cluster->since_last_tick)},
         {"shedding", cluster->shedding != engine::Shedding::kNothing},
         {"engine_version", cluster->engine_version},
         {"network_revision", cluster->network_revision},
         {"lane_copies", cluster->lane_copies},
         {"fewest_live_copies", cluster->fewest_live_copies},
         {"receptions_retention_s", cluster->retention.receptions / 1s},
         {"reports_retention_s", cluster->retention.reports / 1s},
         {"load", console::load_document(health.load, health.own_accounts())},
         {"archived_until_ns",
          health.backed_up_until ? json::value(health.backed_up_until->ns) : json::value()}});
    if (const auto origin = origin_of(health)) {
      object["history"] = history_json(*origin);
    }
  }
  std::ranges::transform(health.nodes, std::back_inserter(object["nodes"].emplace_array()),
                         node_json);
  return object;
}

std::string health_json(const Health& health) { return json::serialize(health_object(health)); }

}  // namespace wam::admin
