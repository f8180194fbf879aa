#include "engine/mode_ac/grouping/sieve.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "engine/mode_ac/grouping/first_arrivals.h"
#include "engine/mode_ac/grouping/quads.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

// A reply's first arrivals are sought among so many receptions, and at stations so near the first.
// Among more, or farther away, some would be another aircraft's.
constexpr std::uint32_t kSoughtAmong = 32;
constexpr float kFarthestM = 200'000;

// Receptions and sources, for what one position tried takes from the budget.
constexpr std::size_t kScannedForOne = 64;

static_assert(kWellHeard == 1 + FirstArrivals::kOthers);

constexpr auto kLightM = static_cast<float>(kLightMetresPerNs);
constexpr auto kLongestFlightNs = static_cast<std::int32_t>(kLongestFlight.count());
// No run is so long.
constexpr std::int32_t kNeverNs = 2'000'000'000;
static_assert(kOldestReport + 100ms < Duration{kNeverNs});

template <class T>
T& thread_own() {
  thread_local T value;
  return value;
}

}  // namespace

Sieve::Sieve(const Context& context, GroupingState& state, BurstGrouper& grouper)
    : context_(context),
      state_(state),
      grouper_(grouper),
      sites_(context.sites().all()),
      columns_(thread_own<Columns>()) {}

std::span<Waiting> Sieve::sift(std::span<Waiting> all) {
  std::size_t count = 0;
  for (std::span<Waiting> rest = all; !rest.empty();) {
    if (rest.size() < kWellHeard || rest[kWellHeard - 1].code != rest.front().code ||
        rest[kWellHeard - 1].time - rest.front().time >= kLongestFlight) {
      all[count++] = rest.front();
      rest = rest.subspan(1);
      continue;
    }
    fill(first_run(rest));
    rest = rest.subspan(run_.size());
    state_.sources.open(run_.front().code);
    for (std::uint32_t seed = 0; seed + kWellHeard <= run_.size() && free_count_ >= kWellHeard &&
                                 run_[seed].stage == Waiting::Stage::kDue && state_.budget > 0;) {
      seed = is_free(seed) ? sift_from(seed) : seed + 1;
    }
    for (std::uint32_t place = 0; free_count_ > 0; ++place) {
      all[count] = run_[place];
      count += static_cast<std::size_t>(is_free(place));
      free_count_ -= static_cast<std::size_t>(is_free(place));
    }
  }
  return all.first(count);
}

void Sieve::fill(std::span<Waiting> run) {
  run_ = run;
  free_count_ = run.size();
  auto& [at_ns, x_m, y_m, z_m, x_after_m] = columns_;
  if (const std::size_t room = run.size() + kSoughtAmong + kQuadWidth; at_ns.size() < room) {
    const auto grow = [room](auto&... lists) { (lists.resize(room), ...); };
    grow(at_ns, x_m, y_m, z_m, x_after_m);
  }
  const NetworkTime start = run.front().time;
  for (std::size_t place = 0; place < run.size(); ++place) {
    const Ecef& position = sites_[run[place].station].position_ecef_m;
    at_ns[place] = static_cast<std::int32_t>((run[place].time - start).count());
    x_m[place] = static_cast<float>(position.x());
    y_m[place] = static_cast<float>(position.y());
    z_m[place] = static_cast<float>(position.z());
  }
  std::fill_n(&at_ns[run.size()], kSoughtAmong, kNeverNs);
  std::fill_n(&x_m[run.size()], kSoughtAmong, kOutInSpaceM);
}

bool Sieve::is_free(std::uint32_t place) const { return columns_.x_m[place] != kOutInSpaceM; }

// Returns the next seed that is worth trying.
std::uint32_t Sieve::sift_from(std::uint32_t seed) {
  const Waiting& heard = run_[seed];
  FirstArrivals first(sites_[heard.station], context_.air());
  std::optional<Guess> guess = choose(seed, first) ? first.place() : std::nullopt;
  if (!guess) {
    return seed + 1;
  }
  Source* source = state_.sources.nearest(heard.time, guess->position, kGuessHeightSigmaM);
  if (source != nullptr) {
    const Guess own =
        source->guess({0, &sites_[heard.station], &heard, heard.station}, context_.air());
    if (own.tolerance_m <= Source::kWidestToleranceM && first.fit(own)) {
      guess = own;
    } else {
      source = nullptr;
    }
  }
  const Match found = match(seed, *guess);
  state_.budget -= static_cast<std::int64_t>((found.end - found.first + state_.sources.count()) /
                                             kScannedForOne);
  if (found.fitting < kWellHeard) {
    return seed + 1;
  }
  if (source != nullptr && heard.time < source->served_until() &&
      !source->is_beside(heard.time, found.fitting - found.exact, found.fitting)) {
    std::copy(&columns_.x_after_m[found.first], &columns_.x_after_m[found.end],
              &columns_.x_m[found.first]);
    free_count_ -= found.fitting;
    state_.count_hearers(found.fitting);
    return seed + 1;
  }
  // From its later receptions the same reply would fail in the same way.
  return plot(seed, found, *guess, source) ? seed + 1
                                           : seed + static_cast<std::uint32_t>(found.fitting);
}

// False if too few of the next receptions can be of the seed's reply.
bool Sieve::choose(std::uint32_t seed, FirstArrivals& first) const {
  const auto& [at_ns, x_m, y_m, z_m, x_after_m] = columns_;
  if (static_cast<float>(at_ns[seed + FirstArrivals::kOthers] - at_ns[seed]) * kLightM >
      kFarthestM) {
    return false;
  }
  const Eigen::Vector3f origin{x_m[seed], y_m[seed], z_m[seed]};
  WholeQuad bits{};
  WholeQuad bit{1, 2, 4, 8};
  for (std::uint32_t place = seed + 1; place <= seed + kSoughtAmong; place += kQuadWidth) {
    const Quad later_m =
        __builtin_convertvector(quad_at(&at_ns[place]) - at_ns[seed], Quad) * kLightM;
    const Quad baseline_m2 = squares_from(origin, &x_m[place], &y_m[place], &z_m[place]);
    bits |= bit & (later_m * later_m < baseline_m2) & (baseline_m2 < kFarthestM * kFarthestM);
    bit <<= kQuadWidth;
  }
  for (auto left = static_cast<std::uint32_t>(bits[0] | bits[1] | bits[2] | bits[3]);
       left != 0 && !first.is_full(); left &= left - 1) {
    const std::uint32_t place = seed + 1 + std::countr_zero(left);
    first.offer(Eigen::Vector3f{x_m[place], y_m[place], z_m[place]} - origin,
                static_cast<float>(at_ns[place] - at_ns[seed]) * kLightM);
  }
  return first.is_full();
}

// The times of `guess` are counted from `seed`.
Sieve::Match Sieve::match(std::uint32_t seed, const Guess& guess) {
  auto& [at_ns, x_m, y_m, z_m, x_after_m] = columns_;
  const auto sent_ns = at_ns[seed] + static_cast<std::int32_t>(guess.sent_m / kLightMetresPerNs);
  const Eigen::Vector3f position = guess.position.cast<float>();
  const auto slowness = static_cast<float>(slowness_from(guess.height_m, context_.air()));
  const auto tolerance_m2 = static_cast<float>(maths::square(guess.tolerance_m));
  Match found{seed};
  while (found.first > 0 && at_ns[found.first - 1] > sent_ns) {
    --found.first;
  }
  WholeQuad fitting{};
  WholeQuad exact{};
  std::uint32_t place = found.first;
  for (; at_ns[place] < sent_ns + kLongestFlightNs; place += kQuadWidth) {
    const Quad miss_m =
        __builtin_convertvector(quad_at(&at_ns[place]) - sent_ns, Quad) * kLightM -
        slowness * roots(squares_from(position, &x_m[place], &y_m[place], &z_m[place]));
    const WholeQuad fits = miss_m * miss_m < tolerance_m2;
    const Quad after_m = fits != 0 ? kOutInSpaceM : quad_at(&x_m[place]);
    std::memcpy(&x_after_m[place], &after_m, sizeof after_m);
    fitting -= fits;
    exact -= miss_m * miss_m < static_cast<float>(maths::square(kResidualWindowM));
  }
  found.end = std::min(place, static_cast<std::uint32_t>(run_.size()));
  found.fitting = static_cast<std::size_t>(total(fitting));
  found.exact = static_cast<std::size_t>(total(exact));
  return found;
}

// The grouper sees all that is free around the reply, since that tells how far to trust it.
bool Sieve::plot(std::uint32_t seed, const Match& found, Guess guess, Source* source) {
  auto& around = thread_own<std::vector<Waiting>>();
  around.clear();
  std::uint32_t own_seed = 0;
  for (std::uint32_t place = found.first; place < found.end; ++place) {
    own_seed = place == seed ? static_cast<std::uint32_t>(around.size()) : own_seed;
    if (is_free(place)) {
      around.push_back(run_[place]);
    }
  }
  guess.sent_m +=
      kLightMetresPerNs * static_cast<double>((run_[seed].time - around[0].time).count());
  if (!grouper_.plot_beyond_doubt(around, own_seed, guess, source)) {
    return false;
  }
  auto one = around.begin();
  for (std::uint32_t place = found.first; place < found.end; ++place) {
    if (is_free(place) && (one++)->stage == Waiting::Stage::kGone) {
      columns_.x_m[place] = kOutInSpaceM;
      --free_count_;
    }
  }
  return true;
}

}  // namespace wam::engine
