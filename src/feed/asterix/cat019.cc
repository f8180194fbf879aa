#include "feed/asterix/cat019.h"

#include <algorithm>

#include "base/contains.h"

namespace wam::feed::asterix {
namespace {

// Field reference numbers.
enum Item : std::size_t {
  kSource = 1,          // I019/010
  kType = 2,            // I019/000
  kTimeOfDay = 3,       // I019/140
  kSystem = 4,          // I019/550
  kProcessors = 5,      // I019/551
  kStations = 6,        // I019/552
  kBeacons = 7,         // I019/553
  kReferencePoint = 8,  // I019/600
};

int system_bits(const Site& site, const SystemState& state) {
  constexpr int kNoGo = 0x80;
  constexpr int kDegraded = 0x40;
  constexpr int kOverload = 0x20;
  constexpr int kTimeInvalid = 0x10;
  constexpr int kBeaconFailed = 0x08;
  int bits = state.overloaded ? kOverload : 0;
  const engine::Fitness fitness =
      state.verdict ? state.verdict->fitness_among(site.own_stations()) : engine::Fitness::kFit;
  if (!state.publishing || fitness == engine::Fitness::kUnfit) {
    bits |= kNoGo;
  } else if (state.overloaded || fitness == engine::Fitness::kDegraded) {
    bits |= kDegraded;
  }
  if (!state.network) {
    return bits | kTimeInvalid;
  }
  const bool beacon_failed = std::ranges::any_of(site.beacons(), [&](const Beacon& beacon) {
    return beacon.enabled && contains(state.network->unusable_beacons, beacon.address);
  });
  return bits | (state.network->tied_to_utc ? 0 : kTimeInvalid) |
         (beacon_failed ? kBeaconFailed : 0);
}

// There is room for four, so the voters are named. Each is "active", and good or faulted.
int processor_bits(const SystemState& state) {
  const auto is = [&](recording::NodeId node, engine::Cause cause) {
    const engine::Verdict::Reason* reason = state.verdict ? state.verdict->find(cause) : nullptr;
    return reason != nullptr && contains(reason->ids, std::uint32_t{node});
  };
  int bits = 0;
  int shift = 6;
  for (const recording::Member& member : state.members) {
    if (member.voter && shift >= 0) {
      const bool faulted = is(member.id, engine::Cause::kNodeDown) ||
                           is(member.id, engine::Cause::kNodeOutOfService);
      bits |= (faulted ? 0b10 : 0b11) << shift;
      shift -= 2;
    }
  }
  return bits;
}

void put_stations(Record& record, const Site& site, const engine::NetworkCondition& condition) {
  constexpr int kReceiver = 0x40;
  constexpr int kGood = 0x08;
  constexpr int kOnline = 0x04;
  record.item(kStations).put(static_cast<std::int64_t>(site.numbers().size()));
  for (const auto& [station, number] : site.numbers()) {
    const bool online = !site.is_disabled(station) && !contains(condition.silent_stations, station);
    const bool good = online && !contains(condition.unusable_stations, station);
    record.put(number).put(kReceiver | (good ? kGood : 0) | (online ? kOnline : 0));
  }
}

void put_beacons(Record& record, const std::vector<Beacon>& beacons,
                 const engine::NetworkCondition& condition) {
  constexpr int kWarning = 1;
  constexpr int kFaulted = 2;
  constexpr int kGood = 3;
  const auto status = [&](std::size_t i) {
    if (i >= beacons.size()) {
      return 0;
    }
    if (!beacons[i].enabled) {
      return kWarning;
    }
    return contains(condition.unusable_beacons, beacons[i].address) ? kFaulted : kGood;
  };
  record.item(kBeacons);
  for (std::size_t i = 0; i < beacons.size(); i += 2) {
    record.put(status(i) << 6 | status(i + 1) << 2 | (i + 2 < beacons.size() ? 1 : 0));
  }
}

}  // namespace

Record system_status(const Site& site, const SystemState& state, Step time) {
  constexpr int kPeriodicStatus = 2;
  Record record;
  record.item(kSource).put(site.source().id.sac).put(site.source().id.sic);
  record.item(kType).put(kPeriodicStatus);
  record.item(kTimeOfDay).put(time_of_day(time), 3);
  record.item(kSystem).put(system_bits(site, state));
  if (state.publishing && !state.members.empty()) {
    record.item(kProcessors).put(processor_bits(state));
  }
  if (state.network && !site.numbers().empty()) {
    put_stations(record, site, *state.network);
  }
  if (state.network && !site.beacons().empty()) {
    put_beacons(record, site.beacons(), *state.network);
  }
  if (const auto& point = site.reference()) {
    constexpr double kUnitDeg = 180.0 / (1 << 30);
    record.item(kReferencePoint).put(to_signed(point->lat_deg, kUnitDeg, 32), 4);
    record.put(to_signed(point->lon_deg == 180 ? -180 : point->lon_deg, kUnitDeg, 32), 4);
  }
  return record;
}

}  // namespace wam::feed::asterix
