#include "cluster/consensus/inquiry.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "recording/lineage.h"

namespace wam::cluster {
namespace {

using recording::Branch;

// An agent dials again within 1 s, and has its first answer within 400 ms.
constexpr TickNumber kTicksToConnect = 1400ms / engine::kTickLength;
// A mark is no older than a keep-alive on a link that is 2 s late.
constexpr TickNumber kMarksLagBy = 3s / engine::kTickLength;
// Time to reboot every machine. It is too little to take snapshots, go on, and put them back,
// except in a drill.
constexpr Duration kShortStop = 10min;
// A leap stops the feeds that promise every report. Once those have settled in, no one station
// may do that.
constexpr TickNumber kOneIsHeardFor = 10min / engine::kTickLength;

}  // namespace

Inquiry::Inquiry(const View& view, const recording::Lineage& lineage, TickNumber last)
    : view_(view), lineage_(lineage), last_(last) {
  WallTime now;  // A start by clocks that were ahead made no stop long.
  bool may_have_had_history = false;
  for (const Peer& peer : view.peers()) {
    const PastNews& news = peer.news.past;
    newest_report_ = std::max(newest_report_, news.newest_report);
    now = std::max(now, peer.news.wall_clock);
    may_have_had_history |= news.note.left_open || news.note.is_old;
  }
  for (const Branch& branch : std::views::reverse(lineage)) {
    const bool is_first = branch.first_tick <= 1;
    if (recording::is_break(branch) || newest_report_ >= branch.began ||
        (is_first && !may_have_had_history)) {
      break;
    }
    is_waiting_ = last + 1 < branch.first_tick + kTicksToConnect;
    if (is_waiting_ || (!is_first && std::min(branch.began, now) - branch.after > kShortStop)) {
      open_stop_ = branch.first_tick;
      break;
    }
  }
}

bool Inquiry::is_lost(const HistoryMark& mark) const {
  return mark.branch != 0 && recording::has_lost_unnoticed(lineage_, last_, mark.branch, mark.tick);
}

// It was in touch when the disks end, and heard of nothing later.
bool Inquiry::vouches(const HistoryMark& mark, TickNumber first_after) const {
  return std::ranges::count(lineage_, mark.branch, &Branch::id) != 0 &&
         mark.tick + kMarksLagBy >= first_after;
}

bool Inquiry::saw_last_stop(const HistoryMark& mark) const {
  return mark.branch != lineage_.back().id && vouches(mark, lineage_.back().first_tick);
}

bool Inquiry::goes_on_unvouched() const {
  std::size_t vouching = 0;
  for (const Peer& peer : view_.peers()) {
    vouching += peer.news.gateway.vouching;
  }
  const Branch& present = lineage_.back();
  return present.cause == Branch::Cause::kResumed && newest_report_ < present.began &&
         last_ >= present.first_tick && vouching < kWitnesses;
}

bool Inquiry::may_replace(const HistoryMark& mark) const {
  return !is_lost(mark) && (!open_stop_ || vouches(mark, *open_stop_));
}

bool Inquiry::hears_one_alone() const {
  return newest_report_ < lineage_.back().began ||
         last_ < lineage_.back().first_tick + kOneIsHeardFor;
}

// It must be from before the last start.
bool Inquiry::is_believed_alone(const HistoryMark& mark) const {
  const std::uint64_t present = lineage_.back().id;
  return hears_one_alone() && is_lost(mark) && mark.branch != present &&
         (recording::epoch_of_branch(mark.branch) <= recording::epoch_of_branch(present) ||
          std::ranges::count(lineage_, mark.branch, &Branch::id) != 0);
}

// A consumer names no branch, so the stop must have had time for its tick.
bool Inquiry::was_lost_in_last_stop(TickNumber consumed) const {
  const Branch& present = lineage_.back();
  return present.cause == Branch::Cause::kResumed && hears_one_alone() && consumed > last_ &&
         std::cmp_less_equal(consumed - present.first_tick,
                             (present.began - present.after) / engine::kTickLength);
}

Inquiry::Finding Inquiry::weigh(std::span<const StationMark> marks) const {
  bool may_be_founded_again = false;
  for (const Peer& peer : view_.peers()) {
    if (is_believed_alone(peer.news.past.note.seen) ||
        was_lost_in_last_stop(peer.news.feed.consumed)) {
      return Finding::kBreak;
    }
    may_be_founded_again |= peer.news.past.note.left_open && !newest_report_ &&
                            std::ranges::none_of(lineage_, recording::is_break);
  }
  std::set<StationId> accusing;
  std::set<StationId> vouching;
  std::set<StationId> ignorant;
  for (const auto& [station, mark] : marks) {
    if (is_believed_alone(mark) || (mark == kNoMarksKnown && may_be_founded_again)) {
      return Finding::kBreak;
    }
    if (is_lost(mark)) {
      accusing.insert(station);
    } else if (open_stop_) {
      (vouches(mark, *open_stop_) ? vouching : ignorant).insert(station);
    }
  }
  if (accusing.size() >= kWitnesses) {
    return Finding::kBreak;
  }
  if (!open_stop_ || vouching.size() >= kWitnesses) {
    return Finding::kGoOn;
  }
  if (is_waiting_) {
    return Finding::kWait;
  }
  return ignorant.size() >= kWitnesses ? Finding::kDoubt : Finding::kGoOn;
}

}  // namespace wam::cluster
