#include "cluster/status/service_watch.h"

#include <fmt/format.h>
#include <algorithm>
#include <utility>

#include "protocol/reason_text.h"
#include "recording/history/time_text.h"

namespace wam::cluster {
namespace {

using engine::Fitness;

constexpr Duration kVerdictLasts = 2s;  // One comes each second, and may be 750 ms on its way.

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

ServiceWatch::ServiceWatch(Mesh& mesh, const Clients& clients, std::optional<Certificate> own)
    : mesh_(mesh), clients_(clients), own_(std::move(own)) {
  news_.certificate_serial = own_ ? own_->serial : "";
  news_.certificate_issued = own_ ? own_->issued : WallTime{};
}

void ServiceWatch::on_publication(const engine::Publication& publication) {
  unchecked_time_.on_publication(publication);
  if (publication.condition) {
    silent_ = publication.condition->silent_stations;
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
  const Certificate* soonest = nullptr;
  for (const auto& [client, identity] : clients_) {
    const auto& held = identity.certificate;
    if (held && identity.role < Identity::Role::kViewer &&
        (soonest == nullptr || held->expires < soonest->expires)) {
      soonest = &*held;
    }
  }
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
                    fmt::join(in_words(*now, mesh_.settings(), status.tick_time).reasons, "; ")));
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

void ServiceWatch::complete(NodeStatus& status) const {
  if (std::optional<engine::Verdict> known = verdict(status)) {
    status.service = in_words(*known, mesh_.settings(), status.tick_time);
    if (known == published_ && !known->has(engine::Cause::kNoStationYet)) {
      name_silent(silent_, mesh_.settings().network, *status.service);
    }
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
