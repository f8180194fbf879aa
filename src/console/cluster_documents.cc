#include <algorithm>

#include "console/documents.h"
#include "console/json_values.h"
#include "console/load_document.h"
#include "console/verdict_document.h"
#include "engine/calibration/order_statistics.h"

namespace wam::console {
namespace {

json::object node_of(const cluster::MemberStatus& node) {
  return {{"name", node.member.name},
          {"zone", node.member.zone},
          {"state", cluster::state_name(node.state)},
          {"voting", node.voting},
          {"publishing", node.publishing},
          {"storing", node.storing},
          {"repairing", node.repairing},
          {"lanes", node.lanes},
          {"clock_error_ms", to_ms(node.clock_error)},
          {"disk_used_bytes", node.disk.used_bytes},
          {"disk_free_bytes", node.disk.free_bytes},
          {"disk_lasts_ms", milliseconds(node.disk_lasts)},
          {"load", load_document(node.load)}};
}

json::value quantile(std::vector<float>& values, double share) {
  if (values.empty()) {
    return nullptr;
  }
  const auto rank = static_cast<std::size_t>(share * static_cast<double>(values.size() - 1));
  return number(engine::ranked(values, rank));
}

template <class CountByReason>
json::array reasons_of(const CountByReason& counts) {
  json::array rows;
  for (const auto& [reason, count] : counts) {
    rows.push_back(json::object{{"reason", reason_meaning(reason)}, {"count", count}});
  }
  return rows;
}

}  // namespace

json::object cluster_document(const cluster::NodeStatus& status) {
  json::array nodes;
  for (const cluster::MemberStatus& node : status.members) {
    nodes.push_back(node_of(node));
  }
  const auto counter = [&](const char* name) {
    const auto found = status.counters.find(name);
    return found == status.counters.end() ? 0 : found->second;
  };
  return {{"serving", status.serving},
          {"time_ms", epoch_ms(status.tick_time)},
          {"verdict", status.service ? json::value(verdict_document(*status.service)) : nullptr},
          {"results_taken", counter("results_taken")},
          {"results_taken_alone", counter("results_taken_alone")},
          {"seconds_compared", counter("published_seconds_compared")},
          {"seconds_differed", counter("published_seconds_differed")},
          {"survives_one_failure", status.survives_one_failure},
          {"weakness", status.weakness},
          {"problems", json::value_from(status.problems)},
          {"lane_copies", status.lane_copies},
          {"fewest_live_copies", status.fewest_live_copies},
          {"engine_version", status.engine_version},
          {"retention_ms", to_ms(status.retention.receptions)},
          {"load", load_document(status.load, status.members)},
          {"archived_until_ms",
           status.backed_up_until ? json::value(epoch_ms(*status.backed_up_until)) : nullptr},
          {"nodes", std::move(nodes)}};
}

json::array events_document(const EventLog& log) {
  json::array events;
  for (const Event& event : log.events()) {
    events.push_back(
        json::object{{"text", event.text},
                     {"from_ms", epoch_ms(event.from)},
                     {"to_ms", event.goes_on ? nullptr : json::value(epoch_ms(event.seen))}});
  }
  return events;
}

json::object other_centre_document(const OtherCentre& other) {
  json::object document{{"could_take_over", other.could_take_over()},
                        {"why_silent", other.why_silent},
                        {"fitness", nullptr},
                        {"differences", nullptr}};
  json::array causes;
  if (other.verdict) {
    document["fitness"] = name(other.verdict->fitness);
    for (const engine::Verdict::Reason& reason : other.verdict->reasons) {
      causes.emplace_back(name(reason.cause));
    }
  }
  document["causes"] = std::move(causes);
  if (other.differences) {
    json::array& differences = document["differences"].emplace_array();
    for (const auto& [kind, text] : *other.differences) {
      differences.push_back(json::object{{"kind", kind}, {"text", text}});
    }
  }
  return document;
}

json::object figures_document(Figures figures) {
  return {{"seconds", Picture::kRecentSeconds},
          {"made", figures.counts.made},
          {"missed", reasons_of(figures.counts.missed)},
          {"refusals", reasons_of(figures.counts.refusals)},
          {"age_p50_ms", quantile(figures.ages_ms, 0.5)},
          {"age_p99_ms", quantile(figures.ages_ms, 0.99)},
          {"adsb_reports", figures.adsb_distances_m.size()},
          {"adsb_p50_m", quantile(figures.adsb_distances_m, 0.5)},
          {"adsb_p95_m", quantile(figures.adsb_distances_m, 0.95)}};
}

}  // namespace wam::console
