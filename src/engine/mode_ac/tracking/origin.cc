#include "engine/mode_ac/tracking/origin.h"

#include <algorithm>
#include <bit>

#include "engine/mode_ac/grouping/burst.h"
#include "engine/mode_ac/tracking/likeness.h"
#include "engine/mode_ac/tracking/rumours.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// A wrong height or a foreign reception moves a fix by no more than this and still passes.
constexpr double kFarthestCopyM = 1200;
// Two replies' pulses fall together at many stations only if both senders are this near the fix.
constexpr double kAbreastM = 700;
// An aircraft that is placed no better than this fits almost any arrival times.
constexpr double kSharpSigmaM = 60;
// Two tracks of one aircraft are within this, besides the errors that they admit to.
constexpr double kSamePlaceM = 40;
constexpr double kSamePlaceSigmas = 3;

// Noise passes this, in squared standard deviations, once in 40 times.
constexpr double kSameSendTime2 = 5;
constexpr double kScatterM = 5;
constexpr double kHeightSigmaM = 30;
// Three receptions imply one send time by chance for one neighbour in ten.
constexpr int kFewestShared = 4;
// A fix can move so as to fit this many foreign receptions.
constexpr int kAbsorbed = 2;

// By how much a jet's velocity changes in a turn of 40 degrees.
constexpr double kSharpestTurnMPerS = 150;

// A Mode S aircraft that has missed even an en-route report has most likely landed or left.
constexpr Duration kGone = 7s;

// Away from garbling, a Mode S aircraft that is heard at all is placed within this.
constexpr Duration kYoung = 12s;

// A new track's older plots may be any aircraft's that lay on its line.
constexpr Duration kOwnPast = 3s;

// Away from garbling, a track does not pass to a neighbour this soon.
constexpr Duration kSquawkVouches = 1500ms;

using Hearings = std::uint32_t;  // A bit for each of a plot's.

// The most hearings that imply one send time at `place`.
Hearings hearings_from(const TrackEstimate& place, const Plot& plot, Hearings used,
                       const Context& context) {
  struct Implied {
    double sent_m = 0;
    double variance_m2 = 0;
    Eigen::Vector3d direction;
  };
  const Vertical vertical = vertical_at(place.position_ecef_m);
  const double slowness = slowness_from(vertical.height_m, context.air());
  boost::container::static_vector<Implied, kMostHearings> all;
  for (const Hearing& hearing : plot.hearings) {
    const Eigen::Vector3d path_m =
        place.position_ecef_m - context.sites()[hearing.station].position_ecef_m;
    const double range_m = path_m.norm() + 1e-3;
    all.push_back({hearing.after_ns * kLightMetresPerNs - range_m * slowness,
                   hearing.variance_ns2 * square(kLightMetresPerNs), path_m * (1 / range_m)});
  }
  const double place_m2 = 0.5 * place.covariance_m2.trace() + square(kScatterM);
  Hearings most = 0;
  for (const Implied& one : all) {
    Hearings agreeing = 0;
    for (std::size_t i = 0; i < all.size(); ++i) {
      const Eigen::Vector3d apart = one.direction - all[i].direction;
      const double variance_m2 = one.variance_m2 + all[i].variance_m2 +
                                 place_m2 * apart.squaredNorm() +
                                 square(kHeightSigmaM * apart.dot(vertical.up));
      const bool agrees = square(one.sent_m - all[i].sent_m) < kSameSendTime2 * variance_m2;
      agreeing |= static_cast<Hearings>(agrees) << i;
    }
    most = std::popcount(agreeing & used) > std::popcount(most) ? agreeing & used : most;
  }
  return most;
}

// By the fix or by the track, whichever is surer. Four stations may give a fix that is far from
// both.
TrackEstimate place_of(const Plot& plot, const Fix& fix, const ModeAcTrack& track) {
  const TrackEstimate expected = track.filter().predict(plot.time);
  return expected.covariance_m2.trace() < fix.covariance_m2.trace()
             ? expected
             : TrackEstimate{fix.position_ecef_m, fix.covariance_m2};
}

// Compares one plot with each aircraft that is near.
class Inquiry {
 public:
  Inquiry(const Plot& plot, const Fix& fix, const ModeAcTrack& track, const Context& context)
      : plot_(plot),
        fix_(fix),
        track_(track),
        context_(context),
        place_(place_of(plot, fix, track)) {}

  [[nodiscard]] const Ecef& position() const { return place_.position_ecef_m; }

  [[nodiscard]] Provenance result() const {
    return {origin_, suspects_ == 1 ? suspect_ : std::nullopt};
  }

  // `senior` says that, should the two be one aircraft, `other` is to keep it.
  void compare(const Likeness& other, bool senior) {
    const bool coincides = is_at(other);
    if (!coincides && distance_m2(other) > square(kFarthestCopyM)) {
      return;
    }
    find(Origin::kOwn);
    if (!may_have_sent(other)) {
      // A track amid garbling finds the codes that it looks for, so they prove less than its place.
      if (track_.amid_garbling() && coincides && !velocities_differ(own(), other)) {
        find(Origin::kUnclear);
      }
      return;
    }
    if (0.5 * other.place.covariance_m2.trace() < square(kSharpSigmaM)) {
      compare_times(other, senior, coincides);
    }
    garblers_ += static_cast<int>(may_have_garbled(other));
    if ((coincides && may_be(other)) || may_be_in_step(other) || garblers_ > 1) {
      find(Origin::kUnclear);
    }
  }

  // A Mode S aircraft that has not been sighted since the track began may have turned into it.
  void compare_unseen(const Likeness& other) {
    const double reach_m = kSamePlaceM + kSharpestTurnMPerS * to_seconds(other.age);
    if (other.age < kGone && distance_m2(other) < square(reach_m) && !squawks_differ(other) &&
        !levels_differ(own(), other)) {
      find(Origin::kUnclear);
    }
  }

  // The feed has shown the aircraft at this place under another id since.
  void compare_successor(const Likeness& other) {
    if (is_at(other) && may_be(other)) {
      find(Origin::kShared);
    }
  }

  void suspect(const Likeness& other, const Sighting& sighting) {
    // A sighting from a few pairs of stations can be much farther off than it admits.
    if (other.squawk && is_discrete(*other.squawk) &&
        (plot_.code == other.squawk || has_lately_sent(*other.squawk))) {
      find(Origin::kShared);
    }
    if (is_at(other) && may_be(other) && !squawks_differ(other)) {
      const bool sharp = 0.5 * other.place.covariance_m2.trace() < square(kSharpSigmaM);
      ++suspects_;
      suspect_ = {sighting.target,
                  sighting.confirmed && sharp && own().squawk && own().squawk == other.squawk};
    }
  }

  // A Mode S aircraft that comes into sight where the track is, under its squawk, was there all
  // along.
  void compare_newcomer(const Likeness& other) {
    if (is_at(other) && other.age < kGone && !squawks_differ(other) && may_be(other)) {
      find(Origin::kBorrowed);
    }
  }

 private:
  void find(Origin origin) { origin_ = std::max(origin_, origin); }

  [[nodiscard]] double distance_m2(const Likeness& other) const {
    return level_distance_m2(position(), other.place.position_ecef_m);
  }

  [[nodiscard]] bool is_at(const Likeness& other) const {
    const double variance_m2 = 0.5 * (other.place.covariance_m2 + place_.covariance_m2).trace();
    return distance_m2(other) <
           square(kSamePlaceM + other.tail_m + kSamePlaceSigmas * std::sqrt(variance_m2));
  }

  const Likeness& own() {
    if (!own_) {
      own_.emplace(track_, plot_.time);
    }
    return *own_;
  }

  [[nodiscard]] bool has_lately_sent(Code code) const {
    const WallTime heard = track_.codes().last_heard(code);
    return plot_.time - heard < kGone && !track_.codes().is_passing(code, plot_);
  }

  // A track that has yet to prove itself may have a garbled altitude for its squawk.
  bool squawks_differ(const Likeness& other) {
    const std::optional<Code>& squawk = own().squawk;
    return squawk && other.squawk && !has_lately_sent(*other.squawk) && squawk != other.squawk &&
           (!other.may_garble_to(*squawk) ||
            (track_.standing().distinct() && !holds(*squawk, *other.squawk)));
  }

  // An aircraft may change its squawk, but then sends the old one no more.
  [[nodiscard]] bool may_have_changed_to(const Likeness& other, Code code) const {
    const WallTime first = track_.codes().first_heard(code);
    const bool from_a_line = !track_.standing().distinct() && !track_.amid_garbling();
    const WallTime sure_from = from_a_line ? std::max(first, plot_.time - kOwnPast) : first;
    return other.age < kGone && (first.ns == 0 || other.squawk_heard < sure_from + 1s);
  }

  // Its own must be fresh, or the track may have passed to the other aircraft since.
  bool two_squawks(const Likeness& other) {
    const bool fresh =
        (plot_.code == own().squawk && !plot_.garbled) ||
        plot_.time - own().squawk_heard < (track_.amid_garbling() ? kBeamPass : kSquawkVouches);
    return fresh && squawks_differ(other) && !may_have_changed_to(other, *own().squawk);
  }

  // A track's only code may be that, although it reads as an altitude that the timing allows.
  bool may_be_its_new_squawk(const Likeness& other, Code code) {
    return !own().squawk && other.squawk &&
           (code == other.squawk || may_have_changed_to(other, code));
  }

  // Or it may be its altitude, if the one that it is known by has gained pulses.
  bool may_be_its_true_altitude(const Likeness& other, Code code) {
    return !own().squawk && other.altitude_ft &&
           holds(gillham_code(*other.altitude_ft).value_or(0), code);
  }

  bool may_have_sent(const Likeness& other) {
    if (plot_.garbled || !other.squawk || other.may_garble_to(plot_.code)) {
      return true;
    }
    if (!plot_.may_be_altitude) {
      return may_have_changed_to(other, plot_.code);
    }
    return !other.altitude_ft ||
           climb_cost(plot_, *other.altitude_ft, other.age) < kOtherCodeCost ||
           may_be_its_new_squawk(other, plot_.code) || may_be_its_true_altitude(other, plot_.code);
  }

  // As a whole, the track may be of that aircraft.
  bool may_be(const Likeness& other) {
    return !two_squawks(other) && !velocities_differ(own(), other) &&
           (!levels_differ(own(), other) || may_be_other_half(other) ||
            may_be_its_new_squawk(other, gillham_code(*own().altitude_ft).value_or(0)) ||
            may_be_its_true_altitude(other, gillham_code(*own().altitude_ft).value_or(0)));
  }

  // A squawk may read as an altitude near the true one. Each code then gets a track with no squawk,
  // and only the timing shows that they are much nearer in height than their codes say.
  bool may_be_other_half(const Likeness& other) {
    const double timed_m = own().place.position_ecef_m.norm() - other.place.position_ecef_m.norm();
    return !own().squawk && !other.squawk && own().altitude_ft && other.altitude_ft &&
           2 * std::abs(timed_m) <
               kMetresPerFoot * std::abs(*own().altitude_ft - *other.altitude_ft);
  }

  // Groups that are mixed from aircraft in step recur far from all of them, but have no altitude.
  bool may_be_in_step(const Likeness& other) {
    return plot_.in_crowd() && !own().altitude_ft && plot_.code == other.squawk;
  }

  // Two aircraft abreast add the same pulses at many stations, and the group solves between them.
  [[nodiscard]] bool may_have_garbled(const Likeness& other) const {
    return plot_.code != other.squawk && other.may_garble_to(plot_.code) && !plot_.garbled &&
           !plot_.may_be_altitude && distance_m2(other) < square(kAbreastM);
  }

  void compare_times(const Likeness& other, bool senior, bool coincides) {
    const Hearings shared = hearings_from(other.place, plot_, fix_.used, context_);
    const int count = std::popcount(shared);
    if (count < kFewestShared - 1 || two_squawks(other)) {
      return;
    }
    shared_ |= shared;
    const int used = std::popcount(fix_.used);
    const int left = used - std::popcount(shared_);
    const bool whole = count >= std::max(kFewestShared, used - 1);
    if (whole && senior && (coincides || !track_.standing().distinct()) && may_be_copy_of(other)) {
      find(Origin::kBorrowed);
    } else if (whole && (coincides || (other.altitude_ft && !own().altitude_ft))) {
      // With no altitude, a track may be solving that aircraft's replies at the wrong height.
      find(Origin::kShared);
    } else if (used - left >= kFewestShared && left <= 1) {
      find(Origin::kMixed);
    } else if (left <= kAbsorbed) {
      find(Origin::kUnclear);
    }
  }

  bool may_be_copy_of(const Likeness& other) {
    const bool was_shown_other = track_.standing().distinct() && squawks_differ(other) &&
                                 !may_have_changed_to(other, *own().squawk);
    const auto is_garbled = [&](ExpectedCode sent) { return other.may_garble_to(sent.code); };
    return !was_shown_other && (may_be(other) || std::ranges::all_of(own().codes, is_garbled));
  }

  const Plot& plot_;
  const Fix& fix_;
  const ModeAcTrack& track_;
  const Context& context_;
  TrackEstimate place_;
  std::optional<Likeness> own_;
  int suspects_ = 0;
  int garblers_ = 0;
  std::optional<Suspect> suspect_;
  Hearings shared_ = 0;  // With any of them.
  Origin origin_ = Origin::kUnrivalled;
};

// One that has shown itself distinct outranks one that has not, and then the older the newer.
bool outranks(const ModeAcTrack& other, const ModeAcTrack& track) {
  const auto rank = [](const ModeAcTrack& each) {
    return std::tuple(!each.standing().distinct(), each.id() == 0, each.id());
  };
  return rank(other) < rank(track);
}

}  // namespace

Provenance origin_of(const Plot& plot, const Fix& fix, const ModeAcTrack& track, Sky& sky,
                     const Context& context) {
  Inquiry inquiry(plot, fix, track, context);
  const Eigen::Vector3f ground_m = ground_below(inquiry.position());
  sky.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour) {
    const Likeness other(neighbour, plot.time);
    inquiry.compare(other, true);
    inquiry.suspect(other, neighbour.last);
    if (plot.time - neighbour.first_sighted < kGone && neighbour.first_sighted > track.began()) {
      inquiry.compare_newcomer(other);
    }
    if (neighbour.last.time < track.began()) {
      inquiry.compare_unseen(other);
    }
  });
  sky.tracks_near(ground_m, [&](const ModeAcTrack& other) {
    // One that is long lost is no rival: the track has taken its place, if it is its aircraft.
    const bool successor = track.overtaken_by(other, plot.time);
    const bool senior =
        successor || (outranks(other, track) && !other.overtaken_by(track, plot.time));
    if (other.id() != track.id() && (senior || other.standing().distinct()) &&
        plot.time - other.time() < kGone) {
      const Likeness likeness(other, plot.time);
      inquiry.compare(likeness, senior);
      if (successor) {
        inquiry.compare_successor(likeness);
      }
    }
  });
  Provenance provenance = inquiry.result();
  if ((track.amid_garbling() || plot.time - track.began() < kYoung) &&
      is_rumoured(track, sky.rumours())) {
    provenance.origin = std::max(provenance.origin, Origin::kShared);
  }
  return provenance;
}

}  // namespace wam::engine
