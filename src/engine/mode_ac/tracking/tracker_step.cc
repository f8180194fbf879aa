#include "engine/mode_ac/tracking/tracker_step.h"

#include <algorithm>
#include <bit>
#include <bitset>

#include "engine/mode_ac/two_places.h"

namespace wam::engine {
namespace {

// A reply that tells something of a Mode S aircraft or of a companion must be this sure.
constexpr double kTellingGain = 3;

constexpr std::size_t kItemsInJob = 16;
constexpr std::uint64_t kSearchUnitNs = 5;
constexpr std::uint64_t kUpdateNs = 15'000;

// In a crowd a Mode S aircraft keeps its follower, in case garbling hides it. While it is heard
// well, one pass in a second keeps that ready.
bool only_stands_by(const Track& follower, const ModeSNeighbour& followed, WallTime time) {
  return follower.is_searched_for() && follower.correlation().sure &&
         !follower.correlation().disagreed && !followed.is_faint(time) &&
         time - followed.last.time < kSquitterEvery && time - follower.time() < kSquitterEvery;
}

}  // namespace

void ModeAcTracker::Step::run(std::span<const Plot* const> plots, WallTime from, WallTime to) {
  share_out(search_pool(from, to, scene_));
  const std::vector<const Plot*> unassociated = assign(plots);
  update_tracks();
  initiate(unassociated, from, to);
  for (const auto& [row, replies] : assigned_) {
    Track& track = table_.tracks()[row];
    table_.on_updated(track);
    watch(track, track.has_draft());
  }
  for (std::size_t i = 0; i < plots.size(); ++i) {
    tell_lookalikes(*plots[i], offers_[i]);
  }
  for (const auto& [row, replies] : assigned_) {
    report(row);
  }
  std::erase_if(tracker_.held_, [&](const Held& held) { return settle(held); });
}

void ModeAcTracker::Step::for_each(std::size_t count,
                                   const std::function<void(std::size_t)>& work) const {
  const auto job = [&](std::size_t index) {
    for (std::size_t i = index * kItemsInJob; i < std::min(count, (index + 1) * kItemsInJob); ++i) {
      work(i);
    }
  };
  if (count > kItemsInJob) {
    scene_.surroundings.for_each((count + kItemsInJob - 1) / kItemsInJob, job);
  } else {
    job(0);
  }
}

void ModeAcTracker::Step::count_work(std::int64_t work, std::size_t cut_short) {
  yield_.search_ns += kSearchUnitNs * static_cast<std::uint64_t>(work);
  if (cut_short > 0) {
    refusals_[Refusal::kOverflow] += cut_short;
  }
}

bool ModeAcTracker::Step::is_claimed(const Detection::Reception& reception) const {
  return reception.place && pool_[*reception.place].claimed();
}

bool ModeAcTracker::Step::has_lost(const Find& find) const {
  return std::ranges::any_of(find.reply.members,
                             [&](Pool::Place place) { return pool_[place].claimed(); });
}

// The likeliest reply takes its receptions first, so each is in at most one. That goes by rounds: a
// find waits while it shares a reception with a likelier one, and is sought again if it loses that.
void ModeAcTracker::Step::share_out(SearchResult first) {
  constexpr std::size_t kBits = 1 << 16;  // Receptions that share one only wait a round.
  const auto bit_of = [](Pool::Place place) { return (place.station * 1237 + place.row) % kBits; };

  std::deque<SearchResult> results;
  std::vector<const Find*> waiting;
  for (results.push_back(std::move(first));;) {
    count_work(results.back().work, results.back().cut_short);
    for (const Find& find : results.back().finds) {
      waiting.push_back(&find);
    }
    if (waiting.empty()) {
      return;
    }
    std::ranges::stable_sort(waiting, std::greater{},
                             [](const Find* find) { return find->reply.odds; });
    std::bitset<kBits> taken;
    std::vector<const Find*> clear;
    std::vector<const Find*> blocked;
    for (const Find* find : waiting) {
      const auto& members = find->reply.members;
      if (std::ranges::any_of(members, [&](Pool::Place place) { return taken[bit_of(place)]; })) {
        blocked.push_back(find);
      } else {
        std::ranges::for_each(members, [&](Pool::Place place) { taken.set(bit_of(place)); });
        clear.push_back(find);
      }
    }
    std::vector<const Find*> lost;
    contest(clear, lost);
    waiting.clear();
    for (const Find* find : blocked) {
      (has_lost(*find) ? lost : waiting).push_back(find);
    }
    results.push_back(search_again(lost, scene_));
  }
}

// The winner of one may still take a reception that was only near it, and is another's.
void ModeAcTracker::Step::contest(std::span<const Find* const> finds,
                                  std::vector<const Find*>& lost) {
  const std::size_t first = found_.size();
  found_.resize(first + finds.size());
  for_each(finds.size(), [&](std::size_t i) {
    Offer& offer = found_[first + i];
    offer.detection = detection_of(finds[i]->reply, pool_, scene_.sweeps);
    offer.contest.emplace(offer.detection, scene_);
  });
  for (std::size_t i = 0; i < finds.size(); ++i) {
    const Contest& held = found_[first + i].contest.value();
    if (has_lost(*finds[i])) {
      lost.push_back(finds[i]);
    } else if (const std::optional<Decision> decision = held.decide()) {
      tell_those_beside(held, decision);
      commit(*decision);
    }
  }
}

// Returns the plots that no known aircraft sent.
std::vector<const Plot*> ModeAcTracker::Step::assign(std::span<const Plot* const> plots) {
  offers_.resize(plots.size(), boost::container::default_init);
  for_each(plots.size(), [&](std::size_t i) {
    Offer& offer = offers_[i];
    offer.detection = detection_of(*plots[i], pool_, scene_.sweeps, context_);
    if (offer.detection.grouped >= kFewestArrivals) {
      offer.contest.emplace(offer.detection, scene_);
    }
  });
  std::vector<std::pair<double, std::size_t>> order;
  for (std::size_t i = 0; i < offers_.size(); ++i) {
    if (offers_[i].contest) {
      order.emplace_back(-offers_[i].contest->best_odds(), i);
    }
  }
  std::ranges::sort(order);
  std::vector<const Plot*> unassociated;
  for (const auto& [odds, i] : order) {
    const Plot& plot = *plots[i];
    offers_[i].contest->leave_out([&](std::uint32_t row) { return is_elsewhere(row, plot); });
    const std::optional<Decision> decision = offers_[i].contest->decide();
    tell_those_beside(*offers_[i].contest, decision);
    if (decision) {
      commit(*decision);
      if (!decision->repeated &&
          std::cmp_greater_equal(std::popcount(decision->assignment.members) + 1,
                                 offers_[i].detection.grouped)) {
        offers_[i].sender = decision->sender;
      }
    } else if (offers_[i].detection.grouped > kFewestArrivals) {
      unassociated.push_back(plots[i]);
    }
  }
  std::ranges::stable_sort(unassociated, {}, &Plot::time);
  return unassociated;
}

// After a silence a track is vague enough to fit two aircraft. It gets the likelier one's plots.
bool ModeAcTracker::Step::is_elsewhere(std::uint32_t row, const Plot& plot) const {
  const auto taken = assigned_.find(row);
  return taken != assigned_.end() &&
         std::ranges::any_of(taken->second, [&](const Assignment& reply) {
           const Plot* own = reply.detection->plot;
           return own != nullptr && are_from_two_places(*own, plot);
         });
}

void ModeAcTracker::Step::tell_those_beside(const Contest& contest,
                                            const std::optional<Decision>& decision) {
  for (auto [row, reply] : contest.asides(decision)) {
    reply.has_a_target = decision && (decision->sender.kind != Contender::Kind::kTrack ||
                                      table_.tracks()[decision->sender.row].was_reported());
    table_.tracks()[row].on_aside(reply, context_.tick().time);
  }
}

void ModeAcTracker::Step::commit(const Decision& decision) {
  const Assignment& reply = decision.assignment;
  const Detection& detection = *reply.detection;
  for (std::size_t i = 0; i < detection.receptions.size(); ++i) {
    if (const auto& place = detection.receptions[i].place;
        place && (reply.members >> i & 1U) != 0) {
      pool_.claim(*place);
    }
  }
  const std::uint32_t row = decision.sender.row;
  if (decision.repeated) {
    if (decision.sender.kind == Contender::Kind::kTrack) {
      table_.tracks()[row].on_repeat(reply.reading);
    }
    return;
  }
  if (reply.gain > kTellingGain) {
    tracker_.sweeps_.on_reply(decision.identity, decision.expected, decision.sigma_m,
                              decision.sent);
  }
  if (decision.sender.kind == Contender::Kind::kModeS) {
    table_.mode_s()[row].answers.add(decision.sent);
    on_mode_s(table_.mode_s()[row], reply);
    return;
  }
  Track& track = table_.tracks()[row];
  track.answers().add(decision.sent, reply.on_time);
  if (reply.on_time && reply.gain > kTellingGain && decision.sigma_m < kWellPlacedM) {
    track.answers().delay().learn(*detection.interrogation, decision.expected, decision.sent);
  }
  const std::optional<Target>& mode_s = track.correlation().mode_s;
  ModeSNeighbour* const neighbour = mode_s ? table_.find(*mode_s) : nullptr;
  if (neighbour == nullptr || !only_stands_by(track, *neighbour, context_.to_utc(decision.sent))) {
    assigned_[row].push_back(reply);
  }
  if (decision.companion && reply.gain > kTellingGain) {
    track.correlation().companion = *decision.companion;
    track.correlation().accompanied = context_.to_utc(decision.sent);
  }
  if (neighbour != nullptr) {
    neighbour->on_reply(reply.reading, context_.to_utc(decision.sent));
    if (track.correlation().sure) {
      offer_to_gaps(*neighbour, reply);
    }
  }
}

void ModeAcTracker::Step::offer_to_gaps(const ModeSNeighbour& neighbour, const Assignment& reply) {
  const Plot* plot = reply.detection->plot;
  if (plot != nullptr && plot->firm() && reply.gain > kTellingGain &&
      reply.members == (MemberMask{1} << plot->hearings.size()) - 1) {
    yield_.add(*plot, neighbour, reply.detection->clutter.per_s);
  }
}

void ModeAcTracker::Step::offer_to_gaps(const ModeSNeighbour& neighbour, Report report,
                                        double clutter_per_s) {
  if (neighbour.is_shown_by(report.squawk, report.time, clutter_per_s)) {
    report.target = neighbour.target;
    yield_.of_followers.emplace_back(std::move(report), neighbour.last);
  }
}

void ModeAcTracker::Step::on_mode_s(ModeSNeighbour& neighbour, const Assignment& reply) {
  neighbour.on_reply(reply.reading, context_.to_utc(reply.detection->sent));
  const Tick& tick = context_.tick();
  neighbour.note_mode_ac(context_.to_utc(reply.detection->sent),
                         reply.detection->clutter.per_s < Clutter::kThickPerS &&
                             tick.put_off_pct == 0 && tick.shedding != Shedding::kReports);
  offer_to_gaps(neighbour, reply);
  if (reply.detection->clutter.worth_searching() && reply.gain > kTellingGain &&
      neighbour.last.velocity_ecef_m_per_s && neighbour.is_faint(context_.tick().time)) {
    to_follow_.emplace(neighbour.target, reply);
  }
}

void ModeAcTracker::Step::update_tracks() {
  std::vector<std::pair<Track*, std::vector<Assignment>*>> jobs;
  for (auto& [row, replies] : assigned_) {
    jobs.emplace_back(&table_.tracks()[row], &replies);
    yield_.search_ns += kUpdateNs * replies.size();
  }
  for_each(jobs.size(), [&](std::size_t i) {
    const auto [track, replies] = jobs[i];
    std::ranges::stable_sort(*replies, {},
                             [](const Assignment& one) { return one.detection->sent; });
    for (const Assignment& reply : *replies) {
      update(*track, reply);
    }
  });
}

// Receptions that other replies have claimed are no longer alternatives.
void ModeAcTracker::Step::update(Track& track, Assignment reply) const {
  Detection own = *reply.detection;
  for (std::size_t i = 0; i < own.receptions.size(); ++i) {
    if ((reply.members >> i & 1U) == 0 && is_claimed(own.receptions[i])) {
      own.receptions[i].worth_m = 0;
    }
  }
  std::optional<Interrogation> answered;
  if (own.interrogation != nullptr) {
    own.interrogation = &answered.emplace(track.answers().delay().own(*own.interrogation));
  }
  reply.detection = &own;
  track.update(reply, scene_);
}

}  // namespace wam::engine
