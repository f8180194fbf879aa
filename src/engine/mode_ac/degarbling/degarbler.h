// Finds an aircraft's replies in the pool of unexplained receptions.
//
// Where replies overlap, most receptions gain pulses and so go to other lanes, but their times stay
// true. Given where the aircraft is, each reception implies a send time, and those of one reply
// agree. A hypothesis carries the odds that it is such a reply, against the clutter around it.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/degarbling/agreement.h"
#include "engine/mode_ac/degarbling/gated_receptions.h"
#include "engine/mode_ac/grouping/plotting.h"

namespace wam::engine {

struct ReplyHypothesis {
  double odds = 0;
  NetworkTime sent;
  Ecef position = Ecef::Zero();
  std::optional<ExpectedCode> code;  // Empty if it is none of those expected.
  boost::container::static_vector<Pool::Place, kMostHearings> members;
  double first_odds = 0;  // As in Cues.

  struct Nearby {
    Pool::Place place;
    double worth_m = 0;  // As in Cue.
  };
  // The members, and then every other reception that may be of the reply, should the position be
  // off.
  boost::container::static_vector<Nearby, kMostCues> nearby;

  [[nodiscard]] std::span<const Pool::Place> places() const {
    return {members.data(), members.size()};
  }
};

[[nodiscard]] Group group_of(const ReplyHypothesis& reply, const Pool& pool);

// Nothing may be added to the pool or claimed while it lives.
class Degarbler {
 public:
  static constexpr std::size_t kMostPulses = 8;

  // Work is counted in units of about 5 ns, and stops when `budget` is spent.
  Degarbler(const Pool& pool, const Context& context, std::int64_t& budget)
      : pool_(pool), context_(context), budget_(budget), gated_(pool, context) {}

  // By rising time, and valid until the next call. They share no receptions.
  [[nodiscard]] std::span<const ReplyHypothesis> find(const SearchGate& gate,
                                                      const DetectionRates& rates);
  // The same for the answers to some pulses of one radar, within the gate's span. It tries those
  // that most stations bear out first, and stops once it has `wanted` sure replies.
  [[nodiscard]] std::span<const ReplyHypothesis> find_answers(const SearchGate& gate,
                                                              const DetectionRates& rates,
                                                              std::span<const Interrogation> pulses,
                                                              std::size_t wanted = kMostPulses);

  [[nodiscard]] const Pool& pool() const { return pool_; }
  [[nodiscard]] const Context& context() const { return context_; }
  [[nodiscard]] bool spent() const { return budget_ <= 0; }

 private:
  // When the replies that are sought were sent.
  struct Span {
    NetworkTime from;
    NetworkTime to;
    const Interrogation* interrogation = nullptr;  // If only the answer to it is sought.
  };

  [[nodiscard]] static Span span_of(const Interrogation& pulse, const SearchGate& gate);
  [[nodiscard]] bool aim(const SearchGate& gate, const DetectionRates& rates);
  void list(const Span& span, std::vector<Gated>& clustered);
  void search(const Span& span, std::vector<Gated>& clustered, const SearchGate& gate);
  void examine(std::span<const Gated> gated, const Reading& reading, const Span& span,
               const SearchGate& gate);
  void add_nearby(ReplyHypothesis& reply, const SearchGate& gate);

  const Pool& pool_;
  const Context& context_;
  std::int64_t& budget_;
  GatedReceptions gated_;
  std::array<std::vector<Gated>, kMostPulses> clustered_;  // By pulse.
  GatedReceptions::Readings readings_;  // Of the span that is being searched. Empty until needed.
  std::vector<ReplyHypothesis> replies_;
};

}  // namespace wam::engine
