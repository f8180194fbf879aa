#include "console/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <algorithm>
#include <limits>

#include "feed/report_json.h"

namespace wam::console {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

// Made anew for each scrape, so that what has left the cluster leaves the metrics.
class Scrape {
 public:
  template <class Number>
  void gauge(std::string_view name, std::string_view help, Number value, Labels labels = {}) {
    add(name, help, MetricType::Gauge, std::move(labels)).gauge.value = static_cast<double>(value);
  }

  void counter(std::string_view name, std::string_view help, std::uint64_t value,
               Labels labels = {}) {
    add(name, help, MetricType::Counter, std::move(labels)).counter.value =
        static_cast<double>(value);
  }

  void histogram(std::string_view name, std::string_view help, const prometheus::Histogram& from) {
    add(name, help, MetricType::Histogram, {}) = from.Collect();
  }

  [[nodiscard]] std::string text() const {
    return prometheus::TextSerializer().Serialize(families_);
  }

 private:
  ClientMetric& add(std::string_view name, std::string_view help, MetricType type, Labels labels) {
    auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (family == families_.end()) {
      family = families_.insert(family, {std::string(name), std::string(help), type});
    }
    ClientMetric& metric = family->metric.emplace_back();
    metric.label = std::move(labels);
    return metric;
  }

  std::vector<prometheus::MetricFamily> families_;
};

void add_verdict(const cluster::ServiceStatus& service, Scrape& out) {
  const engine::Verdict& verdict = service.verdict;
  out.gauge("wam_verdict", "0 fit, 1 degraded, 2 unfit.", static_cast<int>(verdict.fitness));
  out.gauge("wam_serving", "The verdict is fit or degraded.",
            verdict.fitness != engine::Fitness::kUnfit);
  out.gauge("wam_verdict_since_timestamp_seconds", "When the verdict last changed.",
            to_seconds(Duration{verdict.since.ns}));
  for (const engine::Verdict::Reason& reason : verdict.reasons) {
    out.gauge("wam_verdict_reason", "The verdict that this cause alone would give.",
              static_cast<int>(fitness_with(reason.cause)),
              {{"cause", std::string(name(reason.cause))}});
  }
  const engine::Verdict::Reason* blind = verdict.find(engine::Cause::kBlindArea);
  out.gauge("wam_stations_in_blind_areas", "Too few of their neighbours are usable for a position.",
            blind != nullptr ? blind->count : 0);
}

void add_interference(const engine::Verdict& verdict, Scrape& out) {
  for (const engine::InterferenceKind kind : engine::kInterferenceKinds) {
    std::size_t events = 0;
    std::size_t stations = 0;
    std::size_t aircraft = 0;
    for (const engine::Interference& event : verdict.interference) {
      if (event.kind == kind) {
        ++events;
        stations += event.stations.size();
        aircraft += event.aircraft.size();
      }
    }
    const Labels labels{{"kind", std::string(name(kind))}};
    out.gauge("wam_interference_events", "Attacks on GNSS or ADS-B that go on.", events, labels);
    out.gauge("wam_interference_stations", "Struck by those attacks.", stations, labels);
    out.gauge("wam_interference_aircraft", "Struck, or made up, by those attacks.", aircraft,
              labels);
  }
}

void add_load(const cluster::NodeStatus& status, Scrape& out) {
  const cluster::ClusterLoad& load = status.load;
  out.gauge("wam_receptions_per_second", "Saved by the whole cluster.", load.saved_per_s);
  out.gauge("wam_put_off_ratio", "Of fresh receptions, left with the agents.",
            load.put_off_pct / 100.0);
  if (load.capacity_used_pct) {
    out.gauge("wam_capacity_used_ratio", "Of the fullest node's CPU.",
              *load.capacity_used_pct / 100.0);
  }
  if (load.capacity_used_with_one_lost_pct) {
    out.gauge("wam_capacity_used_with_one_lost_ratio", "The same, after the worst loss of a node.",
              *load.capacity_used_with_one_lost_pct / 100.0);
  }
  for (const cluster::MemberStatus& node : status.members) {
    for (const cluster::NodeLack& shortage : load.shortages) {
      if (shortage.node == node.member.id) {
        const std::string resource(cluster::kLackNames.at(static_cast<std::size_t>(shortage.lack)));
        out.gauge("wam_member_short", "That member is short of that resource.", 1,
                  {{"member", node.member.name}, {"resource", resource}});
      }
    }
  }
}

void add_load(const cluster::NodeLoad& load, Scrape& out) {
  const cluster::MachineLoad& machine = load.machine;
  out.gauge("wam_node_receptions_per_second", "Saved by this node's gateway.", load.saved_per_s);
  out.gauge("wam_cores", "That this node may use.", machine.cpu_allowed_pct / 100.0);
  out.gauge("wam_cores_free", "Of those.", machine.cpu_free_pct / 100.0);
  for (std::size_t job = 0; job < cluster::kJobNames.size(); ++job) {
    out.gauge("wam_cores_used", "By this node and its etcd member.",
              machine.cpu_pct.at(job) / 100.0, {{"work", std::string(cluster::kJobNames.at(job))}});
  }
  out.gauge("wam_kept_from_running_ratio", "Of the time, waiting for a core or standing still.",
            machine.kept_from_running_pct() / 100.0);
  out.gauge("wam_memory_bytes", "Of this node and its etcd member.", machine.memory_mb * 1e6);
  out.gauge("wam_memory_allowed_bytes", "By the machine or the control group.",
            machine.memory_allowed_mb * 1e6);
  out.gauge("wam_sync_seconds", "The mean time of a sync.", machine.sync_us / 1e6);
  out.gauge("wam_link_queue_seconds", "The longest on a link from another node.",
            load.longest_queue_ms() / 1e3);
  for (std::size_t step = 0; step < cluster::kStepNames.size(); ++step) {
    if (const std::optional<std::uint32_t> us = load.step_us.at(step)) {
      out.gauge("wam_step_seconds", "The mean time of that step of a tick.", *us / 1e6,
                {{"step", std::string(cluster::kStepNames.at(step))}});
    }
  }
}

void add_agent(const cluster::AgentStatus& agent, Scrape& out) {
  const cluster::AgentCondition& condition = agent.condition;
  const ClientMetric::Label id{"station", std::to_string(condition.station)};
  out.gauge("wam_agent_age_seconds", "Since the agent last told its condition.",
            to_seconds(agent.age), {id, {"version", condition.version}});
  for (const auto& [kind, per_min] : {std::pair{"mode_ac", condition.mode_ac_per_min},
                                      {"mode_s_short", condition.short_mode_s_per_min},
                                      {"mode_s_long", condition.long_mode_s_per_min}}) {
    out.gauge("wam_agent_frames_per_second", "From its receiver.", per_min / 60.0,
              {id, {"kind", kind}});
  }
  out.gauge("wam_agent_spool_used_ratio", "Past 1, the oldest receptions are dropped.",
            static_cast<double>(condition.spool_bytes) /
                static_cast<double>(std::max<std::uint64_t>(condition.most_spool_bytes, 1)),
            {id});
  out.counter("wam_agent_receptions_lost_total", "By a full spool, or by its disk.",
              condition.overflowed + condition.lost, {id});
  for (const cluster::AgentTrouble trouble : agent.troubles) {
    out.gauge("wam_station_trouble", "What its agent's condition shows.", 1,
              {id, {"name", agent.name}, {"trouble", std::string(name(trouble))}});
  }
}

void add_cluster(const cluster::NodeStatus& status, Scrape& out) {
  if (status.service) {
    add_verdict(*status.service, out);
    add_interference(status.service->verdict, out);
    out.gauge("wam_maintenance_overdue", "Stations that should have been enabled again.",
              status.service->maintenance_overdue);
  }
  for (const cluster::Certificate& certificate : status.certificates) {
    out.gauge("wam_certificate_lasts_seconds", "This node's, and the shortest of its clients'.",
              to_seconds(certificate.expires - status.tick_time),
              {{"role", certificate.role}, {"holder", certificate.name}});
  }
  add_load(status, out);
  for (const cluster::AgentStatus& agent : status.agents) {
    add_agent(agent, out);
  }
  for (const cluster::FeedStatus& feed : status.feeds) {
    out.gauge("wam_feed_connected", "That consumer is connected to this node.", feed.is_connected,
              {{"holder", feed.holder}});
  }
  if (status.backed_up_until) {
    out.gauge("wam_archive_age_seconds", "How much the last good archive lacks.",
              to_seconds(status.tick_time - *status.backed_up_until));
  }
  out.gauge("wam_lane_copies", "The setting.", status.lane_copies);
  out.gauge("wam_survives_one_failure", "Any one more node could fail.",
            status.survives_one_failure);
  out.gauge("wam_problems", "Problems that wam status would list.", status.problems.size());
  out.gauge("wam_tick_age_seconds", "Since a tick was settled.",
            to_seconds(status.since_last_tick));
  out.gauge("wam_shedding_level", "0 unless overloaded; up to 3.",
            static_cast<int>(status.shedding));
  out.gauge("wam_fewest_live_copies", "Of any lane.", status.fewest_live_copies);
  for (const cluster::MemberStatus& node : status.members) {
    const Labels labels{{"member", node.member.name}};
    out.gauge("wam_member_up", "This node hears that member.",
              node.state != cluster::NodeState::kDown, labels);
    out.gauge("wam_member_live", "That member has caught up, and is in service.",
              node.state == cluster::NodeState::kLive, labels);
  }
  for (const auto& [event, count] : status.counters) {
    out.counter("wam_events_total", "The counters of wam status.", count, {{"event", event}});
  }
}

void add_node(const cluster::MemberStatus& own, Scrape& out) {
  out.gauge("wam_node_info", "This node's name and zone.", 1,
            {{"node", own.member.name}, {"zone", own.member.zone}});
  out.gauge("wam_engine_version", "Of this node's program.", own.engine_version);
  out.gauge("wam_publishing", "This node publishes reports.", own.publishing);
  out.gauge("wam_storing", "This node saves receptions.", own.storing);
  out.gauge("wam_repairing", "This node is restoring copies.", own.repairing);
  out.gauge("wam_lanes", "Lanes that this node computes.", own.lanes);
  out.gauge("wam_clock_error_seconds", "Wall clock less tick time.", to_seconds(own.clock_error));
  out.gauge("wam_disk_used_bytes", "By the recording.", own.disk.used_bytes);
  out.gauge("wam_disk_free_bytes", "For the recording.", own.disk.free_bytes);
  out.gauge("wam_disk_lasts_seconds", "Until the disk is full; infinite if the retention fits.",
            own.disk_lasts ? to_seconds(*own.disk_lasts) : std::numeric_limits<double>::infinity());
  if (own.load) {
    add_load(*own.load, out);
  }
}

void add_reports(const Picture& picture, Scrape& out) {
  const Counts& totals = picture.totals();
  std::uint64_t due = totals.made;
  for (const auto& [reason, count] : totals.missed) {
    due += count;
    out.counter("wam_updates_missed_total", "Slots without a report.", count,
                {{"reason", std::string(reason_name(reason))}});
  }
  out.counter("wam_updates_made_total", "Reports published.", totals.made);
  out.counter("wam_updates_due_total", "Updates made or missed.", due);
  for (const auto& [refusal, count] : totals.refusals) {
    out.counter("wam_refusals_total", "Receptions and replies that the engine declined.", count,
                {{"reason", std::string(reason_name(refusal))}});
  }
  out.histogram("wam_report_age_seconds", "From reply to publication.", picture.ages_s());
  out.histogram("wam_adsb_distance_meters", "From a report to the aircraft's own sound position.",
                picture.adsb_distances_m());
}

void add_aircraft(const AircraftTable& table, Scrape& out) {
  const auto count = [&](auto holds) {
    return std::ranges::count_if(table.all(),
                                 [&](const auto& entry) { return holds(entry.second); });
  };
  out.gauge("wam_aircraft", "Tracked now.", count([](const Aircraft& it) { return it.tracked(); }));
  out.gauge("wam_aircraft_unplaced", "Without a track, though heard or lost in a blind network.",
            count([](const Aircraft& it) {
              return !it.tracked() && it.presence != Aircraft::Presence::kGone;
            }));
  out.gauge("wam_aircraft_in_emergency", "Tracked, and declaring an emergency.",
            count([](const Aircraft& it) { return it.tracked() && it.in_emergency(); }));
  out.gauge("wam_aircraft_lost_in_emergency", "Their tracks ended in the last hour.",
            count([](const Aircraft& it) { return !it.tracked() && it.in_emergency(); }));
  out.gauge("wam_aircraft_with_false_adsb", "Not where they claim to be.",
            count([](const Aircraft& it) { return it.tracked() && it.false_adsb(); }));
}

void add_station(const Station& station, const engine::StationHealth& health, Scrape& out) {
  const Labels id{{"station", std::to_string(station.id)}};
  const Labels named{id.front(), {"name", station.name}};
  out.gauge("wam_station_usable", "Its receptions can go into a report.", health.usable, named);
  out.gauge("wam_station_at_fault", "Its clock or survey is wrong.", is_fault(health.verdict),
            named);
  out.gauge("wam_station_verdict", "What calibration makes of it.", 1,
            {id.front(), {"verdict", std::string(name(health.verdict))}});
  if (health.usable) {
    out.gauge("wam_station_residual_seconds", "Its timing error on aircraft, one deviation.",
              health.residual_ns * 1e-9, id);
  }
  if (health.link_delay && health.verdict != engine::StationVerdict::kSilent) {
    out.gauge("wam_station_link_delay_seconds", "From a reception to its tick.",
              to_seconds(*health.link_delay), id);
  }
  if (health.calibration_age) {
    out.gauge("wam_station_calibration_age_seconds", "Since its last beacon measurement.",
              to_seconds(*health.calibration_age), id);
  }
}

void add_other_centre(const OtherCentre& other, Scrape& out) {
  out.gauge("wam_other_centre_could_take_over", "It publishes, and is not unfit.",
            other.could_take_over());
  if (other.differences) {
    for (const std::string_view kind : feed::Difference::kKinds) {
      out.gauge("wam_centres_differ", "As wam status would say of the two.",
                std::ranges::count(*other.differences, kind, &feed::Difference::kind) > 0,
                {{"in", std::string(kind)}});
    }
  }
}

void add_network(const engine::Context& context, Scrape& out) {
  const engine::NetworkHealth& health = context.health();
  const Network& network = context.network();
  out.gauge("wam_clock_islands", "Sets of stations that share a time scale.", health.islands);
  out.gauge("wam_tied_to_utc", "Report times are tied to UTC.", health.tied_to_utc);
  for (std::size_t i = 0; i < health.stations.size(); ++i) {
    if (network.stations.at(i).enabled) {
      add_station(network.stations[i], health.stations[i], out);
    }
  }
  for (std::size_t i = 0; i < health.beacons.size(); ++i) {
    if (const Beacon& beacon = network.beacons.at(i); beacon.enabled) {
      out.gauge("wam_beacon_usable", "It is heard, and is where it is said to be.",
                health.beacons[i].verdict == engine::BeaconVerdict::kSound,
                {{"beacon", feed::target_name({.id = beacon.address})}, {"name", beacon.name}});
    }
  }
}

}  // namespace

std::string metrics_text(const Picture& picture, SteadyTime now) {
  Scrape out;
  out.gauge("wam_ready", "As /ready.", picture.ready(now));
  if (picture.alive(now)) {
    add_cluster(picture.status(), out);
    if (const cluster::MemberStatus* own = picture.own_status()) {
      add_node(*own, out);
    }
  }
  add_reports(picture, out);
  if (picture.fresh(now)) {
    add_aircraft(picture.aircraft(), out);
    add_network(*picture.context(), out);
  }
  if (const auto other = picture.other_centre(now)) {
    add_other_centre(*other, out);
  }
  return out.text();
}

}  // namespace wam::console
