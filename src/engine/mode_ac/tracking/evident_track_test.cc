#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/mode_ac/test_mode_ac.h"
#include "engine/mode_ac/tracking/contest.h"

namespace wam::engine::test_flights {
namespace {

using testing::Each;
using testing::Ge;
using testing::IsEmpty;
using testing::Lt;
using testing::SizeIs;

// One track is given an aircraft's plots, as if a radar's pulses were dated.
class EvidentTrack : public testing::Test {
 protected:
  static constexpr Duration kLength = 12s;

  void fly() {
    sky_.adjust = [map = calm_weather()](Context::Parts& parts) { parts.heights = map; };
    interrogate(sky_, {&aircraft_, 1}, 100ms, kLength);
    Lane lane(0);
    sky_.each_tick(kLength, [&](const Context& context, std::span<const Reception> receptions) {
      stamps_.prepare(context);
      pool_.begin_tick(
          {}, [](StationIndex /*station*/) { return false; }, context);
      const LaneOutput output = lane.step(context, receptions);
      for (const Plot& plot : output.mode_ac.plots) {
        stamps_.learn(plot, std::nullopt, context);
        follow(plot, context);
      }
    });
    ASSERT_THAT(evident_m_.size() + other_m_.size(), Ge(10));
  }

  void follow(const Plot& plot, const Context& context) {
    const Surroundings surroundings{.stamps = stamps_};
    const Scene scene{context, surroundings, pool_, sweeps_, table_, unassociated_};
    if (!track_) {
      Kinematics motion;
      motion.covariance.diagonal() = Kinematics::Vector{50, 50, 50, 120, 120, 8, 1, 1}.cwiseAbs2();
      track_.emplace(MotionMixture{plot.time, aircraft_.flight.at(plot.time), motion},
                     DetectionRates{}, 0);
    }
    const Detection detection = detection_of(plot, pool_, sweeps_, context);
    Contest contest(detection, scene);
    contest.enter(*track_);
    if (std::optional<Decision> decision = contest.decide()) {
      decision->assignment.on_time = on_time_;
      decision->assignment.has_close_neighbour = has_close_neighbour_;
      track_->update(decision->assignment, scene);
    }
    const bool was_evident = track_->is_evident();
    if (const std::optional<Draft> draft = track_->take_draft()) {
      const double sigma_m = 0.01 * draft->report.accuracy.major_cm;
      (track_->is_evident() ? evident_m_ : other_m_).push_back(sigma_m);
      if (was_evident && !track_->is_evident()) {
        undone_m_.push_back(sigma_m);
      }
    }
  }

  Sky sky_;
  OldAircraft aircraft_ = straight({-10, 4, 3048}, {0.12, 0, 0});
  bool on_time_ = true;
  bool has_close_neighbour_ = false;
  // The errors that its drafts state.
  std::vector<double> evident_m_;
  std::vector<double> other_m_;
  std::vector<double> undone_m_;

 private:
  ModeAcStamps stamps_;
  Pool pool_;
  Sweeps sweeps_;
  TrackTable table_;
  UnassociatedPlots unassociated_;
  std::optional<Track> track_;
};

TEST_F(EvidentTrack, HasRepliesOnTimeAtManyStations) {
  fly();
  EXPECT_GT(evident_m_.size(), other_m_.size());
}

TEST_F(EvidentTrack, IsNoneWhoseRepliesKeepNoRadarsTime) {
  on_time_ = false;
  fly();
  EXPECT_THAT(evident_m_, IsEmpty());
}

TEST_F(EvidentTrack, IsNoneThatSixStationsHear) {
  sky_.link = [](StationId station, WallTime) {
    return station <= 6 ? std::optional<Duration>(30ms) : std::nullopt;
  };
  fly();
  EXPECT_THAT(evident_m_, IsEmpty());
}

TEST_F(EvidentTrack, IsNoneBesideAnotherAircraft) {
  has_close_neighbour_ = true;
  fly();
  EXPECT_THAT(evident_m_, IsEmpty());
}

// Its only code may be a squawk, and the aircraft at another height, and so to one side.
TEST_F(EvidentTrack, IsNoneThatStatesAWideErrorHoweverSharpItsFilter) {
  aircraft_ = straight({0, -65, 610}, {0.12, 0, 0}, gillham_code(2000).value());
  fly();
  EXPECT_THAT(undone_m_, SizeIs(Ge(3)));
  EXPECT_THAT(undone_m_, Each(Ge(20)));
  EXPECT_THAT(evident_m_, Each(Lt(20)));
}

}  // namespace
}  // namespace wam::engine::test_flights
