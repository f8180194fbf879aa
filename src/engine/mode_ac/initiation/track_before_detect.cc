#include "engine/mode_ac/initiation/track_before_detect.h"

#include <Eigen/LU>
#include <algorithm>

#include "geo/maths.h"

namespace wam::engine {
namespace {

// A Mode S transponder squitters every second, so by then it would have shown itself.
constexpr Duration kShortestTrace = 1500ms;

// A flight need only be worth following, since its track's score decides. Evidence is the natural
// logarithm of the odds, and the passes are besides the seed's.
constexpr double kFewestPasses = 1;
constexpr double kLeastEvidence = 8;
constexpr double kMostTries = 20;
// Where the aircraft is placed no better than this, some neighbour is too likely to fit.
constexpr double kVaguestM = 120;
constexpr double kLeastPassOdds = 1;
constexpr double kSurePassOdds = 1000;

class Tracer {
 public:
  Tracer(NetworkTime seed, Degarbler& degarbler) : seed_(seed), degarbler_(degarbler) {}

  // Depth first: a pass that leads nowhere is given up for the next.
  std::optional<FlightFit> follow(const FlightFit& flight, int passes, double evidence) {
    if (passes >= kFewestPasses && evidence > kLeastEvidence &&
        seed_ - flight.oldest() > kShortestTrace) {
      return flight;
    }
    for (NetworkTime to = flight.oldest() - kBeamPass / 2; may_go_to(to) && tries_ < kMostTries;
         to = to - kBeamPass) {
      const SearchGate gate = flight.gate(to - kBeamPass, to);
      if (gate.covariance_m2.topLeftCorner<2, 2>().determinant() >
          maths::square(maths::square(kVaguestM))) {
        break;
      }
      if (const ReplyHypothesis* best = best_reply(gate, flight, kLeastPassOdds)) {
        FlightFit longer = flight;
        longer.add(*best, degarbler_.pool());
        ++tries_;
        if (auto found = follow(longer, passes + 1, evidence + maths::log(best->odds))) {
          return found;
        }
      }
    }
    return std::nullopt;
  }

  // Goes on to the oldest pass in the pool, with no second thoughts.
  void lengthen(FlightFit& flight) {
    for (NetworkTime to = flight.oldest() - kBeamPass / 2; may_go_to(to); to = to - 2 * kBeamPass) {
      if (const ReplyHypothesis* best =
              best_reply(flight.gate(to - 2 * kBeamPass, to), flight, kSurePassOdds)) {
        flight.add(*best, degarbler_.pool());
      }
    }
  }

 private:
  [[nodiscard]] bool may_go_to(NetworkTime time) const {
    return seed_ - time < Pool::kMemory && !degarbler_.spent();
  }

  const ReplyHypothesis* best_reply(SearchGate gate, const FlightFit& flight, double least_odds) {
    gate.least_odds = least_odds;
    const std::span<const ReplyHypothesis> replies = degarbler_.find(gate, flight.rates());
    return replies.empty() ? nullptr
                           : &*std::ranges::max_element(replies, {}, &ReplyHypothesis::odds);
  }

  NetworkTime seed_;
  Degarbler& degarbler_;
  int tries_ = 0;
};

}  // namespace

std::optional<FlightFit> trace_back(const Plot& seed, const LocalTraffic& traffic,
                                    Degarbler& degarbler) {
  const FlightFit start(seed, traffic, degarbler.context());
  Tracer tracer(start.oldest(), degarbler);
  std::optional<FlightFit> flight = tracer.follow(start, 0, 0);
  if (flight) {
    tracer.lengthen(*flight);
  }
  return flight;
}

}  // namespace wam::engine
