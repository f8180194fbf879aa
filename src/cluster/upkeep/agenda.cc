#include "cluster/upkeep/agenda.h"

#include <algorithm>

namespace wam::cluster::upkeep {
namespace {

// 1 s, by when a healthy node has stored a tick's blocks, cut and publication unasked.
constexpr TickNumber kLagTicks = 40;
constexpr TickNumber kRecentTicks = 3 * kChunkTicks;

Stretch top_chunk(const Stretch& stretch) {
  return {std::max(stretch.first, stretch.last / kChunkTicks * kChunkTicks), stretch.last,
          stretch.anchor};
}

TickNumber length_of(const Stretch& stretch) { return stretch.last - stretch.first + 1; }

}  // namespace

Progress Progress::up_to(TickNumber last) const {
  Progress kept{std::min(through, last), open};
  for (const Stretch& stretch : open) {
    if (stretch.anchor.tick > last) {
      kept.through = std::min(kept.through, stretch.first - 1);
    }
  }
  std::erase_if(kept.open, [&](const Stretch& stretch) { return stretch.last > kept.through; });
  return kept;
}

TickNumber Progress::ticks_done() const {
  TickNumber ticks = through;
  for (const Stretch& stretch : open) {
    ticks -= length_of(stretch);
  }
  return ticks;
}

void Agenda::restart(const Progress& progress, const std::optional<Stretch>& scrub,
                     ScrubTimes times) {
  *this = {};
  scrub_ = times.pass_began != WallTime{} ? scrub : std::nullopt;
  times_ = times;
  followed_ = progress.through;
  for (const Stretch& stretch : progress.open) {
    items_.push_back({stretch});
  }
}

void Agenda::follow(const recording::Cut& settled, TickNumber floor) {
  now_ = settled.tick.time;  // It may have been set back.
  times_ = {followed_ == 0 ? now_ : std::min(times_.all_read_since, now_),
            std::min(times_.pass_began, now_)};
  drop_below(floor);
  const TickNumber tick = settled.tick.number;
  const TickNumber end = (tick - std::min(tick, kLagTicks)) / kChunkTicks * kChunkTicks;
  if (end > followed_ + 1 && end > floor_) {
    followed_anchor_ = {tick, settled.epoch, settled.hash()};
    items_.push_back({{std::max(followed_ + 1, floor_), end - 1, *followed_anchor_}});
    followed_ = end - 1;
  }
}

void Agenda::drop_below(TickNumber floor) {
  floor_ = std::max(floor_, floor);
  std::erase_if(items_, [&](const Item& item) { return item.stretch.last < floor_; });
  for (Item& item : items_) {
    if (item.lost && item.stretch.first < floor_) {
      item = {item.stretch, SteadyTime{}};  // What is left of it may be whole.
    }
    item.stretch.first = std::max(item.stretch.first, floor_);
  }
  if (scrub_ && scrub_->last < floor_) {
    end_pass();
  } else if (scrub_) {
    scrub_->first = floor_;
  }
}

void Agenda::seek_lost_again() {
  for (Item& item : items_) {
    if (item.lost) {
      item = {item.stretch, SteadyTime{}};
    }
  }
}

void Agenda::retry_now() {
  for (Item& item : items_) {
    if (item.retry_at) {
      item.retry_at = SteadyTime{};
    }
  }
}

std::optional<Stretch> Agenda::next(SteadyTime now) const {
  std::optional<Stretch> newest;
  for (const Item& item : items_) {
    if (!item.lost && item.retry_at <= now && (!newest || item.stretch.last > newest->last)) {
      newest = top_chunk(item.stretch);
    }
  }
  return newest;
}

void Agenda::finish(const Stretch& chunk, const Outcome& outcome) {
  const auto item =
      std::ranges::find(items_, chunk.last, [](const Item& one) { return one.stretch.last; });
  if (item == items_.end()) {
    return;
  }
  // With no hash to go by, the older cuts could not be told from a dead fork's. They wait too.
  const Stretch taken = outcome.below ? chunk : item->stretch;
  if (taken.first <= item->stretch.first) {
    items_.erase(item);
  } else {
    item->stretch = {item->stretch.first, chunk.first - 1, *outcome.below};
  }
  keep(taken, outcome);
}

std::optional<Stretch> Agenda::next_to_scrub() {
  if (!scrub_ && followed_anchor_ && followed_ >= floor_) {
    scrub_ = {floor_, followed_, *followed_anchor_};
    times_.pass_began = now_;
  }
  return scrub_ ? std::optional(top_chunk(*scrub_)) : std::nullopt;
}

TickNumber Agenda::chunks() const {
  return (followed_ - std::min(followed_, floor_)) / kChunkTicks + 1;
}

void Agenda::end_pass() {
  scrub_.reset();
  times_.all_read_since = std::max(times_.all_read_since, times_.pass_began);
}

void Agenda::finish_scrub(const Stretch& chunk, const Outcome& outcome) {
  if (chunk.first > floor_) {
    scrub_ = {floor_, chunk.first - 1,
              outcome.below.value_or(Anchor{chunk.first - 1, chunk.anchor.epoch})};
  } else {
    end_pass();
  }
  const auto listed = std::ranges::find_if(items_, [&](const Item& item) {
    return item.stretch.first <= chunk.last && chunk.first <= item.stretch.last;
  });
  if (listed == items_.end()) {
    keep(chunk, outcome);
  } else if (listed->lost && !outcome.lost) {
    *listed = {listed->stretch, SteadyTime{}};
  }
}

// It joins the item above it if that had the same fate, so that a long outage becomes one item.
void Agenda::keep(Stretch stretch, const Outcome& outcome) {
  if ((!outcome.retry_at && !outcome.lost) || stretch.last < floor_) {
    return;
  }
  const auto above = std::ranges::find_if(items_, [&](const Item& item) {
    return item.stretch.first == stretch.last + 1 &&
           (outcome.lost ? item.lost.has_value() : item.retry_at.has_value());
  });
  if (above == items_.end()) {
    items_.push_back(
        {stretch, outcome.retry_at, outcome.lost, outcome.hindrance, outcome.to_prepare});
    return;
  }
  above->stretch.first = stretch.first;
  above->retry_at = outcome.retry_at;  // So that it waits for the ticks below to have their turn.
  if (!outcome.hindrance.empty()) {
    above->hindrance = outcome.hindrance;
  }
  if (outcome.lost) {
    above->lost = *above->lost + *outcome.lost;
    above->to_prepare |= outcome.to_prepare;
  }
}

bool Agenda::is_recent(const Stretch& chunk) const {
  return chunk.first + kRecentTicks > followed_;
}

std::vector<Stretch> Agenda::backlog() const {
  std::vector<Stretch> open;
  for (const Item& item : items_) {
    if (!item.lost && !is_recent(item.stretch)) {
      open.push_back({item.stretch.first, std::min(item.stretch.last, followed_ - kRecentTicks)});
    }
  }
  return open;
}

Holding Agenda::holding() const {
  Holding holding{followed_, false};
  for (const Item& item : items_) {
    if (!item.lost) {
      holding = {std::min(holding.through, item.stretch.first - 1),
                 holding.backlog || item.retry_at || !is_recent(item.stretch)};
    }
  }
  return holding;
}

TickNumber Agenda::ticks_left() const {
  TickNumber ticks = 0;
  for (const Item& item : items_) {
    ticks += item.lost ? 0 : length_of(item.stretch);
  }
  return ticks;
}

std::optional<Agenda::Loss> Agenda::loss() const {
  std::optional<Loss> loss;
  for (const Item& item : items_) {
    if (item.lost.value_or(0) != 0) {
      const Loss before = loss.value_or(Loss{item.stretch.first});
      loss = {std::min(before.first, item.stretch.first), std::max(before.last, item.stretch.last),
              before.parts + *item.lost, before.to_prepare || item.to_prepare};
    }
  }
  return loss;
}

std::string Agenda::hindrance() const {
  const auto item =
      std::ranges::find_if(items_, [](const Item& one) { return !one.hindrance.empty(); });
  return item != items_.end() ? item->hindrance : std::string();
}

Progress Agenda::progress() const {
  Progress progress{followed_};
  for (const Item& item : items_) {
    progress.open.push_back(item.stretch);
  }
  return progress;
}

}  // namespace wam::cluster::upkeep
