#include "engine/mode_ac/grouping/sieve.h"

#include <algorithm>
#include <bit>

#include "engine/mode_ac/grouping/first_arrivals.h"
#include "engine/mode_ac/grouping/scans.h"

namespace wam::engine {
namespace {

// Receptions and sources, for what one position tried takes from the budget.
constexpr std::size_t kScannedForOne = 64;

static_assert(kWellHeard == 1 + FirstArrivals::kOthers);

struct Memory {
  Columns columns;
  std::vector<std::uint32_t> found;
  std::vector<Waiting> around;
  std::vector<std::uint32_t> places_around;
  std::vector<Code> codes;
};

class Sieve {
 public:
  Sieve(Ripe& ripe, const Context& context, GroupingState& state, BurstGrouper& grouper,
        Memory& memory)
      : ripe_(ripe), context_(context), state_(state), grouper_(grouper), memory_(memory) {}

  void sift() {
    const auto size = static_cast<std::uint32_t>(ripe_.size());
    fill();
    for (std::uint32_t seed = 0; state_.budget > 0;) {
      const Opening opening = next_opening(columns_, seed, size, FirstArrivals::kOthers);
      if (opening.seed == size) {
        break;
      }
      seed = opening.seed + (ripe_.is_due(opening.seed) ? sift_from(opening) : 1);
    }
    std::uint64_t* const keys = ripe_.keys.data();
    const float* const x_m = columns_.x_m.data();
    std::size_t count = 0;
    for (std::uint32_t place = 0; place < size; ++place) {
      keys[count] = keys[place];
      count += static_cast<std::size_t>(x_m[place] < Columns::kOutInSpaceM);
    }
    ripe_.keys = ripe_.keys.first(count);
  }

 private:
  // The receptions that a guess could reach, and which of them fit it.
  struct Match {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    std::span<const std::uint32_t> fitting;
  };

  // All codes follow each other, with every long gap cut short.
  void fill() {
    const Ripe ripe = ripe_;
    columns_.make_room(ripe.size());
    memory_.found.resize(columns_.at_ns.size());
    const PlaceRow* const stations = context_.clocks().place_rows().data();
    std::uint32_t at_ns = 0;
    columns_.set(0, at_ns, stations[ripe.station(0)]);
    for (std::size_t place = 1; place < ripe.size(); ++place) {
      at_ns +=
          std::min<std::uint64_t>(ripe.ns_between(place - 1, place), 2 * kLongestFlight.count());
      columns_.set(place, at_ns, stations[ripe.station(place)]);
    }
    columns_.close(ripe.size(), kScanOverrun);
  }

  // Returns how far on the next seed that is worth trying may be.
  std::uint32_t sift_from(Opening opening) {
    const std::uint32_t seed = opening.seed;
    const StationIndex station = ripe_.station(seed);
    const Heard heard{0, &context_.sites()[station], nullptr, station, ripe_.time(seed)};
    prefetch_line(heard.site);
    FirstArrivals first(*heard.site, context_.air());
    if (!choose(opening, first)) {
      return 1;
    }
    const std::optional<Guess> placed = first.place();
    if (!placed) {
      return 1;
    }
    Guess guess = *placed;
    state_.sources.open(ripe_.code(seed));
    Source* const source = nearest_that_fits(heard, first, guess);
    const bool is_served = source != nullptr && heard.time < source->served_until();
    const std::size_t exact =
        is_served && source->is_just_found(heard.time)
            ? match(seed, {guess.position, guess.height_m, guess.sent_m, kResidualWindowM})
                  .fitting.size()
            : 0;
    const Match found = match(seed, guess);
    const std::size_t fitting = found.fitting.size();
    state_.budget -= static_cast<std::int64_t>(
        (found.end - found.first + state_.sources.count() / 4) / kScannedForOne);
    if (fitting < kWellHeard) {
      return 1;
    }
    if (is_served && !source->is_beside(heard.time, fitting - exact, fitting)) {
      for (const std::uint32_t place : found.fitting) {
        columns_.take(place);
      }
      state_.count_hearers(fitting);
      return 1;
    }
    // From its later receptions the same reply would fail in the same way.
    return plot(seed, found, guess, source) ? 1 : static_cast<std::uint32_t>(fitting);
  }

  // If there is one, `guess` becomes its own.
  Source* nearest_that_fits(const Heard& heard, const FirstArrivals& first, Guess& guess) {
    Source* const source = state_.sources.nearest(heard.time, guess.position, kGuessHeightSigmaM);
    if (source == nullptr) {
      return nullptr;
    }
    const Guess own = source->guess(heard, context_.air());
    if (own.tolerance_m > Source::kWidestToleranceM || !first.fit(own)) {
      return nullptr;
    }
    guess = own;
    return source;
  }

  // False if too few of them stand apart.
  bool choose(Opening opening, FirstArrivals& first) const {
    const auto station_of = [this](std::uint32_t place) {
      return Eigen::Vector3f{columns_.x_m[place], columns_.y_m[place], columns_.z_m[place]};
    };
    const Eigen::Vector3f origin = station_of(opening.seed);
    const std::uint32_t origin_ns = columns_.at_ns[opening.seed];
    for (std::uint64_t left = opening.others; left != 0 && !first.is_full(); left &= left - 1) {
      const std::uint32_t place = opening.seed + 1 + std::countr_zero(left);
      first.offer(station_of(place) - origin,
                  static_cast<float>(columns_.ns_after(origin_ns, place)) *
                      static_cast<float>(kLightMetresPerNs));
    }
    return first.is_full();
  }

  // The times of `guess` are counted from `seed`. Valid until the next call.
  Match match(std::uint32_t seed, const Guess& guess) {
    const Sending sending = sending_of(guess, columns_.at_ns[seed], context_.air());
    std::uint32_t first = seed;
    while (first > 0 && columns_.ns_after(sending.at_ns, first - 1) > 0) {
      --first;
    }
    const Scanned scanned = list_fitting(columns_, first, sending, memory_.found.data());
    return {first, scanned.end, {memory_.found.data(), scanned.found}};
  }

  // The grouper sees all that is free around the reply, since that tells how far to trust it.
  bool plot(std::uint32_t seed, const Match& found, Guess guess, Source* source) {
    Columns& columns = columns_;
    std::vector<Waiting>& around = memory_.around;
    std::vector<std::uint32_t>& places = memory_.places_around;
    around.resize(std::max<std::size_t>(around.size(), found.end - found.first));
    places.resize(around.size());
    std::uint32_t count = 0;
    std::uint32_t own_seed = 0;
    for (std::uint32_t place = found.first; place < found.end; ++place) {
      own_seed += static_cast<std::uint32_t>(place < seed && columns.is_free(place));
      places[count] = place;
      ripe_.copy(place, around[count]);
      count += static_cast<std::uint32_t>(columns.is_free(place));
    }
    guess.sent_m +=
        kLightMetresPerNs * static_cast<double>(around[own_seed].after(around[0]).count());
    if (!grouper_.plot_beyond_doubt({around.data(), count}, own_seed, guess, source)) {
      return false;
    }
    for (std::uint32_t one = 0; one < count; ++one) {
      columns.x_m[places[one]] =
          std::max(columns.x_m[places[one]], grouper_.burst().station_of(one).x());
    }
    return true;
  }

  Ripe& ripe_;
  const Context& context_;
  GroupingState& state_;
  BurstGrouper& grouper_;
  Memory& memory_;
  Columns& columns_ = memory_.columns;
};

// Those with `fewest` receptions within a reply's flight, as far as a sample shows.
std::span<const Code> busy_codes(const Ripe& ripe, std::size_t fewest, std::vector<Code>& codes) {
  const std::size_t step = fewest - 1;
  codes.resize(std::max(codes.size(), ripe.size() + 1));
  Code last = kCodeCount;
  std::size_t count = 0;
  for (std::size_t place = 0; place + step < ripe.size(); place += step) {
    const bool is_busy = ripe.ns_between(place, place + step) < kLongestFlight.count();
    const Code code = is_busy ? ripe.code(place) : last;
    codes[count] = code;
    count += static_cast<std::size_t>(code != std::exchange(last, code));
  }
  return {codes.data(), count};
}

}  // namespace

void sift(Ripe& ripe, const Context& context, GroupingState& state, BurstGrouper& grouper) {
  thread_local Memory memory;
  if (ripe.size() >= kWellHeard) {
    state.sources.prefetch_for_nearest(busy_codes(ripe, kWellHeard, memory.codes));
    Sieve(ripe, context, state, grouper, memory).sift();
  }
  if (ripe.size() >= kFewestArrivals) {
    state.sources.prefetch_for_bursts(busy_codes(ripe, kFewestArrivals, memory.codes));
  }
}

}  // namespace wam::engine
