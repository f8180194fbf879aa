#include "engine/calibration/fit/block.h"

#include <algorithm>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

constexpr double kStudentsDegrees = 5;
// One measurement in 150 is wild.
constexpr double kLogWildShare = -5;
// Keeps the place of a reply finite where its stations stand in a line.
constexpr double kWidestPlaceM = 30e3;
constexpr double kWidestTieM = 300;
// A row that weighs less than this share of its own weight is not tested by the others.
constexpr double kLeastRedundancy = 1e-9;

}  // namespace

// The send time goes by taking each slope less their weighted mean, and the place by the Cholesky
// factor of what is left.
[[gnu::flatten]] void Block::eliminate(std::span<const StoredHearing> hearings) {
  const int rows = timed + 1;
  std::array<double, kMostRows> own;
  double all = 0;
  Eigen::Vector3d mean = Eigen::Vector3d::Zero();
  for (int row = 0; row < timed; ++row) {
    all += own[row] = 1 / variances_m2[row];
    mean += own[row] * sights[row].towards;
  }
  own[timed] = 1 / variances_m2[timed];
  mean *= 1 / all;
  const auto slope = [&](int row) {
    return row < timed ? Eigen::Vector3d(sights[row].towards - mean) : sights[row].towards;
  };
  Eigen::Matrix3d information = Eigen::Matrix3d::Identity() / square(kWidestPlaceM);
  for (int row = 0; row < rows; ++row) {
    const Eigen::Vector3d across = slope(row);
    information.col(0) += own[row] * across.x() * across;
    information.col(1).tail<2>() += own[row] * across.y() * across.tail<2>();
    information(2, 2) += own[row] * square(across.z());
  }
  const Spread spread(information);

  // The weights are the rows' own, less the products of these with themselves.
  std::array<std::array<double, kMostRows + 1>, 4> hidden;
  const double time_sigma = 1 / std::sqrt(all);
  Eigen::Vector3d step = Eigen::Vector3d::Zero();
  for (int row = 0; row < rows; ++row) {
    const Eigen::Vector3d sigmas = spread.in_sigmas(own[row] * slope(row));
    hidden[0][row] = sigmas.x();
    hidden[1][row] = sigmas.y();
    hidden[2][row] = sigmas.z();
    hidden[3][row] = row < timed ? own[row] * time_sigma : 0;
    step += residuals_m[row] * sigmas;
  }
  hidden[0][rows] = hidden[1][rows] = hidden[2][rows] = hidden[3][rows] = 0;
  weights.resize(rows + rows % 2, rows);
  for (int column = 0; column < rows; ++column) {
    double* const to = &weights(0, column);
    const std::array by{-hidden[0][column], -hidden[1][column], -hidden[2][column],
                        -hidden[3][column]};
    for (int row = 0; row < rows; row += 2) {
      put_two(to + row, (by[0] * two_at(&hidden[0][row]) + by[1] * two_at(&hidden[1][row])) +
                            (by[2] * two_at(&hidden[2][row]) + by[3] * two_at(&hidden[3][row])));
    }
    to[column] += own[column];
  }
  step_m = spread.matrix() * step;
  spare = rows - 4;
  double scale = all / square(spread.determinant()) * variances_m2.prod();

  const auto parts = std::ranges::max(hearings, {}, &StoredHearing::part).part;
  for (std::uint8_t part = 1; part <= parts; ++part) {
    Rows tie = Rows::Zero(rows);
    for (int row = 0; row < std::ssize(hearings); ++row) {
      tie[row] = hearings[row].part == part ? 1 : 0;
    }
    const Rows shown = weights.lazyProduct(tie);
    const double weight = tie.dot(shown.head(rows)) + 1 / square(kWidestTieM);
    weights -= (shown / weight).lazyProduct(shown.head(rows).transpose());
    scale *= weight;
    --spare;
  }
  log_scale = -0.5 * quick_log(scale);
  update_pulls();
  trust = std::min(1.0, (kStudentsDegrees + spare) / (kStudentsDegrees + chi_square));
}

void Block::update_pulls() {
  const Eigen::Index rows = residuals_m.size();
  pulls.resize(rows);
  for (Eigen::Index row = 0; row < rows; row += 2) {
    Two sum{};
    for (Eigen::Index column = 0; column < rows; ++column) {
      sum += residuals_m[column] * two_at(&weights(row, column));
    }
    put_two(pulls.data() + row, sum);
  }
  chi_square = std::max(residuals_m.dot(pulls), 0.0);
}

void Block::take(const Eigen::VectorXd& step) {
  const Two air = two_at(&step[weather_column + kWeatherTerms]);
  for (int row = 0; row < timed; ++row) {
    const Two by_air_m = air * per_air_m[row];
    residuals_m[row] -= step[stations[row]] + by_air_m[0] + by_air_m[1];
  }
  if (timed < residuals_m.size()) {
    residuals_m[timed] -= per_weather.dot(step.segment<kWeatherTerms>(weather_column));
  }
  for (const Term& term : terms) {
    residuals_m[term.row] -= term.factor * step[term.column];
  }
  update_pulls();
}

[[gnu::flatten]] void Block::add_to(Eigen::MatrixXd& normal, Eigen::VectorXd& gradient) const {
  const auto add_column = [&](double* to, const double* by_row, double factor) {
    each_unknown([=](int row) { return factor * by_row[row]; },
                 [=](int column, double value) { to[column] += value; });
  };
  add_column(gradient.data(), pulls.data(), trust);
  // The columns of the stations and the other terms are made whole, which leaves one small square.
  for (int row = 0; row < timed; ++row) {
    add_column(&normal(0, stations[row]), &weights(0, row), trust);
  }
  const auto by_air = [&](int column) {
    Two sum{};
    for (int row = 0; row < timed; ++row) {
      sum += weights(row, column) * per_air_m[row];
    }
    return Eigen::Vector2d(trust * sum[0], trust * sum[1]);
  };
  const int air = weather_column + kWeatherTerms;
  for (int row = 0; row < timed; ++row) {
    normal.block<2, 2>(air, air).noalias() +=
        by_air(row) * Eigen::RowVector2d(per_air_m[row][0], per_air_m[row][1]);
  }
  if (timed < weights.cols()) {
    Eigen::Matrix<double, kWeatherTerms + 2, 1> by_altitude;
    by_altitude << trust * weights(timed, timed) * per_weather, by_air(timed);
    normal.block<kWeatherTerms + 2, kWeatherTerms>(weather_column, weather_column).noalias() +=
        by_altitude * per_weather.transpose();
  }
  for (const Term& term : terms) {
    add_column(&normal(0, term.column), &weights(0, term.row), trust * term.factor);
    normal.row(term.column).segment<kWeatherTerms + 2>(weather_column) =
        normal.col(term.column).segment<kWeatherTerms + 2>(weather_column);
  }
}

LeftOut Block::left_out(int row) const {
  const double weight = std::max(weights(row, row), kLeastRedundancy / variances_m2[row]);
  const double variance_m2 = 1 / weight;
  return {pulls[row] * variance_m2, variance_m2};
}

double Block::tame_log_likelihood(int row, double more_m2) const {
  const auto [excess_m, variance_m2] = left_out(row);
  const double widened_m2 = std::max(variance_m2 + more_m2, 1.0);
  const double misfit =
      std::max(chi_square - square(excess_m) / variance_m2, 0.0) + square(excess_m) / widened_m2;
  return log_scale - 0.5 * quick_log(widened_m2 / variance_m2) -
         0.5 * (kStudentsDegrees + spare) * quick_log(1 + misfit / kStudentsDegrees);
}

int Block::worst_row() const {
  int worst = 0;
  (pulls.array().square() / weights.diagonal().array().max(1e-30)).maxCoeff(&worst);
  return worst;
}

double Block::misfit_beside(int row) const {
  const LeftOut worst = left_out(worst_row());
  return spare < 2 || worst_row() == row
             ? chi_square / spare
             : (chi_square - square(worst.excess_m) / worst.variance_m2) / (spare - 1);
}

double Block::log_likelihood(int most_wild) const {
  constexpr double kTameChiSquare = 10;
  const int worst = worst_row();
  const double tame = tame_log_likelihood(worst, 0);
  const auto [excess_m, variance_m2] = left_out(worst);
  if (most_wild == 0 || square(excess_m) < kTameChiSquare * variance_m2) {
    return tame;
  }
  Block rest{
      .residuals_m = residuals_m, .variances_m2 = variances_m2, .weights = weights, .spare = spare};
  const double widened_m2 = variance_m2 + square(excess_m);
  const Rows shared = weights.col(worst) * variance_m2;
  rest.weights -= (shared * (1 / variance_m2 - 1 / widened_m2))
                      .lazyProduct(shared.head(weights.cols()).transpose());
  rest.log_scale = log_scale + kLogWildShare - 0.5 * quick_log(widened_m2 / variance_m2);
  rest.update_pulls();
  return std::max(tame,
                  rest.chi_square < chi_square - 1 ? rest.log_likelihood(most_wild - 1) : tame);
}

// Whatever was wild before may still be, and so may the row itself.
double Block::gain_if_widened(int row, double more_m2, double log_likelihood) const {
  const double least =
      more_m2 > 0 ? -0.5 * quick_log(1 + more_m2 / left_out(row).variance_m2) : kLogWildShare;
  return std::max(tame_log_likelihood(row, more_m2) - log_likelihood, least);
}

double Block::gain_if_moved(int row, double more_m) const {
  const double moved = chi_square + more_m * (2 * pulls[row] + more_m * weights(row, row));
  return -0.5 * (kStudentsDegrees + spare) *
         quick_log((kStudentsDegrees + std::max(moved, 0.0)) / (kStudentsDegrees + chi_square));
}

}  // namespace wam::engine
