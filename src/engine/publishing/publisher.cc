#include "engine/publishing/publisher.h"

#include <utility>

#include "engine/calibration/context.h"
#include "engine/publishing/ledger.h"
#include "engine/publishing/stand_ins.h"
#include "engine/verdict/judge.h"

namespace wam::engine {
namespace {

// A tick that sheds may wait a second to be computed, and an older report would then be late.
constexpr Duration kOldestWhileShedding = 450ms;

}  // namespace

struct Publisher::State {
  Ledger ledger;
  ModeAcTracker tracker;
  StandIns stand_ins;
  Judge judge;
  std::int64_t second = 0;  // Of the last tick.
  RefusalCounts refusals;

  void publish(Report report, Publication& publication) {
    report.published = publication.tick.time;
    if (publication.tick.shedding >= Shedding::kSurplus &&
        report.published - report.time > kOldestWhileShedding) {
      ++refusals[Refusal::kShed];
    } else if (const auto refusal = ledger.admit(report)) {
      ++refusals[*refusal];
    } else {
      publication.reports.push_back(std::move(report));
    }
  }

  void publish(std::span<const Report> reports, std::span<const Target> ended,
               const Context& context, Publication& publication) {
    for (const Report& report : reports) {
      if (report.target.kind == TargetKind::kModeS) {
        if (auto earlier = stand_ins.on_report(report, context)) {
          publish(std::move(*earlier), publication);
        }
        if (stand_ins.has_filled_slot_of(report)) {
          continue;
        }
      }
      publish(report, publication);
    }
    for (const Target& target : ended) {
      ledger.end(target, publication.tick.time, publication.ended);
    }
  }

  // Gives the tracker the ledger's Mode A/C targets, so that they keep their ids.
  void restart_tracker() {
    std::vector<FormerTarget> targets;
    for (const Ledger::Entry& entry : ledger.entries()) {
      if (const auto& seen = entry.last_seen; seen && entry.track != 0) {
        const double height_m = seen->pressure_alt_ft.value_or(0) * kMetresPerFoot;
        targets.push_back({entry.target.id,
                           entry.last_time,
                           {seen->lat_e6 * 1e-6, seen->lon_e6 * 1e-6, height_m},
                           seen->squawk,
                           seen->pressure_alt_ft});
      }
    }
    tracker.start_again(targets);
  }
};

Publisher::Publisher() : state_(std::make_unique<State>()) {}
Publisher::~Publisher() = default;
Publisher::Publisher(Publisher&& other) noexcept = default;
Publisher& Publisher::operator=(Publisher&& other) noexcept = default;

Publication Publisher::step(const Context& context, std::span<const LaneOutput> outputs) {
  return publish(context, outputs, track(context, outputs));
}

// The next id is all that it touches of the ledger, and publish() never does.
Publisher::Tracked Publisher::track(const Context& context, std::span<const LaneOutput> outputs) {
  Tracked tracked;
  tracked.yield =
      state_->tracker.step(context, outputs, state_->ledger.next_mode_ac_id(), tracked.refusals);
  return tracked;
}

Publication Publisher::publish(const Context& context, std::span<const LaneOutput> outputs,
                               const Tracked& tracked) {
  State& state = *state_;
  const WallTime now = context.tick().time;
  Publication publication{.tick = context.tick(), .first_seq = state.ledger.next_seq()};
  state.refusals = tracked.refusals;
  for (const LaneOutput& output : outputs) {
    state.publish(output.mode_s.reports, output.mode_s.ended, context, publication);
  }
  const ModeAcTracker::Yield& mode_ac = tracked.yield;
  state.publish(mode_ac.reports, mode_ac.ended, context, publication);
  for (const auto& [plot, sighting] : mode_ac.of_mode_s) {
    state.stand_ins.on_plot(plot, sighting, context);
  }
  for (const Report& report : mode_ac.shadows) {
    state.stand_ins.on_shadow(report, context);
  }
  for (Report& report : state.stand_ins.overdue(context)) {
    state.publish(std::move(report), publication);
  }
  if (const std::int64_t second = Duration{now.ns} / 1s; second != state.second) {
    state.second = second;
    state.stand_ins.sweep(now);
    state.ledger.sweep(now, publication.ended);
    publication.condition = context.condition();
  }
  state.judge.step(context, publication);
  return publication;
}

const RefusalCounts& Publisher::refusals() const { return state_->refusals; }

void Publisher::reset() {
  *state_ = {.ledger = std::move(state_->ledger)};
  state_->restart_tracker();
}

bool Publisher::take_over(ByteView saved) {
  auto ledger = unpack<Ledger>(kLedgerFormat, saved);
  if (ledger) {
    state_->ledger = std::move(*ledger);
    state_->restart_tracker();
  }
  return ledger.has_value();
}

Bytes Publisher::ledger() const { return pack(kLedgerFormat, state_->ledger); }

// The ledger comes first and in an envelope of its own, so that any version can find it.
Bytes Publisher::save() const {
  const Bytes first = ledger();
  serial::Writer writer;
  writer.raw(first.data(), first.size());
  writer.put(state_->second);
  writer.put(state_->tracker);
  writer.put(state_->stand_ins);
  writer.put(state_->judge);
  return writer.take();
}

std::optional<Publisher> Publisher::load(ByteView saved) {
  Publisher publisher;
  if (!publisher.take_over(saved)) {
    return std::nullopt;
  }
  serial::Reader reader(saved.subspan(read_envelope_header(saved).total_size));
  reader.get(publisher.state_->second);
  reader.get(publisher.state_->tracker);
  reader.get(publisher.state_->stand_ins);
  reader.get(publisher.state_->judge);
  if (!reader.ok() || reader.left() != 0) {
    return std::nullopt;
  }
  return publisher;
}

}  // namespace wam::engine
