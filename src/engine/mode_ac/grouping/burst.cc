#include "engine/mode_ac/grouping/burst.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "engine/cadence.h"
#include "engine/select.h"
#include "engine/solving/station_choice.h"

namespace wam::engine {
namespace {

// No burst is longer, and a difference of two such times fits an int32.
constexpr std::int32_t kLatestNs = 1'500'000'000;
constexpr std::int32_t kEarliestNs = -100'000'000;
static_assert(kOldestReport + 100ms < Duration{kLatestNs});
constexpr auto kLongestFlightNs = static_cast<std::int32_t>(kLongestFlight.count());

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
  rows_ = context.clocks().place_rows().data();
  columns_.make_room(run.size());
  if (const std::size_t room = columns_.at_ns.size(); found_.size() < room) {
    const auto grow = [room](auto&... lists) { (lists.resize(room), ...); };
    grow(before_, stations_, found_, chosen_, worths_);
  }
  const NetworkTime start = epoch_ = run.front().time(context.now());
  std::uint32_t least_before = kNowhere;
  for (std::uint32_t place = 0; place < run.size(); ++place) {
    const StationIndex station = run[place].station();
    const auto after_ns = std::min<std::int64_t>(run[place].after(start).count(), kLatestNs);
    columns_.set(place, static_cast<std::uint32_t>(after_ns), rows_[station]);
    stations_[place] = station;
    before_[place] = std::exchange(last_at_[station], place);
    least_before = std::min(least_before, before_[place]);
  }
  has_repeated_station_ = least_before != kNowhere;
  columns_.close(run.size());
}

std::uint32_t Burst::first_from(std::int32_t from_ns) const {
  return from_ns <= 0 ? 0
                      : count_before(std::span(columns_.at_ns).first(size()),
                                     static_cast<std::uint32_t>(from_ns), std::identity{});
}

std::span<const std::uint32_t> Burst::gather(const Guess& guess) {
  const double sent_ns = guess.sent_m * (1 / kLightMetresPerNs);
  if (std::isnan(sent_ns) || sent_ns <= kEarliestNs ||
      sent_ns >= at_ns(size() - 1) + kLongestFlightNs) {
    return {};
  }
  const auto twice_ns = static_cast<std::int32_t>(
      std::min(2 * guess.tolerance_m, kFarthestHearingM) * (1 / kLightMetresPerNs));
  const std::uint32_t first = first_from(static_cast<std::int32_t>(sent_ns) - twice_ns);
  const std::span<const std::uint32_t> found(
      found_.data(),
      list_fitting(columns_, first, sending_of(guess, 0, air()), found_.data()).found);
  const bool contested =
      has_repeated_station_ && std::ranges::any_of(found, [&](std::uint32_t place) {
        return before_[place] != kNowhere && at_ns(place) - at_ns(before_[place]) <= twice_ns;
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
  if (!has_repeated_station_) {
    return gather(guess);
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
  const Scanned scanned = list_company(columns_, first, seed, found_.data());
  return {{found_.data(), scanned.found}, scanned.end - first};
}

Burst::Company Burst::company_after(std::uint32_t seed) { return company_from(seed + 1, seed); }

Burst::Company Burst::company_around(std::uint32_t seed) {
  return company_from(first_from(at_ns(seed) - kLongestFlightNs), seed);
}

Members Burst::choose_members(std::span<const std::uint32_t> gathered, std::uint32_t seed) {
  // A key is the top of the worth's bits, which sort as it does. Of two alike, the earlier wins.
  constexpr std::size_t kMostWeighed = 1024;

  const IslandId island = row_of(seed).island;
  const std::int32_t first_ns = gathered.empty() ? 0 : at_ns(gathered.front());
  std::size_t count = 0;
  for (const std::uint32_t place : gathered.first(std::min(gathered.size(), kMostWeighed))) {
    const PlaceRow& station = rows_[stations_[place]];
    const auto is_its_mate = [&](std::uint32_t other) {
      return rows_[stations_[other]].shared_site == station.shared_site;
    };
    // Receivers at one site would bear each other out, whichever reply they had heard.
    if (station.island != island ||
        (station.shared_site != 0 &&
         std::ranges::any_of(std::span(chosen_).first(count), is_its_mate))) {
      continue;
    }
    const float worth = worth_of(station.spacing_m, static_cast<float>(at_ns(place) - first_ns) *
                                                        static_cast<float>(kLightMetresPerNs));
    worths_[count] = static_cast<std::int32_t>(
        (std::bit_cast<std::uint32_t>(worth) | (kMostWeighed - 1)) - count);
    chosen_[count++] = place;
  }
  if (count > kMostHearings) {
    count = keep_greatest(std::span(worths_).first(count), kMostHearings, chosen_.data());
  }
  return {chosen_.data(), chosen_.data() + count};
}

double Burst::spacing_m(std::span<const std::uint32_t> group) const {
  constexpr double kAroundM = 15'000;
  constexpr auto kAroundNs = static_cast<std::int32_t>(kAroundM / kLightMetresPerNs);
  constexpr std::size_t kSampled = 5;
  group = group.first(std::min(group.size(), kSampled));
  int others = 0;
  for (const std::uint32_t member : group.first(has_repeated_station_ ? group.size() : 0)) {
    for (std::uint32_t other = last_at_[stations_[member]];
         other != kNowhere && at_ns(other) > at_ns(member) - kAroundNs; other = before_[other]) {
      others += static_cast<int>(other != member && !taken(other) &&
                                 at_ns(other) < at_ns(member) + kAroundNs);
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
    columns_.take(member);
  }
}

}  // namespace wam::engine
