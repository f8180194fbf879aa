#include "engine/calibration/clocks/beacon_cell.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <ranges>
#include <utility>

#include "geo/maths.h"

namespace wam::engine {
namespace {

using Kind = ClockEvent::Kind;

// Links take 10 to 80 ms. Later hearers are measured against the time that the others agreed.
constexpr Duration kWaitForHearers = 70ms;
// Covers a link that is 2 s behind, and a pattern of three transmissions at one a second.
constexpr Duration kHistory = 5s;
constexpr std::size_t kMostTransmissions = 256;

// Normal noise passes this once in 150,000 sightings.
constexpr double kOutlierSigmas = 4.5;
// Beyond this a vote counts less and less, as in Cauchy's weight.
constexpr double kFullWeightSigmas2 = 2.45 * 2.45;
// A vaguer one agrees with anything, and its weight would vanish in the rounding of another's.
constexpr double kVaguestVoteNs2 = 1e12;
constexpr Duration kLivePath = 2s;
// Time for another station to hear three transmissions at one a second, and lock on.
constexpr Duration kFounderPatience = 2500ms;
// Between the hearers of one reply, if it is sent 150 km from the beacon.
constexpr Duration kWidestSpread = 1ms;
constexpr std::size_t kFewestForAMajority = 3;
constexpr float kEnoughHearersToMissOne = 4;

std::uint64_t bit_of(StationId station) { return std::uint64_t{1} << station % 64; }

std::uint8_t counted(std::size_t hearers) {
  return static_cast<std::uint8_t>(std::min<std::size_t>(hearers, 255));
}

}  // namespace

double BeaconCell::Vote::sigmas2_from(const Vote& middle, std::size_t votes) const {
  return maths::square(sent_ns - middle.sent_ns) /
         (variance_ns2 + middle.variance_ns2 / static_cast<double>(votes - 1));
}

Path* BeaconCell::find_path(StationId station) {
  const auto at = std::ranges::lower_bound(paths_, station, {}, &Path::station);
  return at != paths_.end() && at->station == station ? &*at : nullptr;
}

Path& BeaconCell::add_path(StationId station) {
  return *paths_.insert(std::ranges::lower_bound(paths_, station, {}, &Path::station),
                        Path{.station = station});
}

void BeaconCell::prefetch_for_hearing() const {
  for (const Path& path : paths_) {
    prefetch_line(&path.station);
  }
  prefetch(std::span(transmissions_).last(std::min<std::size_t>(transmissions_.size(), 2)));
}

BeaconCell::Transmission* BeaconCell::find_transmission(CellTime sent, const Frame& frame) {
  for (auto at = transmissions_.rbegin();
       at != transmissions_.rend() && at->sent > sent - kSameTransmission; ++at) {
    if (at->sent < sent + kSameTransmission && at->first.sighting.frame == frame) {
      return &*at;
    }
  }
  return nullptr;
}

void BeaconCell::open(const Path& path, const BeaconSighting& sighting, WallTime now) {
  if (transmissions_.size() >= kMostTransmissions) {
    transmissions_.erase(std::ranges::min_element(transmissions_, {}, &Transmission::opened));
  }
  const CellTime sent = path.filter.map(sighting.arrival);
  const auto at =
      transmissions_.insert(std::ranges::upper_bound(transmissions_, sent, {}, &Transmission::sent),
                            {.sent = sent, .opened = now, .first = {path.station, sighting}});
  at->waiting.reserve(paths_.size());
  at->waiting.push_back(at->first);
}

void BeaconCell::hear(Path& path, const BeaconSighting& sighting, WallTime now,
                      ClockEvents& events) {
  const auto is_this = [&](const BeaconSighting& other) {
    return other.arrival == sighting.arrival;
  };
  if (std::ranges::any_of(path.unexplained, is_this)) {
    events.push_back(path.event_of(Kind::kRepeated, sighting));
    return;
  }
  // Receptions that waited through a pause are accepted late, so ticks cannot show that the filter
  // has coasted. One stamp that says so may be a stray.
  const bool coasted = path.has_coasted_to(sighting);
  if (coasted && !path.unexplained.empty() && path.has_coasted_to(path.unexplained.back())) {
    path.locked = false;
  }
  if (!path.locked || coasted) {
    path.set_aside(sighting, events);
    return;
  }

  Transmission* transmission = find_transmission(path.filter.map(sighting.arrival), sighting.frame);
  const bool behind = sighting.arrival <= path.accepted_arrival;
  if (transmission == nullptr && behind) {
    // Either a very old reception, or the clock has stepped back.
    path.keep_unexplained(sighting);
    const bool would_be_known = path.accepted_arrival - sighting.arrival < kHistory / 2;
    events.push_back(path.event_of(would_be_known && usual_hearers_ >= kEnoughHearersToMissOne
                                       ? Kind::kMissed
                                       : Kind::kUnmatched,
                                   sighting));
  } else if (transmission == nullptr) {
    open(path, sighting, now);
  } else if (behind ||
             std::ranges::count(transmission->waiting, path.station, &Witness::station) > 0) {
    path.note_repeat(sighting, transmission->sent, events);
  } else if (transmission->hearers > 0) {
    hear_late(path, sighting, *transmission, now, events);
  } else {
    transmission->waiting.push_back({path.station, sighting});
    transmission->judged = false;
  }
}

void BeaconCell::hear_late(Path& path, const BeaconSighting& sighting, Transmission& transmission,
                           WallTime now, ClockEvents& events) {
  const double innovation_ns = -path.filter.map.ns_after(transmission.sent, sighting.arrival);
  const double expected_ns2 = path.variance_ns2(sighting) + transmission.variance_ns2;
  const bool fits = maths::square(innovation_ns) < maths::square(kOutlierSigmas) * expected_ns2;
  transmission.hearers = counted(transmission.hearers + (fits ? 1 : 0));
  transmission.last_agreed = fits ? now : transmission.last_agreed;
  transmission.agreeing |= fits ? bit_of(path.station) : 0;
  note_agreement(transmission);
  path.measure(sighting,
               {innovation_ns, transmission.variance_ns2, fits, true, transmission.hearers,
                is_minority(transmission.hearers)},
               now, events);
}

// No two agree. The middle one's word stands, so that the others can be found against it.
void BeaconCell::dispute(Transmission& transmission, std::span<const Vote> votes, WallTime now,
                         ClockEvents& events) {
  const Vote& middle = votes[votes.size() / 2];
  for (const Vote& vote : votes) {
    const bool told = std::ranges::count(vote.path->unexplained, vote.sighting->order,
                                         &BeaconSighting::order) > 0;
    if (&vote != &middle && !told) {
      vote.path->measure(
          *vote.sighting,
          {middle.sent_ns - vote.sent_ns, middle.variance_ns2, false, votes.size() > 2}, now,
          events);
    }
  }
  transmission.sent = transmission.sent + round_ns(middle.sent_ns);
  transmission.first = {middle.path->station, *middle.sighting};
}

void BeaconCell::add_votes(const Transmission& transmission, CellTime origin, Votes& votes) {
  for (const auto& [station, sighting] : transmission.waiting) {
    Path* path = find_path(station);
    if (path != nullptr && path->locked &&
        std::chrono::abs(path->filter.map(sighting.arrival) - transmission.sent) < 1ms) {
      path->log.prefetch_entries();
      votes.push_back({path, &sighting, path->filter.map.ns_after(origin, sighting.arrival),
                       path->variance_ns2(sighting)});
    }
  }
}

void BeaconCell::judge(Transmission& transmission, WallTime now, ClockEvents& events) {
  Votes votes;
  add_votes(transmission, transmission.sent, votes);
  if (votes.size() < 2) {
    return;
  }
  std::ranges::sort(votes, {},
                    [](const Vote& vote) { return std::pair(vote.sent_ns, vote.path->station); });

  const Vote& middle = votes[votes.size() / 2];
  double total = 0;
  double moment = 0;
  std::size_t agreeing = 0;
  for (Vote& vote : votes) {
    const double sigmas2 = vote.sigmas2_from(middle, votes.size());
    if (sigmas2 < maths::square(kOutlierSigmas) && vote.variance_ns2 < kVaguestVoteNs2) {
      vote.weight = 1 / (vote.variance_ns2 * std::max(1.0, sigmas2 / kFullWeightSigmas2));
      total += vote.weight;
      moment += vote.weight * vote.sent_ns;
      ++agreeing;
    }
  }
  if (agreeing < 2) {
    dispute(transmission, {votes.data(), votes.size()}, now, events);
    return;
  }

  for (const Vote& vote : votes) {
    transmission.agreeing |= vote.weight > 0 ? bit_of(vote.path->station) : 0;
    const double others = total - vote.weight;
    const double by_others_ns = (moment - vote.weight * vote.sent_ns) / others;
    vote.path->measure(*vote.sighting,
                       {by_others_ns - vote.sent_ns, 1 / others, vote.weight > 0, votes.size() > 2,
                        counted(agreeing), is_minority(agreeing)},
                       now, events);
  }
  transmission.sent = transmission.sent + round_ns(moment / total);
  transmission.variance_ns2 = static_cast<float>(1 / total);
  transmission.hearers = counted(agreeing);
  transmission.waiting = {};
  agreed_at_ = now;
  note_agreement(transmission);
  usual_hearers_ += (static_cast<float>(agreeing) - usual_hearers_) / 4;
}

// Of all the stations that heard the reply, however far apart they put it.
BeaconCell::Tally BeaconCell::tally(const Transmission& transmission) {
  Votes votes;
  for (const Transmission& other : transmissions_) {
    if (std::chrono::abs(other.sent - transmission.sent) < kWidestSpread &&
        other.first.sighting.frame == transmission.first.sighting.frame) {
      if (other.hearers > 0) {
        return {};
      }
      add_votes(other, transmission.sent, votes);
    }
  }
  if (votes.size() < 2) {
    return {};
  }
  std::ptrdiff_t agreeing = 0;
  for (const Vote& middle : votes) {
    const auto agrees = [&](const Vote& vote) {
      return vote.sigmas2_from(middle, votes.size()) < maths::square(kOutlierSigmas);
    };
    agreeing = std::max(agreeing, std::ranges::count_if(votes, agrees));
    if (agreeing == std::ssize(votes)) {
      break;
    }
  }
  return {agreeing, std::ssize(votes) - agreeing};
}

void BeaconCell::note_agreement(const Transmission& transmission) {
  if (transmission.hearers >= kFewestForAMajority && !is_minority(transmission.hearers)) {
    second_sender_.note_majority(transmission.opened);
  }
}

void BeaconCell::report_lonely(std::span<const Witness> lonely, WallTime now, ClockEvents& events) {
  // Many at once are a flushed link, or an aircraft that sends the beacon's address.
  const bool unusual = usual_hearers_ >= kEnoughHearersToMissOne && lonely.size() <= 2 &&
                       agreed_at_ && now - *agreed_at_ < 1s;
  for (const auto& [station, sighting] : lonely) {
    if (const Path* path = find_path(station)) {
      const bool missed =
          agreed_at_ > path->accepted_at && sighting.arrival > path->accepted_arrival;
      events.push_back(
          path->event_of(unusual && missed ? Kind::kMissed : Kind::kUnmatched, sighting));
    }
  }
}

void BeaconCell::settle(WallTime now, ClockEvents& events) {
  std::vector<Witness> lonely;
  bool news = false;
  for (Transmission& transmission : transmissions_) {
    if (transmission.judged || now - transmission.opened < kWaitForHearers) {
      continue;
    }
    news = true;
    transmission.judged = true;
    const auto [agreeing, dissenting] = tally(transmission);
    const bool split = dissenting > 0 && dissenting >= agreeing;
    if (split) {
      second_sender_.note_split(transmission.opened);
    }
    // Hearers that lie in one direction agree on another sender's replies too.
    transmission.foreign = second_sender_.is_present(now) && (split || dissenting > 1);
    if (transmission.foreign) {
      continue;
    }
    if (transmission.waiting.size() > 1) {
      judge(transmission, now, events);
    } else if (Path* path = find_path(transmission.first.station)) {
      path->keep_unexplained(transmission.first.sighting);
      lonely.push_back(transmission.first);
    }
  }
  report_lonely(lonely, now, events);
  std::erase_if(transmissions_, [&](const Transmission& t) { return now - t.opened > kHistory; });

  live_paths_ = 0;
  for (Path& path : paths_) {
    if (path.locked && now - path.accepted_at.value_or(path.locked_at) > kLockLifetime) {
      path.locked = false;
    }
    live_paths_ += path.locked && now - path.heard_at < kLivePath ? 1 : 0;
  }
  search_patterns(news, now, events);
  start_scale_if_lost(now, events);
}

bool BeaconCell::keeps_a_period() const {
  std::vector<TimePair> times;
  const Frame* frame = nullptr;
  for (const Transmission& transmission : std::views::reverse(transmissions_)) {
    if (transmission.hearers > 0 &&
        (frame == nullptr || transmission.first.sighting.frame == *frame)) {
      frame = &transmission.first.sighting.frame;
      times.push_back({{}, transmission.sent});
    }
  }
  // Frames that change from one transmission to the next fit no other.
  return frame != nullptr && times.size() > 1 && is_periodic(times);
}

bool BeaconCell::confirms_early(StationId station,
                                const std::function<WallTime(CellTime)>& due) const {
  return !keeps_a_period() &&
         std::ranges::any_of(transmissions_, [&](const Transmission& transmission) {
           return (transmission.agreeing & bit_of(station)) != 0 &&
                  transmission.opened < due(transmission.sent) &&
                  transmission.last_agreed >= due(transmission.sent);
         });
}

std::vector<Landmark> BeaconCell::landmarks_for(const Path& path) const {
  // Many who have lost each other would pair off into camps. They wait for a new scale instead.
  const bool follow_anyone = live_paths_ <= 2;
  const bool follow_founder = agreed_at_ < started_at_;
  std::vector<Landmark> landmarks;
  for (const Transmission& transmission : transmissions_) {
    // While the cell is agreed, a lone station's word may be a wrong clock's.
    const bool lone_word_will_do =
        transmission.first.station != path.station &&
        (follow_anyone || (follow_founder && transmission.first.station == founder_)) &&
        transmission.judged && (!agreed_at_ || *agreed_at_ < transmission.opened);
    if (transmission.hearers > 0 || lone_word_will_do) {
      landmarks.push_back({transmission.sent, &transmission.first.sighting, transmission.hearers,
                           (transmission.agreeing & bit_of(path.station)) != 0});
    }
  }
  std::ranges::stable_sort(landmarks, {}, &Landmark::sent);
  return landmarks;
}

void BeaconCell::search_patterns(bool news, WallTime now, ClockEvents& events) {
  // One path a time, or two camps of one size would only swap sides.
  bool joined = false;
  for (Path& path : paths_) {
    const bool own_news = std::exchange(path.has_news, false);
    if ((news || own_news) &&
        path.unexplained.size() >= (path.locked ? kFewestToAcquire : kFewestOnUtc)) {
      if (path.find_clock(landmarks_for(path), agreed_at_ > path.accepted_at, now, events)) {
        // Its word by the old filter is void, and a lone partner must not be found against it.
        std::erase_if(transmissions_, [&](const Transmission& transmission) {
          return transmission.hearers == 0 && transmission.first.station == path.station;
        });
      }
    }
    if (path.locked && path.strays.size() >= kFewestToDoubt) {
      path.find_second_clock(landmarks_for(path), events);
    }
    if (path.locked && !joined && path.in_minority.size() >= kFewestToAcquire) {
      joined = path.join_majority(landmarks_for(path), now, events);
    }
  }
}

bool BeaconCell::follow_second_sender(WallTime now, ClockEvents& events) {
  std::vector<Witness> heard;
  for (const Transmission& transmission : transmissions_) {
    if (transmission.foreign) {
      heard.insert(heard.end(), transmission.waiting.begin(), transmission.waiting.end());
    }
  }
  const auto can_find_it = [&](const Path& path) {
    return std::cmp_greater_equal(std::ranges::count(heard, path.station, &Witness::station),
                                  kFewestToAcquire);
  };
  if (is_minority(static_cast<std::size_t>(std::ranges::count_if(paths_, can_find_it))) ||
      !second_sender_.try_instead(now)) {
    return false;
  }
  for (Path& path : paths_) {
    path.locked = false;
    path.filter = {};
    path.unexplained.clear();
  }
  for (const auto& [station, sighting] : heard) {
    if (Path* path = find_path(station)) {
      path->keep_unexplained(sighting);
    }
  }
  agreed_at_.reset();
  started_at_.reset();
  start_scale_if_lost(now, events);
  return true;
}

void BeaconCell::start_scale_if_lost(WallTime now, ClockEvents& events) {
  const std::optional<WallTime> alive_at = std::max(agreed_at_, started_at_);
  if (alive_at && now - *alive_at < kFounderPatience) {
    return;
  }
  // A lone hearer keeps its filter for the others' return. Two that cannot agree have stepped.
  const auto is_adrift = [&](const Path& path) {
    return path.unexplained.size() >= kFewestToAcquire && now - path.heard_at < kLivePath;
  };
  const bool stepped = std::ranges::count_if(paths_, is_adrift) >= 2;
  // The best hearer founds the scale. If nobody could join the last founder, another has a turn.
  const auto merit = [&](const Path& path) {
    return std::tuple(
        path.locked ? stepped && is_adrift(path) : path.unexplained.size() >= kFewestOnUtc,
        path.station != founder_, path.unexplained.size());
  };
  const auto founder = std::ranges::max_element(paths_, {}, merit);
  if (founder == paths_.end() || !std::get<0>(merit(*founder))) {
    return;
  }
  for (Path& path : paths_) {
    path.locked = false;
    path.log = {};
    path.vouched = 0;
  }
  transmissions_.clear();
  if (founder->unexplained.back().arrival < founder->accepted_arrival) {
    events.push_back(founder->event_of(Kind::kFound, founder->unexplained.back()));
    events.back().late_ns = to_ns(events.back().arrival - founder->accepted_arrival);
  }
  const TimePair start{founder->unexplained.back().arrival, CellTime{now.ns}};
  founder->filter.restart(std::array{start, TimePair{start.arrival - 1s, start.sent - 1s}});
  founder->locked = true;
  founder->locked_at = now;
  founder->accepted_arrival = {};
  founder->accepted_at.reset();
  for (const BeaconSighting& sighting : std::exchange(founder->unexplained, {})) {
    open(*founder, sighting, now);
  }
  founder_ = founder->station;
  started_at_ = now;
  ++generation_;
}

}  // namespace wam::engine
