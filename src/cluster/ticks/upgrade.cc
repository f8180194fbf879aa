#include "cluster/ticks/upgrade.h"

#include <fmt/core.h>
#include <algorithm>

#include "base/contains.h"
#include "engine/publishing/ledger.h"
#include "recording/seq_leap.h"

namespace wam::cluster {
namespace {

constexpr std::uint32_t kLastEngineWithoutUnsent = 3;  // Its replay does not know that stage.
constexpr TickNumber kLedgerPatienceTicks = 160;
constexpr TickNumber kLeastPatienceTicks = 20;  // For a node that has just started to load cuts.

// The last tick that a ledger has seen, or 0 if that was of a cut which did not last.
TickNumber seen_through(const Handover& handover, const Chain& chain) {
  const Chain::Link* link = chain.at(handover.known.number);
  return link == nullptr || link->cut->tick == handover.known ? handover.known.number : 0;
}

// Whether no consumer can have had a tick after `seen`, from voters that have been the same since.
// One that stopped cleanly says so itself. Any other needed a second publisher's digest.
bool none_sent_after(TickNumber seen, TickNumber switch_at, const Mesh& mesh, const Chain& chain,
                     const Handovers& handovers) {
  const Chain::Link* first = chain.at(seen);
  for (TickNumber tick = seen + 1; first != nullptr && tick < switch_at; ++tick) {
    if (chain.at(tick)->cut->settings) {
      return false;
    }
  }
  const auto stopped_in_time = [&](NodeId voter) {
    const auto found = handovers.find(voter);
    return found != handovers.end() && found->second.sent_through.value_or(switch_at) <= seen;
  };
  const std::vector<NodeId> voters = mesh.voters();
  const auto was_not_seconded = [&](NodeId voter) {
    return !mesh.alone() && std::ranges::all_of(voters, [&](NodeId other) {
      return other == voter ||
             (stopped_in_time(other) && contains(handovers.at(other).not_ahead, voter));
    });
  };
  return first != nullptr && std::ranges::all_of(voters, [&](NodeId voter) {
           return stopped_in_time(voter) || was_not_seconded(voter);
         });
}

// Past whatever the ticks after `seen` may have used.
engine::Ledger leapt(engine::Ledger ledger, TickNumber seen, const recording::Cut& last) {
  const engine::Tick& tick = last.tick;
  // Mode A/C ids: a whole sky at once, and then 40 a second.
  constexpr std::uint32_t kIdsAtOnce = 4096;
  ledger.next_mode_ac_id() +=
      kIdsAtOnce + static_cast<std::uint32_t>(tick.number - std::min(tick.number, seen));
  ledger.leap(recording::seq_clock(last), tick.time);
  return ledger;
}

// Puts the ledger into `cut`, once it is known or no better one is to be expected.
void choose_ledger(Mesh& mesh, const Chain& chain, Handovers handovers, const recording::Cut& last,
                   recording::Cut& cut) {
  recording::Upgrade& upgrade = *cut.upgrade;
  const TickNumber switch_at = *upgrade.switch_at;
  std::erase_if(handovers, [&](const auto& entry) { return entry.second.switch_at != switch_at; });
  const auto best = std::ranges::max_element(
      handovers, {}, [&](const auto& entry) { return seen_through(entry.second, chain); });
  const TickNumber seen = best == handovers.end() ? 0 : seen_through(best->second, chain);
  const Bytes ledger = best == handovers.end() ? Bytes{} : best->second.ledger;
  if (seen + 1 == switch_at && seen > 0) {
    upgrade.ledger = ledger;
  } else if (seen < switch_at && none_sent_after(seen, switch_at, mesh, chain, handovers)) {
    upgrade.ledger = ledger;
    // Or the old engine's replay would give them reports, under the numbers of the new one's.
    const recording::StageId stage = upgrade.from_version <= kLastEngineWithoutUnsent
                                         ? recording::kPublisherStage
                                         : recording::kUnsentStage;
    for (TickNumber tick = seen + 1; tick < switch_at; ++tick) {
      cut.skips.push_back({tick, stage, upgrade.from_version});
    }
  } else if (cut.tick.number > switch_at + (handovers.size() >= mesh.voters().size()
                                                ? kLeastPatienceTicks
                                                : kLedgerPatienceTicks)) {
    const engine::Ledger after =
        leapt(unpack<engine::Ledger>(engine::kLedgerFormat, ledger).value_or(engine::Ledger()),
              seen, last);
    upgrade.ledger = pack(engine::kLedgerFormat, after);
    mesh.shell().log(
        Severity::kWarning,
        fmt::format("seq leaps to {}: no voter has the reports that engine version {} may have "
                    "sent after tick {}; `wam prepare-upgrade` before the start prevents this",
                    after.next_seq(), upgrade.from_version, seen));
  }
}

}  // namespace

void carry_upgrade_on(Mesh& mesh, const Chain& chain, const Handovers& handovers,
                      const recording::Cut& last, recording::Cut& cut) {
  cut.engine_version = last.engine_version;
  if (last.upgrade && last.upgrade->switch_at && !last.upgrade->ledger) {
    cut.upgrade = last.upgrade;
    choose_ledger(mesh, chain, handovers, last, cut);
  } else if (last.engine_version != mesh.mine().engine.version && mesh.settings_are_newest()) {
    cut.engine_version = mesh.mine().engine.version;
    cut.upgrade = {last.engine_version, cut.engine_version, cut.tick.number, cut.tick.number};
  }
}

void start_engine_afresh(const recording::Cut& last, recording::Cut& cut) {
  if (!cut.upgrade) {
    const engine::Ledger ledger = leapt({}, 0, last);
    cut.upgrade = {cut.engine_version, cut.engine_version, cut.tick.number, cut.tick.number,
                   pack(engine::kLedgerFormat, ledger)};
  }
}

SharedCut find_ledger(const CutLog& log, TickNumber switch_at) {
  for (TickNumber tick = switch_at; tick <= log.settled(); ++tick) {
    const Chain::Link* link = log.chain().at(tick);
    if (link != nullptr && link->cut->upgrade && link->cut->upgrade->ledger) {
      return link->cut;
    }
  }
  return nullptr;
}

}  // namespace wam::cluster
