#include "engine/calibration/errors/echo_map.h"

#include <gtest/gtest.h>

namespace wam::engine {
namespace {

// Of ten stations that have sampled one direction, so many have a reflector there.
int doubt_of_another_direction_ns(int reflectors) {
  EchoMap::Roughness roughness;
  for (int station = 0; station < 10; ++station) {
    EchoMap map;
    for (SourceId source = 1; source <= 8; ++source) {
      map.learn(0, station < reflectors ? 200 : 0, 20 * 20, source);
    }
    map.add_to(roughness);
  }
  return EchoMap().echoes_amid(static_cast<float>(roughness.mean_ns2()))[12].sigma_ns;
}

TEST(EchoMap, OnlyReflectorsAtSeveralStationsCastDoubtOnTheRest) {
  EXPECT_LT(doubt_of_another_direction_ns(1), 5);
  EXPECT_LT(doubt_of_another_direction_ns(2), 5);
  EXPECT_NEAR(doubt_of_another_direction_ns(5), 140, 10);
}

}  // namespace
}  // namespace wam::engine
