// What a feed knows of one of two centres, from what that has published.
#pragma once

#include <array>
#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>

#include "engine/cadence.h"
#include "protocol/feed_protocol.h"

namespace wam::feed::joining {

using CentreIndex = std::size_t;  // 0 or 1. Users count from 1.

[[nodiscard]] constexpr CentreIndex other_than(CentreIndex centre) { return 1 - centre; }

// Whether a station or a beacon that both have stands elsewhere in one.
[[nodiscard]] bool has_moved_sites(const Network& first, const Network& second);
[[nodiscard]] bool has_moved_beacons(const Network& first, const Network& second);
[[nodiscard]] std::vector<StationId> moved_stations(const Network& first, const Network& second);

class Centre {
 public:
  // With the other centre's chance and a report's usual age, this leaves room within 750 ms.
  static constexpr Duration kLateAfter = 250ms;

  // Its first tick is awaited as if it had published one at `awaited_from`.
  explicit Centre(SteadyTime awaited_from) : reached_(awaited_from) {}

  void on_welcome(const cluster::Welcome& welcome);
  // It has moved a site, so what its reports say of ADS-B may be out of date for some seconds.
  void on_edit();
  // `made` is when its tick time was that of the tick, by this machine's clock.
  void on_publication(const engine::Publication& publication, SteadyTime made);
  // Its silence counts only while the other centre is heard, here `after` the last tick of either.
  void on_others_publication(const engine::Publication& publication, SteadyTime made,
                             Duration after);

  [[nodiscard]] bool is_heard() const { return is_heard_; }  // By this process, at any time.
  // Nothing comes from it, for a moment or for longer than most stalls last.
  [[nodiscard]] bool is_silent() const { return unheard_for_ > kLateAfter; }
  [[nodiscard]] bool is_gone() const { return unheard_for_ > engine::kOldestReport; }
  [[nodiscard]] bool is_behind(const Centre& other) const {
    return other.reached_ - reached_ > kLateAfter;
  }
  [[nodiscard]] bool is_mute() const;  // It has ticks, but only the other has reports.

  [[nodiscard]] bool is_unbroken_since(WallTime time) const { return unbroken_since_ <= time; }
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
  [[nodiscard]] bool is_refuted() const { return is_refuted_; }  // In its last report with ADS-B.
  // Whether ADS-B bears out its position: more closely than it takes to call an aircraft honest.
  [[nodiscard]] engine::AdsbVerdict adsb_on(const engine::Report& report) const;
  [[nodiscard]] engine::Airspace airspace_of(const engine::Report& report) const;

  [[nodiscard]] bool places_elsewhere(StationId id, const Centre& other) const;
  // Whether it stands by another place than `other` has for any of `stations`.
  [[nodiscard]] bool contests(std::span<const StationId> stations, const Centre& other) const;
  // Whether it sheds work, or lacks any of them just now.
  [[nodiscard]] bool is_short_of(std::span<const StationId> stations, const Centre& other) const;
  // It has for some time, and `other` has not.
  [[nodiscard]] bool has_lost_most_of(std::span<const StationId> stations,
                                      const Centre& other) const;
  // Whether it has nothing against a position that `other` made with `stations`.
  [[nodiscard]] bool accepts(std::span<const StationId> stations, const Centre& other) const;
  // Whether it could not have made that. If it could, it had the same evidence, and its silence is
  // doubt. `sent` is the earliest that the reply was sent, by this centre's time.
  [[nodiscard]] bool lacked(std::span<const StationId> stations, WallTime sent,
                            const Centre& other) const;

 private:
  [[nodiscard]] bool was_out(StationId id, WallTime sent) const;
  [[nodiscard]] bool has_lost(StationId id, const Centre& other) const;
  [[nodiscard]] const Station* station(StationId id) const;
  [[nodiscard]] SteadyTime absent_until(StationId id) const;  // Zero if not lately.
  [[nodiscard]] bool calls_silent(StationId id) const;        // At its last look.
  [[nodiscard]] bool doubts(StationId id) const;

  SteadyTime reached_;
  WallTime time_;
  bool is_heard_ = false;
  Duration unheard_for_{};
  WallTime unbroken_since_;  // It has had every tick, and its present sites, since then.
  bool has_looked_ = false;  // Since its last break. Until then, it may lack any station.
  SteadyTime reported_;
  // Of the other's reports since then: the first, and the first that came long after that.
  std::optional<std::pair<SteadyTime, SteadyTime>> unanswered_;
  bool is_refuted_ = false;
  Duration stale_adsb_for_{};
  std::shared_ptr<const cluster::Welcome> welcome_;
  std::shared_ptr<const engine::Sites> sites_;
  std::optional<engine::NetworkCondition> condition_;
  std::optional<engine::Verdict> verdict_;
  bool sheds_ = false;
  std::vector<engine::Lack> lacks_;
  // From and until when each last went unheard for so long that it cost reports.
  std::map<StationId, std::pair<WallTime, WallTime>> outages_;
  std::vector<StationId> doubted_;          // Rising.
  std::map<StationId, SteadyTime> absent_;  // When each was last found to be long gone.
};

using Centres = std::array<Centre, 2>;

}  // namespace wam::feed::joining
