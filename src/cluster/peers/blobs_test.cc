#include "cluster/peers/blobs.h"

#include <gtest/gtest.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

constexpr BlobUse kUse = BlobUse::kStart;

// Node 1 fetches from nodes 2 and 3.
struct Fetching : testing::Test {
  void seek(const Blobs::Holders& holders = {2, 3}) {
    asker.seek(kUse, std::array{Blobs::Wanted{name, holders}}, pace);
  }

  // Returns who was asked.
  NodeId answer() {
    const auto [holder, fetch] = std::exchange(request, {}).value();
    (holder == 2 ? second : third).on_fetch(1, fetch);
    asker.on_slices(holder, slices);
    return holder;
  }

  TestShell shell;
  std::optional<std::pair<NodeId, FetchBlobs>> request;
  BlobSlices slices;
  std::function<void(NodeId, Blobs::Message)> reply = [this](NodeId, const Blobs::Message& sent) {
    slices = std::get<BlobSlices>(sent);
  };
  Blobs asker{shell, [this](NodeId to, const Blobs::Message& sent) {
                request = {to, std::get<FetchBlobs>(sent)};
              }};
  Blobs second{shell, reply};
  Blobs third{shell, reply};
  SharedBytes blob = share(Bytes(1500, 7));
  Digest name = digest(*blob);
  Blobs::Pace pace{.slice_bytes = 1000};
};

TEST_F(Fetching, WhatDoesNotFitItsNameIsFetchedFromAnotherHolder) {
  SharedBytes spoiled = share(Bytes(1500, 8));
  second.offer(name, spoiled);
  third.offer(name, blob);
  seek();
  for (const NodeId holder : {2, 2, 3, 3}) {
    EXPECT_FALSE(asker.find(name));
    EXPECT_EQ(answer(), holder);
  }
  EXPECT_EQ(*asker.find(name), *blob);
}

TEST_F(Fetching, AHolderKeepsWhatItHasBegunToSend) {
  second.offer(name, blob);
  seek();
  answer();
  blob.reset();
  answer();
  EXPECT_TRUE(asker.find(name));
  slices = {};
  EXPECT_FALSE(second.find(name));
}

TEST_F(Fetching, GoesOnAtOnceWithAnotherHolderWhenOneIsOutOfReach) {
  second.offer(name, blob);
  third.offer(name, blob);
  seek();
  answer();
  seek({3});
  EXPECT_EQ(answer(), 3);
  EXPECT_TRUE(asker.find(name));
}

TEST_F(Fetching, RestsOnceEveryHolderHasLackedIt) {
  seek();
  answer();
  answer();
  EXPECT_FALSE(request);
  EXPECT_EQ(asker.misses(kUse), 2U);
}

TEST_F(Fetching, KeepsToItsPace) {
  pace.per_megabyte = 100s;
  second.offer(name, blob);
  seek();
  answer();
  shell.time = shell.time + 99ms;
  seek();
  EXPECT_FALSE(request);
  shell.time = shell.time + 1ms;
  seek();
  EXPECT_TRUE(request);
}

}  // namespace
}  // namespace wam::cluster
