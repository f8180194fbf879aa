// A joined feed's track numbers. There is always one to give, and it is of the same ASTERIX source
// as the centre's own for as long as that source has any.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "geo/time.h"

namespace wam::feed::joining {

// Gives each key to one track at a time, and rests it afterwards.
template <class Key>
struct Holdings {
  std::set<Key> held;
  std::map<Key, SteadyTime> resting;

  [[nodiscard]] bool is_free(const Key& key) const {
    return !held.contains(key) && !resting.contains(key);
  }
  void release(const Key& key, SteadyTime now) {
    held.erase(key);
    resting[key] = now;
  }
};

class Numbers {
 public:
  // A number has lapsed once it is not known to have been shown for so long: its rest, and the time
  // between two saves. It is given before it is free only if its source has no other.
  static constexpr Duration kLapsesAfter = 62s;

  // A feed before, whose last saved tick was at `saved`, may have given any that it had `reserved`.
  // So those rest.
  Numbers(Holdings<std::uint32_t> holdings, std::uint32_t reserved, std::uint32_t usable,
          SteadyTime saved, SteadyTime now);

  void note(std::uint32_t own) { highest_own_ = std::max(highest_own_, own); }  // A centre's.
  // For a new track that its centre numbers `own`. The result may be a lapsed one that is held.
  [[nodiscard]] std::uint32_t choose(std::uint32_t own, bool may_keep_own);
  void hold(std::uint32_t number);  // Whenever it is shown.
  void lapse(std::uint32_t number) { state_of(number) = State::kHeldButLapsed; }
  void release(std::uint32_t number, SteadyTime now);
  void sweep(SteadyTime now);

  // Call it before each save. Numbers that it adds are preferred only after on_synced().
  void reserve(SteadyTime now);
  void give_up_reserve() { reserved_ = usable_ = 0; }
  void on_synced(std::uint32_t reserved) { usable_ = std::min(reserved, reserved_); }
  [[nodiscard]] bool is_short(SteadyTime now) const { return usable_ < wanted(0.5, now); }

  [[nodiscard]] const Holdings<std::uint32_t>& holdings() const { return holdings_; }
  [[nodiscard]] std::uint32_t reserved() const { return reserved_; }
  [[nodiscard]] std::uint32_t usable() const { return usable_; }

 private:
  enum class State : std::uint8_t { kFree, kHeld, kHeldButLapsed, kResting, kRestingButLapsed };

  [[nodiscard]] State& state_of(std::uint32_t number);
  // Both give 0 if there is none.
  [[nodiscard]] std::uint32_t highest(State state, std::uint32_t up_to) const;
  [[nodiscard]] std::uint32_t lowest(State state, std::uint32_t up_to) const;
  [[nodiscard]] std::uint32_t from_reserve(std::uint32_t own, bool may_keep_own) const;
  [[nodiscard]] std::uint32_t beyond_reserve(std::uint32_t own) const;
  [[nodiscard]] std::uint32_t from_lapsed(std::uint32_t own) const;
  [[nodiscard]] std::uint32_t highest_foreseen(double margin) const;
  [[nodiscard]] std::uint32_t wanted(double share_of_margin, SteadyTime now) const;

  Holdings<std::uint32_t> holdings_;
  std::vector<State> states_{State::kHeld};  // By number, of which 0 is none. The rest are free.
  std::uint32_t reserved_;
  std::uint32_t usable_;
  SteadyTime inherited_from_;
  std::vector<std::uint32_t> inherited_;  // The reserve of the feed before, until it lapses.
  std::uint32_t highest_own_ = 0;
  std::uint32_t demand_ = 0;  // Since a save last found enough in reserve.
};

}  // namespace wam::feed::joining
