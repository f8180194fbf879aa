#include "cluster/ticks/upgrade.h"

#include <algorithm>

#include "engine/publishing/ledger.h"

namespace wam::cluster {
namespace {

// 15 s: clocks settle in a few seconds, and Mode A/C tracks need several radar turns.
constexpr TickNumber kWarmUpTicks = 600;
constexpr TickNumber kPublishedWithinTicks = 8;
constexpr TickNumber kLedgerPatienceTicks = 160;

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

}  // namespace

std::optional<recording::Upgrade> next_upgrade(const Mesh& mesh, const recording::Cut& last,
                                               const Handover& handover,
                                               const StoredLedger& stored) {
  if (!last.upgrade || last.upgrade->ledger) {
    return begin(mesh, last);
  }
  recording::Upgrade upgrade = *last.upgrade;
  const TickNumber tick = last.tick.number + 1;
  const bool nobody_left = voters_with(mesh, upgrade.to_version) == mesh.voters().size();
  if (upgrade.switch_at) {
    if (handover.switch_at == upgrade.switch_at) {
      upgrade.ledger = handover.ledger;
    } else if (nobody_left || tick > *upgrade.switch_at + kLedgerPatienceTicks) {
      upgrade.ledger = pack(engine::kLedgerFormat, stored.carried_to(last.tick));
    }
    return upgrade;
  }
  if (voters_with(mesh, upgrade.to_version) < mesh.quorum()) {
    return std::nullopt;
  }
  const auto is_past = [&](TickNumber published) {
    return voters_with(mesh, upgrade.to_version, published) >= mesh.quorum();
  };
  // With no old publisher left, every tick of warming up is a tick without reports.
  const TickNumber warm_at =
      upgrade.warm_up_from + (nobody_left ? 2 * kPublishedWithinTicks : kWarmUpTicks);
  if (tick >= warm_at && is_past(tick - kPublishedWithinTicks)) {
    upgrade.switch_at = tick;
  } else if (tick >= upgrade.warm_up_from + kWarmUpTicks && !is_past(tick - kWarmUpTicks / 2)) {
    // It is stuck on a tick: no cut lets it skip one, and no third node may be there to judge.
    upgrade.warm_up_from = tick;
  }
  return upgrade;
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
