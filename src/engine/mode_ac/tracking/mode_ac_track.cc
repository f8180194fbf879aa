#include "engine/mode_ac/tracking/mode_ac_track.h"

#include <algorithm>

#include "engine/estimation/describe.h"
#include "engine/mode_ac/tracking/likeness.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// Three turns of a slow radar.
constexpr Duration kTrackLasts = 37s;

// In a crowd, a reception of a close neighbour may pass every test and move a fix by this much.
constexpr double kLikelyScatterM = 6;
constexpr double kDoubtfulScatterM = 20;

// Errors in a crowd have a longer tail than their ellipse shows.
constexpr double kWorstCrowdSigmaM = 30;
constexpr Duration kCrowdLasts = 10s;

// Between replies that a lane can find, on average and at present. Seven radars pass every 0.7 s.
constexpr double kStarvedGapS = 1.2;
constexpr double kStarvedSilenceS = 3;
constexpr double kOverdueGaps = 3;

constexpr double kFirmPlotOdds = 1e8;
constexpr double kDoubtfulPlotOdds = 1e3;

constexpr std::uint32_t kPlotsBetweenEars = 16;
// Replies with a code that it does not expect, while it lacks one and while an altitude is old.
constexpr double kUnknownCodeShare = 0.5;
constexpr double kNewCodeShare = 0.1;
constexpr double kFreshAltitudeS = 3;

constexpr Duration kPatience = 2s;
constexpr double kFlightBetweenReportsM = 3000;

// A plot that bears a new track out must come so much later than its last.
constexpr Duration kSated = 300ms;

// Of 4,096 squawks, fewer than one in 100 reads as an altitude within two such deviations.
constexpr double kSharpHeightSigmaM = 250;

// A group is made to fit the code's height as well as the map knows it, so a mixed one is wrong by
// about that much.
double mixed_height_sigmas(const Plot& plot) {
  if (!plot.in_crowd()) {
    return 0;
  }
  return plot.firm() ? 1 : 3;
}

}  // namespace

ModeAcTrack::ModeAcTrack(const Plot& plot, const Fix& fix, const Context& context)
    : filter_(plot.time, fix), began_(plot.time) {
  learn(plot, fix, context);
  move_footprint(plot.time);
}

ModeAcTrack::ModeAcTrack(const SalvagedPlot& reply, Belief belief, Ears ears,
                         const Context& context)
    : filter_(reply.plot.time, reply.fix),
      belief_(std::move(belief)),
      ears_(std::move(ears)),
      began_(reply.plot.time),
      garbled_until_(reply.plot.time + kCrowdLasts) {
  weigh(reply.plot, reply.fix, reply.cues, context);
}

ModeAcTrack::ModeAcTrack(const FormerTarget& former)
    : id_(former.id),
      filter_(former.time, {.position_ecef_m = to_ecef(former.position),
                            .covariance_m2 = maths::square(30) * Eigen::Matrix2d::Identity()}),
      began_(former.time) {
  cadence_.reported(former.time);
  if (former.squawk) {
    codes_.on_plot({.time = former.time, .code = *former.squawk}, false);
  }
  if (const auto code =
          former.pressure_alt_ft ? gillham_code(*former.pressure_alt_ft) : std::nullopt) {
    codes_.on_plot({.time = former.time, .code = *code, .may_be_altitude = true}, false);
  }
}

void ModeAcTrack::update(const Plot& plot, const Fix& fix, const Context& context) {
  note_clean(plot.time);
  take(plot, fix, context);
}

void ModeAcTrack::take(const Plot& plot, const Fix& fix, const Context& context) {
  // Groups mixed from aircraft that fly in step recur, but rarely in code and altitude at one
  // place.
  const bool borne_out = !plot.garbled && (!plot.in_crowd() || codes_.sure_altitude_ft(plot.time));
  if (plot.firm() && borne_out && plot.time - probation_from_ > kSated) {
    probation_from_ = {};
  }
  if (amid_garbling()) {
    weigh(plot, fix, cues_of(plot, fix.position_ecef_m, context), context);
    return;
  }
  belief_.reset();
  evidence_.on_reply(plot.time, plot.firm() ? kFirmPlotOdds : kDoubtfulPlotOdds,
                     plot.hearings.size());
  if (plot.in_crowd() || standing_.contested()) {
    // A miss is then more likely a wrong reception than a manoeuvre.
    Fix widened = fix;
    widened.covariance_m2.diagonal().array() +=
        maths::square(plot.firm() ? kLikelyScatterM : kDoubtfulScatterM);
    const double miss2 = filter_.distance2(plot.time, widened);
    widened.covariance_m2 *= 1 + miss2 / 2;
    filter_.update(plot.time, widened);
  } else {
    filter_.update(plot.time, fix);
  }
  learn(plot, fix, context);
}

void ModeAcTrack::update(const SalvagedPlot& reply, const Context& context) {
  if (reply.intact > kFewestArrivals) {
    note_clean(reply.plot.time);
  }
  if (amid_garbling()) {
    if (reply.plot.time - probation_from_ > kBeamPass) {
      probation_from_ = {};  // Its evidence decides.
    }
    weigh(reply.plot, reply.fix, reply.cues, context);
  } else {
    take(reply.plot, reply.fix, context);
  }
  if (reply.plot.garbled && codes_.on_garbled_reply(reply.plot.time, reply.common)) {
    heights_.on_altitude(reply.plot.time, *codes_.altitude_ft());
  }
}

void ModeAcTrack::note_garbling(WallTime time, Garbling garbling) {
  if (garbling >= Garbling::kHeavy) {
    garbled_until_ = std::max(garbled_until_, time + kCrowdLasts);
  }
  if (garbling == Garbling::kThick) {
    thick_until_ = garbled_until_;
  }
}

void ModeAcTrack::note_clean(WallTime time) {
  constexpr float kGain = 0.2F;
  const Duration gap = time - std::max(clean_at_, began_);
  if (gap > kBeamPass) {
    clean_gap_s_ += kGain * (static_cast<float>(to_seconds(gap)) - clean_gap_s_);
  }
  clean_at_ = time;
}

bool ModeAcTrack::starved(WallTime now) const {
  return time() < thick_until_ &&
         (clean_gap_s_ > kStarvedGapS ||
          to_seconds(now - std::max(clean_at_, began_)) > kStarvedSilenceS);
}

bool ModeAcTrack::overdue(WallTime now) const {
  return to_seconds(now - time()) > kOverdueGaps * clean_gap_s_;
}

void ModeAcTrack::weigh(const Plot& plot, const Fix& fix, const Cues& cues,
                        const Context& context) {
  if (!belief_) {
    belief_.emplace(filter_, height(time(), context));
  }
  evidence_.on_reply(plot.time, belief_->update(plot.time, cues), plot.hearings.size());
  belief_->copy_to(filter_);
  const WallTime last_altitude = heights_.last_altitude();
  learn(plot, fix, context);
  if (heights_.last_altitude() - last_altitude > kBeamPass) {
    if (const std::optional<Height> known = heights_.hint(plot.time, regional_offset(context))) {
      belief_->on_altitude(*known);
    }
  }
}

CodeHistory::Lesson ModeAcTrack::learn_code(const Plot& plot, const Fix& fix) {
  const bool sharp = fix.timed_height && fix.timed_height->sigma_m < kSharpHeightSigmaM;
  const std::optional<std::int32_t> was_ft = codes_.sure_altitude_ft(plot.time);
  const CodeHistory::Lesson lesson = codes_.on_plot(plot, sharp);
  if (lesson == CodeHistory::Lesson::kNewAltitude &&
      levels_differ(was_ft, codes_.altitude_ft(), plot.time - heights_.last_altitude())) {
    standing_.start_again();
  }
  return lesson;
}

void ModeAcTrack::learn(const Plot& plot, const Fix& fix, const Context& context) {
  using Lesson = CodeHistory::Lesson;

  const Lesson lesson = plot.garbled ? Lesson::kNothing : learn_code(plot, fix);
  well_fed_ = plot.trust == Trust::kCertain && plot.hearings.size() > kFewestArrivals + 1;
  ears_.on_plot(plot, context.sites());
  if (!well_fed_ && filter_.fixes() % kPlotsBetweenEars == 1) {
    ears_.try_others(fix.position_ecef_m, context.sites());
  }
  if (lesson == Lesson::kNewAltitude || lesson == Lesson::kLostAltitude) {
    heights_ = {};
  }
  if (lesson == Lesson::kNewAltitude || lesson == Lesson::kAltitude) {
    const std::int32_t altitude_ft = *codes_.altitude_ft();
    heights_.on_altitude(codes_.last_heard(*gillham_code(altitude_ft)), altitude_ft);
  }
  // A fix solved before the altitude was known may be the mirror image below the stations.
  if (lesson != Lesson::kNewAltitude) {
    heights_.on_fix(plot.time, fix, regional_offset(context), mixed_height_sigmas(plot));
  }
}

void ModeAcTrack::take_place_of(ModeAcTrack& lost) {
  id_ = std::exchange(lost.id_, 0);
  cadence_ = lost.cadence_;
  first_report_ = lost.first_report_;
  lost.drop();
}

bool ModeAcTrack::overtaken_by(const ModeAcTrack& other, WallTime time) const {
  const Airspace airspace = en_route_ ? Airspace::kEnRoute : Airspace::kTerminal;
  return first_report_.ns != 0 && other.first_report_ > cadence_.last_report() &&
         time > cadence_.next_due(airspace) + slot_length(Airspace::kTerminal);
}

bool ModeAcTrack::expired(WallTime now) const {
  return dropped() || std::chrono::abs(now - time()) > kTrackLasts;
}

bool ModeAcTrack::due(WallTime sent, const Context& context) const {
  if (cadence_.due(sent, Airspace::kEnRoute)) {
    return true;
  }
  return cadence_.due(sent, Airspace::kTerminal) &&
         context.sites().near_airport(filter_.position_at(sent), kTerminalMarginM);
}

std::optional<Report> ModeAcTrack::report(const Plot& plot, const Fix& fix,
                                          const Context& context) {
  Report report{.target = {TargetKind::kModeAc, id_},
                .calibration_age_ms = plot.calibration_age_ms};
  const Height offset = regional_offset(context);
  if (!describe_motion(filter_, heights_, offset, report)) {
    return std::nullopt;
  }
  describe_codes(codes_, heights_, offset, report);
  // Plots that do not yet agree on a velocity may be of several neighbours.
  const bool vague = !report.velocity || report.accuracy.major_cm > 100 * kWorstCrowdSigmaM;
  if (vague && amid_garbling()) {
    return std::nullopt;
  }
  report.stations = stations_used(plot, fix, context.sites());
  cadence_.reported(time());
  first_report_ = first_report_.ns == 0 ? time() : first_report_;
  en_route_ = !context.sites().near_airport(filter_.position_at(time()), kFlightBetweenReportsM);
  return report;
}

std::optional<Height> ModeAcTrack::height(WallTime time, const Context& context) const {
  return heights_.guide(time, regional_offset(context));
}

// En route a slot is long, and the lanes are given the first part of it.
WallTime ModeAcTrack::hungry_from() const {
  return en_route_ ? std::max(cadence_.next_due(Airspace::kEnRoute), time() + kPatience)
                   : cadence_.next_due(Airspace::kTerminal);
}

Quest ModeAcTrack::quest(WallTime from, WallTime to, const Context& context) const {
  Quest quest{
      .from = context.to_network(from), .to = context.to_network(to), .codes = codes_.expected()};
  if (!codes_.complete()) {
    quest.other_share = kUnknownCodeShare;
  } else if (to_seconds(to - heights_.last_altitude()) > kFreshAltitudeS) {
    quest.other_share = kNewCodeShare;
  }
  aim(quest, context);
  return quest;
}

void ModeAcTrack::aim(Quest& quest, const Context& context) const {
  const WallTime middle = context.to_utc(quest.middle());
  if (belief_) {
    belief_->aim(quest, middle);
    return;
  }
  const TrackEstimate expected = filter_.predict(middle);
  const Vertical vertical = vertical_at(expected.position_ecef_m);
  const Height known =
      height(middle, context).value_or(Height{vertical.height_m, kLooseHeightSigmaM});
  quest.position = expected.position_ecef_m + (known.value_m - vertical.height_m) * vertical.up;
  quest.velocity_m_per_s = velocity_m_per_s(middle);
  quest.covariance_m2.setZero();
  quest.covariance_m2.topLeftCorner<2, 2>() = expected.covariance_m2;
  quest.covariance_m2(2, 2) = maths::square(known.sigma_m);
}

Height ModeAcTrack::regional_offset(const Context& context) const {
  return context.heights()
      .at(filter_.position_at(time()), codes_.altitude_ft().value_or(0) * kMetresPerFoot)
      .of_one_aircraft();
}

}  // namespace wam::engine
