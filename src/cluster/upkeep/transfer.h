// Carries a supply from one node to another in slices, each of which is asked for once the last has
// come. Live traffic shares the link, so the slices are sized to keep its queue short, in the
// manner of LEDBAT: by how much longer than the quickest round trip they take.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/jobs.h"
#include "cluster/upkeep/messages.h"

namespace wam::cluster::upkeep {

// What all of a node's fetching may take of the network.
class Budget {
 public:
  [[nodiscard]] bool allows(SteadyTime now) const { return now >= paid_at_; }
  [[nodiscard]] std::size_t slice_bytes(NodeId peer) const;
  void on_slice(NodeId peer, std::size_t bytes, Duration round_trip, SteadyTime now);

 private:
  struct Link {
    Duration quickest{};
    std::size_t slice_bytes = 0;
    std::deque<double> delays_s_per_byte;  // Of the last few slices.
  };

  std::map<NodeId, Link> links_;
  SteadyTime paid_at_;  // When the slices so far will have been paid for.
};

// One request at a time.
class Fetcher {
 public:
  struct Fetched {
    std::vector<Bytes> slices;
    Duration gathering{};  // How long the other node's disk took.

    [[nodiscard]] Supply decode() const;  // Empty if it is malformed.
  };

  Fetcher(Matter matter, Shell& shell, Budget& budget)
      : matter_(matter), shell_(shell), budget_(budget), id_(shell.random()) {}

  void ask(NodeId peer, const Wants& wants);
  void cancel() { transfer_.reset(); }
  void poll();  // Asks for the next slice, if the budget allows.
  // Gives the whole with its last slice.
  [[nodiscard]] std::optional<Fetched> on_slice(NodeId from, Slice slice);

  [[nodiscard]] std::optional<NodeId> peer() const;  // While a request is under way.
  [[nodiscard]] bool is_stuck() const;

 private:
  struct Transfer {
    NodeId peer = 0;
    Wants wants;
    Fetched fetched;
    std::uint64_t bytes = 0;
    std::optional<SteadyTime> asked_at;  // For the next slice.
    int times_asked = 0;
  };

  Matter matter_;
  Shell& shell_;
  Budget& budget_;
  std::uint64_t id_;
  std::optional<Transfer> transfer_;
};

// Answers one request at a time from each fetcher. It has a queue of its own, or each answer would
// wait while this node packs its latest blocks.
class Supplier {
 public:
  Supplier(Shell& shell, Jobs& jobs) : shell_(shell), jobs_(jobs) {}

  void on_request(NodeId peer, Request request);
  void on_next(NodeId peer, const NextSlice& next) { send(peer, next, {}); }
  void poll();

  // Of a read that lately failed, or empty.
  [[nodiscard]] const std::string& disk_error() const { return disk_error_; }

 private:
  struct Answer {
    std::uint64_t id = 0;
    SharedBytes supply;  // Null while it is being gathered.
    SteadyTime used_at;
  };

  void send(NodeId peer, const NextSlice& next, Duration gathering);

  Shell& shell_;
  Jobs& jobs_;
  std::map<std::pair<NodeId, Matter>, Answer> answers_;
  std::string disk_error_;
  SteadyTime failed_at_;
};

}  // namespace wam::cluster::upkeep
