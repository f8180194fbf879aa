#include "engine/mode_ac/grouping/first_arrivals.h"

#include <algorithm>

#include "engine/packs.h"

namespace wam::engine {
namespace {

constexpr double kMiddleHeightM = 5000;
constexpr float kHighestM = 20'000;
constexpr float kToleranceM = 120;

// One number for each first arrival, of as many replies as a pack holds.
using Column = std::array<Floats, FirstArrivals::kOthers>;
using Triple = std::array<Floats, 3>;

Floats dot(const Column& a, const Column& b) {
  return ((a[0] * b[0] + a[1] * b[1]) + (a[2] * b[2] + a[3] * b[3])) +
         ((a[4] * b[4] + a[5] * b[5]) + (a[6] * b[6] + a[7] * b[7]));
}

Floats dot(const Triple& a, const Triple& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }

// The least-squares weights of the first three columns for each of the other two, by Gram-Schmidt,
// which uses them up.
std::array<Triple, 2> least_squares(std::array<Column, 5>& columns) {
  std::array<std::array<Floats, 5>, 3> shares;
  for (std::size_t done = 0; done < 3; ++done) {
    const Floats per_square = 1 / dot(columns[done], columns[done]);
    for (std::size_t next = done + 1; next < columns.size(); ++next) {
      const Floats share = shares[done][next] = dot(columns[done], columns[next]) * per_square;
      unrolled<FirstArrivals::kOthers>(
          [&](int i) { columns[next][i] -= share * columns[done][i]; });
    }
  }
  const auto weights_for = [&](std::size_t own) {
    const Floats second = shares[1][own] - shares[1][2] * shares[2][own];
    return Triple{shares[0][own] - shares[0][1] * second - shares[0][2] * shares[2][own], second,
                  shares[2][own]};
  };
  return {weights_for(3), weights_for(4)};
}

// slowness_from(), as a parabola that is right to 5 m in 200 km below 15 km.
Floats slowness_at(const Floats& height_m, Air air) {
  constexpr float kStepM = 7000;
  const auto at = [air](double steps) { return slowness_from(steps * kStepM, air); };
  const Floats steps = height_m * (1 / kStepM) - 1;
  return static_cast<float>(at(1)) +
         steps * (static_cast<float>((at(2) - at(0)) / 2) +
                  steps * static_cast<float>((at(2) + at(0)) / 2 - at(1)));
}

}  // namespace

// The equations are those of BlindSearch::best_of(), solved by least squares.
void FirstArrivals::place(std::span<FirstArrivals> some, Air air) {
  const auto each = [some](const auto& value_of) {
    return Floats::of(
        [&](std::size_t reply) { return value_of(some[std::min(reply, some.size() - 1)]); });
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

  const Floats per_a = 1 / (1 + square(fall[0]) + square(fall[1]) - square(fall[2]));
  const Floats vertex = (base[0] * fall[0] + base[1] * fall[1] - base[2] * fall[2]) * per_a;
  const Floats beyond_m2 =
      square(vertex) + (square(base[2]) - square(base[0]) - square(base[1])) * per_a;
  const Floats up_m = vertex + sqrt(max(beyond_m2, 0));
  const Triple local_m{base[0] - fall[0] * up_m, base[1] - fall[1] * up_m, up_m};
  const Floats level_m2 = square(local_m[0]) + square(local_m[1]);
  const Floats height_m = each([](const FirstArrivals& one) { return one.seed_->height_m; }) +
                          up_m + level_m2 * static_cast<float>(0.5 / kMeanEarthRadiusM);
  const Floats sent_m = 0 - sqrt(dot(local_m, local_m)) * slowness;

  // Each test is passed, not failed, so that what is no number fails.
  Floats fits = if_less(square(up_m), kHighestM * kHighestM, 1, 0);
  fits = if_less(level_m2, static_cast<float>(kFarthestHearingM * kFarthestHearingM), fits, 0);
  const Floats own_slowness = slowness_at(height_m, air);
  for (std::size_t i = 0; i < kOthers; ++i) {
    const Triple way_m{stations_m[i][0] - local_m[0], stations_m[i][1] - local_m[1],
                       stations_m[i][2] - up_m};
    const Floats miss_m = later_m[i] - sent_m - own_slowness * sqrt(dot(way_m, way_m));
    fits = if_less(square(miss_m), kToleranceM * kToleranceM, fits, 0);
  }
  Triple offset_m;
  unrolled<3>([&](int i) { offset_m[i] = dot(local_m, {axes[0][i], axes[1][i], axes[2][i]}); });
  for (int reply = 0; FirstArrivals & one : some) {
    one.is_placed_ = fits[reply] > 0;
    one.guess_ = {one.seed_->position_ecef_m +
                      Ecef{offset_m[0][reply], offset_m[1][reply], offset_m[2][reply]},
                  height_m[reply], sent_m[reply], kToleranceM};
    ++reply;
  }
}

void FirstArrivals::place_all(std::span<FirstArrivals> all, Air air) {
  for (std::size_t first = 0; first < all.size(); first += Floats::kSize) {
    const std::span some =
        all.subspan(first, std::min<std::size_t>(Floats::kSize, all.size() - first));
    run_widest<kPackBytes>([some, air](auto /*bytes*/) { place(some, air); });
  }
}

bool FirstArrivals::fit(const Guess& guess, Air air) const {
  const Eigen::Vector3f offset_m = (guess.position - seed_->position_ecef_m).cast<float>();
  const Floats range_m = sqrt(square(Floats::at(x_m_.data()) - offset_m.x()) +
                              square(Floats::at(y_m_.data()) - offset_m.y()) +
                              square(Floats::at(z_m_.data()) - offset_m.z()));
  const Floats miss_m = Floats::at(later_m_.data()) - static_cast<float>(guess.sent_m) -
                        static_cast<float>(slowness_from(guess.height_m, air)) * range_m;
  return !any_less(static_cast<float>(guess.tolerance_m * guess.tolerance_m), square(miss_m));
}

}  // namespace wam::engine
