// Stores what this node publishes, and serves it to consumers, each at its own pace.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "cluster/publish/feed_protocol.h"
#include "cluster/publish/publishing.h"
#include "cluster/status/disk_alarm.h"
#include "cluster/ticks/tick_clock.h"

namespace wam::cluster {

class FeedServer {
 public:
  FeedServer(Mesh& mesh, Jobs& jobs, const TickClock& clock)
      : mesh_(mesh), jobs_(jobs), clock_(clock), alarm_(mesh, "reports"), started_(mesh.now()) {}

  void on_publication(const SharedPublication& publication);
  void on_subscribe(ClientId client, const Subscribe& subscribe, std::uint8_t version);
  void on_closed(ClientId client) { subscribers_.erase(client); }
  void tell_everyone(const ClusterCondition& condition);
  void poll();
  // The last call. Stores all that was sent, and says that it is all. Throws Error.
  void close(recording::Recording& recording) const;

  // Whether the newest publication is of the present.
  [[nodiscard]] bool live() const;
  void add_problems(std::vector<std::string>& problems) const { alarm_.add_problem(problems); }

 private:
  struct Recent {
    SharedPublication publication;
    std::array<SharedBytes, kFeedFormat.version> messages;  // By version, made when first sent.
  };
  struct Subscriber {
    std::uint8_t version = kFeedFormat.version;
    std::optional<std::uint64_t> next_seq;  // None until one who starts at the present has started.
    std::optional<TickNumber> next_tick;    // None until it has had a publication.
    bool reading = false;
    SteadyTime subscribed;
    std::optional<Position> welcomed_with;

    void advance_past(const engine::Publication& publication);
  };

  void serve_all();
  void welcome(ClientId client, Subscriber& subscriber);
  void turn_away_those_ahead();
  void serve(ClientId client, Subscriber& subscriber);
  [[nodiscard]] std::optional<std::size_t> next_recent(const Subscriber& subscriber) const;
  void read_stored(ClientId client, Subscriber& subscriber);
  void turn_away(ClientId client, const Unavailable& why);
  void store();

  Mesh& mesh_;
  Jobs& jobs_;
  const TickClock& clock_;
  DiskAlarm alarm_;
  SteadyTime started_;
  engine::Tick furthest_;      // That has been published since then.
  std::deque<Recent> recent_;  // Of consecutive ticks.
  std::vector<SharedPublication> unstored_;
  std::size_t stores_under_way_ = 0;
  std::map<ClientId, Subscriber> subscribers_;
  ClusterCondition condition_;  // The last that was sent.
};

}  // namespace wam::cluster
