#include "station/outbox.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"

namespace wam::station {
namespace {

// For a refusal that only an operator can end.
constexpr Duration kParkedFor = 5s;

bool forget(auto& lines, net::Line line) {
  const auto found = std::ranges::find(lines, line);
  if (found == lines.end()) {
    return false;
  }
  lines.erase(found);
  return true;
}

}  // namespace

Outbox::Key Outbox::key_of(const Run& run) { return {{run.station, run.stream}, run.first_number}; }

Outbox::Runs::iterator Outbox::first_from(Runs& runs, std::uint64_t number) {
  // Nearly every search is for a new run, the newest or the oldest.
  if (runs.empty() || number > runs.back().run.first_number) {
    return runs.end();
  }
  if (number == runs.back().run.first_number) {
    return runs.end() - 1;
  }
  if (number <= runs.front().run.first_number) {
    return runs.begin();
  }
  return std::ranges::lower_bound(runs, number, {},
                                  [](const Held& held) { return held.run.first_number; });
}

Outbox::Held* Outbox::find(const Key& key) {
  Runs& runs = runs_.at(key.source);
  const auto found = first_from(runs, key.first_number);
  return found != runs.end() && found->run.first_number == key.first_number ? &*found : nullptr;
}

void Outbox::add(Run run, SteadyTime born, SteadyTime now) {
  const Key key = key_of(run);
  Runs& runs = runs_[key.source];
  const auto place = first_from(runs, key.first_number);
  if (place != runs.end() && place->run.first_number == key.first_number) {
    on_settled_(run, Outcome::kReleased);
    return;
  }
  receptions_ += run.receptions.size();
  Held& held = *runs.insert(place, {std::move(run), true});
  if (now - born < kFreshFor) {
    fresh_.push_back({key, std::min(born, now)});
  } else {
    make_old(held);
    backlog_.push_back(key);
  }
}

Outbox::Taken Outbox::take_fresh(net::Line line, SteadyTime now, Duration repeat_within) {
  Taken taken;
  Cursor& cursor = next_fresh_[line];
  std::uint64_t& next = repeat_within >= kFreshFor ? cursor.repeating : cursor.first_time;
  for (next = std::max(next, fresh_popped_); next - fresh_popped_ < fresh_.size(); ++next) {
    const Timed& entry = fresh_[next - fresh_popped_];
    Held* held = now - entry.time < kFreshFor ? find(entry.key) : nullptr;
    if (held != nullptr && held->fresh &&
        (now - entry.time < repeat_within || held->tried.empty()) && !contains(held->tried, line) &&
        held->tried.size() < decltype(held->tried)::static_capacity) {
      held->tried.push_back(line);
      held->awaited.push_back(line);
      taken.push_back(&held->run);
    }
  }
  cursor.first_time = next;
  return taken;
}

Outbox::Taken Outbox::take_backlog(net::Line line, std::size_t receptions) {
  backlog_lines_.insert(line);
  Taken taken;
  for (std::size_t count = 0; count < receptions && !backlog_.empty(); backlog_.pop_front()) {
    if (Held* held = find(backlog_.front()); held != nullptr && held->awaited.empty()) {
      held->awaited.push_back(line);
      taken.push_back(&held->run);
      count += held->run.receptions.size();
    }
  }
  return taken;
}

template <class Visit>
void Outbox::within(const cluster::ReceptionRange& range, Visit visit) {
  const auto source = runs_.find({range.station, range.stream});
  if (source == runs_.end()) {
    return;
  }
  Runs& runs = source->second;
  const auto first = first_from(runs, range.first_number);
  visit(runs, first, std::find_if(first, runs.end(), [&](const Held& held) {
          return held.run.first_number - range.first_number + held.run.receptions.size() >
                 range.count;
        }));
}

void Outbox::settle(const cluster::ReceptionRange& range, Outcome outcome) {
  within(range, [&](Runs& runs, const Runs::iterator& first, const Runs::iterator& last) {
    for (auto held = first; held != last; ++held) {
      receptions_ -= held->run.receptions.size();
      old_receptions_ -= held->fresh ? 0 : held->run.receptions.size();
      on_settled_(held->run, outcome);
    }
    runs.erase(first, last);
  });
}

void Outbox::refused(net::Line line, const cluster::ReceptionRange& range, cluster::Refusal reason,
                     SteadyTime now) {
  within(range, [&](Runs& /*runs*/, const Runs::iterator& first, const Runs::iterator& last) {
    for (auto held = first; held != last; ++held) {
      if (!forget(held->awaited, line) || !held->awaited.empty() ||
          (held->fresh && reason == cluster::Refusal::kBusy)) {
        continue;
      }
      make_old(*held);
      if (reason == cluster::Refusal::kBusy || reason == cluster::Refusal::kTooFast) {
        backlog_.push_back(key_of(held->run));
      } else {
        parked_.push_back({key_of(held->run), now + kParkedFor});
      }
    }
  });
}

void Outbox::closed(net::Line line) {
  if (next_fresh_.erase(line) + backlog_lines_.erase(line) == 0) {
    return;  // Spares a long backlog a search at each failed attempt to connect.
  }
  for (auto& [source, runs] : runs_) {
    for (Held& held : runs) {
      if (!forget(held.awaited, line)) {
        continue;
      }
      forget(held.tried, line);
      if (!held.fresh && held.awaited.empty()) {
        backlog_.push_front(key_of(held.run));
      }
    }
  }
}

void Outbox::age(SteadyTime now, Duration fresh_for, std::size_t most_backlog) {
  for (; !fresh_.empty(); fresh_.pop_front(), ++fresh_popped_) {
    Held* held = find(fresh_.front().key);
    if (held == nullptr || !held->fresh) {
      continue;
    }
    if (now - fresh_.front().time < fresh_for) {
      break;
    }
    make_old(*held);
    if (held->awaited.empty()) {
      backlog_.push_back(fresh_.front().key);
    }
  }
  for (; !parked_.empty() && parked_.front().time <= now; parked_.pop_front()) {
    backlog_.push_back(parked_.front().key);
  }
  while (old_receptions_ > most_backlog && !(backlog_.empty() && parked_.empty())) {
    const Held* held = find(parked_.empty() ? backlog_.back() : parked_.back().key);
    parked_.empty() ? backlog_.pop_back() : parked_.pop_back();
    if (held != nullptr) {
      settle(range_of(held->run), Outcome::kReleased);
    }
  }
}

void Outbox::make_old(Held& held) {
  if (std::exchange(held.fresh, false)) {
    old_receptions_ += held.run.receptions.size();
  }
}

}  // namespace wam::station
