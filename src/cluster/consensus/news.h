// What a node's heartbeat says of its vote and its history.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/bundle_note.h"
#include "cluster/ids.h"

namespace wam::cluster {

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

// See history_guard.h.
struct HistoryNews {
  bool first_hand = false;             // It has more of its history than hearsay.
  bool running = false;                // It has just seen one settled.
  std::vector<std::uint64_t> refused;  // The last branches of other histories.
};

// See inquiry.h.
struct PastNews {
  BundleNote note;
  std::optional<WallTime> newest_report;  // Zero if it no longer has that report.
};

}  // namespace wam::cluster
