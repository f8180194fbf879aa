// Which stage needs which reception. The answer depends on the reception, its batch and the network
// alone, and a block records it, so any holder of a block can cut out another node's part of it.
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <span>
#include <vector>

#include "engine/tick.h"
#include "radio/mode_ac.h"

namespace wam::engine {

// What every node computes on: the state of the links, beacons, a sample of the Mode S aircraft,
// and Mode A/C code 7777.
struct CommonInput {
  std::vector<Batch> batches;
  std::vector<Reception> receptions;
};

struct TickInput {
  CommonInput common;
  std::array<std::vector<Reception>, kLaneCount> lanes;

  void clear();  // Keeps the capacity.
};

[[nodiscard]] LaneId lane_of_address(Address address);
[[nodiscard]] LaneId lane_of_code(Code code);

struct Route {
  std::optional<LaneId> lane;  // None only for a beacon's reception.
  bool common = false;
};

// The route depends only on the network, the frame, the sample's bits and this, which changes
// every 4.3 s.
[[nodiscard]] constexpr std::int64_t routing_period(const Reception& reception) {
  return reception.delivered.ns >> 32;
}

// One in 2 to this power of the frames that carry an altitude is sampled. The usual is about 2.5%
// of the traffic, and twenty replies a second for an average station at the customer's peak.
constexpr int kUsualSampleBits = 4;
// Fewer in a small network, and where aircraft may have to time the stations. At none, all-call
// replies are sampled too, and all of Mode A/C.
[[nodiscard]] int sample_bits(const Network& network);

// Whether the calibrator gets the Mode C replies with that code which are delivered then. It is one
// level in four of a network that is sampled in full.
[[nodiscard]] bool is_sampled_level(Code code, WallTime delivered, int sample_bits);

// What the calibrator gets of one batch.
struct Sample {
  int bits = kUsualSampleBits;
  bool has_all_mode_ac = false;

  bool operator==(const Sample&) const = default;
};

// Tells beacons' frames from the rest. `network` must outlive this.
class BeaconSieve {
 public:
  explicit BeaconSieve(const Network& network);
  [[nodiscard]] bool may_hold(Address address) const;
  [[nodiscard]] bool holds(const Frame& frame) const;
  [[nodiscard]] Sample sample() const { return {sample_bits_, sample_bits_ == 0}; }
  // A station that hears little gives more: of Mode S if aircraft may have to time it, and all of
  // Mode A/C. The sample of a batch of `count` receptions holds all that a larger one's does.
  [[nodiscard]] Sample sample(StationId station, std::size_t count) const;

 private:
  static constexpr int kBits = 14;

  std::span<const Beacon> beacons_;
  std::span<const Station> stations_;
  int sample_bits_;
  std::bitset<std::size_t{1} << kBits> sieve_;  // Rules out nearly every aircraft without a search.
};

// With `beacons`, as if the reception had been marked, for the price of one parity check.
[[nodiscard]] Route route_of(const Reception& reception, const BeaconSieve* beacons = nullptr);
[[nodiscard]] Route route_of(const Reception& reception, const BeaconSieve& beacons, Sample sample);

// Sets `from_beacon` on each reception.
void mark_beacons(const Network& network, std::span<Reception> receptions);

// Appends to the common input and to those of `lanes`. Backlog is left out.
void deal(const Traffic& traffic, const LaneSet& lanes, TickInput& input,
          const BeaconSieve* sampling = nullptr);
// The same for all lanes, of receptions that are not yet marked. Their batch is the caller's.
void mark_and_deal(std::span<const Reception> receptions, const BeaconSieve& beacons, Sample sample,
                   TickInput& input);

}  // namespace wam::engine
