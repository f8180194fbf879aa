#include "cluster/peers/descriptions.h"

#include <gtest/gtest.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

struct ByDigest : testing::Test {
  ByDigest() {
    settings.network.airports.assign(500, {.name = std::string(166, 'a')});
    message = settings;
    names = sender.take_out(message);
  }

  TestShell shell;
  std::optional<FetchBlobs> fetch;
  BlobSlices slice;
  Blobs of_sender{
      shell, [this](NodeId, const Blobs::Message& sent) { slice = std::get<BlobSlices>(sent); }};
  Blobs of_receiver{
      shell, [this](NodeId, const Blobs::Message& sent) { fetch = std::get<FetchBlobs>(sent); }};
  Descriptions sender{shell, of_sender};
  Descriptions receiver{shell, of_receiver};
  recording::Settings settings;
  NodeMessage message;
  std::vector<Digest> names;
};

TEST_F(ByDigest, ADescriptionComesInSlicesThatMayBeLostOrRepeated) {
  EXPECT_LT(serial::encode(message).size(), 200U);
  ASSERT_EQ(receiver.put_back(message, names), names.at(0));
  receiver.seek(names[0], 1);
  ASSERT_TRUE(std::exchange(fetch, {}));
  receiver.seek(names[0], 1);
  EXPECT_FALSE(fetch);
  shell.time = shell.time + 1s;
  int slices = 0;
  for (receiver.seek(names[0], 1); fetch; ++slices) {
    of_sender.on_fetch(2, *std::exchange(fetch, {}));
    of_receiver.on_slices(1, slice);
    const auto next = std::exchange(fetch, {});
    of_receiver.on_slices(1, slice);
    EXPECT_FALSE(std::exchange(fetch, next));
  }
  receiver.collect();
  EXPECT_GT(slices, 2);
  ASSERT_EQ(receiver.put_back(message, names), std::nullopt);
  EXPECT_EQ(std::get<recording::Settings>(message), settings);
}

TEST_F(ByDigest, OnlyTheOneInForceIsKeptForLong) {
  const Digest in_force = sender.keep({});
  EXPECT_EQ(sender.held(in_force).size(), 2U);
  shell.time = shell.time + 2min;
  EXPECT_EQ(sender.held(in_force), std::vector{in_force});
  EXPECT_FALSE(of_sender.find(names[0]));
}

}  // namespace
}  // namespace wam::cluster
