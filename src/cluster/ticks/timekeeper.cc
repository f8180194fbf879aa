#include "cluster/ticks/timekeeper.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "recording/report_log.h"

namespace wam::cluster {
namespace {

// Zero if there never was one, and none if the disk cannot show which it was.
std::optional<WallTime> time_of_report_before(std::uint64_t seq,
                                              const recording::Recording& recording) {
  while (seq > 1) {
    const std::optional<engine::Publication> last = recording.publication_before(seq);
    if (!last) {
      return std::nullopt;
    }
    const TickNumber tick = last->tick.number;
    // Either `seq` leapt at an upgrade, or some reports are missing here.
    if (last->first_seq + last->reports.size() != seq &&
        std::ranges::none_of(recording.read_cuts(tick + 1, tick + recording::kMostUnstoredTicks),
                             &recording::Cut::switches_engine)) {
      return std::nullopt;
    }
    if (!last->reports.empty()) {
      return last->tick.time;
    }
    seq = last->first_seq;
  }
  return WallTime{};
}

}  // namespace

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
      [seq = next_seq_](const recording::Recording& recording) {
        return time_of_report_before(seq, recording);
      },
      [this, next_seq = next_seq_](std::optional<WallTime> time) {
        looking_ = false;
        if (next_seq == next_seq_) {
          newest_report_ = time;
        }
      });
}

}  // namespace wam::cluster
