#include "engine/calibration/mode_c_sampler.h"

#include <algorithm>
#include <utility>

#include "engine/cadence.h"
#include "engine/calibration/fit/network_fit.h"
#include "engine/solving/solver.h"

namespace wam::engine {
namespace {

// A Mode S aircraft sends its altitude several times in this, and is the better witness.
constexpr Duration kModeSServesFor = 4s;
constexpr std::size_t kMostWaitingPerStation = 16;

// A radar asks for the two codes in turn, at most so far apart.
constexpr Duration kLongestBetweenModes = 25ms;
constexpr Duration kLongestPass = 200ms;
constexpr Duration kSlowestRadar = 16s;
constexpr std::uint8_t kPassesOfASquawk = 3;
// Two stations' noise, twice over. That tells apart aircraft whose replies do not merge.
constexpr Duration kSamePlace = 250ns;
constexpr std::size_t kFewestCompared = 3;

// Above any address. Aircraft on one squawk pass for one, which only makes them count for less.
constexpr Address kOfASquawk = 1 << 24;

// As faint echoes are.
constexpr double kHarmlessM = 30;

using Reply = std::span<const ReplySample>;

Code code_of(Reply reply) { return static_cast<Code>(reply.front().frame_key); }

bool are_from_one_place(Reply one, Reply other) {
  if (std::chrono::abs(one.front().roughly - other.front().roughly) > kLongestBetweenModes) {
    return false;
  }
  std::vector<Duration> shifts;
  for (const ReplySample& own : one) {
    if (const auto same = std::ranges::find(other, own.station, &ReplySample::station);
        same != other.end()) {
      shifts.push_back(same->roughly - own.roughly);
    }
  }
  return shifts.size() >= kFewestCompared &&
         std::ranges::max(shifts) - std::ranges::min(shifts) < kSamePlace;
}

// Empty unless the place of `reply` has sent just one other code. A wingman's replies add more.
std::optional<Code> other_code_of(Reply reply, std::span<const Reply> all) {
  std::optional<Code> second;
  for (const Reply other : all) {
    if (const Code code = code_of(other); code != code_of(reply) && code != second &&
                                          are_from_one_place(reply, other) &&
                                          std::exchange(second, code)) {
      return std::nullopt;
    }
  }
  return second;
}

}  // namespace

bool ModeCSampler::is_needed(NetworkTime now) const {
  return mode_s_at_ && std::chrono::abs(now - *mode_s_at_) > kModeSServesFor;
}

void ModeCSampler::hear(const Reception& reception, const ClockTable& table, NetworkTime now) {
  if (mode_s_at_ && !is_needed(now)) {
    return;
  }
  const std::optional<StationIndex> station = table.sites().index_of(reception.station);
  if (!station || table.refuses(*station) ||
      waiting_.size() >= kMostWaitingPerStation * table.sites().size()) {
    return;
  }
  mode_s_at_ = mode_s_at_.value_or(now);
  const std::span<const Duration> late = table.mode_ac_late();
  const StationTime arrival = reception.arrival - (late.empty() ? 0ns : late[*station]);
  if (const std::optional<NetworkTime> roughly = table.rough_time(*station, arrival);
      roughly && is_needed(now) && std::chrono::abs(now - *roughly) < kOldestReport) {
    waiting_.push_back({.frame_key = mode_ac_code(reception.frame),
                        .roughly = *roughly,
                        .station = reception.station,
                        .arrival = arrival,
                        .signal_centi_dbfs = reception.signal_centi_dbfs,
                        .kind = SignalKind::kModeAc});
  }
}

void ModeCSampler::yield_to(std::span<const ReplySample> samples, NetworkTime now) {
  bool can_test = false;
  each_reply(samples, kReplySpreadOverIslands,
             [&](Reply reply) { can_test = can_test || reply.size() >= kFewestArrivals; });
  if (can_test) {
    mode_s_at_ = now;
    waiting_.clear();
    trust_ = trust_ == Trust::kUnused ? Trust::kEnded : std::max(trust_, Trust::kEnding);
  }
}

// The fit knows no second make of receiver, and would move sound stations to explain one. A
// beacon's move may stand while only Mode A/C rests on it, since one fault is likelier than
// several.
void ModeCSampler::check_trust(const NetworkFit& fit, Records& records, WallTime now) {
  if (trust_ == Trust::kUnused || trust_ == Trust::kEnded) {
    return;
  }
  const bool is_ending = trust_ == Trust::kEnding;
  const bool may_be_mistaken = fit.has_adopted([&](const AdoptedFault& adopted) {
    return !adopted.fault.is_of_an_aircraft() && adopted.size_m() > kHarmlessM &&
           (is_ending || adopted.fault.is_of_a_station());
  });
  if (may_be_mistaken) {
    for (StationRecord& station : records.stations) {
      station.steady_since = station.unsettled_at = now;
    }
  }
  trust_ = is_ending || may_be_mistaken ? Trust::kEnded : trust_;
}

// Garbling now and then makes a true altitude into a code that cannot be one. So a squawk must come
// in pass after pass, and a code that has lately come with a possible altitude may be a squawk. So
// may one that has come with no pulses, as from a transponder with no encoder.
bool ModeCSampler::is_altitude(Code code, Code other, NetworkTime heard) {
  const bool is_in_doubt = other == 0 || gillham_altitude_ft(other);
  Habit& habit = habits_[is_in_doubt ? code : other];
  if (heard - std::exchange(habit.heard, heard) > kLongestPass && habit.passes < kPassesOfASquawk) {
    ++habit.passes;
  }
  return !is_in_doubt && habit.passes == kPassesOfASquawk && !habits_.contains(code);
}

// A reply is kept for a while after it is given, since it may be the squawk of a later one.
std::vector<ReplySample> ModeCSampler::take(const ModeAcOffsets& offsets, Duration link_delay,
                                            NetworkTime now) {
  std::ranges::sort(waiting_, {}, [](const ReplySample& one) {
    return std::tuple(one.frame_key, one.roughly, one.station, one.signal_centi_dbfs);
  });
  std::vector<Reply> replies;
  each_reply(waiting_, kReplySpread, [&](Reply reply) {
    if (reply.size() >= kFewestCompared) {
      replies.push_back(reply);
    }
  });
  const NetworkTime due = now - link_delay - kLongestBetweenModes;
  const NetworkTime given = std::exchange(given_until_, due);
  std::vector<ReplySample> samples;
  for (const Reply reply : replies) {
    const std::optional<std::int32_t> altitude_ft = gillham_altitude_ft(code_of(reply));
    const NetworkTime heard = reply.front().roughly;
    const std::optional<Code> squawk =
        altitude_ft && given <= heard && heard < due ? other_code_of(reply, replies) : std::nullopt;
    if (!squawk || !is_altitude(code_of(reply), *squawk, heard)) {
      continue;
    }
    const auto key = static_cast<std::uint32_t>(samples.size());
    for (ReplySample sample : reply) {
      if (trust_ <= Trust::kUsed || offsets.has_measured(sample.station)) {
        sample.frame_key = key;
        sample.altitude_ft = *altitude_ft;
        sample.aircraft = kOfASquawk + *squawk;
        samples.push_back(sample);
      }
    }
  }
  std::erase_if(waiting_, [&](const ReplySample& one) {
    return one.roughly < due - kLongestBetweenModes || one.roughly > now + kOldestReport;
  });
  std::erase_if(habits_, [&](const auto& each) {
    return std::chrono::abs(now - each.second.heard) > kSlowestRadar;
  });
  trust_ = samples.empty() ? trust_ : std::max(trust_, Trust::kUsed);
  return samples;
}

}  // namespace wam::engine
