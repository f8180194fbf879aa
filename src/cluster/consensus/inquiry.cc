#include "cluster/consensus/inquiry.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "recording/lineage.h"
#include "recording/seq_leap.h"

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

std::uint64_t believed(std::uint64_t seen) { return seen <= recording::kHighestSeq ? seen : 0; }

}  // namespace

Inquiry::Inquiry(const View& view, const recording::Lineage& lineage, const recording::Cut& last)
    : view_(view),
      lineage_(lineage),
      last_(last.tick.number),
      seq_clock_(recording::seq_clock(last)) {
  bool may_have_had_history = false;
  for (const Peer& peer : view.peers()) {
    const PastNews& news = peer.news.past;
    newest_report_ = std::max(newest_report_, news.newest_report);
    now_ = std::max(now_, peer.news.wall_clock);
    may_have_had_history |= news.note.left_open || news.note.is_old;
  }
  for (const Branch& branch : lineage) {
    if (recording::is_break(branch) && newest_report_ <= branch.after) {
      parting_ = landing_ ? parting_ : &branch;
      landing_ = recording::landing_by_clock(last, branch);
    }
  }
  for (const Branch& branch : std::views::reverse(lineage)) {
    const bool is_first = branch.first_tick <= 1;
    if (recording::is_break(branch) || newest_report_ >= branch.began ||
        (is_first && !may_have_had_history)) {
      break;
    }
    is_waiting_ = last_ + 1 < branch.first_tick + kTicksToConnect;
    // A start by clocks that were ahead made no stop long.
    if (is_waiting_ || (!is_first && std::min(branch.began, now_) - branch.after > kShortStop)) {
      open_stop_ = branch.first_tick;
      break;
    }
  }
}

bool Inquiry::is_lost(const HistoryMark& mark) const {
  return mark.branch != 0 &&
         (recording::has_lost_unnoticed(lineage_, last_, mark.branch, mark.tick) ||
          outruns_leap(seen_by(mark)));
}

bool Inquiry::lacks(const HistoryMark& mark) const {
  const auto branch = std::ranges::find(lineage_, mark.branch, &Branch::id);
  return mark.branch != 0 && mark.branch != lineage_.back().id &&
         (branch == lineage_.end() || mark.tick >= std::next(branch)->first_tick);
}

// An epoch is not behind its founders' clocks, and no tick is shorter than the usual.
std::uint64_t Inquiry::seen_by(const HistoryMark& mark) const {
  if (!lacks(mark)) {
    return 0;
  }
  const auto own = std::ranges::find(lineage_, mark.branch, &Branch::id);
  const Branch& instead = own != lineage_.end() ? *std::next(own) : *parting_;
  const TickNumber beyond = mark.tick - std::min(mark.tick, instead.first_tick);
  return believed(std::max(
      recording::seq_at_break(recording::time_of_epoch(recording::epoch_of_branch(mark.branch))),
      recording::seq_at_break(instead.after) + beyond * (engine::kTickLength / 1us)));
}

std::uint64_t Inquiry::seen_at(const Peer& peer) const {
  const BundleNote& note = peer.news.past.note;
  const FeedNews& feed = peer.news.feed;
  return std::max({seen_by(note.seen), lacks(note.seen) ? note.seq_clock : 0,
                   seen_by(peer.news.gateway.lost_mark),
                   feed.highest_seq > seq_clock_ ? feed.highest_seq : 0,
                   feed.consumed > last_ ? believed(feed.consumed_seq) : 0});
}

bool Inquiry::outruns_leap(std::uint64_t seen) const { return landing_ && seen >= *landing_; }

std::uint64_t Inquiry::highest_seen(std::span<const StationMark> marks,
                                    const recording::Cut& cut) const {
  std::uint64_t seen = recording::seq_clock_before_last(lineage_);
  if (now_ < lineage_.back().after) {  // Such clocks do not tell how long the stop was.
    seen = std::max(seen, recording::seq_clock(cut));
  }
  for (const Peer& peer : view_.peers()) {
    seen = std::max(seen, seen_at(peer));
  }
  for (const StationMark& shown : marks) {
    seen = std::max(seen, seen_by(shown.mark));
  }
  return seen;
}

// It was in touch when the disks end, and heard of nothing later.
bool Inquiry::vouches(const HistoryMark& mark, TickNumber first_after) const {
  return std::ranges::count(lineage_, mark.branch, &Branch::id) != 0 &&
         mark.tick + kMarksLagBy >= first_after;
}

bool Inquiry::saw_last_stop(const HistoryMark& mark) const {
  return mark.branch != lineage_.back().id && vouches(mark, lineage_.back().first_tick);
}

bool Inquiry::is_vouched_for() const {
  std::size_t vouching = 0;
  for (const Peer& peer : view_.peers()) {
    vouching += peer.news.gateway.vouching;
  }
  return vouching >= kWitnesses;
}

bool Inquiry::goes_on_unvouched() const {
  const Branch& present = lineage_.back();
  return present.cause == Branch::Cause::kResumed && newest_report_ < present.began &&
         last_ >= present.first_tick && !is_vouched_for();
}

bool Inquiry::may_replace(const HistoryMark& mark) const {
  return !is_lost(mark) && (!open_stop_ || vouches(mark, *open_stop_));
}

bool Inquiry::hears_one_alone() const {
  return newest_report_ < lineage_.back().began ||
         last_ < lineage_.back().first_tick + kOneIsHeardFor;
}

// It must be from before the last start, and of a branch that there can have been.
bool Inquiry::is_believed_alone(const HistoryMark& mark) const {
  return hears_one_alone() && is_lost(mark) && mark.branch != lineage_.back().id &&
         (seen_by(mark) != 0 || std::ranges::count(lineage_, mark.branch, &Branch::id) != 0);
}

bool Inquiry::has_leapt_past(const FeedNews& feed) const {
  return std::ranges::any_of(lineage_, [&](const Branch& branch) {
    return recording::is_break(branch) &&
           feed.consumed_seq + 1 < recording::seq_at_break(branch.began);
  });
}

bool Inquiry::was_consumed_before_last_stop(TickNumber tick) const {
  return std::ranges::any_of(view_.peers(), [&](const Peer& peer) {
    const FeedNews& feed = peer.news.feed;
    return tick <= feed.consumed && feed.consumed < lineage_.back().first_tick &&
           !has_leapt_past(feed);
  });
}

// A consumer names no branch, so the stop must have had time for its tick.
bool Inquiry::was_lost_in_last_stop(const FeedNews& feed) const {
  const TickNumber consumed = feed.consumed;
  const Branch& present = lineage_.back();
  return present.cause == Branch::Cause::kResumed && hears_one_alone() && consumed > last_ &&
         !has_leapt_past(feed) &&
         std::cmp_less_equal(consumed - present.first_tick,
                             (present.began - present.after) / engine::kTickLength);
}

Inquiry::Finding Inquiry::weigh(std::span<const StationMark> marks) const {
  bool may_be_founded_again = false;
  for (const Peer& peer : view_.peers()) {
    if (is_believed_alone(peer.news.past.note.seen) ||
        is_believed_alone(peer.news.gateway.lost_mark) || outruns_leap(seen_at(peer)) ||
        was_lost_in_last_stop(peer.news.feed)) {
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
