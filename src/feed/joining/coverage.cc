#include "feed/joining/coverage.h"

#include <algorithm>
#include <utility>

namespace wam::feed::joining {
namespace {

// Two centres do not tick in step, and their times are known only roughly.
constexpr Duration kLongestHandOver = 2 * engine::kTickLength;
// With its usual age on top, a report that comes later than this may be too old to fill in.
constexpr Duration kLatestFill = 500ms;
// A centre that stalls for longer, or stops, never reports some of the replies of that time.
constexpr Duration kLongestTick = 500ms;
constexpr Duration kCatchesUpAfter = 1s;
constexpr std::size_t kTicksKept = 400;  // More than wait in the joiner.
// A gap is fetched from a centre's last place, so this bounds what is fetched needlessly.
constexpr Duration kPlaceLasts = 1min;

}  // namespace

void Coverage::on_welcome(CentreIndex centre, const cluster::Welcome& welcome) {
  heard_[centre].next_branch = welcome.lineage.empty() ? 0 : welcome.lineage.back().id;
}

void Coverage::on_publication(CentreIndex centre, const engine::Publication& publication,
                              SteadyTime made) {
  Heard& heard = heard_[centre];
  const engine::TickNumber tick = publication.tick.number;
  if (std::exchange(heard.tick, tick) + 1 == tick) {
    heard.began[tick] = heard.made;
    heard.began.erase(tick - kTicksKept);
  } else {
    heard.began.clear();
  }
  heard.made = made;
  heard.branch = heard.next_branch;
  if (publication.verdict) {
    heard.fitness = publication.verdict->fitness;
  }
}

bool Coverage::follows(const Joined::Lead& lead, const Joined::Lead& last) const {
  if (lead.made - last.made > kLongestTick) {
    return false;
  }
  if (lead.centre == last.centre) {
    return lead.tick == last.tick + 1;
  }
  const auto& began = heard_[lead.centre].began;
  const auto own = began.find(lead.tick);
  return own != began.end() ? own->second - last.made <= engine::kTickLength
                            : lead.made - last.made <= kLongestHandOver;
}

// The ticks of a centre that sees nothing do not stand for those of one that does. Nor do those of
// one that sees less, while each catches up at its own pace.
bool Coverage::needs_the_other(const Joined::Lead& lead, SteadyTime now) const {
  using enum engine::Fitness;
  const engine::Fitness own = heard_[lead.centre].fitness.value_or(kFit);
  return heard_[other_than(lead.centre)].fitness.value_or(kUnfit) != kUnfit &&
         (own == kUnfit || (own != kFit && now - lead.made > kCatchesUpAfter));
}

std::vector<Place> Coverage::places_at(SteadyTime made) const {
  std::vector<Place> places;
  for (const std::uint8_t centre : {0, 1}) {
    const Heard& heard = heard_[centre];
    const auto since = static_cast<engine::TickNumber>(std::max<Duration>(heard.made - made, 0s) /
                                                       engine::kTickLength);
    if (heard.tick > since && made - heard.made < kPlaceLasts) {
      places.push_back({heard.branch, heard.tick - since, centre});
    }
  }
  return places;
}

std::optional<Coverage::Step> Coverage::add(const Joined& joined, SteadyTime now) {
  if (!joined.lead) {
    return std::nullopt;
  }
  const Joined::Lead& lead = *joined.lead;
  if (const auto last = std::exchange(last_, lead)) {
    is_in_a_hole_ |= !follows(lead, *last);
  }
  const Duration apart =
      needs_the_other(lead, now) ? lead.made - heard_[other_than(lead.centre)].made : 0s;
  if (std::chrono::abs(apart) > kLatestFill) {
    is_in_a_hole_ = true;
    return std::nullopt;
  }
  const Duration unheard = std::max<Duration>(apart, 0s);
  return Step{joined.publication.tick.time - unheard, std::exchange(is_in_a_hole_, false),
              places_at(lead.made)};
}

std::optional<SteadyTime> Coverage::reached() const {
  return last_ ? std::optional(last_->made) : std::nullopt;
}

}  // namespace wam::feed::joining
