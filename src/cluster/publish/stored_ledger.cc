#include "cluster/publish/stored_ledger.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "cluster/ticks/upgrade.h"
#include "recording/seq_leap.h"

namespace wam::cluster {
namespace {

constexpr TickNumber kTicksPerRead = 256;
constexpr Duration kHandOverAgainAfter = 100ms;
constexpr Duration kAuditBeginsWithin = 3s;

// The last that the earlier engine can have run. `wam restore` adds a tick in that engine's name,
// which no node proposed. No ledger may follow that one, or `seq` would not leap past the lost
// history's numbers.
const Chain::Link* last_tick_run(const Chain& chain, TickNumber switch_at) {
  const Chain::Link* link = chain.at(switch_at - 1);
  while (link != nullptr && link->cut->proposer == 0 && recording::least_seq(*link->cut, {}) != 0) {
    link = chain.at(link->cut->tick.number - 1);
  }
  return link;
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
  if (const auto checkpoint = recording.newest_checkpoint();
      checkpoint && checkpoint->engine_version == old_version) {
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

void DiskHandover::poll(const CutLog& log) {
  const recording::Upgrade* upgrade = log.chain().newest_upgrade();
  if (upgrade == nullptr || upgrade->to_version != mesh_.mine().engine.version ||
      !upgrade->switch_at || !mesh_.is_voter()) {
    return;
  }
  const TickNumber switch_at = *upgrade->switch_at;
  if (switch_at == finished_switch_ || switch_at > log.settled() ||
      log.chain().at(switch_at - 1) == nullptr) {
    return;
  }
  if (const Chain::Link* last_old = last_tick_run(log.chain(), switch_at)) {
    take_computed(last_old->cut->tick);
  }
  if (const SharedCut with_ledger = find_ledger(log, switch_at)) {
    store_last_ticks(log, *with_ledger);
    finished_switch_ = switch_at;
    stored_ = {};
  } else if (mesh_.now() >= send_at_) {
    send_at_ = mesh_.now() + kHandOverAgainAfter;
    mesh_.send(mesh_.voters(),
               Handover{switch_at, pack(engine::kLedgerFormat, stored_.ledger), stored_.known,
                        stored_.last.sent_through, stored_.last.not_ahead});
  }
}

bool DiskHandover::may_yet_bring(TickNumber tick) const {
  return tick < finished_switch_ && mesh_.now() < brings_until_;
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
  computed_ = std::move(computed);
}

// Only the settled ledger says which ticks the old engine never published. Those have no reports,
// whatever this node has computed for them, since the new engine uses their numbers.
void DiskHandover::store_last_ticks(const CutLog& log, const recording::Cut& with_ledger) {
  const recording::Upgrade& upgrade = *with_ledger.upgrade;
  const auto ledger = unpack<engine::Ledger>(engine::kLedgerFormat, *upgrade.ledger);
  if (!ledger) {
    return;
  }
  mesh_.shell().log(Severity::kInfo,
                    fmt::format("engine version {} takes over in tick {}, from seq {}",
                                upgrade.to_version, *upgrade.switch_at, ledger->next_seq()));
  if (const bool has_leapt =
          ledger->next_seq() >= recording::seq_clock(*log.chain().at(*upgrade.switch_at - 1)->cut);
      !has_leapt) {
    brings_until_ = mesh_.now() + kAuditBeginsWithin;
  }
  std::vector<engine::Publication> last = std::exchange(computed_, {});
  for (const recording::Skip& skip : with_ledger.skips) {
    const Chain::Link* link = log.chain().at(skip.tick);
    if (skip.engine_version == upgrade.from_version && link != nullptr) {
      std::erase_if(last, [&](const auto& one) { return one.tick.number >= skip.tick; });
      last.push_back({.tick = link->cut->tick, .first_seq = ledger->next_seq()});
    }
  }
  if (const Chain::Link* run = last_tick_run(log.chain(), *upgrade.switch_at);
      run != nullptr && run->cut->tick == stored_.known) {
    for (TickNumber tick = stored_.known.number + 1; tick < *upgrade.switch_at; ++tick) {
      last.push_back(
          {.tick = log.chain().at(tick)->cut->tick, .first_seq = stored_.ledger.next_seq()});
    }
  }
  if (!last.empty()) {
    store(std::move(last));
  }
}

void DiskHandover::store(std::vector<engine::Publication> publications) {
  jobs_.write(
      Queue::kReports,
      [publications = std::move(publications)](recording::Recording& recording) {
        recording.append_publications(publications);
        recording.sync_publications();
      },
      [this](const std::string& error) {
        if (!error.empty()) {
          mesh_.shell().log(Severity::kError,
                            "cannot store the earlier engine's last reports: " + error);
        }
      });
}

}  // namespace wam::cluster
