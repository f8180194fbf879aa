#include "station/uplink.h"

#include <algorithm>
#include <utility>

namespace wam::station {
namespace {

// On shared connections. Half of it is added to the age of a report, and each step costs every
// gateway an upload.
constexpr Duration kStep = 4ms;

// A few of a sender's windows.
std::size_t most_backlog_of(std::size_t crowd) {
  return std::clamp<std::size_t>(1'000'000 / (crowd + 1), 2048, 50'000);
}

}  // namespace

void Uplink::Status::add(const Status& other) {
  handed_over += other.handed_over;
  sent += other.sent;
  saved += other.saved;
  rejected += other.rejected;
  dropped += other.dropped;
  connected &= other.connected;
  barred &= other.barred;
  if (trouble.empty()) {
    trouble = other.trouble;
  }
}

Uplink::Uplink(net::Loop& loop, const net::ClusterFile& cluster, const GatewayPlan& plan,
               const std::vector<StationId>& stations, bool connections_per_station,
               std::function<void(const Run&)> on_saved)
    : loop_(loop),
      cluster_(cluster),
      plan_(plan),
      connections_per_station_(connections_per_station),
      most_backlog_(most_backlog_of(connections_per_station ? plan.crowd() : 0)),
      on_saved_(std::move(on_saved)),
      undialled_(stations) {
  dial_more();
}

// A thread that began thousands of handshakes at once would finish none of them in time.
void Uplink::dial_more() {
  constexpr std::ptrdiff_t kMostDialling = 24;
  if (undialled_.empty()) {
    return;
  }
  std::ptrdiff_t dialling = std::ranges::count_if(
      groups_, [](const auto& entry) { return !entry.second.link->sender().is_connected(); });
  for (; !undialled_.empty() && dialling < kMostDialling; undialled_.pop_back()) {
    dialling -= std::ssize(groups_);
    group_of(undialled_.back());
    dialling += std::ssize(groups_);
  }
}

Uplink::Group& Uplink::group_of(StationId station) {
  Group*& group = group_by_station_[station];
  if (group == nullptr) {
    group = &groups_[connections_per_station_ ? station : plan_.group_of(station)];
    if (!group->link) {
      connect(*group, station);
    }
  }
  return *group;
}

void Uplink::connect(Group& group, StationId station) {
  group.link = std::make_unique<Link>(
      loop_, plan_,
      connections_per_station_ ? cluster_.station_credentials(station)
                               : cluster_.credentials(net::Role::kConcentrator),
      LinkOptions{
          .station = station, .nodes = nodes_in(cluster_), .shared = !connections_per_station_},
      std::bind_front(&Uplink::on_settled, this, std::ref(group)));
}

void Uplink::hand_over(const Reception& reception) {
  group_of(reception.station).runs.add(reception);
  ++counts_.handed_over;
}

void Uplink::hand_over(TapeHead head) {
  Group& group = group_of(head.station());
  group.link->sender().limit_backlog(most_backlog_);
  group.heads.push_back(std::move(head));
}

void Uplink::play_tapes(Group& group) {
  std::vector<Run> runs;
  if (std::size_t held = group.link->sender().outbox().old_receptions();
      held < most_backlog_ / 2 && std::exchange(group.has_put_back, false)) {
    for (TapeHead& head : group.heads) {
      for (std::size_t taken = 1; taken > 0 && held < most_backlog_ * 3 / 4; held += taken) {
        taken = head.take_again(runs);
      }
    }
    group.has_put_back = !runs.empty();
    group.link->send_backlog(std::exchange(runs, {}));
  }
  const WallTime now = net::wall_now();
  for (TapeHead& head : group.heads) {
    head.take_until(now, runs);
  }
  if (!runs.empty()) {
    counts_.handed_over += receptions_in(runs);
    group.link->send(std::move(runs));
  }
}

SteadyTime Uplink::flush() {
  dial_more();
  const SteadyTime now = net::steady_now();
  SteadyTime next =
      now + (connections_per_station_ && undialled_.empty() ? engine::kTickLength : kStep);
  for (auto& [key, group] : groups_) {
    if (now + UploadClock::kEarliness >= group.next_upload) {
      if (!group.runs.empty()) {
        group.link->send(group.runs.take());
      } else if (!group.heads.empty()) {
        play_tapes(group);
      }
      group.next_upload =
          connections_per_station_ ? group.link->sender().next_upload() : now + kStep;
    }
    next = std::min(next, group.next_upload);
  }
  return next;
}

void Uplink::drop() {
  for (auto& [key, group] : groups_) {
    counts_.dropped += receptions_in(group.runs.take());
  }
}

void Uplink::on_settled(Group& group, const Run& run, Outcome outcome) {
  if (outcome == Outcome::kReleased) {
    std::ranges::find(group.heads, run.station, &TapeHead::station)->put_back(run);
    group.has_put_back = true;
    return;
  }
  (outcome == Outcome::kSaved ? counts_.saved : counts_.rejected) += run.receptions.size();
  if (outcome == Outcome::kSaved) {
    on_saved_(run);
  }
}

Uplink::Status Uplink::status() const {
  Status status = counts_;
  status.connected = undialled_.empty();
  for (const auto& [key, group] : groups_) {
    const Sender& sender = group.link->sender();
    const bool waiting = sender.outbox().receptions() > 0;
    const bool connected = sender.is_connected();
    const bool explains = status.trouble.empty() && (waiting || !connected);
    status.add({.sent = sender.receptions_sent(),
                .connected = connected,
                .barred = !waiting || sender.is_barred(),
                .trouble = explains ? sender.trouble() : std::string()});
  }
  return status;
}

}  // namespace wam::station
