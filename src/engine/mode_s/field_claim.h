// One thing that a transponder says about itself, such as its squawk, as each kind of reply last
// stated it. A plain value that serial.h can encode.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <tuple>

#include "geo/time.h"

namespace wam::engine {

template <class Value, std::size_t kSources>
class FieldClaim {
 public:
  struct Statement {
    Value value{};
    WallTime since;  // From when its source has said this.
    WallTime heard;  // Zero if its source has said nothing.
  };

  void hear(std::size_t source, const Value& value, WallTime time) {
    Statement& statement = statements_[source];
    if (statement.heard.ns == 0 || statement.value != value) {
      statement.value = value;
      statement.since = time;
    }
    statement.heard = std::max(statement.heard, time);
  }

  // What to believe, or null if nothing has been heard for as long as it `lasts`. A change
  // overrules what was heard before it. Where sources go on disagreeing, `rank(value, source)`
  // decides.
  template <class Rank>
  [[nodiscard]] const Statement* best(WallTime now, Duration lasts, const Rank& rank) const {
    const auto merit = [&](std::size_t source) {
      return std::tuple(rank(statements_[source].value, source), statements_[source].heard);
    };
    std::size_t best = kSources;
    for (std::size_t source = 0; source < kSources; ++source) {
      if (now - statements_[source].heard < lasts && !is_overruled(statements_[source]) &&
          (best == kSources || merit(source) > merit(best))) {
        best = source;
      }
    }
    return best == kSources ? nullptr : &statements_[best];
  }

  // As best(), where the others may be misread: a change of theirs overrules `trusted` only once
  // they have kept it up for a whole contest, in which `trusted` was silent.
  [[nodiscard]] const Statement* best_trusting(std::size_t trusted, WallTime now,
                                               Duration lasts) const {
    const Statement& own = statements_[trusted];
    const bool outlasted = std::ranges::any_of(statements_, [&](const Statement& other) {
      return other.heard - std::max(other.since, own.heard) > kContestLasts;
    });
    return now - own.heard < lasts && !outlasted
               ? &own
               : best(now, lasts, [](const Value& /*value*/, std::size_t /*source*/) { return 0; });
  }

  // Whether this source differs from another that has spoken lately, and so should be heard again.
  [[nodiscard]] bool is_contested(std::size_t source, WallTime now,
                                  Duration lately = kContestLasts) const {
    const Statement& own = statements_[source];
    return own.heard.ns != 0 && now - own.heard > kAskedAgainAfter &&
           std::ranges::any_of(statements_, [&](const Statement& other) {
             return now - other.heard < lately && other.value != own.value;
           });
  }

  // Whether no source says anything but nought, as is usual for a flag.
  [[nodiscard]] bool is_blank() const {
    bool is_set = false;
#pragma GCC unroll 4
    for (const Statement& each : statements_) {
      is_set |= each.value != Value{};
    }
    return !is_set;
  }

  [[nodiscard]] const Statement& of(std::size_t source) const { return statements_[source]; }
  [[nodiscard]] WallTime last_heard() const {
    return std::ranges::max_element(statements_, {}, &Statement::heard)->heard;
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.statements_);
  }

 private:
  // A turn of the slowest radar. A source that is silent for longer has left the field.
  static constexpr Duration kContestLasts = 13s;
  static constexpr Duration kAskedAgainAfter = 1s;

  [[nodiscard]] bool is_overruled(const Statement& own) const {
    return std::ranges::any_of(statements_, [&](const Statement& other) {
      return other.value != own.value &&
             (other.since > own.heard || other.heard - own.heard > kContestLasts);
    });
  }

  std::array<Statement, kSources> statements_;
};

}  // namespace wam::engine
