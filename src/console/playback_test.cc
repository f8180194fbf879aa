#include "console/playback.h"

#include <gtest/gtest.h>
#include <thread>

#include "base/scratch_folder.h"
#include "console/documents.h"
#include "recording/recording.h"
#include "recording/sample_data.h"

namespace wam::console {
namespace {

using recording::sample::kStart;

// Ticks stop after 5 s and go on at 12 s, but for one that was proposed meanwhile. All are fit.
class RecordedStop : public testing::Test {
 protected:
  explicit RecordedStop(Duration fast_by = 0s) {
    std::vector<recording::Cut> cuts;
    std::vector<engine::Publication> publications;
    for (Duration since = 0s; since < 15s; since += 25ms) {
      if (since <= 5s || since == 7s || since >= 12s) {
        recording::Cut cut = recording::sample::cut_after(cuts.empty() ? nullptr : &cuts.back());
        cut.tick.time = kStart + since + (since >= 1s && since < 2s ? fast_by : 0s);
        if (cut.settings) {
          cut.settings->network.beacons = {{.address = 1}, {.address = 2}};
        }
        engine::Publication& publication = publications.emplace_back();
        publication.tick = cuts.emplace_back(cut).tick;
        if (since % 1s == 0s) {
          publication.condition = {.unusable_beacons = {2}};
          publication.verdict = {.fitness = engine::Fitness::kFit};
        }
      }
    }
    recording::Recording recording(recording::real_file_system(), folder.path());
    recording.save_settings(cuts.front().settings.value());
    recording.append_cuts(cuts);
    recording.append_publications(publications);
  }

  RecordedMoment at(Duration since) {
    for (;; std::this_thread::sleep_for(1ms)) {
      if (const auto moment = playback.at(kStart + since, kStart + 30s)) {
        return *moment;
      }
    }
  }

  ScratchFolder folder;
  Playback playback{folder.path()};
};

TEST_F(RecordedStop, IsNotShownAsFitForLongerThanAFeedSaidSo) {
  for (const Duration since : {4500ms, 5900ms, 12100ms}) {
    EXPECT_EQ(at(since).verdict.value().fitness, engine::Fitness::kFit) << at(since).why_empty;
  }
  for (const Duration since : {6100ms, 7100ms, 9000ms, 11900ms}) {
    EXPECT_EQ(at(since).verdict, engine::verdict_on_silence(kStart + 5s)) << to_seconds(since);
  }
}

TEST_F(RecordedStop, SaysWhichBeaconsWereInUseBeforeIt) {
  const auto beacons = recorded_overview(at(4s), {}).at("picture").at_pointer("/health/beacons");
  EXPECT_EQ(beacons.at(0).at("usable"), true);
  EXPECT_EQ(beacons.at(1).at("usable"), false);
}

// Tick time is an hour fast in the second second.
struct RecordedLeap : RecordedStop {
  RecordedLeap() : RecordedStop(1h) {}
};

TEST_F(RecordedLeap, HidesNothingOfTheTimeAfterItsCorrection) {
  for (const Duration since : {500ms, 2500ms, 4500ms, 13000ms}) {
    EXPECT_TRUE(at(since).verdict) << to_seconds(since);
  }
}

TEST(RecordedAttack, IsSaidToGoOnOnlyWhileItShows) {
  RecordedMoment moment{kStart + 1s, std::make_shared<recording::Settings>()};
  moment.verdict = {.interference = {{.seen = kStart, .aircraft = {1, 2, 3, 4}}}};
  const auto text = [&] {
    return std::string(recorded_overview(moment, {})
                           .at("cluster")
                           .at_pointer("/verdict/interference/0/text")
                           .as_string());
  };
  EXPECT_TRUE(text().ends_with("for 4 aircraft")) << text();
  moment.time = kStart + 6s;
  EXPECT_TRUE(text().ends_with("has shown no sign for 6 s")) << text();
}

}  // namespace
}  // namespace wam::console
