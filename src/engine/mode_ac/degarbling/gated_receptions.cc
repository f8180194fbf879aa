#include "engine/mode_ac/degarbling/gated_receptions.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "engine/mode_ac/degarbling/code_reading.h"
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

constexpr double light_m(Duration duration) {
  return static_cast<double>(duration.count()) * kLightMetresPerNs;
}

// The chance that a reception keeps its code, among so many others that overlap it. Some that do
// are lost, or in lanes' plots, so it is under 1 even for none.
double intact_chance(int overlaps) { return 0.8 / (1 + 0.6 * overlaps); }

}  // namespace

bool GatedReceptions::list(const SearchGate& gate, const DetectionRates& rates) {
  count_ = free_count_ = 0;
  readings_.clear();
  list_views(gate, rates);
  if (views_.size() < kFewestArrivals) {
    return false;
  }
  axes_ = east_north_up(gate.position);
  const double height_m = vertical_at(gate.position).height_m;
  for (View& view : views_) {
    face(view, gate, height_m);
  }
  window_m_ = window_for(gate);
  std::size_t rows = 0;
  for (const View& view : views_) {
    rows += view.end_row - view.first_row;
  }
  bin_mask_ = std::clamp(std::bit_ceil(kBinsForReception * rows), kFewestBins, kMostBins) - 1;
  if (gated_.size() < rows) {
    gated_.resize(2 * rows);
  }
  for (std::size_t number = 0; number < views_.size(); ++number) {
    list_at(number, gate);
  }
  return count_ >= kFewestArrivals;
}

const GatedReceptions::Rows& GatedReceptions::rows_for(StationIndex station,
                                                       const SearchGate& gate) {
  Rows& rows = rows_[station % rows_.size()];
  if (rows.station != station || rows.from != gate.from || rows.to != gate.to) {
    const std::uint32_t first = pool_.first_from(station, gate.from);
    rows = {station, gate.from, gate.to, first,
            pool_.first_from(station, gate.to + kLongestFlight, first)};
  }
  return rows;
}

// Of the stations that have heard something, those on the same time scale as the keenest.
void GatedReceptions::list_views(const SearchGate& gate, const DetectionRates& rates) {
  const ClockTable& clocks = context_.clocks();
  views_.clear();
  unheard_ = 1;
  for (const DetectionRates::Rate& rate : rates.all()) {
    const std::optional<StationIndex> station = context_.sites().index_of(rate.station);
    if (!station || clocks.refuses(*station)) {
      continue;
    }
    const double share = std::clamp<double>(rate.share, kLeastShare, kMostShare);
    unheard_ *= 1 - share;
    if (const Rows& rows = rows_for(*station, gate); rows.first < rows.end) {
      views_.push_back({*station, rows.first, rows.end, share});
    }
  }
  if (!views_.empty()) {
    const IslandId island = clocks.island_of(std::ranges::max(views_, {}, &View::share).station);
    views_.erase(
        std::remove_if(views_.begin(), views_.end(),
                       [&](const View& view) { return clocks.island_of(view.station) != island; }),
        views_.end());
  }
}

void GatedReceptions::face(View& view, const SearchGate& gate, double height_m) const {
  const Site& site = context_.sites()[view.station];
  const Echo echo = context_.clocks().echo_towards(view.station, gate.position);
  const Eigen::Vector3d offset_m = gate.position - site.position_ecef_m;
  const double range_m = offset_m.norm();
  const double per_m = 1 / (range_m + 1);
  view.direction = axes_ * offset_m * per_m;
  // The range is not linear in an error of the position that is a good part of it.
  view.variance_m2 = square(kPathSigmaM) + square(echo.sigma_ns * kLightMetresPerNs) +
                     0.5 * square(gate.covariance_m2.trace() * per_m);
  view.path_m = radio_path_m(range_m, site.height_m, height_m, context_.air()) +
                echo.late_ns * kLightMetresPerNs;
  view.doppler = 1 - offset_m.dot(gate.velocity_m_per_s) * per_m * (1 / light_m(1s));
}

// Written without a branch on the code, which would be mispredicted every other time. The four
// codes are tested side by side, in one word.
void GatedReceptions::list_at(std::size_t number, const SearchGate& gate) {
  constexpr std::uint64_t kEach = 0x0001'0001'0001'0001;
  constexpr double kPositive = 1 << 30;

  std::uint64_t sent = 0;
  if (gate.other_share == 0 && !gate.codes.empty()) {
    for (std::size_t i = 0; i < ExpectedCodes::static_capacity; ++i) {
      sent = sent << 16 | gate.codes[std::min(i, gate.codes.size() - 1)].code;
    }
  }
  View& view = views_[number];
  const std::span<const Pool::Entry> entries = pool_.at(view.station);
  const NetworkTime middle = gate.middle();
  const std::size_t end_row = view.end_row;
  const std::size_t bin_mask = bin_mask_;
  const double m_per_ns = kLightMetresPerNs * view.doppler;
  const double path_m = view.path_m * view.doppler;
  const double bins_per_m = 2 / window_m_;
  Gated* next = gated_.data() + count_;
  std::size_t claimed = 0;
  for (std::size_t row = view.first_row; row < end_row; ++row) {
    const Pool::Entry& entry = entries[row];
    const double sent_m = static_cast<double>((entry.time - middle).count()) * m_per_ns - path_m;
    const auto bin =
        static_cast<std::uint64_t>(static_cast<std::int64_t>(sent_m * bins_per_m + kPositive)) &
        bin_mask;
    *next = {sent_m, static_cast<std::uint16_t>(row), static_cast<std::uint16_t>(bin), entry.code(),
             static_cast<std::uint16_t>(number)};
    const std::uint64_t missing = sent & ~(entry.pulses * kEach);
    next += static_cast<int>(((missing - kEach) & kEach << 15) != 0) &
            static_cast<int>(!entry.claimed());
    claimed += static_cast<std::size_t>(entry.claimed());
  }
  view.end = count_ = static_cast<std::size_t>(next - gated_.data());
  free_count_ += end_row - view.first_row - claimed;
}

// Most receptions imply a send time that no other does. Counting them in bins shows which, for much
// less than sorting them all would cost. The sums of three bins are taken side by side, in one
// word.
std::span<const Gated> GatedReceptions::clustered() {
  constexpr std::uint64_t kFourSetsTopBit = 0x7C7C7C;
  constexpr std::uint64_t kTopBits = 0x808080;
  thread_local std::array<std::uint8_t, kMostBins + 8> counts{};  // All zero between calls.

  std::uint8_t* const bins = counts.data() + 2;
  for (const Gated& one : all()) {
    ++bins[one.bin];
  }
  clustered_.resize(std::max(clustered_.size(), count_));
  Gated* next = clustered_.data();
  for (const Gated& one : all()) {
    std::uint64_t around = 0;
    std::memcpy(&around, bins + one.bin - 2, sizeof around);
    *next = one;
    next += static_cast<int>(
        ((around + (around >> 8) + (around >> 16) + kFourSetsTopBit) & kTopBits) != 0);
  }
  for (const Gated& one : all()) {
    bins[one.bin] = 0;
  }
  std::sort(clustered_.data(), next);
  return {clustered_.data(), next};
}

boost::container::static_vector<Gated, 2 * kMostCues> GatedReceptions::near(double sent_m,
                                                                            double within_m) const {
  boost::container::static_vector<Gated, 2 * kMostCues> found;
  std::size_t first = 0;
  for (const View& view : views_) {
    const std::span<const Gated> own = all().subspan(first, view.end - first);
    for (auto one = std::ranges::lower_bound(own, sent_m - within_m, {}, &Gated::sent_m);
         one != own.end() && one->sent_m < sent_m + within_m && found.size() < 2 * kMostCues;
         ++one) {
      found.push_back(*one);
    }
    first = view.end;
  }
  return found;
}

double GatedReceptions::window_for(const SearchGate& gate) const {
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
      int intact = 0;
      int held = 0;
      for (const Gated& one : all()) {
        intact += static_cast<int>(one.code == expected.code);
        held += static_cast<int>(holds(one.code, expected.code));
      }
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
