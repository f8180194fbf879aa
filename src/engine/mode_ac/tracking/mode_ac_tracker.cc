#include "engine/mode_ac/tracking/mode_ac_tracker.h"

#include <algorithm>
#include <map>

#include "base/overloaded.h"
#include "engine/mode_ac/tracking/doubles.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Twice the most aircraft ever tracked at once in the whole world.
constexpr std::size_t kMostTracks = 50'000;

// A salvaged plot with lower odds steers its track, but may well be of no reply, and is not
// reported.
constexpr double kLeastReportedOdds = 3000;

// The same for any plot that is hardly likelier to be its track's than not.
constexpr double kLeastReportedSupport = 10;
constexpr double kLeastUntestedSupport = 50;

// Between sweeps, which are due every second.
constexpr Duration kOutage = 2500ms;

bool is_sound(const Plot& plot, const Context& context) {
  return std::chrono::abs(context.tick().time - plot.time) < 2 * kOldestReport &&
         plot.position_ecef_m.allFinite() &&
         std::ranges::all_of(plot.hearings, [&](const Hearing& hearing) {
           return hearing.station < context.sites().size() && hearing.variance_ns2 > 0;
         });
}

}  // namespace

// The work of one tick.
class ModeAcTracker::Step {
 public:
  Step(ModeAcTracker& tracker, const Context& context, std::uint32_t& next_id,
       RefusalCounts& refusals, Yield& yield)
      : sky_(tracker.sky_),
        strays_(tracker.strays_),
        gleaner_(tracker.gleaner_),
        context_(context),
        next_id_(next_id),
        refusals_(refusals),
        yield_(yield) {}

  // `plots` are by rising time.
  void run(std::span<const Plot* const> plots) {
    const std::vector<Claim> claims = gleaner_.claim(sky_, context_);
    feed_tracks(plots, claims);
    // From here on tracks are added, which voids the claims' pointers to targets.
    promote_candidates();
    begin_tracks();
    std::vector<Discovery> discoveries = gleaner_.scout(seeds_, sky_, context_);
    adopt(discoveries);
    for (const auto& [row, last] : due_) {
      report(sky_.tracks()[row], last);
    }
  }

 private:
  void feed_tracks(std::span<const Plot* const> plots, std::span<const Claim> claims) {
    auto claim = claims.begin();
    for (const Plot* plot : plots) {
      for (; claim != claims.end() && claim->reply.plot.time < plot->time + kDeadTime; ++claim) {
        on_claim(*claim);
      }
      if (!gleaner_.has_gone(*plot, context_) && !on_plot(*plot)) {
        strangers_.push_back(plot);
      }
    }
    std::for_each(claim, claims.end(), [this](const Claim& rest) { on_claim(rest); });
  }

  void promote_candidates() {
    for (const auto& [candidate, reply] : fed_) {
      if (candidate->id() == 0 && candidate->time() == reply->plot.time) {
        promote(*candidate, *reply);
        shadow(*candidate, *reply);
      }
    }
  }

  void begin_tracks() {
    const std::size_t known = sky_.tracks().size();
    for (const Plot* plot : strangers_) {
      if (sky_.tracks().size() == known || !on_plot(*plot)) {
        begin(*plot);
      }
    }
  }

  void adopt(std::span<Discovery> discoveries) {
    for (Discovery& found : discoveries) {
      pass_on(found.last, found.track);
      if (!promote(found.track, found.last)) {
        gleaner_.keep(std::move(found.track));
      }
    }
  }

  // False if it is a stranger's.
  bool on_plot(const Plot& plot) {
    const Attribution sender = attribute(plot, sky_, context_);
    std::visit(
        Overloaded{[&](const OfTrack& match) {
                     gleaner_.on_explained(plot, context_);
                     extend(*match.track, plot, match.fix, nullptr);
                   },
                   [&](OfModeS mode_s) {
                     gleaner_.on_explained(plot, context_);
                     on_mode_s(plot, mode_s);
                   },
                   [&](Refusal refusal) { ++refusals_[refusal]; }, [](OfStranger /*unused*/) {}},
        sender);
    return !std::holds_alternative<OfStranger>(sender);
  }

  void on_mode_s(const Plot& plot, const OfModeS& sender) {
    sender.neighbour->on_plot(plot);
    if (plot.firm() && sender.sole) {
      yield_.of_mode_s.emplace_back(plot, sender.neighbour->last);
    }
  }

  void on_claim(const Claim& claim) {
    ModeAcTrack& track = *claim.track;
    if (track.id() != 0) {
      extend(track, claim.reply.plot, claim.reply.fix, &claim.reply);
    } else if (claim.reply.plot.time >= track.time() + kDeadTime) {
      feed_candidate(track, claim.reply, sky_, context_);
      fed_.emplace_back(&track, &claim.reply);
      pass_on(claim.reply, track);
    }
  }

  // A candidate's reply may be a known aircraft's. A Mode S aircraft keeps its candidate for good,
  // which thins the pool. A target can claim its own replies, and would only be starved by one.
  void pass_on(const SalvagedPlot& reply, ModeAcTrack& candidate) {
    if (!reply.plot.firm() || reply.plot.garbled) {
      return;
    }
    const Attribution sender = attribute(reply.plot, sky_, context_);
    if (const auto* mode_s = std::get_if<OfModeS>(&sender)) {
      on_mode_s(reply.plot, *mode_s);
    } else if (const auto* match = std::get_if<OfTrack>(&sender)) {
      match->track->note_garbling(reply.plot.time, Garbling::kThick);
      extend(*match->track, reply.plot, match->fix, &reply);
      candidate.drop();
    }
  }

  // Makes a target of a candidate, which then has an id.
  bool promote(ModeAcTrack& track, const SalvagedPlot& last) {
    const std::size_t codes = track.codes().heard().size();
    if (track.dropped() || codes == 0 || !track.evidence().convinces(codes > 1) ||
        !track.standing().reportable() || last.odds < kLeastReportedOdds ||
        context_.tick().time - last.plot.time > kOldestReport ||
        sky_.tracks().size() >= kMostTracks) {
      return false;
    }
    const SolvedPlot solved{&last.plot, last.fix};
    if (!identify(track, {&solved, 1}, sky_, context_, next_id_)) {
      track.set_id(0);
      return false;
    }
    track.put_on_probation();  // What convinced it may all have agreed by chance.
    add(track, last.plot, last.fix);
    return true;
  }

  void shadow(ModeAcTrack& track, const SalvagedPlot& last) {
    const std::optional<Target>& mode_s = track.standing().shadowed();
    if (mode_s && track.id() == 0 && track.standing().on_its_aircraft() &&
        track.evidence().holds() && last.odds >= kLeastReportedOdds) {
      if (std::optional<Report> report = track.report(last.plot, last.fix, context_)) {
        report->target = *mode_s;
        yield_.shadows.push_back(std::move(*report));
      }
    }
  }

  void add(ModeAcTrack& track, const Plot& last, const Fix& fix) {
    if (track.due(last.time, context_)) {
      due_[sky_.tracks().size()] = {&last, fix};
    }
    track.move_footprint(last.time);
    sky_.add(track);
  }

  void begin(const Plot& plot) {
    if (may_be_mode_s(plot, sky_)) {
      ++refusals_[Refusal::kAmbiguous];
      return;
    }
    if (gleaner_.garbling_around(plot) == Garbling::kThick) {
      seeds_.push_back(&plot);
      if (!plot.firm()) {
        ++refusals_[Refusal::kUnconfirmed];
        return;
      }
    }
    if (sky_.tracks().size() >= kMostTracks || !strays_.add(plot)) {
      ++refusals_[Refusal::kOverflow];
      return;
    }
    Run run = strays_.find_run();
    std::vector<SolvedPlot> taken;
    std::optional<ModeAcTrack> track = run.convincing() ? follow(run, taken) : std::nullopt;
    if (!track || !run.convincing() || track->time() != plot.time ||
        !identify(*track, taken, sky_, context_, next_id_)) {
      ++refusals_[Refusal::kUnconfirmed];
      return;
    }
    if (!run.certain()) {
      track->put_on_probation();
    }
    strays_.remove(run);
    add(*track, plot, taken.back().fix);
  }

  // Makes a track of `run`, and leaves in that only the plots that the track took.
  std::optional<ModeAcTrack> follow(Run& run, std::vector<SolvedPlot>& taken) {
    std::optional<ModeAcTrack> track;
    for (const Plot* plot : std::exchange(run.plots, {})) {
      const std::optional<Fix> fix =
          track ? fit(*plot, *track, context_)
                : solve_plot(*plot, context_, plot->position(), std::nullopt);
      if (!fix) {
        ++run.bystanders;
        continue;
      }
      if (track) {
        track->update(*plot, *fix, context_);
      } else {
        track.emplace(*plot, *fix, context_);
      }
      run.plots.push_back(plot);
      taken.push_back({plot, *fix});
    }
    return track;
  }

  // A report waits for the end of the tick, since a radar asks for the altitude just after the
  // code.
  void extend(ModeAcTrack& track, const Plot& plot, const Fix& fix, const SalvagedPlot* salvaged) {
    if (plot.time < track.time() + kDeadTime) {
      return;
    }
    const auto row = static_cast<std::size_t>(&track - sky_.tracks().data());
    const auto pending = due_.find(row);
    const Testimony testimony = testimony_of(plot, fix, track, sky_, context_);
    const bool tested = plot.hearings.size() > kFewestArrivals;
    const bool sure = (salvaged == nullptr || salvaged->odds >= kLeastReportedOdds) &&
                      testimony.support >= (tested ? kLeastReportedSupport : kLeastUntestedSupport);
    if (pending != due_.end() &&
        (!sure || Duration{plot.time.ns} / 1s != Duration{track.time().ns} / 1s)) {
      report(track, pending->second);
      due_.erase(pending);
    }
    track.standing().weigh(plot.time, testimony);
    track.note_garbling(plot.time, gleaner_.garbling_around(plot));
    if (salvaged != nullptr) {
      track.update(*salvaged, context_);
    } else {
      track.update(plot, fix, context_);
    }
    if (sure && (due_.contains(row) || track.due(plot.time, context_))) {
      due_[row] = {&plot, fix};
    }
  }

  void report(ModeAcTrack& track, const SolvedPlot& last) {
    if (track.on_probation() || (track.amid_garbling() && !track.evidence().holds())) {
      ++refusals_[Refusal::kUnconfirmed];
    } else if (track.dropped() || !track.standing().reportable()) {
      ++refusals_[Refusal::kAmbiguous];
    } else if (auto report = track.report(*last.plot, last.fix, context_)) {
      yield_.reports.push_back(std::move(*report));
    } else {
      ++refusals_[Refusal::kUncertain];
    }
  }

  Sky& sky_;
  Strays& strays_;
  Gleaner& gleaner_;
  const Context& context_;
  std::uint32_t& next_id_;
  RefusalCounts& refusals_;
  Yield& yield_;
  std::vector<const Plot*> strangers_;
  std::vector<const Plot*> seeds_;
  std::vector<std::pair<ModeAcTrack*, const SalvagedPlot*>> fed_;  // Candidates.
  std::map<std::size_t, SolvedPlot> due_;                          // By row in the sky.
};

ModeAcTracker::Yield ModeAcTracker::step(const Context& context, const TrackerInput& input,
                                         const Surroundings& /*surroundings*/,
                                         std::uint32_t& next_id, RefusalCounts& refusals) {
  Yield yield;
  std::vector<const Plot*> plots;
  for (const Sighting& sighting : input.sightings) {
    sky_.on_sighting(sighting);
  }
  for (const Rumour& rumour : input.rumours) {
    if (!sky_.on_rumour(rumour)) {
      ++refusals[Refusal::kOverflow];
    }
  }
  for (const Plot& plot : input.plots) {
    if (is_sound(plot, context)) {
      plots.push_back(&plot);
    }
  }
  if (context.tick().time - swept_ >= kOutage) {
    strays_.clear();  // Or a run could span the gap, before Mode S aircraft are sighted again.
    gleaner_ = {};
  }
  if (context.tick().time - swept_ >= 1s) {
    swept_ = context.tick().time;
    sky_.sweep(swept_, yield.ended);
    strays_.sweep(swept_);
  }
  if (revision_ != context.network().revision) {
    revision_ = context.network().revision;
    strays_.clear();  // These name stations by their places in the old description.
    gleaner_ = {};
  }
  std::ranges::stable_sort(plots, {}, &Plot::time);
  gleaner_.take_in(input.leftovers, plots, context);
  for (const Plot* plot : plots) {
    sky_.prefetch_near(ground_below(plot->position()));
  }
  yield.of_mode_s.reserve(plots.size());
  Step(*this, context, next_id, refusals, yield).run(plots);
  return yield;
}

}  // namespace wam::engine
