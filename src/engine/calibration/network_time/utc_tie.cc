#include "engine/calibration/network_time/utc_tie.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

constexpr std::size_t kFewestClocks = 3;
// A remembered hand-over counts as recent while one that is recent comes this close to it.
constexpr Duration kBorneOut = 20ms;

// Stamps are of use while the standard error of their median is below what hand-overs add.
constexpr double kWorstStampErrorNs = to_ns(8ms);
constexpr double kMedianErrorPerDeviation = 1.86;  // For a normal spread, times 1 / sqrt(count).
// Crystals, even of one make, differ in rate by more than this. They drift off UTC together, so
// they may lie no further before the hand-overs than a prompt link explains.
constexpr double kDisciplinedRate = 100e-9;
constexpr double kCrystalsMostBehindNs = to_ns(60ms);
// Disciplined clocks err by about whole seconds or not at all, and a link by satellite takes 0.6 s.
constexpr double kDisciplinedMostBehindNs = to_ns(750ms);
constexpr double kLongestFadeNs = to_ns(125ms);
// A stamp after its hand-over blames the wall clocks only if it is GPS time. Counters that agents
// have set are all late, but differ by more than this.
constexpr double kGpsDeviationNs = to_ns(3ms);
constexpr double kGpsMostAheadNs = to_ns(100ms);
// Five times the backlog that links are expected to have.
constexpr double kLongestLagNs = to_ns(10s);

// The quickest hand-over of a prompt link takes up to this.
constexpr double kPromptNs = to_ns(30ms);
// An airliner's position is of no use with more doubt than this.
constexpr Duration kMostDoubt = 500ms;

// Cells are still joining in the first seconds.
constexpr Duration kSettlingTime = 3s;
constexpr Duration kFarOff = 50ms;
// No change of mind between stamps and agents is so large: it is the clocks that have stepped.
constexpr Duration kStepped = 400ms;
constexpr Duration kIslandFarOff = 10ms;
// Slewing is for the jitter of hand-overs, which stamps do not have.
constexpr Duration kFarOffStamps = 5ms;
// A crystal that is 100 ppm off strays 3 ms in this time.
constexpr Duration kCoastsFor = 30s;
constexpr int kSlewOneIn = 1000;

// From an agent to a tick, by their two clocks. The median of all agents.
Duration usual_transit(const Records& records) {
  std::vector<Duration> transits;
  for (const StationRecord& station : records.stations) {
    if (station.adjusted && station.delivery.hand_overs) {
      transits.push_back(station.delivery.hand_overs->recent.transit);
    }
  }
  return transits.empty() ? Duration{} : median(transits);
}

// One that is fast hands receptions over after the tick that holds them.
Duration fast_by(const HandOver& hand_over, Duration usual) {
  return std::min(usual, Duration{}) - hand_over.transit - kLinkSpread;
}

// A fast wall clock only loosens its own bound, so it matters only if most of an island's are fast.
// A minority that seems so may just have the prompt links, while tick time lags.
Duration fast_together(const Records& records, const Island& island, Duration usual) {
  std::vector<Duration> all;
  for (const StationIndex index : island.stations) {
    if (const auto& hand_overs = records.stations[index].delivery.hand_overs) {
      all.push_back(fast_by(hand_overs->recent, usual));
    }
  }
  const Duration middle = all.empty() ? Duration{} : median(all);
  return middle > 0s ? middle + kLinkSpread : 0s;
}

// Each is one station's word on UTC less network time, or on the rate of its clock.
struct Votes {
  std::vector<StationIndex> stations;
  std::vector<double> stamps_ns;
  std::vector<double> gnss_ns;  // Those of `stamps_ns` that are declared to be by GNSS.
  std::vector<double> recent_ns;
  std::vector<double> remembered_ns;
  std::vector<double> ticks_ns;  // The tick that holds a reception comes after it too.
  std::vector<double> rates;
  std::vector<double> held_up_ns;  // By which a link is known to have fallen behind.
  std::vector<double> least_leads_ns;
  std::size_t stepped_back = 0;
};

Votes votes_of(const Records& records, const Island& island, Duration transit) {
  Votes votes;
  const Duration most_fast = fast_together(records, island, transit);
  for (const StationIndex index : island.stations) {
    const StationRecord& station = records.stations[index];
    if (!station.delivery.hand_overs) {
      continue;
    }
    const HandOver& recent = station.delivery.hand_overs->recent;
    const HandOver& remembered = station.delivery.hand_overs->remembered;
    const auto& map = station.adjusted->map;
    // A slow wall clock must not count as a quick hand-over. Its receptions seem to take longer to
    // reach a tick than most do, and then the ticks speak for it.
    const Duration slow = std::max(recent.transit - transit - kLinkSpread, Duration{});
    const Duration to_tick = -std::min(fast_by(recent, transit), most_fast);
    const Duration fast = std::max(-to_tick, Duration{});
    votes.ticks_ns.push_back(-map.ns_after(NetworkTime{recent.at.ns} + to_tick, recent.heard));
    votes.stamps_ns.push_back(-map.ns_after(NetworkTime{map.from.ns}, map.from));
    if (station.gnss.state != GnssState::kUnknown) {
      votes.gnss_ns.push_back(votes.stamps_ns.back());
    }
    const HandOver& quickest = recent.lead() < remembered.lead() + kBorneOut ? remembered : recent;
    votes.recent_ns.push_back(
        -map.ns_after(NetworkTime{quickest.at.ns} + (slow - fast), quickest.heard));
    votes.remembered_ns.push_back(-map.ns_after(NetworkTime{remembered.at.ns}, remembered.heard));
    votes.rates.push_back(map.rate);
    votes.stations.push_back(index);
    votes.held_up_ns.push_back(to_ns(station.delivery.hand_overs->held_up()));
    votes.least_leads_ns.push_back(
        to_ns(station.delivery.hand_overs->least_lead.value_or(remembered.lead())));
    votes.stepped_back += station.delivery.stamp_is_behind(recent) ? 1 : 0;
  }
  return votes;
}

// Clocks that have leapt ahead together seem the quickest until beacons have put them right. But
// they hear no transmission that the others go on to hear, as links that have caught up do.
void drop_early_minority(Votes& votes, const Records& records, const UtcTie& tie) {
  const auto is_early = [&](double ns) { return ns < to_ns(tie.utc_less_network - kLeap); };
  if (2 * std::ranges::count_if(votes.recent_ns, is_early) > std::ssize(votes.recent_ns)) {
    return;
  }
  const auto has_caught_up = [&](StationIndex index) {
    return std::ranges::any_of(records.beacons, [&](const BeaconRecord& beacon) {
      return std::ranges::count(beacon.cell.paths(), index, &Path::index) > 0 &&
             beacon.cell.confirms_early(records.stations[index].id, [&](CellTime sent) {
               return tie.to_utc(beacon.to_network(sent)) - kLeap;
             });
    });
  };
  std::vector<double> kept_ns;
  for (std::size_t i = 0; i < votes.stations.size(); ++i) {
    if (!is_early(votes.recent_ns[i]) || has_caught_up(votes.stations[i])) {
      kept_ns.push_back(votes.recent_ns[i]);
    }
  }
  votes.recent_ns = std::move(kept_ns);
}

// Most of `values` lie within this of their median.
double median_deviation(std::vector<double> values) {
  const double middle = median(values);
  for (double& value : values) {
    value = std::abs(value - middle);
  }
  return median(values);
}

// All of `ns` up to `limit_ns`, and then ever less, so that a drift causes no leap.
double believed_ns(double ns, double limit_ns) {
  if (ns <= limit_ns) {
    return std::max(0.0, ns);
  }
  const double fade_ns = std::min(limit_ns, kLongestFadeNs);
  return ns < limit_ns + fade_ns ? limit_ns * (1 - (ns - limit_ns) / fade_ns) : 0;
}

// What one island's stations say of UTC less network time.
struct Opinion {
  std::size_t count = 0;
  double own_ns = 0;                // By them alone.
  std::optional<double> stamps_ns;  // If they agree, and only links or wall clocks say otherwise.
  bool disciplined = false;
  double latest_ns = 0;             // By the hand-overs.
  double held_up_ns = 0;            // Of that, what the links are known to have added.
  std::optional<double> agreed_ns;  // By the stamps, if they agree.
  // If they do not: by those that are declared to follow GNSS, or as stamps lately had it.
  std::optional<double> hint_ns;
  // The most by which they lie before the hand-overs that slow stamps and late links both explain.
  double either_ns = 0;
  bool is_checked = false;  // The stamps would show a delay that every link has always had.

  [[nodiscard]] bool bears_out_stamps() const {
    return stamps_ns && std::abs(*stamps_ns - own_ns) < to_ns(1ms);
  }

  [[nodiscard]] bool is_by_stamps(double chosen_ns) const {
    return agreed_ns && std::abs(chosen_ns - *agreed_ns) < to_ns(1ms);
  }

  // A hint checks nothing, so it takes out only what a prompt link explains.
  void take_hint(double ns) {
    hint_ns = ns;
    own_ns -= believed_ns(latest_ns - ns, kCrystalsMostBehindNs);
  }

  // How far it may be from `chosen_ns` and still be slewed, or left alone.
  [[nodiscard]] Duration tolerance(double chosen_ns, bool is_largest) const {
    if (is_by_stamps(chosen_ns) || (hint_ns && std::abs(chosen_ns - *hint_ns) < to_ns(1ms))) {
      return kFarOffStamps;
    }
    return is_largest ? kFarOff : kIslandFarOff;
  }

  // From `chosen_ns` to the farthest time that the same receptions allow.
  [[nodiscard]] double doubt_ns(double chosen_ns) const {
    const double from_stamps_ns = chosen_ns - agreed_ns.value_or(chosen_ns);
    const double doubt_ns =
        std::min(either_ns, std::max(from_stamps_ns, latest_ns - kPromptNs - chosen_ns));
    return std::max({doubt_ns, is_by_stamps(chosen_ns) ? 0 : kPromptNs + held_up_ns,
                     hint_ns ? latest_ns - chosen_ns : 0});
  }
};

Opinion opinion_of(Votes votes, const UtcTie& tie, WallTime tick_time) {
  Opinion opinion{votes.stamps_ns.size()};
  if (opinion.count < kFewestClocks) {
    return opinion;
  }
  const double latest_ns =
      std::min(ranked(votes.recent_ns, 1 + opinion.count / 32), median(votes.remembered_ns));
  opinion.own_ns = opinion.latest_ns = latest_ns;
  opinion.held_up_ns = median(votes.held_up_ns);
  const double deviation_ns = median_deviation(votes.stamps_ns);
  if (kMedianErrorPerDeviation * deviation_ns >=
      kWorstStampErrorNs * std::sqrt(static_cast<double>(opinion.count))) {
    // As in the pieces that a mixed network is in after a stop.
    const double coasted_ns = to_ns(tie.utc_less_network);
    if (!votes.gnss_ns.empty()) {
      opinion.take_hint(median(votes.gnss_ns));
    } else if (tie.all_stamped_at && tick_time - *tie.all_stamped_at < kCoastsFor &&
               latest_ns - coasted_ns < kCrystalsMostBehindNs) {
      opinion.take_hint(coasted_ns);
    }
    return opinion;
  }
  opinion.disciplined = median_deviation(votes.rates) < kDisciplinedRate;
  const bool is_gps = opinion.disciplined && deviation_ns < kGpsDeviationNs;
  const double stamps_ns = median(votes.stamps_ns);
  const double ahead_ns = stamps_ns - latest_ns;
  const bool have_stepped = 2 * votes.stepped_back > opinion.count;
  const bool links_explain = !have_stepped && ahead_ns > -kLongestLagNs;
  // An agent sets a counter by a hand-over, so stamps that follow no common source check nothing.
  opinion.is_checked = opinion.disciplined && links_explain && ahead_ns < kGpsMostAheadNs;
  opinion.agreed_ns = stamps_ns;
  opinion.either_ns = links_explain ? median(votes.least_leads_ns) : 0;
  // Disciplined clocks do not drift, so they are as right as they were before their links fell
  // back.
  const double most_behind_ns = opinion.disciplined && !have_stepped
                                    ? kDisciplinedMostBehindNs + opinion.held_up_ns
                                    : kCrystalsMostBehindNs;
  opinion.own_ns +=
      believed_ns(ahead_ns, is_gps ? kGpsMostAheadNs : 0) - believed_ns(-ahead_ns, most_behind_ns);
  // Receivers that apply a leap second early are commoner than a link that takes just that long.
  const bool has_leapt =
      is_gps && std::abs(ahead_ns + to_ns(1s + kLinkSpread / 2)) < to_ns(kLinkSpread);
  if (!has_leapt && links_explain && stamps_ns <= (is_gps ? median(votes.ticks_ns) : latest_ns)) {
    opinion.stamps_ns = stamps_ns;
  }
  return opinion;
}

// An island's stations may share one late link, or one wrong time server. So its stamps stand
// against its agents if most of the network bears out stamps that are no better than these.
Duration estimate(const Opinion& own, std::span<const Opinion> all) {
  std::size_t count = 0;
  std::size_t vouching = 0;
  for (const Opinion& other : all) {
    count += other.count;
    if (other.bears_out_stamps() && (own.disciplined || !other.disciplined)) {
      vouching += other.count;
    }
  }
  return round_ns(own.stamps_ns && 2 * vouching > count ? *own.stamps_ns : own.own_ns);
}

bool are_all_stamped(std::span<const Opinion> all) {
  return !all.empty() && all[0].bears_out_stamps() &&
         std::ranges::all_of(
             all, [](const Opinion& each) { return each.count < kFewestClocks || each.agreed_ns; });
}

// Returns how much of the largest island's `error` it has taken out.
Duration follow(UtcTie& tie, Duration error, Duration tolerance, WallTime tick_time) {
  const Duration most = (tick_time - tie.estimated_at) / kSlewOneIn;
  const bool at_once = !tie.is_settled(tick_time) || std::chrono::abs(error) > tolerance;
  const Duration step = at_once ? error : std::clamp(error, -most, most);
  if (!tie.is_tied(tick_time)) {
    tie.first_estimate_at = tick_time;
  }
  tie.utc_less_network += step;
  tie.estimated_at = tick_time;
  return step;
}

}  // namespace

bool UtcTie::is_settled(WallTime tick_time) const {
  return is_tied(tick_time) && tick_time - *first_estimate_at >= kSettlingTime;
}

void UtcTie::update(Records& records, std::span<const Island> islands, WallTime tick_time) {
  const Duration transit = usual_transit(records);
  const bool settled = is_settled(tick_time);
  std::vector<Opinion> opinions;
  for (const Island& island : islands) {
    Votes votes = votes_of(records, island, transit);
    if (settled) {
      drop_early_minority(votes, records, *this);
    }
    opinions.push_back(opinion_of(std::move(votes), *this, tick_time));
  }
  if (are_all_stamped(opinions)) {
    all_stamped_at = tick_time;
  }
  for (std::size_t index = 0; index < islands.size(); ++index) {
    if (opinions[index].count < kFewestClocks) {
      continue;
    }
    const Island& island = islands[index];
    const bool largest = index == 0;
    const Duration chosen = estimate(opinions[index], opinions);
    const Duration tolerance = opinions[index].tolerance(to_ns(chosen), largest);
    Duration error = chosen - utc_less_network;
    if (std::chrono::abs(error) > (largest ? kStepped : tolerance)) {
      shift(records, island, to_network(tick_time), to_ns(std::exchange(error, {})), 0);
    }
    const Duration doubt =
        round_ns(std::min(opinions[index].doubt_ns(to_ns(chosen)), kLongestLagNs));
    if (largest) {
      error -= follow(*this, error, tolerance, tick_time);
      in_doubt = doubt > kMostDoubt;
    }
    for (const StationIndex station : island.stations) {
      StationClock& clock = records.stations[station].clock;
      clock.utc_doubt_ms = static_cast<std::uint16_t>(to_ms(doubt + std::chrono::abs(error)));
      clock.utc_unchecked = !opinions[index].is_checked;
    }
  }
}

}  // namespace wam::engine
