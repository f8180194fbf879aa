#include "engine/mode_ac/grouping/burst.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "engine/solving/station_choice.h"

namespace wam::engine {
namespace {

constexpr std::uint32_t kFewestNearby = 3;

}  // namespace

void Burst::begin(Ripe& ripe, const Context& context) {
  context_ = &context;
  rows_ = context.clocks().place_rows().data();
  ripe_ = &ripe;
  columns_ = &ripe.columns();
  if (const std::size_t room = columns_->at_ns.size(); found_.size() < room) {
    const auto grow = [room](auto&... lists) { (lists.resize(room), ...); };
    grow(nearby_, found_, chosen_, worths_);
  }
  is_listed_.resize(context.sites().size());
}

Sending Burst::sending(const Ecef& position, double height_m, double sent_m,
                       double tolerance_m) const {
  const double within_m = std::min(std::max(-kFarthestHearingM, sent_m), at_m(run_->end - 1));
  return {epoch_ns_ + static_cast<std::int32_t>(within_m * (1 / kLightMetresPerNs)),
          position.cast<float>(), static_cast<float>(slowness_from(height_m, air())),
          static_cast<float>(tolerance_m)};
}

Places Burst::gather(const Sending& sending, std::uint32_t seed, Places besides) {
  constexpr std::uint8_t kIsOut = 2;

  std::uint32_t* const found = found_.data();
  const Places fitting(found,
                       list_fitting(*columns_, from(sending.at_ns, seed), sending, found).found);
  const std::uint32_t* const stations = columns_->station.data();
  std::uint8_t* const is_listed = is_listed_.data();
  for (const std::uint32_t place : besides) {
    is_listed[stations[place]] = kIsOut;
  }
  std::uint32_t* end = found;
  for (const std::uint32_t place : fitting) {
    if (std::uint8_t& state = is_listed[stations[place]]; state == 0) [[likely]] {
      state = 1;
      *end++ = place;
    } else if (state != kIsOut) {
      std::uint32_t* const rival = std::find_if(
          found, end, [&](std::uint32_t other) { return stations[other] == stations[place]; });
      if (miss_m(place, sending) < miss_m(*rival, sending)) {
        *std::shift_left(rival, end, 1) = place;
      }
    }
  }
  for (const Places each : {besides, Places(found, end)}) {
    for (const std::uint32_t place : each) {
      is_listed[stations[place]] = 0;
    }
  }
  return {found, end};
}

float Burst::late_m(std::uint32_t place, const Sending& sending) const {
  return static_cast<float>(columns_->ns_after(sending.at_ns, place)) *
             static_cast<float>(kLightMetresPerNs) -
         (station_m(place) - sending.place_m).norm() * sending.slowness;
}

Burst::Company Burst::company_in(Stretch places, std::uint32_t seed, float farthest_m) {
  const Scanned scanned = list_company(*columns_, places, seed, farthest_m, found_.data());
  return {{found_.data(), scanned.found}, scanned.end - places.first};
}

Burst::Company Burst::company_after(std::uint32_t seed) {
  return company_in({seed + 1, run_->end}, seed);
}

Burst::Company Burst::company_around(std::uint32_t seed) {
  return company_in(from(columns_->at_ns[seed] - kLongestFlight.count(), seed), seed);
}

bool Burst::set_nearby_aside(std::uint32_t seed) {
  constexpr float kNearbyM = 120'000;
  constexpr auto kFlightNs = static_cast<std::uint32_t>(kNearbyM / kLightMetresPerNs);

  nearby_count_ = 0;
  for (const std::uint32_t place :
       company_in(from(columns_->at_ns[seed] - kFlightNs, seed), seed, kNearbyM).places) {
    nearby_.at_ns[nearby_count_] = columns_->at_ns[place];
    nearby_.x_m[nearby_count_] = columns_->x_m[place];
    nearby_.y_m[nearby_count_] = columns_->y_m[place];
    nearby_.z_m[nearby_count_++] = columns_->z_m[place];
  }
  return nearby_count_ >= kFewestNearby;
}

bool Burst::fits_nearby(const Sending& sending) const {
  return tally_of(nearby_, {0, nearby_count_}, sending, kLongestFlight.count()).fitting >=
         kFewestNearby;
}

Members Burst::choose_members(Places gathered, std::uint32_t seed) {
  // A key is the top of the worth's bits, which sort as it does. Of two alike, the earlier wins.
  constexpr std::size_t kMostWeighed = 1024;

  const IslandId island = row_of(seed).island;
  const std::uint32_t first_ns = gathered.empty() ? 0 : columns_->at_ns[gathered.front()];
  std::size_t count = 0;
  for (const std::uint32_t place : gathered.first(std::min(gathered.size(), kMostWeighed))) {
    const PlaceRow& station = row_of(place);
    const auto is_its_mate = [&](std::uint32_t other) {
      return row_of(other).shared_site == station.shared_site;
    };
    // Receivers at one site would bear each other out, whichever reply they had heard.
    if (station.island != island ||
        (station.shared_site != 0 &&
         std::ranges::any_of(std::span(chosen_).first(count), is_its_mate))) {
      continue;
    }
    const float worth =
        worth_of(station.spacing_m, static_cast<float>(columns_->ns_after(first_ns, place)) *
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

double Burst::spacing_m(Places group) const {
  constexpr double kAroundM = 15'000;
  constexpr std::size_t kSampled = 5;
  group = group.first(std::min(group.size(), kSampled));
  // One is added because seeing none does not show that there are none.
  return 2 * kAroundM * static_cast<double>(group.size()) /
         static_cast<double>(twins_of(group, kAroundM) + 1);
}

std::size_t Burst::twins_of(Places group, double within_m) const {
  const auto within_ns = static_cast<std::int32_t>(within_m * (1 / kLightMetresPerNs));
  return count_close(*columns_, from(columns_->at_ns[group.front()] - within_ns, group.front()),
                     group, within_ns) -
         group.size();
}

void Burst::take(Places group) {
  for (const std::uint32_t member : group) {
    columns_->x_m[member] = Columns::kTakenM;
  }
  run_->free -= group.size();
}

}  // namespace wam::engine
