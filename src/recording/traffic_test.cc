#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "engine/mode_s/test_flights.h"
#include "recording/block.h"
#include "recording/sample_data.h"

namespace wam::recording {
namespace {

// Mostly small, so that values repeat, and sometimes anything at all.
template <class T>
T any_value() {
  return *rc::gen::weightedOneOf<T>(
      {{3, rc::gen::inRange<T>(0, 3)}, {1, rc::gen::resize(100, rc::gen::arbitrary<T>())}});
}

Reception any_reception(StationId station) {
  Reception reception{
      {any_value<std::int64_t>()}, {any_value<std::int64_t>()}, station, any_value<std::int16_t>()};
  reception.frame.size = *rc::gen::element<std::uint8_t>(2, 7, 14);
  reception.frame.bytes.at(*rc::gen::inRange<std::size_t>(0, reception.frame.size)) =
      any_value<std::uint8_t>();
  reception.from_beacon = *rc::gen::arbitrary<bool>();
  return reception;
}

engine::Traffic any_traffic() {
  engine::Traffic traffic;
  traffic.batches.resize(*rc::gen::inRange<std::size_t>(0, 12));
  for (engine::Batch& batch : traffic.batches) {
    batch = {any_value<StationId>(),      any_value<std::uint64_t>(),
             any_value<std::uint64_t>(),  *rc::gen::inRange<std::uint32_t>(0, 8),
             *rc::gen::arbitrary<bool>(), {any_value<std::int64_t>()},
             {any_value<std::int64_t>()}};
    for (std::uint32_t i = 0; i < batch.count; ++i) {
      traffic.receptions.push_back(any_reception(batch.station));
    }
  }
  return traffic;
}

// Two blocks from each of `stations`.
engine::Traffic network_traffic(std::uint64_t stations) {
  engine::Traffic all;
  for (std::uint64_t i = 0; i < stations * 2; ++i) {
    const engine::Traffic one = sample::traffic({1 + i % stations, 1 + i / stations});
    all.batches.push_back(one.batches.front());
    all.receptions.insert(all.receptions.end(), one.receptions.begin(), one.receptions.end());
  }
  return all;
}

RC_GTEST_PROP(Traffic, AnyValuesComeBackAsTheyWere, (bool tight)) {
  const engine::Traffic traffic = any_traffic();
  const Bytes bytes = encode_traffic(traffic, tight ? Packing::kTight : Packing::kQuick);
  RC_ASSERT(static_cast<bool>(decode_traffic(bytes) == traffic));
}

constexpr Address kBeacon = 0xF00001;
const Network& with_a_beacon() {
  static const Network network{.beacons = {{kBeacon}}};
  return network;
}

// Replies of every route, each heard by all stations, around the end of a routing period.
engine::Traffic routed_traffic(std::uint32_t replies, StationId stations) {
  constexpr std::int64_t kPeriodEndsNs = std::int64_t{400'000'000} << 32;
  engine::Traffic traffic;
  for (StationId station = 1; station <= stations; ++station) {
    for (std::uint32_t i = 0; i < replies; ++i) {
      const Address address = i % 50 == 0 ? kBeacon : 0x400000 + i;
      const std::int64_t ns = kPeriodEndsNs + (std::int64_t{i + station % 2 * 99} - 100) * 1000;
      traffic.receptions.push_back({{ns},
                                    {ns},
                                    station,
                                    -900,
                                    i % 7 == 6
                                        ? mode_ac_frame(i % kCodeCount)
                                        : engine::test_flights::altitude_reply(address, i % 9000)});
    }
    const Reception& last = traffic.receptions.back();
    traffic.batches.push_back(
        {station, 5, 70, replies, station == stations, last.arrival, last.delivered});
  }
  engine::mark_beacons(with_a_beacon(), traffic.receptions);
  return traffic;
}

bool deals_alike(ByteView block, const engine::Traffic& traffic, const engine::LaneSet& lanes) {
  engine::TickInput expected;
  engine::TickInput dealt;
  for (int time = 0; time < 2; ++time) {
    engine::deal(traffic, lanes, expected);
    EXPECT_TRUE(deal_block(block, lanes, dealt));
  }
  return dealt.common.batches == expected.common.batches &&
         dealt.common.receptions == expected.common.receptions && dealt.lanes == expected.lanes;
}

RC_GTEST_PROP(SortedBlock, AnyValuesComeBackAndAreDealtAsTheyWere, ()) {
  engine::Traffic traffic = any_traffic();
  const auto live = std::ranges::count(traffic.batches, false, &engine::Batch::backlog);
  for (std::size_t i = 0; i < traffic.batches.size(); ++i) {
    traffic.batches[i].backlog = std::cmp_greater_equal(i, live);
  }
  engine::mark_beacons({}, traffic.receptions);
  static BlockSorter sorter;  // Each block must be free of the one before.
  const Bytes block = sample::sorted(traffic, sorter);
  RC_ASSERT(static_cast<bool>(decode_traffic(block) == traffic));
  RC_ASSERT(deals_alike(block, traffic, ~engine::LaneSet{}));
}

TEST(SortedBlock, APartGivesItsLanesWhatTheWholeDoes) {
  const engine::Traffic traffic = routed_traffic(1000, 6);
  BlockSorter sorter;
  const Bytes block = sample::sorted(traffic, sorter, with_a_beacon());
  EXPECT_TRUE(decode_traffic(block) == traffic);
  using engine::LaneSet;
  for (const LaneSet lanes : {LaneSet(0xFF), LaneSet(0xF0) | LaneSet(0xF) << 90, LaneSet()}) {
    const Bytes part = part_of_block(block, lanes).value();
    EXPECT_TRUE(deals_alike(part, traffic, lanes));
    EXPECT_TRUE(deals_alike(block, traffic, lanes));
    EXPECT_TRUE(deals_alike(encode_traffic(traffic), traffic, lanes));
    EXPECT_LT(part.size(), block.size() / 5);
    EXPECT_FALSE(decode_traffic(part));  // Or it might be packed in place of the block.
  }
}

TEST(SortedBlock, MoreBatchesOrFramesThanARecordCanNumberComeBack) {
  BlockSorter sorter;
  for (const engine::Traffic& traffic : {routed_traffic(2, 5000), routed_traffic(130'000, 2)}) {
    EXPECT_TRUE(decode_traffic(sample::sorted(traffic, sorter, with_a_beacon())) == traffic);
  }
}

TEST(SortedBlock, AnotherEnginesIsDealtAfreshAndNotCut) {
  const engine::Traffic traffic = routed_traffic(200, 3);
  BlockSorter sorter;
  Bytes block = sample::sorted(traffic, sorter, with_a_beacon());
  ++block.at(1);
  EXPECT_TRUE(deals_alike(block, traffic, engine::LaneSet(0xFFFF)));
  EXPECT_FALSE(part_of_block(block, {}));
}

TEST(SortedBlock, DamagedBytesAreRefusedOrGiveSoundTraffic) {
  BlockSorter sorter;
  const Bytes sound = sample::sorted(routed_traffic(8, 3), sorter, with_a_beacon());
  for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
    EXPECT_FALSE(decode_traffic(ByteView(sound).first(bit / 8)));
    Bytes bytes = sound;
    bytes[bit / 8] ^= 1U << (bit % 8);
    engine::TickInput input;
    const bool dealt = deal_block(bytes, ~engine::LaneSet{}, input);
    if (const auto traffic = decode_traffic(bytes)) {
      ASSERT_TRUE(dealt) << bit;
      ASSERT_EQ(decode_traffic(encode_traffic(*traffic)), traffic) << bit;
    }
  }
}

TEST(Traffic, ThousandsOfStationsComeBackAsTheyWere) {
  const engine::Traffic traffic = network_traffic(3000);
  const Bytes quick = encode_traffic(traffic);
  const Bytes tight = encode_traffic(traffic, Packing::kTight);
  EXPECT_EQ(decode_traffic(quick), traffic);
  EXPECT_EQ(decode_traffic(tight), traffic);
  EXPECT_LT(tight.size(), quick.size());
}

TEST(Traffic, ManyEmptyBatchesDoNotCompressPastWhatTheDecoderAllows) {
  engine::Traffic traffic;
  traffic.batches.resize(100'000);
  EXPECT_EQ(decode_traffic(encode_traffic(traffic, Packing::kTight)), traffic);
}

TEST(Traffic, EveryShortenedEncodingIsRefused) {
  const Bytes bytes = encode_traffic(network_traffic(5));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_traffic(ByteView(bytes).first(size))) << size;
  }
}

TEST(Traffic, WhateverDamagedBytesDecodeToCanBeEncodedAgain) {
  for (const Packing packing : {Packing::kQuick, Packing::kTight}) {
    const Bytes sound = encode_traffic(network_traffic(8), packing);
    for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
      Bytes bytes = sound;
      bytes[bit / 8] ^= 1U << (bit % 8);
      if (const auto traffic = decode_traffic(bytes)) {
        ASSERT_EQ(decode_traffic(encode_traffic(*traffic)), traffic) << bit;
      }
    }
  }
}

}  // namespace
}  // namespace wam::recording
