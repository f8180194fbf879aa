// Explains and assesses simulated recordings that have gaps, late backlog or tracks with no squawk.
#include <gmock/gmock.h>
#include <boost/json.hpp>

#include "assess/assessment.h"
#include "assess/figures.h"
#include "assess/test_recording.h"
#include "base/scratch_folder.h"
#include "explain/verdict.h"
#include "recording/history/archive.h"
#include "recording/memory_file_system.h"
#include "sim/run_files.h"

namespace wam {
namespace {

using engine::TargetKind;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kSky = R"(
[network]
area_km2 = 20000
stations = 14
airports = 2
[faults_per_minute]
link_stall = 0
backhaul_stall = 0
dropout = 0
clock_step = 0
reboot = 0
[traffic]
aircraft = 12
mode_ac_share = 0.5
)";

class Recorded : public testing::Test {
 protected:
  // The stored reports have no squawks.
  void record(int seconds) {
    sim::RunFiles files(folder.path(), world, start, sim::RunFiles::Contents::kEverything);
    sim::Simulation simulation(world, start, seconds);
    for (sim::Slice slice; simulation.next(slice);) {
      files.append(slice);
    }
    recording::Recording recording(disk, "n1");
    assess::TestRecorder(recording, world.network(), mishaps)
        .record(folder.path() / "receptions.csv", [&](engine::Publication& publication) {
          for (engine::Report& report : publication.reports) {
            report.squawk.reset();
            reports.push_back(report);
          }
        });
  }

  recording::History open(const std::vector<recording::Path>& folders = {"n1"}) {
    return {disk, folders, [](const auto&) {}};
  }

  [[nodiscard]] explain::Query last_reported(TargetKind kind, Duration by) const {
    explain::Query query;
    for (const engine::Report& report : reports) {
      if (report.target.kind == kind && report.time < start + by) {
        query.target = report.target;
      }
    }
    EXPECT_TRUE(query.target);
    return query;
  }

  // The first 20 s, and from 30 s on.
  recording::History archives_with_a_gap() {
    record(45);
    const recording::Cut cut = open().cut(open().last_tick_before(start + 30s));
    recording::Checkpoint checkpoint;
    recording::Pipeline().save(checkpoint);
    checkpoint.tick = cut.tick;
    checkpoint.cut = cut.hash();
    checkpoint.settings.network = world.network();
    recording::Recording(disk, "n1").save_checkpoint(checkpoint);
    recording::History whole = open();
    recording::archive(whole, {std::nullopt, start + 20s}, disk, "early", [](const auto&) {});
    recording::archive(whole, {start + 31s, start + 44s}, disk, "late", [](const auto&) {});
    return open({"early", "late"});
  }

  sim::World world{sim::parse_scenario(std::string(kSky), "test"), 1, 70};
  WallTime start{world.default_start_ns()};
  assess::Mishaps mishaps;
  ScratchFolder folder;
  recording::MemoryFileSystem disk;
  std::vector<engine::Report> reports;
};

TEST_F(Recorded, TheRepliesOfATrackWithNoSquawkAreFoundByTheirPlace) {
  record(30);
  recording::History history = open();
  const explain::Evidence evidence =
      gather(history, last_reported(TargetKind::kModeAc, 22s), start + 21s, 5s);
  EXPECT_GE(tally(evidence.subjects.at(0), evidence.period).best_reply, 4U);
}

TEST_F(Recorded, BacklogIsSoughtUntilTheAircraftsStationsHaveDeliveredIt) {
  mishaps = {.outage = {start + 15s, start + 21s}, .backlog_from = start + 58s};
  record(70);
  recording::History history = open();
  const explain::Evidence evidence =
      gather(history, last_reported(TargetKind::kModeS, 15s), start + 18s, 5s);
  EXPECT_GE(tally(evidence.subjects.at(0), {start + 16s, start + 20s}).stations.size(), 4U);
}

TEST_F(Recorded, StationsWhoseBacklogHasNotComeAreNotSaidToHaveHeardNothing) {
  mishaps.is_lost = [&](const Reception& reception) {
    return sim::Span{start + 15s, start + 23s}.holds(reception.delivered);
  };
  record(25);
  recording::History history = open();
  const explain::Evidence evidence =
      gather(history, last_reported(TargetKind::kModeS, 15s), start + 19s, 2s);
  EXPECT_THAT(verdict_on(evidence.subjects.at(0), evidence).reason,
              HasSubstr("unless a silent one"));
}

TEST_F(Recorded, WhatAnOverloadPutOffIsSoughtUntilItIsSaved) {
  mishaps = {.backlog_from = start + 57s, .overload = {start + 15s, start + 24s}};
  record(70);
  recording::History history = open();
  for (const explain::Query& query :
       {last_reported(TargetKind::kModeS, 15s), explain::parse_query("000123")}) {
    const explain::Evidence evidence = gather(history, query, start + 19s, 5s);
    const explain::Subject& subject = evidence.subjects.at(0);
    EXPECT_THAT(subject.unsaved, testing::IsEmpty());
    EXPECT_EQ(verdict_on(subject, evidence).reason,
              subject.reports.empty()
                  ? "no station heard the aircraft"
                  : "the cluster was overloaded, and put off up to 90% of the receptions");
  }
}

TEST_F(Recorded, WhatAnOverloadPutOffIsNotCalledUnheardIfItWasNeverSaved) {
  mishaps = {.backlog_from = start + 1h, .overload = {start + 15s, start + 24s}};
  record(30);
  recording::History history = open();
  const explain::Evidence evidence =
      gather(history, last_reported(TargetKind::kModeS, 15s), start + 19s, 5s);
  const explain::Verdict verdict = verdict_on(evidence.subjects.at(0), evidence);
  EXPECT_THAT(verdict.reason, HasSubstr("overloaded"));
  EXPECT_THAT(verdict.details, testing::Contains(HasSubstr("still with the agent")));
}

TEST_F(Recorded, EitherSideOfAGapIsExplained) {
  recording::History history = archives_with_a_gap();
  const explain::Query query = last_reported(TargetKind::kModeS, 18s);
  for (const Duration at : {18s, 33s}) {
    EXPECT_FALSE(gather(history, query, start + at, 5s).subjects.at(0).hearings.empty());
  }
  EXPECT_THAT([&] { return gather(history, query, start + 25s, 5s); },
              ThrowsMessage<Error>(HasSubstr("is not in the recording")));
}

TEST_F(Recorded, EitherSideOfAGapIsAssessedAsItsArchiveAloneIs) {
  recording::History both = archives_with_a_gap();
  for (const auto& [name, from] : {std::pair{"early", 7s}, {"late", 31s}}) {
    assess::Request request;
    request.times = {start + from, start + from + 12s};
    recording::History alone = open({name});
    EXPECT_EQ(figures_of(assess::assess(both, request)),
              figures_of(assess::assess(alone, request)));
  }
}

TEST_F(Recorded, APeriodThatSpansAGapIsTheSumOfItsSidesWithTheGapDark) {
  recording::History both = archives_with_a_gap();
  recording::History early = open({"early"});
  recording::History late = open({"late"});
  const auto figures = [](recording::History& history) {
    return boost::json::value(figures_of(assess::assess(history, {})));
  };
  const std::array found{figures(both), figures(early), figures(late)};
  for (const char* count : {"/due_intervals", "/volumes/0/reports", "/stations/0/receptions"}) {
    const auto of = [&](int i) { return found.at(i).at_pointer(count).to_number<int>(); };
    EXPECT_EQ(of(0), of(1) + of(2)) << count;
  }
  EXPECT_EQ(found[0].at_pointer("/unrecorded/0/from_ns"), found[1].at("to_ns"));
  EXPECT_EQ(found[0].at_pointer("/unrecorded/0/to_ns"), found[2].at("from_ns"));
  EXPECT_GE(found[0].at_pointer("/volumes/0/dark_s").as_double(), 9);
  EXPECT_NE(found[0].at_pointer("/volumes/0/measures/targets_under_update_limit/result"), "within");
}

TEST_F(Recorded, AnAircraftIsNotCalledReportedForAnotherOnItsAddress) {
  mishaps.amend = [&](engine::Publication& publication) {
    for (engine::Report& report : publication.reports) {
      if (report.target.kind == TargetKind::kModeS && report.time < start + 10s) {
        report.target.twin = 1;
        report.callsign = "GONE";
      }
    }
  };
  record(25);
  recording::History history = open();
  const explain::Evidence evidence = gather(history, explain::parse_query("GONE"), start + 19s, 3s);
  EXPECT_THAT(verdict_on(evidence.subjects.at(0), evidence).reason,
              HasSubstr("another aircraft sends its address"));
}

}  // namespace
}  // namespace wam
