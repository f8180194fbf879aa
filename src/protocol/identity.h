// Who is behind a connection, as its certificate says.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "geo/network.h"
#include "geo/time.h"

namespace wam::cluster {

struct Certificate {
  std::string role;  // With `name`, as `wam issue` takes them.
  std::string name;
  std::string serial;
  WallTime expires;
  WallTime issued;
};

struct Identity {
  // From the consumer on, each may do all that the one before may.
  enum class Role : std::uint8_t {
    kStation,
    kConsumer,
    kViewer,
    kMaintainer,
    kOperator,
    kAuthority
  };

  Role role = Role::kConsumer;
  std::optional<StationId> station;  // None for a concentrator, which speaks for every station.
  std::optional<Certificate> certificate;
};

}  // namespace wam::cluster
