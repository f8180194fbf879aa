#include "cluster/ticks/upgrade.h"

#include <fmt/core.h>
#include <algorithm>

#include "engine/publishing/ledger.h"
#include "recording/seq_leap.h"

namespace wam::cluster {
namespace {

// 15 s: clocks settle in a few seconds, and Mode A/C tracks need several radar turns.
constexpr TickNumber kWarmUpTicks = 600;
constexpr TickNumber kLeastWarmUpTicks = 120;
constexpr std::uint32_t kLastEngineWithoutUnsent = 3;  // Its replay does not know that stage.
constexpr TickNumber kPublishedWithinTicks = 8;
constexpr TickNumber kLedgerPatienceTicks = 160;
constexpr TickNumber kRelayPatienceTicks = 120;  // Less, so that its ledger comes in time.
constexpr TickNumber kLeastPatienceTicks = 20;   // For a node that has just started to load cuts.

// How many live voters run this version, and have published at least up to `published`.
std::size_t voters_with(const Mesh& mesh, std::uint32_t version, TickNumber published = 0) {
  return static_cast<std::size_t>(std::ranges::count_if(mesh.peers(), [&](const Mesh::Peer& peer) {
    return peer.member.voter && peer.alive && peer.news.engine.version == version &&
           peer.news.engine.published.value_or(0) >= published;
  }));
}

std::optional<recording::Upgrade> begin(const Mesh& mesh, const recording::Cut& last) {
  for (const Mesh::Peer& peer : mesh.peers()) {
    const std::uint32_t version = peer.news.engine.version;
    if (peer.introduced && version != last.engine_version && last.tick.number > 0 &&
        mesh.settings_are_newest() && voters_with(mesh, version) >= mesh.quorum()) {
      return recording::Upgrade{last.engine_version, version, last.tick.number + 1};
    }
  }
  return std::nullopt;
}

// As on an empty disk. The upgraded voters have no state of its engine to give it.
bool has_no_state(const EngineNews& news) { return !news.published && news.checkpoint.tick == 0; }

// A publisher that has failed may yet return, so it is given up only if no report is lost by that.
bool can_go_on_without_old(const Mesh& mesh, const recording::Upgrade& upgrade) {
  return std::ranges::all_of(mesh.voters(), [&](NodeId voter) {
    const Mesh::Peer& peer = *mesh.peer(voter);
    const EngineNews& news = peer.news.engine;
    return news.version == upgrade.from_version
               ? has_no_state(news) ||
                     (!peer.responsive && news.reports_synced + 1 >= upgrade.warm_up_from)
               : peer.responsive && news.follows_old_engine;
  });
}

// The upgrade in `cut`, if it had not switched in `last`.
std::optional<recording::Upgrade> warm_up(const Mesh& mesh, const recording::Cut& last,
                                          const recording::Cut& cut) {
  auto upgrade = last.upgrade && !last.upgrade->ledger ? last.upgrade : begin(mesh, last);
  if (!upgrade || voters_with(mesh, upgrade->to_version) < mesh.quorum()) {
    return std::nullopt;
  }
  const TickNumber tick = cut.tick.number;
  if (cut.epoch != last.epoch && voters_with(mesh, upgrade->from_version) == 0) {
    // So the old engine is given no tick that it has not had the chance to store.
    upgrade->switch_at = upgrade->warm_up_from = tick;
    return upgrade;
  }
  const auto is_past = [&](TickNumber published) {
    return voters_with(mesh, upgrade->to_version, published) >= mesh.quorum();
  };
  // With no old publisher left, every tick of warming up is a tick without reports.
  const bool nobody_left = voters_with(mesh, upgrade->to_version) == mesh.voters().size();
  const TickNumber least = can_go_on_without_old(mesh, *upgrade) ? kLeastWarmUpTicks : kWarmUpTicks;
  const TickNumber warm_at =
      upgrade->warm_up_from + (nobody_left ? 2 * kPublishedWithinTicks : least);
  if (tick >= warm_at && is_past(tick - kPublishedWithinTicks)) {
    upgrade->switch_at = tick;
  } else if (tick >= upgrade->warm_up_from + kWarmUpTicks && !is_past(tick - kWarmUpTicks / 2)) {
    // It is stuck on a tick: no cut lets it skip one, and no third node may be there to judge.
    upgrade->warm_up_from = tick;
  }
  return upgrade;
}

// The last tick that a ledger has seen, or 0 if that was of a cut which did not last.
TickNumber seen_through(const Handover& handover, const Chain& chain) {
  if (!handover.from_disk) {
    return handover.switch_at - 1;
  }
  const engine::Tick& known = handover.from_disk->known;
  const Chain::Link* link = chain.at(known.number);
  return link == nullptr || link->cut->tick == known ? known.number : 0;
}

// Whether no consumer can have had a tick after `seen`: every voter stopped cleanly before it sent
// one, and the voters have been the same since.
bool none_sent_after(TickNumber seen, TickNumber switch_at, const Mesh& mesh, const Chain& chain,
                     const Handovers& handovers) {
  const Chain::Link* first = chain.at(seen);
  for (TickNumber tick = seen + 1; first != nullptr && tick < switch_at; ++tick) {
    if (chain.at(tick)->cut->settings) {
      return false;
    }
  }
  return first != nullptr && std::ranges::all_of(mesh.voters(), [&](NodeId voter) {
           const auto found = handovers.find(voter);
           return found != handovers.end() && found->second.from_disk &&
                  found->second.from_disk->sent_through.value_or(switch_at) <= seen;
         });
}

// The same, if one voter has published in the warm-up, and no other has taken a later tick from it.
bool none_taken_after(TickNumber seen, const recording::Upgrade& upgrade, const Mesh& mesh,
                      const Handovers& handovers) {
  const std::vector<NodeId> voters = mesh.voters();
  return !mesh.alone() && seen >= std::max(upgrade.warm_up_from, mesh.settings().since.tick) &&
         std::ranges::any_of(voters, [&](NodeId publisher) {
           return std::ranges::all_of(voters, [&](NodeId voter) {
             const auto found = handovers.find(voter);
             const auto taken = found != handovers.end() ? found->second.taken : std::nullopt;
             return voter == publisher ||
                    (taken && taken->from == publisher && taken->through <= seen);
           });
         });
}

// Past whatever the ticks after `seen` may have used.
engine::Ledger leapt(engine::Ledger ledger, TickNumber seen, const engine::Tick& tick) {
  // Mode A/C ids: a whole sky at once, and then 40 a second.
  constexpr std::uint32_t kIdsAtOnce = 4096;
  ledger.next_mode_ac_id() +=
      kIdsAtOnce + static_cast<std::uint32_t>(tick.number - std::min(tick.number, seen));
  ledger.leap(recording::seq_at_break(tick.time), tick.time);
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
  } else if (seen < switch_at && (none_sent_after(seen, switch_at, mesh, chain, handovers) ||
                                  none_taken_after(seen, upgrade, mesh, handovers))) {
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
              seen, last.tick);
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
  if (last.upgrade && last.upgrade->switch_at && !last.upgrade->ledger) {
    cut.upgrade = last.upgrade;
    choose_ledger(mesh, chain, handovers, last, cut);
  } else {
    cut.upgrade = warm_up(mesh, last, cut);
  }
  cut.engine_version =
      cut.upgrade && cut.upgrade->switch_at ? cut.upgrade->to_version : last.engine_version;
}

bool awaits_old_publisher(const Mesh& mesh, const recording::Upgrade& upgrade, TickNumber settled) {
  return settled < upgrade.switch_at.value() + kRelayPatienceTicks &&
         std::ranges::any_of(mesh.peers(), [&](const Mesh::Peer& peer) {
           const EngineNews& news = peer.news.engine;
           return peer.member.voter && peer.responsive && news.version == upgrade.from_version &&
                  !has_no_state(news);
         });
}

bool has_work_for(const recording::Cut& top, std::uint32_t version) {
  return top.is_computed_by(version) ||
         (top.upgrade && !top.upgrade->ledger && top.upgrade->from_version == version);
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
