#include "station/thinner.h"

#include <gtest/gtest.h>

namespace wam::station {
namespace {

TEST(Thinner, SendsTheCalibratorsSampleOutsideTheWindows) {
  Thinner thinner;
  thinner.follow({7, {100ms, 25ms, 50ms}}, {});
  cluster::UploadedRun run{7, 1, 0, {}};
  std::vector<std::uint64_t> sample;
  for (std::uint8_t place = 0; place < 255; ++place) {
    const Frame altitude_reply{7, {4 << 3, 0, 0x07, 0x18, 1, 2, place}};
    run.receptions.push_back({.frame = altitude_reply});
    if (engine::route_of({.frame = altitude_reply}).common) {
      sample.push_back(place);
    }
  }
  std::vector<cluster::UploadedRun> pieces;
  EXPECT_FALSE(thinner.keeps_whole(run, {}, pieces));
  std::vector<std::uint64_t> sent;
  for (const cluster::UploadedRun& piece : pieces) {
    for (std::size_t place = 0; place < piece.receptions.size(); ++place) {
      sent.push_back(piece.first_number + place);
    }
  }
  EXPECT_GT(sample.size(), 8U);
  EXPECT_EQ(sent, sample);
}

}  // namespace
}  // namespace wam::station
