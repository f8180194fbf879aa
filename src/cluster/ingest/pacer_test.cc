#include "cluster/ingest/pacer.h"

#include <gmock/gmock.h>

#include "cluster/ingest/gateway.h"
#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

struct ListeningShell : TestShell {
  void send_to_client(ClientId client, SharedBytes message) override {
    if (const auto pace = unpack<UploadPace>(kUploadPaceFormat, *message)) {
      told.emplace_back(client, pace->period);
      sent_away += pace->prefer_another ? 1 : 0;
    } else {
      EXPECT_TRUE(unpack<Receipt>(kReceiptFormat, *message).value().refused.empty());
      ++receipts;
    }
  }

  std::vector<std::pair<ClientId, Duration>> told;
  int sent_away = 0;
  int receipts = 0;
};

TEST(Pacer, TellsThoseThatHaveOfferedOfEveryPaceButTheOneThatTheyAssume) {
  using testing::Pair;
  ListeningShell shell;
  Pacer pacer(shell);
  pacer.on_offer(1);
  pacer.set_period(25ms);
  pacer.set_period(50ms);
  pacer.set_period(50ms);
  pacer.on_offer(2);
  pacer.on_offer(2);
  pacer.on_closed(1);
  pacer.set_period(25ms);
  EXPECT_THAT(shell.told, testing::ElementsAre(Pair(1, 50ms), Pair(2, 50ms), Pair(2, 25ms)));
}

TEST(Pacer, SendsAwayAShareOfTheAgentsAndCallsThemBack) {
  ListeningShell shell;
  Pacer pacer(shell);
  for (ClientId client = 1; client <= 200; ++client) {
    pacer.on_offer(client);
  }
  pacer.set_relief(20);
  EXPECT_EQ(shell.sent_away, 40);
  pacer.set_relief(60);
  pacer.set_relief(0);
  EXPECT_EQ(shell.sent_away, 120);
  EXPECT_EQ(shell.told.size(), 240U);
}

TEST(Pacer, AGatewayTakesTheOfferWithOrWithoutOneToThin) {
  ListeningShell shell;
  Mesh mesh(shell, 1, TestMesh::settings_of(3), engine::kEngineVersion);
  Gateway gateway(mesh);
  const UploadedRun mark{kMarkStation, 0, 0};
  const UploadedRun thin{kMarkStation, 0, kOfferToThin.first_number};
  const UploadedRun pace{kMarkStation, 0, kOfferToKeepPace.first_number};
  for (const auto& [client, runs] :
       {std::pair(1, std::vector{mark, pace}), {2, {mark, thin, pace}}}) {
    ASSERT_TRUE(gateway.on_message(client, {Identity::Role::kStation},
                                   pack(kUploadFormat, Upload{.runs = runs})));
  }
  EXPECT_EQ(shell.receipts, 2);
}

}  // namespace
}  // namespace wam::cluster
