// The messages between a consumer and a publisher. docs/feed-protocol.md gives the bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/envelope.h"
#include "base/release.h"
#include "engine/report.h"
#include "recording/reference_point.h"
#include "recording/settings.h"

namespace wam::cluster {

// A consumer is answered in the version that it subscribes in.
constexpr Format kSubscribeFormat{{'W', 'S', 'B'}, 6, Versions::kEditions};
constexpr Format kFeedFormat{{'W', 'F', 'D'}, 6, Versions::kEditions};

// A consumer leaves a publisher that is further behind another than this.
constexpr engine::TickNumber kMostTicksBehind = 1s / engine::kTickLength;

// From the consumer, once.
struct Subscribe {
  std::optional<std::uint64_t> from_seq;  // None: start at the present.
  serial::Edition<3> edition_3;
  // With `from_seq`, the tick after the consumer's last. Those before that report then come too.
  std::optional<engine::TickNumber> from_tick;
};

// Sent first, and again whenever it changes.
struct Welcome {
  std::vector<recording::Member> members;  // The voters among them publish.
  Network network;
  serial::Edition<2> edition_2;
  recording::Position since;   // Of the settings that these come from.
  recording::Lineage lineage;  // Of the publications that follow.
  std::optional<Geodetic> reference_point;
  serial::Edition<4> edition_4;
  std::string release;  // Of the publisher, for people to read.
  serial::Edition<5> edition_5;
  std::vector<std::string> revoked;  // Serial numbers of certificates.
};

[[nodiscard]] inline std::string this_release() {
  return program_version() + " (engine " + std::to_string(engine::kEngineVersion) + ")";
}

[[nodiscard]] inline Welcome welcome_for(const recording::Settings& settings) {
  return {.members = settings.members,
          .network = settings.network,
          .since = settings.since,
          .lineage = settings.lineage,
          .reference_point = recording::reference_point(settings),
          .release = this_release(),
          .revoked = settings.revoked};
}

// From version 4: settings that are no longer in force, ahead of the past ticks that they were for.
struct PastWelcome {
  Welcome welcome;
};

// Sent after the first welcome, and then once a second.
struct ClusterCondition {
  WallTime now;  // The publisher's estimate of tick time.
  bool live = false;
  bool survives_one_failure = false;
  std::vector<recording::NodeId> nodes_down;
};

// The publisher closes the connection after this. Another publisher may be able to serve.
struct Unavailable {
  std::string reason;
  bool past_reports_missing = false;  // As opposed to not being a publisher, or not yet.
  serial::Edition<3> edition_3;
  bool no_such_report = false;  // It lies in the future or in a leap, so no other has it either.
};

// Publications come for consecutive ticks, from `from_tick` or else the one that holds `from_seq`.
// Ticks with no reports come too, unless the publisher lacks them.
using FeedMessage =
    std::variant<engine::Publication, Welcome, ClusterCondition, Unavailable, PastWelcome>;

}  // namespace wam::cluster
