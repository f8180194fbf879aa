// What a feed knows of one of two centres, from what that has published.
#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "engine/cadence.h"
#include "protocol/feed_protocol.h"

namespace wam::feed::joining {

using CentreIndex = std::size_t;  // 0 or 1. Users count from 1.

[[nodiscard]] constexpr CentreIndex other_than(CentreIndex centre) { return 1 - centre; }

// Whether a station or a beacon that both have stands elsewhere in one.
[[nodiscard]] bool has_moved_sites(const Network& first, const Network& second);
[[nodiscard]] bool has_moved_beacons(const Network& first, const Network& second);

class Centre {
 public:
  // Its first tick is awaited as if it had published one at `awaited_from`.
  explicit Centre(SteadyTime awaited_from) : reached_(awaited_from) {}

  void on_welcome(const cluster::Welcome& welcome);
  // `made` is when its tick time was that of the tick, by this machine's clock.
  void on_publication(const engine::Publication& publication, SteadyTime made);

  [[nodiscard]] SteadyTime reached() const { return reached_; }  // When its last tick was made.
  [[nodiscard]] WallTime time() const { return time_; }          // Of that.
  [[nodiscard]] const std::shared_ptr<const cluster::Welcome>& welcome() const { return welcome_; }
  [[nodiscard]] const std::optional<engine::NetworkCondition>& condition() const {
    return condition_;
  }
  [[nodiscard]] const std::optional<engine::Verdict>& verdict() const { return verdict_; }
  [[nodiscard]] std::uint64_t branch() const;  // The id of the newest in its history.
  [[nodiscard]] bool is_unfit() const;
  [[nodiscard]] bool is_contradicted_by_adsb() const;
  [[nodiscard]] bool has_yet_to_see() const;  // It is blind, with no finding on ADS-B.
  [[nodiscard]] engine::Airspace airspace_of(const engine::Report& report) const;

  [[nodiscard]] bool places_elsewhere(StationId id, const Centre& other) const;
  // Whether it stands by another place than `other` has for any of `stations`.
  [[nodiscard]] bool contests(std::span<const StationId> stations, const Centre& other) const;
  // Whether it has nothing against a position that `other` made with `stations`.
  [[nodiscard]] bool accepts(std::span<const StationId> stations, const Centre& other) const;
  // Whether it could not have made that. If it could, it had the same evidence, and its silence is
  // doubt. `sent` is the earliest that the reply was sent, by this centre's time.
  [[nodiscard]] bool lacked(std::span<const StationId> stations, WallTime sent,
                            const Centre& other) const;

 private:
  [[nodiscard]] const Station* station(StationId id) const;
  [[nodiscard]] SteadyTime absent_until(StationId id) const;  // Zero if not lately.
  [[nodiscard]] bool calls_silent(StationId id) const;        // At its last look.
  [[nodiscard]] bool doubts(StationId id) const;

  SteadyTime reached_;
  WallTime time_;
  std::shared_ptr<const cluster::Welcome> welcome_;
  std::shared_ptr<const engine::Sites> sites_;
  std::optional<engine::NetworkCondition> condition_;
  std::optional<engine::Verdict> verdict_;
  bool sheds_ = false;
  std::vector<engine::Lack> lacks_;
  std::vector<StationId> doubted_;          // Rising.
  std::map<StationId, SteadyTime> absent_;  // When each was last found to be long gone.
};

}  // namespace wam::feed::joining
