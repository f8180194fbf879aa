#include "engine/mode_ac/degarbling/gleaner.h"

#include <algorithm>

namespace wam::engine {
namespace {

// A reply has reached the stations within 150 km by then.
constexpr Duration kUsualWay = 500us;

// Scouting lives on what it finds: each likely new aircraft pays for the search for the next. With
// none, it may take a hundredth of a core. No tick spends more than half its time.
constexpr double kIncome = 50'000;
constexpr double kReward = 3'000'000;
constexpr double kFirstSavings = 50'000'000;
constexpr double kMostSavings = 200'000'000;
constexpr double kMostSpent = 2'500'000;
// A blind search leaves this much for the lanes' plots, which are better seeds and come only once.
constexpr double kReserve = 10'000'000;

constexpr std::size_t kMostCandidates = 5000;

}  // namespace

void Gleaner::take_in(std::span<const Leftover> leftovers, std::span<const Plot* const> plots,
                      const Context& context) {
  savings_ = static_cast<std::int64_t>(
      to_.ns == 0 ? kFirstSavings
                  : std::min(static_cast<double>(savings_) + kIncome, kMostSavings));
  from_ = std::exchange(to_, context.tick().time - context.prompt_delay() - kUsualWay);
  pool_.begin_tick(context);
  pool_.add(leftovers, context);
  for (const Plot* plot : plots) {
    if (garbling_around(*plot) >= Garbling::kHeavy) {
      pool_.add(*plot, context);
    }
  }
}

std::vector<Claim> Gleaner::claim(Sky& sky, const Context& context) {
  return claim_replies(sky.tracks(), candidates_, from_, to_, pool_, context);
}

bool Gleaner::has_gone(const Plot& plot, const Context& context) const {
  return garbling_around(plot) >= Garbling::kHeavy && pool_.is_claimed(plot, context);
}

void Gleaner::on_explained(const Plot& plot, const Context& context) {
  if (garbling_around(plot) >= Garbling::kHeavy) {
    pool_.claim(plot, context);
  }
}

std::vector<Discovery> Gleaner::scout(std::span<const Plot* const> seeds, Sky& sky,
                                      const Context& context) {
  std::erase_if(candidates_, [this](const ModeAcTrack& candidate) {
    return candidate.id() != 0 || candidate.dropped() || candidate.evidence().is_gone(to_);
  });
  const std::int64_t granted = std::min(savings_, static_cast<std::int64_t>(kMostSpent));
  std::int64_t budget = granted;
  const WallTime blind_from = static_cast<double>(savings_) > kReserve ? from_ : to_;
  std::vector<Discovery> found = engine::scout(seeds, blind_from, to_, pool_, sky, context, budget);
  const auto is_likely = [](const Discovery& one) {
    return one.track.evidence().holds() && one.track.standing().distinct();
  };
  savings_ += budget - granted +
              static_cast<std::int64_t>(kReward) * std::ranges::count_if(found, is_likely);
  return found;
}

void Gleaner::keep(ModeAcTrack candidate) {
  if (candidates_.size() < kMostCandidates) {
    candidates_.push_back(std::move(candidate));
  }
}

}  // namespace wam::engine
