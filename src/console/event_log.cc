#include "console/event_log.h"

#include <fmt/format.h>
#include <algorithm>

#include "cluster/status/shortages.h"

namespace wam::console {
namespace {

constexpr Duration kSameEventWithin = 10s;  // So that a fault which flaps reads as one.

// The loss of another node is another event, but a blind area that grows is not.
std::string key_of(const engine::Verdict::Reason& reason) {
  const std::string_view cause = name(reason.cause);
  return cause.starts_with("node_") ? fmt::format("{} {}", cause, fmt::join(reason.ids, " "))
                                    : std::string(cause);
}

}  // namespace

void EventLog::on_status(const cluster::NodeStatus& status) {
  const WallTime now = status.tick_time;
  for (Event& event : events_) {
    event.goes_on = false;
  }
  if (const auto& service = status.service) {
    const engine::Verdict& verdict = service->verdict;
    for (std::size_t i = 0; i < std::min(verdict.reasons.size(), service->reasons.size()); ++i) {
      note({key_of(verdict.reasons[i]), service->reasons[i], verdict.reasons[i].since, now});
    }
    for (std::size_t i = 0; i < std::min(verdict.interference.size(), service->interference.size());
         ++i) {
      const engine::Interference& attack = verdict.interference[i];
      note({fmt::format("{} {}", attack.since.ns, attack.number), service->interference[i],
            attack.since, attack.seen});
    }
  }
  for (const cluster::NodeLack& shortage : status.load.shortages) {
    const std::string text = shortage_texts({&shortage, 1}, status.members).front();
    note({text, text, now, now});
  }
  std::size_t ended = 0;
  std::erase_if(events_,
                [&](const Event& event) { return !event.goes_on && ++ended > kMostEnded; });
}

void EventLog::note(Event event) {
  const auto known = std::ranges::find(events_, event.key, &Event::key);
  if (known == events_.end() || event.from - known->seen > kSameEventWithin) {
    events_.push_front(std::move(event));
    return;
  }
  known->goes_on = true;
  if (event.seen > known->seen) {
    known->seen = event.seen;
    known->text = std::move(event.text);
  }
}

}  // namespace wam::console
