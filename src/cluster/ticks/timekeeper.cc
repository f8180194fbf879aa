#include "cluster/ticks/timekeeper.h"

#include <utility>
#include <vector>

namespace wam::cluster {

void Timekeeper::on_publication(const engine::Publication& publication) {
  if (!publication.reports.empty()) {
    newest_report_ = publication.tick.time;
  } else if (publication.first_seq == 1) {
    newest_report_ = WallTime{};
  } else if (publication.first_seq != next_seq_) {
    newest_report_.reset();
  }
  next_seq_ = publication.first_seq + publication.reports.size();
}

void Timekeeper::poll(std::optional<WallTime> agents_time) {
  const SteadyTime now = mesh_.now();
  mesh_.mine().agents_time = agents_time;
  std::vector<WallTime> readings{mesh_.shell().wall_clock()};
  if (agents_time) {
    readings.push_back(*agents_time);
  }
  std::vector<WallTime> stations;
  for (const Mesh::Peer& peer : mesh_.peers()) {
    if (peer.responsive && peer.id() != mesh_.self()) {
      readings.push_back(peer.news.wall_clock + (now - peer.news_heard));
    }
    if (peer.responsive && peer.news.agents_time) {
      stations.push_back(*peer.news.agents_time);
    }
  }
  clock_.set_witnesses(std::move(readings), stations, now, mesh_.quorum());

  // A publisher that is behind does not know the newest report.
  const bool up_to_date = mesh_.mine().engine.publishing_live;
  clock_.limit_setting_back(up_to_date ? newest_report_ : std::nullopt);
  if (up_to_date && !newest_report_ && next_seq_ > 1 && !looking_ && clock_.is_far_ahead(now)) {
    look_up_newest_report();
  }
}

void Timekeeper::look_up_newest_report() {
  looking_ = true;
  jobs_.read(
      Queue::kReads,
      [seq = next_seq_ - 1](const recording::Recording& recording) {
        const auto found = recording.read_publications(seq, 1);
        return found.empty() ? std::nullopt : std::optional(found.front().tick.time);
      },
      [this, next_seq = next_seq_](std::optional<WallTime> time) {
        looking_ = false;
        if (next_seq == next_seq_) {
          newest_report_ = time;
        }
      });
}

}  // namespace wam::cluster
