#include "engine/calibration/fit/station_sums.h"

#include <algorithm>

namespace wam::engine {

std::array<Fault, 4> faults_of_stamps(StationId station) {
  return {{{FaultKind::kDelay, station},
           {FaultKind::kLevelSlope, station},
           {FaultKind::kFrameOffset, station, static_cast<std::uint32_t>(SignalKind::kShort)},
           {FaultKind::kFrameOffset, station, static_cast<std::uint32_t>(SignalKind::kLong)}}};
}

StationSums::StationSums(const Adjustment& adjustment)
    : adjustment_(adjustment),
      older_(adjustment.evidence().replies.size()),
      stations_(adjustment.evidence().stations.size()),
      clock_slopes_(adjustment.columns()) {
  slots_.setZero(adjustment.columns(), std::ssize(stations_));
}

void StationSums::reach_back(Duration span, Duration ramp) {
  const auto share_at = [&](Duration age) {
    return std::min(to_seconds(span - age) / to_seconds(ramp), 1.0);
  };
  grow(share_at(std::exchange(span_, span)));
  const Evidence& evidence = adjustment_.evidence();
  for (; older_ > 0 && evidence.time - evidence.replies[older_ - 1].time < span; --older_) {
    const Block& block = adjustment_.blocks()[older_ - 1];
    const double share = share_at(evidence.time - evidence.replies[older_ - 1].time);
    for (int row = 0; row < block.timed; ++row) {
      add(block, row, share);
    }
  }
  for (Station& station : stations_) {
    station.clock_cross.resize(station.cross.size());
    std::ranges::transform(station.cross, station.clock_cross.begin(), [](const Sums<Four>& sums) {
      return std::array{sums.place[0][3], sums.place[1][3], sums.place[2][3]};
    });
  }
}

// The share of each reply so far rises by this part of what it lacks.
WAM_WIDE_LOOP void StationSums::grow(double part) {
  const auto blend = [part](const Four& whole, Four& once, Four& twice) {
    twice = (1 - part) * twice + part * once;
    once = (1 - part) * once + part * whole;
    twice = (1 - part) * twice + part * once;
  };
  for (Station& station : stations_) {
    std::apply(blend, station.gradient.place);
    auto& [whole, once, twice] = station.information.place;
    for (std::size_t row = 0; row < whole.size(); ++row) {
      blend(whole[row], once[row], twice[row]);
    }
    for (Sums<Four>& cross : station.cross) {
      std::apply(blend, cross.place);
    }
  }
}

WAM_WIDE_LOOP void StationSums::add(const Block& block, int row, double share) {
  const Sight& sight = block.sights[row];
  const std::array faults = faults_of_stamps(sight.station);
  const auto slope = [&](std::size_t i) { return slope_of(faults[i], sight).x(); };
  const Eigen::Vector3d away = slope_of({FaultKind::kStationPlace, sight.station}, sight);
  const Four place{away.x(), away.y(), away.z(), 1};
  const Four stamps{slope(0), slope(1), slope(2), slope(3)};
  const Four once = share * place;
  const Four twice = share * once;
  const auto add_times = [=](double factor, Sums<Four>& sums) {
    sums.stamps += factor * stamps;
    sums.place[0] += factor * place;
    sums.place[1] += factor * once;
    sums.place[2] += factor * twice;
  };

  Station& own = stations_[block.stations[row]];
  const auto weight = [trust = block.trust, weights = &block.weights(0, row)](int other) {
    return trust * weights[other];
  };
  add_times(block.trust * block.pulls[row], own.gradient);
  add_product(weight(row) * stamps, stamps, own.information.stamps);
  const Four weighted = weight(row) * place;
  add_product(weighted, place, own.information.place[0]);
  add_product(weighted, once, own.information.place[1]);
  add_product(weighted, twice, own.information.place[2]);
  std::uint16_t* const slots = &slots_(0, block.stations[row]);
  block.each_unknown(weight, [&](int column, double factor) {
    if (slots[column] == 0) [[unlikely]] {
      slots[column] = own.open(column);
    }
    add_times(factor, own.cross[slots[column] - 1]);
  });
}

[[gnu::noinline]] std::uint16_t StationSums::Station::open(int column) {
  constexpr std::size_t kUsualColumns = 64;
  columns.reserve(kUsualColumns);
  cross.reserve(kUsualColumns);
  columns.push_back(column);
  cross.emplace_back();
  return static_cast<std::uint16_t>(columns.size());
}

WAM_WIDE_LOOP void StationSums::tally_onset(const Pattern& pattern, Tally& tally) {
  const auto of = [moves = pattern.moves](const auto& sums, std::size_t power) -> const auto& {
    return moves ? sums.place[power] : sums.stamps;
  };
  tally.clear();
  Parabolas all;
  if (pattern.station) {
    const Station& own = stations_[*pattern.station];
    all = {of(own.information, 2), of(own.gradient, 1)};
    tally.add_cross(own.columns, [&](std::size_t i) { return of(own.cross[i], 1); });
  }
  for (const auto& [station, slopes] : pattern.clocks) {
    clock_slopes_[station] = slopes;
  }
  for (const Pattern::Clock& clock : pattern.clocks) {
    const Station& sums = stations_[clock.station];
    all.gradient += sums.gradient.place[pattern.moves ? 1 : 0][3] * clock.slopes;
    Four shared;
    tally.add_cross(sums.columns, [&shared, slopes = clock.slopes, terms = sums.clock_cross.data(),
                                   columns = sums.columns.data(), others = clock_slopes_.data(),
                                   moves = pattern.moves](std::size_t i) {
      shared += terms[i][moves ? 2 : 0] * others[columns[i]];
      return terms[i][moves ? 1 : 0] * slopes;
    });
    shared = 0.5 * shared;  // Each pair of clocks comes up twice.
    if (pattern.station && slots_(clock.station, *pattern.station) > 0) {
      shared +=
          of(stations_[*pattern.station].cross[slots_(clock.station, *pattern.station) - 1], 2);
    }
    add_product(clock.slopes, shared, all.information);
    add_product(shared, clock.slopes, all.information);
  }
  tally.add(all);
  for (const Pattern::Clock& clock : pattern.clocks) {
    clock_slopes_[clock.station] = {};
  }
}

void StationSums::tally_standing(const Pattern& pattern, Tally& tally) const {
  const auto of = [&](const auto& sums) { return pattern.moves ? sums.place[0] : sums.stamps; };
  tally.clear();
  if (pattern.station) {
    const Station& own = stations_[*pattern.station];
    tally.add({of(own.information), of(own.gradient)});
    tally.add_cross(own.columns, [&](std::size_t i) { return of(own.cross[i]); });
  }
}

}  // namespace wam::engine
