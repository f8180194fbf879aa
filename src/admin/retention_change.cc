#include "admin/retention_change.h"

#include <fmt/format.h>
#include <algorithm>
#include <vector>

#include "base/error.h"
#include "geo/durations.h"
#include "net/operator_client.h"

namespace wam::admin {
namespace {

// In one unit, rounded up.
std::string amount_text(Duration amount) {
  const Duration unit = amount > 48h ? 24h : amount > 2h ? 1h : amount > 2min ? 1min : Duration{1s};
  return duration_text((amount + unit - 1ns) / unit * unit);
}

// Ticks may be stretched, and the lineage may have forgotten its start, so each is a lower bound.
Duration age_of_history(const net::ClusterFile& file, const recording::Settings& settings) {
  Duration age = engine::kTickLength * static_cast<std::int64_t>(settings.since.tick);
  for (const net::Answer& answer :
       net::ask(file, settings.members, cluster::AskStatus{}, 2s, net::Stragglers::kBriefly)) {
    if (const auto* status =
            answer.reply ? std::get_if<cluster::NodeStatus>(&*answer.reply) : nullptr) {
      age = std::max(age, engine::kTickLength * static_cast<std::int64_t>(status->settled.tick));
      if (!settings.lineage.empty()) {
        const recording::Branch& first = settings.lineage.front();
        age = std::max(age, status->tick_time - (first.after.ns != 0 ? first.after : first.began));
      }
    }
  }
  return age;
}

}  // namespace

std::optional<std::string> deleted_by(const recording::Retention& before,
                                      const recording::Retention& after, Duration age) {
  std::vector<std::string> parts;
  const auto weigh = [&](const char* what, Duration recording::Retention::*kept) {
    if (const Duration lost = std::min(age, before.*kept) - after.*kept; lost > 0s) {
      parts.push_back(fmt::format("the oldest {} of {}", amount_text(lost), what));
    }
  };
  weigh("receptions", &recording::Retention::receptions);
  weigh("reports", &recording::Retention::reports);
  return parts.empty() ? std::nullopt : std::optional(fmt::format("{}", fmt::join(parts, " and ")));
}

void refuse_deletion(const net::ClusterFile& file, const recording::Settings& before,
                     const recording::Retention& after) {
  if (after.receptions >= before.retention.receptions &&
      after.reports >= before.retention.reports) {
    return;
  }
  if (const auto lost = deleted_by(before.retention, after, age_of_history(file, before))) {
    throw Error(
        "this would delete {} (m is minutes, and d is days); if that is meant, give `wam set` the "
        "option --delete-history",
        *lost);
  }
}

}  // namespace wam::admin
