#include "engine/mode_ac/grouping/first_arrivals.h"

#include <algorithm>
#include <cstring>

#include "engine/solving/quad.h"
#include "engine/wide.h"

namespace wam::engine {
namespace {

constexpr double kMiddleHeightM = 5000;
constexpr float kHighestM = 20'000;
constexpr float kToleranceM = 120;

// One number for each first arrival, of as many replies as a Quad holds.
using Column = std::array<Quad, FirstArrivals::kOthers>;
using Triple = std::array<Quad, 3>;

Quad square(Quad values) { return values * values; }

Quad quad_at(const float* first) {
  Quad values;
  std::memcpy(&values, first, sizeof values);
  return values;
}

Quad dot(const Column& a, const Column& b) {
  return ((a[0] * b[0] + a[1] * b[1]) + (a[2] * b[2] + a[3] * b[3])) +
         ((a[4] * b[4] + a[5] * b[5]) + (a[6] * b[6] + a[7] * b[7]));
}

Quad dot(const Triple& a, const Triple& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }

// The least-squares weights of the first three columns for each of the other two, by Gram-Schmidt,
// which uses them up.
std::array<Triple, 2> least_squares(std::array<Column, 5>& columns) {
  std::array<std::array<Quad, 5>, 3> shares;
  for (std::size_t done = 0; done < 3; ++done) {
    const Quad per_square = 1 / dot(columns[done], columns[done]);
    for (std::size_t next = done + 1; next < columns.size(); ++next) {
      const Quad share = shares[done][next] = dot(columns[done], columns[next]) * per_square;
      unrolled<FirstArrivals::kOthers>(
          [&](int i) { columns[next][i] -= share * columns[done][i]; });
    }
  }
  const auto weights_for = [&](std::size_t own) {
    const Quad second = shares[1][own] - shares[1][2] * shares[2][own];
    return Triple{shares[0][own] - shares[0][1] * second - shares[0][2] * shares[2][own], second,
                  shares[2][own]};
  };
  return {weights_for(3), weights_for(4)};
}

// slowness_from(), as a parabola that is right to 5 m in 200 km below 15 km.
Quad slowness_at(const Quad& height_m, Air air) {
  constexpr float kStepM = 7000;
  const auto at = [air](double steps) { return slowness_from(steps * kStepM, air); };
  const Quad steps = height_m * (1 / kStepM) - 1;
  return static_cast<float>(at(1)) +
         steps * (static_cast<float>((at(2) - at(0)) / 2) +
                  steps * static_cast<float>((at(2) + at(0)) / 2 - at(1)));
}

}  // namespace

// The equations are those of BlindSearch::best_of(), solved by least squares.
[[gnu::flatten]] void FirstArrivals::place(std::span<FirstArrivals> some, Air air) {
  const auto at = [some](std::size_t reply) { return &some[std::min(reply, some.size() - 1)]; };
  const auto each = [replies = std::array{at(0), at(1), at(2), at(3)}](const auto& value_of) {
    return Quad{value_of(*replies[0]), value_of(*replies[1]), value_of(*replies[2]),
                value_of(*replies[3])};
  };
  std::array<Triple, 3> axes;  // East, north and up.
  unrolled<3>([&](int i) {
    axes[0][i] = each([i](const FirstArrivals& one) { return one.seed_->east_north(0, i); });
    axes[1][i] = each([i](const FirstArrivals& one) { return one.seed_->east_north(1, i); });
  });
  unrolled<3>([&](int i) {
    axes[2][i] =
        axes[0][(i + 1) % 3] * axes[1][(i + 2) % 3] - axes[0][(i + 2) % 3] * axes[1][(i + 1) % 3];
  });

  const auto slowness = static_cast<float>(slowness_from(kMiddleHeightM, air));
  std::array<Triple, kOthers> stations_m;
  Column later_m;
  std::array<Column, 5> columns;
  auto& [east, north, later, known, up] = columns;
  unrolled<kOthers>([&](int i) {
    const Triple offset_m{each([i](const FirstArrivals& one) { return one.x_m_[i]; }),
                          each([i](const FirstArrivals& one) { return one.y_m_[i]; }),
                          each([i](const FirstArrivals& one) { return one.z_m_[i]; })};
    stations_m[i][0] = east[i] = dot(axes[0], offset_m);
    stations_m[i][1] = north[i] = dot(axes[1], offset_m);
    stations_m[i][2] = up[i] = dot(axes[2], offset_m);
    later_m[i] = each([i](const FirstArrivals& one) { return one.later_m_[i]; });
    later[i] = later_m[i] * (1 / slowness);
    known[i] = 0.5F * (dot(offset_m, offset_m) - square(later[i]));
  });
  const auto [base, fall] = least_squares(columns);

  const Quad per_a = 1 / (1 + square(fall[0]) + square(fall[1]) - square(fall[2]));
  const Quad vertex = (base[0] * fall[0] + base[1] * fall[1] - base[2] * fall[2]) * per_a;
  const Quad beyond_m2 =
      square(vertex) + (square(base[2]) - square(base[0]) - square(base[1])) * per_a;
  const Quad up_m = vertex + roots(beyond_m2 > 0 ? beyond_m2 : 0);
  const Triple local_m{base[0] - fall[0] * up_m, base[1] - fall[1] * up_m, up_m};
  const Quad level_m2 = square(local_m[0]) + square(local_m[1]);
  const Quad height_m =
      each([](const FirstArrivals& one) { return static_cast<float>(one.seed_->height_m); }) +
      up_m + level_m2 * static_cast<float>(0.5 / kMeanEarthRadiusM);
  const Quad sent_m = 0 - roots(dot(local_m, local_m)) * slowness;

  // Each test is passed, not failed, so that what is no number fails.
  auto fits = (square(up_m) < kHighestM * kHighestM) &
              (level_m2 < static_cast<float>(kFarthestHearingM * kFarthestHearingM));
  const Quad own_slowness = slowness_at(height_m, air);
  for (std::size_t i = 0; i < kOthers; ++i) {
    const Triple way_m{stations_m[i][0] - local_m[0], stations_m[i][1] - local_m[1],
                       stations_m[i][2] - up_m};
    const Quad miss_m = later_m[i] - sent_m - own_slowness * roots(dot(way_m, way_m));
    fits &= square(miss_m) < kToleranceM * kToleranceM;
  }
  Triple offset_m;
  unrolled<3>([&](int i) { offset_m[i] = dot(local_m, {axes[0][i], axes[1][i], axes[2][i]}); });
  for (int reply = 0; FirstArrivals & one : some) {
    one.is_placed_ = fits[reply] != 0;
    one.guess_ = {one.seed_->position_ecef_m +
                      Ecef{offset_m[0][reply], offset_m[1][reply], offset_m[2][reply]},
                  height_m[reply], sent_m[reply], kToleranceM};
    ++reply;
  }
}

void FirstArrivals::place_all(std::span<FirstArrivals> all, Air air) {
  for (std::size_t first = 0; first < all.size(); first += kQuadWidth) {
    place(all.subspan(first, std::min(kQuadWidth, all.size() - first)), air);
  }
}

bool FirstArrivals::fit(const Guess& guess, Air air) const {
  const Eigen::Vector3f offset_m = (guess.position - seed_->position_ecef_m).cast<float>();
  const auto slowness = static_cast<float>(slowness_from(guess.height_m, air));
  const auto misses_m2 = [&](std::size_t first) {
    const Triple way_m{quad_at(&x_m_[first]) - offset_m.x(), quad_at(&y_m_[first]) - offset_m.y(),
                       quad_at(&z_m_[first]) - offset_m.z()};
    return square(quad_at(&later_m_[first]) - static_cast<float>(guess.sent_m) -
                  slowness * roots(dot(way_m, way_m)));
  };
  const auto most_m2 = static_cast<float>(guess.tolerance_m * guess.tolerance_m);
  const auto fits = (misses_m2(0) < most_m2) & (misses_m2(kQuadWidth) < most_m2);
  return (fits[0] & fits[1] & fits[2] & fits[3]) != 0;
}

}  // namespace wam::engine
