// Finds the other receptions of a Mode A/C reply from an aircraft whose place is not known.
//
// The seed and one reception at each of three nearby stations fix a position in closed form. Every
// such choice is tried, and the remaining stations vote on it. This is random sample consensus
// (Fischler and Bolles, 1981), with a fixed order of samples so that the result is reproducible.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "engine/mode_ac/grouping/burst.h"

namespace wam::engine {

class BlindSearch {
 public:
  // Lists the company of `seed` by station, unless it is under `fewest`.
  // `burst` must outlive the search.
  void start(Burst& burst, std::uint32_t seed, std::size_t fewest = 0);

  // Those that could have heard the seed's reply, the seed's own included.
  [[nodiscard]] std::size_t station_count() const { return partners_.size() + 1; }

  // How many receptions start() looked at, and how many of them it listed.
  [[nodiscard]] std::size_t scanned_count() const { return scanned_count_; }
  [[nodiscard]] std::size_t offer_count() const { return offer_count_; }

  // Calls `each` with the place of every reception that is the only one of its station.
  void each_sole_offer(const auto& each) const {
    for (const Partner& partner : partners_) {
      if (partner.offers.size() == 1) {
        each(partner.offers.front().place);
      }
    }
  }

  // The only group there can be, if no station offers a choice. In no order.
  [[nodiscard]] std::optional<Members> only_group() const;

  // The best guess from the next three stations, or more if many could vote and few did.
  // Each position tried takes one from `budget`.
  // Empty when the stations or the budget are used up.
  [[nodiscard]] std::optional<Sending> next_guess(std::int64_t& budget);

  // How many of the positions tried were in the air and were voted on.
  [[nodiscard]] int trials() const { return trials_; }

 private:
  struct Offer {
    std::uint32_t place = 0;
    double later_m = 0;  // Than the seed.
  };
  struct Partner {
    // From the seed's station. East, north and up, once the guesses have begun.
    Eigen::Vector3d local_m;
    std::span<const Offer> offers;
    float spacing_m = 0;
    StationId shared_site = 0;
  };
  struct Candidate {
    Eigen::Vector3d local_m;
    double range_m = 0;  // To the seed's station.
    double votes = 0;
  };
  using Triple = std::array<std::uint8_t, 3>;

  [[nodiscard]] Candidate best_of(const Triple& triple);
  [[nodiscard]] double votes_for(const Candidate& candidate, const Triple& triple) const;

  const Burst* burst_ = nullptr;
  std::uint32_t seed_ = 0;
  double slowness_ = 1;
  Eigen::Matrix3d axes_;
  std::vector<std::uint64_t> keys_;
  std::vector<Offer> offers_;
  std::vector<Partner> partners_;  // Nearest first, unless most of those stand close together.
  std::size_t scanned_count_ = 0;
  std::size_t offer_count_ = 0;
  std::size_t next_triple_ = 0;
  int trials_ = 0;
};

}  // namespace wam::engine
