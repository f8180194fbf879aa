#include "cluster/publish/stored_ledger.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace wam::cluster {
namespace {

using engine::TickNumber;

// No tick yields this many reports, so a seq made from it is past every one used before.
constexpr std::uint64_t kSeqPerTick = 100'000;
// Mode A/C ids that unknown ticks may have used: a whole sky at once, and then 40 a second.
constexpr std::uint32_t kIdsAtOnce = 4096;
constexpr std::uint32_t kIdsPerTick = 1;
constexpr TickNumber kTicksPerRead = 256;

// The newest may be from the new engine's warm-up, with a ledger that no consumer saw.
std::optional<recording::Checkpoint> late_checkpoint_of(std::uint32_t engine_version,
                                                        const recording::Recording& recording) {
  auto checkpoint = recording.newest_checkpoint();
  TickNumber end = checkpoint ? checkpoint->tick.number : 0;
  for (TickNumber back = kTicksPerRead;
       end > 0 && (!checkpoint || checkpoint->engine_version != engine_version); back *= 2) {
    const TickNumber first = end - std::min(end, back);
    checkpoint = recording.checkpoint_between(first, std::exchange(end, first) - 1);
  }
  return checkpoint && checkpoint->engine_version == engine_version ? checkpoint : std::nullopt;
}

}  // namespace

StoredLedger::StoredLedger(const recording::Recording& recording, std::uint32_t engine_version) {
  const auto head = recording.head();
  if (!head || head->engine_version == engine_version) {
    return;
  }
  if (const auto checkpoint = late_checkpoint_of(head->engine_version, recording)) {
    if (auto ledger = unpack<engine::Ledger>(engine::kLedgerFormat, checkpoint->publisher)) {
      ledger_ = std::move(*ledger);
      known_through_ = checkpoint->tick.number;
    }
  }
  for (TickNumber first = known_through_ + 1; first == known_through_ + 1; first += kTicksPerRead) {
    for (const auto& publication :
         recording.publications_between(first, first + kTicksPerRead - 1)) {
      if (publication.tick.number == known_through_ + 1) {
        follow(publication);
      }
    }
  }
}

// The same calls as the publisher made, so the same numbers result.
void StoredLedger::follow(const engine::Publication& publication) {
  for (engine::Report report : publication.reports) {
    static_cast<void>(ledger_.admit(report));
    if (report.target.kind == engine::TargetKind::kModeAc) {
      ledger_.next_mode_ac_id() = std::max(ledger_.next_mode_ac_id(), report.target.id + 1);
    }
  }
  std::vector<engine::TrackEnd> ended_again;
  for (const engine::TrackEnd& ended : publication.ended) {
    ledger_.end(ended.target, publication.tick.time, ended_again);
  }
  if (publication.condition) {
    ledger_.sweep(publication.tick.time, ended_again);
  }
  known_through_ = publication.tick.number;
}

engine::Ledger StoredLedger::carried_to(const engine::Tick& tick) const {
  const TickNumber unknown = tick.number - std::min(tick.number, known_through_);
  engine::Ledger ledger = ledger_;
  ledger.next_mode_ac_id() += kIdsAtOnce + static_cast<std::uint32_t>(unknown) * kIdsPerTick;
  ledger.leap(tick.number * kSeqPerTick, tick.time);
  return ledger;
}

}  // namespace wam::cluster
