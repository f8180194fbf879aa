#include "station/spool_desk.h"

#include <algorithm>
#include <utility>

namespace wam::station {
namespace {

// Four minutes of a disk that does not answer, at a run for each of two centres in every tick.
constexpr std::size_t kMostWaiting = 20'000;

}  // namespace

void SpoolDesk::set_outlets(const Outlets& outlets) {
  const std::scoped_lock lock(mutex_);
  work_.push_back({outlets});
  outlets_ = outlets;
  std::erase_if(news_.outlets, [&](const auto& entry) { return !outlets.contains(entry.first); });
  for (const auto& [outlet, centre] : outlets) {
    news_.outlets.try_emplace(outlet);
  }
}

void SpoolDesk::append(const std::vector<Run>& runs) {
  const std::scoped_lock lock(mutex_);
  work_.back().runs.insert(work_.back().runs.end(), runs.begin(), runs.end());
}

void SpoolDesk::settle(Outlet outlet, const Run& run, Outcome outcome) {
  const std::scoped_lock lock(mutex_);
  news_.outlets.at(outlet).has_more |= outcome == Outcome::kReleased;
  work_.back().settled.push_back({outlet, range_of(run), outcome});
  if (work_.back().runs.size() > kMostWaiting) {
    forget_if_all_have_settled(range_of(run));
  }
}

void SpoolDesk::set_withheld(std::uint64_t receptions) {
  const std::scoped_lock lock(mutex_);
  withheld_ = receptions;
}

void SpoolDesk::forget_if_all_have_settled(const cluster::ReceptionRange& run) {
  const auto is_it = [&](const auto& other) {
    return other.stream == run.stream && other.first_number == run.first_number;
  };
  Work& work = work_.back();
  const auto waiting = std::ranges::find_if(work.runs, is_it);
  if (waiting == work.runs.end() ||
      std::ranges::count_if(work.settled, is_it, &Settled::run) < std::ssize(news_.outlets)) {
    return;
  }
  work.runs.erase(waiting);
  for (const Settled& settled : work.settled) {
    if (is_it(settled.run) && settled.outcome == Outcome::kReleased) {
      unspooled_[outlets_.at(settled.outlet)] += run.count;
    }
  }
  if (news_.absent_centre && outlets_.size() == 1) {
    unspooled_[*news_.absent_centre] += run.count;
  }
  std::erase_if(work.settled, [&](const Settled& settled) { return is_it(settled.run); });
}

SpoolDesk::News SpoolDesk::exchange(const std::set<Outlet>& hungry) {
  const std::scoped_lock lock(mutex_);
  News news{.bytes = news_.bytes,
            .losses = news_.losses,
            .absent_centre = news_.absent_centre,
            .errors = news_.errors};
  for (const auto& [centre, count] : unspooled_) {
    news.losses[centre].lost += count;
  }
  hungry_ = hungry;
  for (auto& [outlet, own] : news_.outlets) {
    if (!own.loaded.empty()) {
      hungry_.erase(outlet);
    }
    news.outlets[outlet] = {std::exchange(own.loaded, {}), own.has_more};
  }
  return news;
}

bool SpoolDesk::is_release_waiting(Outlet outlet) const {
  return std::ranges::any_of(work_, [&](const Work& work) {
    return std::ranges::any_of(work.settled, [&](const Settled& settled) {
      return settled.outlet == outlet && settled.outcome == Outcome::kReleased;
    });
  });
}

void SpoolDesk::serve(Spool& spool, SteadyTime now, bool last) {
  std::unique_lock lock(mutex_);
  const std::deque<Work> taken = std::exchange(work_, std::deque<Work>(1));
  std::map<Outlet, bool> loading;
  for (const auto& [outlet, news] : news_.outlets) {
    loading[outlet] = !last && hungry_.contains(outlet) && news.loaded.empty();
  }
  spool.set_withheld(withheld_);
  lock.unlock();

  for (const Work& work : taken) {
    if (work.outlets) {
      spool.set_outlets(*work.outlets);
    }
    spool.append(work.runs, now);
    for (const auto& [outlet, run, outcome] : work.settled) {
      spool.settle(outlet, run, outcome);
    }
  }
  last ? spool.close() : spool.tend();
  std::map<Outlet, OutletNews> results;
  for (const auto& [outlet, load] : loading) {
    results[outlet] = {load ? spool.load(outlet) : std::vector<Run>{}, spool.has_more_for(outlet)};
  }

  lock.lock();
  news_.bytes = spool.bytes();
  news_.losses = spool.losses();
  news_.absent_centre = spool.absent_centre();
  news_.errors = spool.errors();
  for (auto& [outlet, result] : results) {
    if (const auto news = news_.outlets.find(outlet); news != news_.outlets.end()) {
      std::ranges::move(result.loaded, std::back_inserter(news->second.loaded));
      news->second.has_more = result.has_more || is_release_waiting(outlet);
    }
  }
}

}  // namespace wam::station
