#include "cluster/status/deafness.h"

#include <algorithm>
#include <utility>

#include "geo/nearest.h"
#include "protocol/agent_condition.h"

namespace wam::cluster {
namespace {

constexpr std::size_t kNeighbours = 8;
constexpr double kDeafBelow = 0.2;  // Of what a neighbour's rate leads one to expect.
// Fifty frames in an agent's 10 s, of which chance does not leave a fifth.
constexpr double kLeastExpectedPerS = 5;
constexpr int kLeastSamples = 10s / kAgentConditionPeriod;
// A receiver that stops or starts has a low mean for a while.
constexpr int kLowReviews = 10s / kAgentConditionPeriod;
constexpr int kSamplesRemembered = 20min / kAgentConditionPeriod;

}  // namespace

void Deafness::follow(const Network& network) {
  std::vector<StationId> ids;
  std::vector<Ecef> places;
  for (const Station& station : network.stations) {
    if (station.enabled) {
      ids.push_back(station.id);
      places.push_back(to_ecef(station.position));
    }
  }
  auto before = std::exchange(pairs_, {});
  const auto nearest = nearest_places(places, std::min(kNeighbours + 1, places.size()));
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const std::vector<Pair>& old = before[ids[i]];
    std::vector<Pair>& pairs = pairs_[ids[i]];
    for (const std::uint32_t other : nearest[i]) {
      if (other != i) {
        const auto known = std::ranges::find(old, ids[other], &Pair::neighbour);
        pairs.push_back(known != old.end() ? *known : Pair{ids[other]});
      }
    }
  }
  std::erase_if(deaf_, [&](StationId station) { return !pairs_.contains(station); });
}

// With fewer than two neighbours to go by, it stays what it was.
bool Deafness::hears_little(StationId station, double rate, const Rates& sound) const {
  int votes = 0;
  int against = 0;
  for (const Pair& pair : pairs_.at(station)) {
    const auto theirs = sound.find(pair.neighbour);
    if (theirs == sound.end() || pair.samples < kLeastSamples || pair.theirs == 0) {
      continue;
    }
    if (const double expected = theirs->second * pair.own / pair.theirs;
        expected >= kLeastExpectedPerS) {
      ++votes;
      against += rate < kDeafBelow * expected ? 1 : 0;
    }
  }
  return votes < 2 ? deaf_.contains(station) : 2 * against > votes;
}

void Deafness::review(const Rates& rates) {
  Rates sound = rates;
  std::erase_if(sound, [&](const auto& entry) { return deaf_.contains(entry.first); });
  for (auto& [station, pairs] : pairs_) {
    const auto own = rates.find(station);
    const int low_before = std::exchange(low_reviews_[station], 0);
    if (own == rates.end()) {
      continue;
    }
    if (hears_little(station, own->second, sound)) {
      low_reviews_[station] = std::min(low_before + 1, kLowReviews);
      if (low_reviews_[station] == kLowReviews) {
        deaf_.insert(station);
      }
      continue;
    }
    deaf_.erase(station);
    for (Pair& pair : pairs) {
      if (const auto theirs = sound.find(pair.neighbour); theirs != sound.end()) {
        pair.samples = std::min(pair.samples + 1, kSamplesRemembered);
        pair.own += (own->second - pair.own) / pair.samples;
        pair.theirs += (theirs->second - pair.theirs) / pair.samples;
      }
    }
  }
}

}  // namespace wam::cluster
