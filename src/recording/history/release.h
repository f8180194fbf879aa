// Which program a user needs for the ticks of some version of the engine.
#pragma once

#include <fmt/core.h>
#include <array>
#include <cstdint>
#include <string>

namespace wam::recording {

// As "0.1.0". Empty for an engine of a later release.
[[nodiscard]] inline std::string first_release_of_engine(std::uint32_t version) {
  constexpr std::array kFirstReleases{"0.1.0", "0.2.0", "0.3.0", "0.4.0",
                                      "0.5.0", "0.6.0", "0.7.0"};
  return version == 0 || version > kFirstReleases.size() ? "" : kFirstReleases[version - 1];
}

// As "wam 0.1.0 (engine version 1)".
[[nodiscard]] inline std::string release_of_engine(std::uint32_t version) {
  const std::string release = first_release_of_engine(version);
  return fmt::format("{} (engine version {})", release.empty() ? "a later wam" : "wam " + release,
                     version);
}

}  // namespace wam::recording
