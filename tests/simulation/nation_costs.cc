#include "nation_costs.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/peers/node_protocol.h"
#include "engine/routing.h"

namespace wam::simulation {
namespace {

constexpr Duration kBetweenReceptions = 6250us;
constexpr double kOfEachKindPerS = 1s / kBetweenReceptions / 2.0;

// Cores.
constexpr double kCalibrator = 0.2;
constexpr double kCalibratorAtFirst = 1.6;
constexpr double kCalibratorWithNoClocks = 0.7;
constexpr double kLanes = 1;
constexpr double kLanesWithNoClocks = 13.9;
constexpr double kTiles = 0.7;
constexpr double kPublisher = 0.1;
constexpr double kOutside = 2.2;

constexpr double kTilesForAllNewAircraftS = 4.3;
constexpr double kCostOfNoTraffic = 0.15;  // Of lanes and tiles, as a share.
constexpr double kOutsideWithNoTraffic = 0.4;
constexpr double kTilesWithNoSurplus = 0.6;
constexpr double kClocksSettleInS = 2;
constexpr double kSampleThatKeepsClocks = 0.3;
constexpr double kFoundPerS = 2;  // Of the aircraft with no track, in all the traffic.
constexpr double kLostPerS = 0.1;
constexpr double kRecentS = 0.5;

bool is_sampled(const Reception& reception) { return engine::route_of(reception).common; }

Reception heard_in_slot(std::int64_t slot, WallTime delivered) {
  Reception reception{.arrival = {slot * kBetweenReceptions.count()},
                      .delivered = delivered,
                      .station = static_cast<StationId>(kFirstCrowdStation + slot % kCrowdStations),
                      .signal_centi_dbfs = -1500,
                      .frame = {7, {4 << 3, 0, 0x07, 0x18, 1}}};
  while (is_sampled(reception) != (slot % 2 == 0)) {
    ++reception.frame.bytes[6];
  }
  return reception;
}

}  // namespace

std::vector<Reception> hear_in_crowd(WallTime from, WallTime to, bool first) {
  const std::int64_t end = to.ns / kBetweenReceptions.count();
  std::vector<Reception> heard;
  for (std::int64_t slot = first ? end - kCrowdStations : from.ns / kBetweenReceptions.count();
       slot < end; ++slot) {
    heard.push_back(heard_in_slot(slot, to));
  }
  return heard;
}

void NationCosts::on_sent(const SharedBytes& message) {
  if (std::exchange(last_sent_, message) == message) {
    return;
  }
  const auto sent = unpack<cluster::FromNode>(cluster::kNodeFormat, *message);
  if (!sent) {
    return;
  }
  if (const auto* head = std::get_if<cluster::Head>(&sent->message)) {
    on_cut(*head->cut);
  }
  const auto* store = std::get_if<cluster::StoreBlock>(&sent->message);
  if (store == nullptr || blocks_.contains(store->block.id)) {
    return;
  }
  Held& held = blocks_[store->block.id];
  const engine::Traffic traffic = recording::decode_traffic(*store->block.traffic).value();
  auto reception = traffic.receptions.begin();
  for (const engine::Batch& batch : traffic.batches) {
    for (const auto end = reception + batch.count; reception != end; ++reception) {
      const bool is_recent = Duration{reception->delivered.ns - reception->arrival.ns} < 100ms;
      if (batch.station >= kFirstCrowdStation && is_recent) {
        held.stored += 0.5;
        (is_sampled(*reception) ? held.sampled : held.ordinary) += batch.backlog ? 0 : 1;
      }
    }
  }
}

void NationCosts::on_cut(const recording::Cut& cut) {
  if (ticks_.contains(cut.tick.number)) {
    return;
  }
  OfTick& cost = ticks_[cut.tick.number];
  const double length_s = std::min(to_seconds(cut.tick.time - last_cut_), 1.0);
  last_cut_ = cut.tick.time;
  Held held;
  for (const recording::BlockId& id : cut.blocks()) {
    held.ordinary += blocks_[id].ordinary / kOfEachKindPerS;
    held.sampled += blocks_[id].sampled / kOfEachKindPerS;
    held.stored += blocks_[id].stored / kOfEachKindPerS;
  }
  if (length_s <= 0 || (heard_for_s_ == 0 && held.stored == 0)) {
    return;
  }
  heard_for_s_ += length_s;
  const double weight = std::min(length_s / kRecentS, 1.0);
  sample_share_ = std::lerp(sample_share_, held.sampled / length_s, weight);
  stored_share_ = std::lerp(stored_share_, held.stored / length_s, weight);
  const double change = (sample_share_ >= kSampleThatKeepsClocks ? 1 : -1) * length_s;
  settled_ = std::clamp(settled_ + change / kClocksSettleInS, 0.0, 1.0);

  cost.share = cut.tick.shedding == engine::Shedding::kReports ? 0 : held.ordinary;
  const double found = (1 - tracked_) * settled_ * (1 - std::exp(-kFoundPerS * cost.share));
  tracked_ += found - (cost.share < length_s / 10 ? tracked_ * kLostPerS * length_s : 0);

  const double fixed_s = kCostOfNoTraffic * length_s;
  const double traffic_s = (1 - kCostOfNoTraffic) * cost.share;
  const double surplus = cut.tick.shedding >= engine::Shedding::kSurplus ? kTilesWithNoSurplus : 1;
  cost.calibrator =
      length_s * (heard_for_s_ < 1 ? kCalibratorAtFirst
                                   : std::lerp(kCalibratorWithNoClocks, kCalibrator, settled_));
  cost.lanes = kLanes * fixed_s + std::lerp(kLanesWithNoClocks, kLanes, settled_) * traffic_s;
  cost.tiles = kTiles * (fixed_s + traffic_s) * surplus + kTilesForAllNewAircraftS * found;
  cost.publisher = kPublisher * (fixed_s + traffic_s);
}

NationCosts::OfTick NationCosts::of(engine::TickNumber tick) const {
  const auto found = ticks_.find(tick);
  return found != ticks_.end() ? found->second : OfTick{};
}

double NationCosts::outside_the_engine() const {
  return heard_for_s_ > 0 ? kOutside * std::lerp(kOutsideWithNoTraffic, 1.0, stored_share_) : 0;
}

}  // namespace wam::simulation
