#include "engine/calibration/mode_c_sampler.h"

#include <algorithm>
#include <utility>

#include "engine/cadence.h"
#include "engine/solving/solver.h"

namespace wam::engine {
namespace {

// A Mode S aircraft sends its altitude several times in this, and is the better witness.
constexpr Duration kModeSServesFor = 4s;
constexpr std::size_t kMostWaitingPerStation = 16;
constexpr std::size_t kMostWaiting = 1600;  // The work goes by its square.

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

// Half of the codes that read as altitudes are higher, and so nearly always squawks.
constexpr std::int32_t kHighestFt = 60'000;

using Reply = std::span<const ReplySample>;

Code code_of(Reply reply) { return static_cast<Code>(reply.front().frame_key); }

std::optional<std::int32_t> level_of(Code code) {
  const std::optional<std::int32_t> altitude_ft = gillham_altitude_ft(code);
  return altitude_ft < kHighestFt ? altitude_ft : std::nullopt;
}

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

// Receptions of several aircraft that only happen to share a code do not come again alike.
bool is_repeated(Reply reply, std::span<const Reply> all) {
  return std::ranges::any_of(all, [&](Reply other) {
    return other.data() != reply.data() && are_from_one_place(reply, other);
  });
}

}  // namespace

void ModeCSampler::hear(const Reception& reception, const ClockTable& table, NetworkTime now) {
  if (began_ && !is_needed_) {
    return;
  }
  const std::optional<StationIndex> station = table.sites().index_of(reception.station);
  if (!station || table.refuses(*station) ||
      waiting_.size() >= std::min(kMostWaitingPerStation * table.sites().size(), kMostWaiting)) {
    return;
  }
  began_ = began_.value_or(now);
  if (const std::optional<NetworkTime> roughly = table.rough_time(*station, reception.arrival);
      roughly && is_needed_ && std::chrono::abs(now - *roughly) < kOldestReport) {
    waiting_.push_back({.frame_key = mode_ac_code(reception.frame),
                        .roughly = *roughly,
                        .station = reception.station,
                        .arrival = reception.arrival,
                        .signal_centi_dbfs = reception.signal_centi_dbfs,
                        .kind = SignalKind::kModeAc});
  }
}

void ModeCSampler::yield_to(std::span<const ReplySample> samples, NetworkTime now) {
  const auto age_of = [&](const Witness& one) { return std::chrono::abs(now - one.heard); };
  each_reply(samples, kReplySpreadOverIslands, [&](Reply reply) {
    if (reply.size() >= kFewestArrivals) {
      const auto aircraft = static_cast<std::uint16_t>(reply.front().aircraft);
      Witness* const known = std::ranges::find(mode_s_, aircraft, &Witness::aircraft);
      *(known != mode_s_.end() ? known : std::ranges::max_element(mode_s_, {}, age_of)) = {aircraft,
                                                                                           now};
    }
  });
  is_needed_ = began_ && std::chrono::abs(now - *began_) > kModeSServesFor &&
               age_of(std::ranges::max(mode_s_, {}, age_of)) > kModeSServesFor;
  if (!is_needed_) {
    waiting_.clear();
  }
}

// Garbling now and then makes a true altitude into a code that cannot be one. So a squawk must come
// in pass after pass, and a code that has lately come with a possible altitude may be a squawk. So
// may one that has come with no pulses, as from a transponder with no encoder.
bool ModeCSampler::is_altitude(Code code, Code other, NetworkTime heard) {
  const bool is_in_doubt = other == 0 || level_of(other);
  Habit& habit = habits_[is_in_doubt ? code : other];
  if (heard - std::exchange(habit.heard, heard) > kLongestPass && habit.passes < kPassesOfASquawk) {
    ++habit.passes;
  }
  return !is_in_doubt && habit.passes == kPassesOfASquawk && !habits_.contains(code);
}

// A reply is kept for a while after it is given, since it may be the squawk of a later one.
std::vector<ReplySample> ModeCSampler::take(Duration link_delay, NetworkTime now) {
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
    const NetworkTime heard = reply.front().roughly;
    if (heard < given || heard >= due) {
      continue;
    }
    const Code code = code_of(reply);
    const std::optional<Code> other = other_code_of(reply, replies);
    const bool has_altitude = other && level_of(code) && is_altitude(code, *other, heard);
    // Such a pair gives an altitude, or soon will.
    const bool is_plain = other && code != 0 && *other != 0 &&
                          level_of(code).has_value() != level_of(*other).has_value();
    if (!has_altitude && (is_plain || !is_repeated(reply, replies))) {
      continue;
    }
    const auto key = static_cast<std::uint32_t>(samples.size());
    for (ReplySample sample : reply) {
      sample.frame_key = key;
      sample.altitude_ft = has_altitude ? level_of(code) : std::nullopt;
      sample.aircraft = kOfASquawk + (has_altitude ? *other : std::max(code, other.value_or(0)));
      samples.push_back(sample);
    }
  }
  std::erase_if(waiting_, [&](const ReplySample& one) {
    return one.roughly < due - kLongestBetweenModes || one.roughly > now + kOldestReport;
  });
  std::erase_if(habits_, [&](const auto& each) {
    return std::chrono::abs(now - each.second.heard) > kSlowestRadar;
  });
  return samples;
}

}  // namespace wam::engine
