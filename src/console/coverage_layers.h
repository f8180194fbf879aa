// The predicted coverage at a few heights, with the stations that are up. Each is computed on a
// thread of its own when it is asked for, since that can take longer than a page waits. Not
// thread-safe.
#pragma once

#include <future>
#include <map>
#include <string>

#include "console/http.h"
#include "engine/calibration/context.h"

namespace wam::console {

class CoverageLayers {
 public:
  [[nodiscard]] static bool offers(std::uint32_t height_m);
  // Changes whenever the layers do.
  [[nodiscard]] static std::string key_of(const engine::Context& context);

  // A document with the GeoJSON, or null until it is ready. It has the `key` that it was made for,
  // which may be old.
  [[nodiscard]] SharedText at(std::uint32_t height_m, const engine::Context& context);

 private:
  struct Layer {
    std::string key;
    SharedText text;
    std::future<SharedText> next;
    WallTime started;
  };

  std::map<std::uint32_t, Layer> layers_;
};

}  // namespace wam::console
