#include "engine/mode_ac/degarbling/free_receptions.h"

#include <algorithm>
#include <utility>

#include "engine/mode_ac/interrogations/pulse_train.h"

namespace wam::engine {

void FreeReceptions::cover(NetworkTime from, NetworkTime to, std::span<const NetworkTime> skipped) {
  constexpr Duration kLongest = 2s;  // Its nanoseconds fit the times.
  constexpr std::size_t kMostEars = UINT16_MAX / 2;

  to = std::clamp(to, from, from + kLongest);
  if (from >= from_ && to <= to_ && to_ - from_ < 2 * (to - from) &&
      skipped.data() == skipped_.data() && ears_.size() < kMostEars) {
    return;
  }
  for (const Ear& one : ears_) {
    slots_[one.station] = 0;
  }
  ears_.clear();
  index_.clear();
  used_ = 0;
  from_ = from;
  to_ = to;
  skipped_ = skipped;
}

const FreeReceptions::Ear& FreeReceptions::add(StationIndex station) {
  constexpr std::size_t kLeastRoom = 4096;

  Ear& added = ears_.emplace_back(
      Ear{!context_.clocks().refuses(station), station, context_.clocks().island_of(station)});
  slots_[station] = static_cast<std::uint16_t>(ears_.size());
  const std::span<const Pool::Entry> entries = pool_.at(station);
  if (!added.usable || entries.empty() || entries.back().time < from_) {
    return added;
  }
  std::uint32_t row = pool_.first_from(station, from_);
  if (const std::size_t most = used_ + (entries.size() - row) + kPadding; most > rows_.size()) {
    const std::size_t room = std::max(2 * most, kLeastRoom);
    times_ns_.resize(room, boost::container::default_init);
    codes_.resize(room, boost::container::default_init);
    rows_.resize(room, boost::container::default_init);
  }
  std::uint32_t next = used_;
  const auto copy_until = [&, epoch = from_, times_ns = times_ns_.data(), codes = codes_.data(),
                           rows = rows_.data()](NetworkTime until) {
    for (; row < entries.size() && entries[row].time < until; ++row) {
      const Pool::Entry entry = entries[row];
      times_ns[next] = static_cast<std::int32_t>((entry.time - epoch).count());
      codes[next] = entry.code();
      rows[next] = static_cast<std::uint16_t>(row);
      next += static_cast<std::uint32_t>(!entry.claimed());
    }
  };
  for (auto heard = std::ranges::lower_bound(skipped_, from_ - kBurstReach);
       heard != skipped_.end() && *heard - kBurstReach < to_; ++heard) {
    copy_until(*heard - kBurstReach);
    while (row < entries.size() && entries[row].time < *heard + kBurstReach) {
      ++row;
    }
  }
  copy_until(to_);
  if (next > used_) {
    times_ns_[next] = INT32_MAX;
    std::fill_n(&codes_[next], kPadding, 0);
    added.list = index_.add(times_ns(), std::exchange(used_, next + 1), next);
  }
  return added;
}

}  // namespace wam::engine
