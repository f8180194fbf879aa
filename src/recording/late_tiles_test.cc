#include "recording/late_tiles.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace wam::recording {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr engine::TileId kCrowd = 1;

class LateTiles : public testing::Test {
 protected:
  // Each of two tiles ends the track with the tick's number. Returns those that the crowd's end.
  std::vector<std::uint32_t> take(std::uint8_t behind, bool began = false) {
    const engine::TileOutput made{.began = began, .ended = {{.id = ++tick}}};
    const std::array outputs{made, made};
    const auto taken = held.take(outputs, std::array{LateTile{kCrowd, behind}});
    EXPECT_EQ(taken[0], made);
    std::vector<std::uint32_t> ids;
    for (const engine::Target& target : taken[kCrowd].ended) {
      ids.push_back(target.id);
    }
    return ids;
  }

  HeldOutputs held;
  std::uint32_t tick = 0;
};

TEST_F(LateTiles, GiveEachOutputOnceAndInOrder) {
  EXPECT_THAT(take(0), ElementsAre(1));
  EXPECT_THAT(take(1), IsEmpty());
  EXPECT_THAT(take(1), ElementsAre(2));
  EXPECT_THAT(take(2), IsEmpty());
  EXPECT_FALSE(held.empty());
  EXPECT_THAT(take(0), ElementsAre(3, 4, 5));
  EXPECT_TRUE(held.empty());
}

TEST_F(LateTiles, AFreshStartVoidsWhatWasNotYetTaken) {
  EXPECT_THAT(take(1), IsEmpty());
  EXPECT_THAT(take(2, true), IsEmpty());
  EXPECT_THAT(take(0), ElementsAre(2, 3));
}

}  // namespace
}  // namespace wam::recording
