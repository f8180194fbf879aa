// All that a node's logic needs from the world. The real shell has sockets, threads and etcd behind
// it; the simulated one has a seed.
//
// The logic runs on one thread. It calls the shell on that thread, and the shell calls back on that
// thread, never from inside one of these calls. No callback runs after the Node is gone.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "engine/for_each.h"
#include "geo/time.h"
#include "recording/settings.h"

namespace wam::cluster {

using recording::NodeId;
using ClientId = std::uint64_t;  // One connection of a station, consumer or operator. Never reused.

// Each of these runs its jobs one at a time, in order, and does not wait for the others.
enum class Queue : std::uint8_t { kBlockLog, kCutLog, kReads, kReports, kUpkeep, kSupply };

// Bulk messages travel on a connection of their own, so that they never delay live ones.
enum class Channel : std::uint8_t { kLive, kBulk };

enum class Severity : std::uint8_t { kInfo, kWarning, kError };

// This node's member of etcd, which holds one value: the newest cut. A member never reuses data.
class Register {
 public:
  enum class State : std::uint8_t {
    kStopped,  // Also after the member died or was removed.
    kJoining,  // Not yet accepted by the others.
    kMember,   // Founded, or accepted as a learner. It may have no quorum.
  };

  virtual ~Register() = default;

  // Stops any member, and starts one of a new etcd that consists of `voters`. Only members founded
  // with the same token and voters talk to each other.
  virtual void found(std::uint64_t token, const std::vector<recording::Member>& voters) = 0;
  // Stops any member, and keeps trying to enter the etcd with this token that the other voters
  // run. It removes its own earlier member and those that are not voters, enters as a learner, and
  // gets itself promoted.
  virtual void join(std::uint64_t token, const std::vector<recording::Member>& voters) = 0;
  virtual void stop() = 0;  // The member is gone on return.
  [[nodiscard]] virtual State state() const = 0;
  // Whether the member votes and answers clients itself. For some seconds after joining it may vote
  // and have its swaps answered by a peer.
  [[nodiscard]] virtual bool serves() const = 0;
  // Whether the member lives on its open connections alone, so that nobody can join through it.
  [[nodiscard]] virtual bool is_sealed() const = 0;
  [[nodiscard]] virtual bool leads() const = 0;  // It may be a second out of date.
  // Keeps trying to remove the seat of a node that no longer votes. Only for a member that votes.
  virtual void dismiss(const recording::Member& former) = 0;
  [[nodiscard]] virtual bool is_dismissing() const = 0;
  // Whether this machine has lately got through to both of that voter's etcd ports. It tries for
  // as long as it is asked.
  [[nodiscard]] virtual bool reaches(const recording::Member& voter) = 0;

  // Stores `desired` if the value is `expected` (empty: never set). `done` gets the value that is
  // there afterwards. It gets nothing if no answer came within 100 ms plus twice the recent time of
  // a swap; the swap may then still happen, at any later time. Swaps may overlap. One that desires
  // what it expects only reads, which is cheaper.
  virtual void swap(const Bytes& expected, const Bytes& desired,
                    std::function<void(std::optional<Bytes>)> done) = 0;
};

// The recent time of a swap, after one more. A voter that does not propose swaps seldom, and must
// still have forgotten a slow spell by the time that it takes over.
[[nodiscard]] constexpr Duration recent_swap_after(Duration recent, Duration took) {
  return recent + (took - recent) / (took > recent ? 16 : 4);
}

struct ThreadTime {
  SteadyTime now;
  Duration used{};  // The processor time of the calling thread.
};

// What has been sent to a client, and its machine has not yet acknowledged.
struct Transit {
  std::size_t bytes = 0;
  Duration least_round_trip{};
};

class Shell {
 public:
  virtual ~Shell() = default;

  [[nodiscard]] virtual SteadyTime now() const = 0;
  [[nodiscard]] virtual WallTime wall_clock() const = 0;
  [[nodiscard]] virtual std::uint64_t random() = 0;
  virtual void log(Severity severity, const std::string& message) = 0;

  // Members, their addresses, or the revoked certificates may have changed.
  virtual void apply(const recording::Settings& settings) = 0;

  // Messages are whole envelopes. One to a node may be lost, and is when that node is out of reach
  // or far behind with reading. Never to this node itself.
  virtual void send_to_node(NodeId node, Channel channel, SharedBytes message) = 0;
  // Arrives in order, unless the connection closes. An unknown client is ignored.
  virtual void send_to_client(ClientId client, SharedBytes message) = 0;
  [[nodiscard]] virtual std::size_t unsent_bytes(ClientId client) const = 0;
  [[nodiscard]] virtual Transit transit(ClientId client) const = 0;
  // Stops or resumes reading, which slows the sender. A few more messages may still arrive.
  virtual void pause_client(ClientId client, bool paused) = 0;
  virtual void close_client(ClientId client) = 0;  // After a short try at sending what is queued.

  // `work` runs on another thread and may block on the disk. It must not throw.
  virtual void run(Queue queue, std::function<void()> work, std::function<void()> done) = 0;
  // `work` runs on another thread, and compute_threads() of them keep the machine busy. `done` gets
  // false if it threw or crashed; after a crash `work` is never destroyed.
  virtual void compute(std::function<void()> work, std::function<void(bool)> done) = 0;
  // The same for long work that no tick waits for yet. It gives way to the other.
  virtual void compute_aside(std::function<void()> work, std::function<void(bool)> done) {
    compute(std::move(work), std::move(done));
  }
  [[nodiscard]] virtual std::size_t compute_threads() const = 0;
  // These two are for `work` to call. Idle compute threads help with the first.
  [[nodiscard]] virtual engine::ForEach for_each() { return engine::one_by_one; }
  [[nodiscard]] virtual ThreadTime thread_time() const { return {}; }

  [[nodiscard]] virtual Register& cut_register() = 0;
};

}  // namespace wam::cluster
