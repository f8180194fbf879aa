#include "station/sender.h"

#include <gmock/gmock.h>
#include <random>

#include "protocol/upload_pace.h"
#include "station/test_gateways.h"

namespace wam::station {
namespace {

using cluster::Refusal;
using net::Line;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST_F(Gateways, SendsOnceToTheFirstAndHoldsTheSecondReady) {
  run(5s);
  expect_all_saved();
  EXPECT_EQ(repeats(), 0);
  EXPECT_EQ(received[{1}], heard);
  EXPECT_THAT(wires.open, ElementsAre(Line{1}, Line{2}));
  EXPECT_LE(longest, 55ms);
}

// It would hang up.
TEST_F(Gateways, TellsNoConditionToANodeThatRefusedTheOffers) {
  run(1s);
  int uploads = 0;
  wires.on_sent = [&](Line, const Bytes& message) {
    EXPECT_TRUE(unpack<cluster::Upload>(cluster::kUploadFormat, message));
    ++uploads;
  };
  ASSERT_TRUE(sender->is_connected());
  sender->tell({.station = 7});
  run(20ms);
  EXPECT_GT(uploads, 0);
}

TEST_F(Gateways, SendsNothingTwiceWhileTheGatewaySaysThatItWaitsForTheCluster) {
  run(1s);
  stalled = true;
  for (int said = 0; said < 8; ++said) {
    run(50ms);
    wires.reply({1}, pack(cluster::kReceiptFormat, cluster::Receipt{}));
  }
  EXPECT_EQ(repeats(), 0);
  run(150ms);
  EXPECT_GT(repeats(), 0);
  stalled = false;
  expect_all_saved();
}

TEST_F(Gateways, SendsNothingTwiceWhileAStalledGatewayPutsTrafficOff) {
  run(1s);
  stalled = true;
  for (int said = 0; said < 4; ++said) {
    run(50ms);
    wires.reply({1}, pack(cluster::kReceiptFormat, cluster::Receipt{}));
  }
  refusing[{1}] = Refusal::kTooFast;
  run(1s);
  EXPECT_EQ(received[{2}], 0);
  wires.frozen = {1};
  run(350ms);
  EXPECT_GT(received[{2}], 0);
}

TEST_F(Gateways, UploadsAndWaitsForReceiptsAtThePaceThatItIsTold) {
  run(1s);
  wires.reply({1}, pack(cluster::kUploadPaceFormat, cluster::UploadPace{100ms}));
  run(60ms);
  EXPECT_GT(sender->next_upload(), wires.now() + 30ms);
  stalled = true;
  run(180ms);
  EXPECT_EQ(repeats(), 0);
  run(120ms);
  EXPECT_GT(repeats(), 0);
}

TEST_F(Gateways, UsesItsOtherLineWhileAGatewayAsksForThat) {
  const auto is_told = [&](bool prefer_another) {
    wires.reply({1}, pack(cluster::kUploadPaceFormat, cluster::UploadPace{25ms, prefer_another}));
    run(300ms);
    return sender->gateway();
  };
  run(1s);
  EXPECT_EQ(is_told(true), 2);
  run(40s);
  EXPECT_THAT(wires.open, ElementsAre(Line{1}, Line{2}));
  EXPECT_EQ(is_told(false), 1);
  EXPECT_LT(repeats(), 10);
  EXPECT_EQ(is_told(true), 2);
  wires.kill(2);
  run(300ms);
  EXPECT_EQ(sender->gateway(), 1);
  expect_all_saved();
}

TEST_F(Gateways, WhatAnOrderToThinLeavesOutComesAsBacklog) {
  wires.reply({1}, pack(cluster::kThinningFormat, cluster::Thinning{7, {100ms, 25ms, 50ms}}));
  run(20ms, false);
  run(900ms);  // Every arrival is at zero.
  EXPECT_EQ(received[{1}], 0);
  run(1s);
  EXPECT_GT(received[{1}], 150);
  expect_all_saved();
  EXPECT_EQ(repeats(), 0);
}

TEST_F(Gateways, RefusalsOfAnUnknownStationDoNotExcuseAGatewayThatSavesNothing) {
  run(1s);
  cut_off = {1};
  const cluster::Receipt receipt{.refused = {{{8, 1, 0, 1}, Refusal::kUnknownStation}}};
  for (int tick = 0; tick < 12; ++tick) {
    run(25ms);
    wires.reply({1}, pack(cluster::kReceiptFormat, receipt));
  }
  EXPECT_GT(received[{2}], 0);
}

TEST_F(Gateways, ABacklogFlowsWhereEveryReceiptIsSlow) {
  saving_takes = 800ms;
  run(5s);
  load_backlog(2000);
  run(10s);
  EXPECT_EQ(sender->outbox().old_receptions(), 0U);
}

TEST_F(Gateways, ShowsItsNewestMarkOnEachNewLine) {
  using cluster::HistoryMark;
  const auto give = [&](NodeId node, const HistoryMark& mark) {
    const cluster::Receipt receipt{.saved = {{cluster::kMarkStation, mark.branch, mark.tick}}};
    wires.reply({node}, pack(cluster::kReceiptFormat, receipt));
    run(10ms);
    return sender->mark();
  };
  start({.mark = {9, 500}});
  EXPECT_EQ(shown.at(1), (HistoryMark{9, 500}));
  EXPECT_FALSE(sender->is_barred());
  EXPECT_EQ(give(1, {5, 20}), (HistoryMark{5, 20}));  // History began again, by slow clocks.
  EXPECT_EQ(give(2, {5, 10}), (HistoryMark{5, 20}));  // This node is behind.
  EXPECT_EQ(give(2, {5, 30}), (HistoryMark{5, 30}));
  wires.kill(1);
  run(3s);
  EXPECT_EQ(shown.at(3), (HistoryMark{5, 30}));
}

TEST_F(Gateways, RemembersThatItsNodesKnewNoMarks) {
  run(1s);
  EXPECT_EQ(sender->mark(), cluster::kNoMarksKnown);
}

TEST_F(Gateways, ADeadGatewayIsReplacedAndLaterReturnedTo) {
  run(1s);
  wires.kill(1);
  run(3s);
  EXPECT_EQ(sender->gateway(), 2);
  EXPECT_THAT(wires.open, ElementsAre(Line{2}, Line{3}));
  wires.restart(1);
  run(2s);
  EXPECT_EQ(sender->gateway(), 1);
  EXPECT_THAT(wires.open, ElementsAre(Line{1}, Line{2}));
  expect_all_saved();
  EXPECT_LE(longest, 110ms);
}

TEST_F(Gateways, StationsThatLoseALineTogetherDoNotDialTogether) {
  std::set<std::int64_t> quarters;  // Of a second, in which the third node was dialled.
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    start({.seed = seed});
    run(1s);
    wires.kill(1);
    const SteadyTime killed = wires.now();
    while (!wires.open.contains({3}) && wires.now() - killed < 3s) {
      run(10ms);
    }
    EXPECT_TRUE(wires.open.contains({3}));
    quarters.insert((wires.now() - killed) / 250ms);
    wires.restart(1);
  }
  EXPECT_GE(quarters.size(), 6U);
  EXPECT_GE(*quarters.begin(), 2);
}

TEST_F(Gateways, AStationOfACrowdDialsOneStandInAndNotDuringTheElection) {
  start({.crowd = 440}, 5);
  run(1s);
  wires.kill(1);
  stalled = true;
  run(300ms);
  stalled = false;
  wires.frozen = {3};  // Its door is slow.
  run(3s);
  EXPECT_EQ(wires.call_on({3}), 0);
  for (int step = 0; step < 150 && wires.call_on({3}) == 0; ++step) {
    run(100ms);
  }
  ASSERT_NE(wires.call_on({3}), 0);
  run(1500ms);
  EXPECT_EQ(wires.call_on({4}), 0);
}

TEST_F(Gateways, TheOnlyLineLeftMayGoSilentBeforeAStandInIsDialled) {
  run(1s);
  wires.kill(1);
  run(100ms);
  wires.frozen = {2};
  run(2s);
  expect_all_saved();
  EXPECT_LE(longest, 400ms);
}

// Seed 5087 of the simulation, with 15 rounds.
TEST_F(Gateways, TheOnlyLineLeftMayAnswerAndSaveNothing) {
  cut_off = {2};
  run(1s);
  wires.kill(1);
  run(3s);
  expect_all_saved();
  EXPECT_LE(longest, 550ms);
}

// Seed 5051, likewise.
TEST_F(Gateways, WhenBothAreBusyAStandInThatWasJustLetGoIsDialledAgain) {
  run(1s);
  wires.kill(1);
  run(3s);
  wires.restart(1);
  run(2s);
  ASSERT_THAT(wires.open, ElementsAre(Line{1}, Line{2}));
  refusing = {{{1}, Refusal::kBusy}, {{2}, Refusal::kBusy}};
  run(1s);
  EXPECT_EQ(sender->gateway(), 3);
}

// Seed 721203.
TEST_F(Gateways, WithNoBudgetLeftAMoveThatProvedGoodDoesNotDelayTheNext) {
  stalled = true;
  while (sender->gateway() == 1) {
    run(10ms);
  }
  stalled = false;
  run(300ms);
  const NodeId failing = sender->gateway().value();
  cut_off = {failing};
  run(450ms);
  EXPECT_NE(sender->gateway(), failing);
}

// Seed 5707720. A gateway that flaps wins contests until the budget is spent, and then trickles.
TEST_F(Gateways, WithNoBudgetLeftOneThatFallsBehindIsLeftForARivalThatOvertookIt) {
  run(1s);
  for (Duration down = 130ms; down < 270ms; down += 30ms) {
    cut_off = {1};
    run(down);
    cut_off.clear();
    run(100ms);
  }
  ASSERT_EQ(sender->gateway(), 1);
  for (int step = 0; step < 150; ++step) {
    slower_by[1] += 10ms;
    run(20ms);
  }
  expect_all_saved();
  EXPECT_LE(to_ms(longest), 400);
}

TEST_F(Gateways, APausedGatewayCostsUnder200Ms) {
  run(1s);
  wires.frozen = {1};
  run(300ms);
  EXPECT_EQ(sender->gateway(), 2);
  run(20s);
  expect_all_saved();
  EXPECT_LE(longest, 175ms);
  EXPECT_LE(repeats(), 0.05);
}

TEST_F(Gateways, OneThatAnswersButCannotSaveCostsUnder200MsAndLittleTraffic) {
  run(1s);
  cut_off = {1};
  run(60s);
  EXPECT_EQ(sender->gateway(), 2);
  expect_all_saved();
  EXPECT_LE(longest, 175ms);
  EXPECT_LE(repeats(), 0.08);
}

TEST_F(Gateways, TheStandInMayFailWhileTheFirstIsStillCutOff) {
  cut_off = {1};
  run(10s);
  wires.frozen = {2};
  run(3s);
  EXPECT_EQ(sender->gateway(), 3);
  expect_all_saved();
  EXPECT_LE(longest, 600ms);
}

TEST_F(Gateways, AnElectionMovesNobodyEvenIfItWasTheSecondThatFailed) {
  run(1s);
  wires.frozen = {2};
  stalled = true;
  run(400ms);
  stalled = false;
  run(100ms);
  EXPECT_EQ(sender->gateway(), 1);
  expect_all_saved();
  EXPECT_LE(longest, 475ms);
}

TEST_F(Gateways, ASlowClusterIsNotSentEverythingTwice) {
  saving_takes = 2s;
  run(60s);
  expect_all_saved();
  EXPECT_LE(repeats(), 0.2);
}

TEST_F(Gateways, MovingAmongOverloadedGatewaysSendsLittleTwice) {
  saving_takes = 4s;
  run(60s);
  expect_all_saved();
  EXPECT_LE(repeats(), 0.2);
}

// A handshake costs a node as much as thousands of receptions.
TEST_F(Gateways, ASlowClusterIsHardlyDialled) {
  for (const Duration slow : {300ms, 700ms, 2000ms, 4000ms}) {
    start({}, 12);
    const int before = wires.dials;
    for (int spell = 0; spell < 6; ++spell) {
      saving_takes = slow;
      run(7s);
      saving_takes = 25ms;
      run(3s);
    }
    EXPECT_LE(wires.dials - before, slow < 1s ? 0 : 5) << to_ms(slow);
    expect_all_saved();
  }
}

TEST_F(Gateways, NoBacklogIsOfferedWhileFreshReceptionsAreRefused) {
  refusing[{1}] = Refusal::kTooFast;
  const int before = wires.dials;
  run(20s);
  EXPECT_EQ(wires.dials, before);
  EXPECT_EQ(repeats(), 0);
  expect_all_saved();
}

TEST_F(Gateways, ACrowdReturnsWithItsBacklogOneByOneAndWithLittleEach) {
  std::set<std::int64_t> seconds;  // In which the backlog's line was dialled.
  for (std::uint64_t seed = 0; seed < 100; seed += 11) {
    start({.seed = seed, .crowd = 440});
    refusing[{1}] = Refusal::kTooFast;
    run(5s);
    refusing.clear();
    received.clear();
    const SteadyTime calm = wires.now();
    while (received[{1, true}] == 0 && wires.now() - calm < 20s) {
      run(10ms);
    }
    seconds.insert((wires.now() - calm) / 1s);
    EXPECT_LT((received[{1, true}]), 600);
    expect_all_saved();
  }
  EXPECT_GE(seconds.size(), 9U);
}

TEST_F(Gateways, WithNoBudgetLeftASilentGatewayIsStillLeftQuickly) {
  for (const NodeId silent : {1, 2}) {
    for (Duration stall = 1200ms; stall < 3500ms; stall += 300ms) {
      stalled = true;
      run(stall);
      wires.frozen = {silent};
      run(300ms);
      stalled = false;
      run(400ms);
      EXPECT_LE(sender->outbox().receptions() - sender->outbox().old_receptions(), 12U)
          << to_ms(stall);
      wires.kill(silent);
      run(2ms);
      wires.frozen.clear();
      wires.restart(silent);
      run(20s);
    }
  }
}

TEST_F(Gateways, WhileNoneOfManyAnswersOnlyAFewAreDialled) {
  std::vector<recording::Member> many = net::TestSwitchboard::members(24);
  for (recording::Member& node : many) {
    wires.frozen.insert(node.id += 100);
  }
  net::Shortlist shortlist(wires, many, 1);
  const int before = wires.dials;
  for (int step = 0; step < 190; ++step) {
    shortlist.tend([](NodeId) { return false; });
    run(10ms, false);
  }
  EXPECT_EQ(wires.dials - before, 4);
}

TEST_F(Gateways, UnevenReceiptsSoonStopRaisingAlarms) {
  for (int second = 0; second < 120; ++second) {
    stalled = true;
    run(125ms);
    stalled = false;
    run(875ms);
  }
  EXPECT_LE(repeats(), 0.04);
}

TEST_F(Gateways, ALongLinkIsLearnedAndNotTakenForAFailure) {
  wires.delay = 80ms;
  run(10s);
  const std::uint64_t repeated = sender->receptions_sent() - heard;
  run(10s);
  EXPECT_EQ(sender->receptions_sent() - heard, repeated);
  EXPECT_EQ(sender->gateway(), 1);
}

TEST_F(Gateways, ALinkThatIsSecondsLateKeepsOneGatewayAndDrainsItsBacklog) {
  wires.dial_patience = 14s;
  for (const Duration each_way : {350ms, 1025ms, 2050ms}) {
    wires.delay = each_way;
    start({});
    run(40s);
    load_backlog(20'000);
    const int dials = wires.dials;
    run(25 * 2 * each_way + 5s);
    EXPECT_LE(wires.dials - dials, 2) << to_ms(each_way);
    ASSERT_LE(sender->outbox().receptions(), 2 * each_way / 5ms + 20) << to_ms(each_way);
    expect_all_saved();
  }
}

TEST_F(Gateways, OnALateLinkReceiptsThatAreOftenHeldUpDoNotStopABacklog) {
  wires.dial_patience = 14s;
  wires.delay = 1s;
  start({});
  run(40s);
  load_backlog(40'000);
  for (int round = 0; round < 12; ++round) {
    stalled = true;
    run(1500ms);
    stalled = false;
    run(2500ms);
  }
  EXPECT_LE(sender->outbox().old_receptions(), 500U);
  expect_all_saved();
}

TEST_F(Gateways, ABacklogDoesNotSwampALinkThatIsLateAndNarrow) {
  wires.dial_patience = 14s;
  wires.delay = 1s;
  wires.byte_takes = Duration{8ms} / 256;
  start({});
  run(40s);
  load_backlog(40'000);
  run(120s);
  EXPECT_THAT(wires.warnings, ElementsAre());
  EXPECT_LE(repeats(), 0.05);
  expect_all_saved();
}

TEST_F(Gateways, OnANarrowLinkABacklogLeavesRoomForFreshReceptions) {
  for (const int kbit_per_s : {128, 256, 1024}) {
    wires.byte_takes = Duration{8ms} / kbit_per_s;
    start({});
    run(2s);
    load_backlog(100 * kbit_per_s);
    watch_from_now();
    run(60s);
    EXPECT_LE(to_ms(longest_watched), 700) << kbit_per_s;
    EXPECT_LE(sender->outbox().old_receptions(), 0U) << kbit_per_s;
    expect_all_saved();
  }
}

TEST_F(Gateways, AGatewayMayFailWhileTheSecondCannotSave) {
  std::mt19937 random(1);
  for (int round = 0; round < 288; ++round) {
    const auto fail = [&](NodeId node, int how) {
      const std::array<std::function<void()>, 4> ways{
          [&] { cut_off.insert(node); }, [&] { refusing[{node}] = Refusal::kBusy; },
          [&] { wires.frozen.insert(node); }, [&] { wires.kill(node); }};
      ways[how % ways.size()]();
    };
    start({.seed = random(), .crowd = round / 16 % 2 == 0 ? 0U : 440U}, 5);
    run(1s);
    fail(2, round / 4);
    run(1ms * (random() % 3000));
    watch_from_now();
    fail(1, round);
    stalled = true;  // For an election, if there is one.
    run(round / 32 % 3 * 150ms);
    stalled = false;
    run(3s);
    wires.kill(1);
    wires.kill(2);
    run(2s, false);
    EXPECT_LE(to_ms(longest_watched), 1200)
        << round % 4 << " " << round / 4 % 4 << " " << round / 32 % 3;
    wires.frozen = cut_off = {};
    refusing.clear();
    wires.restart(1);
    wires.restart(2);
    run(3s, false);
  }
}

TEST_F(Gateways, AQuietStationsOnlyReceptionIsSentAgainInTime) {
  run(1s);
  run(5s, false);
  cut_off = {1};
  hear(wires.wall_clock() - 20ms);
  expect_all_saved();
  EXPECT_LE(longest, 200ms);
}

TEST_F(Gateways, ABusyGatewayIsLeftAtOnce) {
  run(1s);
  refusing[{1}] = Refusal::kBusy;
  run(20s);
  expect_all_saved();
  EXPECT_LE(longest, 60ms);
  EXPECT_LE(repeats(), 0.05);
}

TEST_F(Gateways, WhenAllAreBusyItWaitsAndThenRecoversAtOnce) {
  for (const Line line : {Line{1}, {2}, {3}, {1, true}, {2, true}, {3, true}}) {
    refusing[line] = Refusal::kBusy;
  }
  run(5s);
  EXPECT_LE(received[{1}] + received[{2}] + received[{3}], 3 * heard);
  refusing.clear();
  const int first_after = heard;
  run(100ms);
  EXPECT_TRUE(outcomes.contains(first_after));
  expect_all_saved();
}

TEST_F(Gateways, AfterAnOutageTheOldGoAsBacklogAndTheFreshFirst) {
  for (const NodeId node : {1, 2, 3}) {
    wires.kill(node);
  }
  run(10s);
  wires.restart(3);
  run(2s);
  expect_all_saved();
  EXPECT_GE((received[{3, true}]), 8500 / 5);
  EXPECT_GE(received[{3}], 1500 / 5);
  EXPECT_THAT(wires.open, ElementsAre(Line{3}));
}

TEST_F(Gateways, AStationThatReturnsSendsNoBurst) {
  for (const NodeId node : {1, 2, 3}) {
    wires.kill(node);
  }
  run(8s);
  wires.restart(1);
  while (received[{1}] == 0) {
    run(5ms);
  }
  EXPECT_LE(received[{1}], 125 / 5);
  expect_all_saved();
}

TEST_F(Gateways, AGatewayThatDiesAmidABacklogIsLeftAsQuickly) {
  run(1s);
  load_backlog(50'000);
  run(200ms);
  watch_from_now();
  wires.frozen = {1};
  run(500ms);
  EXPECT_EQ(sender->gateway(), 2);
  EXPECT_LE(to_ms(longest_watched), 175);
}

TEST_F(Gateways, ARefusedBacklogIsOfferedLessAndLessOften) {
  refusing[{1, true}] = Refusal::kBusy;
  for (int i = 0; i < 100; ++i) {
    hear(wires.wall_clock() - 1min);
  }
  run(30s, false);
  EXPECT_LE(repeats(), 12);
  refusing.clear();
  expect_all_saved();
}

TEST_F(Gateways, WhatIsOverTheRateGoesAsBacklog) {
  refusing[{1}] = Refusal::kTooFast;
  run(1s);
  expect_all_saved();
  EXPECT_EQ((received[{1, true}]), heard);
}

TEST_F(Gateways, AnUnknownStationsReceptionsAreKeptUntilItIsKnown) {
  refusing = {{{1}, Refusal::kUnknownStation}, {{1, true}, Refusal::kUnknownStation}};
  run(8s);
  EXPECT_TRUE(outcomes.empty());
  EXPECT_THAT(sender->trouble(), HasSubstr("station 7 is not in the network description"));
  EXPECT_LE(repeats(), 0.5);
  refusing.clear();
  expect_all_saved();
}

TEST_F(Gateways, WhatIsAbsurdIsGivenUp) {
  refusing[{1}] = Refusal::kAbsurd;
  hear(wires.wall_clock());
  run(3s, false);
  EXPECT_EQ(outcomes.at(0), Outcome::kRejected);
  EXPECT_EQ(repeats(), 0);
}

TEST_F(Gateways, AWallClockPastAllRangeMakesNoUploadAbsurd) {
  const WallTime before = wires.wall_clock();
  wires.wall_ahead_ns = kLatestTimeNs;
  hear(before);
  expect_all_saved();
}

TEST_F(Gateways, ABacklogPastItsBoundIsGivenBack) {
  start({.most_backlog = 100});
  for (const NodeId node : {1, 2, 3}) {
    wires.kill(node);
  }
  run(10s);
  EXPECT_EQ(sender->outbox().old_receptions(), 100U);
  EXPECT_EQ(outcomes.size() + sender->outbox().receptions(), heard);
  EXPECT_EQ(outcomes.begin()->second, Outcome::kReleased);
}

TEST_F(Gateways, EverythingIsSavedAfterAnyRunOfFaults) {
  std::mt19937 random(5);
  for (int round = 0; round < 400; ++round) {
    const auto node = static_cast<NodeId>(1 + random() % 3);
    const std::array<std::function<void()>, 6> faults{
        [&] { wires.kill(node); },
        [&] { wires.frozen.insert(node); },
        [&] { cut_off.insert(node); },
        [&] {
          refusing[{node, random() % 2 == 0}] = static_cast<Refusal>(random() % 4);
        },
        [&] { stalled = true; },
        [&] { hear(wires.wall_clock() - 1min); }};
    faults[random() % faults.size()]();
    run(1ms * (random() % 700));
    if (round % 4 == 3) {
      // What a frozen node missed is gone, so its connections cannot go on.
      std::ranges::for_each(wires.frozen, [&](NodeId frozen) { wires.kill(frozen); });
      run(2ms);
      wires.frozen = cut_off = {};
      refusing.clear();
      stalled = false;
      std::ranges::for_each(std::array{1, 2, 3}, [&](NodeId any) { wires.restart(any); });
    }
  }
  expect_all_saved();
}

}  // namespace
}  // namespace wam::station
