#include "feed/joining/centre.h"

#include <algorithm>

#include "engine/report_place.h"

namespace wam::feed::joining {
namespace {

// Once its stations are back, a centre takes this long to find a Mode A/C aircraft and trust it.
constexpr Duration kTracksReturnWithin = 6s;
// Centres that both get a station back may note that one look apart.
constexpr Duration kOneLook = 1500ms;
// Two centres' reports of one slot, whose times may differ.
constexpr Duration kOneReplyWithin = 750ms;
// With that, longer than centres that start together differ in finding their clocks.
constexpr Duration kMuteAfter = 2500ms;
constexpr Duration kLongestTick = 5 * engine::kTickLength;  // A longer one may have cost reports.
constexpr Duration kAdsbLasts = 7s;  // A report repeats a comparison for so long.
// Two positions that are over 150 m apart cannot both be borne out.
constexpr std::uint32_t kBorneOutWithinDm = 750;
constexpr std::uint32_t kRefutedFromDm = 1500;

// In a list by rising key.
template <class Row>
const Row* find_in(const std::vector<Row>& rows, StationId id, StationId Row::*key) {
  const auto found = std::ranges::lower_bound(rows, id, {}, key);
  return found != rows.end() && (*found).*key == id ? &*found : nullptr;
}

template <class Site>
std::vector<StationId> moved(const std::vector<Site>& ours, const std::vector<Site>& theirs,
                             StationId Site::*key) {
  std::vector<StationId> ids;
  for (const Site& site : ours) {
    const Site* same = find_in(theirs, site.*key, key);
    if (same != nullptr && same->position != site.position) {
      ids.push_back(site.*key);
    }
  }
  return ids;
}

}  // namespace

bool has_moved_beacons(const Network& first, const Network& second) {
  return !moved(first.beacons, second.beacons, &Beacon::address).empty();
}

std::vector<StationId> moved_stations(const Network& first, const Network& second) {
  return moved(first.stations, second.stations, &Station::id);
}

bool has_moved_sites(const Network& first, const Network& second) {
  return !moved_stations(first, second).empty() || has_moved_beacons(first, second);
}

void Centre::on_welcome(const cluster::Welcome& welcome) {
  welcome_ = std::make_shared<const cluster::Welcome>(welcome);
  sites_ = std::make_shared<const engine::Sites>(
      std::shared_ptr<const Network>(welcome_, &welcome_->network));
}

void Centre::on_edit() {
  stale_adsb_for_ = kAdsbLasts;
  unbroken_since_ = time_;
}

void Centre::on_publication(const engine::Publication& publication, SteadyTime made) {
  is_heard_ = true;
  unheard_for_ = {};
  for (const engine::Report& report : publication.reports) {
    reported_ = made;
    unanswered_.reset();
    if (report.adsb != engine::AdsbVerdict::kNotHeard) {
      is_refuted_ = report.adsb == engine::AdsbVerdict::kFalse;
    }
  }
  if (std::chrono::abs(publication.tick.time - time_) > kLongestTick) {
    has_looked_ = false;
  }
  if (!std::exchange(has_looked_, has_looked_ || publication.condition)) {
    unbroken_since_ = publication.tick.time;
  }
  stale_adsb_for_ -=
      std::min(stale_adsb_for_, std::clamp<Duration>(made - reached_, 0s, kLateAfter));
  reached_ = made;
  time_ = publication.tick.time;
  lacks_ = publication.lacks;
  for (const engine::Lack& lack : lacks_) {
    if (time_ - lack.heard_through > engine::kOldestReport) {
      outages_[lack.station] = {lack.heard_through, time_};
    }
  }
  sheds_ =
      publication.tick.shedding >= engine::Shedding::kSurplus || publication.tick.put_off_pct > 0;
  if (!publication.condition) {
    return;
  }
  condition_ = publication.condition;
  verdict_ = publication.verdict;
  for (const StationId id : condition_->silent_stations) {
    absent_[id] = made;
  }
  doubted_.clear();
  for (const StationId id : condition_->unusable_stations) {
    if (find_in(lacks_, id, &engine::Lack::station) != nullptr) {
      absent_[id] = made;
    } else {
      doubted_.push_back(id);
    }
  }
  std::erase_if(absent_, [&](const auto& it) { return made - it.second > kTracksReturnWithin; });
}

void Centre::on_others_publication(const engine::Publication& publication, SteadyTime made,
                                   Duration after) {
  unheard_for_ += std::min(after, kLateAfter / 2);
  if (publication.reports.empty() || made - reported_ < kOneReplyWithin) {
    return;
  }
  if (!unanswered_) {
    unanswered_.emplace(made, made);
  } else if (unanswered_->second - unanswered_->first < kMuteAfter) {
    unanswered_->second = made;
  }
}

bool Centre::is_mute() const {
  return unanswered_ && unanswered_->second - unanswered_->first >= kMuteAfter &&
         reached_ - unanswered_->second > kOneReplyWithin &&
         reached_ - reported_ >
             engine::slot_length(engine::Airspace::kEnRoute) + engine::kOldestReport;
}

std::uint64_t Centre::branch() const {
  return welcome_ && !welcome_->lineage.empty() ? welcome_->lineage.back().id : 0;
}

bool Centre::is_unfit() const { return verdict_ && verdict_->fitness == engine::Fitness::kUnfit; }

bool Centre::is_contradicted_by_adsb() const {
  return verdict_ && verdict_->has(engine::Cause::kAdsbDisagrees);
}

engine::AdsbVerdict Centre::adsb_on(const engine::Report& report) const {
  using enum engine::AdsbVerdict;
  if (report.adsb == kFalse || report.adsb_distance_dm > kRefutedFromDm) {
    return kFalse;
  }
  return report.adsb_distance_dm > kBorneOutWithinDm || stale_adsb_for_ > 0s ? kNotHeard
                                                                             : report.adsb;
}

engine::Airspace Centre::airspace_of(const engine::Report& report) const {
  return sites_ ? engine::airspace_at(engine::ground_of(report), *sites_)
                : engine::Airspace::kEnRoute;
}

const Station* Centre::station(StationId id) const {
  return welcome_ ? find_in(welcome_->network.stations, id, &Station::id) : nullptr;
}

SteadyTime Centre::absent_until(StationId id) const {
  const auto found = absent_.find(id);
  return found != absent_.end() ? found->second : SteadyTime{};
}

bool Centre::calls_silent(StationId id) const {
  return condition_ && std::ranges::binary_search(condition_->silent_stations, id);
}

bool Centre::doubts(StationId id) const { return std::ranges::binary_search(doubted_, id); }

bool Centre::places_elsewhere(StationId id, const Centre& other) const {
  const Station* ours = station(id);
  const Station* theirs = other.station(id);
  return ours != nullptr && theirs != nullptr && ours->enabled &&
         ours->position != theirs->position;
}

bool Centre::contests(std::span<const StationId> stations, const Centre& other) const {
  return std::ranges::any_of(
      stations, [&](StationId id) { return places_elsewhere(id, other) && !doubts(id); });
}

bool Centre::was_out(StationId id, WallTime sent) const {
  const auto outage = outages_.find(id);
  return outage != outages_.end() && outage->second.first < sent &&
         sent <= outage->second.second + engine::kTickLength;
}

bool Centre::has_lost(StationId id, const Centre& other) const {
  return absent_until(id) > other.absent_until(id) + kOneLook || station(id) == nullptr;
}

bool Centre::is_short_of(std::span<const StationId> stations, const Centre& other) const {
  return lacked(stations, time_, other);
}

bool Centre::has_lost_most_of(std::span<const StationId> stations, const Centre& other) const {
  const auto is_lost = [&](StationId id) {
    const engine::Lack* lack = find_in(lacks_, id, &engine::Lack::station);
    const bool is_back = lack != nullptr && time_ - lack->heard_through < kLateAfter;
    return has_lost(id, other) && calls_silent(id) && !is_back;
  };
  return 2 * std::ranges::count_if(stations, is_lost) > std::ssize(stations);
}

// Where the descriptions differ, doubt of our own place for a station speaks for the other's.
bool Centre::accepts(std::span<const StationId> stations, const Centre& other) const {
  return std::ranges::all_of(
      stations, [&](StationId id) { return !doubts(id) || places_elsewhere(id, other); });
}

bool Centre::lacked(std::span<const StationId> stations, WallTime sent, const Centre& other) const {
  return sheds_ || sent < unbroken_since_ || std::ranges::any_of(stations, [&](StationId id) {
           const engine::Lack* lack = find_in(lacks_, id, &engine::Lack::station);
           return (lack != nullptr ? lack->heard_through < sent : calls_silent(id)) ||
                  was_out(id, sent) || has_lost(id, other) ||
                  (doubts(id) && places_elsewhere(id, other));
         });
}

}  // namespace wam::feed::joining
