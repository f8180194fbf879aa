#include "engine/mode_ac/grouping/burst.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "engine/cadence.h"
#include "engine/select.h"
#include "engine/solving/station_choice.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using Whole = std::int32_t __attribute__((vector_size(sizeof(Quad))));

// A taken reception's station is moved here, where nothing that is asked for fits it.
constexpr float kOutOfReachM = 1e9F;

// For noise and multipath, when the aircraft is in line with two stations.
constexpr float kBaselineSlackM = 150;

// No burst is longer, and a difference of two such times fits an int32.
constexpr std::int32_t kLatestNs = 1'500'000'000;
constexpr std::int32_t kEarliestNs = -100'000'000;
static_assert(kOldestReport + 100ms < Duration{kLatestNs});
constexpr auto kLongestFlightNs = static_cast<std::int32_t>(kLongestFlight.count());

template <class Vector, class T>
Vector load(const T* first) {
  Vector values;
  std::memcpy(&values, first, sizeof values);
  return values;
}

Quad not_below_zero(Quad values) { return values > 0 ? values : 0; }

}  // namespace

void Burst::fill(std::span<Waiting> run, const Context& context) {
  for (const StationIndex station : std::span(stations_).first(run_.size())) {
    last_at_[station] = kNowhere;
  }
  context_ = &context;
  sites_ = context.sites().all();
  run_ = run;
  taken_count_ = 0;
  if (last_at_.size() <= sites_.size()) {
    last_at_.resize(sites_.size() + 1, kNowhere);
  }
  if (const std::size_t room = run.size() + 2 * kQuadWidth; at_ns_.size() < room) {
    const auto grow = [room](auto&... lists) { (lists.resize(room), ...); };
    grow(at_ns_, x_m_, y_m_, z_m_, before_, stations_, found_);
  }
  const NetworkTime start = epoch();
  for (std::uint32_t place = 0; place < run.size(); ++place) {
    const StationIndex station = run[place].station;
    const Ecef& position = sites_[station].position_ecef_m;
    at_ns_[place] = static_cast<std::int32_t>(
        std::min<std::int64_t>((run[place].time - start).count(), kLatestNs));
    x_m_[place] = static_cast<float>(position.x());
    y_m_[place] = static_cast<float>(position.y());
    z_m_[place] = static_cast<float>(position.z());
    stations_[place] = station;
    before_[place] = std::exchange(last_at_[station], place);
  }
  std::fill_n(&at_ns_[run.size()], kQuadWidth, kLatestNs + 2 * kLongestFlightNs);
  std::fill_n(&x_m_[run.size()], kQuadWidth, kOutOfReachM);
}

std::uint32_t Burst::first_from(std::int32_t at_ns) const {
  return at_ns <= 0 ? 0 : count_before(std::span(at_ns_).first(size()), at_ns, std::identity{});
}

// Lists the receptions from `first` to a reply's flight after `from_ns` that pass `test`. That is
// given four at a time: the light's way since `from_ns`, and the square of the distance to `from`.
template <class Test>
Burst::Company Burst::scan(std::uint32_t first, std::int32_t from_ns, const Eigen::Vector3f& from,
                           Test test) {
  std::uint32_t* const found = found_.data();
  std::size_t count = 0;
  std::uint32_t place = first;
  for (; at_ns_[place] < from_ns + kLongestFlightNs; place += kQuadWidth) {
    const Quad later_m = __builtin_convertvector(load<Whole>(&at_ns_[place]) - from_ns, Quad) *
                         static_cast<float>(kLightMetresPerNs);
    const Quad x_m = load<Quad>(&x_m_[place]) - from.x();
    const Quad y_m = load<Quad>(&y_m_[place]) - from.y();
    const Quad z_m = load<Quad>(&z_m_[place]) - from.z();
    const Whole passed = test(later_m, x_m * x_m + y_m * y_m + z_m * z_m);
#pragma GCC unroll 4
    for (std::uint32_t i = 0; i < kQuadWidth; ++i) {
      found[count] = place + i;
      count += passed[i] & 1;
    }
  }
  return {{found, count}, place - first};
}

std::span<const std::uint32_t> Burst::gather(const Guess& guess) {
  const double sent_ns = guess.sent_m * (1 / kLightMetresPerNs);
  if (std::isnan(sent_ns) || sent_ns <= kEarliestNs || sent_ns >= kLatestNs) {
    return {};
  }
  const auto tolerance_m = static_cast<float>(guess.tolerance_m);
  const auto slowness2 = static_cast<float>(maths::square(slowness_from(guess.height_m, air())));
  const auto fits = [&](Quad later_m, Quad range_m2) {
    const Quad least_m = not_below_zero(later_m - tolerance_m);
    const Quad most_m = not_below_zero(later_m + tolerance_m);
    const Quad path_m2 = range_m2 * slowness2;
    return (path_m2 >= least_m * least_m) & (path_m2 < most_m * most_m);
  };
  const auto from_ns = static_cast<std::int32_t>(sent_ns);
  const auto twice_ns = static_cast<std::int32_t>(
      std::min(2 * guess.tolerance_m, kFarthestHearingM) * (1 / kLightMetresPerNs));
  const std::span<const std::uint32_t> found =
      scan(first_from(from_ns - twice_ns), from_ns, guess.position.cast<float>(), fits).places;
  const bool contested = std::ranges::any_of(found, [&](std::uint32_t place) {
    return before_[place] != kNowhere && at_ns_[place] - at_ns_[before_[place]] <= twice_ns;
  });
  return contested ? without_rivals(found.size(), guess) : found;
}

// Of the first `count` that were found, keeps each station's best.
std::span<const std::uint32_t> Burst::without_rivals(std::size_t count, const Guess& guess) {
  auto end = found_.begin();
  for (const std::uint32_t place : std::span(found_).first(count)) {
    const auto rival = std::find_if(found_.begin(), end, [&](std::uint32_t other) {
      return stations_[other] == stations_[place];
    });
    if (rival == end) {
      *end++ = place;
    } else if (miss_m(place, guess) < miss_m(*rival, guess)) {
      *std::shift_left(rival, end, 1) = place;
    }
  }
  return {found_.begin(), end};
}

double Burst::miss_m(std::uint32_t place, const Guess& guess) const {
  const double range_m = (sites_[stations_[place]].position_ecef_m - guess.position).norm();
  return std::abs(at_m(place) - guess.sent_m - range_m * slowness_from(guess.height_m, air()));
}

std::span<const std::uint32_t> Burst::gather_rest(const Guess& guess, const Members& members) {
  if (free_count() == 0) {
    return {};
  }
  const auto is_members = [&](std::uint32_t place) {
    const bool alone = before_[place] == kNowhere && last_at_[stations_[place]] == place;
    return !alone && std::ranges::any_of(members, [&](std::uint32_t member) {
      return stations_[member] == stations_[place];
    });
  };
  const std::span all = std::span(found_).first(gather(guess).size());
  return {all.begin(), std::remove_if(all.begin(), all.end(), is_members)};
}

Burst::Company Burst::company_from(std::uint32_t first, std::uint32_t seed) {
  return scan(first, at_ns_[seed], station_of(seed), [](Quad later_m, Quad baseline_m2) {
    constexpr auto kFarthestM2 = static_cast<float>(kFarthestHearingM * kFarthestHearingM);
    constexpr float kPerSlowness = 0.9997F;
    const Quad least_m =
        not_below_zero((later_m > 0 ? later_m : -later_m) * kPerSlowness - kBaselineSlackM);
    return (least_m * least_m <= baseline_m2) & (baseline_m2 < kFarthestM2);
  });
}

Burst::Company Burst::company_after(std::uint32_t seed) { return company_from(seed + 1, seed); }

Burst::Company Burst::company_around(std::uint32_t seed) {
  return company_from(first_from(at_ns_[seed] - kLongestFlightNs), seed);
}

Members Burst::choose_members(std::span<const std::uint32_t> gathered, std::uint32_t seed) const {
  const IslandId island = island_of(seed);
  Members members;
  boost::container::static_vector<float, kMostHearings> worths;
  for (const std::uint32_t place : gathered) {
    const auto is_its_mate = [&](std::uint32_t member) {
      return sites_[stations_[member]].place == sites_[stations_[place]].place;
    };
    // Receivers at one site would bear each other out, whichever reply they had heard.
    if (island_of(place) != island || (context_->sites().shared_site(stations_[place]) != 0 &&
                                       std::ranges::any_of(members, is_its_mate))) {
      continue;
    }
    const float worth = worth_of(station_spacing_m(place),
                                 static_cast<float>(at_m(place) - at_m(gathered.front())));
    if (members.size() == kMostHearings) {
      const auto worst = std::ranges::min_element(worths);
      if (worth <= *worst) {
        continue;
      }
      members.erase(members.begin() + (worst - worths.begin()));
      worths.erase(worst);
    }
    members.push_back(place);
    worths.push_back(worth);
  }
  return members;
}

double Burst::spacing_m(std::span<const std::uint32_t> group) const {
  constexpr double kAroundM = 15'000;
  constexpr auto kAroundNs = static_cast<std::int32_t>(kAroundM / kLightMetresPerNs);
  constexpr std::size_t kSampled = 5;
  group = group.first(std::min(group.size(), kSampled));
  int others = 0;
  for (const std::uint32_t member : group) {
    for (std::uint32_t other = last_at_[stations_[member]];
         other != kNowhere && at_ns_[other] > at_ns_[member] - kAroundNs; other = before_[other]) {
      others += static_cast<int>(other != member && !taken(other) &&
                                 at_ns_[other] < at_ns_[member] + kAroundNs);
    }
  }
  // One is added because seeing none does not show that there are none.
  return 2 * kAroundM * static_cast<double>(group.size()) / (others + 1);
}

bool Burst::has_twin(std::uint32_t place, double within_m) const {
  for (std::uint32_t other = last_at_[stations_[place]];
       other != kNowhere && at_m(other) > at_m(place) - within_m; other = before_[other]) {
    if (other != place && !taken(other) && at_m(other) < at_m(place) + within_m) {
      return true;
    }
  }
  return false;
}

void Burst::take(std::span<const std::uint32_t> group) {
  for (const std::uint32_t member : group) {
    taken_count_ += static_cast<std::size_t>(!taken(member));
    run_[member].stage = Waiting::Stage::kGone;
    x_m_[member] = kOutOfReachM;
  }
}

}  // namespace wam::engine
