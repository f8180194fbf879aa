// A short look at what a centre publishes, to compare it with another.
#pragma once

#include <array>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "net/cluster_file.h"
#include "protocol/feed_protocol.h"

namespace wam::feed {

struct CentreSample {
  static constexpr Duration kLength = 1600ms;

  std::optional<cluster::Welcome> welcome;  // None if no node has answered.
  std::vector<engine::Publication> ticks;
  std::string why_silent;  // If there are none.

  [[nodiscard]] std::optional<engine::Verdict> verdict() const;  // The latest in the ticks.
};

// Ends at the welcome unless it `wants_ticks`. Throws Error if that role's keys cannot be used.
[[nodiscard]] CentreSample sample_centre(const net::ClusterFile& file, net::Role role,
                                         bool wants_ticks, const std::stop_token& stop = {});

struct Difference {
  static constexpr std::array<std::string_view, 3> kKinds{"description", "release", "picture"};

  std::string_view kind;
  std::string text;
};

using CentreNames = std::array<std::string_view, 2>;

// Pictures are compared for the time that both cover, unless that is under a second.
[[nodiscard]] std::vector<Difference> compare_centres(const CentreSample& first,
                                                      const CentreSample& second,
                                                      CentreNames names);

}  // namespace wam::feed
