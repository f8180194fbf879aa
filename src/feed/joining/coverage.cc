#include "feed/joining/coverage.h"

#include <algorithm>
#include <utility>

namespace wam::feed::joining {
namespace {

// Two centres do not tick in step, and their times are known only roughly.
constexpr Duration kLongestHandOver = 2 * engine::kTickLength;
// With its usual age on top, a report that comes later than this may be too old to fill in.
constexpr Duration kLatestFill = 500ms;

}  // namespace

void Coverage::on_publication(CentreIndex centre, const engine::Publication& publication,
                              SteadyTime made) {
  heard_[centre].made = made;
  if (publication.verdict) {
    heard_[centre].is_fit = publication.verdict->fitness != engine::Fitness::kUnfit;
  }
}

std::optional<Coverage::Step> Coverage::add(const Joined& joined) {
  if (!joined.lead) {
    return std::nullopt;
  }
  const Joined::Lead& lead = *joined.lead;
  if (const auto last = std::exchange(last_, lead)) {
    is_in_a_hole_ |= lead.centre == last->centre ? lead.tick != last->tick + 1
                                                 : lead.made - last->made > kLongestHandOver;
  }
  // The ticks of a centre that sees nothing do not stand for those of one that does.
  const Heard& other = heard_[other_than(lead.centre)];
  const Duration unheard = heard_[lead.centre].is_fit == false && other.is_fit == true
                               ? std::max<Duration>(lead.made - other.made, 0s)
                               : 0s;
  if (unheard > kLatestFill) {
    is_in_a_hole_ = true;
    return std::nullopt;
  }
  return Step{joined.publication.tick.time - unheard, std::exchange(is_in_a_hole_, false)};
}

std::optional<SteadyTime> Coverage::reached() const {
  return last_ ? std::optional(last_->made) : std::nullopt;
}

}  // namespace wam::feed::joining
