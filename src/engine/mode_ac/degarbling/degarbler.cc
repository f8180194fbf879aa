#include "engine/mode_ac/degarbling/degarbler.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "base/contains.h"

namespace wam::engine {
namespace {

// A track that has strayed by a hundred metres must still be offered its true receptions.
constexpr double kCueSlackM = 150;

// In units of the budget.
constexpr std::int64_t kStationCost = 12;
constexpr std::int64_t kGatedCost = 1;
constexpr std::int64_t kClusteredCost = 12;
constexpr std::int64_t kCueCost = 8;
constexpr std::int64_t kUpdateCost = 6;

NetworkTime sent_time(const Gated& one, const SearchGate& gate) {
  return gate.middle() + Duration{static_cast<std::int64_t>(one.sent_m * (1 / kLightMetresPerNs))};
}

// Whether the first and enough at other stations may have been sent with that code.
bool enough(std::span<const Gated> gated, const Reading& reading, std::size_t fewest) {
  std::uint32_t views = 0;
  for (const Gated& one : gated) {
    views |= static_cast<std::uint32_t>(reading.allows(one.code)) << one.view;
  }
  for (std::size_t fewer = 1; fewer < fewest; ++fewer) {
    views &= views - 1;
  }
  return views != 0 && reading.allows(gated.front().code);
}

// A search from there could only leave out several earlier receptions of that reply. That mends one
// of few stations, which may have begun with a stranger's.
bool is_deep_in(const ReplyHypothesis& reply, Pool::Place place) {
  constexpr std::size_t kMany = 8;
  constexpr std::size_t kMostStrangers = 3;
  return reply.members.size() >= kMany && contains(reply.places().subspan(kMostStrangers), place);
}

}  // namespace

Group group_of(const ReplyHypothesis& reply, const Pool& pool) {
  Group group;
  for (const Pool::Place place : reply.members) {
    group.push_back(pool.leftover_at(place));
  }
  return group;
}

bool Degarbler::aim(const SearchGate& gate, const DetectionRates& rates) {
  replies_.clear();
  if (spent()) {
    return false;
  }
  budget_ -= kStationCost * std::ssize(rates.all());
  return gated_.aim(gate, rates);
}

std::span<const ReplyHypothesis> Degarbler::find(const SearchGate& gate,
                                                 const DetectionRates& rates) {
  if (aim(gate, rates)) {
    list({gate.from, gate.to}, clustered_[0]);
    search({gate.from, gate.to}, clustered_[0], gate);
  }
  return replies_;
}

Degarbler::Span Degarbler::span_of(const Interrogation& pulse, const SearchGate& gate) {
  constexpr double kSigmas = 3;
  const Ecef position = gate.position_at(pulse.sent);
  const Duration reach =
      light_time(kSigmas * std::sqrt(pulse.variance_m2_at(position) +
                                     2 * (gate.covariance_m2(0, 0) + gate.covariance_m2(1, 1))));
  const NetworkTime sent = pulse.answered_at(position);
  return {sent - reach, sent + reach, &pulse};
}

std::span<const ReplyHypothesis> Degarbler::find_answers(const SearchGate& gate,
                                                         const DetectionRates& rates,
                                                         std::span<const Interrogation> pulses,
                                                         std::size_t wanted) {
  // The further replies of a wide beam add little.
  constexpr std::size_t kMostTries = 5;
  constexpr double kSureOdds = 1e8;

  if (!aim(gate, rates)) {
    return {};
  }
  std::array<Span, kMostPulses> spans;
  std::array<std::size_t, kMostPulses> signs{};
  for (std::size_t i = 0; i < pulses.size(); ++i) {
    spans.at(i) = span_of(pulses[i], gate);
    list(spans.at(i), clustered_.at(i));
    signs.at(i) = clustered_.at(i).size();
  }
  // Radars ask for the squawk and the altitude in turn, so the next pulse should be of the other.
  std::optional<std::size_t> last_sure;
  for (std::size_t tries = 0; tries < kMostTries && wanted > 0; ++tries) {
    const auto promise = [&](std::size_t i) {
      return signs.at(i) * (last_sure && (i ^ *last_sure) % 2 != 0 ? 2 : 1);
    };
    const std::size_t best =
        std::ranges::max(std::views::iota(std::size_t{0}, kMostPulses), {}, promise);
    if (std::exchange(signs.at(best), 0) < gate.fewest) {
      break;
    }
    const std::size_t before = replies_.size();
    search(spans.at(best), clustered_.at(best), gate);
    if (replies_.size() > before && replies_.back().odds > kSureOdds) {
      last_sure = best;
      --wanted;
    }
  }
  std::ranges::sort(replies_, {}, &ReplyHypothesis::sent);
  return replies_;
}

void Degarbler::list(const Span& span, std::vector<Gated>& clustered) {
  budget_ -= kGatedCost * static_cast<std::int64_t>(gated_.list(span.from, span.to, clustered));
}

void Degarbler::search(const Span& span, std::vector<Gated>& clustered, const SearchGate& gate) {
  const std::size_t before = replies_.size();
  budget_ -= kClusteredCost * std::ssize(clustered);
  const double window_m = gated_.window_m();
  sort_by_send_time(clustered);
  readings_.clear();
  std::size_t end = 0;
  for (std::size_t first = 0; first + gate.fewest <= clustered.size() && !spent(); ++first) {
    const auto is_within = [&](std::size_t i) {
      return clustered[i].sent_m - clustered[first].sent_m < window_m;
    };
    if (!is_within(first + gate.fewest - 1)) {
      continue;
    }
    end = std::max(end, first + gate.fewest);
    while (end < clustered.size() && is_within(end)) {
      ++end;
    }
    const NetworkTime sent = sent_time(clustered[first], gate);
    if (sent < span.from || sent >= span.to) {
      continue;
    }
    if (replies_.size() > before &&
        is_deep_in(replies_.back(), gated_.place_of(clustered[first]))) {
      continue;
    }
    if (readings_.empty()) {
      readings_ = gated_.readings(span.from, span.to);
    }
    const auto cluster = std::span(clustered).subspan(first, std::min(end - first, kMostCues));
    for (const Reading& reading : readings_) {
      if (enough(cluster, reading, gate.fewest)) {
        examine(cluster, reading, span, gate);
      }
    }
  }
  for (ReplyHypothesis& reply : std::span(replies_).subspan(before)) {
    add_nearby(reply, gate);
  }
}

// Looks for a reply that holds the first of `gated`. It may replace the last hypothesis.
void Degarbler::examine(std::span<const Gated> gated, const Reading& reading, const Span& span,
                        const SearchGate& gate) {
  Cues cues{.first_odds = gated_.first_odds(gated.front(), reading)};
  boost::container::static_vector<Pool::Place, kMostCues> places;
  for (const Gated& one : gated) {
    if (reading.allows(one.code)) {
      cues.all.push_back(gated_.cue_of(one, reading));
      cues.all.back().source = static_cast<std::uint8_t>(places.size());
      places.push_back(gated_.place_of(one));
    }
  }
  const NetworkTime sent = sent_time(gated.front(), gate);
  const double first_odds = cues.first_odds;
  if (span.interrogation != nullptr) {
    cues.first_odds *= Interrogation::kStrayShare;
    cues.all.push_back(
        span.interrogation->cue_at(gate.position_at(sent), gated_.axes(), gate.middle()));
  }
  const bool rival = !replies_.empty() && std::chrono::abs(sent - replies_.back().sent) < kDeadTime;
  const Agreement agreement =
      best_agreement(cues, gate.covariance_m2, rival ? replies_.back().odds : gate.least_odds,
                     gate.fewest + cues.all.size() - places.size());
  budget_ -= kCueCost * std::ssize(places) + kUpdateCost * agreement.updates;
  if (agreement.members == 0) {
    return;
  }
  ReplyHypothesis& reply = rival ? replies_.back() : replies_.emplace_back();
  reply = {.odds = agreement.odds,
           .sent = sent,
           .position = gate.position_at(sent) + gated_.axes().transpose() * agreement.shift_m,
           .code = reading.code,
           .first_odds = first_odds};
  for (std::size_t i = 0; i < places.size(); ++i) {
    if ((agreement.members >> i & 1U) != 0) {
      reply.members.push_back(places[i]);
      reply.nearby.push_back({places[i], cues.all[i].worth_m});
    }
  }
}

void Degarbler::add_nearby(ReplyHypothesis& reply, const SearchGate& gate) {
  const double window_m = gated_.window_m();
  const auto code_of = [](const std::optional<ExpectedCode>& one) { return one ? one->code : -1; };
  const Reading& reading = *std::ranges::find(
      readings_, code_of(reply.code), [&](const Reading& one) { return code_of(one.code); });
  const double sent_m =
      static_cast<double>((reply.sent - gate.middle()).count()) * kLightMetresPerNs;
  for (const Gated& one : gated_.near(sent_m + window_m / 2, window_m + kCueSlackM)) {
    const Pool::Place place = gated_.place_of(one);
    if (reading.allows(one.code) && reply.nearby.size() < kMostCues &&
        !contains(reply.members, place)) {
      reply.nearby.push_back({place, gated_.cue_of(one, reading).worth_m});
    }
  }
}

}  // namespace wam::engine
