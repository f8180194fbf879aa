#include "cluster/publish/punctuality.h"

#include <algorithm>

#include "base/contains.h"
#include "base/trace.h"
#include "recording/overdue.h"

namespace wam::cluster {
namespace {

// The rest of the 1.5 s is for the publisher's step, its second, and the way to the consumer.
constexpr Duration kOverdueFrom = 1250ms;
// Starved nodes can take far longer over those.
constexpr Duration kMostSlowness = 400ms;
constexpr Duration kCutsComeWithin = 150ms;  // The longest tick, and its settling.
// A publisher that has begun a tick which is ruled on must start again from the checkpoint. So the
// others second it, unless the tick has waited this long.
constexpr Duration kLongWait = 900ms;
// One that is further behind would be no second for the ruled tick.
constexpr TickNumber kMostTicksHeldAhead = 8;
// Until then the cut's own limit on age suffices, and late links are not shut out.
constexpr Duration kLeastWait = 350ms;
// Between distant sites a ruling would else make the next ticks overdue, and so on for ever.
constexpr int kRoundTripsOfARuledTick = 7;
// At the ruling's time. Reports that are kept must last until it is settled, and a few ticks more.
constexpr Duration kOldestKept = 1s;

constexpr Duration kOthersAreHeardWithin = 500ms;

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

bool is_beyond_recall(const Mesh& mesh, const engine::Tick& tick, WallTime now) {
  bool is_begun = false;
  std::size_t may_hold = 0;
  for (const Peer& peer : mesh.peers()) {
    if (peer.responsive && peer.news.ever_published >= tick.number) {
      return true;
    }
    const bool has_begun = peer.news.engine.begun >= tick.number;
    is_begun |= peer.responsive && has_begun;
    may_hold += peer.alive && peer.member.voter && !has_begun ? 1 : 0;
  }
  return is_begun && (now - tick.time < kLongWait || may_hold < mesh.quorum());
}

// How slowly the nodes answer each other shows in the wait for a cut.
Duration slowness_of(const Mesh& mesh, const Chain::Link* newest, WallTime now) {
  const auto is_starved = [](const Heartbeat& news) { return news.load.may_be_starved; };
  return newest != nullptr && mesh.cannot_bypass(is_starved)
             ? std::clamp<Duration>(now - newest->cut->tick.time - kCutsComeWithin, 0s,
                                    kMostSlowness)
             : 0s;
}

bool has_the_same_voters(const Mesh& mesh, TickNumber tick) {
  return mesh.settings().since.tick + kTicksOfDoubt < tick;
}

}  // namespace

// A cut that has waited long for this node sets its tick time back, until it has heard the others.
void Punctuality::follow_time() {
  const Chain::Link* top = log_.chain().top();
  const TickNumber rising_since = top != nullptr ? top->cut->rising_since : 0;
  sound_.fell_at = sound_.fell_at.value_or(mesh_.now());
  if (tick_time() - log_.tick_time() < kLeastWait || rising_since != sound_.rising_since ||
      mesh_.now() - *sound_.fell_at > kOthersAreHeardWithin) {
    sound_ = {log_.tick_time(), mesh_.now(), rising_since};
  }
}

WallTime Punctuality::tick_time() const {
  return std::max(log_.tick_time(), sound_.time + (mesh_.now() - sound_.at));
}

void Punctuality::review() {
  follow_time();
  const TickNumber settled = log_.settled();
  const TickNumber top = log_.chain().top_position().tick;
  if (settled > 0) {
    earlier_holds_until_ = std::min(earlier_holds_until_, top + kMostCutsHeld);
  }
  if (!holds_from_ && mesh_.mine().feed.live) {
    holds_from_ = top + kTicksOfDoubt;
  }
  std::optional<Hold>& held = news_.hold;
  if (!held) {
    join_a_long_hold();
  }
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

// By the time that this publisher had the tick's input, it would be overdue here too.
void Punctuality::join_a_long_hold() {
  for (const Peer& peer : mesh_.peers()) {
    const std::optional<Hold>& theirs = peer.news.engine.hold;
    const Chain::Link* link = peer.responsive && theirs ? log_.chain().at(theirs->tick) : nullptr;
    if (link != nullptr &&
        theirs->tick <= std::min(log_.settled(), news_.begun + kMostTicksHeldAhead) &&
        tick_time() - link->cut->tick.time >= kLongWait &&
        !has_ruling(log_.chain(), theirs->since, log_.chain().top_position().tick) &&
        is_worth_holding(*link->cut)) {
      hold(theirs->tick);
      return;
    }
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
  return holds_from_ && tick > std::max(*holds_from_, news_.begun) && may_be_ruled_on(cut) &&
         has_the_same_voters(mesh_, tick) && !is_beyond_recall(mesh_, cut.tick, tick_time());
}

bool Punctuality::holds(const recording::Cut& cut) const {
  return (news_.hold && cut.tick.number >= news_.hold->tick) ||
         has_ruling(log_.chain(), log_.settled(), log_.chain().top_position().tick) ||
         (log_.settled() < earlier_holds_until_ && may_be_ruled_on(cut));
}

bool Punctuality::begin(const recording::Cut& cut,
                        const std::function<std::optional<WallTime>()>& oldest_report) {
  const WallTime now = tick_time() + mesh_.round_trip();
  if (now - cut.tick.time >= kLeastWait + kRoundTripsOfARuledTick * mesh_.round_trip() &&
      !news_.hold && is_worth_holding(cut) &&
      now - oldest_report().value_or(now) >=
          kOverdueFrom - slowness_of(mesh_, log_.chain().at(log_.settled()), now)) {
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
      is_beyond_recall(mesh, link->cut->tick, cut.tick.time)) {
    return {};
  }
  const std::vector<recording::Skip> recorded = chain.skips_up_to(top);
  const Duration slowness = slowness_of(mesh, chain.top(), cut.tick.time);
  std::vector<recording::Skip> ruling;
  for (TickNumber tick = first; tick <= top; ++tick) {
    const recording::Cut& overdue = *chain.at(tick)->cut;
    if (overdue.settings) {
      return {};
    }
    const Duration oldest = kOldestKept - slowness - (cut.tick.time - overdue.tick.time);
    if (const recording::Skip skip{tick, recording::overdue_stage(oldest), cut.engine_version};
        oldest < overdue.oldest_report && !contains(recorded, skip)) {
      ruling.push_back(skip);
    }
  }
  return ruling;
}

}  // namespace wam::cluster
