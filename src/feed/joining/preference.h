// Which of two centres leads: its reports go out as they come, and the other's only fill in. Both
// are ranked afresh at each review. No wrong report is kept out by this: that is the arbiter's job.
#pragma once

#include <optional>
#include <string_view>

#include "feed/joining/arbiter.h"

namespace wam::feed::joining {

class Preference {
 public:
  Preference(CentreIndex centre, SteadyTime now) : centre_(centre), since_(now) {}

  [[nodiscard]] CentreIndex centre() const { return centre_; }
  // If it changes centre, it says what is the matter with the one before.
  [[nodiscard]] std::optional<std::string_view> review(const Centres& centres,
                                                       const Arbiter& arbiter, SteadyTime now);

 private:
  // The first centre leads again once it has been as good as the second for this long. That doubles
  // at each relapse, up to kLongestProbation, and starts afresh once it has served for as long.
  static constexpr Duration kFirstProbation = 20s;
  static constexpr Duration kLongestProbation = 10min;

  void change(SteadyTime now);

  CentreIndex centre_;
  SteadyTime since_;
  // The other centre, without a break.
  std::optional<SteadyTime> as_good_since_;
  std::optional<SteadyTime> better_since_;
  Duration probation_ = kFirstProbation / 2;
};

}  // namespace wam::feed::joining
