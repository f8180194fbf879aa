// Which program a user needs for the ticks of some version of the engine.
#pragma once

#include <fmt/core.h>
#include <array>
#include <cstdint>
#include <string>

namespace wam::recording {

// As "wam 0.1.0 (engine version 1)".
[[nodiscard]] inline std::string release_of_engine(std::uint32_t version) {
  constexpr std::array kFirstReleases{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"};
  if (version == 0 || version > kFirstReleases.size()) {
    return fmt::format("a later wam (engine version {})", version);
  }
  return fmt::format("wam {} (engine version {})", kFirstReleases[version - 1], version);
}

}  // namespace wam::recording
