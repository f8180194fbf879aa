#include "engine/publishing/publisher.h"

#include <map>
#include <utility>

#include "engine/cadence.h"
#include "engine/calibration/context.h"
#include "engine/estimation/dating.h"
#include "engine/estimation/describe.h"
#include "engine/publishing/identities.h"
#include "engine/publishing/ledger.h"
#include "engine/publishing/probation.h"
#include "engine/report_place.h"
#include "engine/verdict/judge.h"
#include "geo/maths.h"

namespace wam::engine {

struct Publisher::State {
  Ledger ledger;
  Identities identities;
  Probation probation;
  struct Filled {
    Target target;
    WallTime until;  // The end of the second that a gap filler has served.
  };
  TargetTable<Filled> filled;
  struct Heard {
    ModeAEmergency emergency;
    WallTime reported;
  };
  std::map<Target, Heard> emergencies;
  Judge judge;
  bool is_new = false;       // To this ledger, until the next step. Nothing is saved meanwhile.
  std::int64_t second = 0;   // Of the last tick.
  Duration oldest_report{};  // In this tick.
  RefusalCounts refusals;

  void begin_from_ledger() {
    identities = Identities(ledger);
    probation = Probation(ledger);
    is_new = true;
  }

  void note_emergencies(const TileOutput& output) {
    for (const ModeAEmergency& emergency : output.emergencies) {
      ModeAEmergency& known = emergencies[emergency.target].emergency;
      known = emergency.time > known.time ? emergency : known;
    }
  }

  // A squawk that has just come in Mode S is surely this aircraft's, and so goes first. An older
  // one is null while Mode A replies belie it.
  void state_emergency(Report& report) {
    const auto found = emergencies.find(report.target);
    if (found == emergencies.end()) {
      return;
    }
    auto& [emergency, reported] = found->second;
    if (report.squawk_from_mode_a) {  // By a Mode A/C track that follows it.
      if (report.squawk == emergency.sum) {
        report.squawk.reset();
        report.squawk_stale = report.squawk_from_mode_a = false;
      }
      return;
    }
    if (report.squawk && !report.squawk_stale) {
      emergencies.erase(found);
      return;
    }
    if (!emergency.code && report.squawk != emergency.belied) {
      return;
    }
    report.squawk_from_mode_a = emergency.code && emergency.code != report.squawk;
    report.squawk = emergency.code;
    report.squawk_stale = emergency.code && emergency.time <= std::exchange(reported, report.time);
    report.former_squawk.reset();
  }

  bool publish(Report report, Publication& publication) {
    report.published = publication.tick.time;
    if (report.published - report.time > oldest_report) {
      ++refusals[Refusal::kTooLate];
    } else if (const auto refusal = ledger.admit(report)) {
      ++refusals[*refusal];
    } else {
      probation.on_published(report);
      publication.reports.push_back(std::move(report));
      return true;
    }
    return false;
  }

  [[nodiscard]] bool is_filled(const Report& report) const {
    const Filled* const own = filled.find(report.target);
    return own != nullptr && report.time < own->until;
  }

  [[nodiscard]] static bool has_just_ended(const Target& target, const Publication& publication) {
    return std::ranges::count(publication.ended, target, &TrackEnd::target) > 0;
  }

  void fill_gaps(const TileOutput& output, const Context& context, Publication& publication) {
    for (Report report : output.gap_fillers) {
      if (!is_filled(report) && !has_just_ended(report.target, publication) &&
          allow_for_dating(context, report) && publish(report, publication)) {
        Cadence cadence(report.target.id);
        cadence.reported(report.time);
        filled.find_or_add(report.target).until = cadence.next_due(Airspace::kTerminal);
      }
    }
  }

  void publish_mode_s(const ModeSOutput& output, Publication& publication) {
    for (const Report& report : output.reports) {
      if (!is_filled(report) && !has_just_ended(report.target, publication)) {
        publish(report, publication);
      }
    }
    for (const Target& target : output.ended) {
      ledger.end(target, publication.tick.time, publication.ended);
    }
    publication.adsb.insert(publication.adsb.end(), output.adsb.begin(), output.adsb.end());
  }

  void publish_mode_ac(TileId tile, const TileOutput& output, const Context& context,
                       Publication& publication) {
    if (output.began) {
      identities.forget(tile);
    }
    const Identities::OnRenamed on_renamed = [&](const Target& from, const Target& to) {
      ledger.end(from, publication.tick.time, publication.ended);
      probation.rename(from, to);
    };
    for (Draft draft : output.drafts) {
      Report& report = draft.report;
      std::optional<Refusal> refusal =
          identities.identify(draft, tile, context, ledger.next_mode_ac_id(), on_renamed);
      refusal = refusal ? refusal : probation.admit(draft);
      if (!refusal && !allow_for_dating(context, report)) {
        refusal = Refusal::kTimeInDoubt;
      }
      if (refusal) {
        ++refusals[*refusal];
      } else if (probation.is_due(report, airspace_at(ground_of(report), context.sites(),
                                                      speed_m_per_s(report)))) {
        publish(std::move(report), publication);
      }
    }
    for (const auto& [refusal, count] : output.refusals) {
      refusals[refusal] += count;
    }
  }

  void end_mode_ac(TileId tile, const TileOutput& output, const Context& context,
                   Publication& publication) {
    for (const Target& own : output.ended) {
      if (own.kind == TargetKind::kModeS) {  // It answers only Mode A/C now, and gets a new id.
        ledger.end(own, publication.tick.time, publication.ended);
        probation.forget(own);
      } else if (const std::optional<Target> target =
                     identities.end(tile, own.id, context.tiling())) {
        ledger.end(*target, publication.tick.time, publication.ended);
      }
    }
  }

  // Lanes that have started afresh may number the aircraft on one address in another order.
  void end_twins(Publication& publication) {
    std::vector<Target> twins;
    for (const Ledger::Entry& entry : ledger.entries()) {
      if (entry.target.twin != 0 && entry.track != 0) {
        twins.insert(twins.end(), {entry.target, {entry.target.kind, entry.target.id}});
      }
    }
    for (const Target& twin : twins) {
      ledger.end(twin, publication.tick.time, publication.ended);
    }
  }

  void sweep(Publication& publication) {
    const WallTime now = publication.tick.time;
    filled.erase_if(
        [now](const Filled& each) { return std::chrono::abs(now - each.until) > kOldestReport; });
    std::erase_if(emergencies, [now](const auto& entry) {
      return std::chrono::abs(now - entry.second.emergency.time) > kModeAEmergencyLasts;
    });
    identities.sweep(now);
    probation.sweep(now);
    ledger.sweep(now, publication.ended);
  }
};

Publisher::Publisher() : state_(std::make_unique<State>()) {}
Publisher::~Publisher() = default;
Publisher::Publisher(Publisher&& other) noexcept = default;
Publisher& Publisher::operator=(Publisher&& other) noexcept = default;

// A gap filler is for a slot before that of any report from its lane in the same tick.
Publication Publisher::step(const Context& context, std::span<const LaneOutput> lanes,
                            std::span<const TileOutput> tiles, Duration oldest_report) {
  State& state = *state_;
  Publication publication{
      .tick = context.tick(), .first_seq = state.ledger.next_seq(), .lacks = context.lacks()};
  state.oldest_report = std::min(context.oldest_report(), oldest_report);
  state.refusals.clear();
  if (std::exchange(state.is_new, false)) {
    state.end_twins(publication);
  }
  for (const TileOutput& output : tiles) {
    state.note_emergencies(output);
    state.fill_gaps(output, context, publication);
  }
  for (const LaneOutput& output : lanes) {
    for (const Report& report : output.mode_s.reports) {
      state.ledger.prefetch(report.target);
    }
  }
  for (const LaneOutput& output : lanes) {
    state.publish_mode_s(output.mode_s, publication);
  }
  for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
    state.publish_mode_ac(static_cast<TileId>(tile), tiles[tile], context, publication);
  }
  for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
    state.end_mode_ac(static_cast<TileId>(tile), tiles[tile], context, publication);
  }
  for (Report& report : publication.reports) {
    state.state_emergency(report);
    report.timing = context.clocks().source_of(report.stations);
    if (report.height_unchecked) {  // The stages before need it, to tell aircraft apart.
      drop_height(report);
    }
  }
  if (const std::int64_t second = Duration{context.tick().time.ns} / 1s; second != state.second) {
    if (second > std::exchange(state.second, second) + 2) {
      state.ledger.rest_numbers_afresh(context.tick().time);
    }
    state.sweep(publication);
    publication.condition = context.condition();
  }
  for (const TileOutput& output : tiles) {
    state.judge.note_misstamping(output.misstamping, publication.tick.time);
  }
  state.judge.step(context, lanes, publication);
  return publication;
}

const RefusalCounts& Publisher::refusals() const { return state_->refusals; }

void Publisher::reset() {
  *state_ = {.ledger = std::move(state_->ledger)};
  state_->begin_from_ledger();
}

bool Publisher::take_over(ByteView saved) {
  auto ledger = unpack<Ledger>(kLedgerFormat, saved);
  if (ledger) {
    state_->ledger = std::move(*ledger);
    state_->begin_from_ledger();
  }
  return ledger.has_value();
}

void Publisher::raise_seq_to(std::uint64_t least) { state_->ledger.raise_seq_to(least); }

Bytes Publisher::ledger() const { return pack(kLedgerFormat, state_->ledger); }

// The ledger comes first and in an envelope of its own, so that any version can find it.
Bytes Publisher::save() const {
  const Bytes first = ledger();
  serial::Writer writer;
  writer.raw(first.data(), first.size());
  writer.put(state_->second);
  writer.put(state_->identities);
  writer.put(state_->probation);
  writer.put(state_->filled);
  writer.put(state_->emergencies);
  writer.put(state_->judge);
  return writer.take();
}

Publisher Publisher::copy() const {
  Publisher other;
  *other.state_ = *state_;
  return other;
}

std::optional<Publisher> Publisher::load(ByteView saved) {
  Publisher publisher;
  if (!publisher.take_over(saved)) {
    return std::nullopt;
  }
  publisher.state_->is_new = false;
  serial::Reader reader(saved.subspan(read_envelope_header(saved).total_size));
  reader.get(publisher.state_->second);
  reader.get(publisher.state_->identities);
  reader.get(publisher.state_->probation);
  reader.get(publisher.state_->filled);
  reader.get(publisher.state_->emergencies);
  reader.get(publisher.state_->judge);
  if (!reader.ok() || reader.left() != 0) {
    return std::nullopt;
  }
  return publisher;
}

}  // namespace wam::engine
