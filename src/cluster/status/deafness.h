// Finds the stations that hear much less than they did. Traffic comes and goes, so each is held
// against its neighbours.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "geo/network.h"

namespace wam::cluster {

class Deafness {
 public:
  using Rates = std::map<StationId, double>;  // Frames a second, of the receivers that deliver.

  // A station that is no longer enabled is forgotten.
  void follow(const Network& network);
  void review(const Rates& rates);  // Every kAgentConditionPeriod.
  [[nodiscard]] const std::set<StationId>& deaf() const { return deaf_; }

 private:
  // The usual rates of a station and a neighbour, over the same times.
  struct Pair {
    StationId neighbour = 0;
    double own = 0;
    double theirs = 0;
    int samples = 0;
  };

  [[nodiscard]] bool hears_little(StationId station, double rate, const Rates& sound) const;

  std::map<StationId, std::vector<Pair>> pairs_;
  std::map<StationId, int> low_reviews_;  // In a row.
  std::set<StationId> deaf_;
};

}  // namespace wam::cluster
