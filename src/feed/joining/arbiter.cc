#include "feed/joining/arbiter.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "geo/geodesy.h"

namespace wam::feed::joining {
namespace {

constexpr double kPromisedM = 150;
// Times the two stated errors. With the same sites, a difference is likelier to be chance.
constexpr double kDeviations = 3;
constexpr Duration kSideBySide = 1s;     // Over more, a turn could part two reports.
constexpr Duration kLongestApart = 6s;   // A slot en route, and the wait for a reply.
constexpr double kManoeuvreMPerS = 60;   // What is allowed for that meanwhile.
constexpr Duration kLatestWitness = 1s;  // Its report could no longer be shown in time.
// Of the difference between the sites. Some of that may be a later slip of the other centre.
constexpr double kLeastMendingShare = 0.25;
// A shorter move cannot break the promise unless it bends the network, which a centre sees itself.
constexpr double kHarmlessMoveM = kPromisedM / 2;

struct Comparison {
  bool agrees = false;
  bool bears_out = false;  // It agrees, and at nearly the same time.
  bool differs = false;
};

// Where ADS-B lies by one centre's position and not the other's, the fault is not the aircraft's.
std::optional<CentreIndex> refuted_by_adsb(const Track& track) {
  for (const CentreIndex centre : {0, 1}) {
    if (track.views[centre]->adsb == engine::AdsbVerdict::kFalse &&
        track.views[other_than(centre)]->adsb == engine::AdsbVerdict::kSound) {
      return centre;
    }
  }
  return std::nullopt;
}

// What no difference between the centres' times could explain.
double across_track_m(const engine::TrackState& first, const engine::TrackState& second) {
  const Eigen::Vector3d along =
      (first.velocity_ecef_m_per_s + second.velocity_ecef_m_per_s).cast<double>().normalized();
  const Eigen::Vector3d between_m = second.ground() - first.ground();
  return (between_m - between_m.dot(along) * along).norm();
}

// The skew is found from places, so one that is vague or large may only explain a shift away. It
// then shows no agreement, though it does keep two reports from counting as different.
Comparison compare(const Track& track, const Skew& skew, bool is_on_moved_site) {
  const engine::TrackState& first = track.views[0]->state;
  engine::TrackState second = track.views[1]->state;
  const double as_dated_m = engine::distance_m(first, second);
  second.time = second.time - skew.second_ahead_by();
  const double unskewed_m = engine::distance_m(first, second);
  const Duration apart = std::chrono::abs(first.time - second.time);
  const Duration longest = std::array{engine::kLeastSpacing, kSideBySide, kLongestApart}.at(
      (first.has_velocity ? 1 : 0) + (second.has_velocity ? 1 : 0));
  if (apart > longest) {
    return {};
  }
  const bool is_credible =
      std::chrono::abs(skew.second_ahead_by()) + skew.error() < Skew::kLargestUnknown;
  const bool agrees = (is_credible || !is_on_moved_site ? unskewed_m : as_dated_m) <= kPromisedM;
  const double stated_m = first.sigma_m + second.sigma_m;
  const double limit_m =
      (is_on_moved_site ? std::max(kPromisedM, stated_m) : kPromisedM + kDeviations * stated_m) +
      kManoeuvreMPerS * std::max(0.0, to_seconds(apart - kSideBySide));
  const bool may_be_skew =
      !is_on_moved_site && !refuted_by_adsb(track) && across_track_m(first, second) <= limit_m;
  return {agrees, agrees && apart <= kSideBySide,
          !may_be_skew && std::min(as_dated_m, unskewed_m) > limit_m};
}

// How far apart two descriptions put each station that `counts` and, if any does, each beacon.
std::vector<double> shifts_m(const Network& first, const Network& second,
                             const std::function<bool(StationId)>& counts) {
  std::vector<double> shifts;
  const auto add = [&](const auto& site, const auto& others, auto key) {
    if (const auto same = std::ranges::find(others, site.*key, key); same != others.end()) {
      shifts.push_back((to_ecef(site.position) - to_ecef(same->position)).norm());
    }
  };
  for (const Station& station : first.stations) {
    if (counts(station.id)) {
      add(station, second.stations, &Station::id);
    }
  }
  if (!shifts.empty()) {
    for (const Beacon& beacon : first.beacons) {
      add(beacon, second.beacons, &Beacon::address);
    }
  }
  return shifts;
}

double sum(const std::vector<double>& all) { return std::accumulate(all.begin(), all.end(), 0.0); }
double largest(const std::vector<double>& all) { return all.empty() ? 0 : std::ranges::max(all); }

}  // namespace

std::vector<StationId> stations_moved_by(double over_m, const Network& first,
                                         const Network& second) {
  std::vector<StationId> ids;
  for (const Station& station : first.stations) {
    const auto is_it = [&](StationId id) { return id == station.id; };
    if (largest(shifts_m(first, second, is_it)) > over_m) {
      ids.push_back(station.id);
    }
  }
  return ids;
}

Arbiter::Arbiter(const Centres& centres, const Judgement& known)
    : centres_(centres),
      dispute_(known.dispute),
      edited_(known.edited),
      is_untried_(known.is_untried),
      acquittal_(known.acquittal) {
  if (!known.networks.empty()) {
    compare_sites();
    find_strays();
  }
}

void Arbiter::find_strays() {
  for (const CentreIndex centre : {0, 1}) {
    strays_[centre] = acquittal_
                          ? stations_moved_by(kHarmlessMoveM, centres_[centre].welcome()->network,
                                              acquittal_->network)
                          : std::vector<StationId>{};
  }
}

void Arbiter::compare_sites() {
  const Network& first = centres_[0].welcome()->network;
  const Network& second = centres_[1].welcome()->network;
  moved_ = moved_stations(first, second);
  beacons_differ_ = has_moved_beacons(first, second);
  sites_differ_ = beacons_differ_ || !moved_.empty();
}

// A report does not say which beacons set its clocks, so it rests on them all.
bool Arbiter::is_moved(StationId station) const {
  return beacons_differ_ || std::ranges::binary_search(moved_, station);
}

// Not if its edit is small beside what parted the centres' sites in the dispute.
bool Arbiter::may_have_mended(CentreIndex centre, const Network& before) const {
  const std::vector<StationId> held = stations_held_against(centre);
  const auto shift_to_m = [&](CentreIndex to) {
    return sum(shifts_m(before, centres_[to].welcome()->network,
                        [&](StationId id) { return std::ranges::binary_search(held, id); }));
  };
  return shift_to_m(centre) >= kLeastMendingShare * shift_to_m(other_than(centre));
}

// Its edit has moved sites on which the pictures agreed, and outweighs any earlier difference.
bool Arbiter::has_left_agreement(CentreIndex centre, const Network& before) const {
  const CentreIndex other = other_than(centre);
  const double moved_m = largest(shifts_m(before, centres_[centre].welcome()->network,
                                          [this](StationId id) { return dispute_.is_agreed(id); }));
  const double apart_m =
      largest(shifts_m(before, centres_[other].welcome()->network, [](StationId) { return true; }));
  if (is_untried_[other] && blamed() != centre) {
    return moved_m > std::min(apart_m, kPromisedM);
  }
  return blamed() == other && apart_m <= kPromisedM && moved_m > kPromisedM;
}

void Arbiter::on_welcome(CentreIndex centre, const Network* before) {
  if (!centres_[other_than(centre)].welcome()) {
    return;
  }
  const bool had_one_picture =
      !dispute_.stands() &&
      std::ranges::any_of(centres_[centre].welcome()->network.stations, [&](const Station& it) {
        return is_moved(it.id) && dispute_.is_agreed(it.id);
      });
  const bool sites_differed = sites_differ_;
  compare_sites();
  told_.reset();
  if (before != nullptr) {
    on_edit(centre, *before, had_one_picture, sites_differed);
  }
  find_strays();
}

void Arbiter::on_edit(CentreIndex centre, const Network& before, bool had_one_picture,
                      bool sites_differed) {
  if (blamed() == other_than(centre) &&
      (!acquittal_ || (acquittal_->centre != centre && strays_[acquittal_->centre].empty()))) {
    acquittal_ = {centre, before, sites_differed};
  }
  if (acquittal_ && acquittal_->centre == centre && !strays_[centre].empty() &&
      dispute_.loser() == centre) {
    dispute_.forget_adsb();  // It has left the description that lost.
  }
  for (const StationId id :
       stations_moved_by(kHarmlessMoveM, before, centres_[centre].welcome()->network)) {
    dispute_.forget_adsb(id);
  }
  const bool is_new = is_untried_[centre] || may_have_mended(centre, before);
  if (sites_differ_ && (had_one_picture || has_left_agreement(centre, before) ||
                        (!sites_differed && !dispute_.is_general()))) {
    dispute_ = {};
    acquittal_.reset();
    edited_ = centre;
    is_untried_ = {};
  } else if (!sites_differ_ || (is_new && is_untried_[other_than(centre)])) {
    dispute_ = {};  // Neither has the description that it was found with.
    acquittal_.reset();
    edited_.reset();
  }
  is_untried_[centre] = is_new || !dispute_.stands();
  dispute_.forget_agreement();
}

// Failing ADS-B, the picture that controllers had before an edit stands.
std::optional<CentreIndex> Arbiter::blamed() const {
  return dispute_.loser() ? dispute_.loser() : edited_;
}

// Each may be wrong in an area of its own, so what was found of some sites says nothing of others.
std::optional<CentreIndex> Arbiter::blamed_on(std::span<const StationId> stations) const {
  if (const auto loser = dispute_.loser_on(stations)) {
    return loser;
  }
  if (acquittal_ && !strays_[acquittal_->centre].empty()) {
    const auto has_strayed = [&](CentreIndex centre) {
      return std::ranges::any_of(
          stations, [&](StationId id) { return std::ranges::binary_search(strays_[centre], id); });
    };
    const CentreIndex other = other_than(acquittal_->centre);
    if (!has_strayed(acquittal_->centre)) {
      return other;
    }
    return acquittal_->is_by_sites && !has_strayed(other) ? std::optional(acquittal_->centre)
                                                          : std::nullopt;
  }
  const bool is_moved_here =
      std::ranges::any_of(stations, [this](StationId id) { return is_moved(id); });
  return is_moved_here && blamed() != edited_ ? std::nullopt : blamed();
}

bool Arbiter::is_wrong(CentreIndex centre) const {
  return dispute_.is_general() && blamed() == centre;
}

bool Arbiter::is_wrong_on(CentreIndex centre, std::span<const StationId> stations) const {
  return (dispute_.is_general() || dispute_.covers(centre, stations)) &&
         blamed_on(stations) == centre;
}

bool Arbiter::is_suspect(CentreIndex centre) const { return sites_differ_ && blamed() == centre; }

Ruling Arbiter::hear(CentreIndex centre, const engine::Report& report, const Track& track,
                     const Skew& skew) {
  const CentreIndex other = other_than(centre);
  const bool is_on_moved_site =
      std::ranges::any_of(report.stations, [this](StationId id) { return is_moved(id); });
  Comparison found;
  if (track.views[other] && track.views[other]->is_evidence) {
    found = compare(track, skew, is_on_moved_site);
  }
  // Other targets are paired by their places, so those say nothing of the centres.
  const bool is_known = report.target.kind == engine::TargetKind::kModeS && !report.shared_address;
  const bool is_contradicted = is_known && found.differs;
  if (is_contradicted) {
    dispute_.on_difference(report.stations, is_on_moved_site, refuted_by_adsb(track));
    is_untried_ = {};
  } else if (is_known && found.agrees) {
    dispute_.on_agreement(report.stations);
  }
  dispute_.on_adsb(centre, report.stations, track.views[centre]->adsb);
  if (is_contradicted) {
    const bool is_isolated = !sites_differ_ && !dispute_.stands();
    const std::optional<CentreIndex> refuted = refuted_by_adsb(track);
    const bool wins =
        is_isolated ? refuted == other : blamed_on(report.stations) == other && refuted != centre;
    return wins ? Ruling::kBelieved : Ruling::kDisputed;
  }
  return found.bears_out ? Ruling::kBelieved : rule_alone(centre, report.stations);
}

Ruling Arbiter::rule_alone(CentreIndex centre, std::span<const StationId> stations) const {
  if (blamed_on(stations) == other_than(centre)) {
    return Ruling::kBelieved;
  }
  if (dispute_.covers(centre, stations)) {
    return Ruling::kDisputed;
  }
  return needs_witness(centre, stations) ? Ruling::kUnconfirmed : Ruling::kBelieved;
}

std::vector<StationId> Arbiter::stations_held_against(CentreIndex centre) const {
  std::vector<StationId> ids;
  if (dispute_.stands()) {
    for (const Station& station : centres_[centre].welcome()->network.stations) {
      if (const std::span one(&station.id, 1);
          dispute_.covers(centre, one) && blamed_on(one) != other_than(centre)) {
        ids.push_back(station.id);
      }
    }
  }
  return ids;
}

// A centre that could not report the aircraft is no evidence against it. But where nothing has yet
// borne out a moved site, a moment's trouble does not excuse that.
bool Arbiter::needs_witness(CentreIndex centre, std::span<const StationId> stations) const {
  const Centre& own = centres_[centre];
  const Centre& witness = centres_[other_than(centre)];
  const bool is_contested = beacons_differ_ || (sites_differ_ && witness.contests(stations, own));
  const bool is_refuted =
      own.is_refuted() && !witness.is_refuted() &&
      std::ranges::none_of(stations, [this](StationId id) { return dispute_.is_agreed(id); });
  if ((!is_contested && !is_refuted) || witness.is_gone() || witness.is_mute() ||
      witness.has_lost_most_of(stations, own)) {
    return false;
  }
  const bool is_untried = std::ranges::any_of(
      stations, [this](StationId id) { return is_moved(id) && !dispute_.is_agreed(id); });
  return is_untried || (!witness.is_silent() && !witness.is_short_of(stations, own) &&
                        own.reached() - witness.reached() < kLatestWitness);
}

void Arbiter::sweep() {
  dispute_.age();
  if (std::exchange(dispute_is_logged_, dispute_.stands()) != dispute_.stands()) {
    spdlog::warn("the centres' pictures {}",
                 dispute_.stands() ? "differ by over 150 m" : "agree again");
  }
}

Judgement Arbiter::judgement() const {
  if (!centres_[0].welcome() || !centres_[1].welcome()) {
    return {};
  }
  return {{centres_[0].welcome()->network, centres_[1].welcome()->network},
          edited_,
          is_untried_,
          dispute_,
          {},
          acquittal_};
}

std::optional<Judgement> Arbiter::take_news() {
  const Gist gist{dispute_.stands(), dispute_.is_general(), blamed()};
  return std::exchange(told_, gist) != gist ? std::optional(judgement()) : std::nullopt;
}

}  // namespace wam::feed::joining
