#include "engine/calibration/reply_sampler.h"

#include <bit>
#include <chrono>
#include <cstring>
#include <numeric>
#include <utility>

#include "engine/cadence.h"
#include "engine/routing.h"
#include "radio/mode_s.h"

namespace wam::engine {
namespace {

// Limits on work are counts, not times.
constexpr std::size_t kMostWaitingPerStation = 64;
constexpr std::size_t kMostLevels = 1024;

// A brisk climb is 15 m in this time.
constexpr Duration kOldestBorrowed = 1s;
constexpr Duration kLevelKeptFor = 15s;

// The last bits of a frame are its parity, which mixes all the rest.
std::uint32_t key_of(const Frame& frame) {
  std::uint32_t tail = 0;
  std::memcpy(&tail, &frame.bytes[frame.size - sizeof tail], sizeof tail);
  return tail * 0x9E3779B1U;
}

constexpr auto kIsBefore = [](const ReplySample& one, const ReplySample& other) {
  if (one.frame_key != other.frame_key) {
    return one.frame_key < other.frame_key;
  }
  return one.roughly != other.roughly ? one.roughly < other.roughly
                                      : std::pair(one.station, one.signal_centi_dbfs) <
                                            std::pair(other.station, other.signal_centi_dbfs);
};

std::tuple<std::uint32_t, StationId, StationTime> identity_of(const ReplySample& sample) {
  return {sample.frame_key, sample.station, sample.arrival};
}

// A counting sort on the keys' first bits leaves little for comparisons to do. Drops repeats.
std::vector<ReplySample> by_frame_and_time(const std::vector<ReplySample>& samples) {
  const int bits = std::max(1, static_cast<int>(std::bit_width(samples.size() / 2)));
  const auto bucket_of = [&](const ReplySample& sample) { return sample.frame_key >> (32 - bits); };
  std::vector<std::uint32_t> ends(std::size_t{1} << bits);
  for (const ReplySample& sample : samples) {
    ++ends[bucket_of(sample)];
  }
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0U);
  std::vector<ReplySample> sorted(samples.size());
  for (const ReplySample& sample : samples) {
    sorted[ends[bucket_of(sample)]++] = sample;
  }
  std::uint32_t begin = 0;
  for (const std::uint32_t end : ends) {
    if (end - begin > 1) {
      std::sort(sorted.begin() + begin, sorted.begin() + end, kIsBefore);
    }
    begin = end;
  }
  const auto repeats = std::ranges::unique(sorted, {}, identity_of);
  sorted.erase(repeats.begin(), repeats.end());
  return sorted;
}

}  // namespace

// Far from any radar, the only short frames may be all-call replies, which have no altitude. Where
// no beacon tests a station's stamps of short frames, those must.
std::optional<std::int32_t> ReplySampler::own_or_borrowed_ft(const Frame& frame, Address aircraft,
                                                             NetworkTime heard) {
  if (const auto altitude = mode_s_altitude(frame)) {
    if (levels_.size() < kMostLevels || levels_.contains(aircraft)) {
      Level& level = levels_[aircraft];
      if (heard > level.heard) {
        level = {altitude->ft, heard,
                 kind_of(frame) == SignalKind::kShort ? heard : level.heard_short};
      }
    }
    return altitude->ft;
  }
  const auto known = levels_.find(aircraft);
  return known != levels_.end() &&
                 std::chrono::abs(heard - known->second.heard) < kOldestBorrowed &&
                 heard - known->second.heard_short > kLevelKeptFor
             ? std::optional(known->second.ft)
             : std::nullopt;
}

void ReplySampler::hear(const Reception& reception, const ClockTable& table, NetworkTime now) {
  const auto station = table.sites().index_of(reception.station);
  const auto roughly = station ? table.rough_time(*station, reception.arrival) : std::nullopt;
  const auto sender = mode_s_sender(reception.frame);
  if (!roughly || !sender || *roughly < now - kOldestReport || *roughly >= now + wait_ ||
      waiting_.size() >= kMostWaitingPerStation * table.sites().size()) {
    return;
  }
  std::optional<std::int32_t> altitude_ft;
  if (sample_bits(table.sites().network()) == 0 &&
      table.source_of({&reception.station, 1}) != TimeSource::kBeacon) {
    altitude_ft = own_or_borrowed_ft(reception.frame, sender->address, now);
  } else if (const auto altitude = mode_s_altitude(reception.frame)) {
    altitude_ft = altitude->ft;
  }
  if (altitude_ft) {
    waiting_.push_back({key_of(reception.frame), *roughly, reception.station, reception.arrival,
                        reception.signal_centi_dbfs, altitude_ft, kind_of(reception.frame),
                        sender->address});
  }
}

std::vector<ReplySample> ReplySampler::taken_of(const ReplySample& of_reply) const {
  std::vector<ReplySample> samples;
  for (const Taken& taken : taken_) {
    if (taken.at < of_reply.roughly) {
      continue;
    }
    std::ranges::copy_if(
        std::ranges::equal_range(*taken.samples, of_reply.frame_key, {}, &ReplySample::frame_key),
        std::back_inserter(samples), [&](const ReplySample& sample) {
          return std::chrono::abs(sample.roughly - of_reply.roughly) <= kReplySpread;
        });
  }
  return samples;
}

SampledReplies ReplySampler::take(NetworkTime now) {
  std::erase_if(levels_, [&](const auto& each) {
    return std::chrono::abs(now - each.second.heard) > kLevelKeptFor;
  });
  const std::vector<ReplySample> all = by_frame_and_time(std::exchange(waiting_, {}));
  SampledReplies replies;
  std::vector<ReplySample> taken;
  replies.first.reserve(all.size());
  taken.reserve(all.size());
  waiting_.reserve(all.size());
  each_reply(all, kReplySpreadOverIslands, [&](std::span<const ReplySample> reply) {
    const auto add_to = [&](auto& to) { to.insert(to.end(), reply.begin(), reply.end()); };
    if (std::chrono::abs(now - reply.front().roughly) < wait_) {
      add_to(waiting_);
      return;
    }
    const std::vector<ReplySample> earlier = taken_of(reply.front());
    const auto is_a_repeat = [&](const ReplySample& sample) {
      return std::ranges::count(earlier, identity_of(sample), identity_of) > 0;
    };
    if (std::ranges::all_of(reply, is_a_repeat)) {
      return;
    }
    replies.grown.insert(replies.grown.end(), earlier.begin(), earlier.end());
    add_to(earlier.empty() ? replies.first : replies.grown);
    add_to(taken);
  });
  replies.grown = by_frame_and_time(replies.grown);
  std::erase_if(taken_,
                [&](const Taken& old) { return std::chrono::abs(now - old.at) > kOldestReport; });
  taken_.push_back({now, std::make_shared<const std::vector<ReplySample>>(std::move(taken))});
  return replies;
}

}  // namespace wam::engine
