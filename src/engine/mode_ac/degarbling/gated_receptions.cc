#include "engine/mode_ac/degarbling/gated_receptions.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#include "engine/mode_ac/degarbling/code_reading.h"
#include "engine/mode_ac/degarbling/pair.h"
#include "engine/mode_ac/grouping/waiting_room.h"
#include "engine/solving/propagation.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// Replies that begin closer together than this overlap.
constexpr Duration kReplyLasts = 20750ns;
constexpr double kRepliesPerS = 6;

// Implied send times of one reply differ by noise, and through the error of the position.
constexpr double kNoiseWindowM = 40;
constexpr double kWindowSigmas = 2;
constexpr double kWidestWindowM = 400;
// What the model of a path leaves out.
constexpr double kPathSigmaM = 2;
constexpr auto kLongestPathM = static_cast<float>(light_m(kLongestFlight));

// No station is taken to be surer than this to hear a reply, or to miss it.
constexpr float kLeastShare = 0.05F;
constexpr float kMostShare = 0.75F;

// Send times are counted into bins, round and round. Too few would make strangers seem to agree,
// and too many would not stay in the processor's cache.
constexpr std::size_t kBinsForReception = 32;
constexpr std::size_t kFewestBins = 256;
constexpr std::size_t kMostBins = 65536;

constexpr double kSpacingScale = 1.4;

// The chance that a reception keeps its code, among so many others that overlap it. Some that do
// are lost, or in lanes' plots, so it is under 1 even for none.
double intact_chance(int overlaps) { return 0.8 / (1 + 0.6 * overlaps); }

// Eight codes side by side. A comparison gives -1 where it holds.
using Codes = std::int16_t __attribute__((vector_size(2 * FreeReceptions::kPadding)));

int total(Codes counts) {
  int sum = 0;
  for (std::uint32_t i = 0; i < FreeReceptions::kPadding; ++i) {
    sum += counts[i];
  }
  return sum;
}

std::int32_t whole_ns(double ns) {
  constexpr double kMostNs = 2e9;  // With room for a flight.
  return static_cast<std::int32_t>(std::clamp(ns, -kMostNs, kMostNs));
}

}  // namespace

bool GatedReceptions::aim(const SearchGate& gate, const DetectionRates& rates) {
  // The gates for the answers to one pulse then mostly have the same span.
  constexpr Duration kGrain = 256us;

  gate_ = &gate;
  const NetworkTime from = gate.from - kReplyLasts;
  const NetworkTime to = gate.to + kLongestFlight;
  free_.cover(from - Duration{from.ns} % kGrain, to - Duration{to.ns} % kGrain + kGrain,
              gate.skipped);
  list_views(rates);
  if (view_count_ < gate.fewest) {
    return false;
  }
  epoch_m_ = light_m(free_.epoch() - gate.middle());
  face();
  set_window();
  return true;
}

// Of the stations that have heard something, those on the same time scale as the keenest.
void GatedReceptions::list_views(const DetectionRates& rates) {
  // In a quiet tile a track's stations have left the cache since it last looked.
  if (free_.is_empty()) {
    prefetch_stations(rates);
  }
  ByView<IslandId> islands;
  double unheard = 1;
  std::size_t count = 0;
  bool mixed = false;
  for (const DetectionRates::Rate& rate : rates.all()) {
    if (const std::optional<StationIndex> station = context_.sites().index_of(rate.station)) {
      const FreeReceptions::Ear& ear = free_.ear(*station);
      const float share = std::min(std::max(rate.share, kLeastShare), kMostShare);
      unheard *= ear.usable ? 1 - share : 1;
      stations_[count] = *station;
      shares_[count] = share;
      lists_[count] = ear.list;
      islands[count] = ear.island;
      mixed |= ear.has_heard() && ear.island != islands[0];
      count += static_cast<std::size_t>(ear.has_heard());
    }
  }
  unheard_ = unheard;
  view_count_ = count;
  if (mixed) {
    const IslandId keenest =
        islands[std::max_element(shares_.begin(), shares_.begin() + count) - shares_.begin()];
    view_count_ = 0;
    for (std::size_t i = 0; i < count; ++i) {
      stations_[view_count_] = stations_[i];
      shares_[view_count_] = shares_[i];
      lists_[view_count_] = lists_[i];
      view_count_ += static_cast<std::size_t>(islands[i] == keenest);
    }
  }
}

void GatedReceptions::prefetch_stations(const DetectionRates& rates) const {
  boost::container::static_vector<StationIndex, DetectionRates::kMost> stations;
  for (const DetectionRates::Rate& rate : rates.all()) {
    if (const std::optional<StationIndex> station = context_.sites().index_of(rate.station)) {
      pool_.prefetch_station(stations.emplace_back(*station));
      context_.clocks().prefetch_station(rate.station);
    }
  }
  for (const StationIndex station : stations) {
    pool_.prefetch_newest(station);
  }
}

// Four stations at a time, in floats, which hold a path to some centimetres.
[[gnu::flatten]] void GatedReceptions::face() {
  const SearchGate& gate = *gate_;
  const Vertical vertical = vertical_at(gate.position);
  axes_ = east_north_up(vertical);
  const Eigen::Matrix3f axes = axes_.cast<float>();
  const Eigen::Vector3f per_light = (gate.velocity_m_per_s * (1 / light_m(1s))).cast<float>();
  most_doppler_ = per_light.norm();
  const Air air = context_.air();
  const auto trace_m2 = static_cast<float>(gate.covariance_m2.trace());

  std::array<ByView<float>, 3> offsets_m;
  ByView<float> heights_m;
  // The last view fills the last four, and has no share there.
  for (std::size_t i = 0; i < view_count_ || i % kQuadWidth != 0; ++i) {
    const StationIndex station = stations_[std::min(i, view_count_ - 1)];
    const Site& site = context_.sites()[station];
    for (Eigen::Index axis = 0; axis < 3; ++axis) {
      offsets_m[axis][i] = static_cast<float>(gate.position[axis] - site.position_ecef_m[axis]);
    }
    heights_m[i] = static_cast<float>(site.height_m);
    shares_[i] = i < view_count_ ? shares_[i] : 0;
    const auto is_there = [&](StationIndex other) {
      return context_.sites()[other].place == site.place;
    };
    site_bits_[i] = 1U << (context_.sites().shared_site(station) != 0
                               ? std::ranges::find_if(stations_, is_there) - stations_.begin()
                               : i);
    const Echo echo = context_.clocks().echo_towards(station, gate.position);
    variances_m2_[i] =
        static_cast<float>(square(kPathSigmaM) + square(echo.sigma_ns * kLightMetresPerNs));
    paths_m_[i] = static_cast<float>(echo.late_ns * kLightMetresPerNs);
  }
  for (std::size_t i = 0; i < view_count_; i += kQuadWidth) {
    const Quad x = quad_at(offsets_m[0], i);
    const Quad y = quad_at(offsets_m[1], i);
    const Quad z = quad_at(offsets_m[2], i);
    const Quad range_m2 = x * x + y * y + z * z;
    const Quad range_m = roots(range_m2);
    const Quad per_m = 1 / (range_m + 1);
    const auto along = [&](const auto& way) {
      return (x * way[0] + y * way[1] + z * way[2]) * per_m;
    };
    for (Eigen::Index axis = 0; axis < 3; ++axis) {
      store(along(axes.row(axis)), directions_[axis], i);
    }
    store(-along(per_light), dopplers_, i);
    // The range is not linear in an error of the position that is a good part of it.
    const Quad bend_m = trace_m2 * per_m;
    store(quad_at(variances_m2_, i) + 0.5F * bend_m * bend_m, variances_m2_, i);
    const Quad slowed =
        air.uniform + air.layered * mean_refractivity(range_m2, quad_at(heights_m, i),
                                                      static_cast<float>(vertical.height_m));
    const Quad path_m = range_m + (range_m * slowed + quad_at(paths_m_, i));
    store(path_m < kLongestPathM ? path_m : kLongestPathM, paths_m_, i);
  }
  for (std::size_t i = 0; i < view_count_; ++i) {
    flights_ns_[i] =
        static_cast<std::int32_t>(paths_m_[i] * static_cast<float>(1 / kLightMetresPerNs));
  }
}

void GatedReceptions::set_window() {
  std::array<Quad, 4> sums{};
  for (std::size_t i = 0; i < view_count_; i += kQuadWidth) {
    const Quad shares = quad_at(shares_, i);
    for (std::size_t axis = 0; axis < 3; ++axis) {
      sums[axis] += shares * quad_at(directions_[axis], i);
    }
    sums[3] += shares;
  }
  Quad mean = totals(sums[0], sums[1], sums[2], sums[3]);
  mean /= mean[3];
  const Eigen::Matrix3f spread = gate_->covariance_m2.cast<float>();
  Quad worst_m2{};
  for (std::size_t i = 0; i < view_count_; i += kQuadWidth) {
    const Quad east = quad_at(directions_[0], i) - mean[0];
    const Quad north = quad_at(directions_[1], i) - mean[1];
    const Quad up = quad_at(directions_[2], i) - mean[2];
    const Quad off_m2 = east * (spread(0, 0) * east + 2 * spread(0, 1) * north) +
                        north * (spread(1, 1) * north + 2 * spread(1, 2) * up) +
                        up * (spread(2, 2) * up + 2 * spread(0, 2) * east);
    worst_m2 = off_m2 > worst_m2 ? off_m2 : worst_m2;
  }
  const float most_m2 = std::max({worst_m2[0], worst_m2[1], worst_m2[2], worst_m2[3]});
  window_m_ = std::min(kNoiseWindowM + kWindowSigmas * std::sqrt(most_m2), kWidestWindowM);
}

GatedReceptions::Places GatedReceptions::first_from(NetworkTime heard) const {
  const std::int32_t time_ns = whole_ns(static_cast<double>((heard - free_.epoch()).count()));
  Places places;
  for (std::size_t i = 0; i < view_count_; ++i) {
    places[i] = free_.first_from(lists_[i], time_ns);
  }
  return places;
}

// With the slack of the aircraft's flight since the gate's middle, towards a station or away.
std::int32_t GatedReceptions::bound_ns(double sent_m, int side) const {
  const double flown_m = std::abs(sent_m) * most_doppler_;
  return whole_ns((sent_m + side * flown_m - epoch_m_) * (1 / kLightMetresPerNs));
}

GatedReceptions::Places GatedReceptions::first_sent_from(std::int32_t sent_ns) const {
  Places places;
  for (std::size_t i = 0; i < view_count_; ++i) {
    places[i] = free_.first_from(lists_[i], sent_ns + flights_ns_[i]);
  }
  return places;
}

// The gate's four codes are tested side by side, in one word.
std::size_t GatedReceptions::list(NetworkTime from, NetworkTime to, std::vector<Gated>& clustered) {
  constexpr std::uint64_t kEach = 0x0001'0001'0001'0001;

  const SearchGate& gate = *gate_;
  const std::int32_t from_ns = bound_ns(light_m(from - gate.middle()), -1);
  const std::int32_t to_ns = bound_ns(light_m(to - gate.middle()) + window_m_, 1);
  const Places firsts = first_sent_from(from_ns);
  // The answer to one pulse is at most a few receptions further on.
  Places ends = to - from > kReplyLasts ? first_sent_from(to_ns) : firsts;
  const std::int32_t* const times_ns = free_.times_ns();
  for (std::size_t i = 0; i < view_count_; ++i) {
    const std::int32_t end_ns = to_ns + flights_ns_[i];
    std::uint32_t end = ends[i];
    end += static_cast<std::uint32_t>(times_ns[end] < end_ns);
    while (times_ns[end] < end_ns) {
      ++end;
    }
    ends[i] = end;
  }
  std::uint64_t sent = 0;
  for (std::size_t i = 0; i < ExpectedCodes::static_capacity; ++i) {
    const bool is_any = gate.other_share != 0 || gate.codes.empty();
    sent = sent << 16 | (is_any ? 0 : gate.codes[std::min(i, gate.codes.size() - 1)].code);
  }
  clustered.clear();
  return list_clustered(firsts, ends, clustered, [sent](Code heard) {
    const std::uint64_t missing = sent & ~(heard * kEach);
    return ((missing - kEach) & kEach << 15) != 0;
  });
}

// Most receptions imply a send time that no other does. Counting them in bins shows which, for much
// less than sorting them all would cost. A bin is half a window wide, and each reception counts in
// three. Its first is the top of a fixed-point product, whose overflow counts round and round.
// Nothing branches on a code, since that would be mispredicted every other time.
template <class Test>
std::size_t GatedReceptions::list_clustered(const Places& firsts, const Places& ends,
                                            std::vector<Gated>& clustered, Test may_be_sent) const {
  constexpr int kFractionBits = 40;
  constexpr std::uint32_t kThree = 0x010101;
  constexpr std::uint32_t kTopBits = 0x80 * kThree;
  struct Mark {
    std::uint16_t bin;
    std::uint16_t view;
    std::uint32_t place;
  };
  thread_local std::array<std::uint8_t, kMostBins + sizeof kThree> counts{};  // Zero between calls.
  thread_local std::vector<Mark> room;

  std::size_t listed = 0;
  std::uint32_t heard = 0;  // A bit for each view with any.
  for (std::size_t view = 0; view < view_count_; ++view) {
    listed += ends[view] - std::min(firsts[view], ends[view]);
    heard |= static_cast<std::uint32_t>(firsts[view] < ends[view]) << view;
  }
  if (std::cmp_less(std::popcount(heard), gate_->fewest)) {
    return listed;
  }
  room.resize(std::max(room.size(), listed));
  const std::size_t bin_count =
      std::clamp(std::bit_ceil(kBinsForReception * listed), kFewestBins, kMostBins);
  const double scale = 2 / window_m_ * static_cast<double>(std::uint64_t{1} << kFractionBits);
  const auto fixed = [scale](double way_m) {
    return static_cast<std::uint64_t>(static_cast<std::int64_t>(way_m * scale));
  };
  const auto enough_sets_top = static_cast<std::uint32_t>((0x80 - gate_->fewest) * kThree);
  const std::int32_t* const times_ns = free_.times_ns();
  const Code* const codes = free_.codes();
  std::uint8_t* const bins = counts.data();
  Mark* const marks = room.data();
  Mark* next = marks;
  std::uint32_t any = 0;
  for (; heard != 0; heard &= heard - 1) {
    const int view = std::countr_zero(heard);
    const double doppler = dopplers_[view];
    const std::uint64_t per_ns = fixed(kLightMetresPerNs * (1 + doppler));
    const std::uint64_t start = fixed(epoch_m_ * doppler - paths_m_[view]);
    for (std::uint32_t place = firsts[view], end = ends[view]; place < end; ++place) {
      const std::uint64_t bin =
          (static_cast<std::uint64_t>(times_ns[place]) * per_ns + start) >> kFractionBits &
          (bin_count - 1);
      const auto gated = static_cast<std::uint32_t>(may_be_sent(codes[place]));
      std::uint32_t three = 0;
      std::memcpy(&three, bins + bin, sizeof three);
      three += gated * kThree;
      std::memcpy(bins + bin, &three, sizeof three);
      any |= three + enough_sets_top;
      *next = {static_cast<std::uint16_t>(bin), static_cast<std::uint16_t>(view), place};
      next += gated;
    }
  }
  if ((any & kTopBits) != 0) {
    Mark* kept = marks;
    for (const Mark mark : std::span(marks, next)) {
      std::uint32_t three = 0;
      std::memcpy(&three, bins + mark.bin, sizeof three);
      *kept = mark;
      kept += static_cast<std::size_t>(((three + enough_sets_top) & kTopBits) != 0);
    }
    for (const Mark mark : std::span(marks, kept)) {
      clustered.push_back(gated_at(mark.view, mark.place));
    }
  }
  std::fill_n(bins, bin_count + sizeof kThree, 0);
  return listed;
}

inline Gated GatedReceptions::gated_at(std::size_t view, std::uint32_t place) const {
  const double sent_m = epoch_m_ + free_.times_ns()[place] * kLightMetresPerNs - paths_m_[view];
  return {sent_m + sent_m * dopplers_[view], place, free_.codes()[place],
          static_cast<std::uint8_t>(view)};
}

boost::container::static_vector<Gated, 2 * kMostCues> GatedReceptions::near(double sent_m,
                                                                            double within_m) const {
  boost::container::static_vector<Gated, 2 * kMostCues> found;
  const Places firsts = first_sent_from(bound_ns(sent_m - within_m, -1));
  for (std::size_t view = 0; view < view_count_; ++view) {
    for (std::uint32_t place = firsts[view]; found.size() < 2 * kMostCues; ++place) {
      const Gated one = gated_at(view, place);
      if (one.sent_m >= sent_m + within_m || place == lists_[view].end) {
        break;
      }
      found.push_back(one);
    }
  }
  return found;
}

// Among few receptions, what is supposed of any code outweighs what is counted.
GatedReceptions::Readings GatedReceptions::readings(NetworkTime from, NetworkTime to) const {
  constexpr double kPriorReceptions = 30;
  constexpr double kPriorIntact = 0.6;
  constexpr double kPriorGarbled = 3;
  constexpr std::uint32_t kMostCounted = 256;  // Of one station.
  constexpr Codes kLanes{0, 1, 2, 3, 4, 5, 6, 7};

  const Places firsts = first_from(from);
  const Places ends = first_from(to + kLongestFlight);
  std::array<Codes, ExpectedCodes::static_capacity> sent{};
  for (std::size_t i = 0; i < gate_->codes.size(); ++i) {
    sent[i] += static_cast<std::int16_t>(gate_->codes[i].code);
  }
  decltype(sent) intact{};
  decltype(sent) held{};
  double free = kPriorReceptions;
  for (std::size_t view = 0; view < view_count_; ++view) {
    const auto count = static_cast<std::int16_t>(std::min(ends[view] - firsts[view], kMostCounted));
    free += count;
    for (std::int16_t done = 0; done < count; done += FreeReceptions::kPadding) {
      Codes heard;
      std::memcpy(&heard, free_.codes() + firsts[view] + done, sizeof heard);
      const Codes counts = kLanes + done < count;
#pragma GCC unroll 4
      for (std::size_t i = 0; i < sent.size(); ++i) {
        intact[i] -= counts & (heard == sent[i]);
        held[i] -= counts & ((heard & sent[i]) == sent[i]);
      }
    }
  }
  Readings found;
  for (std::size_t i = 0; i < gate_->codes.size(); ++i) {
    found.push_back({gate_->codes[i], kModeShare, (total(intact[i]) + kPriorIntact) / free,
                     (total(held[i] - intact[i]) + kPriorGarbled) / free});
  }
  if (gate_->other_share > 0) {
    found.push_back({.share = gate_->other_share});
  }
  return found;
}

int GatedReceptions::overlaps(const Gated& one) const {
  if (one.overlaps >= 0) {
    return one.overlaps;
  }
  const std::int32_t* const times_ns = free_.times_ns();
  std::uint32_t first = one.place;
  while (first > lists_[one.view].first &&
         times_ns[one.place] - times_ns[first - 1] < kReplyLasts.count()) {
    --first;
  }
  std::uint32_t last = one.place;
  while (times_ns[last + 1] - times_ns[one.place] < kReplyLasts.count()) {
    ++last;
  }
  one.overlaps = static_cast<std::int8_t>(std::min<std::uint32_t>(last - first, INT8_MAX));
  return one.overlaps;
}

// The odds that its station hears the reply, and how much likelier its code is from that than from
// clutter.
double GatedReceptions::worth(const Gated& one, const Reading& reading, int overlaps) const {
  const double heard_odds = shares_[one.view] / (1 - shares_[one.view]);
  if (!reading.code) {
    return heard_odds;
  }
  const double intact = intact_chance(overlaps);
  return heard_odds * (one.code == reading.code->code ? intact / reading.intact_share
                                                      : (1 - intact) / reading.garbled_share);
}

Cue GatedReceptions::cue_of(const Gated& one, const Reading& reading) const {
  const int others = overlaps(one);
  const double spacing_m = kSpacingScale * light_m(kReplyLasts) / (others + 1);
  return {{directions_[0][one.view], directions_[1][one.view], directions_[2][one.view]},
          one.sent_m,
          variances_m2_[one.view] + pool_[place_of(one)].variance_ns2 * square(kLightMetresPerNs),
          worth(one, reading, others) * spacing_m,
          site_bits_[one.view]};
}

// The aircraft's part of the station's traffic is the same in a burst as over a whole second.
double GatedReceptions::first_odds(const Gated& one, const Reading& reading) const {
  return unheard_ * worth(one, reading, overlaps(one)) * reading.share * kRepliesPerS /
         (pool_.inflow_per_s(stations_[one.view]) + kRepliesPerS);
}

}  // namespace wam::engine
