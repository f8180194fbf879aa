#include "cluster/publish/stored_ledger.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "cluster/ticks/upgrade.h"

namespace wam::cluster {
namespace {

constexpr TickNumber kTicksPerRead = 256;

// The newest may be from the new engine's warm-up, with a ledger that no consumer saw.
std::optional<recording::Checkpoint> late_checkpoint_of(std::uint32_t engine_version,
                                                        const recording::Recording& recording) {
  auto checkpoint = recording.newest_checkpoint();
  TickNumber end = checkpoint ? checkpoint->tick.number : 0;
  for (TickNumber back = kTicksPerRead;
       end > 0 && (!checkpoint || checkpoint->engine_version != engine_version); back *= 2) {
    const TickNumber first = end - std::min(end, back);
    checkpoint = recording.checkpoint_between(first, std::exchange(end, first) - 1);
  }
  return checkpoint && checkpoint->engine_version == engine_version ? checkpoint : std::nullopt;
}

}  // namespace

void StoredLedger::follow(const engine::Publication& publication) {
  if (publication.tick.number != known.number + 1) {
    return;
  }
  for (const engine::Report& report : publication.reports) {
    ledger.follow(report);
  }
  std::vector<engine::TrackEnd> ended_again;
  for (const engine::TrackEnd& ended : publication.ended) {
    ledger.end(ended.target, publication.tick.time, ended_again);
  }
  if (publication.condition) {
    ledger.sweep(publication.tick.time, ended_again);
  }
  known = publication.tick;
}

StoredLedger read_stored_ledger(const recording::Recording& recording,
                                std::uint32_t engine_version) {
  StoredLedger stored;
  const auto head = recording.head();
  if (!head) {
    return stored;
  }
  const bool unfinished = head->upgrade && head->upgrade->switch_at;
  const std::uint32_t old_version = unfinished ? head->upgrade->from_version : head->engine_version;
  if (old_version == engine_version) {
    return stored;
  }
  if (const auto checkpoint = late_checkpoint_of(old_version, recording)) {
    if (auto ledger = unpack<engine::Ledger>(engine::kLedgerFormat, checkpoint->publisher)) {
      stored.ledger = std::move(*ledger);
      stored.known = checkpoint->tick;
    }
  }
  for (TickNumber first = stored.known.number + 1; first == stored.known.number + 1;
       first += kTicksPerRead) {
    for (const auto& publication :
         recording.publications_between(first, first + kTicksPerRead - 1)) {
      stored.follow(publication);
    }
  }
  if (auto last = recording.last_reports(); last && last->engine_version == old_version) {
    stored.last = std::move(*last);
  }
  return stored;
}

DiskHandover::DiskHandover(Mesh& mesh, Jobs& jobs, recording::Recording& recording)
    : mesh_(mesh), jobs_(jobs), stored_(read_stored_ledger(recording, mesh.mine().engine.version)) {
  if (const auto last = recording.last_reports();
      last && last->engine_version == mesh.mine().engine.version) {
    recording.remove_last_reports();
  }
}

DiskHandover::Relayed& DiskHandover::relayed_in(const recording::Upgrade& upgrade) {
  if (relayed_.warm_up_from != upgrade.warm_up_from) {
    relayed_ = {upgrade.warm_up_from};
    mesh_.mine().engine.follows_old_engine = false;
  }
  return relayed_;
}

void DiskHandover::on_relay(NodeId from, const Relay& relay, const CutLog& log) {
  const auto& upgrade = first_top_ ? log.chain().top()->cut->upgrade : std::nullopt;
  if (!upgrade || upgrade->to_version != mesh_.mine().engine.version || upgrade->ledger ||
      upgrade->warm_up_from != relay.warm_up_from || relayed_in(*upgrade).closed ||
      upgrade->switch_at.value_or(*first_top_ + 1) <= *first_top_) {  // It may have closed it then.
    return;
  }
  const engine::Tick& tick = relay.publication.tick;
  StoredLedger& followed = relayed_.ledger;
  relayed_.senders.insert(from);
  relayed_.publications[tick.number] = relay.publication;
  if (auto ledger = relay.ledger && tick.number > followed.known.number
                        ? unpack<engine::Ledger>(engine::kLedgerFormat, *relay.ledger)
                        : std::nullopt) {
    followed = {std::move(*ledger), tick};
  }
  while (relayed_.publications.contains(followed.known.number + 1)) {
    followed.follow(relayed_.publications.at(followed.known.number + 1));
  }
  mesh_.mine().engine.follows_old_engine =
      followed.known.number >= std::max(*first_top_, relayed_.publications.rbegin()->first);
  mesh_.send(from, RelayTaken{tick.number});
}

void DiskHandover::close_relay() {
  relayed_.closed = true;
  if (relayed_.senders.size() != 1) {
    return;
  }
  relayed_.taken = {*relayed_.senders.begin(),
                    std::max(first_top_.value(), relayed_.publications.rbegin()->first)};
  if (relayed_.ledger.known.number > stored_.known.number) {
    stored_.ledger = std::move(relayed_.ledger.ledger);
    stored_.known = relayed_.ledger.known;
  }
  std::vector<engine::Publication> publications;
  for (auto& [tick, publication] : std::exchange(relayed_.publications, {})) {
    publications.push_back(std::move(publication));
  }
  store(std::move(publications));
}

void DiskHandover::poll(const CutLog& log) {
  if (!first_top_ && mesh_.mine().voter.working && log.settled() > 0) {
    first_top_ = log.chain().top_position().tick;
  }
  const recording::Upgrade* upgrade = log.chain().newest_upgrade();
  if (upgrade == nullptr || upgrade->to_version != mesh_.mine().engine.version ||
      !upgrade->switch_at || !mesh_.is_voter()) {
    return;
  }
  const TickNumber switch_at = *upgrade->switch_at;
  const Chain::Link* last_old = log.chain().at(switch_at - 1);
  if (switch_at == finished_switch_ || switch_at > log.settled() || last_old == nullptr) {
    return;
  }
  take_computed(last_old->cut->tick);
  if (const SharedCut with_ledger = find_ledger(log, switch_at)) {
    if (!relayed_in(*upgrade).closed) {
      close_relay();  // Repair takes seconds, in which the old publisher's disk may be lost.
    }
    store_unsent(log, *with_ledger);
    finished_switch_ = switch_at;
    stored_ = {};
    relayed_ = {};
  } else if (!relayed_in(*upgrade).closed &&
             !awaits_old_publisher(mesh_, *upgrade, log.settled())) {
    close_relay();
  } else if (!storing_ && mesh_.now() >= send_at_) {
    send_at_ = mesh_.now() + kHandOverAgainAfter;
    mesh_.send(mesh_.voters(), Handover{switch_at,
                                        pack(engine::kLedgerFormat, stored_.ledger),
                                        {{stored_.known, stored_.last.sent_through}},
                                        relayed_.taken});
  }
}

// They count only if they were computed from the cuts that were settled in the end.
void DiskHandover::take_computed(const engine::Tick& last_old) {
  std::vector<engine::Publication> computed = std::exchange(stored_.last.computed, {});
  const auto last = std::ranges::find(computed, last_old, &engine::Publication::tick);
  if (last == computed.end()) {
    return;
  }
  computed.erase(std::next(last), computed.end());
  for (const engine::Publication& publication : computed) {
    stored_.follow(publication);
  }
  store(std::move(computed));
}

// The ticks that the old engine never published have no reports, and are stored as such.
void DiskHandover::store_unsent(const CutLog& log, const recording::Cut& with_ledger) {
  const recording::Upgrade& upgrade = *with_ledger.upgrade;
  const auto ledger = unpack<engine::Ledger>(engine::kLedgerFormat, *upgrade.ledger);
  if (!ledger) {
    return;
  }
  mesh_.shell().log(Severity::kInfo,
                    fmt::format("engine version {} takes over in tick {}, from seq {}",
                                upgrade.to_version, *upgrade.switch_at, ledger->next_seq()));
  std::vector<engine::Publication> unsent;
  for (const recording::Skip& skip : with_ledger.skips) {
    const Chain::Link* link = log.chain().at(skip.tick);
    if (skip.engine_version == upgrade.from_version && link != nullptr) {
      unsent.push_back({.tick = link->cut->tick, .first_seq = ledger->next_seq()});
    }
  }
  if (!unsent.empty()) {
    store(std::move(unsent));
  }
}

void DiskHandover::store(std::vector<engine::Publication> publications) {
  storing_ = true;
  jobs_.write(
      Queue::kReports,
      [publications = std::move(publications)](recording::Recording& recording) {
        recording.append_publications(publications);
        recording.sync_publications();
      },
      [this](const std::string& error) {
        storing_ = false;
        if (!error.empty()) {
          mesh_.shell().log(Severity::kError,
                            "cannot store the earlier engine's last reports: " + error);
        }
      });
}

}  // namespace wam::cluster
