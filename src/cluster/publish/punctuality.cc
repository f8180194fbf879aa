#include "cluster/publish/punctuality.h"

#include <algorithm>

#include "base/contains.h"
#include "base/trace.h"
#include "recording/overdue.h"

namespace wam::cluster {
namespace {

// The rest of the 1.5 s is for the publisher's step, its second, and the way to the consumer.
constexpr Duration kOverdueFrom = 1250ms;
// Until then the cut's own limit on age suffices, and late links are not shut out.
constexpr Duration kLeastWait = 350ms;
// Between distant sites a ruling would else make the next ticks overdue, and so on for ever.
constexpr int kRoundTripsOfARuledTick = 7;
// At the ruling's time. Reports that are kept must last until it is settled, and a few ticks more.
constexpr Duration kOldestKept = 1s;

// A hold that no cut counts delays its tick this long. It is renewed for more as it fails.
constexpr TickNumber kFewestCutsHeld = 2;
constexpr TickNumber kMostCutsInVain = 16;
constexpr TickNumber kMostCutsHeld = kFewestCutsHeld + kMostCutsInVain / 2;
// More than a live publisher is behind the cuts, or a voter that has been replaced goes on for.
constexpr TickNumber kTicksOfDoubt = 40;

bool has_ruling(const Chain& chain, TickNumber after, TickNumber last) {
  for (TickNumber tick = after + 1; tick <= last; ++tick) {
    if (const Chain::Link* link = chain.at(tick);
        link != nullptr &&
        std::ranges::any_of(link->cut->skips, recording::is_overdue, &recording::Skip::stage)) {
      return true;
    }
  }
  return false;
}

bool is_known_as_begun(const Mesh& mesh, TickNumber tick) {
  return std::ranges::any_of(mesh.peers(), [tick](const Peer& peer) {
    return peer.responsive && std::max(peer.news.engine.begun, peer.news.ever_published) >= tick;
  });
}

bool has_the_same_voters(const Mesh& mesh, TickNumber tick) {
  return mesh.settings().since.tick + kTicksOfDoubt < tick;
}

}  // namespace

void Punctuality::review() {
  const TickNumber settled = log_.settled();
  const TickNumber top = log_.chain().top_position().tick;
  if (settled > 0) {
    earlier_holds_until_ = std::min(earlier_holds_until_, top + kMostCutsHeld);
  }
  if (!holds_from_ && mesh_.mine().feed.live) {
    holds_from_ = top + kTicksOfDoubt;
  }
  std::optional<Hold>& held = news_.hold;
  if (!held || held->since == settled) {
    return;
  }
  const Chain::Link* link = log_.chain().at(held->tick);
  const bool is_ruled_on = has_ruling(log_.chain(), held->since, settled);
  if (!is_ruled_on && link != nullptr && is_worth_holding(*link->cut)) {
    const auto holds_too = [&](const Peer& peer) {
      return peer.responsive && peer.news.engine.hold;
    };
    cuts_in_vain_ +=
        std::cmp_greater_equal(std::ranges::count_if(mesh_.peers(), holds_too), mesh_.quorum()) ? 1
                                                                                                : 0;
    hold(held->tick);
    if (cuts_in_vain_ == kMostCutsInVain) {
      holds_from_ = top;
    }
  } else if (is_ruled_on || settled >= held->until) {
    held.reset();
  }
}

// Each epoch begins with settings, so a cold start need wait for no hold.
bool Punctuality::may_be_ruled_on(const recording::Cut& cut) const {
  return cut.tick.number >
             std::max(mesh_.best_published().value_or(0), mesh_.mine().ever_published) &&
         (has_the_same_voters(mesh_, cut.tick.number) ||
          mesh_.settings().since.tick > log_.settled());
}

bool Punctuality::is_worth_holding(const recording::Cut& cut) const {
  const TickNumber tick = cut.tick.number;
  return holds_from_ && tick > *holds_from_ && may_be_ruled_on(cut) &&
         has_the_same_voters(mesh_, tick) && !is_known_as_begun(mesh_, tick);
}

bool Punctuality::holds(const recording::Cut& cut) const {
  return (news_.hold && cut.tick.number >= news_.hold->tick) ||
         has_ruling(log_.chain(), log_.settled(), log_.chain().top_position().tick) ||
         (log_.settled() < earlier_holds_until_ && may_be_ruled_on(cut));
}

bool Punctuality::begin(const recording::Cut& cut,
                        const std::function<std::optional<WallTime>()>& oldest_report) {
  const WallTime now = log_.tick_time() + mesh_.round_trip();
  if (now - cut.tick.time >= kLeastWait + kRoundTripsOfARuledTick * mesh_.round_trip() &&
      !news_.hold && is_worth_holding(cut) && now - oldest_report().value_or(now) >= kOverdueFrom) {
    trace::note("held", cut.tick.number);
    hold(cut.tick.number);
    return false;
  }
  if (cut.tick.number > news_.begun) {
    news_.begun = cut.tick.number;
    cuts_in_vain_ = 0;
  }
  return true;
}

void Punctuality::hold(TickNumber tick) {
  const TickNumber until = log_.chain().top_position().tick +
                           std::min(kFewestCutsHeld + cuts_in_vain_ / 2, kMostCutsHeld);
  news_.hold = {tick, log_.settled(), std::max(until, news_.hold.value_or(Hold{}).until)};
  mesh_.announce();
}

std::vector<recording::Skip> ruling_in(const recording::Cut& cut, const Mesh& mesh,
                                       const Chain& chain) {
  const TickNumber top = cut.tick.number - 1;
  std::vector<TickNumber> held;
  for (const Peer& peer : mesh.peers()) {
    // A ruling ends a hold at once, so no later cut may count that.
    if (const std::optional<Hold>& hold = peer.news.engine.hold;
        hold && peer.responsive && peer.member.voter && top < hold->until &&
        chain.linked_from() <= hold->since + 1 && !has_ruling(chain, hold->since, top)) {
      held.push_back(hold->tick);
    }
  }
  if (held.size() < mesh.quorum()) {
    return {};
  }
  std::ranges::sort(held);
  const TickNumber first = held[mesh.quorum() - 1];
  const Chain::Link* link = chain.at(first);
  if (link == nullptr || link->cut->epoch != cut.epoch || !has_the_same_voters(mesh, first) ||
      is_known_as_begun(mesh, first)) {
    return {};
  }
  const std::vector<recording::Skip> recorded = chain.skips_up_to(top);
  std::vector<recording::Skip> ruling;
  for (TickNumber tick = first; tick <= top; ++tick) {
    const recording::Cut& overdue = *chain.at(tick)->cut;
    if (overdue.settings) {
      return {};
    }
    const Duration oldest = kOldestKept - (cut.tick.time - overdue.tick.time);
    if (const recording::Skip skip{tick, recording::overdue_stage(oldest), cut.engine_version};
        oldest < overdue.oldest_report && !contains(recorded, skip)) {
      ruling.push_back(skip);
    }
  }
  return ruling;
}

}  // namespace wam::cluster
