#include "admin/agents_output.h"

#include <fmt/format.h>
#include <boost/json/value_from.hpp>
#include <vector>

#include "admin/health_output.h"
#include "base/table_text.h"
#include "geo/durations.h"

namespace wam::admin {
namespace {

std::vector<std::string_view> trouble_names(const cluster::AgentStatus& agent) {
  std::vector<std::string_view> names;
  names.reserve(agent.troubles.size());
  for (const cluster::AgentTrouble trouble : agent.troubles) {
    names.push_back(name(trouble));
  }
  return names;
}

std::string rate_text(std::uint32_t per_min) { return fmt::format("{:.0f}", per_min / 60.0); }

}  // namespace

std::string agents_text(std::span<const cluster::AgentStatus> agents) {
  if (agents.empty()) {
    return "no agent has told its condition\n";
  }
  std::vector<std::vector<std::string>> rows{{"station", "name", "version", "told", "receiver",
                                              "A/C /s", "short /s", "long /s", "spool", "lost",
                                              "trouble"}};
  for (const cluster::AgentStatus& agent : agents) {
    const cluster::AgentCondition& it = agent.condition;
    rows.push_back({std::to_string(it.station), agent.name, it.version,
                    duration_text(round_duration(std::max<Duration>(agent.age, 1s))) + " ago",
                    std::string(name(it.receiver)), rate_text(it.mode_ac_per_min),
                    rate_text(it.short_mode_s_per_min), rate_text(it.long_mode_s_per_min),
                    fmt::format("{} of {}", bytes_text(static_cast<double>(it.spool_bytes)),
                                bytes_text(static_cast<double>(it.most_spool_bytes))),
                    std::to_string(it.overflowed + it.lost),
                    fmt::format("{}", fmt::join(trouble_names(agent), ", "))});
  }
  return table_text(rows);
}

boost::json::array agents_json(std::span<const cluster::AgentStatus> agents) {
  boost::json::array all;
  for (const cluster::AgentStatus& agent : agents) {
    const cluster::AgentCondition& it = agent.condition;
    all.push_back(boost::json::object{{"station", it.station},
                                      {"name", agent.name},
                                      {"version", it.version},
                                      {"age_ms", to_ms(agent.age)},
                                      {"receiver", name(it.receiver)},
                                      {"mode_ac_per_s", it.mode_ac_per_min / 60.0},
                                      {"mode_s_short_per_s", it.short_mode_s_per_min / 60.0},
                                      {"mode_s_long_per_s", it.long_mode_s_per_min / 60.0},
                                      {"spool_bytes", it.spool_bytes},
                                      {"most_spool_bytes", it.most_spool_bytes},
                                      {"overflowed", it.overflowed},
                                      {"lost", it.lost},
                                      {"troubles", boost::json::value_from(trouble_names(agent))}});
  }
  return all;
}

}  // namespace wam::admin
