// The consumer's side of docs/feed-protocol.md: listens to two publishers and yields each report
// once, in order, with no gap but where `seq` leaps after a tick that it had. It does no I/O of its
// own. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "feed/bookmark.h"
#include "feed/consumer.h"
#include "feed/line_length.h"
#include "net/shortlist.h"

namespace wam::feed {

using recording::NodeId;

// The cluster cannot go on from the last report: no publisher has the next, or history has been
// restored or has begun again.
class BrokenFeed : public Error {
 public:
  using Error::Error;
};

struct MergerOptions {
  std::vector<recording::Member> members;  // From the cluster file. Publishers send newer ones.
  std::optional<std::uint64_t> from_seq;   // None: start at the present.
  std::uint64_t seed = 1;                  // Spreads consumers over the publishers.
  std::optional<Bookmark> bookmark;        // In place of `from_seq`.
  // Whether to wait for a publisher that is down or slow, if no other has what comes next.
  bool waits = true;
  // The bookmark's `next_seq` is only a bound, and all that follows its tick is wanted.
  bool rewinds = false;
};

// on_message() throws BrokenFeed, after which this is of no more use.
class Merger final : public net::Caller {
 public:
  // `switchboard` and `consumer` must outlive this.
  Merger(net::Switchboard& switchboard, const MergerOptions& options, Consumer& consumer);

  void on_open(net::Line line) override;
  void on_message(net::Line line, ByteView message) override;
  void on_closed(net::Line line, const std::string& reason) override;
  SteadyTime poll() override;

  [[nodiscard]] std::optional<std::uint64_t> next_seq() const { return next_seq_; }
  [[nodiscard]] std::optional<Bookmark> bookmark() const;
  // From just before the first publication that was passed on.
  [[nodiscard]] const std::optional<Bookmark>& origin() const { return origin_; }
  [[nodiscard]] const std::vector<recording::Member>& members() const { return members_; }
  // For a log, while no publication comes.
  [[nodiscard]] std::string why_silent() const;
  // Connects afresh to a live publisher, whose first answer gives the time to within a round trip.
  // It does nothing while the last such answer is awaited.
  void ask_the_time();
  [[nodiscard]] bool has_a_spare() const;  // Another would serve meanwhile.
  // Ticks whose second copy differed from the first.
  [[nodiscard]] std::uint64_t disagreements() const { return disagreements_; }

 private:
  struct Source {
    SteadyTime heard;
    SteadyTime published;  // Or opened.
    engine::TickNumber tick = 0;
    std::optional<std::uint64_t> asked_from;
    SteadyTime opened;
    LineLength length;
    recording::Lineage lineage;
    std::optional<cluster::ClusterCondition> condition;
    std::uint8_t version = cluster::kFeedFormat.version;
    // By the tick from which each holds. The last is of the present.
    std::map<engine::TickNumber, cluster::Welcome> welcomes;
    // Its refusal, after which it was asked for the next tick. Kept until it sends a new one.
    std::optional<cluster::Unavailable> leapt;
  };

  // The newest tick seen while looking for the present.
  struct Present {
    SteadyTime since;
    std::uint64_t next_seq = 0;
  };

  // A time in which publishers have kept saying that they are live, and nothing new has come.
  struct Wait {
    SteadyTime from;
    SteadyTime to;
  };

  // Ticks with no reports, which some publishers have left out.
  struct Gap {
    SteadyTime since;
    std::set<NodeId> left_by;
  };

  [[nodiscard]] std::vector<recording::Member> by_preference(
      std::vector<recording::Member> members) const;
  [[nodiscard]] std::optional<recording::Branch> break_at(NodeId node) const;
  void on_welcome(NodeId node, const cluster::Welcome& welcome);
  void describe(const cluster::Welcome& welcome);
  void on_publication(NodeId node, engine::Publication& publication, Digest copy);
  [[nodiscard]] bool gives_up_on_gap(NodeId node);
  void pass_on(NodeId node, engine::Publication& publication, Digest copy);
  [[nodiscard]] bool has_waited() const;
  void on_condition(NodeId node, const cluster::ClusterCondition& condition);
  void on_unavailable(NodeId node, const cluster::Unavailable& unavailable);
  void note_lack(NodeId node, const cluster::Unavailable& unavailable);
  void drop(NodeId node, const std::string& reason);
  void ask_again(NodeId node);
  void start_at_present_if_known();
  void compare(NodeId node, engine::TickNumber tick, Digest copy);
  void check_sources(SteadyTime now);

  net::Switchboard& switchboard_;
  Consumer& consumer_;
  std::uint64_t seed_;
  bool waits_;
  bool rewinds_;
  std::vector<recording::Member> members_;
  recording::Position members_since_;
  net::Shortlist shortlist_;
  std::map<NodeId, Source> sources_;
  std::map<NodeId, std::string> lacking_;  // Why each does not have next_seq_.
  std::map<NodeId, std::optional<std::uint64_t>> refused_from_;
  std::size_t publishers_ = 0;
  std::optional<recording::Position> described_since_;  // Of the consumer's last welcome.
  std::set<NodeId> maybe_older_;  // Hung up on our version, so the next line tries the one before.
  // Said that there is no such report as the next, and why, so the next line asks for the next
  // tick.
  std::map<NodeId, cluster::Unavailable> leapt_;

  std::optional<Present> present_;
  std::optional<std::uint64_t> next_seq_;
  engine::TickNumber last_tick_ = 0;
  WallTime last_time_;          // Of that tick.
  recording::Lineage lineage_;  // Of that tick.
  std::optional<Bookmark> origin_;
  SteadyTime advanced_;
  SteadyTime resumed_;  // After all had stalled, as when their link did.
  std::optional<Wait> wait_;
  std::optional<Gap> gap_;
  SteadyTime gaps_pass_until_;  // They come in runs, and each search takes time.
  SteadyTime polled_;
  SteadyTime awaits_time_until_;
  std::map<engine::TickNumber, std::pair<std::uint8_t, Digest>> first_copies_;  // With versions.
  std::uint64_t disagreements_ = 0;
};

}  // namespace wam::feed
