#include "engine/routing.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "engine/calibration/sites.h"
#include "engine/prefetch.h"
#include "radio/lost_lock.h"
#include "radio/mode_s.h"

namespace wam::engine {
namespace {

// A network of up to this many stations can afford to sample every frame.
constexpr std::size_t kMostSampledInFull = 100;
// A station that hears little has the sample of the customer's 220, which can follow free clocks
// under a thin sky. With so many receptions in a batch it is halved, and again at twice as many.
constexpr int kQuietSampleBits = 2;
constexpr std::size_t kFewestOfABusyBatch = 8;
// Under a thin sky only Mode A/C may test the sites, and it takes both codes of a radar's pass. So
// a batch gives all of it, if one such from every station would come to no more than this.
constexpr std::size_t kMostOfQuietBatches = 32 * kMostSampledInFull;

// The processor cannot follow 96 lists that grow at once, and would wait for each new cache line.
constexpr std::size_t kFetchedAhead = 4;

constexpr std::uint32_t scramble(std::uint32_t key) {
  key *= 0x9E3779B1U;
  return (key ^ key >> 15) * 0x85EBCA77U;
}

constexpr LaneId lane_of_key(std::uint32_t key) {
  return static_cast<LaneId>(std::uint64_t{scramble(key)} * kLaneCount >> 32);
}

// Chosen by the frame's bits, so that all stations' receptions of a reply are chosen together.
// An aircraft in level flight repeats its frames, so the choice also changes with the period.
bool is_sampled(const Reception& reception, int bits) {
  const Frame& frame = reception.frame;
  std::uint32_t tail = 0;
  std::memcpy(&tail, &frame.bytes[frame.size == 14 ? 10 : 3], sizeof tail);
  const auto period = static_cast<std::uint32_t>(routing_period(reception));
  return std::uint64_t{scramble(tail + period * 0x632BE5ABU)} >> (32 - bits) == 0 &&
         (mode_s_altitude(frame).has_value() || (bits == 0 && downlink_format(frame) == 11));
}

// Inline, because a small struct that is returned through memory stalls the processor.
[[gnu::always_inline]] inline Route find_route(const Reception& reception, Sample sample,
                                               const BeaconSieve* beacons = nullptr) {
  const Frame& frame = reception.frame;
  if (reception.from_beacon) {
    return {std::nullopt, true};
  }
  if (frame.is_mode_ac()) {
    // Thick garbling fills every place of a reply, so the rate of that code measures it.
    const Code code = mode_ac_code(frame);
    return {lane_of_code(code), sample.has_all_mode_ac || code == kCodeCount - 1 ||
                                    is_sampled_level(code, reception.delivered, sample.bits)};
  }
  const std::optional<Sender> sender = mode_s_sender(frame);
  if (beacons != nullptr && (!sender || beacons->may_hold(sender->address)) &&
      beacons->holds(frame)) {
    return {std::nullopt, true};
  }
  if (sender) {
    return {lane_of_address(sender->address), is_sampled(reception, sample.bits)};
  }
  // Some lane has to count it as a bad frame.
  return {lane_of_key(frame_bits(frame, 9, 24)), frame == kLostLock};
}

inline void append(const Reception& reception, std::vector<Reception>& lane) {
  lane.emplace_back(reception);
  prefetch_line(lane.data() + std::min(lane.size() + kFetchedAhead, lane.capacity()));
}

}  // namespace

LaneId lane_of_address(Address address) { return lane_of_key(address); }

// An emergency's reply may be followed by empty frames, which only it gives away.
LaneId lane_of_code(Code code) { return lane_of_key(is_emergency(code) ? 0 : code); }

bool is_sampled_level(Code code, WallTime delivered, int sample_bits) {
  const int bits = 2 + sample_bits + sample_bits / kUsualSampleBits;
  const auto period = static_cast<std::uint32_t>(routing_period({.delivered = delivered}));
  return scramble(code + period * 0x632BE5ABU) >> (32 - bits) == 0 && gillham_altitude_ft(code);
}

void TickInput::clear() {
  common.batches.clear();
  common.receptions.clear();
  for (std::vector<Reception>& lane : lanes) {
    lane.clear();
    prefetch(std::span<const Reception>(lane.data(), std::min(kFetchedAhead + 1, lane.capacity())));
  }
}

int sample_bits(const Network& network) {
  const auto bits = std::bit_width((network.stations.size() - 1) / kMostSampledInFull);
  return std::min(static_cast<int>(bits), kUsualSampleBits);
}

Route route_of(const Reception& reception, const BeaconSieve* beacons) {
  return find_route(reception, beacons != nullptr ? beacons->sample() : Sample{}, beacons);
}

Route route_of(const Reception& reception, const BeaconSieve& beacons, Sample sample) {
  return find_route(reception, sample, &beacons);
}

BeaconSieve::BeaconSieve(const Network& network)
    : beacons_(network.beacons),
      stations_(network.stations),
      sample_bits_(engine::sample_bits(network)) {
  for (const Beacon& beacon : beacons_) {
    sieve_[scramble(beacon.address) >> (32 - kBits)] = true;
  }
}

Sample BeaconSieve::sample(StationId station, std::size_t count) const {
  const int bits = kQuietSampleBits + static_cast<int>(std::bit_width(count / kFewestOfABusyBatch));
  const bool is_small = count * stations_.size() <= kMostOfQuietBatches;
  if (sample_bits_ == 0 || (bits >= sample_bits_ && !is_small)) {
    return sample();
  }
  const auto own = std::ranges::lower_bound(stations_, station, {}, &Station::id);
  if (own == stations_.end() || own->id != station) {
    return sample();
  }
  return {own->clock == ClockSource::kBeacon ? sample_bits_ : std::min(bits, sample_bits_),
          is_small};
}

bool BeaconSieve::may_hold(Address address) const {
  return sieve_[scramble(address) >> (32 - kBits)];
}

bool BeaconSieve::holds(const Frame& frame) const {
  const std::optional<Address> address = beacon_address(frame);
  return address && may_hold(*address) && find_beacon(beacons_, *address);
}

void mark_beacons(const Network& network, std::span<Reception> receptions) {
  const BeaconSieve beacons(network);
  for (Reception& reception : receptions) {
    reception.from_beacon = beacons.holds(reception.frame);
  }
}

[[gnu::flatten]] void mark_and_deal(std::span<const Reception> receptions,
                                    const BeaconSieve& beacons, Sample sample, TickInput& input) {
  for (const Reception& reception : receptions) {
    const Route route = find_route(reception, sample, &beacons);
    if (route.common) {
      input.common.receptions.emplace_back(reception).from_beacon = !route.lane;
    }
    if (route.lane) {
      append(reception, input.lanes[*route.lane]);
    }
  }
}

void deal(const Traffic& traffic, const LaneSet& lanes, TickInput& input,
          const BeaconSieve* sampling) {
  std::span<const Reception> rest = traffic.receptions;
  for (const Batch& batch : traffic.batches) {
    const auto own = rest.first(std::min<std::size_t>(batch.count, rest.size()));
    rest = rest.subspan(own.size());
    if (batch.backlog) {
      continue;
    }
    Batch& common = input.common.batches.emplace_back(batch);
    common.count = 0;
    const Sample sample =
        sampling != nullptr ? sampling->sample(batch.station, batch.count) : Sample{};
    for (const Reception& reception : own) {
      const Route route = find_route(reception, sample);
      if (route.common) {
        input.common.receptions.emplace_back(reception);
        ++common.count;
      }
      if (route.lane && lanes[*route.lane]) {
        append(reception, input.lanes[*route.lane]);
      }
    }
  }
}

}  // namespace wam::engine
