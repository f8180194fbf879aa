// Serves what this node publishes to consumers, each at its own pace.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/publish/catch_up_pace.h"
#include "cluster/publish/publisher_check.h"
#include "cluster/publish/report_queue.h"
#include "cluster/ticks/tick_clock.h"
#include "protocol/feed_protocol.h"

namespace wam::cluster {

class FeedServer {
 public:
  // `is_sought` says whether repair may yet bring the reports of a tick.
  FeedServer(Mesh& mesh, Jobs& jobs, const TickClock& clock, const ReportQueue& queue,
             std::function<bool(TickNumber)> is_sought)
      : mesh_(mesh),
        jobs_(jobs),
        clock_(clock),
        queue_(queue),
        is_sought_(std::move(is_sought)),
        started_(mesh.now()) {}

  void on_publication(const SharedPublication& publication);
  void on_subscribe(ClientId client, const Subscribe& subscribe, std::uint8_t version);
  void on_closed(ClientId client) { subscribers_.erase(client); }
  void tell_everyone(const ClusterCondition& condition);
  void poll();
  // The last call, once all that was sent is stored. Says that it is all. Throws Error.
  void close(recording::Recording& recording, const Seconded& seconded) const;

  // Whether the newest publication is of the present.
  [[nodiscard]] bool live() const;

 private:
  struct Recent {
    SharedPublication publication;
    std::array<SharedBytes, kFeedFormat.version> messages;  // By version, made when first sent.
  };
  using Messages = std::deque<std::pair<TickNumber, SharedBytes>>;
  struct Place {
    std::optional<std::uint64_t> next_seq;  // None until one who starts at the present has started.
    std::optional<TickNumber> next_tick;    // None until it has named one or had one.

    void advance_past(const engine::Publication& publication);
  };
  struct Subscriber : Place {
    std::uint8_t version = kFeedFormat.version;
    bool reading = false;
    Messages stored;         // Read from the disk and not yet sent. Its place is after them.
    Messages past_welcomes;  // The same, each with the tick that it is due before.
    TickNumber described_through = 0;  // With those, it has a welcome for each tick up to this.
    CatchUpPace pace;
    SteadyTime subscribed;
    std::optional<Position> welcomed_with;
  };
  struct Stored {
    Messages messages;
    Place after;
    std::optional<engine::Publication> leap;  // Comes next, if there are no messages.
    std::optional<TickNumber> lacking;        // The first tick that is wanted, if that is not here.
    TickNumber goes_on_at = 0;                // After that.
  };

  struct Described {
    Messages welcomes;
    TickNumber through = 0;
  };

  static Described read_welcomes(const recording::Recording& recording, TickNumber known,
                                 TickNumber tick, TickNumber last, std::uint8_t version);

  void serve_all();
  void welcome(ClientId client, Subscriber& subscriber);
  void turn_away_those_ahead();
  void serve(ClientId client, Subscriber& subscriber);
  [[nodiscard]] bool describe(ClientId client, Subscriber& subscriber, TickNumber tick);
  void send(ClientId client, Subscriber& subscriber, const SharedBytes& message);
  [[nodiscard]] std::optional<std::size_t> next_recent(const Subscriber& subscriber) const;
  void read_stored(ClientId client, Subscriber& subscriber);
  void on_stored(ClientId client, const std::optional<Stored>& stored, bool waited);
  void turn_away_at_leap(ClientId client, const engine::Publication& leap);
  void turn_away(ClientId client, const Unavailable& why);

  Mesh& mesh_;
  FeedNews& news_ = mesh_.claim(&Heartbeat::feed);
  Jobs& jobs_;
  const TickClock& clock_;
  const ReportQueue& queue_;
  std::function<bool(TickNumber)> is_sought_;
  SteadyTime started_;
  engine::Tick furthest_;      // That has been published since then.
  SteadyTime live_since_;      // Without going back.
  std::deque<Recent> recent_;  // Of consecutive ticks.
  std::map<ClientId, Subscriber> subscribers_;
  ClusterCondition condition_;  // The last that was sent.
};

}  // namespace wam::cluster
