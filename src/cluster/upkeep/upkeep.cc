#include "cluster/upkeep/upkeep.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "cluster/ticks/tick_length.h"
#include "cluster/upkeep/doubt.h"
#include "cluster/upkeep/repairs.h"
#include "cluster/upkeep/retention.h"
#include "protocol/operator_protocol.h"
#include "protocol/whole_share.h"

namespace wam::cluster {
namespace {

using namespace upkeep;
using recording::Recording;

constexpr Duration kNewsGap = 1s;
constexpr Duration kChoresGap = 3s;        // About a chunk, so that the intake holds two at most.
constexpr Duration kFloorsPatience = 10s;  // Longer than any news takes.
// The first soon, or a node that is often restarted would never get on.
constexpr Duration kShortestLogGap = 5s;
constexpr Duration kLongestLogGap = 30s;
constexpr Duration kDiskWarning = 14 * 24h;  // Time to order a disk and fit it.

// No tick is numbered 0.
bool is_within(Floors floors, Floors limit) {
  return floors.at_most(limit.at_least({1, 1})) == floors;
}

// The housekeeping that is done every few seconds, in one job.
struct Chores {
  recording::Retention retention;
  Duration tick_length = engine::kTickLength;
  engine::Tick now;
  TickNumber packed_through = 0;
  Floors floors;  // Of the cut.
  AuditLog log;
  std::optional<Floors> oldest_held;  // By any member.
  bool log_is_due = false;
  bool log_is_stored = false;  // And speaks for the files that were there. Kept up to date.

  bool lost_files = false;
  recording::DiskUse disk;
  std::optional<Duration> lasts;
  std::optional<Reach> reach;
  WallTime oldest;  // The time of its first cut.

  void run(Recording& recording) {
    recording.set_aside_replaced();
    disk = recording.disk_use();
    if (now.number == 0) {
      return;
    }
    const Floors before = recording.floors();
    // A node that began on an archive takes its share of whatever older history the others have.
    const Floors highest = floors.at_least(oldest_held.value_or(before));
    const bool lowers = !is_within(before, highest);
    const Floors allowed = floors.at_most(highest_floors(retention, now.number, tick_length));
    // The log vouches for the files that are there, so it is void once some have gone.
    if (log_is_due || lowers || before.at_least(allowed) != before) {
      lost_files = log_is_stored && recording.audit_log().empty();
      log_is_stored = false;
    }
    if (lost_files) {
      log = {.expired = log.expired};
      recording.drop_caches();
    }
    if (lowers) {
      recording.lower_floors(highest);
    }
    recording.delete_below(allowed);
    recording.tidy_intake(now.number);
    if (!log_is_stored) {
      recording.save_audit_log(serial::encode(log), log.last_tick());
      log_is_stored = true;
    }
    reach = {recording.floors(),
             recording.first_tick(),
             {retention, expired_floors(recording, retention, now, tick_length)},
             log.expired};
    std::string unread;
    for (const recording::Cut& cut :
         recording.read_cuts(reach->first_tick, reach->first_tick, &unread)) {
      oldest = cut.tick.time;
    }
    lasts = disk_lasts(recording, retention, packed_through, tick_length);
  }
};

std::string rough_text(Duration duration) {
  if (duration >= 72h) {
    return fmt::format("{} days", duration / 24h);
  }
  return duration >= 3h ? fmt::format("{} hours", duration / 1h)
                        : fmt::format("{} minutes", duration / 1min);
}

}  // namespace

struct Upkeep::Parts {
  Shell& shell;
  Recording& recording;
  NodeId self;
  Jobs jobs{shell, recording, [] {}};
  Roster roster{self};
  Repairs repairs{shell, jobs, roster, AuditLog::decode(recording.audit_log())};
  Supplier supplier{shell, jobs};

  Floors agreed_floors;
  // While the floors in the cuts are higher than any member accounts for.
  std::optional<SteadyTime> floors_wrong_since;
  Floors true_floors;
  Floors expired = repairs.log().expired;
  bool sure_of_floors = false;
  Chores chores{.log_is_stored = repairs.log().last_tick() != 0};  // The last that were done.
  std::string chores_error;
  bool doing_chores = false;
  SteadyTime chores_at = shell.now();
  SteadyTime news_at = shell.now();
  SteadyTime started = shell.now();
  SteadyTime log_at = started + kShortestLogGap;
  News told;
  Doubt doubt;
  Duration unread_for{};
  Duration unread_limit{};
  std::uint64_t malformed_messages = 0;

  // A floor that went wrong in one proposer's memory would otherwise end repair for good.
  void check_floors(const recording::Cut& settled, const recording::Settings& settings,
                    Floors own) {
    const Floors claimed = roster.highest_claimed().value_or(settled.floors).at_least({1, 1});
    true_floors = settled.floors.at_most(claimed);
    floors_wrong_since = true_floors != settled.floors
                             ? std::optional(floors_wrong_since.value_or(shell.now()))
                             : std::nullopt;

    // Floors that the retention accounts for, any node could propose again. Others must be on
    // this disk before the last that has them may be wiped.
    expired = expired.at_least(settled.floors.at_most(roster.surely_reached()));
    const Floors stored = chores.reach ? chores.reach->expired : Floors{};
    const bool is_stored =
        is_within(expired, stored.at_least(highest_floors(settings.retention, settled.tick.number,
                                                          usual_tick_length(settings.network))));
    if (!is_stored && chores.reach) {
      chores_at = {};
    }
    sure_of_floors = !floors_wrong_since && is_stored && is_within(own, settled.floors);
  }

  void tell_news() {
    const bool unhindered = repairs.receptions().hindrance().empty() &&
                            repairs.reports().hindrance().empty() && supplier.disk_error().empty();
    const News news{roster.keepers(),
                    doubt.through(),
                    repairs.receptions().holding(),
                    repairs.reports().holding(),
                    chores.reach,
                    sure_of_floors && unhindered};
    roster.hear(self, news);
    if (std::exchange(told, news) == news && shell.now() < news_at) {
      return;
    }
    news_at = shell.now() + kNewsGap;
    const SharedBytes message = share(pack(kUpkeepFormat, Message{news}));
    for (const NodeId peer : roster.live_peers()) {
      shell.send_to_node(peer, Channel::kBulk, message);
    }
  }

  void on_news(NodeId from, const News& news) {
    if (roster.hear(from, news)) {
      repairs.seek_lost_again();
      news_at = shell.now();
      tell_news();
    }
  }

  void do_chores(const UpkeepInput& input) {
    const auto next = std::make_shared<Chores>(
        Chores{input.settings.retention, usual_tick_length(input.settings.network)});
    if (input.settled != nullptr) {
      next->now = input.settled->tick;
      next->floors = input.settled->floors;
    }
    next->packed_through = repairs.receptions().followed();
    next->log = repairs.log();
    next->log.expired = expired;
    next->oldest_held = roster.oldest_held();
    next->log_is_stored = chores.log_is_stored;
    if (shell.now() >= log_at || !chores.reach || chores.reach->expired != expired) {
      log_at =
          shell.now() + std::clamp((shell.now() - started) / 2, kShortestLogGap, kLongestLogGap);
      next->log_is_due = true;
    }
    doing_chores = true;
    jobs.write(
        Queue::kUpkeep, [next](Recording& on_disk) { next->run(on_disk); },
        [this, next](const std::string& error) {
          chores = std::move(*next);
          chores_error = error;
          if (chores.lost_files) {
            shell.log(Severity::kWarning,
                      "Files have gone from the data folder; checking all of it");
            repairs.start_afresh();
          }
          doing_chores = false;
          chores_at = shell.now() + (chores.now.number == 0 ? kNewsGap : kChoresGap);
        });
  }
};

Upkeep::Upkeep(Shell& shell, Recording& recording, NodeId self)
    : parts_(new Parts{shell, recording, self}) {}

Upkeep::~Upkeep() = default;

void Upkeep::poll(const UpkeepInput& input) {
  Parts& parts = *parts_;
  const SteadyTime now = parts.shell.now();
  const std::vector<NodeId> were_live = parts.roster.live_peers();
  parts.roster.update(input, now);
  if (!std::ranges::includes(were_live, parts.roster.live_peers())) {
    parts.repairs.retry_now();
  }
  parts.doubt.poll(input);
  if (input.settled != nullptr) {
    const Floors own = parts.recording.floors();
    parts.check_floors(*input.settled, input.settings, own);
    parts.repairs.poll(input, input.settled->floors.at_least(own));
    const WallTime since = std::max(parts.repairs.all_read_since(), parts.chores.oldest);
    parts.unread_for =
        parts.chores.reach ? std::max<Duration>(input.settled->tick.time - since, 0s) : 0s;
    parts.unread_limit = longest_unread(input.settings.retention);
  }
  parts.supplier.poll();
  if (now >= parts.chores_at && !parts.doing_chores) {
    parts.do_chores(input);
  }
  parts.tell_news();
  parts.agreed_floors = parts.roster.agreed_floors(input.settings.retention);
}

void Upkeep::on_message(NodeId from, ByteView message) {
  Parts& parts = *parts_;
  std::optional<Message> sound = unpack<Message>(kUpkeepFormat, message);
  if (!sound) {
    ++parts.malformed_messages;
    return;
  }
  std::visit(
      Overloaded{[&](News& news) { parts.on_news(from, news); },
                 [&](Request& request) { parts.supplier.on_request(from, std::move(request)); },
                 [&](NextSlice& next) { parts.supplier.on_next(from, next); },
                 [&](Slice& slice) { parts.repairs.on_slice(from, std::move(slice)); }},
      *sound);
}

void Upkeep::tell(StorageNews& news) const {
  const Parts& parts = *parts_;
  news.disk = parts.chores.disk;
  news.disk_lasts = parts.chores.lasts;
  news.repairing = parts.repairs.receptions().holding().backlog;
  news.short_of_copies = !parts.roster.has_all_copies();
  news.unread_too_long = parts.unread_for > parts.unread_limit;
  news.drained = parts.roster.drained();
  news.drained_through = parts.roster.held_by_keepers_through();
  news.floors = parts.agreed_floors;
  const bool lasts =
      parts.floors_wrong_since && parts.shell.now() - *parts.floors_wrong_since > kFloorsPatience;
  news.true_floors = lasts ? std::optional(parts.true_floors) : std::nullopt;
}

UpkeepSummary Upkeep::summary() const {
  const Parts& parts = *parts_;
  UpkeepSummary summary;
  summary.counters["upkeep_malformed_messages"] = parts.malformed_messages;
  summary.counters[kUnreadSeconds] = parts.unread_for / 1s;
  summary.counters[kUnreadLimitSeconds] = parts.unread_limit / 1s;
  summary.counters[kShareIsWhole] = parts.roster.has_own_share() ? 1 : 0;
  parts.repairs.add_to(summary);
  const std::string& error =
      parts.chores_error.empty() ? parts.supplier.disk_error() : parts.chores_error;
  if (!error.empty()) {
    summary.problems.push_back(fmt::format("Upkeep cannot use the disk: {}.", error));
  }
  if (parts.chores.lasts && *parts.chores.lasts < kDiskWarning) {
    summary.problems.push_back(fmt::format(
        "The disk will be full in about {}; shorten the retention, or add disk space or nodes.",
        rough_text(*parts.chores.lasts)));
  }
  return summary;
}

}  // namespace wam::cluster
