#include "engine/mode_ac/degarbling/claims.h"

#include <algorithm>
#include <deque>
#include <queue>

#include "engine/mode_ac/tracking/association.h"

namespace wam::engine {
namespace {

// The bound on one tick's work, in Salvage's units. A corridor of 400 uses a tenth, on average.
constexpr std::int64_t kBudget = 3'000'000;

// A track that lacks a plot looks back this often. The last look of a second ends with its slot.
constexpr Duration kBetweenLooks = 250ms;
// One that looks at every tick looks back only for a link that is later than this.
constexpr double kLateLinkS = 0.1;

class Auction {
 public:
  Auction(Pool& pool, const Context& context)
      : pool_(pool), context_(context), salvage_(pool, context, budget_) {}

  void look(ModeAcTrack& track, WallTime from, WallTime to) {
    for (const Finding& finding : salvage_.find(track.quest(from, to, context_), track.ears())) {
      order_.emplace(finding.odds, bids_.size());
      bids_.emplace_back(&track, finding);
    }
  }

  std::vector<Claim> settle() {
    std::vector<Claim> claims;
    while (!order_.empty()) {
      const auto& [track, finding] = bids_[order_.top().second];
      order_.pop();
      const WallTime sent = context_.to_utc(finding.sent);
      if (std::ranges::any_of(finding.members,
                              [&](Pool::Place at) { return pool_[at].claimed(); })) {
        look(*track, sent - kDeadTime / 10, sent + kDeadTime / 10);
        continue;
      }
      if (auto reply = plot_of(finding, pool_, track->height(sent, context_), context_)) {
        claims.push_back({track, std::move(*reply)});
      }
      pool_.claim(finding.places());
    }
    std::ranges::stable_sort(claims, {}, [](const Claim& claim) { return claim.reply.plot.time; });
    return claims;
  }

 private:
  Pool& pool_;
  const Context& context_;
  std::int64_t budget_ = kBudget;
  Salvage salvage_;
  std::deque<std::pair<ModeAcTrack*, Finding>> bids_;
  std::priority_queue<std::pair<double, std::size_t>> order_;  // Odds, and places in `bids_`.
};

// From when a track that lacks a plot should look again, for what has come since it last did.
WallTime look_back_to(const ModeAcTrack& track, bool eager, WallTime to, const Pool& pool,
                      const Context& context) {
  if (track.hungry_from() >= to) {
    return to;
  }
  NetworkTime oldest = context.to_network(to);
  for (const Ears::Ear& ear : track.ears().all()) {
    if (const std::optional<StationIndex> station = context.sites().index_of(ear.station)) {
      oldest = std::min(oldest, pool.oldest_news(*station).value_or(oldest));
    }
  }
  // A reply is sent before it is heard, and the last look ended within a tick of its news.
  const WallTime first = context.to_utc(oldest) - kTickLength;
  const bool seen = eager && to_seconds(to - first - kBetweenLooks) < kLateLinkS;
  return seen ? to : std::max(first, track.hungry_from());
}

}  // namespace

std::vector<Claim> claim_replies(std::span<ModeAcTrack> targets, std::span<ModeAcTrack> candidates,
                                 WallTime from, WallTime to, Pool& pool, const Context& context) {
  const bool looks_back = Duration{from.ns} / kBetweenLooks != Duration{to.ns} / kBetweenLooks;
  const WallTime oldest = context.tick().time - kOldestReport;
  Auction auction(pool, context);
  for (const std::span<ModeAcTrack> tracks : {targets, candidates}) {
    for (ModeAcTrack& track : tracks) {
      // A candidate that shadows a Mode S aircraft will never be a target, and is in no hurry.
      const bool eager = track.id() == 0 ? !track.standing().shadowed() : track.starved(to);
      if (!(looks_back || eager) || track.dropped() || to - track.time() > kLongestCoast) {
        continue;
      }
      const WallTime wanted = std::min(
          eager ? from : to, looks_back ? look_back_to(track, eager, to, pool, context) : to);
      if (const WallTime first = std::max({wanted, oldest, track.time() + kDeadTime}); first < to) {
        auction.look(track, first, to);
      }
    }
  }
  if (looks_back) {
    pool.mark_read();
  }
  return auction.settle();
}

}  // namespace wam::engine
