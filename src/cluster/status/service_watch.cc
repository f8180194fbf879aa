#include "cluster/status/service_watch.h"

#include <fmt/format.h>
#include <algorithm>
#include <utility>

#include "cluster/status/shortages.h"
#include "protocol/reason_text.h"
#include "recording/history/time_text.h"

namespace wam::cluster {
namespace {

using engine::Fitness;

constexpr Duration kVerdictLasts = 2s;  // One comes each second, and may be 750 ms on its way.
// Overloaded gateways take nothing from a sound station for seconds on end.
constexpr Duration kSilenceInAnOverload = 15s;

bool says_the_same(const engine::Verdict& a, const engine::Verdict& b) {
  using Reason = engine::Verdict::Reason;
  return std::ranges::equal(a.reasons, b.reasons, {}, &Reason::cause, &Reason::cause);
}

const Station* find_station(const Network& network, StationId id) {
  const auto found = std::ranges::lower_bound(network.stations, id, {}, &Station::id);
  return found != network.stations.end() && found->id == id ? &*found : nullptr;
}

void name_silent(std::span<const StationId> silent, const Network& network, ServiceStatus& status) {
  constexpr std::size_t kMostNamed = 20;
  std::size_t count = 0;
  for (const StationId id : silent) {
    if (const Station* station = find_station(network, id);
        station != nullptr && station->enabled && ++count <= kMostNamed) {
      status.stations.push_back(fmt::format("station {} ({}) is silent", id, station->name));
    }
  }
  if (count > kMostNamed) {
    status.stations.push_back(fmt::format("{} stations are silent in all", count));
  }
}

void name_maintenance(const recording::Settings& settings, WallTime now, ServiceStatus& status) {
  for (const recording::Maintenance& work : settings.maintenance) {
    if (const Station* station = find_station(settings.network, work.station)) {
      status.maintenance_overdue += work.until < now ? 1 : 0;
      status.stations.push_back(fmt::format("station {} ({}) {} {}: {}", station->id, station->name,
                                            work.until < now ? "is overdue since" : "is out until",
                                            recording::time_text(work.until), work.reason));
    }
  }
}

}  // namespace

ServiceWatch::ServiceWatch(Mesh& mesh, const Clients& clients, std::optional<Certificate> own,
                           std::function<MachineNews()> machine)
    : mesh_(mesh), clients_(clients), own_(std::move(own)), machine_(std::move(machine)) {
  news_.certificate_serial = own_ ? own_->serial : "";
  news_.certificate_issued = own_ ? own_->issued : WallTime{};
}

void ServiceWatch::on_advance(const CutLog& log, const engine::Context* calibrated, WallTime now) {
  if (!machine_) {
    return;
  }
  if (const Chain::Link* settled = log.chain().at(log.settled())) {
    load_.note(Step::kSettling, settled->cut->tick, now);
  }
  if (calibrated != nullptr) {
    load_.note(Step::kCalibrating, calibrated->tick(), now);
  }
  load_.note(Step::kReporting, last_published_, now);
  if (mesh_.now() - looked_at_ >= engine::kTickLength) {
    looked_at_ = mesh_.now();
    load_.note_links(mesh_);
    machine_news_ = machine_();
    if (news_.load && machine_news_.load) {
      news_.load->machine = *machine_news_.load;
    }
  }
}

void ServiceWatch::on_publication(const engine::Publication& publication) {
  last_published_ = {publication.tick.number, publication.tick.time};
  unchecked_time_.on_publication(publication);
  if (publication.condition) {
    const std::map<StationId, WallTime> before = std::exchange(silent_since_, {});
    for (const StationId id : publication.condition->silent_stations) {
      const auto known = before.find(id);
      silent_since_[id] = known != before.end() ? known->second : publication.tick.time;
    }
  }
  if (publication.verdict) {
    for (const engine::Interference& event : publication.verdict->interference) {
      if (event.since == publication.tick.time) {
        mesh_.shell().log(Severity::kWarning, interference_text(event, mesh_.settings()));
      }
    }
    published_ = publication.verdict;
    published_at_ = publication.tick.time;
  }
}

void ServiceWatch::review(const NodeStatus& status) {
  if (machine_news_.load) {
    news_.load = load_.measure(mesh_, *machine_news_.load);
  }
  const Certificate* soonest = nullptr;
  std::vector<const Certificate*> consumers;
  for (const auto& [client, identity] : clients_) {
    const auto& held = identity.certificate;
    if (held && identity.role == Identity::Role::kConsumer) {
      consumers.push_back(&*held);
    }
    if (held && identity.role < Identity::Role::kViewer &&
        (soonest == nullptr || held->expires < soonest->expires)) {
      soonest = &*held;
    }
  }
  feeds_.review(consumers, mesh_.settings(), status.tick_time);
  agents_.review();
  soonest_of_clients_ = soonest != nullptr ? std::optional(*soonest) : std::nullopt;
  news_.certificate_expires = own_ ? std::optional(own_->expires) : std::nullopt;
  news_.client_certificate_expires =
      soonest != nullptr ? std::optional(soonest->expires) : std::nullopt;

  const std::optional<engine::Verdict> now = verdict(status);
  relied_on_until_ = now && now->fitness == Fitness::kUnfit ? now->since : status.tick_time;
  if (now && (!logged_ || !says_the_same(*now, *logged_))) {
    logged_ = now;
    mesh_.shell().log(
        now->fitness == Fitness::kFit ? Severity::kInfo : Severity::kWarning,
        fmt::format("the service is {}{}{}", name(now->fitness), now->reasons.empty() ? "" : ": ",
                    fmt::join(explained(*now, status).reasons, "; ")));
  }
}

std::optional<engine::Verdict> ServiceWatch::verdict(const NodeStatus& status) const {
  const bool fresh =
      published_ && std::chrono::abs(status.tick_time - published_at_) < kVerdictLasts;
  if (fresh && (status.serving || published_->fitness == Fitness::kUnfit)) {
    return published_;
  }
  if (status.serving) {
    return std::nullopt;
  }
  return engine::verdict_on_silence(relied_on_until_.value_or(status.tick_time));
}

ServiceStatus ServiceWatch::explained(const engine::Verdict& verdict,
                                      const NodeStatus& status) const {
  ServiceStatus service = in_words(verdict, mesh_.settings(), status.tick_time);
  for (std::size_t i = 0; i < verdict.reasons.size(); ++i) {
    if (verdict.reasons[i].cause == engine::Cause::kOverloaded && !status.load.shortages.empty()) {
      service.reasons.at(i) += fmt::format(
          ": {}", fmt::join(shortage_texts(status.load.shortages, status.members), ", and "));
    }
  }
  return service;
}

std::vector<StationId> ServiceWatch::silent_stations(const engine::Verdict& verdict,
                                                     WallTime now) const {
  const bool overloaded = verdict.has(engine::Cause::kOverloaded);
  std::vector<StationId> silent;
  for (const auto& [id, since] : silent_since_) {
    if (!overloaded || now - since >= kSilenceInAnOverload) {
      silent.push_back(id);
    }
  }
  return silent;
}

void ServiceWatch::complete(NodeStatus& status) const {
  status.feeds = feeds_.feeds();
  status.backed_up_until = machine_news_.backed_up_until;
  if (std::optional<engine::Verdict> known = verdict(status)) {
    status.service = explained(*known, status);
    std::vector<StationId> silent;
    if (known == published_ && !known->has(engine::Cause::kNoStationYet)) {
      silent = silent_stations(*known, status.tick_time);
    }
    name_silent(silent, mesh_.settings().network, *status.service);
    status.agents = agents_.agents(silent);
    std::ranges::move(trouble_texts(status.agents), std::back_inserter(status.service->stations));
    name_maintenance(mesh_.settings(), status.tick_time, *status.service);
  }
  if (unchecked_time_.seen_lately(status.tick_time)) {
    status.counters[kTimeUnchecked] = 1;
  }
  for (const std::optional<Certificate>& certificate : {own_, soonest_of_clients_}) {
    if (certificate) {
      status.certificates.push_back(*certificate);
    }
  }
  // Its links go on, but none that breaks can be made again.
  for (const Peer& peer : mesh_.peers()) {
    const auto& expires = peer.news.service.certificate_expires;
    if (expires && *expires <= status.tick_time) {
      status.survives_one_failure = false;
      status.weakness = fmt::format("the certificate of {} has expired", peer.member.name);
      status.problems.push_back(status.weakness);
    }
  }
}

std::vector<Certificate> ServiceWatch::certificates_in_use() const {
  std::vector<Certificate> all;
  for (const auto& [client, identity] : clients_) {
    if (identity.certificate) {
      all.push_back(*identity.certificate);
    }
  }
  if (own_) {
    all.push_back(*own_);
  }
  for (const Peer& peer : mesh_.peers()) {
    if (const ServiceNews& news = peer.news.service; news.certificate_expires) {
      all.push_back({"node", peer.member.name, news.certificate_serial, *news.certificate_expires,
                     news.certificate_issued});
    }
  }
  std::ranges::sort(all, {}, &Certificate::serial);
  all.erase(std::ranges::unique(all, {}, &Certificate::serial).begin(), all.end());
  return all;
}

}  // namespace wam::cluster
