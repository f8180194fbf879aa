#include "engine/mode_ac/initiation/beam_tracks.h"

#include <algorithm>
#include <ranges>

#include "engine/estimation/track_filter.h"
#include "engine/mode_ac/initiation/local_traffic.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// The shortest pass has about so many pulses, and each is then the middle of a stack or next to it.
constexpr std::size_t kStacked = 5;
constexpr std::size_t kStride = 3;
// For one seed, in Degarbler's units.
constexpr std::int64_t kBudget = 100'000;
// In one tick. Only the first beams over a crowd that nothing is known of have more.
constexpr std::size_t kMostTrials = 48;
constexpr std::size_t kTrialsInJob = 8;

struct Stack {
  const Sweep* sweep = nullptr;
  std::span<const Pulse> pulses;
  std::vector<BeamSeed> seeds;
  SearchCost cost;
};

struct Trial {
  const BeamSeed* seed = nullptr;
  std::span<const Pulse> pulses;
  std::int64_t work = 0;
  std::optional<Discovery> found;
};

// The track of an aircraft that answered `pulses`, if it wins some of their replies.
std::optional<Discovery> track_from(const BeamSeed& seed, std::span<const Pulse> pulses,
                                    Degarbler& degarbler, const Scene& scene) {
  // One standard deviation of each, before any reply is counted.
  constexpr double kPlaceM = 50;
  constexpr double kHeightM = 200;
  constexpr double kStreamSpeedMPerS = 40;
  constexpr double kAnySpeedMPerS = 90;
  constexpr double kClimbMPerS = 4;
  constexpr double kAccelerationMPerS2 = 1.2;

  const Context& context = scene.context;
  const WallTime first = context.to_utc(pulses.front().heard - kShortestPulseGap);
  LocalTraffic traffic = traffic_at(seed.position, first, scene);
  traffic.rates.on_reply(seed.stations, context.sites());
  const double speed_m_per_s = traffic.velocity_m_per_s ? kStreamSpeedMPerS : kAnySpeedMPerS;
  Kinematics motion;
  motion.mean.segment<2>(3) = rough_axes(seed.position).topRows<2>() *
                              traffic.velocity_m_per_s.value_or(Eigen::Vector3d::Zero());
  motion.covariance.diagonal() = Kinematics::Vector{kPlaceM,
                                                    kPlaceM,
                                                    kHeightM,
                                                    speed_m_per_s,
                                                    speed_m_per_s,
                                                    kClimbMPerS,
                                                    kAccelerationMPerS2,
                                                    kAccelerationMPerS2}
                                     .cwiseAbs2();
  Discovery found{{{first, seed.position, motion}, traffic.rates, kSeedScore}};
  for (const Pulse& pulse : pulses) {
    const auto [from, to] = replies_to({&pulse, 1});
    SearchGate gate = found.track.gate(context.to_utc(from), context.to_utc(to), context);
    if (gate.codes.empty()) {
      gate.codes.push_back({seed.altitude, true});
    }
    for (const ReplyHypothesis& reply :
         degarbler.find_answers(gate, traffic.rates, {&pulse.interrogation.value(), 1})) {
      if (offer(detection_of(reply, scene.pool, scene.sweeps), found.track, scene)) {
        std::ranges::copy(reply.members, std::back_inserter(found.places));
      }
    }
  }
  return found.places.empty() ? std::nullopt : std::optional(std::move(found));
}

std::vector<Stack> new_stacks(const Scene& scene) {
  const auto is_dated = [](const Pulse& pulse) { return pulse.interrogation.has_value(); };
  const auto is_new = [&](const Pulse& pulse) { return pulse.known_since == scene.context.now(); };
  std::vector<Stack> stacks;
  for (const Sweep& sweep : scene.sweeps.all()) {
    for (std::size_t first = 0; first + kStacked <= sweep.pulses.size(); ++first) {
      const auto pulses = std::span(sweep.pulses).subspan(first, kStacked);
      if ((sweep.first_number + first) % kStride == 0 && std::ranges::any_of(pulses, is_new) &&
          std::ranges::all_of(pulses, is_dated)) {
        stacks.push_back({&sweep, pulses});
      }
    }
  }
  return stacks;
}

// These answer some radars in Mode A/C, and mostly have no track to claim the receptions.
std::vector<Ecef> mode_s_in_beam(const Pulse& pulse, const Scene& scene) {
  constexpr double kKnownM = 30;
  constexpr double kSlackS = 0.02;  // For how far one has flown since its sighting.

  const WallTime time = scene.context.to_utc(pulse.heard);
  const Beam& beam = pulse.interrogation->beam;
  const Beam wide = beam.swept(-kSlackS, kSlackS);
  std::vector<Ecef> places;
  for (const ModeSNeighbour& neighbour : scene.table.mode_s()) {
    if (wide.may_light(vector_of(neighbour.last.position_ecef_m))) {
      const Forecast expected = neighbour.in_steady_flight(time);
      if (expected.level_m2() < maths::square(kKnownM) && beam.may_light(expected.position)) {
        places.push_back(expected.position);
      }
    }
  }
  return places;
}

// Its replies would go to that aircraft.
bool is_known(const BeamSeed& seed, WallTime time, const Scene& scene) {
  constexpr double kSameM = 60;

  bool known = false;
  const auto compare = [&](const Forecast& expected) {
    known |= expected.level_m2() < maths::square(kWellPlacedM) &&
             (expected.position - seed.position).squaredNorm() < maths::square(kSameM);
  };
  const Eigen::Vector3f ground_m = ground_below(seed.position);
  scene.table.tracks_near(ground_m, [&](const Track& track, std::uint32_t /*row*/) {
    compare(track.motion().predict(time));
  });
  scene.table.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour, std::uint32_t /*row*/) {
    compare(neighbour.in_steady_flight(time));
  });
  return known;
}

void search(Stack& stack, const Scene& scene) {
  const Pulse& middle = stack.pulses[kStacked / 2];
  stack.seeds = search_beam(stack.pulses, stack.sweep->stations, mode_s_in_beam(middle, scene),
                            scene.pool, scene.context, stack.cost);
  std::erase_if(stack.seeds, [&](const BeamSeed& seed) {
    return !scene.surroundings.covers(seed.position) ||
           is_known(seed, scene.context.to_utc(middle.heard), scene);
  });
}

// The likeliest seed at each place. Stacks overlap, so most aircraft give several.
std::vector<Trial> trials_of(std::span<const Stack> stacks, SearchCost& cost) {
  std::vector<Trial> all;
  for (const Stack& stack : stacks) {
    cost.work += stack.cost.work;
    cost.cut_short += stack.cost.cut_short;
    for (const BeamSeed& seed : stack.seeds) {
      all.push_back({&seed, stack.pulses});
    }
  }
  std::vector<const Trial*> ranked;
  std::ranges::transform(all, std::back_inserter(ranked), [](const Trial& one) { return &one; });
  std::ranges::stable_sort(ranked, std::greater{},
                           [](const Trial* one) { return one->seed->odds; });
  std::vector<Trial> chosen;
  for (const Trial* trial : ranked) {
    if (chosen.size() == kMostTrials) {
      ++cost.cut_short;
      break;
    }
    if (std::ranges::none_of(chosen, [&](const Trial& other) {
          return (trial->seed->position - other.seed->position).squaredNorm() <
                 maths::square(kSameSeedM);
        })) {
      chosen.push_back(*trial);
    }
  }
  return chosen;
}

}  // namespace

std::vector<Discovery> discover_in_beams(const Scene& scene, SearchCost& cost) {
  std::vector<Stack> stacks = new_stacks(scene);
  if (stacks.empty()) {
    return {};
  }
  scene.surroundings.for_each(stacks.size(), [&](std::size_t i) { search(stacks[i], scene); });
  std::vector<Trial> trials = trials_of(stacks, cost);
  scene.surroundings.for_each(
      (trials.size() + kTrialsInJob - 1) / kTrialsInJob, [&](std::size_t job) {
        std::int64_t budget = 0;
        Degarbler degarbler(scene.pool, scene.context, budget);
        for (Trial& trial :
             std::span(trials).subspan(job * kTrialsInJob) | std::views::take(kTrialsInJob)) {
          budget = kBudget;
          trial.found = track_from(*trial.seed, trial.pulses, degarbler, scene);
          trial.work = kBudget - budget;
        }
      });
  std::vector<Discovery> all;
  for (Trial& trial : trials) {
    cost.work += trial.work;
    if (!trial.found) {
      continue;
    }
    const Ecef& place = trial.found->track.motion().position();
    if (std::ranges::none_of(all, [&](const Discovery& other) {
          return (place - other.track.motion().position()).squaredNorm() <
                 maths::square(kSameSeedM);
        })) {
      all.push_back(std::move(*trial.found));
    }
  }
  return all;
}

}  // namespace wam::engine
