#include "engine/mode_ac/grouping/burst.h"

#include <algorithm>
#include <cmath>

namespace wam::engine {

void Burst::fill(std::span<Waiting> run, const Context& context) {
  for (const Heard& heard : heard_) {
    shelves_[heard.station] = {};
  }
  const Sites& sites = context.sites();
  shelves_.resize(sites.size());
  code_ = run.front().code;
  air_ = context.air();
  epoch_ = run.front().time;
  heard_.clear();
  station_bits_ = 0;
  taken_count_ = 0;
  for (Waiting& waiting : run) {
    if (const std::optional<StationIndex> station = sites.index_of(waiting.station)) {
      heard_.push_back({static_cast<double>((waiting.time - epoch_).count()) * kLightMetresPerNs,
                        &sites[*station], &waiting, *station,
                        context.clocks().island_of(*station)});
      station_bits_ |= station_bit(*station);
      ++shelves_[*station].count;
    }
  }
  shelve();
}

// A counting sort by station, with no branch. No shelf starts at 0, so that marks one not yet
// placed.
void Burst::shelve() {
  stamps_.resize(std::max(stamps_.size(), 1 + heard_.size() + kReadAhead));
  std::uint32_t unused = 1;
  for (std::uint32_t place = 0; place < heard_.size(); ++place) {
    Shelf& shelf = shelves_[heard_[place].station];
    const auto is_new = static_cast<std::uint32_t>(shelf.first == 0);
    shelf.first += is_new * unused;
    unused += is_new * shelf.count;
    shelf.count *= 1 - is_new;
    stamps_[shelf.first + shelf.count++] = {heard_[place].at_m, place};
  }
}

std::uint32_t Burst::first_from(double at_m) const {
  return static_cast<std::uint32_t>(std::ranges::lower_bound(heard_, at_m, {}, &Heard::at_m) -
                                    heard_.begin());
}

std::span<const std::uint32_t> Burst::gather(const Guess& guess, IslandId island) {
  gathered_.clear();
  misses_m_.clear();
  const double slowness = slowness_from(guess.height_m, air_);
  const double last_m = guess.sent_m + kFarthestHearingM;
  for (std::uint32_t i = first_from(guess.sent_m - guess.tolerance_m);
       i < heard_.size() && heard_[i].at_m < last_m; ++i) {
    const Heard& heard = heard_[i];
    if (heard.taken()) {
      continue;
    }
    const double path_m = (heard.site->position_ecef_m - guess.position).norm() * slowness;
    const double miss_m = std::abs(heard.at_m - guess.sent_m - path_m);
    if (miss_m < guess.tolerance_m && heard.island == island) {
      keep_best(i, miss_m, guess.tolerance_m);
    }
  }
  return gathered_;
}

std::span<const std::uint32_t> Burst::gather_rest(const Guess& guess, const Members& members) {
  if (free_count() == 0) {
    return {};
  }
  gather(guess, heard_[members.front()].island);
  const auto station_of = [this](std::uint32_t place) { return heard_[place].station; };
  std::erase_if(gathered_, [&](std::uint32_t place) {
    return std::ranges::find(members, station_of(place), station_of) != members.end();
  });
  return gathered_;
}

void Burst::keep_best(std::uint32_t place, double miss_m, double tolerance_m) {
  const Heard& heard = heard_[place];
  for (std::size_t i = gathered_.size();
       i-- > 0 && heard.at_m - heard_[gathered_[i]].at_m < 2 * tolerance_m;) {
    if (heard_[gathered_[i]].site == heard.site) {
      if (misses_m_[i] <= miss_m) {
        return;
      }
      gathered_.erase(gathered_.begin() + static_cast<std::ptrdiff_t>(i));
      misses_m_.erase(misses_m_.begin() + static_cast<std::ptrdiff_t>(i));
      break;
    }
  }
  gathered_.push_back(place);
  misses_m_.push_back(miss_m);
}

double Burst::spacing_m(std::span<const std::uint32_t> group) const {
  constexpr double kAroundM = 15'000;
  constexpr std::size_t kSampled = 5;
  group = group.first(std::min(group.size(), kSampled));
  int others = 0;
  for (const std::uint32_t member : group) {
    const Heard& own = heard_[member];
    for (const Stamp& other : at(own.station)) {
      others += static_cast<int>(other.place != member && !heard_[other.place].taken() &&
                                 std::abs(other.at_m - own.at_m) < kAroundM);
    }
  }
  // One is added because seeing none does not show that there are none.
  return 2 * kAroundM * static_cast<double>(group.size()) / (others + 1);
}

void Burst::take(std::span<const std::uint32_t> group) {
  for (const std::uint32_t member : group) {
    taken_count_ += static_cast<std::size_t>(!heard_[member].taken());
    heard_[member].waiting->stage = Waiting::Stage::kGone;
  }
}

Members choose_members(std::span<const std::uint32_t> gathered) {
  if (gathered.size() <= kMostHearings) {
    return {gathered.begin(), gathered.end()};
  }
  constexpr std::size_t kNearest = 8;
  constexpr std::size_t kSpread = kMostHearings - kNearest;
  // The farthest stations hear weakly, and through the most air.
  const std::size_t pool = std::min<std::size_t>(gathered.size() - kNearest, 5 * kSpread);
  Members members(gathered.begin(), gathered.begin() + kNearest);
  for (std::size_t i = 0; i < kSpread; ++i) {
    members.push_back(gathered[kNearest + i * pool / kSpread]);
  }
  return members;
}

}  // namespace wam::engine
