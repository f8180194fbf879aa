// Every later version must read the folders in tests/recording, each seven seconds of the small
// scenario on one node. format-2 is from 0.2.0, and its last blocks are in the intake, sorted.
// format-3 and later are from the release of that number. The sums come from what the stations had
// acknowledged and what the feed delivered.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <numeric>

#include "base/scratch_folder.h"
#include "radio/frame_text.h"
#include "recording/history/export.h"
#include "recording/history/replay.h"

namespace wam::recording {
namespace {

using testing::ElementsAre;

History stored(const char* folder) {
  const std::vector<Path> folders{Path(WAM_SOURCE_DIR) / "tests/recording" / folder};
  return {real_file_system(), folders, [](const std::string&) {}};
}

std::array<std::uint64_t, 6> sums_of_export(History& history) {
  std::array<std::uint64_t, 6> sums{};
  const auto add = [&](std::span<const Reception> receptions) {
    for (const Reception& reception : receptions) {
      const std::string frame = frame_text(reception.frame);
      sums[0] += 1;
      sums[1] += reception.station;
      sums[2] += reception.arrival.ns;
      sums[3] += reception.delivered.ns;
      sums[4] += std::accumulate(frame.begin(), frame.end(), 0);
      sums[5] -= reception.signal_centi_dbfs;
    }
  };
  read_receptions(history, {}, add, [](const engine::Tick&) {});
  return sums;
}

std::array<std::uint64_t, 4> sums_of_reports(History& history) {
  std::array<std::uint64_t, 4> sums{};
  read_published(history, {}, [&](const auto&, const engine::Publication& publication) {
    for (const engine::Report& report : publication.reports) {
      sums[0] += 1;
      sums[1] += report.time.ns;
      sums[2] += std::abs(report.lat_e6);
      sums[3] += std::accumulate(report.stations.begin(), report.stations.end(), 0U);
    }
  });
  return sums;
}

TEST(StoredRecording, Format1ExportsWhole) {
  History history = stored("format-1");
  EXPECT_THAT(sums_of_export(history), ElementsAre(23769U, 286115U, 4515380530023628675U,
                                                   4515381644896641458U, 21204177U, 43554170U));
  EXPECT_EQ(history.newest_settings().network.stations.size(), 20U);
  EXPECT_TRUE(history.checkpoint(160));
}

TEST(StoredRecording, Format1GivesItsReportsAsPublished) {
  History history = stored("format-1");
  EXPECT_THAT(sums_of_reports(history),
              ElementsAre(255U, 16062162458386059224U, 3934591171U, 22466U));
}

TEST(StoredRecording, Format2ExportsWhole) {
  History history = stored("format-2");
  EXPECT_THAT(sums_of_export(history), ElementsAre(23957U, 296283U, 11087098491982556528U,
                                                   11087099622955163105U, 21900702U, 42989310U));
  EXPECT_EQ(history.newest_settings().network.stations.size(), 20U);
  EXPECT_TRUE(history.checkpoint(160));
}

TEST(StoredRecording, Format2GivesItsReportsAsPublished) {
  History history = stored("format-2");
  EXPECT_THAT(sums_of_reports(history),
              ElementsAre(288U, 1651712053996181271U, 14822494916U, 28357U));
}

// As after an upgrade: one node packs what its intake has, and another is refilled from it.
TEST(StoredRecording, OlderFormatsArePackedAndRepairedWhole) {
  for (const char* format : {"format-1", "format-2"}) {
    const ScratchFolder scratch;
    const std::array folders{scratch.path() / "old", scratch.path() / "empty"};
    std::filesystem::copy(Path(WAM_SOURCE_DIR) / "tests/recording" / format, folders[0],
                          std::filesystem::copy_options::recursive);
    Recording old(real_file_system(), folders[0]);
    Recording refilled(real_file_system(), folders[1]);
    const std::vector<Cut> cuts = old.read_cuts(1, old.head().value().tick.number);
    std::vector<Block> fetched;
    for (const Cut& cut : cuts) {
      for (const BlockId id : cut.blocks()) {
        fetched.push_back(old.read_block(id, cut.tick.number).value());
      }
    }
    refilled.save_settings(old.settings().value());
    refilled.append_cuts(cuts);
    EXPECT_TRUE(refilled.pack_blocks(cuts, fetched).empty());
    EXPECT_TRUE(old.pack_blocks(cuts).empty());
    std::filesystem::remove_all(folders[0] / kIntakeFolder);

    History original = stored(format);
    const auto expected = sums_of_export(original);
    for (const Path& folder : folders) {
      History history(real_file_system(), {&folder, 1}, [](const std::string&) {});
      EXPECT_EQ(sums_of_export(history), expected) << format << " " << folder;
    }
  }
}

TEST(StoredRecording, Format3ExportsWhole) {
  History history = stored("format-3");
  EXPECT_THAT(sums_of_export(history), ElementsAre(23769U, 286115U, 6545375005142430991U,
                                                   6545376120015443774U, 21204177U, 43554170U));
}

TEST(StoredRecording, Format3GivesItsReportsAsPublished) {
  History history = stored("format-3");
  EXPECT_THAT(sums_of_reports(history),
              ElementsAre(259U, 4834150396100782823U, 3998235531U, 22261U));
}

TEST(StoredRecording, Format4ExportsWholeAndGivesItsReports) {
  History history = stored("format-4");
  EXPECT_THAT(sums_of_export(history), ElementsAre(23769U, 286115U, 9192720267976668706U,
                                                   9192721382849681489U, 21204177U, 43554170U));
  EXPECT_THAT(sums_of_reports(history),
              ElementsAre(266U, 17458445936211364915U, 4107474140U, 23588U));
}

TEST(StoredRecording, Format5ExportsWholeAndGivesItsReports) {
  History history = stored("format-5");
  EXPECT_THAT(sums_of_export(history), ElementsAre(23769U, 286115U, 12254932799617658284U,
                                                   12254933914490671067U, 21241614U, 43554170U));
  EXPECT_THAT(sums_of_reports(history),
              ElementsAre(246U, 18396630776796726136U, 3795706386U, 21662U));
}

// These sums are of what 0.6.0 itself exports and publishes from the folder.
TEST(StoredRecording, Format6ExportsWholeAndGivesItsReports) {
  History history = stored("format-6");
  EXPECT_THAT(sums_of_export(history), ElementsAre(23769U, 286115U, 13979017929886053094U,
                                                   13979019044759065877U, 21241614U, 43554170U));
  EXPECT_THAT(sums_of_reports(history),
              ElementsAre(245U, 16614923225852757768U, 3779875446U, 21814U));
}

TEST(StoredRecording, Format7ExportsWholeAndGivesItsReports) {
  History history = stored("format-7");
  EXPECT_THAT(sums_of_export(history), ElementsAre(23769U, 286115U, 15342104133172077823U,
                                                   15342105248045090606U, 21241614U, 43554170U));
  EXPECT_THAT(sums_of_reports(history),
              ElementsAre(255U, 16178314403688993513U, 3932682230U, 22896U));
}

// If this fails, the same ticks now give other reports. Raise kEngineVersion, and make a new
// folder.
TEST(StoredRecording, TheNewestReplaysToItsStoredReports) {
  History history = stored("format-7");
  std::vector<engine::Report> stored_reports;
  std::vector<engine::Report> replayed;
  const auto into = [](std::vector<engine::Report>& all) {
    return [&all](const auto&, const engine::Publication& publication) {
      std::ranges::copy(publication.reports, std::back_inserter(all));
    };
  };
  read_published(history, {}, into(stored_reports));
  replay(history, {}, 1, into(replayed));
  EXPECT_FALSE(replayed.empty());
  EXPECT_EQ(replayed, stored_reports);
}

}  // namespace
}  // namespace wam::recording
