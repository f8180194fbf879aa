#include "engine/mode_ac/initiation/scouting.h"

#include <algorithm>

#include "engine/mode_ac/degarbling/prospecting.h"
#include "engine/mode_ac/initiation/tracing.h"
#include "engine/mode_ac/tracking/association.h"
#include "engine/mode_ac/tracking/doubles.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// How far off a blind search may be, and what its finding must then reach.
constexpr double kProspectSigmaM = 100;
constexpr double kProspectHeightSigmaM = 300;
constexpr double kLeastProspectOdds = 100;
constexpr double kLeastGarbledOdds = 1e4;  // If no two stations read the same code.

// The known aircraft can be taken back this far, to be compared with a candidate.
constexpr Duration kComparable = 4s;

// Seeds this close together would only fail alike.
constexpr double kSameSeedM = 100;
// What the last step of a discovery may spend, so that none is left half done.
constexpr std::int64_t kFlightBudget = 1'000'000;

class Scout {
 public:
  Scout(WallTime until, Pool& pool, Sky& sky, const Context& context, std::int64_t& budget)
      : until_(until),
        pool_(pool),
        sky_(sky),
        context_(context),
        budget_(budget),
        salvage_(pool, context, budget) {}

  void follow_up(const Plot& seed) {
    const auto is_near = [&](const Ecef& other) {
      return level_distance_m2(seed.position(), other) < square(kSameSeedM);
    };
    if (salvage_.spent() || pool_.is_claimed(seed, context_) ||
        std::ranges::any_of(tried_, is_near)) {
      return;
    }
    tried_.push_back(seed.position());
    const Company company = company_at(seed.position(), seed.time, sky_, context_.sites());
    std::optional<Trail> trail = trace_back(seed, company, salvage_);
    if (!trail && company.velocity_m_per_s && !seed.garbled && seed.firm()) {
      trail = trace_back(seed, {.height_m = company.height_m, .ears = company.ears}, salvage_);
    }
    if (!trail) {
      return;
    }
    budget_ += kFlightBudget;
    if (auto found = fly_along(*trail, std::max(until_, seed.time + kDeadTime))) {
      discoveries.push_back(std::move(*found));
    }
    budget_ -= kFlightBudget;
  }

  // The likeliest first.
  std::vector<SalvagedPlot> search_blind(WallTime from) {
    std::int64_t share = budget_ / 4;
    budget_ -= share;
    const std::vector<Prospect> prospects =
        prospect(pool_, context_.to_network(from), context_.to_network(until_), context_, share);
    budget_ += share;
    std::vector<SalvagedPlot> seeds;
    for (const Prospect& one : prospects) {
      if (std::optional<SalvagedPlot> seed = assay(one); seed && is_promising(*seed)) {
        seeds.push_back(std::move(*seed));
      }
    }
    std::ranges::stable_sort(seeds, std::greater{}, &SalvagedPlot::odds);
    return seeds;
  }

  std::vector<Discovery> discoveries;

 private:
  // Tracing is most of the work, and is wasted on an aircraft that is known already.
  bool is_promising(const SalvagedPlot& seed) {
    return (!seed.plot.garbled || seed.odds > kLeastGarbledOdds) &&
           !may_be_mode_s(seed.plot, sky_) &&
           std::holds_alternative<OfStranger>(attribute(seed.plot, sky_, context_));
  }

  std::optional<SalvagedPlot> assay(const Prospect& one) {
    const Eigen::Vector3d sigmas_m{kProspectSigmaM, kProspectSigmaM, kProspectHeightSigmaM};
    const Company company = company_at(one.position, until_, sky_, context_.sites());
    const std::span<const Finding> findings =
        salvage_.find({.from = one.sent - kDeadTime / 10,
                       .to = one.sent + kDeadTime / 10,
                       .position = one.position,
                       .covariance_m2 = sigmas_m.cwiseAbs2().asDiagonal(),
                       .codes = company.codes,
                       .other_share = 1,
                       .least_odds = kLeastProspectOdds},
                      company.ears);
    const Height height{vertical_at(one.position).height_m, kLooseHeightSigmaM};
    return findings.empty() ? std::nullopt : plot_of(findings.front(), pool_, height, context_);
  }

  // Makes a track from the trail's oldest reply on, as if it had been known then.
  std::optional<Discovery> fly_along(const Trail& trail, WallTime until) {
    std::optional<Discovery> found;
    for (WallTime from = context_.to_utc(trail.oldest()) - kBeamPass / 2; from < until;
         from = from + kBeamPass) {
      const WallTime to = std::min(from + kBeamPass, until);
      Quest quest = trail.quest(context_.to_network(from), context_.to_network(to));
      if (found) {
        found->track.aim(quest, context_);
      }
      for (const Finding& finding : salvage_.find(quest, trail.ears())) {
        take(finding, trail, found);
      }
    }
    return found;
  }

  void take(const Finding& finding, const Trail& trail, std::optional<Discovery>& found) {
    const auto reply = plot_of(finding, pool_, trail.height_at(finding.sent), context_);
    if (!reply || (found && reply->plot.time < found->track.time() + kDeadTime)) {
      return;
    }
    pool_.claim(finding.places());
    if (found) {
      feed_candidate(found->track, *reply, sky_, context_);
      found->last = *reply;
    } else {
      found = {ModeAcTrack(*reply, trail.belief_at(reply->plot.time), trail.ears(), context_),
               *reply};
    }
  }

  WallTime until_;
  Pool& pool_;
  Sky& sky_;
  const Context& context_;
  std::int64_t& budget_;
  Salvage salvage_;
  std::vector<Ecef> tried_;
};

}  // namespace

void feed_candidate(ModeAcTrack& candidate, const SalvagedPlot& reply, Sky& sky,
                    const Context& context) {
  if (context.tick().time - reply.plot.time < kComparable) {
    candidate.standing().weigh(reply.plot.time,
                               testimony_of(reply.plot, reply.fix, candidate, sky, context));
  }
  if (candidate.standing().discredited()) {
    candidate.standing().forgive();
  }
  candidate.note_garbling(reply.plot.time, Garbling::kThick);
  candidate.update(reply, context);
}

std::vector<Discovery> scout(std::span<const Plot* const> seeds, WallTime from, WallTime to,
                             Pool& pool, Sky& sky, const Context& context, std::int64_t& budget) {
  Scout scout(to, pool, sky, context, budget);
  for (const Plot* seed : seeds) {
    scout.follow_up(*seed);
  }
  for (const SalvagedPlot& seed : scout.search_blind(std::max(from, to - kBeamPass))) {
    scout.follow_up(seed.plot);
  }
  return std::move(scout.discoveries);
}

}  // namespace wam::engine
