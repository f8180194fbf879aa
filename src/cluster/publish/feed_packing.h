// Puts a message of the feed protocol into the version that a consumer subscribed in.
#pragma once

#include <cstdint>
#include <variant>

#include "engine/unconditional.h"
#include "protocol/feed_protocol.h"

namespace wam::cluster {

[[nodiscard]] inline Bytes pack_for_consumer(FeedMessage message, std::uint8_t version) {
  constexpr std::uint8_t kFirstVersionWithFlagsOfDoubt = 4;
  constexpr std::uint8_t kFirstVersionWithClocks = 4;
  constexpr std::uint8_t kFirstVersionWithSourceOfSquawk = 6;
  if (auto* publication = std::get_if<engine::Publication>(&message);
      publication != nullptr && version < kFirstVersionWithSourceOfSquawk) {
    for (engine::Report& report : publication->reports) {
      report.emergency = engine::unconditional_emergency(report);
      report.squawk = engine::unconditional_squawk(report);
      report.squawk_stale &= !report.squawk_from_mode_a;
      if (version < kFirstVersionWithFlagsOfDoubt) {
        report.accuracy = engine::unconditional_accuracy(report);
        report.pressure_alt_ft = engine::unconditional_altitude_ft(report);
      }
    }
  }
  if (auto* welcome = std::get_if<Welcome>(&message);
      welcome != nullptr && version < kFirstVersionWithClocks) {
    for (Station& station : welcome->network.stations) {
      station.clock = ClockSource::kBeacon;  // It shares its byte with `enabled`.
    }
  }
  return pack(kFeedFormat.at(version), message);
}

}  // namespace wam::cluster
