#include "cluster/status/deafness.h"

#include <gmock/gmock.h>

namespace wam::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Twelve stations in a row, of which the last hears twelve times as much as the first.
class Row : public testing::Test {
 protected:
  Row() {
    for (StationId id = 1; id <= 12; ++id) {
      network.stations.push_back({.id = id, .position = {36, -5 + 0.2 * id, 0}});
    }
    deafness.follow(network);
    run(30);
  }

  void run(int reviews) {
    for (int i = 0; i < reviews; ++i) {
      Deafness::Rates rates;
      for (const Station& station : network.stations) {
        rates[station.id] =
            100.0 * station.id * traffic * (kept.contains(station.id) ? kept[station.id] : 1);
      }
      deafness.review(rates);
    }
  }

  Network network;
  Deafness deafness;
  double traffic = 1;
  std::map<StationId, double> kept;
};

TEST_F(Row, TwoNeighboursThatLoseNineFramesInTenAreDeafUntilTheyAreMended) {
  kept = {{5, 0.1}, {6, 0.06}};
  run(10);
  EXPECT_THAT(deafness.deaf(), ElementsAre(5, 6));
  traffic = 0.2;
  run(50'000);
  EXPECT_THAT(deafness.deaf(), ElementsAre(5, 6));
  kept.erase(5);
  run(10);
  EXPECT_THAT(deafness.deaf(), ElementsAre(6));
}

TEST_F(Row, NoneIsDeafWhenTheSkyEmptiesOrANeighbourHearsMore) {
  traffic = 0.05;
  run(10);
  EXPECT_THAT(deafness.deaf(), IsEmpty());
  kept = {{5, 10}};
  run(10);
  EXPECT_THAT(deafness.deaf(), IsEmpty());
}

TEST_F(Row, AMomentsLossIsNoDeafness) {
  kept = {{5, 0.1}};
  run(3);
  EXPECT_THAT(deafness.deaf(), IsEmpty());
}

TEST_F(Row, ADeafStationThatIsDisabledAndEnabledIsTakenAsItIs) {
  kept = {{5, 0.1}};
  run(10);
  network.stations[0].name = "another edit";
  deafness.follow(network);
  run(30);
  EXPECT_THAT(deafness.deaf(), ElementsAre(5));
  for (const bool enabled : {false, true}) {
    network.stations[4].enabled = enabled;
    deafness.follow(network);
  }
  run(30);
  EXPECT_THAT(deafness.deaf(), IsEmpty());
}

}  // namespace
}  // namespace wam::cluster
