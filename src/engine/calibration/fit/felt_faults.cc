#include "engine/calibration/fit/felt_faults.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "engine/calibration/fit/latenesses.h"

namespace wam::engine {
namespace {

template <class T>
T* room_for(std::size_t count, std::vector<T>& list) {
  list.resize(std::max(list.size(), count));
  return list.data();
}

}  // namespace

// Half of each term is summed, to which its mirror image is then added.
[[gnu::flatten]] Eigen::Matrix3d FeltFaults::lasting_m2(const ByStation<3>& gain) const {
  Eigen::Matrix3d half_m2 = Eigen::Matrix3d::Zero();
  if (region_ == nullptr) {
    return half_m2;
  }
  std::array<Eigen::Vector3d, 2> by_air{Eigen::Vector3d::Zero(), Eigen::Vector3d::Zero()};
  for (Eigen::Index row = 0; row < gain.rows(); ++row) {
    const Eigen::Vector3d own = gain.row(row);
    by_air = {by_air[0] + air_m_(row, 0) * own, by_air[1] + air_m_(row, 1) * own};
  }
  const auto with_air = [&](const RegionDoubts::Record& unknown) -> Eigen::Vector3d {
    return unknown.with_air[0] * by_air[0] + unknown.with_air[1] * by_air[1];
  };
  for (std::size_t part = 0; part < by_air.size(); ++part) {
    half_m2 += (0.5 * by_air[part]).lazyProduct(with_air(region_->others[part]).transpose());
  }
  struct Earlier {
    Eigen::Vector3d gain;
    std::size_t column;
  };
  thread_local std::vector<Earlier> spare;
  Earlier* const earlier = room_for(not_of_air_, spare);
  for (std::size_t one = 0; one < not_of_air_; ++one) {
    const auto [unknown, row, factor] = dependences_[one];
    const Eigen::Vector3d own = factor * gain.row(row);
    Eigen::Vector3d sum = with_air(*unknown) + 0.5 * unknown->variance * own;
    for (const Earlier& other : std::span(earlier, one)) {
      sum += region_->covariance_of(unknown->column, other.column) * other.gain;
    }
    half_m2 += own.lazyProduct(sum.transpose());
    earlier[one] = {own, unknown->column};
  }
  return half_m2 + half_m2.transpose();
}

void FeltFaults::select_local(std::span<const float> gains, float least_m) {
  for (const auto [unknown, row, factor] : std::span(dependences_).first(not_of_air_)) {
    const std::uint32_t least = RegionDoubts::Local::key_of(least_m / gains[row]);
    const std::uint32_t sight =
        RegionDoubts::Local::key_of(sights_[row].sector(), *sights_[row].kind);
    Local* next = room_for(felt_count_ + unknown->local_count, felt_) + felt_count_;
    const RegionDoubts::Local* size = region_->local.data() + unknown->first_local;
    for (const std::uint32_t key : region_->keys_of(*unknown)) {
      if (key < least) {
        break;
      }
      next->size = size++;
      next->row = row;
      next += static_cast<std::size_t>((key & sight) != 0);
    }
    felt_count_ = next - felt_.data();
  }
  for (const Local& each : local()) {
    prefetch_line(each.size);
  }
}

void FeltFaults::select(const ByStation<3>& gain, double map_gain, double least_m) {
  felt_count_ = selected_count_ = delay_count_ = 0;
  if (region_ == nullptr) {
    return;
  }
  std::array<float, kMostArrivals> gains{};
  for (Eigen::Index row = 0; row < gain.rows(); ++row) {
    gains[row] = std::sqrt(static_cast<float>(gain.row(row).squaredNorm()));
  }
  select_local(gains, static_cast<float>(least_m));

  std::size_t touches = 1;
  for (const Dependence& dependence : dependences_) {
    touches += dependence.unknown->reach_count;
  }
  Sum* const sums = room_for(region_->listed.size(), sums_);
  const RegionDoubts::Reach** const first_touched = room_for(touches, touched_);
  const RegionDoubts::Reach** touched = first_touched;
  Delay* delay = room_for(touches, delays_);
  for (const auto [unknown, row, factor] : dependences_) {
    const float own_gain = gains[row] * std::abs(static_cast<float>(factor));
    const std::size_t octant = sights_[row].sector() / RegionDoubts::Reach::kSectorsInAnOctant;
    for (const RegionDoubts::Reach& reach : region_->reaches_of(*unknown)) {
      Sum& sum = sums[reach.listed];
      *touched = &reach;
      touched += 1 - std::exchange(sum.place, 1);
      const std::uint32_t delays = reach.octants >> octant & 1U;
      *delay = {reach.listed, row};
      delay += delays;
      sum.reach_m +=
          own_gain * (reach.of_effect.m() + reach.of_delay.m() * static_cast<float>(delays));
    }
  }
  delay_count_ = delay - delays_.data();

  const auto weather_gain = static_cast<float>(map_gain * weather_.norm());
  std::uint32_t* selected = room_for(touches, selected_);
  for (const RegionDoubts::Reach* reach : std::span(first_touched, touched)) {
    const float reach_m = std::exchange(sums[reach->listed], {}).reach_m;
    *selected = reach->listed;
    selected += static_cast<std::size_t>(
        !(reach_m + weather_gain * reach->of_weather.m() < static_cast<float>(least_m)));
  }
  selected_count_ = selected - selected_.data();
  for (const std::uint32_t listed : std::span(selected_).first(selected_count_)) {
    prefetch_line(&region_->listed[listed]);
  }
}

[[gnu::flatten]] void FeltFaults::add_to(Latenesses& all) {
  const std::span<const std::uint32_t> selected = std::span(selected_).first(selected_count_);
  if (selected.empty()) {
    return;
  }
  std::size_t number = all.faults().size();
  for (const std::uint32_t listed : selected) {
    const RegionDoubts::Listed& fault = region_->listed[listed];
    prefetch(region_->sizes_of(fault));
    if (fault.weather) {
      prefetch_value(region_->weathers[*fault.weather]);
    }
    sums_[listed].place = static_cast<std::uint32_t>(all.place_of(all.add(fault.fault)));
  }
  const Sum* const sums = sums_.data();
  for (const auto [unknown, row, factor] : dependences_) {
    Quad* const late_m = &all.at(0, row);
    for (const RegionDoubts::Reach& reach : region_->reaches_of(*unknown)) {
      Quad terms;
      std::memcpy(&terms, reach.terms.data(), sizeof terms);
      // The others go to several places, so that no sum waits for the one before.
      late_m[std::max<std::size_t>(sums[reach.listed].place, reach.listed % Latenesses::kWidth)] +=
          static_cast<float>(factor) * terms;
    }
  }
  for (const auto [listed, row] : std::span(delays_).first(delay_count_)) {
    if (const std::uint32_t place = sums[listed].place; place != 0) {
      const Eigen::Vector3d slope = slope_of(region_->listed[listed].fault, sights_[row]);
      all.at(place, row) += quad_of({slope.x(), slope.y(), slope.z(), 0});
    }
  }
  const Eigen::Matrix<float, 1, HeightEvidence::kTerms> weather = -weather_.cast<float>();
  for (const std::uint32_t listed : selected) {
    const RegionDoubts::Listed& fault = region_->listed[listed];
    const std::uint32_t place = std::exchange(sums_[listed].place, 0);
    if (fault.weather) {
      Quad map_m{};
      for (int term = 0; term < HeightEvidence::kTerms; ++term) {
        const auto own = region_->weathers[*fault.weather].row(term);
        map_m += weather[term] * Quad{own[0], own[1], own[2], own[3]};
      }
      all.at(place, all.map_row()) = map_m;
    }
    all.add_sizes(number++, region_->sizes_of(fault));
  }
}

}  // namespace wam::engine
