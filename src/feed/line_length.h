// The round trip of a line to a publisher, which may lead through a tunnel that TCP does not see.
// A consumer sends only once, so there is one true sample. It is corrected by as much as later
// conditions come sooner: the first may have met a pause, or the link may have recovered.
#pragma once

#include <algorithm>
#include <optional>

#include "geo/time.h"

namespace wam::feed {

class LineLength {
 public:
  static constexpr Duration kLongestRoundTrip = 5s;

  // `guess` serves until the first condition.
  explicit LineLength(Duration guess = {}) : round_trip_(std::min(guess, kLongestRoundTrip)) {}

  // It says that it left at `sent`, and it came so long after the subscription was sent.
  void on_condition(WallTime sent, Duration since_asked) {
    if (!first_) {
      first_ = {sent, since_asked};
      round_trip_ = kLongestRoundTrip;
    }
    const Duration gained = (sent - first_->sent) - (since_asked - first_->took);
    round_trip_ =
        std::min(round_trip_, first_->took - 2 * std::clamp(gained, Duration{}, first_->took / 2));
  }

  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  // A `wait` that suits a short link. TCP holds all up for a round trip or two when it loses a
  // packet or probes the link.
  [[nodiscard]] Duration stretch(Duration wait) const { return std::max(wait, 2 * round_trip_); }

 private:
  struct First {
    WallTime sent;
    Duration took{};
  };

  std::optional<First> first_;
  Duration round_trip_;
};

}  // namespace wam::feed
