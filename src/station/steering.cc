#include "station/steering.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace wam::station {
namespace {

// A receipt takes up to a tick to be sealed, a tick to be cut, and two syncs: 40 to 70 ms.
constexpr Duration kSoonestOverdue = 110ms;
constexpr Duration kLatestOverdue = 600ms;
// Past the length of the link, which no other gateway would shorten.
constexpr Duration kLongLinkSlack = 400ms;
// Past the quickest receipt. Ticks and syncs make up to half of it.
constexpr Duration kMostQueueing = 200ms;
// A round trip. On a longer one, receptions come too late for most reports in any case. And TCP's
// pacing alone often holds them up for as long again, so only a wait that lasts shows a queue.
constexpr Duration kLateLink = 1500ms;
// Where receipts are uneven, each alarm makes the next wait longer. This fades at 3 ms a second, so
// that alarms settle at one in 10 s.
constexpr Duration kMarginPerAlarm = 30ms;
constexpr Duration kLargestMargin = 150ms;
constexpr int kMarginFadeDivisor = 333;
// A gateway that puts traffic off speaks for the whole cluster, and a contest would add to the
// load. This outlasts two of an overload's long ticks.
constexpr Duration kOverloadExcuses = 300ms;
// After a stall, two sound gateways answer within two ticks of each other.
constexpr Duration kGrace = 60ms;

// Enough for two elections of etcd in a row. It refills at a tenth of the time that passes, which
// bounds the lasting extra load at about 10%.
constexpr Duration kFullBudget = 1500ms;
constexpr int kBudgetRefillDivisor = 10;
constexpr Duration kMoveBlindlyEvery = 2s;  // Unless the last move has proved good.
constexpr Duration kStuckAfter = 400ms;     // Longer than an election.
// With nothing saved anywhere. Sooner, it may be the onset of an overload, which handshakes make
// worse. Later, a third node would get the receptions too late for a report.
constexpr Duration kSpentAfter = 750ms;
constexpr Duration kTroubleIsNewFor = 2 * kLatestOverdue;

constexpr Duration kKeepAliveEvery = 500ms;
// Past these a connection is given up. Both outlast a link that falls 2 s behind, and are
// counted from the end of its least round trip.
constexpr Duration kKeepAlivePatience = 3s;
constexpr Duration kReceiptPatience = 5500ms;  // A gateway refuses what it has held for 5 s.

}  // namespace

Steering::Steering(net::Switchboard& switchboard, net::Shortlist& shortlist)
    : switchboard_(switchboard),
      shortlist_(shortlist),
      usual_receipt_(kSoonestOverdue / 2),
      budget_(kFullBudget),
      last_decided_(switchboard.now()) {}

std::optional<NodeId> Steering::rival() const {
  return contest_ ? std::optional(contest_->rival) : std::nullopt;
}

bool Steering::is_prompt() const {
  // Receipts are then overdue much of the time, with no queue.
  const bool is_always_slow = is_late_link() || saving_takes() > kMostQueueing;
  return gateway_ && (is_always_slow ? !open_.at(*gateway_).busy && !is_queueing()
                                     : !is_failing(*gateway_, switchboard_.now()));
}

bool Steering::is_queueing() const {
  return is_held_up() &&
         (!is_late_link() || switchboard_.now() - last_flowing_ > 2 * link_length_.get());
}

bool Steering::is_late_link() const { return link_length_.get() > kLateLink; }

Duration Steering::waited() const {
  if (!gateway_) {
    return {};
  }
  const SteadyTime now = switchboard_.now();
  const Health& health = open_.at(*gateway_);
  return std::max(health.gauge.lag(now), now - health.keep_alive_sent.value_or(now));
}

// At best. An upload that just misses each sync takes as long again.
Duration Steering::saving_takes() const { return quickest_receipt_.get() - link_length_.get(); }

bool Steering::is_held_up() const {
  return waited() > std::max(quickest_receipt_.get(), link_length_.get()) +
                        std::max(kMostQueueing, saving_takes());
}

bool Steering::may_be_queueing() const {
  return gateway_ && waited() > open_.at(*gateway_).round_trip + kMostQueueing;
}

bool Steering::is_stuck() const {
  const SteadyTime now = switchboard_.now();
  return gateway_ && ((!contest_ && is_silent(*gateway_, now)) ||
                      (is_failing(*gateway_, now) && now - last_saved_ >= kStuckAfter));
}

// One stand-in is enough. If that is spent too, the whole cluster has probably stalled.
void Steering::make_way() {
  std::vector<NodeId> spent;
  for (const auto& [node, health] : open_) {
    if (node != gateway_ && is_spent(node, switchboard_.now())) {
      spent.push_back(node);
    }
  }
  if (spent.size() == 1) {
    shortlist_.shun(spent.front());
  }
}

// Nothing is being saved, and this line has had its chance.
bool Steering::is_spent(NodeId node, SteadyTime now) const {
  const Health& health = open_.at(node);
  const Duration drought = now - std::max(last_saved_, last_idle_);
  if (health.busy || is_silent(node, now)) {
    return drought >= kStuckAfter;
  }
  return drought >= kSpentAfter && is_failing(node, now) && health.gauge.lag(now) >= kLatestOverdue;
}

std::optional<NodeId> Steering::unspent_other(SteadyTime now) const {
  return shortlist_.best_where(
      [&](NodeId node) { return node != gateway_ && !is_spent(node, now); });
}

Duration Steering::repeat_within(NodeId to) const {
  const SteadyTime now = switchboard_.now();
  if (now < orderly_until_) {
    return to == rival() && open_.at(to).gauge.unanswered() == 0 ? now - contest_->began
                                                                 : Duration{};
  }
  if (trouble_is_new(now)) {
    return Duration::max();
  }
  return contest_ ? now - contest_->began + overdue_after() : Duration{};
}

bool Steering::needs(NodeId node) const {
  const auto found = open_.find(node);
  return node == gateway_ || node == rival() ||
         (found != open_.end() && found->second.gauge.unanswered() > 0);
}

void Steering::opened(NodeId node) {
  open_[node] = {.round_trip = std::min(switchboard_.least_round_trip({node}), kReceiptPatience),
                 .opened = switchboard_.now()};
}

void Steering::closed(NodeId node) {
  orderly_until_ = needs(node) ? SteadyTime{} : orderly_until_;
  open_.erase(node);
  if (node == gateway_) {
    gateway_ = rival();
    contest_.reset();
  } else if (node == rival()) {
    contest_.reset();
  }
}

void Steering::sent(NodeId node, std::uint64_t receptions) {
  Health& health = open_.at(node);
  health.last_sent = switchboard_.now();
  if (receptions > 0) {
    health.used = true;
    if (std::ranges::none_of(open_, [](const auto& line) {
          return line.second.busy || line.second.gauge.unanswered() > 0;
        })) {
      last_idle_ = *health.last_sent;
    }
    health.gauge.sent(receptions, *health.last_sent);
  } else {
    health.keep_alive_sent = health.last_sent;
  }
}

void Steering::answered(NodeId node, std::uint64_t saved, std::uint64_t refused, bool busy) {
  const SteadyTime now = switchboard_.now();
  Health& health = open_.at(node);
  if (saved + refused == 0 && !health.keep_alive_sent) {
    health.excused_until =
        std::max(health.excused_until, now + kSoonestOverdue + 2 * longer_ticks_);
  }
  // On a line that has been used, an answer cannot be matched with its keep-alive.
  if (!health.last_heard) {
    link_length_.note(now - health.opened, now);
  } else if (health.keep_alive_sent && !health.used) {
    link_length_.note(now - *health.keep_alive_sent, now);
  }
  health.keep_alive_took = now - std::exchange(health.keep_alive_sent, {}).value_or(now);
  health.last_heard = now;
  const std::optional<Duration> took = health.gauge.answered(saved + refused, now);
  if (saved + refused > 0) {
    health.last_progress = now;
  }
  if (busy) {
    health.busy = true;
    shortlist_.shun(node);
  } else if (saved + refused > 0) {
    health.busy = false;
    health.last_saved = last_saved_ = now;
    shortlist_.vouch(node);
  }
  if (took && saved > 0) {
    quickest_receipt_.note(*took, now);
    if (gateway_ && node != gateway_ && open_.at(*gateway_).gauge.lag(now) > *took + kGrace) {
      overtaker_ = node;
    }
  }
  if (took && saved > 0 && node == gateway_) {
    if (*took < overdue_after()) {
      last_prompt_receipt_ = now;
    }
    // Clipped, so that one stall teaches little, and a link that is always slow is learned.
    usual_receipt_ += (std::min(*took, 2 * usual_receipt_ + 1ms) - usual_receipt_) / 32;
  }
}

void Steering::put_off(NodeId node) {
  open_.at(node).excused_until = switchboard_.now() + kOverloadExcuses;
}

Duration Steering::overdue_after() const {
  return std::clamp<Duration>(
      usual_receipt_ * 5 / 4 + 40ms + longer_ticks_ + margin_, kSoonestOverdue + 2 * longer_ticks_,
      std::max(kLatestOverdue,
               std::min(link_length_.get(), quickest_receipt_.get()) + kLongLinkSlack));
}

bool Steering::is_failing(NodeId node, SteadyTime now) const {
  const Health& health = open_.at(node);
  return health.busy || (health.gauge.lag(now) >= overdue_after() && now >= health.excused_until);
}

// A gateway answers a keep-alive at once, also while it cannot save.
bool Steering::is_silent(NodeId node, SteadyTime now) const {
  return now - open_.at(node).keep_alive_sent.value_or(now) >= overdue_after();
}

bool Steering::has_proved(NodeId node, SteadyTime now) const {
  return open_.at(node).last_saved > contest_->began && !is_failing(node, now);
}

SteadyTime Steering::decide() {
  const SteadyTime now = switchboard_.now();
  const Duration elapsed = now - std::exchange(last_decided_, now);
  budget_ = std::clamp(budget_ + (contest_ ? -elapsed : elapsed / kBudgetRefillDivisor), Duration{},
                       kFullBudget);
  margin_ -= std::min(margin_, elapsed / kMarginFadeDivisor);
  if (!gateway_) {
    gateway_ = shortlist_.best_besides(std::nullopt);
  }
  if (!is_held_up()) {
    last_flowing_ = now;
  }
  if (now < orderly_until_ &&
      std::ranges::any_of(open_, [&](const auto& line) { return is_failing(line.first, now); })) {
    orderly_until_ = {};
  }
  if (contest_) {
    judge_contest(now);
  } else if (gateway_) {
    consider_contest(now);
  }
  const Duration lag = gateway_ ? open_.at(*gateway_).gauge.lag(now) : Duration{};
  return now + (contest_ || lag >= overdue_after() ? kGrace / 3 : overdue_after() - lag);
}

// The gateway still saves, and even keep-alives to the other are slow. So the queue is probably on
// the station's own link, where a contest would double it.
bool Steering::shares_its_queue(NodeId other, SteadyTime now) const {
  const Health& health = open_.at(*gateway_);
  const Health& others = open_.at(other);
  return !health.busy && health.last_saved > now - overdue_after() &&
         health.gauge.lag(now) < 2 * overdue_after() &&
         std::max(others.keep_alive_took, now - others.keep_alive_sent.value_or(now)) >
             link_length_.get() + kGrace;
}

bool Steering::trouble_is_new(SteadyTime now) const {
  return now - std::max(last_prompt_receipt_, last_idle_) < kTroubleIsNewFor;
}

// One that is cut short still shows whether the rival overtakes, which in a slow cluster none does.
bool Steering::can_afford_contest(SteadyTime now) const {
  return budget_ > overdue_after() + (trouble_is_new(now) ? kGrace : overdue_after());
}

void Steering::consider_contest(SteadyTime now) {
  std::optional<NodeId> other = unspent_other(now);
  if (!other) {
    other = shortlist_.best_besides(gateway_);
  }
  if (!other) {
    return;
  }
  const Health& health = open_.at(*gateway_);
  const Duration lag = health.gauge.lag(now);
  if (!is_failing(*gateway_, now)) {
    const bool better_is_back =
        shortlist_.prefers(*other, *gateway_) && shortlist_.is_sound(*other);
    if (better_is_back && !health.last_saved && health.gauge.unanswered() == 0) {
      gateway_ = other;  // The worse merely connected first.
    } else if (better_is_back && budget_ > kFullBudget * 3 / 4 && health.gauge.unanswered() > 0 &&
               health.last_saved >
                   now - overdue_after()) {  // In a stall a trial would spend the budget.
      begin_contest(*other, now);
      orderly_until_ = now + 3 * overdue_after();
    }
  } else if (can_afford_contest(now)) {
    if (shares_its_queue(*other, now)) {
      return;
    }
    budget_ -= std::min(lag, overdue_after());  // For what is sent again at once.
    margin_ = std::min(margin_ + kMarginPerAlarm, kLargestMargin);
    begin_contest(*other, now);
  } else {
    consider_moving(*other, now);
  }
}

// With no budget for a contest. A gateway that is silent, or saves nothing, is not merely
// overloaded. One that flaps saves just enough to win each contest, but its rival overtakes it,
// which neither a stalled cluster nor a queue on the station's own link allows.
void Steering::consider_moving(NodeId other, SteadyTime now) {
  const bool saves_nothing = open_.at(*gateway_).last_saved < now - 2 * overdue_after();
  const bool may_guess = now - last_moved_ > kMoveBlindlyEvery ||
                         last_prompt_receipt_ > last_moved_ ||
                         (is_spent(*gateway_, now) && !open_.at(other).used);
  if (!is_silent(other, now) &&
      (is_silent(*gateway_, now) || other == overtaker_ || (saves_nothing && may_guess))) {
    shortlist_.shun(*gateway_);
    gateway_ = other;
    last_moved_ = now;
    overtaker_.reset();
  }
}

void Steering::begin_contest(NodeId rival, SteadyTime now) {
  open_.at(rival).busy = false;
  contest_ = {rival, now};
}

void Steering::judge_contest(SteadyTime now) {
  NodeId first = *gateway_;
  NodeId second = contest_->rival;
  if (shortlist_.prefers(second, first)) {
    std::swap(first, second);
  }
  if (!contest_->second_choice_proved && has_proved(second, now)) {
    contest_->second_choice_proved = now;
  }
  const bool second_won = contest_->second_choice_proved &&
                          now - *contest_->second_choice_proved >= kGrace + 2 * longer_ticks_ &&
                          is_failing(first, now);
  if (has_proved(first, now)) {
    gateway_ = first;
  } else if (second_won) {
    gateway_ = second;
    shortlist_.shun(first);
  } else {
    // With no winner in sight, a rival that refuses or is never heard makes way for the next.
    const bool hopeless = open_.at(contest_->rival).busy || budget_ == Duration{} ||
                          (is_spent(contest_->rival, now) && unspent_other(now));
    if (hopeless) {
      shortlist_.shun(contest_->rival);
      budget_ -= std::min(budget_, kGrace);
      contest_.reset();
    }
    return;
  }
  shortlist_.pardon(*gateway_);
  contest_.reset();
}

std::optional<NodeId> Steering::due_for_keep_alive() const {
  const SteadyTime now = switchboard_.now();
  for (const auto& [node, health] : open_) {
    const bool in_doubt = is_failing(node, now) && health.last_heard < now - overdue_after();
    if (!health.keep_alive_sent && (in_doubt || health.last_sent < now - kKeepAliveEvery)) {
      return node;
    }
  }
  return std::nullopt;
}

std::optional<NodeId> Steering::unresponsive() const {
  const SteadyTime now = switchboard_.now();
  for (const auto& [node, health] : open_) {
    if (std::min(health.gauge.lag(now), now - health.last_progress) >
            kReceiptPatience + health.round_trip ||
        now - health.keep_alive_sent.value_or(now) > kKeepAlivePatience + health.round_trip) {
      return node;
    }
  }
  return std::nullopt;
}

}  // namespace wam::station
