#include "engine/coverage/predictor.h"

#include <Eigen/Geometry>
#include <Eigen/LU>
#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <memory>
#include <utility>

#include "base/contains.h"
#include "engine/calibration/order_statistics.h"
#include "engine/calibration/sites.h"
#include "engine/solving/solver.h"
#include "geo/horizon.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Of a height made from the pressure altitude, once the region's offset has been learned.
constexpr double kHeightSigmaM = 30;
// The longer half-axis at one standard deviation. A report may have 50 m, and a track of such
// fixes has under half their variance.
constexpr double kWorstFixSigmaM = 77;
// The same for the part that no track averages away, past which describe_place() makes no report.
constexpr double kWorstLastingM = 37.5;
// That part of an arrival time: its clock's filter and its beacon's path, as in HearingModel.
constexpr double kLastingNs2 = 10 * 10 + 15 * 15;
// At the 95th percentile. A place counts as covered only within this.
constexpr double kPromisedErrorM = 150;
// Fading of a few decibels lets stations this far down the list be among the strongest.
constexpr std::size_t kCandidatesPerHearer = 3;

// Exact for a line and for a circle, and within 1% between them.
double radius_95_m(const Eigen::Matrix2d& covariance_m2) {
  const double major_m = major_sigma_m(covariance_m2);
  const double ratio = std::sqrt(std::max(covariance_m2.trace() / square(major_m) - 1, 0.0));
  return major_m * (1.960 + 0.488 * ratio * ratio * ratio);
}

// `fix_m2` is of east, north, up and the send time. The error of the given height lasts whole, and
// that of the timing in part.
double lasting_sigma_m(const Eigen::Matrix4d& fix_m2, double timing_sigma_ns) {
  const Eigen::Vector2d by_height_m = fix_m2.col(2).head<2>() / kHeightSigmaM;
  const Eigen::Matrix2d by_height_m2 = by_height_m * by_height_m.transpose();
  const double share = std::min(kLastingNs2 / square(timing_sigma_ns), 1.0);
  return major_sigma_m(by_height_m2 + share * (fix_m2.topLeftCorner<2, 2>() - by_height_m2));
}

std::vector<Viewshed> viewsheds_of(std::span<const Station> stations, const Terrain* terrain) {
  std::vector<Viewshed> all;
  if (terrain != nullptr) {
    for (const Station& station : stations) {
      all.emplace_back(*terrain, station.position);
    }
  }
  return all;
}

}  // namespace

CoveragePredictor::CoveragePredictor(const Network& network, const HearingModel& model,
                                     std::span<const StationId> down)
    : model_(model),
      viewsheds_(viewsheds_of(network.stations, model.terrain)),
      landscapes_(guess_landscapes(network, model.obstructed_share, viewsheds_)) {
  const Sites sites(std::make_shared<const Network>(network));
  for (std::size_t i = 0; i < network.stations.size(); ++i) {
    const Station& station = network.stations[i];
    antennas_.push_back({station.id, to_ecef(station.position), station.position.height_m,
                         sites.all()[i].place, contains(down, station.id)});
  }
  std::ranges::transform(network.beacons, std::back_inserter(beacons_), &Beacon::address);
}

double CoveragePredictor::reach_m(double height_m) const {
  const Landscape& widest = landscapes_.back();
  double longest_m = 0;
  for (const Landscape::View& view : widest.views) {
    longest_m = std::max(longest_m, view.horizon_m);
  }
  return longest_m + radio_horizon_m(height_m - widest.sea_level_m);
}

// The calibrated stations that some landscape puts in sight, from the nearest up. The unknowns of
// a fix are the solver's: east, north, up and the send time, all in metres.
std::vector<CoveragePredictor::Sight> CoveragePredictor::within_horizon(
    const Geodetic& aircraft) const {
  const Landscape& widest = landscapes_.back();
  if (aircraft.height_m < widest.sea_level_m) {
    return {};
  }
  const Ecef position = to_ecef(aircraft);
  const Eigen::Matrix3d to_local = east_north_up(position);
  const double horizon_m = radio_horizon_m(aircraft.height_m - widest.sea_level_m);
  const double weight = 1 / square(model_.timing_sigma_ns * kLightMetresPerNs);
  std::vector<Sight> sights;
  for (std::size_t i = 0; i < antennas_.size(); ++i) {
    const Ecef line = antennas_[i].position - position;
    if (line.squaredNorm() <= square(horizon_m + widest.views[i].horizon_m) &&
        widest.islands.is_tied(i) && (viewsheds_.empty() || !viewsheds_[i].hides(aircraft))) {
      // The horizon of 1 m gives the sea's fall with distance, refraction included.
      const double rise_m =
          aircraft.height_m - antennas_[i].height_m - square(line.norm() / radio_horizon_m(1));
      const Eigen::Vector4d row = (to_local * line.normalized()).homogeneous();
      sights.push_back({line.norm(), i, rise_m / line.norm(), weight * row * row.transpose()});
    }
  }
  std::ranges::sort(sights, {}, &Sight::range_m);
  return sights;
}

// A station that goes down does not make further ones hear. So nothing is left where those that are
// up would hear a reply fewer than four times between them.
void CoveragePredictor::leave_out_those_down(Sights& sights) const {
  const std::size_t sure = std::min(sights.size(), kFewestArrivals);
  const auto is_up = [this](const Sight* sight) { return !antennas_[sight->station].down; };
  const auto others = std::span(sights).subspan(sure);
  const std::size_t hearing = std::min(others.size(), model_.stations_hearing - kFewestArrivals);
  const std::size_t sure_up = std::ranges::count_if(std::span(sights).first(sure), is_up);
  const std::size_t others_up = std::ranges::count_if(others, is_up);
  if (others_up * hearing < (sure - sure_up) * others.size()) {
    sights.clear();
  }
  std::erase_if(sights, std::not_fn(is_up));
}

// The nearest four hear, and fading picks the rest, so each of those counts by its chance.
std::optional<double> CoveragePredictor::error_on_island(const Sights& sights,
                                                         const Islands& islands, std::size_t island,
                                                         std::optional<Loss> loss) const {
  Eigen::Matrix4d of_nearest = Eigen::Matrix4d::Zero();
  Eigen::Matrix4d of_others = Eigen::Matrix4d::Zero();
  boost::container::small_vector<std::size_t, kMostArrivals> places;
  for (const Sight* sight : sights) {
    const std::size_t place = antennas_[sight->station].place;
    if (loss != Loss{Loss::Kind::kStation, sight->station} &&
        islands.of(sight->station, loss) == island && !contains(places, place)) {
      (places.size() < kFewestArrivals ? of_nearest : of_others) += sight->information;
      places.push_back(place);
    }
  }
  if (places.size() < kFewestArrivals) {
    return std::nullopt;
  }
  const std::size_t others = std::max<std::size_t>(places.size() - kFewestArrivals, 1);
  const std::size_t hearing = std::min(others, model_.stations_hearing - kFewestArrivals);
  Eigen::Matrix4d information =
      of_nearest + of_others * (static_cast<double>(hearing) / static_cast<double>(others));
  information(2, 2) += 1 / square(kHeightSigmaM);
  const Eigen::Matrix4d fix_m2 = information.inverse();
  const Eigen::Matrix2d covariance_m2 = fix_m2.topLeftCorner<2, 2>();
  // Written so that the NaN or negative variance of a singular matrix fails it.
  const bool usable = covariance_m2(0, 0) > 0 && covariance_m2(1, 1) > 0 &&
                      major_sigma_m(covariance_m2) <= kWorstFixSigmaM &&
                      lasting_sigma_m(fix_m2, model_.timing_sigma_ns) <= kWorstLastingM;
  return usable ? std::optional(radius_95_m(covariance_m2)) : std::nullopt;
}

std::optional<double> CoveragePredictor::error_m(const Sights& sights, const Islands& islands,
                                                 std::optional<Loss> loss) const {
  boost::container::small_vector<std::size_t, 4> tried;
  std::optional<double> best;
  for (const Sight* sight : sights) {
    const std::size_t island = islands.of(sight->station, loss);
    if (!contains(tried, island)) {
      tried.push_back(island);
      const std::optional<double> error = error_on_island(sights, islands, island, loss);
      best = error && (!best || *error < *best) ? error : best;
    }
  }
  return best;
}

// Only the loss of a station that hears, or of what ties one to the others, can matter. Where the
// nearest few give a position, only theirs.
std::vector<Loss> CoveragePredictor::blinding_losses(const Sights& sights,
                                                     const Islands& islands) const {
  Sights nearest = sights;
  nearest.resize(std::min(sights.size(), kFewestArrivals));
  std::vector<Loss> losses;
  for (const Sight* sight : error_m(nearest, islands) ? nearest : sights) {
    losses.push_back({Loss::Kind::kStation, sight->station});
    std::ranges::transform(islands.moves_of(sight->station), std::back_inserter(losses),
                           &Islands::Move::loss);
  }
  std::ranges::sort(losses);
  losses.erase(std::ranges::unique(losses).begin(), losses.end());
  std::erase_if(losses, [&](Loss loss) { return error_m(sights, islands, loss).has_value(); });
  return losses;
}

std::optional<Prediction> CoveragePredictor::at(const Geodetic& aircraft) const {
  const std::vector<Sight> possible = within_horizon(aircraft);
  std::vector<double> errors_m;
  std::vector<std::size_t> counts;
  std::map<Loss, double> times_blinding;
  Sights sights;
  for (const Landscape& landscape : landscapes_) {
    const double horizon_m = radio_horizon_m(aircraft.height_m - landscape.sea_level_m);
    sights.clear();
    for (const Sight& sight : possible) {
      const Landscape::View& view = landscape.views[sight.station];
      if (sight.range_m <= horizon_m + view.horizon_m && sight.slope >= view.skyline_slope) {
        sights.push_back(&sight);
      }
    }
    counts.push_back(sights.size());
    sights.resize(std::min(sights.size(), kCandidatesPerHearer * model_.stations_hearing));
    leave_out_those_down(sights);
    const std::optional<double> error = error_m(sights, landscape.islands);
    if (error && *error <= kPromisedErrorM) {
      errors_m.push_back(*error);
      for (const Loss loss : blinding_losses(sights, landscape.islands)) {
        ++times_blinding[loss];
      }
    }
  }
  if (2 * errors_m.size() < landscapes_.size()) {
    return std::nullopt;
  }
  const auto covered = static_cast<double>(errors_m.size());
  Prediction prediction{covered / static_cast<double>(landscapes_.size()), median(errors_m),
                        median(counts)};
  for (const auto& [loss, times] : times_blinding) {
    (loss.kind == Loss::Kind::kStation ? prediction.station_risks[antennas_[loss.index].id]
                                       : prediction.beacon_risks[beacons_[loss.index]]) =
        times / covered;
  }
  return prediction;
}

}  // namespace wam::engine
