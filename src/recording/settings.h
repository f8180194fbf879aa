// What the whole cluster agrees on besides receptions. It changes only through a cut.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/edition.h"
#include "geo/network.h"
#include "geo/time.h"

namespace wam::recording {

// Lasts as long as a node is a member, and is never given to another.
using NodeId = std::uint16_t;

constexpr std::size_t kVoters = 3;  // In any cluster of more than one node.

struct Member {
  NodeId id = 0;
  std::string name;
  std::string host;
  // Stations, consumers, operators and nodes connect here. The next three ports are for etcd's
  // peers, etcd's clients and HTTP.
  std::uint16_t port = 0;
  std::string zone;      // Machines that may fail together share a zone.
  bool voter = false;    // Runs etcd, settles cuts and publishes.
  bool leaving = false;  // Takes no new work, and is removed once its blocks are held elsewhere.

  bool operator==(const Member&) const = default;
};

struct Retention {
  Duration receptions = 30 * 24h;
  Duration reports = 30 * 24h;

  bool operator==(const Retention&) const = default;

  [[nodiscard]] Retention at_least(const Retention& other) const {
    return {std::max(receptions, other.receptions), std::max(reports, other.reports)};
  }
  [[nodiscard]] bool falls_below(const Retention& other) const { return at_least(other) != *this; }
};

// Where a cut stands in history. A higher epoch wins over any tick of a lower one.
struct Position {
  std::uint32_t epoch = 0;
  std::uint64_t tick = 0;

  auto operator<=>(const Position&) const = default;
};

// A stretch of history that was made without a stop. Each epoch starts one. See lineage.h.
struct Branch {
  enum class Cause : std::uint8_t {
    kFounded,
    kFoundedAgain,
    kResumed,
    kRestored,
    kInDoubt,  // Resumed or restored: the stop was long, and no stations had seen it begin.
  };

  std::uint64_t id = 0;  // Random.
  Cause cause = Cause::kFounded;
  std::uint64_t first_tick = 0;
  WallTime began;
  WallTime after;  // The time of the tick before.

  bool operator==(const Branch&) const = default;
};

// The branches that lead to the present, oldest first.
using Lineage = std::vector<Branch>;

// Shuts out every certificate that was issued to one holder before a time, whether or not the
// authority still has a record of it.
struct RevokedHolder {
  std::string role;  // With `name`, as `wam issue` takes them.
  std::string name;
  WallTime before;

  bool operator==(const RevokedHolder&) const = default;
};

struct Change {
  std::uint32_t number = 0;  // Counts from 1.
  WallTime time;
  std::string author;
  std::vector<std::string> phrases;

  bool operator==(const Change&) const = default;
};

// See settings_log.h. Both lists are oldest first.
struct SettingsLog {
  std::vector<Change> changes;
  std::vector<std::uint64_t> superseded_rows;  // Digests of stations, beacons and airports.

  bool operator==(const SettingsLog&) const = default;
};

// Why a station is disabled, and when it should be back. Nothing enables it but a command.
struct Maintenance {
  StationId station = 0;
  std::string reason;
  WallTime until;

  bool operator==(const Maintenance&) const = default;
};

struct Settings {
  Position since;               // The cut that carried them. Zero for those of the cluster file.
  std::uint64_t cluster = 0;    // Random. Keeps the data of different clusters apart.
  std::vector<Member> members;  // By rising id.
  NodeId next_node_id = 1;
  std::uint8_t lane_copies = 2;
  Retention retention;
  std::vector<std::string> revoked;  // Serial numbers of certificates, in hex.
  Network network;
  serial::Edition<2> edition_2;
  Lineage lineage;
  std::vector<RevokedHolder> revoked_holders;
  SettingsLog log;
  std::optional<Geodetic> reference_point;  // Kept from the first change on. See reference_point.h.
  serial::Edition<4> edition_4;
  Retention least_retention{0s, 0s};  // Only the authority sets it.
  std::vector<Maintenance> maintenance;

  bool operator==(const Settings&) const = default;

  [[nodiscard]] const Member* member(NodeId id) const {
    for (const Member& candidate : members) {
      if (candidate.id == id) {
        return &candidate;
      }
    }
    return nullptr;
  }
};

}  // namespace wam::recording
