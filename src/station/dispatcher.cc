#include "station/dispatcher.h"

#include <algorithm>
#include <utility>

namespace wam::station {
namespace {

constexpr std::size_t kLoadBelow = 12'000;  // Receptions in a sender.
static_assert(kLoadBelow + 2 * (Spool::kSegmentReceptions + kLongestRun) < Route::kMostBacklog);

}  // namespace

void Dispatcher::set_centres(const std::map<ClusterId, Connect>& centres) {
  std::erase_if(centres_, [&](const auto& entry) {
    return !centres.contains(entry.first) || centres.at(entry.first);
  });
  Outlets outlets;
  for (const auto& [id, connect] : centres) {
    const auto [entry, is_new] = centres_.try_emplace(id);
    Centre& centre = entry->second;
    if (is_new) {
      centre.outlet = ++last_outlet_;
    }
    if (connect) {
      centre.route = connect(std::bind_front(&Dispatcher::on_settled, this, std::ref(centre)));
    }
    outlets[centre.outlet] = id;
  }
  desk_.set_outlets(outlets);
  share_link();
}

void Dispatcher::share_link() {
  std::vector<Sender*> senders;
  for (const auto& [id, centre] : centres_) {
    if (centre.route) {
      senders.push_back(&centre.route->sender());
    }
  }
  for (std::size_t i = 0; i < senders.size(); ++i) {
    senders[i]->share_link_with(senders.size() == 2 ? senders[1 - i] : nullptr);
  }
}

void Dispatcher::on_settled(Centre& centre, const Run& run, Outcome outcome) {
  centre.tally.saved += outcome == Outcome::kSaved ? run.receptions.size() : 0;
  centre.tally.rejected += outcome == Outcome::kRejected ? run.receptions.size() : 0;
  centre.spool_has_more |= outcome == Outcome::kReleased;
  desk_.settle(centre.outlet, run, outcome);
}

void Dispatcher::spool(const std::vector<Run>& runs) {
  desk_.append(runs);
  for (auto& [id, centre] : centres_) {
    if (!centre.route) {
      for (const Run& run : runs) {
        on_settled(centre, run, Outcome::kReleased);
      }
    }
  }
}

SteadyTime Dispatcher::add_fresh(const std::vector<Run>& runs, SteadyTime now) {
  spool(runs);
  SteadyTime next = now + 2 * engine::kTickLength;
  for (auto& [id, centre] : centres_) {
    if (!centre.route) {
      continue;
    }
    centre.gathered.insert(centre.gathered.end(), runs.begin(), runs.end());
    if (now + UploadClock::kEarliness >= centre.next_upload) {
      if (!centre.gathered.empty()) {
        centre.route->send(std::exchange(centre.gathered, {}));
      }
      centre.next_upload = centre.route->sender().next_upload();
    }
    next = std::min(next, centre.next_upload);
  }
  return next;
}

void Dispatcher::add_backlog(const std::vector<Run>& runs) {
  spool(runs);
  for (auto& [id, centre] : centres_) {
    if (centre.route) {
      centre.route->send_backlog(runs);
    }
  }
}

void Dispatcher::flush() {
  for (auto& [id, centre] : centres_) {
    if (!centre.gathered.empty()) {
      centre.route->send(std::exchange(centre.gathered, {}));
    }
  }
}

void Dispatcher::tend() {
  std::set<Outlet> hungry;
  for (const auto& [id, centre] : centres_) {
    if (centre.route && centre.route->sender().outbox().old_receptions() < kLoadBelow) {
      hungry.insert(centre.outlet);
    }
  }
  SpoolDesk::News news = desk_.exchange(hungry);
  spool_bytes_ = news.bytes;
  losses_ = std::move(news.losses);
  absent_centre_ = news.absent_centre;
  disk_errors_ = std::move(news.errors);
  for (auto& [id, centre] : centres_) {
    SpoolDesk::OutletNews& own = news.outlets.at(centre.outlet);
    centre.spool_has_more = own.has_more;
    if (!own.loaded.empty()) {
      centre.route->send_backlog(std::move(own.loaded));
    }
  }
}

bool Dispatcher::has_room() const {
  return std::ranges::any_of(centres_, [&](const auto& entry) {
    return entry.second.route && tally(entry.first).waiting < kLoadBelow;
  });
}

bool Dispatcher::is_waiting_for_receipts() const {
  return std::ranges::any_of(centres_,
                             [&](const auto& entry) { return tally(entry.first).waiting > 0; });
}

bool Dispatcher::is_done() const {
  return !is_waiting_for_receipts() && std::ranges::none_of(centres_, [](const auto& entry) {
    return entry.second.route && entry.second.spool_has_more;
  });
}

Dispatcher::Tally Dispatcher::tally(ClusterId centre) const {
  Tally tally;
  if (centres_.contains(centre)) {
    const Centre& found = centres_.at(centre);
    tally = found.tally;
    tally.waiting = receptions_in(found.gathered) +
                    (found.route ? found.route->sender().outbox().receptions() : 0);
  }
  if (losses_.contains(centre)) {
    tally.losses = losses_.at(centre);
  }
  return tally;
}

Route* Dispatcher::route(ClusterId centre) const {
  const auto found = centres_.find(centre);
  return found != centres_.end() ? found->second.route.get() : nullptr;
}

}  // namespace wam::station
