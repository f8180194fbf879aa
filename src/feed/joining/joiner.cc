#include "feed/joining/joiner.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <algorithm>
#include <cmath>
#include <utility>

#include "feed/joining/joined_status.h"
#include "geo/network_review.h"

namespace wam::feed::joining {
namespace {

// Two centres that start together become fit at different looks. The other fills meanwhile.
constexpr Duration kUnfitFor = 3s;
// Further than two centres' times differ. It has been set back, and consumers must see that.
constexpr Duration kSetBackBy = 2s;
// Of the promised 1.5 s, as a centre leaves the rest for its own way.
constexpr Duration kOldestFill = engine::kOldestReport + Joiner::kChance;
// A report's finding lasts 7 s, and the verdict's two periods of 5 s and 2.5 s more.
constexpr Duration kAdsbLagsBy = 20s;
constexpr Duration kLongestWait = 5s;  // For a silent centre that the other may not replace.
// Just after a change of centre, the new one's status may be of the same second as the last.
constexpr Duration kLeastBetweenStatuses = 500ms;
constexpr Duration kLongestSlot = engine::slot_length(engine::Airspace::kEnRoute);

// When the slot ends that a report at `time` has served.
WallTime end_of_slot(const engine::Target& target, WallTime time, engine::Airspace airspace) {
  engine::Cadence cadence(target.kind == engine::TargetKind::kModeS ? target.id : 0);
  cadence.reported(time);
  return cadence.next_due(airspace);
}

// It has both views. They are by the first centre's time.
std::array<engine::TrackState, 2> states_of(const Track& track, Duration second_ahead_by) {
  std::array states{track.views[0]->state, track.views[1]->state};
  states[1].time = states[1].time - second_ahead_by;
  return states;
}

std::optional<Joined::Lead> lead_if(bool is_preferred, Joined::Lead lead) {
  return is_preferred ? std::optional(lead) : std::nullopt;
}

}  // namespace

// A feed before this one may have shown any earlier reply, by either centre's time.
Joiner::Joiner(std::function<void(Joined)> sink, SteadyTime now, TrackMemory memory)
    : sink_(std::move(sink)),
      shows_from_(now + Skew::kLargestUnknown),
      centres_{Centre(now), Centre(now)},
      tracks_(std::move(memory), now),
      preferred_since_(now),
      reviewed_(now),
      resumed_(now) {
  const TrackMemory& known = tracks_.memory();
  if (known.judgement && known.judgement->networks.size() == 2) {
    for (const CentreIndex centre : {0, 1}) {
      centres_[centre].on_welcome({.network = known.judgement->networks[centre]});
    }
    compare_sites();
    edited_ = known.judgement->edited;
    dispute_ = known.judgement->dispute;
    dispute_.renew(now);
  }
  preferred_ = (known.tracks.empty() && !sites_differ_) || known.preferred == 0 ? 0 : 1;
  tracks_.prefer(preferred_);
  centres_[preferred_].on_publication({}, shows_from_);
}

Judgement Joiner::judgement() const {
  return sites_differ_ ? Judgement{{centres_[0].welcome()->network, centres_[1].welcome()->network},
                                   edited_,
                                   dispute_}
                       : Judgement{};
}

TrackMemory Joiner::to_save() {
  tracks_.reserve();
  return memory();
}

TrackMemory Joiner::last_to_save() {
  tracks_.give_up_reserve();
  return memory();
}

TrackMemory Joiner::memory() const {
  TrackMemory all = tracks_.memory();
  all.judgement = judgement();
  return all;
}

TrackMemory Joiner::take_news() {
  TrackMemory news = tracks_.take_news();
  const std::array gist{dispute_.stands(), is_suspect(0), is_suspect(1)};
  if (std::exchange(judgement_told_, gist) != gist) {
    news.judgement = judgement();
  }
  return news;
}

void Joiner::compare_sites() {
  const Network& first = centres_[0].welcome()->network;
  const Network& second = centres_[1].welcome()->network;
  sites_differ_ = has_moved_sites(first, second);
  beacons_differ_ = has_moved_beacons(first, second);
}

// An edit is tried on a centre that is not being shown, so a slip reaches no controller.
void Joiner::on_welcome(CentreIndex centre, const cluster::Welcome& welcome) {
  const CentreIndex other = other_than(centre);
  const auto before = centres_[centre].welcome();
  const bool was_heard = std::exchange(has_welcomed_[centre], true);
  centres_[centre].on_welcome(welcome);
  describe();
  if (!was_heard) {  // Either may have been edited a moment ago.
    untried_until_[other] = reviewed_ + kAdsbLagsBy;
  }
  if (!centres_[other].welcome()) {
    return;
  }
  log_differences();
  const bool sites_differed = sites_differ_;
  compare_sites();
  judgement_told_.reset();
  if (before && has_moved_sites(before->network, welcome.network)) {
    dispute_ = {};
    mended_until_[centre] = sites_differ_ ? SteadyTime{} : reviewed_ + kAdsbLagsBy;
    if (!sites_differed) {
      untried_until_[centre] = reviewed_ + kAdsbLagsBy;
    }
    // While no feed ran, the other may have been edited later still.
    edited_ = sites_differ_ && was_heard ? std::optional(centre) : std::nullopt;
    if (edited_ == preferred_ && is_sound(other)) {
      prefer(other, "alone has moved a station or a beacon");
    }
    first_sound_since_.reset();
  }
}

void Joiner::log_differences() {
  const auto differences =
      network_changes(centres_[0].welcome()->network, centres_[1].welcome()->network);
  if (std::exchange(differences_, differences) == differences) {
    return;
  }
  if (differences.empty()) {
    spdlog::info("the centres' descriptions are the same again");
  } else {
    spdlog::warn(
        "the centres' descriptions differ in {} rows. From the first to the second: {}",
        differences.size(),
        fmt::join(std::span(differences).first(std::min<std::size_t>(differences.size(), 5)),
                  "; "));
  }
}

// The reference point stays, so that no position in its plane leaps.
void Joiner::describe() {
  const auto& own = centres_[preferred_].welcome();
  const cluster::Welcome& from = own ? *own : *centres_[other_than(preferred_)].welcome();
  welcome_ = std::make_shared<const cluster::Welcome>(
      cluster::Welcome{.members = centres_as_members(),
                       .network = from.network,
                       .reference_point = welcome_ && tick_.number > 0 ? welcome_->reference_point
                                                                       : from.reference_point});
}

void Joiner::on_publication(CentreIndex centre, engine::Publication publication, SteadyTime made) {
  const bool had_verdict = centres_[centre].verdict().has_value();
  centres_[centre].on_publication(publication, made);
  if (!had_verdict && centres_[centre].has_yet_to_see()) {
    untried_until_[other_than(centre)] = {};  // Whatever ADS-B says of this one will be new.
  }
  if (centre == preferred_) {
    join(centre, publication, made);
  } else {
    waiting_.push_back({std::move(publication), made});
    while (made - waiting_.front().made > kLongestWait) {
      waiting_.pop_front();
    }
  }
  // With all of its chance on top of a long lead, what waits could be over 750 ms old.
  release_through(centres_[preferred_].reached() - std::max(kChance, kChance / 2 + others_lead()));
}

// By how much sooner the other centre publishes a reply, as its receptions come sooner.
Duration Joiner::others_lead() const {
  const WallTime sent = centres_[preferred_].time();
  const Centre& other = centres_[other_than(preferred_)];
  const SteadyTime there = other.reached() + (by_others_time(preferred_, sent) - other.time());
  return std::clamp<Duration>(centres_[preferred_].reached() - there - tracks_.skew().error(), 0s,
                              Skew::kLargestUnknown);
}

void Joiner::release_through(SteadyTime made) {
  for (; !waiting_.empty() && waiting_.front().made <= made; waiting_.pop_front()) {
    join(other_than(preferred_), waiting_.front().publication, waiting_.front().made);
  }
}

bool Joiner::is_silent(CentreIndex centre) const {
  return centres_[other_than(centre)].reached() - centres_[centre].reached() > kSilentAfter;
}

// Where only one centre's positions contradict ADS-B, the fault is not the aircraft's.
bool Joiner::is_contradicted(CentreIndex centre) const {
  if (reviewed_ < mended_until_[centre]) {
    return false;
  }
  return dispute_.is_lost_by(centre) || (centres_[centre].is_contradicted_by_adsb() &&
                                         !centres_[other_than(centre)].is_contradicted_by_adsb());
}

// Failing ADS-B, the picture that controllers had before an edit stands.
bool Joiner::is_suspect(CentreIndex centre) const {
  return is_contradicted(centre) ||
         (edited_ == centre && dispute_.stands() && !is_contradicted(other_than(centre)));
}

bool Joiner::is_sound(CentreIndex centre) const {
  const Centre& own = centres_[centre];
  return !is_silent(centre) && own.verdict() && !own.is_unfit() && !is_suspect(centre);
}

// One of the descriptions is wrong, and nothing says which.
bool Joiner::is_undecided(const engine::Report& report) const {
  const auto is_moved = [&](StationId id) { return centres_[0].places_elsewhere(id, centres_[1]); };
  return sites_differ_ && !edited_ && !is_suspect(0) && !is_suspect(1) &&
         (dispute_.is_about(report.target) ||
          (dispute_.stands() && std::ranges::any_of(report.stations, is_moved)));
}

// Whether the other centre's reports must wait for its word. A survivor's do not.
bool Joiner::is_witness(CentreIndex centre) const {
  const bool is_lost = is_silent(centre) || (centres_[centre].is_unfit() && one_unfit_since_ &&
                                             reviewed_ - *one_unfit_since_ >= kUnfitFor);
  return !is_lost && edited_ != centre &&
         (!is_suspect(centre) || reviewed_ < untried_until_[other_than(centre)]);
}

// A report does not say which beacons set its clocks, so it rests on them all.
bool Joiner::needs_witness(CentreIndex centre, const engine::Report& report) const {
  const CentreIndex other = other_than(centre);
  return sites_differ_ && is_witness(other) &&
         (beacons_differ_ || centres_[other].contests(report.stations, centres_[centre]));
}

// The skew is found from places, so one that is vague or large may only explain a shift away.
bool Joiner::is_borne_out(const Track& track) const {
  const Duration ahead = tracks_.skew().second_ahead_by();
  const bool is_credible = std::chrono::abs(ahead) + tracks_.skew().error() < Skew::kLargestUnknown;
  return track.views[0] && track.views[1] && agree(states_of(track, is_credible ? ahead : 0s));
}

void Joiner::compare(const Track& track) {
  const auto& [first, second] = track.views;
  if (first && second && first->target.kind == engine::TargetKind::kModeS) {
    dispute_.add(first->target, states_of(track, tracks_.skew().second_ahead_by()),
                 {first->adsb, second->adsb}, tracks_.memory().now);
  }
  if (std::exchange(dispute_is_logged_, dispute_.stands()) != dispute_.stands()) {
    spdlog::warn("the centres' pictures {}",
                 dispute_.stands() ? "differ by over 150 m" : "agree again");
  }
}

void Joiner::review(SteadyTime now) {
  // After a stall of our own, whichever centre is read first would seem to be ahead.
  if (now - std::exchange(reviewed_, now) > kSilentAfter) {
    resumed_ = now;
  }
  if (now - resumed_ < kSilentAfter) {
    return;
  }
  const CentreIndex other = other_than(preferred_);
  const auto since = [now](bool holds, std::optional<SteadyTime>& from) {
    from = holds ? from.value_or(now) : std::optional<SteadyTime>();
    return now - from.value_or(now);
  };
  const Duration first_sound_for = since(is_sound(0), first_sound_since_);
  const Duration unfit_for = since(!is_sound(preferred_) && is_sound(other), unfit_since_);
  since(centres_[0].is_unfit() != centres_[1].is_unfit(), one_unfit_since_);
  if (is_silent(preferred_)) {
    // Silence is better than the picture of a description that is known to be wrong.
    if (!sites_differ_ || (centres_[other].verdict() && !is_suspect(other))) {
      prefer(other, "is silent or late");
    }
  } else if (unfit_since_ && is_suspect(preferred_)) {
    prefer(other, "has the picture that is not borne out");
  } else if (unfit_for >= kUnfitFor) {
    prefer(other, "is unfit");
  } else if (preferred_ == 1 && first_sound_for >= probation_ && !dispute_.stands() &&
             edited_ != 0U) {
    prefer(0, "is no longer needed");
  }
}

void Joiner::prefer(CentreIndex centre, std::string_view why) {
  spdlog::warn("the picture now comes from centre {}, as centre {} {}", centre + 1, preferred_ + 1,
               why);
  const SteadyTime now = centres_[centre].reached();
  if (centre == 1) {
    probation_ = now - preferred_since_ > kLongestProbation
                     ? kFirstProbation
                     : std::min(2 * probation_, kLongestProbation);
  }
  preferred_ = centre;
  tracks_.prefer(centre);
  preferred_since_ = now;
  unfit_since_.reset();
  describe();
  for (const Waiting& waiting : std::exchange(waiting_, {})) {
    join(centre, waiting.publication, waiting.made);
  }
}

void Joiner::join(CentreIndex centre, const engine::Publication& publication, SteadyTime made) {
  const bool is_preferred = centre == preferred_;
  Joined joined{.welcome = welcome_};
  tracks_.advance(std::max(made, tracks_.memory().now));
  for (const engine::Report& report : publication.reports) {
    Track& track = tracks_.follow(centre, centres_[centre], report, edited_ == centre);
    compare(track);
    const SteadyTime sent = made - (publication.tick.time - report.time);
    if (sent < shows_from_ || is_undecided(report) ||
        (!is_preferred && centres_[preferred_].reached() - sent > kOldestFill)) {
      continue;
    }
    if (!admits(track, centre, report)) {
      track.views[centre]->gave_way = is_preferred;
      continue;
    }
    if (tracks_.gives_way(track, centre)) {
      continue;
    }
    if (engine::Report shown = report; tracks_.show(track, centre, shown)) {
      joined.origins[report.seq] = {static_cast<int>(centre + 1), report.target, report.track};
      joined.publication.reports.push_back(std::move(shown));
    } else if (std::exchange(leaves_out_until_, made + kLongestSlot) < made) {
      spdlog::error("new aircraft are left out until the state file has reserved their numbers");
    }
  }
  std::ranges::copy_if(
      publication.adsb, std::back_inserter(joined.publication.adsb), [&](const auto& report) {
        return is_preferred && made - (publication.tick.time - report.time) >= shows_from_;
      });
  for (const engine::TrackEnd& ended : publication.ended) {
    tracks_.on_end(centre, ended.target);
  }
  if (is_preferred && publication.condition && made - status_made_ > kLeastBetweenStatuses) {
    status_made_ = made;
    tracks_.sweep();
    const CentreIndex other = other_than(centre);
    const bool is_up = made - centres_[other].reached() < 1s;
    put_status(centres_[centre], centre, is_up ? &centres_[other] : nullptr, joined.publication);
  }
  joined.publication.ended = tracks_.take_ends();
  if (!is_preferred && joined.origins.empty() && joined.publication.ended.empty()) {
    return;
  }
  const WallTime time = publication.tick.time;
  if (tick_.number == 0 ||
      (is_preferred && (time > tick_.time || time < tick_.time - kSetBackBy))) {
    tick_.time = time;
    made_ = made;
  }
  ++tick_.number;
  joined.publication.tick = {tick_.number, tick_.time, publication.tick.shedding};
  if (made < leaves_out_until_) {  // CAT019 then says that the service is overloaded.
    joined.publication.tick.shedding =
        std::max(publication.tick.shedding, engine::Shedding::kSurplus);
  }
  joined.made = made_;
  joined.lead = lead_if(is_preferred, {centre, publication.tick.number, made});
  sink_(std::move(joined));
}

WallTime Joiner::by_others_time(CentreIndex centre, WallTime time) const {
  const Duration ahead = tracks_.skew().second_ahead_by();
  return centre == 0 ? time + ahead : time - ahead;
}

// Each centre cuts its slots by its own time, and reports once in each. So each of one's slots must
// stand for just one of the other's, the nearest, or a change of centre would skip some.
WallTime Joiner::by_others_slots(CentreIndex centre, WallTime time,
                                 engine::Airspace airspace) const {
  const Duration slot = engine::slot_length(airspace);
  return time +
         slot * std::lround(to_seconds(by_others_time(centre, time) - time) / to_seconds(slot));
}

// `sent` is by the time of the centre that would fill.
bool Joiner::is_needed(std::span<const StationId> stations, WallTime sent) const {
  const CentreIndex other = other_than(preferred_);
  const WallTime earliest = by_others_time(other, sent) - tracks_.skew().error();
  return stands_in() || centres_[preferred_].lacked(stations, earliest, centres_[other]);
}

bool Joiner::stands_in() const {
  return centres_[preferred_].is_unfit() && !centres_[other_than(preferred_)].is_unfit();
}

bool Joiner::trusts_fill(std::span<const StationId> stations) const {
  const CentreIndex other = other_than(preferred_);
  return !is_suspect(other) &&
         (stands_in() ||
          (!dispute_.stands() && centres_[preferred_].accepts(stations, centres_[other])));
}

bool Joiner::may_fill(const Track& track, const engine::Report& report) const {
  const CentreIndex other = other_than(preferred_);
  // The preferred centre's own report of this slot has given way to this one.
  const std::optional<View>& own = track.views[preferred_];
  const bool gave_way =
      own && own->gave_way &&
      by_others_time(other, report.time) - own->state.time < engine::slot_length(own->airspace) &&
      (!track.shown || by_others_slots(preferred_, own->state.time, own->airspace) >=
                           end_of_slot(report.target, track.shown->time, own->airspace));
  if (gave_way && sites_differ_ && is_borne_out(track)) {
    return true;
  }
  return trusts_fill(report.stations) &&
         ((gave_way && track.shown && track.shown->centre == other) ||
          is_needed(report.stations, report.time));
}

bool Joiner::admits(const Track& track, CentreIndex centre, const engine::Report& report) const {
  if ((needs_witness(centre, report) && !is_borne_out(track)) ||
      (centre != preferred_ && !may_fill(track, report))) {
    return false;
  }
  if (!track.shown) {
    return true;
  }
  const Showing& last = *track.shown;
  if (report.time - last.time < engine::kLeastSpacing) {
    return false;
  }
  if (last.centre == centre) {
    return true;
  }
  const WallTime sent = by_others_time(centre, report.time);
  if (sent - last.time < engine::kLeastSpacing + tracks_.skew().error()) {
    return false;  // It may be the same reply.
  }
  const engine::Airspace airspace = track.views[centre]->airspace;
  const auto overdue_in = [&](engine::Airspace slots) {
    return by_others_slots(centre, report.time, slots) -
           end_of_slot(report.target, last.time, slots);
  };
  const Duration overdue = overdue_in(airspace);
  if (centre != preferred_) {
    return overdue >= 0s;
  }
  if (overdue_in(engine::Airspace::kTerminal) < 0s) {  // No airspace has shorter slots.
    return false;
  }
  // An aircraft stays with the centre that fills for it, until that misses a slot or is not needed.
  return overdue >= engine::slot_length(airspace) || is_silent(last.centre) ||
         !trusts_fill(last.stations) || !is_needed(last.stations, sent);
}

}  // namespace wam::feed::joining
