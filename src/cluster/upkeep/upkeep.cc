#include "cluster/upkeep/upkeep.h"

#include <fmt/core.h>
#include <set>

#include "base/overloaded.h"
#include "cluster/upkeep/repairer.h"
#include "cluster/upkeep/retention.h"

namespace wam::cluster {
namespace {

using namespace upkeep;
using recording::Recording;

constexpr Duration kNewsGap = 1s;
constexpr Duration kChoresGap = 3s;  // About a chunk, so that the intake holds two at most.
constexpr Duration kMarkGap = 30s;
constexpr std::uint64_t kAdvancesToThePresent = 5;  // More than there are voters.
constexpr Duration kDiskWarning = 14 * 24h;         // Time to order a disk and fit it.

// The housekeeping that is done every few seconds, in one job.
struct Chores {
  recording::Retention retention;
  engine::Tick now;
  TickNumber packed_through = 0;
  Floors floors;
  std::optional<recording::AuditMark> mark;

  recording::DiskUse disk;
  std::optional<Duration> lasts;
  std::optional<Proposal> proposal;

  void run(Recording& recording) {
    disk = recording.disk_use();
    if (now.number == 0) {
      return;
    }
    recording.delete_below(floors);
    recording.tidy_intake(now.number);
    if (mark) {
      recording.save_audit_log({.marks = {*mark}});
    }
    proposal = {retention, expired_floors(recording, retention, now)};
    lasts = disk_lasts(recording, retention, packed_through);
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
  Repairer repairer{shell, jobs, roster,
                    recording.audit_log().marks.empty() ? recording::AuditMark{}
                                                        : recording.audit_log().marks.front()};

  Floors floors = recording.floors();
  Chores chores;  // The last that were done.
  std::string chores_error;
  bool doing_chores = false;
  SteadyTime chores_at = shell.now();
  SteadyTime news_at = shell.now();
  SteadyTime mark_at = shell.now() + kMarkGap;
  // The last tick before this start. The disk may have lost what it had confirmed up to there.
  std::optional<TickNumber> in_doubt_through;
  TickNumber last_settled = 0;
  std::uint64_t advances_seen = 0;
  std::set<NodeId> serving;
  std::uint64_t malformed_messages = 0;

  // The first settled ticks that it hears of may come from a voter that is behind as well.
  void find_end_of_doubt(const UpkeepInput& input) {
    advances_seen +=
        std::exchange(last_settled, input.settled_tick()) < input.settled_tick() ? 1 : 0;
    if (!in_doubt_through && (advances_seen >= kAdvancesToThePresent || input.before_first_cut)) {
      in_doubt_through = input.settled_tick();
    }
  }

  void tell_news() {
    news_at = shell.now() + kNewsGap;
    const News news{roster.duties().keeper_ids(), repairer.mark().through, floors, chores.proposal};
    const SharedBytes message = share(pack(kUpkeepFormat, Message{news}));
    for (const NodeId peer : roster.live_peers()) {
      shell.send_to_node(peer, Channel::kBulk, message);
    }
    roster.hear(self, news);
  }

  void do_chores(const UpkeepInput& input) {
    const auto next = std::make_shared<Chores>(Chores{
        input.settings.retention, input.settled != nullptr ? input.settled->tick : engine::Tick{},
        repairer.followed(), floors});
    if (shell.now() >= mark_at) {
      mark_at = shell.now() + kMarkGap;
      next->mark = repairer.mark();
    }
    doing_chores = true;
    jobs.write(
        Queue::kUpkeep, [next](Recording& on_disk) { next->run(on_disk); },
        [this, next](const std::string& error) {
          chores = *next;
          chores_error = error;
          doing_chores = false;
          chores_at = shell.now() + kChoresGap;
        });
  }

  void serve(NodeId peer, Request request) {
    if (!serving.insert(peer).second) {
      return;  // It has given up on the last request. It will ask again.
    }
    jobs.read(
        Queue::kUpkeep,
        [request = std::move(request)](const Recording& on_disk) {
          const Message answer = Answer{request.id, gather(on_disk, request.wants)};
          return share(pack(kUpkeepFormat, answer));
        },
        [this, peer](const SharedBytes& answer) {
          serving.erase(peer);
          if (answer) {
            shell.send_to_node(peer, Channel::kBulk, answer);
          }
        });
  }
};

Upkeep::Upkeep(Shell& shell, Recording& recording, NodeId self)
    : parts_(new Parts{shell, recording, self}) {}

Upkeep::~Upkeep() = default;

void Upkeep::poll(const UpkeepInput& input) {
  Parts& parts = *parts_;
  const SteadyTime now = parts.shell.now();
  parts.roster.update(input, now);
  const Floors agreed = parts.roster.agreed_floors(input.settings.retention);
  parts.floors = {std::max(parts.floors.receptions, agreed.receptions),
                  std::max(parts.floors.reports, agreed.reports)};
  parts.find_end_of_doubt(input);
  if (input.settled_tick() != 0) {
    parts.repairer.poll(input.settled->position(), parts.floors, input.busy);
  }
  if (now >= parts.chores_at && !parts.doing_chores) {
    parts.do_chores(input);
  }
  if (now >= parts.news_at) {
    parts.tell_news();
  }
}

void Upkeep::on_message(NodeId from, ByteView message) {
  Parts& parts = *parts_;
  std::optional<Message> sound = unpack<Message>(kUpkeepFormat, message);
  if (!sound) {
    ++parts.malformed_messages;
    return;
  }
  std::visit(Overloaded{[&](News& news) { parts.roster.hear(from, std::move(news)); },
                        [&](Request& request) { parts.serve(from, std::move(request)); },
                        [&](Answer& answer) { parts.repairer.on_answer(from, std::move(answer)); }},
             *sound);
}

void Upkeep::tell(StorageNews& news) const {
  UpkeepSummary all = summary();
  news.disk = all.disk;
  news.disk_lasts = all.disk_lasts;
  news.repairing = all.repairing;
  news.short_of_copies = all.short_of_copies;
  news.drained = std::move(all.drained);
}

UpkeepSummary Upkeep::summary() const {
  const Parts& parts = *parts_;
  UpkeepSummary summary{parts.chores.disk, parts.chores.lasts};
  summary.short_of_copies =
      parts.roster.live_peers().empty() || parts.roster.keepers_down() >= 2 ||
      !parts.roster.has_two_copies_through(parts.in_doubt_through.value_or(~TickNumber{0}));
  summary.drained = parts.roster.drained();
  summary.counters["upkeep_malformed_messages"] = parts.malformed_messages;
  parts.repairer.add_to(summary);
  if (!parts.chores_error.empty()) {
    summary.problems.push_back(fmt::format("Upkeep cannot use the disk: {}.", parts.chores_error));
  }
  if (summary.disk_lasts && *summary.disk_lasts < kDiskWarning) {
    summary.problems.push_back(fmt::format(
        "The disk will be full in about {}; shorten the retention, or add disk space or nodes.",
        rough_text(*summary.disk_lasts)));
  }
  return summary;
}

}  // namespace wam::cluster
