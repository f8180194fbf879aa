// For tests: random skies of two or three aircraft with the same codes, under one slow radar.
#pragma once

#include <Eigen/Geometry>
#include <numbers>

#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {

class LikeSky {
 public:
  static constexpr int kPasses = 18;

  struct Outcome {
    std::size_t answered = 0;  // Passes, of all aircraft.
    std::size_t reports = 0;
    std::size_t ids = 0;
    std::size_t hopping = 0;  // Ids whose reports are not all nearest to one aircraft.
  };

  enum class Company : std::uint8_t {
    kAny,
    kNone,
    kNewcomers,  // Every wingman is first heard late, and all miss one pass in four.
  };

  explicit LikeSky(std::uint64_t seed, Company company = Company::kAny) : random_(seed) {
    do {
      draw(company == Company::kNewcomers);
    } while (closest_m() < kClosestM);
    aircraft.resize(company == Company::kNone ? 1 : aircraft.size());
    interrogate();
  }

  [[nodiscard]] Published run() { return publish(sky_, kPasses * period); }

  [[nodiscard]] std::size_t nearest_to(const Report& report) const {
    const auto off_m = [&](const OldAircraft& one) { return error_m(report, one.flight); };
    return static_cast<std::size_t>(std::ranges::min_element(aircraft, {}, off_m) -
                                    aircraft.begin());
  }

  [[nodiscard]] Outcome judge(const Published& published) const {
    Outcome outcome{.answered = answered.size(), .reports = published.reports.size()};
    for (const auto& [target, reports] : published.by_target()) {
      const auto differ = [&](const Report& a, const Report& b) {
        return nearest_to(a) != nearest_to(b);
      };
      ++outcome.ids;
      outcome.hopping += std::ranges::adjacent_find(reports, differ) != reports.end() ? 1 : 0;
    }
    return outcome;
  }

  Duration period{};
  double missed_share = 0;
  double turn_m_per_s2 = 0;
  std::vector<OldAircraft> aircraft;
  std::vector<std::pair<WallTime, std::size_t>> answered;  // Each pass, and who answered it.

 private:
  static constexpr double kClosestM = 120;
  static constexpr double kFarthestM = 1500;
  static constexpr double kCircle = 2 * std::numbers::pi;

  double between(double least, double most) {
    return least + (most - least) * std::ldexp(static_cast<double>(random_() >> 11), -53);
  }
  bool one_in(int count) { return between(0, count) < 1; }
  Eigen::Vector2d any_way(double length) {
    return Eigen::Rotation2Dd(between(0, kCircle)) * Eigen::Vector2d(length, 0);
  }

  // Half of the formations turn, at up to 1 g, and half of those wheel as they do. Some drift
  // apart, some miss passes, and a wingman may be heard late or fall silent.
  void draw(bool of_newcomers) {
    period = std::lround(between(4000, 12'000)) * 1ms;
    missed_share = one_in(2) ? 0 : between(0, 0.25);
    missed_share = of_newcomers ? 0.25 : missed_share;
    turn_m_per_s2 = one_in(2) ? 0 : between(-10, 10);
    const double length_s = kPasses * to_seconds(period);
    const Eigen::Vector2d velocity = any_way(between(50, 220));
    const Eigen::Vector2d start = any_way(between(0, 10'000)) - velocity * length_s / 2;
    const double height_m = 30.48 * std::round(between(40, 250));
    const double rate = turn_m_per_s2 / velocity.norm();
    const double turn_from_s = between(0, length_s);
    const double turn_s = between(5, 40);
    const bool wheels = one_in(2);
    aircraft.clear();
    for (int count = one_in(3) ? 3 : 2; std::ssize(aircraft) < count;) {
      const bool leads = aircraft.empty();
      const Eigen::Vector2d offset =
          any_way(leads ? 0 : kClosestM * std::pow(kFarthestM / kClosestM, between(0, 1)));
      const Eigen::Vector2d drift = any_way(leads || !one_in(3) ? 0 : between(0, 8));
      OldAircraft& one = aircraft.emplace_back();
      one.flight.path = [=](double s) {
        const double turning_s = std::clamp(s - turn_from_s, 0.0, turn_s);
        const double half = rate * turning_s / 2;
        const Eigen::Rotation2Dd turned(2 * half);
        const double chord_s = half == 0 ? turning_s : turning_s * std::sin(half) / half;
        const Eigen::Vector2d place = start + velocity * std::min(s, turn_from_s) +
                                      Eigen::Rotation2Dd(half) * velocity * chord_s +
                                      turned * velocity * std::max(0.0, s - turn_from_s - turn_s) +
                                      (wheels ? turned * offset : offset) + drift * s;
        return Eigen::Vector3d{place.x() / 1000, place.y() / 1000, height_m};
      };
      const double from_s = !leads && (of_newcomers || one_in(4)) ? between(0, length_s / 2) : 0;
      const double to_s = one_in(10) ? between(length_s / 2, length_s) : length_s;
      one.answers = [=](WallTime asked) {
        return to_seconds(asked - kStart) >= from_s && to_seconds(asked - kStart) < to_s;
      };
    }
  }

  [[nodiscard]] double closest_m() const {
    double closest = kFarthestM;
    for (WallTime time = kStart; time < kStart + kPasses * period; time = time + 1s) {
      for (std::size_t i = 0; i < aircraft.size(); ++i) {
        for (std::size_t j = 0; j < i; ++j) {
          closest =
              std::min(closest, (aircraft[i].flight.at(time) - aircraft[j].flight.at(time)).norm());
        }
      }
    }
    return closest;
  }

  // The beam turns, so it reaches each aircraft at its own time. Each answers four pulses.
  void interrogate() {
    constexpr Duration kPulseGap = 4ms;

    sky_.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    const Eigen::Vector2d radar_km = any_way(between(35, 80));
    const Ecef radar = to_ecef(test_sky::place(radar_km.x(), radar_km.y(), 30));
    for (int pass = 0; pass < kPasses; ++pass) {
      const double middle_s = (pass + 0.3) * to_seconds(period);
      for (std::size_t i = 0; i < aircraft.size(); ++i) {
        const OldAircraft& one = aircraft[i];
        const Eigen::Vector2d seen = one.flight.path(middle_s).head<2>() - radar_km;
        const double bearing =
            std::atan2(radar_km.x() * seen.y() - radar_km.y() * seen.x(), -radar_km.dot(seen));
        const std::int64_t first = std::lround((middle_s + to_seconds(period) * bearing / kCircle) /
                                               to_seconds(kPulseGap));
        if (between(0, 1) < missed_share || !one.answers(kStart + first * kPulseGap)) {
          continue;
        }
        answered.emplace_back(kStart + first * kPulseGap, i);
        for (std::int64_t pulse = first; pulse < first + 4; ++pulse) {
          const WallTime asked = kStart + pulse * kPulseGap;
          const Ecef position = one.flight.at(asked);
          const Duration way{std::lround((position - radar).norm() / kLightMetresPerNs)};
          sky_.send(mode_ac_frame(one.code(pulse % 2 == 1, asked)), position, asked + way);
        }
      }
    }
  }

  std::mt19937_64 random_;
  Sky sky_;
};

}  // namespace wam::engine::test_flights
