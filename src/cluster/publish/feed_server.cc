#include "cluster/publish/feed_server.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "cluster/publish/feed_packing.h"
#include "recording/layout.h"
#include "recording/lineage.h"
#include "recording/past_settings.h"
#include "recording/seq_leap.h"

namespace wam::cluster {
namespace {

constexpr Duration kLiveWithin = 750ms;
// By then a live publisher has all that any other had published when the consumer asked, or
// before all went back to a checkpoint.
constexpr Duration kCaughtUpAfter = 2s;
constexpr std::size_t kRecentTicks = 400;
constexpr std::size_t kTicksPerRead = 80;
constexpr TickNumber kTicksDescribedAtOnce = 2400;
constexpr std::size_t kMostWelcomeBytes = 16 << 20;  // That wait for one consumer.
constexpr std::uint8_t kFirstVersionWithPastWelcomes = 4;
constexpr std::size_t kMostUnsentBytes = 1 << 20;  // A consumer this far behind waits on the disk.

std::uint64_t seq_after(const engine::Publication& publication) {
  return publication.first_seq + publication.reports.size();
}

SharedBytes message_of(FeedMessage message, std::uint8_t version) {
  return share(pack_for_consumer(std::move(message), version));
}

Unavailable no_such_report(std::string reason) {
  return {.reason = std::move(reason), .past_reports_missing = true, .no_such_report = true};
}

std::vector<engine::Publication> read_from_tick(const recording::Recording& recording,
                                                TickNumber first) {
  std::string failure;  // What could be read will do.
  auto found = recording.publications_between(first, first + kTicksPerRead - 1, &failure);
  const auto gap = std::ranges::find_if(
      found, [&](const engine::Publication& each) { return each.tick.number != first++; });
  found.erase(gap, found.end());
  return found;
}

// The first from `tick` on that is stored, or one from which to look further.
TickNumber next_stored(const recording::Recording& recording, TickNumber tick) {
  std::string failure;  // What could be read will do.
  tick = std::max(tick, recording.floors().reports);
  const TickNumber last = recording::last_tick_of(recording::span_of(tick));
  const std::vector<TickNumber> stored = recording.published_ticks(tick, last, &failure);
  return stored.empty() ? last + 1 : stored.front();
}

// From the tick that holds the report, or that leaps over it.
std::vector<engine::Publication> read_from_seq(const recording::Recording& recording,
                                               std::uint64_t seq) {
  auto found = recording.read_publications(seq, kTicksPerRead);
  if (const auto before = found.empty() ? recording.publication_before(seq) : std::nullopt) {
    found = read_from_tick(recording, before->tick.number + 1);
    found.resize(!found.empty() && found.front().first_seq > seq ? 1 : 0);
  }
  return found;
}

// For a report that is not here: the first tick that may hold it, unless it is before all history.
std::optional<TickNumber> first_tick_lacking(const recording::Recording& recording,
                                             std::uint64_t seq) {
  if (const auto before = recording.publication_before(seq)) {
    return before->tick.number + 1;
  }
  const TickNumber oldest = std::max<TickNumber>(recording.floors().reports, 1) + 1;
  return recording.published_ticks(oldest, oldest).empty() ? std::optional(oldest) : std::nullopt;
}

}  // namespace

void FeedServer::Place::advance_past(const engine::Publication& publication) {
  next_seq = seq_after(publication);
  next_tick = publication.tick.number + 1;
}

// One that catches up may pass through ticks from before tick time was set back.
bool FeedServer::live() const {
  return mesh_.mine().engine.published && !recent_.empty() && clock_.is_witnessed() &&
         std::chrono::abs(clock_.read(mesh_.now()) - recent_.back().publication->tick.time) <
             kLiveWithin;
}

void FeedServer::on_publication(const SharedPublication& publication) {
  const TickNumber tick = publication->tick.number;
  if (!recent_.empty() && recent_.back().publication->tick.number + 1 != tick) {
    recent_.clear();
    live_since_ = mesh_.now();
  }
  recent_.push_back({publication});
  furthest_ = tick > furthest_.number ? publication->tick : furthest_;
  if (recent_.size() > kRecentTicks) {
    recent_.pop_front();
  }
  mesh_.count("reports_published", publication->reports.size());
  for (auto& [client, subscriber] : subscribers_) {
    if (!subscriber.next_seq && live()) {
      subscriber.next_seq = publication->first_seq;
      subscriber.next_tick = tick;
    }
  }
  serve_all();
}

void FeedServer::close(recording::Recording& recording, const Seconded& seconded) const {
  // Otherwise it is still catching up, and may have sent more before it last started.
  if (!recent_.empty() && furthest_.time > clock_.read(mesh_.now()) - (mesh_.now() - started_)) {
    recording::LastReports last{mesh_.mine().engine.version, furthest_.number};
    for (const Peer& peer : mesh_.peers()) {
      if (const auto told = seconded.find(peer.id());
          told == seconded.end() || told->second <= furthest_.number) {
        last.not_ahead.push_back(peer.id());
      }
    }
    recording.save_last_reports(last);
  }
}

// Comes before any other message, so that a consumer knows whose history a publication is.
void FeedServer::welcome(ClientId client, Subscriber& subscriber) {
  const recording::Settings& settings = mesh_.settings();
  if (std::exchange(subscriber.welcomed_with, settings.since) != settings.since) {
    mesh_.shell().send_to_client(client, message_of(welcome_for(settings), subscriber.version));
  }
}

void FeedServer::on_subscribe(ClientId client, const Subscribe& subscribe, std::uint8_t version) {
  Subscriber subscriber{.version = version, .subscribed = mesh_.now()};
  if (subscribe.from_seq) {
    subscriber.next_seq = std::max<std::uint64_t>(*subscribe.from_seq, 1);
    subscriber.next_tick = subscribe.from_tick;
  }
  if (const auto [added, is_new] = subscribers_.emplace(client, subscriber);
      !mesh_.knows_revocations()) {
    turn_away(client,
              {"it has not heard from two voters, and so cannot tell whose keys are revoked"});
  } else if (is_new) {
    if (subscriber.next_tick > news_.consumed + 1) {
      news_.consumed = *subscriber.next_tick - 1;
      news_.consumed_seq = *subscriber.next_seq - 1;
    }
    if (subscribe.from_seq <= recording::kHighestSeq) {
      news_.highest_seq = std::max(news_.highest_seq, subscribe.from_seq.value_or(0));
    }
    welcome(client, added->second);
    condition_.now = clock_.read(mesh_.now());
    condition_.live = live();
    mesh_.shell().send_to_client(client, message_of(condition_, version));
  }
}

void FeedServer::tell_everyone(const ClusterCondition& condition) {
  condition_ = condition;
  for (auto& [client, subscriber] : subscribers_) {
    if (mesh_.shell().unsent_bytes(client) < 2 * kMostUnsentBytes) {
      welcome(client, subscriber);
      mesh_.shell().send_to_client(client, message_of(condition, subscriber.version));
    }
  }
}

void FeedServer::poll() {
  news_.live = live();
  while (!subscribers_.empty() && (!mesh_.is_voter() || mesh_.mine().engine.out_of_service)) {
    turn_away(subscribers_.begin()->first, {"this node does not publish"});
  }
  turn_away_those_ahead();
  serve_all();
}

// They have had their reports from a history that has since been replaced, or asked in error.
void FeedServer::turn_away_those_ahead() {
  if (!live()) {
    live_since_ = mesh_.now();
    return;
  }
  const std::uint64_t next_seq = seq_after(*recent_.back().publication);
  for (auto next = subscribers_.begin(); next != subscribers_.end();) {
    const auto& [client, subscriber] = *next++;
    if (subscriber.next_seq > next_seq &&
        mesh_.now() - std::max(subscriber.subscribed, live_since_) > kCaughtUpAfter) {
      const recording::Lineage& lineage = mesh_.settings().lineage;
      turn_away(client, no_such_report(fmt::format(
                            "the next report will be {}{}", next_seq,
                            lineage.empty() ? "" : ", and " + branch_text(lineage.back()))));
    }
  }
}

void FeedServer::serve_all() {
  for (auto next = subscribers_.begin(); next != subscribers_.end();) {
    auto& [client, subscriber] = *next++;
    serve(client, subscriber);
  }
}

// Where the subscriber goes on in memory, which may be the end. Empty if that is further back.
std::optional<std::size_t> FeedServer::next_recent(const Subscriber& subscriber) const {
  const engine::Publication& oldest = *recent_.front().publication;
  if (subscriber.next_tick >= oldest.tick.number) {
    return *subscriber.next_tick - oldest.tick.number;
  }
  if (subscriber.next_tick || *subscriber.next_seq < oldest.first_seq) {
    return std::nullopt;
  }
  const auto holder = std::ranges::partition_point(recent_, [&](const Recent& recent) {
    return seq_after(*recent.publication) <= *subscriber.next_seq;
  });
  const auto index = static_cast<std::size_t>(holder - recent_.begin());
  // One who has had every report so far starts at the newest tick, to hear that this node is live.
  const engine::Publication& newest = *recent_.back().publication;
  return newest.first_seq == *subscriber.next_seq ? recent_.size() - 1 : index;
}

void FeedServer::serve(ClientId client, Subscriber& subscriber) {
  auto admits = [&, observed = false](const SharedBytes& message) mutable {
    if (!std::exchange(observed, true)) {
      subscriber.pace.observe(mesh_.now(), mesh_.shell().transit(client));
    }
    return subscriber.pace.admits(message->size());
  };
  while (subscriber.next_seq && !subscriber.reading && !recent_.empty() &&
         mesh_.shell().unsent_bytes(client) < kMostUnsentBytes) {
    if (!subscriber.stored.empty()) {
      const auto& [tick, message] = subscriber.stored.front();
      if (!describe(client, subscriber, tick) || !admits(message)) {
        return;
      }
      send(client, subscriber, message);
      subscriber.stored.pop_front();
      continue;
    }
    const auto index = next_recent(subscriber);
    if (!index) {
      read_stored(client, subscriber);
    }
    if (!index || *index >= recent_.size()) {
      return;
    }
    Recent& recent = recent_[*index];
    if (recent.publication->first_seq > *subscriber.next_seq) {
      turn_away_at_leap(client, *recent.publication);
      return;
    }
    SharedBytes& message = recent.messages.at(subscriber.version - 1);
    if (!message) {
      message = message_of(*recent.publication, subscriber.version);
    }
    if (!describe(client, subscriber, recent.publication->tick.number) ||
        (recent_.size() - *index > kMostTicksBehind && !admits(message))) {
      return;
    }
    send(client, subscriber, message);
    subscriber.advance_past(*recent.publication);
  }
}

// Whether the subscriber has the tick's own welcome. If not, it is served again once it has.
bool FeedServer::describe(ClientId client, Subscriber& subscriber, TickNumber tick) {
  SharedBytes due;
  for (Messages& past = subscriber.past_welcomes; !past.empty() && past.front().first <= tick;
       past.pop_front()) {
    due = past.front().second;
  }
  if (due) {
    send(client, subscriber, due);
  }
  const TickNumber present_from = mesh_.settings().since.tick;
  if (tick >= present_from || subscriber.version < kFirstVersionWithPastWelcomes) {
    // New settings are known, and told, a few ticks before they are published.
    subscriber.described_through = tick + kMostTicksBehind;
  }
  if (tick <= subscriber.described_through) {
    return true;
  }
  subscriber.reading = true;
  const TickNumber last = std::min(tick + kTicksDescribedAtOnce, present_from - 1);
  jobs_.try_to_read(
      Queue::kReads,
      [tick, last, known = subscriber.described_through,
       version = subscriber.version](const recording::Recording& recording) {
        return read_welcomes(recording, known, tick, last, version);
      },
      // If the disk fails, reports matter more than their description.
      [this, client, last](const std::optional<Described>& past) {
        if (const auto found = subscribers_.find(client); found != subscribers_.end()) {
          found->second.past_welcomes = past ? past->welcomes : Messages{};
          found->second.described_through = past ? past->through : last;
          found->second.reading = false;
          serve(client, found->second);
        }
      });
  return false;
}

// Of the ticks after `known`, or if that is 0 from `tick`. It may stop short of `last`.
FeedServer::Described FeedServer::read_welcomes(const recording::Recording& recording,
                                                TickNumber known, TickNumber tick, TickNumber last,
                                                std::uint8_t version) {
  Described found{.through = last};
  std::size_t bytes = 0;
  std::optional<Digest> gist;
  const auto add = [&](TickNumber due, const recording::Settings& settings) {
    Welcome welcome = welcome_for(settings);
    welcome.since = {};
    // Most changes of the settings are of nothing that a consumer is told.
    if (const Digest own = digest(serial::encode(welcome)); std::exchange(gist, own) != own) {
      welcome.since = settings.since;
      found.welcomes.emplace_back(due, message_of(PastWelcome{std::move(welcome)}, version));
      bytes += found.welcomes.back().second->size();
    }
  };
  if (const auto first = known > 0 ? std::nullopt : recording::settings_at(recording, tick)) {
    add(tick, *first);
  }
  each_settings_between(recording, (known > 0 ? known : tick) + 1, last,
                        [&](const recording::Settings& settings) {
                          add(settings.since.tick, settings);
                          found.through = bytes < kMostWelcomeBytes ? last : settings.since.tick;
                          return bytes < kMostWelcomeBytes;
                        });
  return found;
}

void FeedServer::send(ClientId client, Subscriber& subscriber, const SharedBytes& message) {
  welcome(client, subscriber);
  mesh_.shell().send_to_client(client, message);
}

// Where this node lacks ticks but no report, it goes on past them, and the consumer may look
// elsewhere.
void FeedServer::read_stored(ClientId client, Subscriber& subscriber) {
  subscriber.reading = true;
  const bool seq_is_recent = *subscriber.next_seq >= recent_.front().publication->first_seq;
  jobs_.try_to_read(
      Queue::kReads,
      [from = Place(subscriber), version = subscriber.version,
       seq_is_recent](const recording::Recording& recording) {
        std::vector<engine::Publication> found;
        if (from.next_tick) {
          found = read_from_tick(recording, *from.next_tick);
        }
        if (found.empty() && !seq_is_recent) {
          found = read_from_seq(recording, *from.next_seq);
        }
        Stored stored{.after = from};
        if (found.empty()) {
          stored.lacking =
              from.next_tick ? from.next_tick : first_tick_lacking(recording, *from.next_seq);
          stored.goes_on_at = from.next_tick ? next_stored(recording, *from.next_tick + 1) : 0;
        }
        for (engine::Publication& publication : found) {
          if (publication.first_seq > *stored.after.next_seq) {
            stored.leap = std::move(publication);
            break;
          }
          stored.after.advance_past(publication);
          const TickNumber tick = publication.tick.number;
          stored.messages.emplace_back(tick, message_of(std::move(publication), version));
        }
        return stored;
      },
      [this, client, waited = seq_is_recent || queue_.may_hold(*subscriber.next_seq)](
          const std::optional<Stored>& stored) { on_stored(client, stored, waited); });
}

void FeedServer::on_stored(ClientId client, const std::optional<Stored>& stored, bool waited) {
  const auto found = subscribers_.find(client);
  if (found == subscribers_.end()) {
    return;
  }
  Subscriber& subscriber = found->second;
  const engine::Publication& oldest = *recent_.front().publication;
  const bool may_come = stored && stored->lacking && is_sought_(*stored->lacking);
  const bool wants_a_tick = *subscriber.next_seq > seq_after(*recent_.back().publication);
  if (stored && !stored->messages.empty()) {
    static_cast<Place&>(subscriber) = stored->after;
    subscriber.stored = stored->messages;
  } else if (stored && stored->leap) {
    turn_away_at_leap(client, *stored->leap);
    return;
  } else if (*subscriber.next_seq >= oldest.first_seq && !(wants_a_tick && may_come)) {
    // Where a report is wanted, the ticks before the recent ones have none.
    subscriber.next_tick = wants_a_tick && stored && stored->goes_on_at > 0
                               ? std::min(stored->goes_on_at, oldest.tick.number)
                               : oldest.tick.number;
  } else {
    const bool absent = stored && !waited && !may_come;
    turn_away(client,
              {fmt::format("this node {} report {}", absent ? "does not have" : "cannot yet read",
                           *subscriber.next_seq),
               absent});
    return;
  }
  subscriber.reading = false;
  serve(client, subscriber);
}

void FeedServer::turn_away_at_leap(ClientId client, const engine::Publication& leap) {
  const recording::Lineage& lineage = mesh_.settings().lineage;
  const auto branch = std::ranges::find(lineage, leap.tick.number, &recording::Branch::first_tick);
  turn_away(client, no_such_report(fmt::format(
                        "seq leaps over it to {}, where {}", leap.first_seq,
                        branch == lineage.end() ? "history breaks" : branch_text(*branch))));
}

void FeedServer::turn_away(ClientId client, const Unavailable& why) {
  const std::uint8_t version = subscribers_.extract(client).mapped().version;
  mesh_.shell().send_to_client(client, message_of(why, version));
  mesh_.shell().close_client(client);
}

}  // namespace wam::cluster
