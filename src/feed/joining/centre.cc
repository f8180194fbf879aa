#include "feed/joining/centre.h"

#include <algorithm>

#include "engine/report_place.h"

namespace wam::feed::joining {
namespace {

// Once its stations are back, a centre takes this long to find a Mode A/C aircraft and trust it.
constexpr Duration kTracksReturnWithin = 6s;
// Centres that both get a station back may note that one look apart.
constexpr Duration kOneLook = 1500ms;

// In a list by rising key.
template <class Row>
const Row* find_in(const std::vector<Row>& rows, StationId id, StationId Row::*key) {
  const auto found = std::ranges::lower_bound(rows, id, {}, key);
  return found != rows.end() && (*found).*key == id ? &*found : nullptr;
}

template <class Site>
bool has_moved(const std::vector<Site>& ours, const std::vector<Site>& theirs,
               StationId Site::*key) {
  return std::ranges::any_of(ours, [&](const Site& site) {
    const Site* same = find_in(theirs, site.*key, key);
    return same != nullptr && same->position != site.position;
  });
}

}  // namespace

bool has_moved_beacons(const Network& first, const Network& second) {
  return has_moved(first.beacons, second.beacons, &Beacon::address);
}

bool has_moved_sites(const Network& first, const Network& second) {
  return has_moved(first.stations, second.stations, &Station::id) ||
         has_moved_beacons(first, second);
}

void Centre::on_welcome(const cluster::Welcome& welcome) {
  welcome_ = std::make_shared<const cluster::Welcome>(welcome);
  sites_ = std::make_shared<const engine::Sites>(
      std::shared_ptr<const Network>(welcome_, &welcome_->network));
}

void Centre::on_publication(const engine::Publication& publication, SteadyTime made) {
  reached_ = made;
  time_ = publication.tick.time;
  lacks_ = publication.lacks;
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

std::uint64_t Centre::branch() const {
  return welcome_ && !welcome_->lineage.empty() ? welcome_->lineage.back().id : 0;
}

bool Centre::is_unfit() const { return verdict_ && verdict_->fitness == engine::Fitness::kUnfit; }

bool Centre::is_contradicted_by_adsb() const {
  return verdict_ && verdict_->has(engine::Cause::kAdsbDisagrees);
}

bool Centre::has_yet_to_see() const {
  return verdict_ &&
         (verdict_->has(engine::Cause::kNoStationYet) ||
          verdict_->has(engine::Cause::kMostlyBlind)) &&
         !is_contradicted_by_adsb();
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

// Where the descriptions differ, doubt of our own place for a station speaks for the other's, and
// trust in it against.
bool Centre::accepts(std::span<const StationId> stations, const Centre& other) const {
  return std::ranges::all_of(
      stations, [&](StationId id) { return doubts(id) == places_elsewhere(id, other); });
}

bool Centre::lacked(std::span<const StationId> stations, WallTime sent, const Centre& other) const {
  return sheds_ || std::ranges::any_of(stations, [&](StationId id) {
           const engine::Lack* lack = find_in(lacks_, id, &engine::Lack::station);
           return (lack != nullptr ? lack->heard_through < sent : calls_silent(id)) ||
                  absent_until(id) > other.absent_until(id) + kOneLook || station(id) == nullptr ||
                  places_elsewhere(id, other);
         });
}

}  // namespace wam::feed::joining
