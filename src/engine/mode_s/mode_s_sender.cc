#include "engine/mode_s/mode_s_sender.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>
#include <utility>

#include "engine/mode_s/mode_s_solving.h"
#include "radio/mode_s.h"

namespace wam::engine {
namespace {

// One reply never makes a target, because a bit error can turn its address into another. A fix
// counts 1, or 2 if parity guards its address. The same error rarely repeats, and hardly ever soon.
constexpr int kQuickEvidence = 3;
constexpr Duration kQuickly = 2s;
constexpr int kSlowEvidence = 6;
constexpr int kTwinEvidence = 10;
// Stray fixes part from their aircraft's track too, but only for a moment.
constexpr int kTwinPartings = 3;
// Where garbling leaves few replies solvable, this many others, with no longer gaps, vouch for the
// address. One well tested fix is then enough, or two of any kind.
constexpr std::uint8_t kVouchingReplies = 5;
constexpr Duration kVouchingGap = 3s;
// A track that no reply has fitted for this long gives up its name to one that they do fit.
constexpr Duration kSupplantedAfter = 2s;

// A track that has wanted a fix for this long is not merely unlucky.
constexpr Duration kStarvedAfter = 600ms;
constexpr Duration kFirstReportTakes = 3s;
// A new track is held to a tighter limit for 5 s. One that is this sharp may only need to age.
constexpr double kNearlyReportedM = 60;
constexpr Duration kFirstReportAtTheEdgeTakes = 8s;

constexpr Duration kCandidateLasts = 6s;
constexpr Duration kTrackLasts = 30s;

bool is_guarded(const Frame& frame) { return mode_s_sender(frame).value_or(Sender{}).verified; }

// Solved at the track's height, such a reply would fit by leaving out the stations that tell.
bool is_from_another_level(const ModeSTrack& track, const ModeSGroup& group,
                           const Witnesses& witnesses, const Context& context) {
  if (!track.is_belied_by(group.frame(), context.to_utc(group.heard()))) {
    return false;
  }
  const auto result = solve_alone(context, mode_s_altitude(group.frame()), witnesses);
  const auto* fix = std::get_if<Fix>(&result);
  return fix != nullptr &&
         track.is_from_another_level({group.frame(), witnesses, *fix, witnesses.sent(*fix)});
}

}  // namespace

bool ModeSSender::falls_short() const {
  return std::ranges::any_of(aircraft_, [](const Aircraft& each) {
    const auto is_overdue = [&](Duration first_takes) {
      return each.track.last_fix() - std::max(each.track.next_due(), each.born + first_takes) >
             kStarvedAfter;
    };
    return each.track.confirmed() && is_overdue(kFirstReportTakes) &&
           (is_overdue(kFirstReportAtTheEdgeTakes) ||
            major_sigma_m(each.track.filter().estimate().covariance_m2) > kNearlyReportedM);
  });
}

void ModeSSender::sketch(const Context& context, const ModeSGroup& group) {
  const WallTime heard = context.to_utc(group.heard());
  if (aircraft_.empty() || (aircraft_.size() == 1 && heard - wants_.any_from > kStarvedAfter)) {
    Witnesses witnesses(context);
    RefusalCounts counted_when_solved;
    static_cast<void>(group.call(witnesses, context.clocks(), counted_when_solved));
    const bool address_is_sure = !aircraft_.empty() || !may_have_data_parity(group.frame());
    (sketch_ ? *sketch_ : sketch_.emplace())
        .add(group.frame(), heard, witnesses.timings(), address_is_sure);
  }
}

void ModeSSender::announce_sketch(const Context& context, ModeSOutput& output) {
  if (sketch_ && aircraft_.size() <= 1) {
    const ModeSTrack* track = aircraft_.empty() ? nullptr : &aircraft_.front().track;
    if (const auto sighting = sketch_->sight(context, address_, track)) {
      output.sightings.push_back(*sighting);
    } else if (auto rumour = track == nullptr ? sketch_->rumour(address_) : std::nullopt) {
      output.rumours.push_back(std::move(*rumour));
    }
    if (const auto sign = sketch_->sign_of_life(address_, track)) {
      output.signs_of_life.push_back(*sign);
    }
  }
}

void ModeSSender::renew_squawk(const Frame& frame, WallTime heard) {
  if (aircraft_.size() == 1) {
    aircraft_.front().track.renew(frame, heard);
    plan(planned_for_);
  }
}

bool ModeSSender::take_if_expected(const Frame& frame, WallTime heard) {
  if (heard >= wants_.any_from || aircraft_.size() != 1 ||
      !aircraft_.front().track.take_if_expected(frame, heard, wants_.known)) {
    return false;
  }
  plan(planned_for_);
  return true;
}

std::optional<Refusal> ModeSSender::locate(const Context& context, const ModeSGroup& group,
                                           LaneOutput& output) {
  Witnesses witnesses(context);
  if (const auto reason = group.call(witnesses, context.clocks(), output.refusals)) {
    return reason;
  }

  const WallTime heard = context.to_utc(group.heard());
  const ModeSStack stack = stack_for(group.frame(), heard, witnesses);
  const ModeSTrack* const owner = stack.owner();
  if (owner == nullptr && stack.has_two_levels()) {
    return Refusal::kAmbiguous;
  }

  for (Aircraft& aircraft : aircraft_) {
    // Each fix that confirms a track must stand on its own.
    if (!aircraft.track.confirmed() || (owner != nullptr && owner != &aircraft.track) ||
        is_from_another_level(aircraft.track, group, witnesses, context)) {
      continue;
    }
    auto result = solve_on_track(aircraft.track, group.frame(), heard, witnesses);
    aircraft.track.listen(group.frame(), heard, witnesses, std::get_if<Fix>(&result));
    if (auto* fix = std::get_if<Fix>(&result)) {
      const WallTime sent = witnesses.sent(*fix);
      fix->height_is_own = !aircraft.track.heights().believed(sent).altitude(sent);
      aircraft.track.weigh(witnesses, kind_of(group.frame()), sent, *fix);
      const SolvedReply reply{group.frame(), witnesses, *fix, sent,
                              try_claim(aircraft.track, witnesses, *fix)};
      // One that was not weighed is on the track's course.
      if ((aircraft_.size() == 1 && !fix->risk.value().was_weighed) ||
          nearest(reply, owner) == &aircraft) {
        follow(context, aircraft, reply, output);
        return std::nullopt;
      }
      aircraft.track.note_stray(reply);
    } else if (aircraft_.size() == 1 && std::get<NoFix>(result) == NoFix::kPoorGeometry) {
      return Refusal::kPoorGeometry;
    }
  }
  if (confirmed_count() == 0) {
    listen(context, group.frame(), heard, witnesses);
  }
  return locate_alone(context, group, owner, witnesses, output);
}

// An echo may be why the address has no track.
void ModeSSender::listen(const Context& context, const Frame& frame, WallTime heard,
                         const Witnesses& witnesses) {
  const std::span<const Timing> timings = witnesses.timings();
  EchoWatch watch = std::move(untracked_echoes_).value_or(EchoWatch{});
  std::optional<Height> stated;
  if (const std::optional<PressureAltitude> altitude = mode_s_altitude(frame)) {
    const Timing& nearest = *std::ranges::min_element(timings, {}, &Timing::time_ns);
    stated = stated_height(
        frame, regional_offset(context, nearest.station_ecef_m, altitude->ft * kMetresPerFoot));
  }
  watch.on_reply(heard, timings, stated, witnesses.corrected());
  untracked_echoes_ = watch.has_suspects(heard) ? std::optional(std::move(watch)) : std::nullopt;
}

std::optional<Refusal> ModeSSender::locate_alone(const Context& context, const ModeSGroup& group,
                                                 const ModeSTrack* owner, Witnesses& witnesses,
                                                 LaneOutput& output) {
  const bool trust_altitude =
      aircraft_.size() != 1 || !aircraft_.front().track.heights().disbelieves();
  auto result = solve_alone(context, trust_altitude ? mode_s_altitude(group.frame()) : std::nullopt,
                            witnesses);
  if (const auto* reason = std::get_if<NoFix>(&result)) {
    return refusal_for(*reason);
  }
  Fix& fix = std::get<Fix>(result);
  witnesses.weigh(kind_of(group.frame()), fix);
  const SolvedReply reply{group.frame(), witnesses, fix, witnesses.sent(fix)};
  if (Aircraft* aircraft = nearest(reply, owner)) {
    if (!is_tested(fix) && aircraft->track.belies_height(reply)) {
      return Refusal::kImplausible;
    }
    follow(context, *aircraft, reply, output);
  } else if (may_have_data_parity(group.frame())) {
    return Refusal::kUnconfirmed;
  } else if (aircraft_.size() < kMostAircraft) {
    aircraft_.push_back({ModeSTrack(address_, context, reply), reply.sent});
    weigh(context, aircraft_.back(), reply, output);
  } else {
    return Refusal::kOverflow;
  }
  return std::nullopt;
}

// Whether it is known to be more than a stray piece of another's track.
bool ModeSSender::is_distinct(const Aircraft& aircraft) {
  return aircraft.track.confirmed() ||
         (aircraft.evidence > 0 && std::ranges::max(aircraft.partings) > 0);
}

// Until `newcomer` was known to be distinct, its replies and those of any above or below it went to
// either.
void ModeSSender::start_afresh(Aircraft& newcomer) {
  for (Aircraft& other : aircraft_) {
    if (is_distinct(other) && other.track.is_at_another_level(newcomer.track) &&
        other.track.is_within_reach_of(newcomer.track)) {
      other.track.forget_claims();
      newcomer.track.forget_claims();
    }
  }
}

ModeSStack ModeSSender::stack_for(const Frame& frame, WallTime heard,
                                  const Witnesses& witnesses) const {
  ModeSStack stack(frame, heard);
  if (std::ranges::count_if(aircraft_, is_distinct) > 1) {
    for (const Aircraft& each : aircraft_ | std::views::filter(is_distinct)) {
      stack.try_on(each.track, witnesses);
    }
  }
  return stack;
}

// A confirmed track has the first claim, so that a stray candidate beside it starves.
ModeSSender::Aircraft* ModeSSender::nearest(const SolvedReply& reply, const ModeSTrack* owner) {
  Aircraft* best = nullptr;
  std::pair<bool, double> least;
  for (Aircraft& aircraft : aircraft_) {
    const double miss = aircraft.track.miss(reply);
    const std::pair rank(!aircraft.track.confirmed(), miss);
    if (miss < 1 && (best == nullptr || rank < least) &&
        (owner == nullptr || owner == &aircraft.track) &&
        !aircraft.track.is_from_another_level(reply)) {
      best = &aircraft;
      least = rank;
    }
  }
  return best;
}

void ModeSSender::follow(const Context& context, Aircraft& aircraft, const SolvedReply& reply,
                         LaneOutput& output) {
  if (aircraft.track.is_new(reply)) {
    aircraft.track.follow(context, reply);
    weigh(context, aircraft, reply, output);
  }
}

// How much a fix says for an unconfirmed track.
int ModeSSender::evidence_of(const SolvedReply& reply) const {
  const bool tested = is_tested(reply.fix);
  // Beside a known aircraft, an untested fix is more likely a bad one of it than a second.
  if (may_have_data_parity(reply.frame) || (!tested && confirmed_count() > 0)) {
    return 0;
  }
  if (aircraft_.size() == 1 && sketch_ && sketch_->bears_out(reply.sent, reply.fix)) {
    return kSlowEvidence;
  }
  if (aircraft_.size() == 1 && is_real()) {
    // Bad clocks may be why the others went unsolved, and then one fits by leaving out a sound one.
    return reply.fix.spare - reply.fix.left_out >= 2 ? kQuickEvidence : 2;
  }
  return is_guarded(reply.frame) ? 2 : 1;
}

std::ptrdiff_t ModeSSender::confirmed_count() const {
  return std::ranges::count_if(aircraft_,
                               [](const Aircraft& each) { return each.track.confirmed(); });
}

// An anonymous address is not ICAO's, even if it has the same bits.
bool ModeSSender::shares_address(const ModeSTrack& track) const {
  return std::ranges::any_of(aircraft_, [&](const Aircraft& other) {
    return &other.track != &track && other.track.confirmed() &&
           other.track.claims().has_icao_address() == track.claims().has_icao_address();
  });
}

// Draws the consequences of a fix that `aircraft` has just taken.
void ModeSSender::weigh(const Context& context, Aircraft& aircraft, const SolvedReply& reply,
                        LaneOutput& output) {
  ModeSTrack& track = aircraft.track;
  for (Aircraft& each : aircraft_) {
    if (each.track.confirmed()) {
      continue;
    }
    const bool was_distinct = is_distinct(each);
    if (&each == &aircraft) {
      each.evidence = static_cast<std::uint8_t>(std::min(each.evidence + evidence_of(reply), 255));
    } else if (track.confirmed() && each.track.cannot_have_sent(reply)) {
      std::uint8_t& partings = each.partings.at(track.target().twin);
      partings = static_cast<std::uint8_t>(std::min(partings + 1, kTwinPartings));
    }
    if (!was_distinct && is_distinct(each)) {
      start_afresh(each);
    }
  }
  if (!track.confirmed()) {
    confirm_if_real(aircraft, reply);
  }
  if (reply.fix.left_out > 0) {
    output.refusals[Refusal::kBadResidual] += reply.fix.left_out;
  }
  const bool shared = shares_address(track);
  const bool in_dispute = contested(track, reply.fix);
  if (const auto reason =
          in_dispute ? Refusal::kAmbiguous : track.report(context, reply, shared, output.mode_s)) {
    refuse(*reason, output.refusals);
  } else {
    reason_ = Refusal::kNotHeard;
  }
  if (track.confirmed() || aircraft_.size() == 1) {
    announce(track, confirmed_count() <= 1 && !in_dispute && !track.is_ambiguous(), output.mode_s);
  }
  plan(context.tick().shedding);
}

void ModeSSender::announce(ModeSTrack& track, bool undisputed, ModeSOutput& output) {
  if (std::optional<Sighting> sighting = track.sight()) {
    sighting->confirmed = undisputed && (track.confirmed() || is_real());
    if (sketch_ && aircraft_.size() == 1) {
      sketch_->complete(track, *sighting);
    }
    output.sightings.push_back(*sighting);
  }
}

// Faulty clocks can show one aircraft in two places, according to the stations that hear it.
bool ModeSSender::contested(const ModeSTrack& track, const Fix& fix) const {
  return track.last_fix() >= track.next_due() &&
         std::ranges::any_of(aircraft_, [&](const Aircraft& other) {
           const bool rivals =
               other.track.confirmed() ? !is_tested(fix) : other.evidence >= kQuickEvidence;
           return &other.track != &track && rivals &&
                  track.last_fix() - other.track.last_fix() < kQuickly &&
                  track.resembles(other.track);
         });
}

bool ModeSSender::is_real() const { return unsolved_ == kVouchingReplies; }

// Two that could have shared one aircraft's replies are not parted by altitudes that a faulty
// encoder or a new climb explains. One that has fallen silent can show nothing more.
bool ModeSSender::may_be_one(const Aircraft& candidate, const ModeSTrack& confirmed) {
  const ModeSTrack& track = candidate.track;
  const bool is_silent = track.last_fix() - confirmed.last_fix() > kSupplantedAfter;
  return confirmed.resembles(track) ||
         (confirmed.last_fix() >= candidate.born && confirmed.is_within_reach_of(track) &&
          candidate.partings.at(confirmed.target().twin) < kTwinPartings &&
          !(is_silent && confirmed.is_beyond_climb_of(track)));
}

void ModeSSender::confirm_if_real(Aircraft& candidate, const SolvedReply& reply) {
  const WallTime now = candidate.track.last_fix();
  std::uint32_t taken = 0;
  Aircraft* alike = nullptr;
  Aircraft* any = nullptr;
  for (Aircraft& other : aircraft_) {
    if (other.track.confirmed()) {
      taken |= 1U << other.track.target().twin;
      any = &other;
      alike = may_be_one(candidate, other.track) ? &other : alike;
    }
  }
  const int usual = now - candidate.born < kQuickly || is_real() ? kQuickEvidence : kSlowEvidence;
  if (candidate.evidence < (taken == 0 ? usual : kTwinEvidence)) {
    return;
  }
  // A lone track that fell silent as the candidate appeared may be this aircraft, misplaced.
  const bool lone_and_silent = std::popcount(taken) == 1 &&
                               any->track.last_fix() < candidate.born &&
                               !any->track.is_beyond_climb_of(candidate.track);
  Aircraft* former = lone_and_silent ? any : alike;
  if (former == nullptr) {
    candidate.track.confirm(static_cast<std::uint8_t>(std::countr_one(taken)));
    if (const std::optional<EchoWatch> lost = std::exchange(untracked_echoes_, std::nullopt)) {
      candidate.track.succeed(*lost, reply);
    }
  } else if (now - former->track.last_fix() > kSupplantedAfter) {
    candidate.track.confirm(former->track.target().twin);
    candidate.track.succeed(former->track.echoes(), reply);
    former->track.retire();
    former->evidence = 0;
    former->partings = {};
  }
}

void ModeSSender::refuse(Refusal reason, RefusalCounts& refusals) {
  ++refusals[reason];
  if (reason_ == Refusal::kNotHeard || reason != Refusal::kTooFewStations) {
    reason_ = reason;
  }
}

void ModeSSender::give_up(const Context& context, const ModeSGroup& group, LaneOutput& output) {
  refuse(group.reason(), output.refusals);
  const WallTime heard = context.to_utc(group.heard());
  if (heard > last_unsolved_ + kSameReply && !may_have_data_parity(group.frame())) {
    unsolved_ = std::min<std::uint8_t>(unsolved_ + 1, kVouchingReplies);
    last_unsolved_ = heard;
  }
  if (is_guarded(group.frame())) {
    explain_absence(heard, reason_, output.mode_s);
    if (aircraft_.size() == 1) {
      aircraft_.front().track.note_unsolved(group.frame(), heard);
      plan(planned_for_);
    }
  }
}

void ModeSSender::explain_absence(WallTime heard, Refusal reason, ModeSOutput& output) {
  if (aircraft_.empty() && heard - explained_ >= slot_length(Airspace::kEnRoute)) {
    output.withheld.push_back({{TargetKind::kModeS, address_, 0}, heard, reason});
    explained_ = heard;
  }
}

void ModeSSender::plan(Shedding shedding) {
  planned_for_ = shedding;
  // Where there are several aircraft, only solving tells whose a reply is.
  wants_ = aircraft_.size() == 1 ? aircraft_.front().track.wants(shedding) : ModeSWants{};
  due_from_ = ModeSWants::kNever;
  for (const auto& [track, born, evidence, partings] : aircraft_) {
    // If a fix has not sufficed for the report, the next had better wait for all its stations.
    if (const WallTime due = track.next_due(); track.confirmed() && track.last_fix() < due) {
      due_from_ = std::min(due_from_, due);
    }
  }
}

void ModeSSender::drop_expired(WallTime now) {
  if (sketch_ && sketch_->expired(now)) {
    sketch_.reset();
  }
  if (untracked_echoes_ && !untracked_echoes_->has_suspects(now)) {
    untracked_echoes_.reset();
  }
}

bool ModeSSender::sweep(const Context& context, bool is_beacon, ModeSOutput& output) {
  const std::size_t before = aircraft_.size();
  const WallTime now = context.tick().time;
  Refusal reason = context.tick().shedding == Shedding::kReports ? Refusal::kShed : reason_;
  if (uncalibrated_ && std::chrono::abs(now - *uncalibrated_) > kVouchingGap) {
    uncalibrated_.reset();
  }
  if (uncalibrated_ &&
      (reason == Refusal::kNotHeard || (reason == Refusal::kTooFewStations && unsolved_ == 0))) {
    reason = Refusal::kStaleCalibration;
    explain_absence(*uncalibrated_, reason, output);
  }
  if (std::chrono::abs(now - last_unsolved_) > kVouchingGap + kOldestReport) {
    unsolved_ = 0;
  }
  drop_expired(now);
  for (std::size_t i = 0; i < aircraft_.size();) {
    ModeSTrack& track = aircraft_[i].track;
    if (!is_beacon && std::chrono::abs(now - track.last_fix()) <
                          (track.confirmed() || is_real() ? kTrackLasts : kCandidateLasts)) {
      if (track.confirmed() || aircraft_.size() == 1) {
        track.note_withheld(now, reason, output);
      }
      ++i;
      continue;
    }
    if (track.confirmed() && track.echoes().has_suspects(now)) {
      untracked_echoes_ = track.echoes();
    }
    const Target target = track.target();
    const bool announced = track.announced();
    aircraft_.erase(aircraft_.begin() + static_cast<std::ptrdiff_t>(i));
    if (announced && std::ranges::none_of(aircraft_, [&](const Aircraft& other) {
          return other.track.announced() && other.track.target() == target;
        })) {
      output.ended.push_back(target);
    }
    plan(context.tick().shedding);
  }
  return aircraft_.size() < before;
}

void ModeSSender::write(serial::Writer& writer) const { writer.put(saved(*this)); }

void ModeSSender::read(serial::Reader& reader) {
  auto fields = saved(*this);
  reader.get(fields);
  plan(planned_for_);
}

}  // namespace wam::engine
