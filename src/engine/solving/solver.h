// Finds where and when one reply was sent, from its arrival times at four or more stations.
//
// Weighted least squares by Gauss-Newton, with the send time as a fourth unknown and a known height
// as one more measurement. It starts from a prior or a closed form, and then tries the other root
// of the equations. A chi-square test on the residuals leaves out bad stations, and a gate on the
// predicted error refuses poor geometry. It allocates nothing, and gives the same bits for the same
// arrivals in the same order.
#pragma once

#include <Eigen/Core>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "engine/calibration/fit/fault.h"
#include "engine/solving/propagation.h"

namespace wam::engine {

// A second place is ruled out only if it is this much worse in chi-square: odds of 3,000 to 1.
constexpr double kDecisiveChiSquare = 16;

constexpr std::size_t kFewestArrivals = 4;
constexpr std::size_t kMostArrivals = 32;  // Any further ones are ignored.

// The geoid lies up to 106 m below the ellipsoid.
constexpr double kLowestSeaM = -110;
// The Dead Sea's shore is at -410 m.
constexpr double kLowestM = -600;

// Where the search starts when no height is given.
constexpr double kTypicalHeightM = 5000;

// Clocks, survey and standing multipath, as a share of the variance at a typical station.
constexpr double kUsualLastingShare = 0.15;

struct Timing {
  Eigen::Vector3d station_ecef_m;
  double station_height_m = 0;
  double time_ns = 0;       // Network time since an epoch that the caller chooses near the reply.
  double variance_ns2 = 0;  // Of the receiver and its clock's calibration together. Positive.
  // The part of it that the next replies repeat. Empty if that is not known.
  std::optional<float> lasting_ns2;
  Air air;                    // On the way to this station.
  float ground_m = kLowestM;  // Around this station, it is hardly lower.
};

// A height above the ellipsoid, with one standard deviation.
struct Height {
  double value_m = 0;
  double sigma_m = 0;
};

// Where a track expects the aircraft. It seeds the solve, chooses between roots that both fit, and
// helps to tell which station is bad. It never pulls the fix, which must still be gated by the
// caller.
struct Prior {
  Eigen::Vector3d position_ecef_m;
  double sigma_m = 1000;  // Along each level axis.
};

struct SolveOptions {
  std::optional<Height> height;
  std::optional<Prior> prior;
  // Refuses a fix whose error ellipse has a longer half-axis, at one standard deviation. At 60 m,
  // 95% of the worst fixes allowed are within the promised 150 m.
  double worst_sigma_m = 60;
  int most_exclusions = 3;  // How many stations the residual test may leave out.
  // When no station can be left out, a chi-square of up to this many times its 99.9% limit still
  // gives a fix, with its covariance widened to match. For replies whose sender is not in doubt.
  double worst_misfit = 1;
};

// A second place that the arrival times do not rule out, or else the one that the prior led to.
struct Rival {
  Eigen::Vector3f offset_m;  // East, north and up from the fix.
  bool is_expected = false;  // There was reason to expect the aircraft there.
};

// The likeliest of the faults that may have spoilt a fix, and how far it would then be off.
struct Doubt {
  Fault fault;
  double off_m = 0;
  float chance = 0;  // Of that fault, given all the evidence.
};

// What the gate in estimation/risk.h has made of a fix.
struct Risk {
  Eigen::Matrix2d lasting_m2;  // East and north: the error that the next fixes repeat.
  double timed_height_m2 = 0;  // What that height may be off by for long, beyond its own error.
  // A further part of that, kept apart for Mode A/C. It counts only in what is reported, since a
  // track that follows a vaguer height takes longer to start.
  double unseen_echo_m2 = 0;
  double mapped_height_m2 = 0;    // What the map of heights may be off by here.
  bool is_aloft = true;           // The timing shows that, even without any one station.
  bool was_weighed = true;        // Else its track has borne it out.
  std::optional<Doubt> of_place;  // With one, the fix may be followed and not reported.
};

struct Fix {
  Eigen::Vector3d position_ecef_m;
  Eigen::Matrix2d covariance_m2;  // East and north.
  Height height;
  // What the arrival times alone say about the height, if anything.
  std::optional<Height> timed_height;
  double sent_ns = 0;  // Since the arrivals' epoch.
  double chi_square = 0;
  int spare = 0;           // Measurements beyond the four unknowns. With none, nothing was tested.
  std::uint32_t used = 0;  // Bit i is set if arrival i was used. At least four are.
  double lasting_share = kUsualLastingShare;  // Of its variances: what averaging will not remove.
  int left_out = 0;                           // Stations that failed the residual test.
  double level_m = 0;                         // The height of the highest station.
  std::optional<Rival> rival;                 // Without a prior it is under 150 m aside.
  bool height_is_own =
      false;  // It was solved at a height that earlier fixes gave, with no altitude.
  std::optional<double> altitude_doubt_m;  // How false its altitude may be, by earlier fixes.
  std::optional<Risk> risk;                // The solver leaves these three to its caller.

  [[nodiscard]] std::optional<Doubt> doubt() const { return risk ? risk->of_place : std::nullopt; }
};

enum class NoFix : std::uint8_t {
  kTooFewStations,  // Stations within 100 m of each other count as one.
  kPoorGeometry,
  kAmbiguous,     // Two places fit.
  kInconsistent,  // The residuals are too large, whichever stations are left out.
  kNotConverged,
  kImplausible,  // Only a place underground, in space or out of radio range fits.
};

[[nodiscard]] std::variant<Fix, NoFix> solve(std::span<const Timing> group,
                                             const SolveOptions& options);

// Whether a height that timing alone gave may be the mirror image of a lower aircraft's. `level_m`
// is that of the highest station, since the stations' plane may be tilted.
[[nodiscard]] bool may_be_mirror_image(double height_m, double level_m);

// The longer half-axis of an error ellipse, at one standard deviation.
[[nodiscard]] double major_sigma_m(const Eigen::Matrix2d& covariance_m2);

}  // namespace wam::engine
