// What each node tells every other about itself, twenty times a second. Pledges take part in
// founding an epoch. The rest is not agreed on: it steers work, and never decides a report.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/bundle_note.h"
#include "cluster/compute/units.h"
#include "cluster/peers/links.h"
#include "cluster/shell.h"
#include "engine/tick.h"
#include "recording/cut.h"
#include "recording/recording.h"

namespace wam::cluster {

using engine::LaneId;
using engine::LaneSet;
using engine::TickNumber;
using recording::Position;

// One life of etcd.
struct Epoch {
  std::uint32_t number = 0;
  std::uint64_t token = 0;
  Position head;                // The pledged cut. The epoch's first follows this or a higher one.
  std::vector<NodeId> imposed;  // Its first electors, if an operator's order has left one out.
  bool on_copies = false;       // So later ticks may have been published, and lost.
  // Only nodes without a vote had the head, so its blocks and the engine's state may be on no disk.
  bool past_is_lost = false;

  bool operator==(const Epoch&) const = default;
};

// A voter's word that it has left the old epoch, and how far that got.
struct Pledge {
  std::uint64_t nonce = 0;
  Position head;
  std::uint32_t last_epoch = 0;
  Position settings;
  std::vector<NodeId> founders;
  bool ordered = false;  // The operator has left an elector out of them.
  WallTime time;
  bool on_own_folder = true;      // Not on a copy, or on one that was emptied.
  bool knows_of_history = false;  // Its cluster file says that there has been one.
  TickNumber stored = 0;          // The last that its disk had when it started.
};

struct VoterNews {
  enum class Phase : std::uint8_t { kOutside, kPledged, kJoining, kMember };

  Phase phase = Phase::kOutside;
  Epoch epoch;
  bool working = false;  // Its etcd member has answered lately, so that etcd has a quorum.
  bool leads = false;    // That member is etcd's leader, as far as it knows.
  // It works, answers for itself, and is an elector that keeps up: a vote to rely on if another
  // fails.
  bool dependable = false;
  bool spare_seat = false;  // Its etcd has four, or may still have, and needs three for a quorum.
  std::uint32_t promised = 0;  // It joins no epoch before this one.
  Position top;                // Of the cuts that it knows.
  std::optional<Pledge> pledge;
  Digest pledges_seen = 0;  // Of every voter's pledge, once it has them all.
};

// See consensus/history_guard.h and inquiry.h.
struct HistoryNews {
  std::uint64_t branch = 0;            // The last of its lineage.
  bool first_hand = false;             // It has more of its history than hearsay.
  bool running = false;                // It has just seen one settled.
  std::vector<std::uint64_t> refused;  // The last branches of other histories.
  BundleNote note;
  std::uint8_t vouching = 0;  // Its stations that saw the last stop begin, up to kWitnesses.
  TickNumber consumed = 0;    // The last that any of its consumers says it has had.
  std::optional<WallTime> newest_report;  // Zero if it no longer has that report.
};

struct CheckpointNews {
  TickNumber tick = 0;  // 0: it has none.
  // Of that tick's cut, which tells whose history it is. 0 if it is an engine's empty start.
  Digest cut = 0;
  std::uint32_t epoch = 0;
  std::uint32_t engine_version = 0;  // Just after an upgrade it is not the node's.
  Digest contents = 0;

  bool operator==(const CheckpointNews&) const = default;
};

struct PlanRevision {
  std::uint64_t number = 0;
  Digest contents = 0;

  auto operator<=>(const PlanRevision&) const = default;
};

constexpr TickNumber kLiveWithinTicks = 12;

struct EngineNews {
  std::uint32_t version = 0;
  bool out_of_service = false;
  PlanRevision plan;
  UnitSet wanted;  // Send it these units' input.
  UnitSet live;    // It computes these, less than kLiveWithinTicks behind the publishers.
  UnitSet disputed;
  TickNumber computed = 0;              // By its calibrator.
  std::optional<TickNumber> published;  // None if it runs no publisher.
  bool publishing_live = false;
  CheckpointNews checkpoint;
  TickNumber stored_checkpoint = 0;  // Its newest whose reports are all on a disk.
  std::vector<recording::Skip> failures;
  // No later cut may skip a stage for these failures, since the node then tries it again.
  TickNumber failures_stand_until = 0;
  // The furthest that it knows any publisher to have been. It does not fall when they go back.
  TickNumber ever_published = 0;
  std::optional<TickNumber> on_no_disk;  // The first that it seeks, and every member says it lacks.
};

struct StorageNews {
  bool storing = true;
  recording::DiskUse disk;
  std::optional<Duration> disk_lasts;
  bool repairing = false;
  bool short_of_copies = true;     // Until every node is known to hold its share of history.
  bool unread_too_long = false;    // See longest_unread().
  std::vector<NodeId> drained;     // Leaving nodes whose share is held elsewhere,
  TickNumber drained_through = 0;  // up to this tick.
  recording::Floors floors;        // The least for the next cut.
  std::optional<recording::Floors> true_floors;  // If those of the cuts have gone wrong.
};

// For the all-clear. See upkeep/margin_watch.h.
struct MarginNews {
  WallTime synced;             // The time of the newest cut on its disk.
  std::optional<NodeId> slow;  // A member whose disk, or link to this node, is too slow to rely on.
  std::optional<NodeId> etcd_out_of_reach;  // A voter.
};

// For the verdict.
struct ServiceNews {
  std::string certificate_serial;
  std::optional<WallTime> certificate_expires;
  std::optional<WallTime> client_certificate_expires;  // The first of its stations' and feeds'.
  bool disagrees = false;                              // With every other publisher, of late.
};

// On a node's processors, of late. For the whole cluster, on its links too.
enum class Pressure : std::uint8_t {
  kIdle,
  kBusy,     // It has mostly had something to compute.
  kStarved,  // Even its own thread, which carries blocks and cuts, has to wait.
};

// Of its gateway.
struct BlockCounts {
  std::uint64_t sealed = 0;   // Since the node started.
  std::uint64_t waiting = 0;  // The latest of those, which are neither settled nor given up.
  bool hold_backlog = false;  // Some of the last half second do.
};

// What the clocks of the agents that talk to its gateway read a moment ago.
struct AgentClocks {
  std::uint32_t stations = 0;
  std::vector<WallTime> quantiles;  // Each stands for an equal share of them.
};

struct Heartbeat {
  std::uint64_t life = 0;  // Drawn anew at each start of the node.
  WallTime wall_clock;
  AgentClocks agents;
  std::vector<NodeId> hears;
  LinkNews links;
  Position settings;
  std::vector<Digest> descriptions;  // That it holds.
  BlockCounts blocks;
  Pressure pressure = Pressure::kIdle;
  bool may_be_starved = false;  // It is, or shows the first signs.
  VoterNews voter;
  HistoryNews history;
  EngineNews engine;
  StorageNews storage;
  MarginNews margin;
  ServiceNews service;
};

}  // namespace wam::cluster
