#include "feed/joining/joiner.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "geo/network_review.h"

namespace wam::feed::joining {
namespace {

// Further than two centres' times differ. It has been set back, and consumers must see that.
constexpr Duration kSetBackBy = 2s;
// Of the promised 1.5 s, as a centre leaves the rest for its own way.
constexpr Duration kOldestFill = engine::kOldestReport + Joiner::kChance;
constexpr Duration kOldestTakenOver = 1s;  // It has yet to connect.
constexpr Duration kLongestWait = 5s;      // For a silent centre that the other may not replace.
// Just after a change of centre, the new one's status may be of the same second as the last.
constexpr Duration kLeastBetweenStatuses = 500ms;

// When the slot ends that a report at `time` has served.
WallTime end_of_slot(const engine::Target& target, WallTime time, engine::Airspace airspace) {
  engine::Cadence cadence(target.kind == engine::TargetKind::kModeS ? target.id : 0);
  cadence.reported(time);
  return cadence.next_due(airspace);
}

const Judgement& judgement_in(const TrackMemory& memory) {
  static const Judgement kNone;
  return memory.judgement && memory.judgement->networks.size() == 2 ? *memory.judgement : kNone;
}

// After a long absence, that the second was preferred says nothing.
CentreIndex preferred_in(const TrackMemory& memory, SteadyTime now) {
  return memory.preferred == 1 && now - memory.now < 1min ? 1 : 0;
}

// The preferred centre need not have a tick before any could be shown.
Centres centres_in(const TrackMemory& memory, SteadyTime now, SteadyTime shows_from) {
  Centres centres{Centre(now), Centre(now)};
  centres[preferred_in(memory, now)] = Centre(shows_from);
  const Judgement& known = judgement_in(memory);
  for (CentreIndex centre = 0; centre < known.networks.size(); ++centre) {
    centres[centre].on_welcome({.network = known.networks[centre]});
    if (known.edited == centre) {
      centres[centre].on_edit();  // It may have been a moment ago.
    }
  }
  return centres;
}

std::optional<Joined::Lead> lead_if(bool is_preferred, Joined::Lead lead) {
  return is_preferred ? std::optional(lead) : std::nullopt;
}

}  // namespace

// A feed before this one may have shown any earlier reply, by either centre's time. Its tracks say
// which it did, unless sites that differ kept them from being paired.
Joiner::Joiner(std::function<void(Joined)> sink, SteadyTime now, TrackMemory memory, Recall recall)
    : sink_(std::move(sink)),
      shows_from_(now + Skew::kLargestUnknown),
      centres_(centres_in(memory, now, shows_from_)),
      arbiter_(centres_, judgement_in(memory)),
      preference_(preferred_in(memory, now), now),
      tracks_(std::move(memory), now),
      reviewed_(now),
      heard_(now),
      resumed_(now) {
  tracks_.prefer(preferred());
  if (recall == Recall::kWhole && !arbiter_.sites_differ()) {
    shows_from_ = now - kOldestTakenOver;
  }
}

TrackMemory Joiner::to_save() {
  tracks_.numbers().reserve(tracks_.now());
  return memory();
}

TrackMemory Joiner::last_to_save() {
  tracks_.numbers().give_up_reserve();
  return memory();
}

TrackMemory Joiner::memory() const {
  TrackMemory all = tracks_.memory();
  all.judgement = arbiter_.judgement();
  return all;
}

TrackMemory Joiner::take_news() {
  TrackMemory news = tracks_.take_news();
  news.judgement = arbiter_.take_news();
  return news;
}

void Joiner::on_welcome(CentreIndex centre, const cluster::Welcome& welcome) {
  if (centre == preferred()) {
    hear_what_was_put_off();
  }
  const auto before = centres_[centre].welcome();  // It is replaced below.
  const bool is_edit = before && has_moved_sites(before->network, welcome.network);
  if (is_edit) {
    if (centre == standby() && !waiting_.empty()) {  // They are of the description before.
      release_through(std::ranges::max(waiting_ | std::views::transform(&Waiting::made)));
    }
    centres_[centre].on_edit();
    tracks_.on_edit(centre);
  }
  has_welcomed_[centre] = true;
  centres_[centre].on_welcome(welcome);
  arbiter_.on_welcome(centre, is_edit ? &before->network : nullptr);
  describe();
  if (has_welcomed_[other_than(centre)]) {
    log_differences();
  }
  review(reviewed_);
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
  const cluster::Welcome& from =
      *centres_[has_welcomed_[preferred()] ? preferred() : standby()].welcome();
  welcome_ = std::make_shared<const cluster::Welcome>(
      cluster::Welcome{.members = centres_as_members(),
                       .network = from.network,
                       .reference_point = welcome_ && tick_.number > 0 ? welcome_->reference_point
                                                                       : from.reference_point});
}

void Joiner::on_publication(CentreIndex centre, engine::Publication publication, SteadyTime made) {
  if (centre == preferred() &&
      (!put_off_.empty() || (arbiter_.sites_differ() && has_just_resumed()))) {
    put_off_.push_back({std::move(publication), made});
  } else {
    hear(centre, std::move(publication), made);
  }
}

void Joiner::hear_what_was_put_off() {
  for (Waiting& waiting : std::exchange(put_off_, {})) {
    hear(preferred(), std::move(waiting.publication), waiting.made);
  }
}

void Joiner::hear(CentreIndex centre, engine::Publication publication, SteadyTime made) {
  centres_[centre].on_publication(publication, made);
  centres_[other_than(centre)].on_others_publication(publication, made,
                                                     reviewed_ - std::exchange(heard_, reviewed_));
  if (centre == preferred()) {
    join(centre, publication, made);
  } else {
    waiting_.push_back({std::move(publication), made});
    while (made - waiting_.front().made > kLongestWait) {
      waiting_.pop_front();
    }
  }
  // With all of its chance on top of a long lead, what waits could be over 750 ms old.
  release_through(centres_[preferred()].reached() - std::max(kChance, kChance / 2 + others_lead()));
}

// By how much sooner the other centre publishes a reply, as its receptions come sooner.
Duration Joiner::others_lead() const {
  const WallTime sent = centres_[preferred()].time();
  const Centre& other = centres_[standby()];
  const SteadyTime there = other.reached() + (by_others_time(preferred(), sent) - other.time());
  return std::clamp<Duration>(centres_[preferred()].reached() - there - tracks_.skew().error(), 0s,
                              Skew::kLargestUnknown);
}

void Joiner::release_through(SteadyTime made) {
  for (; !waiting_.empty() && waiting_.front().made <= made; waiting_.pop_front()) {
    join(standby(), waiting_.front().publication, waiting_.front().made);
  }
}

void Joiner::review(SteadyTime now) {
  // After a stall of our own, whichever centre is read first would seem to be ahead.
  if (now - std::exchange(reviewed_, now) > Centre::kLateAfter) {
    resumed_ = now;
  }
  if (has_just_resumed()) {
    return;
  }
  hear_what_was_put_off();
  if (const auto why = preference_.review(centres_, arbiter_, now)) {
    spdlog::warn("the picture now comes from centre {}, as centre {} {}", preferred() + 1,
                 standby() + 1, *why);
    tracks_.prefer(preferred());
    describe();
    for (const Waiting& waiting : std::exchange(waiting_, {})) {
      join(preferred(), waiting.publication, waiting.made);
    }
  }
}

void Joiner::join(CentreIndex centre, const engine::Report& report, SteadyTime sent,
                  Joined& joined) {
  const bool is_preferred = centre == preferred();
  Track& track =
      tracks_.follow(centre, centres_[centre], report, arbiter_.suspicion(report.stations));
  View& view = *track.views[centre];
  view.ruling = arbiter_.hear(centre, report, track, tracks_.skew());
  view.is_too_old =
      sent < shows_from_ || (!is_preferred && centres_[preferred()].reached() - sent > kOldestFill);
  if (view.is_too_old) {
    return;
  }
  if (view.ruling != Ruling::kBelieved || !admits(track, centre, report)) {
    view.gave_way = is_preferred || view.ruling != Ruling::kBelieved;
  } else if (arbiter_.is_wrong_on(other_than(centre), report.stations) ||
             !tracks_.gives_way(track, centre)) {
    joined.origins[report.seq] = {static_cast<int>(centre + 1), report.target, report.track};
    tracks_.show(track, centre, joined.publication.reports.emplace_back(report));
    if (may_be_unpaired(report)) {
      for (const StationId id : report.stations) {
        WallTime& through = mode_ac_through_[centre][id];
        through = through - report.time > kSetBackBy ? report.time : std::max(through, report.time);
      }
    }
  }
}

void Joiner::join(CentreIndex centre, const engine::Publication& publication, SteadyTime made) {
  const bool is_preferred = centre == preferred();
  Joined joined{.welcome = welcome_};
  tracks_.advance(made);
  for (const engine::Report& report : publication.reports) {
    join(centre, report, made - (publication.tick.time - report.time), joined);
  }
  // Each says whether the centre's own position bears it out.
  const bool gives_adsb = is_preferred && !census_.is_shut_out[centre];
  std::ranges::copy_if(
      publication.adsb, std::back_inserter(joined.publication.adsb), [&](const auto& report) {
        return gives_adsb && made - (publication.tick.time - report.time) >= shows_from_;
      });
  for (const engine::TrackEnd& ended : publication.ended) {
    tracks_.on_end(centre, ended.target);
  }
  if (is_preferred && publication.condition && made - status_made_ > kLeastBetweenStatuses) {
    status_made_ = made;
    tracks_.sweep();
    arbiter_.sweep();
    census_ = take_census(tracks_, arbiter_);
    put_status(centres_, centre, census_, joined.publication);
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
  const CentreIndex other = standby();
  const WallTime earliest = by_others_time(other, sent) - tracks_.skew().error();
  return stands_in() || centres_[preferred()].lacked(stations, earliest, centres_[other]);
}

bool Joiner::stands_in() const {
  return centres_[preferred()].is_unfit() && !centres_[standby()].is_unfit();
}

bool Joiner::trusts_fill(std::span<const StationId> stations) const {
  return stands_in() || centres_[preferred()].accepts(stations, centres_[standby()]);
}

bool Joiner::may_fill(const Track& track, const engine::Report& report) const {
  const CentreIndex other = standby();
  // The preferred centre's own report of this slot has given way to this one, or was too old.
  const std::optional<View>& own = track.views[preferred()];
  const bool gave_way =
      own && (own->gave_way || own->is_too_old) &&
      by_others_time(other, report.time) - own->state.time < engine::slot_length(own->airspace) &&
      (!track.shown || by_others_slots(preferred(), own->state.time, own->airspace) >=
                           end_of_slot(report.target, track.shown->time, own->airspace));
  if ((gave_way && own->ruling != Ruling::kBelieved) ||
      (arbiter_.suspicion(report.stations).blamed == preferred() &&
       arbiter_.rule_alone(preferred(), report.stations) != Ruling::kBelieved)) {
    return true;
  }
  // Its silence is no doubt if it may have served this slot in a tick that the feed did not get.
  const WallTime slot_ago =
      by_others_time(other, report.time) - engine::slot_length(track.views[other]->airspace);
  const bool may_be_unheard = own && !own->ended && own->state.time < slot_ago &&
                              !centres_[preferred()].is_unbroken_since(slot_ago);
  return trusts_fill(report.stations) &&
         ((gave_way && (own->is_too_old || (track.shown && track.shown->centre == other))) ||
          may_be_unheard || is_needed(report.stations, report.time));
}

// Only their places pair Mode A/C targets.
bool Joiner::may_be_unpaired(const engine::Report& report) const {
  return report.target.kind == engine::TargetKind::kModeAc && arbiter_.sites_differ();
}

// The other centre may have shown this reply as another target's. One that has lacked some of its
// stations may have too, but that must not keep a target out for good.
bool Joiner::may_repeat(const Track& track, CentreIndex centre,
                        const engine::Report& report) const {
  const CentreIndex other = other_than(centre);
  if (report.target.kind != engine::TargetKind::kModeAc ||
      (track.views[other] && track.views[other]->is_evidence)) {
    return false;
  }
  const WallTime sent = by_others_time(centre, report.time);
  const auto has_passed = [&](StationId id) {
    const auto through = mode_ac_through_[other].find(id);
    return through != mode_ac_through_[other].end() &&
           sent - through->second < engine::kLeastSpacing + tracks_.skew().error() &&
           through->second - sent < kLongestWait;
  };
  return std::ranges::any_of(report.stations, has_passed) &&
         (tracks_.now() - track.views[centre]->followed_since < kOldestFill ||
          !centres_[other].lacked(report.stations, sent, centres_[centre]));
}

bool Joiner::admits(const Track& track, CentreIndex centre, const engine::Report& report) const {
  if ((centre != preferred() && !may_fill(track, report)) || may_repeat(track, centre, report)) {
    return false;
  }
  // Time may have been set back since.
  if (!track.shown || tracks_.now() - track.shown->at > 1min) {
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
  // At the edge of an airspace, the preferred centre is trusted to know the length of its slots.
  return overdue_in(airspace) >= 0s ||
         (centre == preferred() && overdue_in(engine::Airspace::kTerminal) >= 0s &&
          !is_needed(last.stations, sent));
}

}  // namespace wam::feed::joining
