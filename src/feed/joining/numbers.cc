#include "feed/joining/numbers.h"

#include <algorithm>
#include <utility>

#include "engine/publishing/ledger.h"
#include "feed/asterix/site.h"

namespace wam::feed::joining {
namespace {

// Half of an ASTERIX source's numbers, so that the other half is left for the next feed.
constexpr std::uint32_t kFewestReserved = asterix::kTrackNumbers / 2 - 1;
// Free numbers in reserve. Each restart makes them rest, so after one the margin begins small.
constexpr double kMargin = 256;
constexpr double kFirstMargin = 32;
constexpr double kMarginPerS = 20;     // `peak` begins six tracks in a second.
constexpr double kLargestRush = 1024;  // On top of that, while many begin at once.

std::uint32_t last_of_source(std::uint32_t number) { return number | (asterix::kTrackNumbers - 1); }

}  // namespace

Numbers::Numbers(Holdings<std::uint32_t> holdings, std::uint32_t reserved, std::uint32_t usable,
                 SteadyTime saved, SteadyTime now)
    : holdings_(std::move(holdings)), reserved_(reserved), usable_(usable), inherited_from_(saved) {
  for (const std::uint32_t number : holdings_.held) {
    state_of(number) = State::kHeld;
    holdings_.resting.erase(number);
  }
  for (const auto& [number, since] : holdings_.resting) {
    state_of(number) = State::kResting;
  }
  sweep(now);
  for (std::uint32_t number = 1; number <= reserved_; ++number) {
    if (state_of(number) == State::kFree) {
      release(number, now);
      inherited_.push_back(number);
    }
  }
}

Numbers::State& Numbers::state_of(std::uint32_t number) {
  states_.resize(std::max<std::size_t>(states_.size(), number + 1));
  return states_[number];
}

void Numbers::hold(std::uint32_t number) {
  if (std::exchange(state_of(number), State::kHeld) != State::kHeld) {
    holdings_.held.insert(number);
    holdings_.resting.erase(number);
  }
}

void Numbers::release(std::uint32_t number, SteadyTime now) {
  holdings_.release(number, now);
  State& state = state_of(number);
  state = state == State::kHeldButLapsed ? State::kRestingButLapsed : State::kResting;
}

void Numbers::sweep(SteadyTime now) {
  std::erase_if(holdings_.resting, [&](const auto& it) {
    const bool has_rested = now - it.second > engine::Ledger::kNumberRest;
    if (has_rested) {
      states_[it.first] = State::kFree;
    }
    return has_rested;
  });
  std::erase_if(inherited_, [&](std::uint32_t number) {
    State& state = states_[number];
    if (state == State::kResting && now - inherited_from_ > kLapsesAfter) {
      state = State::kRestingButLapsed;
    }
    return state != State::kResting;
  });
}

std::uint32_t Numbers::highest(State state, std::uint32_t up_to) const {
  const auto found = std::find(states_.rend() - up_to - 1, states_.rend() - 1, state);
  return static_cast<std::uint32_t>(states_.rend() - 1 - found);
}

std::uint32_t Numbers::lowest(State state, std::uint32_t up_to) const {
  const auto end = states_.begin() + up_to + 1;
  const auto found = std::find(states_.begin(), end, state);
  return found == end ? 0 : static_cast<std::uint32_t>(found - states_.begin());
}

std::uint32_t Numbers::choose(std::uint32_t own, bool may_keep_own) {
  ++demand_;
  states_.resize(std::max<std::size_t>(states_.size(), last_of_source(own) + 1));
  std::uint32_t number = from_reserve(own, may_keep_own);
  number = number != 0 ? number : beyond_reserve(own);
  number = number != 0 ? number : from_lapsed(own);
  const auto next = static_cast<std::uint32_t>(states_.size());
  number = number != 0 ? number : lowest(State::kFree, next - 1);
  return number != 0 ? number : next;
}

// Centres take the lowest free number, so the highest is least in their way.
std::uint32_t Numbers::from_reserve(std::uint32_t own, bool may_keep_own) const {
  if (may_keep_own && own <= usable_ && states_[own] == State::kFree) {
    return own;
  }
  const std::uint32_t last = std::min(usable_, last_of_source(own));
  const std::uint32_t number = highest(State::kFree, std::min(last, highest_foreseen(kMargin)));
  return number != 0 ? number : lowest(State::kFree, last);
}

// The disk will not tell the next feed of these. That one begins just above the reserve, so they
// come from the other end. If its disk fails too, it mostly gives each aircraft the same one.
std::uint32_t Numbers::beyond_reserve(std::uint32_t own) const {
  for (const std::uint32_t number : {own, last_of_source(own) - own % asterix::kTrackNumbers}) {
    if (states_[number] == State::kFree) {
      return number;
    }
  }
  return highest(State::kFree, last_of_source(own));
}

// If the centre has passed a number on, its last bearer will hardly come back.
std::uint32_t Numbers::from_lapsed(std::uint32_t own) const {
  if (states_[own] == State::kRestingButLapsed || states_[own] == State::kHeldButLapsed) {
    return own;
  }
  const std::uint32_t number = highest(State::kRestingButLapsed, last_of_source(own));
  return number != 0 ? number : highest(State::kHeldButLapsed, last_of_source(own));
}

std::uint32_t Numbers::highest_foreseen(double margin) const {
  return std::max(kFewestReserved, highest_own_ + static_cast<std::uint32_t>(margin));
}

std::uint32_t Numbers::wanted(double share_of_margin, SteadyTime now) const {
  const double grown = kFirstMargin + kMarginPerS * to_seconds(now - inherited_from_);
  const double margin = share_of_margin * (std::clamp(grown, kFirstMargin, kMargin) +
                                           std::min<double>(demand_, kLargestRush));
  std::uint32_t number = 0;
  for (int left = static_cast<int>(margin); left > 0;) {
    ++number;
    left -= number >= states_.size() || states_[number] == State::kFree ? 1 : 0;
  }
  return std::max(number, highest_foreseen(margin));
}

void Numbers::reserve(SteadyTime now) {
  reserved_ = wanted(1, now);
  demand_ = is_short(now) ? demand_ : 0;
  on_synced(usable_);
}

}  // namespace wam::feed::joining
