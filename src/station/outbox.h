// The runs that are not yet acknowledged, and which connections each has been sent on.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "net/switchboard.h"
#include "station/run.h"

namespace wam::station {

enum class Outcome : std::uint8_t {
  kSaved,
  kRejected,  // The cluster will never take it.
  kReleased,  // Given back unsaved, to stay within the bound on memory.
};

class Outbox {
 public:
  // Called once for each run added. It must not call back.
  using OnSettled = std::function<void(const Run&, Outcome)>;

  // A reception this old can be in no report, which is due within 1.5 s.
  static constexpr Duration kFreshFor = 1500ms;

  explicit Outbox(OnSettled on_settled) : on_settled_(std::move(on_settled)) {}

  // `born` is when its last reception was handed over.
  void add(Run run, SteadyTime born, SteadyTime now);

  // Valid until the next call that adds or settles anything.
  using Taken = std::vector<const Run*>;

  // The fresh runs that have not been sent on `line`, which now count as sent on it. Of those that
  // another line has had, it passes over any older than `repeat_within`, until that is kFreshFor.
  [[nodiscard]] Taken take_fresh(net::Line line, SteadyTime now, Duration repeat_within);
  // The same for old runs that are on no line, oldest first, until there are `receptions`.
  [[nodiscard]] Taken take_backlog(net::Line line, std::size_t receptions);

  void settle(const cluster::ReceptionRange& range, Outcome outcome);
  // It goes again as `reason` advises.
  void refused(net::Line line, const cluster::ReceptionRange& range, cluster::Refusal reason,
               SteadyTime now);
  void closed(net::Line line);

  // Moves runs that are as old as `fresh_for` to the backlog, and releases the newest part of a
  // backlog that holds more than `most_backlog` receptions.
  void age(SteadyTime now, Duration fresh_for, std::size_t most_backlog);

  [[nodiscard]] bool has_backlog() const { return !backlog_.empty(); }
  [[nodiscard]] std::size_t receptions() const { return receptions_; }
  [[nodiscard]] std::size_t old_receptions() const { return old_receptions_; }

 private:
  using Source = std::pair<StationId, std::uint64_t>;  // And its stream.

  struct Key {
    Source source;
    std::uint64_t first_number = 0;
  };

  struct Held {
    Run run;
    bool fresh = false;
    // The bound keeps a run from going round a large cluster while it is fresh.
    boost::container::static_vector<net::Line, 4> tried;
    boost::container::static_vector<net::Line, 4> awaited;
  };
  // By rising number. They come and go near the ends.
  using Runs = std::deque<Held>;

  struct Timed {
    Key key;
    SteadyTime time;
  };

  // How far a line has got among the fresh runs.
  struct Cursor {
    std::uint64_t first_time = 0;
    std::uint64_t repeating = 0;
  };

  [[nodiscard]] static Key key_of(const Run& run);
  [[nodiscard]] static Runs::iterator first_from(Runs& runs, std::uint64_t number);
  [[nodiscard]] Held* find(const Key& key);
  // Calls `visit` with the source's runs and the bounds of those within `range`.
  template <class Visit>
  void within(const cluster::ReceptionRange& range, Visit visit);
  void make_old(Held& held);

  OnSettled on_settled_;
  boost::unordered_flat_map<Source, Runs> runs_;
  std::size_t receptions_ = 0;
  std::size_t old_receptions_ = 0;

  // These queues may still name runs that have been settled.
  std::deque<Timed> fresh_;         // With the time of birth.
  std::uint64_t fresh_popped_ = 0;  // So fresh_[i] is fresh run number fresh_popped_ + i.
  std::map<net::Line, Cursor> next_fresh_;
  std::set<net::Line> backlog_lines_;
  std::deque<Key> backlog_;
  std::deque<Timed> parked_;  // With the time to try again.
};

}  // namespace wam::station
