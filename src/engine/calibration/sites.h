// The network description, prepared for quick look-up. It is made anew after each edit, and
// whenever calibration corrects a station's survey, so keep nothing derived from it across ticks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/prefetch.h"
#include "geo/geodesy.h"
#include "geo/network.h"
#include "radio/mode_s.h"

namespace wam::engine {

// A station's place in Network::stations. An edit may change it, so keep ids across ticks.
using StationIndex = std::uint32_t;

struct alignas(kCacheLineBytes) Site {
  Ecef position_ecef_m;
  Eigen::Matrix<float, 2, 3> east_north;  // Turns a vector from ECEF into these two.
  double height_m = 0;
  StationId id = 0;
  // The first enabled station within Sites::kSamePlaceM that leads a place, or else itself. The
  // stations of one place share its survey and its echoes, so count places, not stations.
  StationIndex place = 0;
};

class Sites {
 public:
  // Seen from 10 km, two antennas this far apart differ in direction by half a degree.
  static constexpr double kSamePlaceM = 100;

  explicit Sites(std::shared_ptr<const Network> network);

  // For a station that is found not to stand where its survey says.
  void move_station(StationIndex index, const Eigen::Vector3d& shift_m);

  [[nodiscard]] const Network& network() const { return *network_; }
  [[nodiscard]] std::size_t size() const { return sites_.size(); }
  [[nodiscard]] std::span<const Site> all() const { return sites_; }
  [[nodiscard]] const Site& operator[](StationIndex index) const { return sites_[index]; }

  // The id of the first station of its place, if several enabled ones share that. Else 0.
  [[nodiscard]] StationId shared_site(StationIndex index) const { return shared_sites_[index]; }

  // How low the ground around it may be.
  [[nodiscard]] float ground_m(StationIndex index) const { return ground_m_[index]; }

  // How far it stands from the others: solving/station_choice.h.
  [[nodiscard]] float spacing_m(StationIndex index) const { return spacing_m_[index]; }

  // Finds disabled stations too.
  [[nodiscard]] std::optional<StationIndex> index_of(StationId id) const {
    for (std::uint32_t at = first_slot(id);; ++at) {
      const Slot& slot = slots_[at & slot_mask_];
      if (slot.id == 0) {
        return std::nullopt;
      }
      if (slot.id == id) {
        return slot.index;
      }
    }
  }

  // The place in Network::beacons. Finds disabled beacons too.
  [[nodiscard]] std::optional<std::size_t> beacon_index_of(Address address) const;
  [[nodiscard]] bool is_beacon(Address address) const {
    return beacon_index_of(address).has_value();
  }

  // Whether the point on the ground below `position` is inside an enabled airport's radius, or
  // less than `margin_m` outside.
  [[nodiscard]] bool near_airport(const Ecef& position, double margin_m = 0) const;

 private:
  struct Slot {
    StationId id = 0;
    StationIndex index = 0;
  };
  struct Circle {
    Ecef centre_ecef_m;
    double radius_m = 0;
  };

  static std::uint32_t first_slot(StationId id) { return (id * 0x9E3779B1U) >> 12; }
  void index_stations();
  void join_places();

  std::shared_ptr<const Network> network_;
  std::vector<Site> sites_;
  std::vector<float> ground_m_;
  std::vector<float> spacing_m_;
  std::vector<StationId> shared_sites_;
  std::vector<Slot> slots_;  // Open addressing, at most a quarter full.
  std::uint32_t slot_mask_ = 0;
  std::vector<Circle> airports_;  // By rising z.
  double widest_airport_m_ = 0;
};

// The address by which a frame may be a beacon's. A beacon may set any control field in its DF18,
// even one that from an aircraft's address would mark a ground station's rebroadcast.
[[nodiscard]] inline std::optional<Address> beacon_address(const Frame& frame) {
  if (frame.size == 14 && downlink_format(frame) == 18) {
    return mode_s_parity(frame) == frame_bits(frame, 89, 24)
               ? std::optional(frame_bits(frame, 9, 24))
               : std::nullopt;
  }
  const std::optional<Sender> sender = mode_s_sender(frame);
  return sender ? std::optional(sender->address) : std::nullopt;
}

// The place of `address` in `beacons`, which are by rising address.
[[nodiscard]] std::optional<std::size_t> find_beacon(std::span<const Beacon> beacons,
                                                     Address address);

}  // namespace wam::engine
