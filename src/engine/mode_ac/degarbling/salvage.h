// Finds an aircraft's replies in the pool of unexplained receptions.
//
// Where replies overlap, most receptions gain pulses and so go to other lanes, but their times stay
// true. Given where the aircraft is, each reception implies a send time, and those of one reply
// agree. A finding carries the odds that it is such a reply, against the clutter around it.
#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/degarbling/agreement.h"
#include "engine/mode_ac/degarbling/clues.h"
#include "engine/mode_ac/grouping/plotting.h"

namespace wam::engine {

struct Finding {
  double odds = 0;
  NetworkTime sent;
  Ecef position = Ecef::Zero();
  std::optional<ExpectedCode> code;  // Empty if it is none of those expected.
  boost::container::static_vector<Pool::Place, kMostHearings> members;
  // Those and every other reception that may be of the reply, should the position be off.
  Cues cues;
  boost::container::static_vector<Pool::Place, kMostCues> cue_places;

  [[nodiscard]] std::span<const Pool::Place> places() const {
    return {members.data(), members.size()};
  }
};

[[nodiscard]] Group group_of(const Finding& finding, const Pool& pool);

// Lives for one tick.
class Salvage {
 public:
  // Work is counted in units of about 5 ns, and stops when `budget` is spent.
  Salvage(const Pool& pool, const Context& context, std::int64_t& budget)
      : pool_(pool), context_(context), budget_(budget), clues_(pool, context) {}

  // By rising time, and valid until the next call. They share no receptions.
  [[nodiscard]] std::span<const Finding> find(const Quest& quest, const Ears& ears);

  [[nodiscard]] const Pool& pool() const { return pool_; }
  [[nodiscard]] const Context& context() const { return context_; }
  [[nodiscard]] bool spent() const { return budget_ <= 0; }

 private:
  void examine(std::span<const Clue> clues, const Reading& reading, const Quest& quest);
  void add_cues(Finding& finding, const Quest& quest);

  const Pool& pool_;
  const Context& context_;
  std::int64_t& budget_;
  Clues clues_;
  std::vector<Finding> findings_;
};

}  // namespace wam::engine
