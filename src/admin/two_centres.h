// Whether either of two centres could take over from the other, and how they differ.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "admin/health_output.h"
#include "feed/centre_sample.h"

namespace wam::admin {

struct CentreState {
  Health health;
  feed::CentreSample sample;

  // Controllers could rely on it alone, if with the limits that its verdict gives.
  [[nodiscard]] bool could_take_over() const;
};

struct TwoCentres {
  std::array<CentreState, 2> centres;
  std::vector<std::string> differences;  // One sentence each.

  [[nodiscard]] bool is_well(Scope scope) const;
};

[[nodiscard]] std::vector<std::string> differences_between(const CentreState& first,
                                                           const CentreState& second);

// Asks both at once. Throws Error if neither can be asked.
[[nodiscard]] TwoCentres check_centres(const std::vector<net::ClusterFile>& files, Duration timeout,
                                       Scope scope);

// Returns once the first centre has been fit with this revision for long enough that a wrong survey
// would have shown, or at once if neither has ever heard a station. Otherwise throws Error.
void await_fit_first_centre(const std::vector<net::ClusterFile>& files, std::uint32_t revision,
                            Duration trial);
[[nodiscard]] Duration trial_of_edit(const Network& before, const Network& after);

[[nodiscard]] std::string centres_text(const TwoCentres& both, Scope scope);
[[nodiscard]] std::string centres_json(const TwoCentres& both);  // One line.

}  // namespace wam::admin
