#include "engine/mode_ac/interrogations/sweeps.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numbers>
#include <random>
#include <set>

#include "engine/mode_ac/initiation/beam_search.h"
#include "engine/mode_ac/interrogations/transponder_delay.h"
#include "engine/mode_ac/test_mode_ac.h"

namespace wam::engine::test_flights {
namespace {

struct Radar {
  Eigen::Vector2d place_km{-30, -70};
  Duration gap = 3ms;
  double stagger = 0;  // As a share of the gap.
  double turn_s = 4.5;
};

// 150 aircraft stand in 30 by 8 km, and every fifth is known. A station hears two replies in three.
class Crowd : public testing::Test {
 protected:
  struct Reply {
    std::size_t aircraft = 0;
    NetworkTime sent;
  };

  static constexpr Duration kLength = 1100ms;

  Crowd() {
    for (int i = 0; i < 150; ++i) {
      const Eigen::Vector3d start{uniform(-15, 15), uniform(2, 10), 304.8 * (4 + i % 7)};
      aircraft_.push_back(straight(start, Eigen::Vector3d::Zero()));
    }
    delays_m_.resize(aircraft_.size());
    sky_.link = [this](StationId, WallTime) {
      return uniform(0, 3) < 2 ? std::optional<Duration>(30ms) : std::nullopt;
    };
  }

  double uniform(double least, double most) {
    return std::uniform_real_distribution(least, most)(random_);
  }
  static bool is_known(std::size_t aircraft) { return aircraft % 5 == 0; }
  [[nodiscard]] Ecef place_of(std::size_t aircraft) const {
    return aircraft_[aircraft].flight.at(kStart);
  }

  // Its beam is 1.6 degrees wide, and crosses the middle of the crowd after 600 ms.
  void sweep(const Radar& radar) {
    const Ecef antenna = to_ecef(test_sky::place(radar.place_km.x(), radar.place_km.y(), 300));
    const Eigen::Vector2d middle = Eigen::Vector2d{0, 6} - radar.place_km;
    bool altitude = false;
    for (WallTime asked = kStart; asked < kStart + kLength; altitude = !altitude) {
      const double turned =
          2 * std::numbers::pi * (to_seconds(asked - kStart) - 0.6) / radar.turn_s;
      for (std::size_t i = 0; i < aircraft_.size(); ++i) {
        const Eigen::Vector2d way = aircraft_[i].flight.path(0).head<2>() - radar.place_km;
        const double bearing =
            std::atan2(middle.x() * way.y() - middle.y() * way.x(), middle.dot(way));
        if (std::abs(bearing - turned) < 0.014) {
          const WallTime sent = asked + light_time(kSlowness * (place_of(i) - antenna).norm() +
                                                   delays_m_[i] + uniform(-25, 25));
          sky_.send(mode_ac_frame(aircraft_[i].code(altitude, sent)), place_of(i), sent);
          replies_.push_back({i, {sent.ns}});
        }
      }
      asked = asked + std::chrono::duration_cast<Duration>(radar.gap *
                                                           (1 + radar.stagger * uniform(-1, 1)));
    }
  }

  // The known aircraft's replies are told as they come.
  void listen(const std::function<void(const Context&)>& at_end = [](const Context&) {}) {
    const std::vector<StationIndex> stations{0, 1, 2, 3, 4, 5, 6, 7};
    sky_.each_tick(kLength, [&](const Context& context, std::span<const Reception> receptions) {
      std::vector<Leftover> leftovers;
      for (const Reception& one : receptions) {
        leftovers.push_back({{one.arrival.ns},
                             *context.sites().index_of(one.station),
                             400,
                             0,
                             mode_ac_code(one.frame)});
      }
      // A crowd has been heard for some time, in replies that are now too old to matter.
      for (int i = 0; context.tick().number == 2 && i < 8 * 500; ++i) {
        leftovers.push_back({context.now() - 7s + i * 1ms, static_cast<StationIndex>(i % 8), 400});
      }
      pool_.begin_tick(
          stations, [](StationIndex /*station*/) { return true; }, context);
      ASSERT_EQ(pool_.add(leftovers, {}, context), 0U);
      const NetworkTime to = context.now() - 35ms;
      sweeps_.follow(to - kTickLength, to, stations, pool_, context);
      for (const auto& [aircraft, sent] : replies_) {
        if (is_known(aircraft) && sent >= to - kTickLength && sent < to) {
          sweeps_.on_reply({TargetKind::kModeAc, static_cast<std::uint32_t>(aircraft)},
                           place_of(aircraft), 10, sent);
        }
      }
      if (reloading_) {
        sweeps_ = serial::decode<Sweeps>(serial::encode(sweeps_)).value();
      }
      if (context.tick().time + kTickLength >= kStart + kLength) {
        at_end(context);
      }
    });
  }

  // Of the unknown aircraft's replies, the share whose time is foretold to `within_m`.
  [[nodiscard]] double share_foretold(double within_m) const {
    double all = 0;
    double foretold = 0;
    for (const auto& [aircraft, sent] : replies_) {
      if (!is_known(aircraft)) {
        const Interrogation* found = sweeps_.behind(sent, place_of(aircraft));
        all += 1;
        foretold += static_cast<double>(
            found != nullptr && found->beam.may_light(place_of(aircraft)) &&
            std::abs(light_m(sent - found->answered_at(place_of(aircraft)))) < within_m);
      }
    }
    return foretold / all;
  }

  std::mt19937_64 random_{11};
  std::vector<OldAircraft> aircraft_;
  std::vector<double> delays_m_;
  std::vector<Reply> replies_;
  Sky sky_;
  Pool pool_;
  Sweeps sweeps_;
  bool reloading_ = false;
};

TEST_F(Crowd, AFewKnownAircraftTellWhenAllOthersAnswer) {
  sweep({});
  listen();
  EXPECT_GT(share_foretold(75), 0.9);
}

TEST_F(Crowd, PulsesAreFollowedThroughARandomStagger) {
  sweep({.stagger = 0.15});
  listen();
  EXPECT_GT(share_foretold(75), 0.8);
}

TEST_F(Crowd, TwoBeamsAtOnceAreKeptApart) {
  sweep({});
  sweep({.place_km = {20, 75}, .gap = 4100us, .turn_s = -5});
  listen();
  EXPECT_GT(share_foretold(75), 0.75);
}

TEST_F(Crowd, UnequalTranspondersWidenTheStatedError) {
  std::ranges::generate(delays_m_, [this] { return uniform(-150, 150); });
  sweep({});
  listen();
  EXPECT_GT(share_foretold(260), 0.8);
  const Reply& middle = replies_[replies_.size() / 2];
  const Interrogation* found = sweeps_.behind(middle.sent, place_of(middle.aircraft));
  ASSERT_NE(found, nullptr);
  EXPECT_THAT(std::sqrt(found->delay_variance_m2), testing::DoubleNear(87, 45));
}

TEST_F(Crowd, RepliesAtRandomTimesDateNothing) {
  for (int i = 0; i < 1000; ++i) {
    const std::size_t aircraft = random_() % aircraft_.size();
    const WallTime sent = kStart + Duration{random_() % kLength.count()};
    sky_.send(mode_ac_frame(07000), place_of(aircraft), sent);
    replies_.push_back({aircraft, {sent.ns}});
  }
  listen();
  for (const auto& [aircraft, sent] : replies_) {
    ASSERT_EQ(sweeps_.behind(sent, place_of(aircraft)), nullptr);
  }
}

TEST_F(Crowd, SavingAndLoadingChangesNothing) {
  sweep({.stagger = 0.1});
  listen();
  const auto straight_through = serial::encode(std::exchange(sweeps_, {}));
  pool_ = {};
  reloading_ = true;
  listen();
  EXPECT_EQ(serial::encode(sweeps_), straight_through);
  EXPECT_GT(share_foretold(75), 0.5);
}

TEST_F(Crowd, OnePassIsEnoughToPlaceUnknownAircraft) {
  sweep({});
  std::set<std::size_t> found;
  int wrong = 0;
  const auto note = [&](const BeamSeed& seed) {
    const auto near = std::ranges::find_if(aircraft_, [&](const OldAircraft& one) {
      return (one.flight.at(kStart) - seed.position).norm() < 100;
    });
    wrong += near == aircraft_.end() ? 1 : 0;
    found.insert(near - aircraft_.begin());
  };
  listen([&](const Context& context) {
    for (const Sweep& one : sweeps_.all()) {
      for (std::size_t first = 0; first + 5 <= one.pulses.size(); first += 3) {
        const auto pulses = std::span(one.pulses).subspan(first, 5);
        if (std::ranges::all_of(
                pulses, [](const Pulse& pulse) { return pulse.interrogation.has_value(); })) {
          SearchCost cost;
          std::ranges::for_each(search_beam(pulses, one.stations, {}, pool_, context, cost), note);
        }
      }
    }
  });
  EXPECT_GT(found.size(), 130U);
  EXPECT_LT(wrong, 10);
}

TEST(TransponderDelay, IsLearnedOnlyWhereTranspondersDiffer) {
  Interrogation usual{.delay_variance_m2 = 80 * 80};
  const Ecef place{50'000, 0, 0};
  TransponderDelay delay;
  for (int pass = 1; pass <= 4; ++pass) {
    usual.sent = NetworkTime{} + pass * 1s;
    delay.learn(usual, place, usual.answered_at(place) + 400ns);
  }
  EXPECT_NEAR(light_m(delay.own(usual).sent - usual.sent), 120, 10);
  EXPECT_LT(delay.own(usual).delay_variance_m2, 20 * 20);

  usual.delay_variance_m2 = 0;
  EXPECT_EQ(delay.own(usual).sent, usual.sent);
}

}  // namespace
}  // namespace wam::engine::test_flights
