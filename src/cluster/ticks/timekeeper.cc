#include "cluster/ticks/timekeeper.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "cluster/ticks/agents_time.h"
#include "recording/report_log.h"

namespace wam::cluster {
namespace {

// Tick time never goes back to before a report, so every later tick's time is a bound for it.
std::optional<WallTime> time_of_first_with(std::uint64_t seq, TickNumber from, TickNumber to,
                                           const recording::Recording& recording) {
  constexpr TickNumber kTicksPerRead = 1024;
  for (; from <= to; from += kTicksPerRead) {
    for (const auto& publication : recording.publications_between(from, from + kTicksPerRead - 1)) {
      if (publication.first_seq >= seq) {
        return publication.tick.number > 1 ? publication.tick.time : WallTime{};
      }
    }
  }
  return std::nullopt;
}

// A gap in `seq` is a leap if no tick is missing, or only those that an upgrade passed over.
bool leaps_after(TickNumber tick, const recording::Recording& recording) {
  return !recording.publications_between(tick + 1, tick + 1).empty() ||
         std::ranges::any_of(recording.read_cuts(tick + 1, tick + recording::kMostUnstoredTicks),
                             &recording::Cut::switches_engine);
}

// Zero if there never was one. If it has expired or is missing here, the best bound on the disk.
std::optional<WallTime> time_of_report_before(std::uint64_t seq, TickNumber published,
                                              const recording::Recording& recording) {
  while (seq > 1) {
    const std::optional<engine::Publication> last = recording.publication_before(seq);
    const TickNumber tick = last ? last->tick.number : recording.floors().reports;
    if (!last || (last->first_seq + last->reports.size() != seq && !leaps_after(tick, recording))) {
      return time_of_first_with(seq, tick, published, recording);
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

void Timekeeper::poll(std::vector<AgentClock> agent_clocks) {
  const SteadyTime now = mesh_.now();
  news_ = summary_of(std::move(agent_clocks));
  std::vector<WallTime> nodes{mesh_.shell().wall_clock()};
  for (const Peer& peer : mesh_.peers()) {
    if (peer.responsive && peer.id() != mesh_.self()) {
      nodes.push_back(peer.news.wall_clock + (now - peer.news_heard));
    }
  }
  clock_.set_witnesses(std::move(nodes), agents_time(mesh_), now, mesh_.quorum());

  // A publisher that is behind does not know the newest report.
  const bool up_to_date = mesh_.mine().feed.live;
  clock_.limit_setting_back(up_to_date ? newest_report_ : std::nullopt);
  if (up_to_date && !newest_report_ && next_seq_ > 1 && !looking_ && clock_.is_far_ahead(now)) {
    look_up_newest_report();
  }
}

void Timekeeper::look_up_newest_report() {
  looking_ = true;
  jobs_.read(
      Queue::kReads,
      [seq = next_seq_, published = mesh_.mine().engine.published.value_or(0)](
          const recording::Recording& recording) {
        return time_of_report_before(seq, published, recording);
      },
      [this, next_seq = next_seq_](std::optional<WallTime> time) {
        looking_ = false;
        if (next_seq == next_seq_) {
          newest_report_ = time;
        }
      });
}

}  // namespace wam::cluster
