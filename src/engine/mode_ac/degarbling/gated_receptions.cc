#include "engine/mode_ac/degarbling/gated_receptions.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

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

// No station is taken to be surer than this to hear a reply, or to miss it.
constexpr double kLeastShare = 0.05;
constexpr double kMostShare = 0.75;

// Send times are counted into bins, round and round. Too few would make strangers seem to agree,
// and too many would not stay in the processor's cache.
constexpr std::size_t kBinsForReception = 32;
constexpr std::size_t kFewestBins = 8192;
constexpr std::size_t kMostBins = 65536;

constexpr double kSpacingScale = 1.4;

// The chance that a reception keeps its code, among so many others that overlap it. Some that do
// are lost, or in lanes' plots, so it is under 1 even for none.
double intact_chance(int overlaps) { return 0.8 / (1 + 0.6 * overlaps); }

struct CodeCounts {
  int intact = 0;
  int held = 0;  // With the intact.
};

// Eight at a time. A comparison gives -1 where it holds.
CodeCounts count_codes(std::span<const Code> heard, Code sent) {
  using Codes = Code __attribute__((vector_size(16)));
  constexpr std::size_t kWidth = sizeof(Codes) / sizeof(Code);
  constexpr std::size_t kMostAtOnce = kWidth * INT16_MAX;

  CodeCounts counts;
  while (heard.size() >= kWidth) {
    const std::size_t whole = std::min(heard.size() / kWidth * kWidth, kMostAtOnce);
    decltype(Codes{} == sent) intact{};
    decltype(intact) held{};
    for (std::size_t i = 0; i < whole; i += kWidth) {
      Codes codes;
      std::memcpy(&codes, &heard[i], sizeof codes);
      intact -= codes == sent;
      held -= (codes & sent) == sent;
    }
    for (std::size_t i = 0; i < kWidth; ++i) {
      counts.intact += intact[i];
      counts.held += held[i];
    }
    heard = heard.subspan(whole);
  }
  for (const Code code : heard) {
    counts.intact += static_cast<int>(code == sent);
    counts.held += static_cast<int>(holds(code, sent));
  }
  return counts;
}

Pair radio_path_m(Pair distance_m, Pair from_height_m, double to_height_m, Air air) {
  return distance_m * (1.0 + air.uniform +
                       static_cast<double>(air.layered) *
                           mean_refractivity(distance_m * distance_m, from_height_m, to_height_m));
}

}  // namespace

// Most receptions imply a send time that no other does. Counting them in bins shows which, for much
// less than sorting them all would cost.
bool GatedReceptions::list(const SearchGate& gate, const DetectionRates& rates) {
  constexpr std::size_t kMargin = 8;
  thread_local std::array<std::uint8_t, kMostBins + 2 * kMargin> counts{};  // Zero between calls.

  count_ = free_count_ = 0;
  readings_.clear();
  list_views(gate, rates);
  if (views_.size() < kFewestArrivals) {
    return false;
  }
  middle_ = gate.middle();
  face(gate);
  window_m_ = window_for(gate);
  std::size_t rows = 0;
  for (const View& view : views_) {
    rows += view.end_row - view.first_row;
  }
  if (marks_.size() < rows) {
    marks_.resize(2 * rows);
    codes_.resize(2 * rows);
  }
  if (gate.interrogation != nullptr) {
    list_timely(gate);
    return clustered_.size() >= kFewestArrivals;
  }
  const std::size_t bin_count =
      std::clamp(std::bit_ceil(kBinsForReception * rows), kFewestBins, kMostBins);
  std::uint8_t* const bins = counts.data() + kMargin;
  mark(gate, bin_count, bins);
  list_clustered(bins);
  std::fill_n(bins, bin_count, 0);
  return count_ >= kFewestArrivals;
}

const GatedReceptions::Ear& GatedReceptions::ear_for(StationId id, NetworkTime from,
                                                     NetworkTime to) {
  Ear& ear = ears_[id % ears_.size()];
  if (ear.id != id) {
    ear = {.id = id};
    if (const std::optional<StationIndex> station = context_.sites().index_of(id);
        station && !context_.clocks().refuses(*station)) {
      const auto end = static_cast<std::uint32_t>(pool_.at(*station).size());
      ear = {id, true, context_.clocks().island_of(*station), *station, end, end};
    }
  }
  if (ear.usable && (ear.from != from || ear.to != to)) {
    move_to(from, to, ear);
  }
  return ear;
}

// A trace goes back through the pool gate by gate, to rows that have long left the cache.
void GatedReceptions::move_to(NetworkTime from, NetworkTime to, Ear& ear) const {
  constexpr std::uint32_t kRowsInLine = 64 / sizeof(Pool::Entry);
  constexpr std::uint32_t kMostAhead = 96;

  const bool back = from < ear.from;
  const bool adjoins = to == ear.from;
  const std::uint32_t last_first = ear.first_row;
  ear.first_row = pool_.first_from(ear.station, from, from < ear.to ? ear.first_row : ear.end_row);
  ear.end_row =
      pool_.first_from(ear.station, to + kLongestFlight, adjoins ? last_first : ear.first_row);
  ear.from = from;
  ear.to = to;
  if (back) {
    const std::uint32_t ahead =
        std::min({ear.end_row - ear.first_row + 5 * kRowsInLine, kMostAhead, ear.first_row});
    for (std::uint32_t rows = kRowsInLine; rows <= ahead; rows += kRowsInLine) {
      __builtin_prefetch(&pool_[{ear.station, ear.first_row - rows}]);
    }
  }
}

// In a quiet tile a track's stations have left the cache since it last looked.
void GatedReceptions::prefetch_new_ears(const DetectionRates& rates) const {
  boost::container::static_vector<StationIndex, DetectionRates::kMost> stations;
  for (const DetectionRates::Rate& rate : rates.all()) {
    const bool is_new = ears_[rate.station % ears_.size()].id != rate.station;
    if (const auto station = is_new ? context_.sites().index_of(rate.station) : std::nullopt) {
      pool_.prefetch_station(stations.emplace_back(*station));
      context_.clocks().prefetch_station(rate.station);
    }
  }
  for (const StationIndex station : stations) {
    pool_.prefetch_newest(station);
  }
}

// Of the stations that have heard something, those on the same time scale as the keenest.
void GatedReceptions::list_views(const SearchGate& gate, const DetectionRates& rates) {
  views_.clear();
  // The gates for the answers to one pulse then mostly use the same rows.
  const Duration grain = gate.interrogation != nullptr ? 256us : 1ns;
  const NetworkTime from = gate.from - Duration{gate.from.ns} % grain;
  const NetworkTime to = gate.to - Duration{gate.to.ns} % grain + (grain - 1ns);
  prefetch_new_ears(rates);
  double unheard = 1;
  bool mixed = false;
  for (const DetectionRates::Rate& rate : rates.all()) {
    const Ear& ear = ear_for(rate.station, from, to);
    if (!ear.usable) {
      continue;
    }
    const double share = std::min(std::max<double>(rate.share, kLeastShare), kMostShare);
    unheard *= 1 - share;
    if (ear.first_row < ear.end_row) {
      View& view = views_.emplace_back();
      view.station = ear.station;
      view.island = ear.island;
      view.first_row = ear.first_row;
      view.end_row = ear.end_row;
      view.share = share;
      mixed |= ear.island != views_.front().island;
    }
  }
  unheard_ = unheard;
  if (mixed) {
    const IslandId island = std::ranges::max(views_, {}, &View::share).island;
    views_.erase(std::remove_if(views_.begin(), views_.end(),
                                [&](const View& view) { return view.island != island; }),
                 views_.end());
  }
}

// Two stations at a time.
[[gnu::flatten]] void GatedReceptions::face(const SearchGate& gate) {
  const Vertical vertical = vertical_at(gate.position);
  axes_ = east_north_up(vertical);
  const Air air = context_.air();
  const double trace_m2 = gate.covariance_m2.trace();
  for (std::size_t i = 0; i < views_.size(); i += 2) {
    const std::array two{&views_[i], &views_[std::min(i + 1, views_.size() - 1)]};
    const Site& one = context_.sites()[two[0]->station];
    const Site& other = context_.sites()[two[1]->station];
    const auto offset_m =
        VectorPair::of(gate.position - one.position_ecef_m, gate.position - other.position_ecef_m);
    const Pair range_m = offset_m.norm();
    const Pair per_m = 1 / (range_m + 1);
    const VectorPair direction{offset_m.dot(axes_.row(0)) * per_m,
                               offset_m.dot(axes_.row(1)) * per_m,
                               offset_m.dot(axes_.row(2)) * per_m};
    // The range is not linear in an error of the position that is a good part of it.
    const Pair bend_m = trace_m2 * per_m;
    const Pair path_m =
        radio_path_m(range_m, Pair{one.height_m, other.height_m}, vertical.height_m, air);
    const Pair doppler = 1 - offset_m.dot(gate.velocity_m_per_s) * per_m * (1 / light_m(1s));
    for (std::size_t half = 0; half < 2; ++half) {
      View& view = *two[half];
      view.direction = {direction.x[half], direction.y[half], direction.z[half]};
      view.variance_m2 = 0.5 * square(bend_m[half]);
      view.path_m = path_m[half];
      view.doppler = doppler[half];
    }
  }
  for (View& view : views_) {
    const Echo echo = context_.clocks().echo_towards(view.station, gate.position);
    view.variance_m2 += square(kPathSigmaM) + square(echo.sigma_ns * kLightMetresPerNs);
    view.path_m += echo.late_ns * kLightMetresPerNs;
  }
}

// Written without a branch on the code, which would be mispredicted every other time. The four
// codes are tested side by side, in one word. A bin is the top of a fixed-point product, whose
// overflow is the counting round and round.
void GatedReceptions::mark(const SearchGate& gate, std::size_t bin_count, std::uint8_t* bins) {
  constexpr std::uint64_t kEach = 0x0001'0001'0001'0001;
  constexpr int kFractionBits = 48;
  constexpr auto kOne = static_cast<double>(std::uint64_t{1} << kFractionBits);
  constexpr int kCoarserBits = 20;  // So that the longest path fits.

  const double bins_per_m = 2 / window_m_;
  const auto mark_all = [&](auto may_be_sent) {
    Mark* const marks = marks_.data();
    Code* const codes = codes_.data();
    const std::uint64_t bin_mask = bin_count - 1;
    std::size_t count = 0;
    std::size_t free_count = 0;
    for (View& view : views_) {
      const double scale = view.doppler * bins_per_m * kOne;
      const auto per_ns =
          static_cast<std::uint64_t>(static_cast<std::int64_t>(kLightMetresPerNs * scale));
      const std::uint64_t start = static_cast<std::uint64_t>(middle_.ns) * per_ns +
                                  (static_cast<std::uint64_t>(static_cast<std::int64_t>(
                                       view.path_m * scale * (1.0 / (1 << kCoarserBits))))
                                   << kCoarserBits);
      const Pool::Entry* const entries = pool_.at(view.station).data();
      for (std::size_t row = view.first_row, end = view.end_row; row < end; ++row) {
        const Pool::Entry entry = entries[row];
        const std::uint64_t bin =
            (static_cast<std::uint64_t>(entry.time.ns) * per_ns - start) >> kFractionBits &
            bin_mask;
        const auto free = static_cast<std::size_t>(!entry.claimed());
        const std::size_t gated = free & static_cast<std::size_t>(may_be_sent(entry.pulses));
        marks[count].bin = static_cast<std::uint16_t>(bin);
        marks[count].row = static_cast<std::uint16_t>(row);
        codes[count] = entry.code();
        bins[bin] += gated;
        count += gated;
        free_count += free;
      }
      view.end = count;
    }
    count_ = count;
    free_count_ = free_count;
  };
  if (gate.other_share != 0 || gate.codes.empty()) {
    mark_all([](std::uint16_t /*pulses*/) { return true; });
    return;
  }
  std::uint64_t sent = 0;
  for (std::size_t i = 0; i < ExpectedCodes::static_capacity; ++i) {
    sent = sent << 16 | gate.codes[std::min(i, gate.codes.size() - 1)].code;
  }
  mark_all([sent](std::uint16_t pulses) {
    const std::uint64_t missing = sent & ~(pulses * kEach);
    return ((missing - kEach) & kEach << 15) != 0;
  });
}

// A narrow gate needs no bins. All its receptions are marked, since they tell the clutter's codes.
void GatedReceptions::list_timely(const SearchGate& gate) {
  const auto may_be_sent = [&](Code heard) {
    return gate.other_share != 0 || gate.codes.empty() ||
           std::ranges::any_of(gate.codes,
                               [&](ExpectedCode one) { return holds(heard, one.code); });
  };
  clustered_.clear();
  for (std::size_t i = 0; i < views_.size(); ++i) {
    View& view = views_[i];
    const NetworkTime first = gate.from + light_time(view.path_m);
    const auto span_ns =
        static_cast<std::uint64_t>((gate.to - gate.from + light_time(window_m_)).count());
    const Pool::Entry* const entries = pool_.at(view.station).data();
    for (std::uint32_t row = view.first_row; row < view.end_row; ++row) {
      const Pool::Entry entry = entries[row];
      marks_[count_].row = static_cast<std::uint16_t>(row);
      codes_[count_] = entry.code();
      count_ += static_cast<std::size_t>(!entry.claimed());
      if (static_cast<std::uint64_t>((entry.time - first).count()) < span_ns && !entry.claimed() &&
          may_be_sent(entry.code())) {
        clustered_.push_back(gated_at(i, static_cast<std::uint16_t>(row)));
      }
    }
    view.end = count_;
  }
  free_count_ = count_;
  std::ranges::sort(clustered_, {},
                    [](const Gated& one) { return std::pair(one.sent_m, one.view); });
}

// The sums of three bins are taken side by side, in one word.
void GatedReceptions::list_clustered(const std::uint8_t* bins) {
  constexpr std::uint64_t kFourSetsTopBit = 0x7C7C7C;
  constexpr std::uint64_t kTopBits = 0x808080;
  thread_local std::vector<std::uint32_t> scratch;

  scratch.resize(std::max(scratch.size(), count_));
  std::uint32_t* const kept = scratch.data();
  std::size_t kept_count = 0;
  for (std::size_t i = 0; i < count_; ++i) {
    std::uint64_t around = 0;
    std::memcpy(&around, bins + marks_[i].bin - 2, sizeof around);
    kept[kept_count] = static_cast<std::uint32_t>(i);
    kept_count += static_cast<std::size_t>(
        ((around + (around >> 8) + (around >> 16) + kFourSetsTopBit) & kTopBits) != 0);
  }
  clustered_.clear();
  std::size_t view = 0;
  for (const std::uint32_t i : std::span(kept, kept_count)) {
    while (views_[view].end <= i) {
      ++view;
    }
    clustered_.push_back(gated_at(view, marks_[i].row));
  }
  sort_by_send_time(clustered_);
}

inline Gated GatedReceptions::gated_at(std::size_t view, std::uint16_t row) const {
  const View& from = views_[view];
  const Pool::Entry& entry = pool_[{from.station, row}];
  return {static_cast<double>((entry.time - middle_).count()) * (kLightMetresPerNs * from.doppler) -
              from.path_m * from.doppler,
          row, entry.code(), static_cast<std::uint16_t>(view)};
}

boost::container::static_vector<Gated, 2 * kMostCues> GatedReceptions::near(double sent_m,
                                                                            double within_m) const {
  boost::container::static_vector<Gated, 2 * kMostCues> found;
  std::size_t first = 0;
  for (std::size_t view = 0; view < views_.size(); ++view) {
    const std::span own = std::span(marks_).subspan(first, views_[view].end - first);
    const auto sent_m_of = [&](Mark mark) { return gated_at(view, mark.row).sent_m; };
    for (auto one = std::ranges::lower_bound(own, sent_m - within_m, {}, sent_m_of);
         one != own.end() && sent_m_of(*one) < sent_m + within_m && found.size() < 2 * kMostCues;
         ++one) {
      found.push_back(gated_at(view, one->row));
    }
    first = views_[view].end;
  }
  return found;
}

[[gnu::flatten]] double GatedReceptions::window_for(const SearchGate& gate) const {
  Eigen::Vector3d mean = Eigen::Vector3d::Zero();
  double shares = 0;
  for (const View& view : views_) {
    mean += view.share * view.direction;
    shares += view.share;
  }
  mean /= shares;
  double worst_m2 = 0;
  for (const View& view : views_) {
    const Eigen::Vector3d off = view.direction - mean;
    worst_m2 = std::max(worst_m2, off.dot(gate.covariance_m2 * off));
  }
  return std::min(kNoiseWindowM + kWindowSigmas * std::sqrt(worst_m2), kWidestWindowM);
}

// Among few receptions, what is supposed of any code outweighs what is counted.
std::span<const Reading> GatedReceptions::readings(const SearchGate& gate) {
  constexpr double kPriorReceptions = 30;
  constexpr double kPriorIntact = 0.6;
  constexpr double kPriorGarbled = 3;

  if (readings_.empty()) {
    const double free = static_cast<double>(free_count_) + kPriorReceptions;
    for (const ExpectedCode& expected : gate.codes) {
      const auto [intact, held] = count_codes({codes_.data(), count_}, expected.code);
      readings_.push_back({expected, kModeShare, (intact + kPriorIntact) / free,
                           (held - intact + kPriorGarbled) / free});
    }
    if (gate.other_share > 0) {
      readings_.push_back({.share = gate.other_share});
    }
  }
  return {readings_.data(), readings_.size()};
}

int GatedReceptions::overlaps(const Gated& one) const {
  if (one.overlaps >= 0) {
    return one.overlaps;
  }
  const std::span<const Pool::Entry> entries = pool_.at(views_[one.view].station);
  const NetworkTime time = entries[one.row].time;
  int count = 0;
  for (std::size_t row = one.row; row > 0 && time - entries[row - 1].time < kReplyLasts; --row) {
    count += static_cast<int>(!entries[row - 1].claimed());
  }
  for (std::size_t row = one.row + 1;
       row < entries.size() && entries[row].time - time < kReplyLasts; ++row) {
    count += static_cast<int>(!entries[row].claimed());
  }
  one.overlaps = static_cast<std::int16_t>(count);
  return count;
}

// The odds that its station hears the reply, and how much likelier its code is from that than from
// clutter.
double GatedReceptions::worth(const Gated& one, const Reading& reading, int overlaps) const {
  const double heard_odds = views_[one.view].share / (1 - views_[one.view].share);
  if (!reading.code) {
    return heard_odds;
  }
  const double intact = intact_chance(overlaps);
  return heard_odds * (one.code == reading.code->code ? intact / reading.intact_share
                                                      : (1 - intact) / reading.garbled_share);
}

Cue GatedReceptions::cue_of(const Gated& one, const Reading& reading) const {
  const View& view = views_[one.view];
  const int others = overlaps(one);
  const double spacing_m = kSpacingScale * light_m(kReplyLasts) / (others + 1);
  return {view.direction, one.sent_m,
          view.variance_m2 + pool_[place_of(one)].variance_ns2 * square(kLightMetresPerNs),
          worth(one, reading, others) * spacing_m, 1U << one.view};
}

// The aircraft's part of the station's traffic is the same in a burst as over a whole second.
double GatedReceptions::first_odds(const Gated& one, const Reading& reading) const {
  return unheard_ * worth(one, reading, overlaps(one)) * reading.share * kRepliesPerS /
         (pool_.inflow_per_s(views_[one.view].station) + kRepliesPerS);
}

}  // namespace wam::engine
