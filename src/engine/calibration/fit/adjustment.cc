#include "engine/calibration/fit/adjustment.h"

#include <Eigen/LU>
#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <utility>

#include "engine/calibration/atmosphere/height_map.h"
#include "engine/calibration/fit/odds.h"
#include "engine/calibration/fit/reflectors.h"
#include "engine/solving/solver.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A sound path has two surveys of a metre or two, and a sound sector a little multipath.
constexpr double kSoundPathM = 4;
constexpr double kSoundSectorM = 1.5;
// An altitude comes in steps, and the weather is not quite the shape that is fitted.
constexpr double kAltitudeNoiseM = 20;
constexpr double kNoAltitudeM = 3000;
// Twice as fast as pressure changes in a storm, since old replies share that error.
constexpr double kWeatherMPerS = 0.05;
// More replies of one aircraft also show how its height changes, which its altimeter gets right.
constexpr double kMostForOneAltimeter = 6;
// What is learned from aircraft must not grow to fit any error.
constexpr double kMostNoiseRatio = 4;
// Weather moves the layered part of the air by a tenth. The prior has long tails, so anything from
// a vacuum to air that does not thin is within reach. One towards denser layers would take up a
// beacon's wrong height.
constexpr std::array<double, 2> kAirSigmas{0.1, 0.05};
// Where only aircraft tie two parts of the network, that holds to about this.
constexpr double kTieM = 8;
constexpr double kDriftMPerS = 3;  // Of a site that is being carried or driven away.
constexpr double kUnknownM = 1e5;
constexpr double kLogImpossible = -1000;

constexpr int kMostPasses = 8;
constexpr double kSettledM = 10;
// A step of this across a line of 10 km bends it by 0.2 m.
constexpr double kLinearM = 60;
// For each spare measurement. A reply that fits worse may be at the wrong place altogether.
constexpr double kGrossChiSquare = 400;

std::optional<Fix> fix_of(std::span<const Timing> timings, const Height& height) {
  const auto solved =
      solve(timings,
            {.height = height, .worst_sigma_m = 1e4, .most_exclusions = 0, .worst_misfit = 1e12});
  return std::holds_alternative<Fix>(solved) ? std::optional(std::get<Fix>(solved)) : std::nullopt;
}

// Gross errors can throw a place so far that no later step brings it back.
bool has_diverged(const Story& story) {
  constexpr double kBeyondAnyHorizonM = 1e6;
  return std::ranges::any_of(story.faults, [](const AdoptedFault& adopted) {
    return adopted.fault.dimensions() == 3 && !(adopted.value_m.norm() < kBeyondAnyHorizonM);
  });
}

Story without_estimates(Story story) {
  story.faults.clear();
  story.air.setZero();
  story.weather_m.setZero();
  for (auto& [id, station] : story.stations) {
    station.bias_m = station.drift_m_per_s = 0;
  }
  return story;
}

}  // namespace

void place_new_replies(Evidence& evidence, const Story& story) {
  const Adjustment start(&evidence, story);
  for (StoredReply& reply : evidence.replies) {
    if (reply.position.isZero()) {
      reply.position = start.seed(reply).value_or(Ecef::Zero());
    }
  }
  std::erase_if(evidence.replies, [](const StoredReply& reply) { return reply.position.isZero(); });
}

Adjustment::Adjustment(const Evidence* evidence, Story story)
    : evidence_(evidence),
      story_(std::move(story)),
      stations_(evidence->stations.size()),
      beacons_(evidence->beacons.size()) {
  double own = 0;
  for (const SurveyedSite& station : evidence->stations) {
    if (station.own) {
      centre_ += (station.position - centre_) / ++own;
    }
  }
  axes_ = east_north_up(centre_);
  columns_ = air_column() + 2;
  for (const AdoptedFault& adopted : story_.faults) {
    fault_columns_.push_back(std::exchange(columns_, columns_ + adopted.fault.dimensions()));
  }
  for (const SurveyedSite& station : evidence->stations) {
    const bool drifts = story_.stations[station.id].drifts_until > evidence->time;
    drift_columns_.push_back(drifts ? std::optional(columns_++) : std::nullopt);
  }
  lay_out_sites();
}

Adjustment::Adjustment(const Evidence& evidence, Story story)
    : Adjustment(&evidence, std::move(story)) {
  find_components();
  const std::size_t replies = evidence.replies.size();
  for (const StoredReply& reply : evidence.replies) {
    places_.push_back(reply.position);
  }
  blocks_.resize(replies + evidence.paths.size());
  Eigen::MatrixXd normal(columns_, columns_);
  Eigen::VectorXd gradient(columns_);
  for (double moved_m = kUnknownM; moved_m > kSettledM && passes_ < kMostPasses; ++passes_) {
    normal.setZero();
    gradient.setZero();
    for (std::size_t i = 0; i < blocks_.size(); ++i) {
      if (i < replies) {
        follow(i);
      } else {
        linearise(evidence.paths[i - replies], blocks_[i]);
      }
      blocks_[i].add_to(normal, gradient);
    }
    static_cast<void>(add_priors(normal, gradient));
    factors_ = Cholesky(normal);
    moved_m = take(factors_.solve(gradient));
  }

  if (has_diverged(story_)) {
    *this = Adjustment(evidence, without_estimates(std::move(story_)));
    return;
  }

  log_probability_ = add_priors(normal, gradient) - factors_.log_determinant() / 2;
  for (std::size_t i = 0; i < blocks_.size(); ++i) {
    log_probability_ += i < replies ? blocks_[i].log_likelihood() : -0.5 * blocks_[i].chi_square;
  }
}

void Adjustment::find_components() {
  boost::disjoint_sets_with_storage<> sets(stations_.size() + beacons_.size());
  for (const PathError& path : evidence_->paths) {
    sets.union_set(*Evidence::find(evidence_->stations, path.station),
                   stations_.size() + *Evidence::find(evidence_->beacons, path.beacon));
  }
  for (std::size_t station = 0; station < stations_.size(); ++station) {
    components_.push_back(sets.find_set(station));
  }
}

void Adjustment::lay_out_sites() {
  const auto move = [](Place& place, const Eigen::Vector3d& by_m) {
    place.position += by_m;
    place.height_m = vertical_at(place.position).height_m;
  };
  for (std::size_t i = 0; i < stations_.size(); ++i) {
    const SurveyedSite& site = evidence_->stations[i];
    const StationStory& own = story_.stations[site.id];
    stations_[i] = {site.position, site.height_m, own.bias_m,
                    std::min<double>(own.noise_m2.value_or(site.beacon_noise_m2),
                                     kMostNoiseRatio * site.beacon_noise_m2)};
    stations_[i].drift_m_per_s = own.drift_m_per_s;
    if (const Story::Aside* const aside = story_.aside_of(site)) {
      move(stations_[i], aside->by_m);
    }
  }
  for (std::size_t i = 0; i < beacons_.size(); ++i) {
    beacons_[i] = {evidence_->beacons[i].position, evidence_->beacons[i].height_m,
                   beacons_[i].bias_m};
    if (const auto* const aside = story_.aside_of(evidence_->beacons[i], FaultKind::kBeaconPlace)) {
      move(beacons_[i], aside->by_m);
    }
  }
  for (std::size_t i = 0; i < story_.faults.size(); ++i) {
    const AdoptedFault& adopted = story_.faults[i];
    const auto strike = [&](Place& place) {
      if (adopted.fault.is_random()) {
        place.scatter_m2 = square(adopted.prior().sigma_m);
        return;
      }
      place.faults.push_back(i);
      if (adopted.fault.dimensions() == 3) {
        move(place, adopted.value_m);
      }
    };
    for (const int station : evidence_->struck_by(adopted.fault)) {
      strike(stations_[station]);
    }
    if (const SurveyedSite* const site = evidence_->site_of(adopted.fault);
        site != nullptr && !adopted.fault.is_of_a_station()) {
      strike(beacons_[site - evidence_->beacons.data()]);
    }
  }
}

Adjustment::Weather Adjustment::weather_terms(const Ecef& place, double altitude_m) const {
  return height_terms(axes_.topRows<2>() * (place - centre_), altitude_m);
}

double Adjustment::height_offset_m(std::size_t reply) const {
  return weather_terms(places_[reply], evidence_->replies[reply].altitude_m).dot(story_.weather_m);
}

// An error of kilometres at one station spoils a fix, so each is left out in turn if need be.
std::optional<Ecef> Adjustment::seed(const StoredReply& reply) const {
  constexpr double kRoughNs2 = 300 * 300;
  constexpr double kRoughHeightM = 300;
  boost::container::small_vector<Timing, kMostHearings> timings;
  const auto is_steady = [&](const StoredHearing& hearing) {
    return stations_[hearing.index].scatter_m2 < kRoughNs2;
  };
  // Where most have scattered, only replies that they help to place can show that it has ended.
  const bool needs_all =
      std::cmp_less(std::ranges::count_if(reply.hearings, is_steady), kFewestArrivals);
  for (const StoredHearing& hearing : reply.hearings) {
    const Place& station = stations_[hearing.index];
    if (needs_all || is_steady(hearing)) {
      double bias_m = station.bias_m;
      for (const std::size_t i : station.faults) {
        const AdoptedFault& adopted = story_.faults[i];
        bias_m += adopted.fault.kind == FaultKind::kDelay ? adopted.value_m.x() : 0;
      }
      timings.push_back({station.position, station.height_m,
                         (hearing.late_m - bias_m) / kLightMetresPerNs, kRoughNs2});
    }
  }
  const Ecef& near = stations_[reply.hearings.front().index].position;
  Height height{reply.altitude_m + weather_terms(near, reply.altitude_m).dot(story_.weather_m),
                kRoughHeightM};
  std::optional<Fix> best = fix_of({timings.data(), timings.size()}, height);
  if (!best) {
    height.sigma_m = kAltitudeNoiseM;  // Gross errors may have put it underground.
    best = fix_of({timings.data(), timings.size()}, height);
  }
  if ((!best || best->chi_square > kGrossChiSquare) && timings.size() > kFewestArrivals) {
    for (std::size_t out = timings.size(); out-- > 0;) {
      std::swap(timings[out], timings.back());
      const auto fix = fix_of({timings.data(), timings.size() - 1}, height);
      best = fix && (!best || fix->chi_square < best->chi_square) ? fix : best;
    }
  }
  return best ? std::optional(best->position_ecef_m) : std::nullopt;
}

// Returns by how much they delay the arrival, but for a place, which is in the site's position.
double Adjustment::add_faults(const Place& site, int row, Block& block) const {
  double late_m = 0;
  for (const std::size_t i : site.faults) {
    const AdoptedFault& adopted = story_.faults[i];
    const Eigen::Vector3d slope = slope_of(adopted.fault, block.sights[row]);
    for (int axis = 0; axis < adopted.fault.dimensions() && !slope.isZero(); ++axis) {
      block.terms.push_back({row, fault_columns_[i] + axis, slope[axis]});
    }
    late_m += adopted.fault.dimensions() == 1 ? slope.x() * adopted.value_m.x() : 0;
    if (adopted.fault.kind == FaultKind::kSectorEcho && !is_a_strong_echo(adopted) &&
        !slope.isZero() && !block.sights[row].beacon) {
      block.echoes_m[row] += adopted.value_m.x();
    }
  }
  return late_m;
}

// Returns the radio path.
double Adjustment::add_air(const Place& station, double range_m, double height_m,
                           Two& per_air_m) const {
  per_air_m = range_m * Two{mean_refractivity(square(range_m), station.height_m, height_m),
                            refractivity(0.0)};
  return range_m + per_air_m[0] * (1 + story_.air.x()) + per_air_m[1] * story_.air.y();
}

// An error that n measurements share is allowed for by giving each n times its variance.
[[gnu::flatten]] void Adjustment::linearise(const StoredReply& reply, const Ecef& place,
                                            Block& block) const {
  const auto heard = static_cast<int>(reply.hearings.size());
  const Vertical vertical = vertical_at(place);
  block.sights.clear();
  block.sights.reserve(heard + 1);
  block.terms.clear();
  block.timed = heard;
  block.weather_column = weather_column();
  block.residuals_m.resize(heard + 1);
  block.variances_m2.resize(heard + 1);
  block.echoes_m.setZero(heard);
  for (int row = 0; row < heard; ++row) {
    const StoredHearing& hearing = reply.hearings[row];
    const Place& station = stations_[hearing.index];
    const double range_m = std::max((place - station.position).norm(), 1.0);
    const Eigen::Vector3d towards = (place - station.position) * (1 / range_m);
    block.sights.push_back({hearing.station, std::nullopt, towards, hearing.bearing, reply.kind,
                            (evidence_->stations[hearing.index].usual_centi_dbfs -
                             static_cast<float>(hearing.signal_centi_dbfs)) *
                                1e-3,
                            evidence_->stations[hearing.index].site, hearing.level});
    block.stations[row] = hearing.index;
    block.residuals_m[row] = hearing.late_m - station.bias_m - add_faults(station, row, block);
    block.residuals_m[row] -= add_air(station, range_m, vertical.height_m, block.per_air_m[row]);
    if (const std::optional<int> column = drift_columns_[hearing.index]) {
      const double age_s = to_seconds(evidence_->time - reply.time);
      block.terms.push_back({row, *column, -age_s});
      block.residuals_m[row] += age_s * station.drift_m_per_s;
    }
    block.variances_m2[row] = station.noise_m2 * story_.noise.factor(hearing.signal_centi_dbfs) +
                              hearing.clock_m2 + station.scatter_m2 +
                              hearing.alike * (square(kSoundSectorM) + story_.roughness_m2);
  }
  block.residuals_m.head(heard).array() -=
      block.residuals_m.head(heard).mean();  // Only for the precision.

  const Weather weather = weather_terms(place, reply.altitude_m);
  block.per_weather = -weather;
  const AdoptedFault* const is_false = story_.find({FaultKind::kAltitude, reply.aircraft});
  block.residuals_m[heard] = reply.altitude_m + weather.dot(story_.weather_m) - vertical.height_m;
  block.sights.push_back({.towards = vertical.up});
  if (const AdoptedFault* const offset =
          story_.find({FaultKind::kAltitudeOffset, reply.aircraft})) {
    block.terms.push_back({heard, fault_columns_[offset - story_.faults.data()], 1});
    block.residuals_m[heard] -= offset->value_m.x();
  }
  block.variances_m2[heard] =
      square(kAltitudeNoiseM) + square(kWeatherMPerS * to_seconds(evidence_->time - reply.time)) +
      std::min<double>(reply.alike, kMostForOneAltimeter) * square(kAltimeterSigmaM) +
      (reply.has_altitude ? 0 : square(kNoAltitudeM)) +
      (is_false != nullptr ? square(is_false->prior().sigma_m) : 0);
  block.eliminate(reply.hearings);
}

void Adjustment::linearise(const PathError& path, Block& block) const {
  const std::size_t index = *Evidence::find(evidence_->stations, path.station);
  const std::size_t cell = *Evidence::find(evidence_->beacons, path.beacon);
  const Place& station = stations_[index];
  const Place& beacon = beacons_[cell];
  const SurveyedSite& from = evidence_->beacons[cell];
  const SurveyedSite& to = evidence_->stations[index];
  const double range_m = std::max((beacon.position - station.position).norm(), 1.0);
  block.sights = {{path.station, path.beacon, (beacon.position - station.position) / range_m,
                   path.bearing, path.kind, (to.usual_centi_dbfs - path.signal_centi_dbfs) / 1e3,
                   to.site, path.level}};
  block.timed = 1;
  block.weather_column = weather_column();
  block.stations[0] = static_cast<std::uint16_t>(index);
  block.terms = {{0, static_cast<int>(stations_.size() + cell), 1}};
  double residual_m =
      path.late_m - station.bias_m - beacon.bias_m +
      radio_path_m((from.position - to.position).norm(), from.height_m, to.height_m);
  residual_m -= add_faults(station, 0, block);
  residual_m -= add_faults(beacon, 0, block);
  residual_m -= add_air(station, range_m, beacon.height_m, block.per_air_m[0]);
  block.residuals_m.setConstant(1, residual_m);
  block.variances_m2.setConstant(1, path.variance_m2 + square(kSoundPathM) + story_.roughness_m2);
  block.weights = Eigen::Vector2d(1 / block.variances_m2[0], 0);
  block.update_pulls();
}

// Linearises a reply about where it fits best, unless its misfit is so gross as to mislead.
void Adjustment::follow(std::size_t reply) {
  constexpr int kMostSteps = 3;
  const StoredReply& stored = evidence_->replies[reply];
  Block& block = blocks_[reply];
  const auto is_gross = [&] { return !(block.chi_square < kGrossChiSquare * block.spare); };
  linearise(stored, places_[reply], block);
  if (is_gross() && passes_ % 2 == 0) {
    places_[reply] = seed(stored).value_or(places_[reply]);
    linearise(stored, places_[reply], block);
  }
  for (int step = 0; step < kMostSteps && !is_gross() && block.step_m.norm() > kLinearM; ++step) {
    places_[reply] += block.step_m * std::min(1.0, kUnknownM / 20 / block.step_m.norm());
    linearise(stored, places_[reply], block);
  }
}

// Returns their log density.
double Adjustment::add_priors(Eigen::MatrixXd& normal, Eigen::VectorXd& gradient) const {
  double log_density = 0;
  const auto hold = [&](int column, double value, double variance) {
    normal(column, column) += 1 / variance;
    gradient[column] -= value / variance;
    log_density -= 0.5 * (square(value) / variance + quick_log(variance));
  };
  for (int column = 0; column < weather_column(); ++column) {
    hold(column, 0, square(kUnknownM));
  }
  // Only differences between clocks are measured, so each component keeps its mean. A station
  // with no path is one by itself.
  for (std::size_t one = 0; one < stations_.size(); ++one) {
    if (const std::optional<int> column = drift_columns_[one]) {
      hold(*column, stations_[one].drift_m_per_s, square(kDriftMPerS));
    }
    const auto size = static_cast<double>(std::ranges::count(components_, components_[one]));
    const double tie = 1 / square(kTieM * size);
    for (std::size_t other = 0; other < stations_.size() && !evidence_->stations[one].is_far;
         ++other) {
      normal(static_cast<int>(other), static_cast<int>(one)) +=
          components_[other] == components_[one] ? tie : 0;
    }
  }
  for (int term = 0; term < Story::kWeatherTerms; ++term) {
    hold(weather_column() + term, story_.weather_m[term], usual_height_variances_m2()[term]);
  }
  if (const auto& known = story_.known_weather; known && known->until > evidence_->time) {
    const Weather off_m = story_.weather_m - known->mean_m;
    const Weather pull = known->information.lazyProduct(off_m);
    normal.block<Story::kWeatherTerms, Story::kWeatherTerms>(weather_column(), weather_column()) +=
        known->information;
    gradient.segment<Story::kWeatherTerms>(weather_column()) -= pull;
    log_density -= 0.5 * off_m.dot(pull);
  }
  const double tail = story_.air.squaredNorm() - square(std::max(story_.air.x(), 0.0));
  for (int part = 0; part < 2; ++part) {
    hold(air_column() + part, story_.air[part], square(kAirSigmas.at(part)) + tail / 2);
  }
  for (std::size_t i = 0; i < story_.faults.size(); ++i) {
    const AdoptedFault& adopted = story_.faults[i];
    const FaultPrior prior =
        adopted.is_rough ? FaultPrior{.spread_m = story_.survey_m * Eigen::Matrix3d::Identity()}
                         : Odds(adopted.fault, *evidence_, story_).prior(adopted.size);
    const int size = adopted.fault.dimensions();
    const Eigen::Vector3d off_m = adopted.value_m - prior.mean_m;
    log_density +=
        prior.log_chance + (adopted.prior().allows(adopted.value_m) ? 0 : kLogImpossible);
    if (size == 1) {
      hold(fault_columns_[i], off_m.x(), square(prior.spread_m(0, 0)));
    } else if (size == 3) {
      const Eigen::Matrix3d information = (prior.spread_m * prior.spread_m.transpose()).inverse();
      normal.block<3, 3>(fault_columns_[i], fault_columns_[i]) += information;
      gradient.segment<3>(fault_columns_[i]) -= information * off_m;
      log_density += 0.5 * (quick_log(information.determinant()) - off_m.dot(information * off_m));
    }
  }
  return log_density;
}

double Adjustment::take(const Eigen::VectorXd& step) {
  if (!step.allFinite()) {
    return 0;
  }
  double moved_m = 0;
  for (int i = 0; i < std::ssize(stations_); ++i) {
    StationStory& own = story_.stations[evidence_->stations[i].id];
    own.bias_m += step[i];
    if (const std::optional<int> column = drift_columns_[i]) {
      own.drift_m_per_s += step[*column];
    }
    moved_m = std::max(moved_m, std::abs(step[i]));
  }
  for (int i = 0; i < std::ssize(beacons_); ++i) {
    beacons_[i].bias_m += step[std::ssize(stations_) + i];
  }
  const Weather weather_step_m = step.segment<Story::kWeatherTerms>(weather_column());
  story_.weather_m += weather_step_m;
  story_.air += step.segment<2>(air_column());
  moved_m = std::max(moved_m, weather_step_m.norm() / 10);
  for (std::size_t i = 0; i < story_.faults.size(); ++i) {
    const int size = story_.faults[i].fault.dimensions();
    story_.faults[i].value_m.head(size) += step.segment(fault_columns_[i], size);
    moved_m = std::max(moved_m, step.segment(fault_columns_[i], size).norm() / 2);
  }
  for (Block& block : blocks_) {
    block.take(step);
  }
  lay_out_sites();
  return moved_m;
}

}  // namespace wam::engine
