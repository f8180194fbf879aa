#include "crowding.h"

#include "engine/tiles/tiling.h"

namespace wam::simulation {

void crowd_the_tiles(World& world, Duration in_a_burst) {
  world.work_of_tile = [used = engine::Tiling(world.first_settings.network).used(), in_a_burst](
                           engine::TileId tile, engine::TickNumber tick) -> Duration {
    if (!used[tile]) {
      return {};
    }
    return (tick + 11 * tile) % 67 < 3 ? in_a_burst : 10ms;
  };
}

}  // namespace wam::simulation
