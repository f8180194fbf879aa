#include "feed/joining/picture.h"

#include <gtest/gtest.h>

#include "base/scratch_folder.h"
#include "feed/joining/state_file.h"
#include "feed/test_reports.h"
#include "feed/writer.h"

namespace wam::feed::joining {
namespace {

struct Shown {
  explicit Shown(Duration patience) : picture({}, {}, patience) {
    picture.on_synced(picture.to_save().reserved);
    centre.add(picture.input(0, centre));
    centre.on_welcome({});
    outputs.add(make_writer({}, [this](std::string_view) { ++ticks; }));
    supply->start(std::nullopt);
  }

  void publish_a_new_track() {
    engine::Report report = test_report();
    report.target.id = report.track = ++tracks;
    centre.on_publication({.tick = {tracks, report.time}, .reports = {report}});
  }

  [[nodiscard]] int ticks_after_a_step() const {
    supply->step();
    return ticks;
  }

  Picture picture;
  // Ahead, since a new picture shows nothing of its first moment.
  FanOut centre{[] { return net::steady_now() + 1s; }, FanOut::Wants::kEverything};
  FanOut outputs{net::steady_now, FanOut::Wants::kEverything};
  net::Loop loop;
  std::unique_ptr<Supply> supply = picture.supply(loop, outputs);
  std::uint32_t tracks = 0;
  int ticks = 0;
};

TEST(JoinedPicture, ANewTrackIsWrittenBeforeItIsShown) {
  Shown shown(1h);
  shown.publish_a_new_track();
  EXPECT_EQ(shown.ticks_after_a_step(), 0);
  EXPECT_EQ(shown.picture.take_news().tracks.size(), 1U);
  shown.publish_a_new_track();
  EXPECT_EQ(shown.ticks_after_a_step(), 0);
  shown.picture.on_news_written();
  EXPECT_EQ(shown.ticks_after_a_step(), 1);
}

TEST(JoinedPicture, ADiskThatHangsDelaysOnlyTheFirstNewTrack) {
  Shown shown(100ms);
  shown.publish_a_new_track();
  for (int steps = 0; shown.ticks_after_a_step() == 0; ++steps) {
    ASSERT_LT(steps, 100);
  }
  shown.publish_a_new_track();
  EXPECT_EQ(shown.ticks_after_a_step(), 2);
}

TEST(JoinedPicture, ATrackThatBeginsDuringASaveIsInTheFileThroughout) {
  const ScratchFolder folder;
  StateFile file({}, folder.path());
  Shown shown(0s);
  file.save(shown.picture.to_save());
  file.begin_saving(shown.picture.to_save());
  shown.publish_a_new_track();
  while (file.is_saving()) {
    file.add(shown.picture.take_news());
    ASSERT_EQ(file.load().tracks.size(), 1U);
  }
}

}  // namespace
}  // namespace wam::feed::joining
