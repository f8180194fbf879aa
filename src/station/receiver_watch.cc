#include "station/receiver_watch.h"

#include "radio/lost_lock.h"

namespace wam::station {
namespace {

constexpr std::size_t kPeriods = 10s / cluster::kAgentConditionPeriod;
constexpr std::size_t kPeriodsAtFirst = 2;  // A receiver is dialled, and its stamps are checked.

}  // namespace

void ReceiverWatch::count(std::span<const Reception> receptions) {
  for (const Reception& reception : receptions) {
    const Frame& frame = reception.frame;
    if (frame.is_mode_ac()) {
      ++now_.mode_ac;
    } else if (frame != kLostLock) {
      ++(frame.size == frame.bytes.size() ? now_.long_mode_s : now_.short_mode_s);
    }
  }
}

std::optional<cluster::AgentCondition> ReceiverWatch::look(const beast::Decoder::Counters& read,
                                                           bool is_connected, SteadyTime now) {
  using enum cluster::ReceiverState;
  now_.read = read;
  now_.at = now;
  earlier_.push_back(now_);
  if (earlier_.size() > kPeriods + 1) {
    earlier_.pop_front();
  }
  if (earlier_.size() <= kPeriodsAtFirst) {
    return std::nullopt;
  }
  const Totals& then = earlier_.front();
  const auto per_min = [&](std::uint64_t Totals::*kind) {
    return static_cast<std::uint32_t>(static_cast<double>(now_.*kind - then.*kind) * 60 /
                                      to_seconds(now - then.at));
  };
  cluster::AgentCondition condition{.mode_ac_per_min = per_min(&Totals::mode_ac),
                                    .short_mode_s_per_min = per_min(&Totals::short_mode_s),
                                    .long_mode_s_per_min = per_min(&Totals::long_mode_s)};
  // A receiver that has just dropped its connection, and is back in a moment, is not dead.
  const bool is_giving = read.receptions > earlier_[earlier_.size() - 2].read.receptions;
  if (!is_connected && !is_giving) {
    condition.receiver = kOutOfReach;
  } else if (read.has_garbage_over(2, then.read)) {
    condition.receiver = kGarbled;
  } else if (read.receptions == then.read.receptions) {
    condition.receiver = kMute;
  }
  return condition;
}

}  // namespace wam::station
