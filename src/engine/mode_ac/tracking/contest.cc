#include "engine/mode_ac/tracking/contest.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Unknown aircraft in an empty sky: one in 500 km². Clutter tells of more: each sends so many
// replies a second, and a station hears those over about so large an area.
constexpr double kLeastUnknownPerM2 = 2e-9;
constexpr double kRepliesPerS = 6;
constexpr double kHeardOverM2 = 7e8;

// An unknown aircraft is tried so near the detection.
constexpr double kUnknownSigmaM = 200;
constexpr double kUnknownHeightSigmaM = 1000;

// Within this, a range is linear in the position to a metre or so.
constexpr double kLinearM = 120;
// Three receptions are enough to make a neighbour a rival.
constexpr std::size_t kFewestShared = 3;
constexpr double kLeastOdds = 0.1;

// The table's aircraft can be taken back this far.
constexpr Duration kOldestContest = 3s;
constexpr double kLeastProbability = 0.02;
constexpr double kCompanionM = 400;
// In a crowd's beam, a new track that is placed no better is as any unknown aircraft.
constexpr double kLostM = 300;
// That an aircraft which nobody tracks flies or stands beside a Mode S one. Without this, a sudden
// turn of the Mode S aircraft would explain its replies better (journal/wrong-codes.md).
constexpr double kModeSWingmanChance = 0.01;

bool is_worth_trying(const Manoeuvre& manoeuvre, const Forecast& expected, bool reaches) {
  return manoeuvre.pull_m_per_s > 0
             ? expected.seconds > kShortestPullS
             : reaches && manoeuvre.spread_m2(expected.seconds).x() > expected.level_m2() / 4;
}

}  // namespace

Contest::Contest(const Detection& detection, const Scene& scene)
    : detection_(&detection),
      scene_(&scene),
      cues_(detection.cues_at(detection.position, scene.context)) {
  const Eigen::Vector3f ground_m = ground_below(detection.position);
  const double unknown_per_m2 = kLeastUnknownPerM2 + scene.unassociated.senders_per_m2(ground_m) +
                                detection.clutter.per_s / (kRepliesPerS * kHeardOverM2);
  const Eigen::Vector3d sigmas_m{kUnknownSigmaM, kUnknownSigmaM, kUnknownHeightSigmaM};
  const Agreement anyone =
      best_agreement(cues_.moved_by(Eigen::Vector3d::Zero()), sigmas_m.cwiseAbs2().asDiagonal(),
                     kLeastOdds, kFewestShared);
  if (anyone.members != 0) {
    const CodeReading reading = detection.reading(anyone.members);
    anyone_odds_ = anyone.odds;
    anyone_on_time_ = (anyone.members & Interrogation::kBit) != 0;
    unknown_odds_ = anyone.odds * unknown_per_m2 * 2 * std::numbers::pi * square(kUnknownSigmaM) *
                    code_ratio(reading, unknown_chance(reading));
  }

  const WallTime sent = scene.context.to_utc(detection.sent);
  if (scene.context.tick().time - sent > kOldestContest) {
    return;
  }
  boost::container::small_vector<std::pair<Contender, Forecast>, 8> near;
  scene.table.mode_s_near(ground_m, [&](const ModeSNeighbour& neighbour, std::uint32_t row) {
    const std::optional<std::int32_t>& feet = neighbour.last.pressure_alt_ft;
    near.push_back({{Contender::Kind::kModeS, row}, neighbour.in_steady_flight(sent)});
    bystanders_.push_back({neighbour.target,
                           {near.back().second.position, neighbour.last.squawk,
                            feet ? gillham_code(*feet) : std::nullopt}});
  });
  scene.table.tracks_near(ground_m, [&](const Track& track, std::uint32_t row) {
    const Forecast expected = track.motion().predict(sent);
    if (detection.plot == nullptr && detection.interrogation != nullptr && !track.was_reported() &&
        expected.level_m2() > square(kLostM)) {
      return;
    }
    near.push_back({{Contender::Kind::kTrack, row}, expected});
    if (!track.correlation().mode_s) {
      bystanders_.push_back({track.target(),
                             {near.back().second.position, track.codes().likeliest_squawk(),
                              track.codes().likeliest_altitude()}});
    }
  });
  for (const auto& [contender, expected] : near) {
    enter(contender, expected);
  }
  if (detection.plot != nullptr && best_odds() <= 1 + unknown_odds_) {
    enter_farther({near.data(), near.size()});
  }
}

void Contest::enter(Contender contender, const Forecast& expected) {
  const WallTime sent = scene_->context.to_utc(detection_->sent);
  if (contender.kind == Contender::Kind::kModeS) {
    const ModeSNeighbour& neighbour = scene_->table.mode_s()[contender.row];
    if (enter({contender, neighbour.target}, expected, neighbour, kModeSWingmanChance)) {
      entries_.back().probability = neighbour.probability(sent);
    }
  } else if (const Track& track = scene_->table.tracks()[contender.row];
             enter({contender, track.correlation().mode_s.value_or(track.target())}, expected,
                   track.codes(), track.wingman_chance())) {
    entries_.back().probability = std::max(track.score().probability(sent), kLeastProbability);
  }
}

// A plot that was solved at a wrong height, as when its squawk reads as an altitude, lies
// kilometres to one side of its sender. Its arrival times fit there all the same.
void Contest::enter_farther(std::span<const std::pair<Contender, Forecast>> entered) {
  constexpr float kFarthestM = 5000;

  const WallTime sent = scene_->context.to_utc(detection_->sent);
  const auto may_enter = [&](Contender contender, std::optional<Code> squawk) {
    return holds(detection_->plot->code, squawk.value_or(0)) &&
           std::ranges::none_of(entered, [&](const auto& one) { return one.first == contender; });
  };
  const Eigen::Vector3f ground_m = ground_below(detection_->position);
  const TrackTable& table = scene_->table;
  table.mode_s_within(ground_m, kFarthestM, [&](const ModeSNeighbour& other, std::uint32_t row) {
    if (const Contender one{Contender::Kind::kModeS, row}; may_enter(one, other.last.squawk)) {
      enter(one, other.in_steady_flight(sent));
    }
  });
  table.tracks_within(ground_m, kFarthestM, [&](const Track& other, std::uint32_t row) {
    if (const Contender one{Contender::Kind::kTrack, row};
        other.was_reported() && may_enter(one, other.codes().likeliest_squawk())) {
      enter(one, other.motion().predict(sent));
    }
  });
}

// One close neighbour garbles a reply alike at every station, however quiet the channel is.
CodeReading Contest::read(const Entry& sender) const {
  CodeReading reading = detection_->reading(sender.members);
  const auto is_other = [&](const auto& one) { return one.first != sender.identity; };
  if (reading.variants == 1 && std::ranges::any_of(bystanders_, is_other)) {
    reading.garbling_chance = std::max(reading.garbling_chance, kMostGarbling);
  }
  return reading;
}

// Done only for the winner, which is cheaper and loses nothing (journal/wrong-codes.md).
void Contest::weigh_bystanders(const Entry& sender, Assignment& reply) const {
  // Of replies that may be blends, about so many are.
  constexpr double kBlendOdds = 0.3;

  Bystander own{sender.about};
  boost::container::small_vector<Bystander, 8> kept;
  for (const auto& [identity, bystander] : bystanders_) {
    if (identity == sender.identity) {
      own.squawk = bystander.squawk;
    } else {
      kept.push_back(bystander);
    }
  }
  const std::span others(kept.data(), kept.size());
  const Group heard = detection_->group(sender.members);
  note_overlaps(reply.reading, {heard.data(), heard.size()}, own.position, others,
                scene_->context.sites());
  reply.confusable = confusable_count(own, others);
  if (const double blend = blend_chance(reply.reading, own.position, others); blend > 0) {
    const double loss = 1 + kBlendOdds * blend * maths::exp(reply.gain);
    reply.gain -= maths::log(loss);
    reply.other_odds *= loss;
  }
}

void Contest::enter(const Track& new_track) {
  enter({{Contender::Kind::kNewTrack}, new_track.correlation().mode_s.value_or(new_track.target())},
        new_track.motion().predict(scene_->context.to_utc(detection_->sent)), new_track.codes());
}

template <class Codes>
bool Contest::enter(Entry entry, const Forecast& expected, const Codes& codes,
                    double wingman_chance) {
  entry.expected = expected.position;
  entry.sigma_m = std::sqrt(expected.level_m2());
  entry.apart_m2 = level_distance_m2(expected.position, detection_->position);
  if (entry.apart_m2 > square(kCompanionM) && is_out_of_time(expected)) {
    return false;
  }
  fit(entry, expected);
  if (entry.members != 0) {
    const CodeReading reading = read(entry);
    const WallTime sent = scene_->context.to_utc(detection_->sent);
    const double chance = codes.chance_of(reading, sent);
    entry.odds = entry.timing_odds * code_ratio(reading, chance);
    // An aircraft that flies with it would send much the same codes.
    unknown_odds_ += anyone_odds_ * wingman_chance * code_ratio(reading, chance) *
                     maths::exp(-0.5 * entry.apart_m2 / square(kUnknownSigmaM));
  }
  if (entry.odds > kLeastOdds || entry.apart_m2 < square(kCompanionM)) {
    entries_.push_back(entry);
    return true;
  }
  return false;
}

// Of a reply that is on time for its interrogation, whether one from there would not have been.
bool Contest::is_out_of_time(const Forecast& expected) const {
  constexpr double kGateSigmas2 = 16;

  if (!anyone_on_time_) {
    return false;
  }
  const Interrogation& interrogation = *detection_->interrogation;
  const Leftover& heard = detection_->receptions.front().heard;
  const Ecef& station = scene_->context.sites()[heard.station].position_ecef_m;
  const double late_m = light_m(heard.time - interrogation.answered_at(expected.position)) -
                        kSlowness * (expected.position - station).norm();
  return square(late_m) > kGateSigmas2 * (cues_.all.back().variance_m2 + 2 * expected.level_m2() +
                                          2 * kTurn.spread_m2(expected.seconds).x() +
                                          expected.covariance_m2(2, 2) / 10);
}

// The best of steady flight and the manoeuvres.
void Contest::fit(Entry& entry, const Forecast& expected) const {
  constexpr double kGateSigmas2 = 16;

  const Context& context = scene_->context;
  const Eigen::Matrix3d axes = rough_axes(expected.position);
  std::optional<Interrogation> own;
  if (detection_->interrogation != nullptr && entry.sender.kind == Contender::Kind::kTrack) {
    own =
        scene_->table.tracks()[entry.sender.row].answers().delay().own(*detection_->interrogation);
  }
  const auto try_with = [&](const Cues& near, double chance, const Eigen::Vector3d& spread_m2) {
    Cues cues = near.moved_by(axes * (expected.position - near.about));
    if (own) {
      cues.all.back().sent_m += light_m(own->sent - detection_->interrogation->sent);
      cues.all.back().variance_m2 +=
          own->delay_variance_m2 - detection_->interrogation->delay_variance_m2;
    }
    Eigen::Matrix3d covariance_m2 = expected.covariance_m2;
    covariance_m2.diagonal() += spread_m2;
    const Agreement agreement = best_agreement(
        cues, covariance_m2, std::max(entry.timing_odds, kLeastOdds) / chance, kFewestShared);
    const Cue& first = cues.all.front();
    if (agreement.members != 0 || entry.sent.ns == 0) {
      entry.timing_odds = agreement.members != 0 ? chance * agreement.odds : 0;
      entry.members = agreement.members & ~Interrogation::kBit;
      entry.on_time = entry.members != agreement.members;
      entry.about = near.about;
      entry.sent = detection_->sent + Duration{std::lround(first.sent_m / kLightMetresPerNs)};
    }
  };
  const auto is_within = [&](const Eigen::Vector3d& spread_m2) {
    return entry.apart_m2 <
           kGateSigmas2 * (expected.level_m2() / 2 + spread_m2.x() + square(detection_->sigma_m));
  };

  // A place that is vague, or far off, is no place to take ranges as linear.
  const bool sharp = expected.covariance_m2.trace() < square(2 * kLinearM);
  std::optional<Cues> farther;
  const Cues* near = &cues_;
  if (sharp) {
    near = &cues_near(expected.position, farther);
    try_with(*near, 1, Eigen::Vector3d::Zero());
    if (std::cmp_greater_equal(std::popcount(entry.members), detection_->grouped) &&
        entry.timing_odds > unknown_odds_ * 100) {
      return;
    }
  }
  if (!is_within(kHardTurn.spread_m2(expected.seconds))) {
    return;
  }
  if (!sharp || entry.apart_m2 > square(kLinearM)) {
    const Height height{vertical_at(expected.position).height_m,
                        std::sqrt(expected.covariance_m2(2, 2))};
    if (const auto fix =
            detection_->solve(detection_->all_grouped(), detection_->position, height, context)) {
      near = &cues_near(fix->position_ecef_m, farther);
    } else if (!sharp) {
      near = &cues_near(
          detection_->position + (height.value_m - vertical_at(detection_->position).height_m) *
                                     axes.row(2).transpose(),
          farther);
    }
  }
  if (!sharp) {
    try_with(*near, 1, Eigen::Vector3d::Zero());
  }
  for (const Manoeuvre& manoeuvre : {kPull, kTurn, kHardTurn}) {
    if (const Eigen::Vector3d spread_m2 = manoeuvre.spread_m2(expected.seconds);
        is_worth_trying(manoeuvre, expected, is_within(spread_m2))) {
      try_with(*near, manoeuvre.chance(expected.seconds), spread_m2);
    }
  }
}

const Cues& Contest::cues_near(const Ecef& place, std::optional<Cues>& room) const {
  return (place - cues_.about).squaredNorm() < square(kLinearM)
             ? cues_
             : room.emplace(detection_->cues_at(place, scene_->context));
}

// Neighbours often share a squawk or a level.
double Contest::unknown_chance(const CodeReading& reading) const {
  const auto shared = [&](Code code) {
    return scene_->table.share_of(code) * reading.chance_if(code);
  };
  return std::max({reading.chance(), shared(reading.code), shared(detection_->sought.value_or(0))});
}

// Of a code's chance, to that which the receptions' worths allow for.
double Contest::code_ratio(const CodeReading& reading, double chance) const {
  constexpr double kLeastChance = 1e-6;
  return chance / std::max(kLeastChance, detection_->sought
                                             ? kModeShare * reading.chance_if(*detection_->sought)
                                             : unknown_chance(reading));
}

// Receptions of several neighbours can mimic a reply far more often than independent clutter would.
// Each further station makes that rarer, and so does a quiet channel.
double Contest::most_gain(const Entry& entry) const {
  const MemberMask members = entry.members;
  constexpr double kOfFourStations = 4.5;
  constexpr double kOfEachFurther = 3;
  constexpr double kUsualClutterPerS = 300;
  constexpr double kDoubtfulLoss = 2;
  constexpr double kMost = 14;

  // The radar counts as a station, for the reply or against it.
  const int timely = entry.on_time ? 1 : -static_cast<int>(detection_->interrogation != nullptr);
  const bool doubtful = detection_->plot != nullptr && !detection_->plot->firm();
  return std::min(kMost,
                  kOfFourStations + kOfEachFurther * (std::popcount(members) + timely - 4) +
                      maths::log(kUsualClutterPerS / (detection_->clutter.per_s + kRepliesPerS)) -
                      (doubtful ? kDoubtfulLoss : 0));
}

double Contest::best_odds() const {
  return entries_.empty() ? 0 : std::ranges::max(entries_, {}, &Entry::odds).odds;
}

std::optional<Decision> Contest::decide() const {
  const TrackTable& table = scene_->table;
  const auto match_of = [&](const Entry& entry) {
    if (entry.sender.kind == Contender::Kind::kNewTrack) {
      return Answers::Match::kNone;
    }
    if (entry.elsewhere) {
      return Answers::Match::kOther;
    }
    return (entry.sender.kind == Contender::Kind::kModeS
                ? table.mode_s()[entry.sender.row].answers
                : table.tracks()[entry.sender.row].answers())
        .match(entry.sent, entry.sigma_m);
  };
  const auto weight_of = [&](const Entry& entry) {
    return match_of(entry) == Answers::Match::kOther ? 0 : entry.probability * entry.odds;
  };
  const auto best = std::ranges::max_element(entries_, {}, weight_of);
  if (best == entries_.end() || weight_of(*best) <= 1 + unknown_odds_) {
    return std::nullopt;
  }
  // A track that follows a Mode S aircraft takes its replies for it.
  const auto follower = std::ranges::find_if(entries_, [&](const Entry& entry) {
    return entry.identity == best->identity && entry.sender.kind != Contender::Kind::kModeS &&
           weight_of(entry) > 1 + unknown_odds_;
  });
  const Entry& winner = follower != entries_.end() ? *follower : *best;
  Decision decision{.sender = winner.sender,
                    .sent = winner.sent,
                    .repeated = match_of(winner) == Answers::Match::kSame ||
                                std::cmp_less(std::popcount(winner.members), kFewestArrivals),
                    .identity = winner.identity,
                    .expected = winner.expected,
                    .sigma_m = winner.sigma_m};
  double others = 1 + unknown_odds_;
  double nearest_m2 = square(kCompanionM);
  for (const Entry& entry : entries_) {
    others += entry.identity == winner.identity ? 0 : weight_of(entry);
    if (entry.apart_m2 < nearest_m2 && match_of(entry) == Answers::Match::kOther) {
      nearest_m2 = entry.apart_m2;
      decision.companion = entry.identity;
    }
  }
  const bool close = std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.identity != winner.identity && entry.apart_m2 < square(kCompanionM);
  });
  others += winner.odds * maths::exp(-most_gain(winner));
  decision.assignment = {detection_,
                         winner.members,
                         winner.about,
                         others * winner.timing_odds / winner.odds,
                         maths::log(winner.odds / others),
                         read(winner),
                         close};
  decision.assignment.on_time = winner.on_time;
  weigh_bystanders(winner, decision.assignment);
  return decision;
}

Asides Contest::asides(const std::optional<Decision>& decision) const {
  constexpr double kPassingM = 100;  // Tracks pass between aircraft that are so near.

  Asides asides;
  const Ecef& sender = decision ? decision->expected : detection_->position;
  for (const Entry& entry : entries_) {
    if (entry.sender.kind != Contender::Kind::kTrack || entry.apart_m2 > square(Aside::kMergingM) ||
        (decision && decision->sender == entry.sender)) {
      continue;
    }
    if (const CodeReading reading = detection_->reading(detection_->all_grouped());
        reading.intact >= kFewestArrivals) {
      const bool one_level = std::abs(sender.norm() - entry.expected.norm()) < Aside::kMergingM;
      asides.push_back({entry.sender.row,
                        {reading.code, reading.intact,
                         one_level && entry.apart_m2 < square(kPassingM), reading.is_fragment}});
    }
  }
  return asides;
}

}  // namespace wam::engine
