#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "engine/mode_s/test_flights.h"
#include "recording/block.h"
#include "recording/pack_log.h"
#include "recording/sample_data.h"
#include "recording/sorted_block.h"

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

RC_GTEST_PROP(Traffic, AnyValuesComeBackAsTheyWere, ()) {
  const engine::Traffic traffic = any_traffic();
  RC_ASSERT(static_cast<bool>(decode_traffic(encode_traffic(traffic)) == traffic));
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

std::vector<Reception> spelled(const engine::ModeSInput& input) {
  std::vector<Reception> all;
  all.reserve(input.copies.size());
  for (const engine::ModeSInput::Copy& copy : input.copies) {
    all.push_back(
        {copy.arrival, {}, copy.station, copy.signal_centi_dbfs, input.frames[copy.frame]});
  }
  return all;
}

bool deals_alike(ByteView block, const engine::Traffic& traffic, const engine::LaneSet& lanes) {
  engine::TickInput expected;
  engine::TickInput dealt;
  for (int time = 0; time < 2; ++time) {
    engine::deal(traffic, lanes, expected);
    EXPECT_TRUE(BlockDealer(block).deal(lanes, dealt));
  }
  for (engine::LaneId lane = 0; lane < engine::kLaneCount; ++lane) {
    engine::LaneInput split;
    for (int time = 0; time < 2 && lanes[lane]; ++time) {
      EXPECT_TRUE(BlockDealer(block).deal_lane(lane, split));
    }
    const engine::LaneInput whole(expected.lanes[lane]);
    EXPECT_TRUE(split.mode_ac == whole.mode_ac && spelled(split.mode_s) == spelled(whole.mode_s));
  }
  return dealt.common.batches == expected.common.batches &&
         dealt.common.receptions == expected.common.receptions && dealt.lanes == expected.lanes;
}

RC_GTEST_PROP(SortedBlock, AnyValuesComeBackAndAreDealtAsTheyWere, ()) {
  engine::Traffic traffic = any_traffic();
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
    EXPECT_FALSE(PackWriter().add({}, part));
    EXPECT_LT(part.size(), block.size() / 5);
    EXPECT_FALSE(decode_traffic(part));  // Or it might be packed in place of the block.
  }
}

TEST(SortedBlock, StationsThatHearLittleHaveTheirLargerSamples) {
  Network network;
  engine::Traffic traffic;
  for (StationId id = 1; id <= 450; ++id) {
    network.stations.push_back(
        {.id = id, .clock = id % 3 == 0 ? ClockSource::kBeacon : ClockSource::kFree});
    const std::uint32_t count = 1 + id % 23;
    traffic.batches.push_back({.station = id, .count = count});
    for (std::uint32_t i = id / 10; i < id / 10 + count; ++i) {
      const auto level_ft = static_cast<std::int32_t>(100 * i);
      traffic.receptions.push_back(
          {.station = id,
           .frame = i % 2 == 0 ? mode_ac_frame(gillham_code(level_ft).value())
                               : engine::test_flights::altitude_reply(0x400000 + i, level_ft)});
    }
  }
  const engine::BeaconSieve sampling(network);
  engine::TickInput expected;
  engine::TickInput dealt;
  BlockSorter sorter;

  engine::deal(traffic, {}, expected, &sampling);
  EXPECT_TRUE(BlockDealer(sample::sorted(traffic, sorter, network)).deal({}, dealt));

  EXPECT_GT(expected.common.receptions.size(), traffic.receptions.size() / 20);
  EXPECT_TRUE(dealt.common.batches == expected.common.batches);
  EXPECT_TRUE(dealt.common.receptions == expected.common.receptions);
}

TEST(SortedBlock, ThousandsOfBatchesOrFramesComeBack) {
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
    const bool dealt = BlockDealer(bytes).deal(~engine::LaneSet{}, input);
    if (const auto traffic = decode_traffic(bytes)) {
      ASSERT_TRUE(dealt) << bit;
      ASSERT_EQ(decode_traffic(encode_traffic(*traffic)), traffic) << bit;
    }
  }
}

// One station's times are seconds apart, and out of order.
TEST(SortedBlock, AnOddStationCostsTheOthersLittle) {
  engine::Traffic traffic = routed_traffic(300, 20);
  const std::size_t usual = encode_traffic(traffic).size();
  for (std::int64_t i = 0; i < 300; ++i) {
    traffic.receptions[i].arrival.ns += (i % 2 == 0 ? i : -i) * 1'000'000'007;
    traffic.receptions[i].delivered.ns += i * 1'000'000'007;
  }
  const Bytes block = encode_traffic(traffic);
  EXPECT_TRUE(decode_traffic(block) == traffic);
  EXPECT_LT(block.size(), usual * 5 / 4);
}

Bytes packed(std::span<const Bytes> blocks) {
  static PackWriter pack;  // Each pack must be free of the one before.
  pack.clear();
  for (const Bytes& block : blocks) {
    EXPECT_TRUE(pack.add({}, block));
  }
  const ByteView body = pack.finish();
  return {body.begin(), body.end()};
}

bool unpacks_to(ByteView body, std::span<const Bytes> blocks) {
  const auto unpacker = unpacker_for(body, kPackFormat.edition());
  return std::ranges::all_of(blocks, [&](const Bytes& each) { return unpacker->next() == each; });
}

RC_GTEST_PROP(Pack, AnyBlocksComeBackByteForByte, ()) {
  std::vector<Bytes> blocks(*rc::gen::inRange<std::size_t>(1, 5));
  std::ranges::generate(blocks, [] { return encode_traffic(any_traffic()); });
  RC_ASSERT(unpacks_to(packed(blocks), blocks));
}

TEST(Pack, SpellsOutOnceTheFramesAndLinksThatBlocksShare) {
  std::vector<Bytes> blocks(8, encode_traffic(routed_traffic(3000, 1)));
  blocks.push_back(encode_traffic(network_traffic(3000)));
  const Bytes body = packed(blocks);
  EXPECT_TRUE(unpacks_to(body, blocks));
  EXPECT_LT(body.size(), (8 * blocks.front().size() + blocks.back().size()) * 3 / 4);
}

TEST(Pack, ManyEmptyBatchesDoNotCompressPastWhatTheReaderAllows) {
  engine::Traffic traffic;
  traffic.batches.resize(100'000);
  const std::vector<Bytes> blocks{encode_traffic(traffic)};
  EXPECT_TRUE(unpacks_to(packed(blocks), blocks));
}

TEST(Pack, AShortenedOneIsRefusedAndADamagedOneIsSafe) {
  const std::vector<Bytes> blocks{encode_traffic(routed_traffic(8, 3)),
                                  encode_traffic(network_traffic(4))};
  const Bytes sound = packed(blocks);
  for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
    EXPECT_FALSE(unpacker_for(ByteView(sound).first(bit / 8), kPackFormat.edition())->next());
    Bytes bytes = sound;
    bytes[bit / 8] ^= 1U << (bit % 8);
    const auto block = unpacker_for(bytes, kPackFormat.edition())->next();
    if (const auto traffic = block ? decode_traffic(*block) : std::nullopt) {
      ASSERT_EQ(decode_traffic(encode_traffic(*traffic)), traffic) << bit;
    }
  }
}

TEST(OlderBlocks, AreDealtAndPackedWhole) {
  for (const Bytes& block : sample::older_blocks()) {
    const engine::Traffic traffic = decode_traffic(block).value();
    EXPECT_EQ(traffic, sample::odd_traffic());
    EXPECT_TRUE(deals_alike(block, traffic, ~engine::LaneSet{}));
    EXPECT_FALSE(part_of_block(block, {}));
    EXPECT_TRUE(unpacks_to(packed({&block, 1}), std::vector<Bytes>{encode_traffic(traffic)}));
  }
}

TEST(OlderBlocks, ShortenedOnesAreRefusedAndDamagedOnesAreSafe) {
  for (const Bytes& sound : sample::older_blocks()) {
    for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
      ASSERT_FALSE(decode_traffic(ByteView(sound).first(bit / 8))) << bit;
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
