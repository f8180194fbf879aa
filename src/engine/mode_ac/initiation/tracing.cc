#include "engine/mode_ac/initiation/tracing.h"

#include <Eigen/LU>
#include <algorithm>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// A Mode S transponder squitters every second, so by then it would have shown itself.
constexpr Duration kShortestTrace = 1500ms;

// The figures from here on are from journal/garbled-replies.md. Evidence is the natural logarithm
// of the odds, and the passes are besides the seed's.
constexpr double kFewestPasses = 2;
constexpr double kLeastEvidence = 16;
constexpr double kMostTries = 20;
// Where the aircraft is placed no better than this, some neighbour is too likely to fit.
constexpr double kVaguestM = 120;
constexpr double kLeastPassOdds = 1;
constexpr double kSurePassOdds = 1000;

class Tracer {
 public:
  Tracer(NetworkTime seed, Salvage& salvage) : seed_(seed), salvage_(salvage) {}

  // Depth first: a pass that leads nowhere is given up for the next.
  std::optional<Trail> follow(const Trail& trail, int passes, double evidence) {
    if (passes >= kFewestPasses && evidence > kLeastEvidence &&
        seed_ - trail.oldest() > kShortestTrace) {
      return trail;
    }
    for (NetworkTime to = trail.oldest() - kBeamPass / 2; may_go_to(to) && tries_ < kMostTries;
         to = to - kBeamPass) {
      const Quest quest = trail.quest(to - kBeamPass, to);
      if (quest.covariance_m2.topLeftCorner<2, 2>().determinant() >
          maths::square(maths::square(kVaguestM))) {
        break;
      }
      if (const Finding* best = best_finding(quest, trail, kLeastPassOdds)) {
        Trail longer = trail;
        longer.add(*best, salvage_.pool());
        ++tries_;
        if (auto found = follow(longer, passes + 1, evidence + maths::log(best->odds))) {
          return found;
        }
      }
    }
    return std::nullopt;
  }

  // Goes on to the oldest pass in the pool, with no second thoughts.
  void lengthen(Trail& trail) {
    for (NetworkTime to = trail.oldest() - kBeamPass / 2; may_go_to(to); to = to - 2 * kBeamPass) {
      if (const Finding* best =
              best_finding(trail.quest(to - 2 * kBeamPass, to), trail, kSurePassOdds)) {
        trail.add(*best, salvage_.pool());
      }
    }
  }

 private:
  [[nodiscard]] bool may_go_to(NetworkTime time) const {
    return seed_ - time < Pool::kMemory && !salvage_.spent();
  }

  const Finding* best_finding(Quest quest, const Trail& trail, double least_odds) {
    quest.least_odds = least_odds;
    const std::span<const Finding> findings = salvage_.find(quest, trail.ears());
    return findings.empty() ? nullptr : &*std::ranges::max_element(findings, {}, &Finding::odds);
  }

  NetworkTime seed_;
  Salvage& salvage_;
  int tries_ = 0;
};

}  // namespace

std::optional<Trail> trace_back(const Plot& seed, const Company& company, Salvage& salvage) {
  const Trail start(seed, company, salvage.context());
  Tracer tracer(start.oldest(), salvage);
  std::optional<Trail> trail = tracer.follow(start, 0, 0);
  if (trail) {
    tracer.lengthen(*trail);
  }
  return trail;
}

}  // namespace wam::engine
