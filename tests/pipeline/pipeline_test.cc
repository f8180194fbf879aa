#include "recording/pipeline.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <algorithm>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "recording/file_ticks.h"
#include "sim/run_files.h"

namespace wam::recording {
namespace {

using engine::Publication;
using engine::Report;
using Publications = std::vector<Publication>;

constexpr std::size_t kTicksPerSecond = 40;

std::vector<TickOrder> fly(const sim::Scenario& scenario, std::uint64_t seed, double seconds) {
  const ScratchFolder folder;
  const sim::World world(scenario, seed, seconds);
  const WallTime start{world.default_start_ns()};
  sim::RunFiles files(folder.path(), world, start, sim::RunFiles::Contents::kEverything);
  sim::Simulation simulation(world, start, seconds);
  for (sim::Slice slice; simulation.next(slice);) {
    files.append(slice);
  }
  const auto network = std::make_shared<const Network>(world.network());
  std::vector<TickOrder> orders;
  for (FileTicks ticks(folder.path() / "receptions.csv"); auto tick = ticks.next();) {
    orders.push_back(order_of(std::move(*tick), network));
  }
  return orders;
}

const std::vector<TickOrder>& flown() {
  static const std::vector<TickOrder> kOrders = fly(sim::load_scenario("small"), 5, 14);
  return kOrders;
}

void run(Pipeline& pipeline, std::span<const TickOrder> orders, int threads, Publications& all) {
  auto next = orders.begin();
  pipeline.run([&] { return next != orders.end() ? std::optional(*next++) : std::nullopt; },
               [&](const TickResult& result) { all.push_back(result.publication); }, threads);
}

Publications run(std::span<const TickOrder> orders, int threads = 2) {
  Pipeline pipeline;
  Publications all;
  run(pipeline, orders, threads, all);
  return all;
}

std::vector<Report> reports_of(std::span<const Publication> publications) {
  std::vector<Report> reports;
  for (const Publication& publication : publications) {
    reports.insert(reports.end(), publication.reports.begin(), publication.reports.end());
  }
  return reports;
}

TEST(Pipeline, GivesTheSameReportsOnAnyNumberOfThreads) {
  const Publications alone = run(flown(), 1);
  EXPECT_GT(reports_of(alone).size(), 200U);
  EXPECT_TRUE(alone == run(flown(), 6));
}

TEST(Pipeline, DealsTheTicksOfAStrandInOrder) {
  constexpr std::size_t kStrandTicks = 37;
  std::vector<TickOrder> orders = flown();
  std::vector<std::size_t> dealt(orders.size() / kStrandTicks + 1);
  for (std::size_t i = 0; i < orders.size(); ++i) {
    orders[i].strand = i / kStrandTicks;
    orders[i].deal = [&dealt, i](engine::TickInput& input) {
      flown()[i].deal(input);
      EXPECT_EQ(dealt[i / kStrandTicks]++, i % kStrandTicks);
    };
  }
  EXPECT_TRUE(run(orders, 6) == run(flown()));
}

TEST(Pipeline, GoesOnFromACheckpointAsIfItHadNeverStopped) {
  Publications pieces;
  Pipeline pipeline;
  for (std::span<const TickOrder> rest = flown(); !rest.empty();) {
    const std::size_t count = std::min<std::size_t>(rest.size(), 53);
    run(pipeline, rest.first(count), 2, pieces);
    rest = rest.subspan(count);
    Checkpoint checkpoint;
    pipeline.save(checkpoint);
    EXPECT_EQ(checkpoint.tick, pieces.back().tick);
    pipeline = Pipeline::load(checkpoint).value();
  }
  EXPECT_TRUE(pieces == run(flown()));
}

// Publishers compare their states, so a loaded one must equal the original to the last byte.
TEST(Pipeline, ALoadedCopyStaysTheSameAmidFaultsAndSharedAddresses) {
  const sim::Scenario scenario = sim::parse_scenario(R"(
    network = {area_km2 = 30_000, stations = 20, airports = 2}
    traffic = {aircraft = 60, mode_ac_share = 0.15, shared_address_aircraft = 3}
    faults_per_minute = {link_stall = 10, clock_step = 5, reboot = 3, beacon_outage = 3}
    standing_faults = {misplaced_station = 1, misplaced_beacon = 1, duplicates = 1}
  )",
                                                     "faults");
  const std::vector<TickOrder> orders = fly(scenario, 3, 25);
  Pipeline original;
  Publications all;
  for (std::span<const TickOrder> rest = orders; !rest.empty();) {
    const auto piece = rest.first(std::min<std::size_t>(rest.size(), 37));
    rest = rest.subspan(piece.size());
    Checkpoint ours;
    original.save(ours);
    Pipeline copy = Pipeline::load(ours).value();
    Publications copied;
    run(original, piece, 2, all);
    run(copy, piece, 2, copied);
    Checkpoint theirs;
    original.save(ours);
    copy.save(theirs);
    ASSERT_TRUE(std::ranges::equal(copied, std::span(all).last(piece.size()))) << ours.tick.number;
    ASSERT_TRUE(serial::encode(ours) == serial::encode(theirs)) << ours.tick.number;
  }
  EXPECT_TRUE(std::ranges::any_of(reports_of(all),
                                  [](const Report& report) { return report.target.twin != 0; }));
}

TEST(Pipeline, RefusesACheckpointOfAnotherEngine) {
  Checkpoint checkpoint;
  Pipeline().save(checkpoint);
  EXPECT_TRUE(Pipeline::load(checkpoint));
  ++checkpoint.engine_version;
  EXPECT_FALSE(Pipeline::load(checkpoint));
}

TEST(Pipeline, SkippedStagesStartAfreshAndTheFeedKeepsItsOrder) {
  std::vector<TickOrder> orders = flown();
  orders[5 * kTicksPerSecond].skipped = {kCalibratorStage};
  orders[7 * kTicksPerSecond].skipped = {kPublisherStage, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
  const Publications publications = run(orders);
  EXPECT_TRUE(publications[7 * kTicksPerSecond].reports.empty());
  EXPECT_GT(reports_of(std::span(publications).subspan(10 * kTicksPerSecond)).size(), 50U);

  std::map<engine::Target, WallTime> last;
  std::uint64_t seq = 0;
  for (const Report& report : reports_of(publications)) {
    ASSERT_EQ(report.seq, ++seq);
    ASSERT_GT(report.time, std::exchange(last[report.target], report.time));
  }
}

TEST(Pipeline, RenewsThePublisherAlikeOnAnyNumberOfThreads) {
  std::vector<TickOrder> orders = flown();
  for (const std::size_t tick : {0, 250, 251, 333}) {
    orders[tick].skipped = {kPublisherStage};
  }
  const Publications alone = run(orders, 1);
  EXPECT_EQ(alone.size(), orders.size());
  EXPECT_TRUE(alone == run(orders, 6));
}

TEST(Pipeline, WhatAStageThrowsComesOut) {
  std::vector<TickOrder> orders = flown();
  orders[100].deal = [](engine::TickInput&) { throw Error("no block"); };
  EXPECT_THROW(run(orders, 1), Error);
  EXPECT_THROW(run(orders, 6), Error);
}

TEST(Pipeline, AStationThatIsRemovedIsNotUsedFromThatTick) {
  constexpr std::size_t kEdit = 8 * kTicksPerSecond;
  const StationId removed = reports_of(run(flown())).back().stations.front();
  Network network = *flown().front().network;
  ++network.revision;
  std::erase_if(network.stations, [&](const Station& station) { return station.id == removed; });
  const auto edited = std::make_shared<const Network>(network);
  std::vector<TickOrder> orders = flown();
  for (TickOrder& order : std::span(orders).subspan(kEdit)) {
    order.network = edited;
  }
  const Publications publications = run(orders);
  // The publisher may hold a Mode A/C fix for a few ticks.
  const std::vector<Report> after = reports_of(std::span(publications).subspan(kEdit + 8));
  EXPECT_GT(after.size(), 100U);
  for (const Report& report : after) {
    EXPECT_THAT(report.stations, testing::Not(testing::Contains(removed)));
  }
}

TEST(FileTicks, ALongSilenceIsOneTickAndDisorderIsNamed) {
  ScratchFolder folder;
  FileTicks ticks(folder.write("receptions.csv", std::string(kReceptionsHeader) +
                                                     "1,5,7000,-9,1800000000010000000\n"
                                                     "1,6,7000,-9,1900000000010000000\n"
                                                     "1,7,7000,-9,1900000000000000000\n"));
  EXPECT_EQ(ticks.next().value().tick.time.ns, 1'800'000'000'025'000'000);
  const auto read_on = [&] {
    for (int i = 0; i < 100; ++i) {
      EXPECT_TRUE(ticks.next().value().rows.empty());
    }
  };
  EXPECT_THAT(read_on, testing::ThrowsMessage<Error>(testing::HasSubstr("receptions.csv:4:")));
}

}  // namespace
}  // namespace wam::recording
