// On a folder that 0.2.0 left, with a script in place of its program.
#include "admin/prepare_upgrade.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>
#include <fstream>

#include "base/error.h"
#include "base/scratch_folder.h"
#include "feed/report_json.h"

namespace wam::admin {
namespace {

using recording::Path;
using testing::HasSubstr;
using testing::ThrowsMessage;

class PrepareUpgrade : public testing::Test {
 protected:
  PrepareUpgrade() {
    std::filesystem::copy(Path(WAM_SOURCE_DIR) / "tests/recording/format-2", folders[0],
                          std::filesystem::copy_options::recursive);
    // Its traffic had ended, so one more tick is stored, with a report.
    recording::Recording recording(recording::real_file_system(), folders[0]);
    head = recording.head().value().tick;
    last_stored = recording.published_ticks(1, head.number).back() + 1;
    const engine::Tick tick = recording.read_cuts(last_stored, last_stored).at(0).tick;
    reports = {{.seq = 289, .published = tick.time}};
    const engine::Publication stored{.tick = tick, .first_seq = 289, .reports = reports};
    recording.append_publications({&stored, 1});
    reports.push_back(reports.back());
    reports.back().published = head.time;
    ++reports.back().seq;
  }

  void write_program(const Path& program, int exit_code = 0) {
    std::string lines = "[info] a line of its log\n";
    for (const engine::Report& report : reports) {
      feed::append_json(report, lines);
    }
    create_directories(program.parent_path());
    std::ofstream(program)
        << "#!/bin/sh\nshift 4\n/bin/cp -rL \"$1\" \"$0.given\"\n/bin/cat <<'END'\n"
        << lines << "END\nexit " << exit_code;
    std::filesystem::permissions(program, std::filesystem::perms::owner_all);
  }

  PreparedUpgrade prepare(int exit_code = 0) {
    write_program(scratch.path() / "old-wam", exit_code);
    return prepare_upgrade(scratch.path() / "old-wam", folders);
  }

  // As a start of this release with no preparation leaves the folder.
  void switch_engine(bool publish) {
    recording::Recording recording(recording::real_file_system(), folders[0]);
    const recording::Cut last = recording.head().value();
    const engine::Tick tick{head.number + 1, head.time + 5s};
    const recording::Cut cut{.tick = tick,
                             .epoch = last.epoch + 1,
                             .parent = last.hash(),
                             .engine_version = engine::kEngineVersion,
                             .upgrade = {{2, engine::kEngineVersion, tick.number, tick.number}}};
    recording.append_cuts({&cut, 1});
    if (publish) {
      recording.append_publications(
          std::array{engine::Publication{.tick = tick, .first_seq = 1'000'000}});
    }
  }

  // A copy of the first folder that the old program was given.
  [[nodiscard]] Path given() const { return scratch.path() / "old-wam.given"; }

  void expect_refusal(const char* cause, int exit_code = 0) {
    EXPECT_THAT([&] { prepare(exit_code); }, ThrowsMessage<Error>(HasSubstr(cause)));
    EXPECT_FALSE(exists(folders[0] / recording::kLastReportsFile));
  }

  ScratchFolder scratch;
  std::vector<Path> folders{scratch.path() / "n1"};
  engine::Tick head;
  engine::TickNumber last_stored = 0;
  std::vector<engine::Report> reports;  // What the old program prints.
};

TEST_F(PrepareUpgrade, KeepsEveryTickFromTheLastStoredToTheHead) {
  EXPECT_EQ(prepare().next_seq, 291U);
  const auto last =
      recording::Recording(recording::real_file_system(), folders[0]).last_reports().value();
  EXPECT_EQ(last.engine_version, 2U);
  ASSERT_EQ(last.computed.size(), head.number - last_stored);
  EXPECT_EQ(last.computed.back().tick, head);
  ASSERT_EQ(last.computed.back().reports.size(), 1U);
  EXPECT_EQ(last.computed.back().reports[0].seq, 290U);
}

TEST_F(PrepareUpgrade, ANodeDoesItByItselfWithTheProgramThatWasKept) {
  write_program(scratch.path() / "programs/wam-0.3.0");
  prepare_own_upgrade(folders[0]);
  write_program(scratch.path() / "programs/wam-0.2.0", 2);
  prepare_own_upgrade(folders[0]);
  EXPECT_FALSE(exists(folders[0] / recording::kLastReportsFile));

  write_program(scratch.path() / "programs/wam-0.2.0");
  prepare_own_upgrade(folders[0] / "");
  const auto last =
      recording::Recording(recording::real_file_system(), folders[0]).last_reports().value();
  EXPECT_EQ(last.computed.back().reports.at(0).seq, 290U);

  const Path sign_of_a_run = scratch.path() / "programs/wam-0.2.0.given";
  ASSERT_GT(remove_all(sign_of_a_run), 0U);
  prepare_own_upgrade(folders[0]);
  EXPECT_FALSE(exists(sign_of_a_run));
}

TEST_F(PrepareUpgrade, GivesItsFileToTheFoldersOwner) {
  constexpr uid_t kNobody = 65534;
  if (::chown(folders[0].c_str(), kNobody, kNobody) != 0) {
    GTEST_SKIP() << "needs root";
  }
  prepare();
  struct stat file {};
  ASSERT_EQ(::stat((folders[0] / recording::kLastReportsFile).c_str(), &file), 0);
  EXPECT_EQ(file.st_uid, kNobody);
}

TEST_F(PrepareUpgrade, StoresThemAfterAStartThatWasNotPrepared) {
  switch_engine(true);
  EXPECT_EQ(prepare().reports, 1U);
  expect_refusal("lack no reports");
  const recording::Recording recording(recording::real_file_system(), folders[0]);
  EXPECT_EQ(recording.published_ticks(1, head.number).size(), head.number);
  EXPECT_EQ(recording.read_publications(290, 1).at(0).tick, head);
}

TEST_F(PrepareUpgrade, DoesNotRelyOnACopyThatEndsBeforeTheSwitch) {
  folders.push_back(scratch.path() / "copy");
  recording::Recording(recording::real_file_system(), folders[1])
      .append_cuts(recording::Recording(recording::real_file_system(), folders[0])
                       .read_cuts(1, head.number - 1));
  switch_engine(true);
  prepare();
  EXPECT_EQ(recording::CutStore(recording::real_file_system(), given()).head().value().tick, head);
}

TEST_F(PrepareUpgrade, GivesTheOldProgramNoCutInALaterFormat) {
  switch_engine(true);
  prepare();
  for (const auto& file : std::filesystem::directory_iterator(given() / recording::kCutsFolder)) {
    const Bytes start = recording::real_file_system().open(file)->read(0, kEnvelopeHeaderSize);
    EXPECT_EQ(read_envelope_header(start).format.version, 1) << file;
  }
}

TEST_F(PrepareUpgrade, RefusesWhileTheNewEngineMayStillSkipThem) {
  switch_engine(false);
  expect_refusal("no reports of the new engine");
}

TEST_F(PrepareUpgrade, RefusesAProgramThatGivesOtherReports) {
  ++reports.front().lat_e6;
  expect_refusal("does not give the reports that were stored");
}

TEST_F(PrepareUpgrade, RefusesAGap) {
  ++reports.back().seq;
  expect_refusal("report 291 where 290 is due");
}

TEST_F(PrepareUpgrade, RepeatsWhatAFailingProgramSaid) { expect_refusal("a line of its log", 2); }

TEST_F(PrepareUpgrade, RefusesWhileTheNodeRuns) {
  const recording::Recording running(recording::real_file_system(), folders[0]);
  expect_refusal("n1");
}

}  // namespace
}  // namespace wam::admin
