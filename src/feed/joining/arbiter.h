// Which reports of two centres can be believed. That rests on their descriptions, their reports of
// the same aircraft, and ADS-B. It never rests on which centre is preferred, late or fit.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "feed/joining/dispute.h"
#include "feed/joining/tracks.h"

namespace wam::feed::joining {

// Rising. A beacon that has moved so far counts for every station.
[[nodiscard]] std::vector<StationId> stations_moved_by(double over_m, const Network& first,
                                                       const Network& second);

class Arbiter {
 public:
  // `centres` must outlive it, and have the descriptions of `known`.
  Arbiter(const Centres& centres, const Judgement& known);

  // `before` is its last description if it has moved a site, and otherwise null.
  void on_welcome(CentreIndex centre, const Network* before);
  // Learns from `report`, which `track` has just followed, and then rules on it.
  [[nodiscard]] Ruling hear(CentreIndex centre, const engine::Report& report, const Track& track,
                            const Skew& skew);
  void sweep();  // Call it about once a second.

  // On a report made with `stations`, of an aircraft that the other centre has not just reported.
  [[nodiscard]] Ruling rule_alone(CentreIndex centre, std::span<const StationId> stations) const;
  [[nodiscard]] std::vector<StationId> stations_held_against(CentreIndex centre) const;  // Rising.
  [[nodiscard]] Suspicion suspicion(std::span<const StationId> stations) const {
    return {blamed_on(stations), sites_differ_};
  }
  [[nodiscard]] bool sites_differ() const { return sites_differ_; }
  [[nodiscard]] bool is_wrong(CentreIndex centre) const;  // In most of its picture.
  [[nodiscard]] bool is_wrong_on(CentreIndex centre, std::span<const StationId> stations) const;
  // It answers for a difference of sites, which may have done no harm so far.
  [[nodiscard]] bool is_suspect(CentreIndex centre) const;

  [[nodiscard]] Judgement judgement() const;
  [[nodiscard]] std::optional<Judgement> take_news();  // If its gist has changed.

 private:
  using Gist = std::tuple<bool, bool, std::optional<CentreIndex>>;

  [[nodiscard]] std::optional<CentreIndex> blamed() const;  // On the whole.
  [[nodiscard]] std::optional<CentreIndex> blamed_on(std::span<const StationId> stations) const;
  [[nodiscard]] bool is_moved(StationId station) const;
  [[nodiscard]] bool needs_witness(CentreIndex centre, std::span<const StationId> stations) const;
  [[nodiscard]] bool may_have_mended(CentreIndex centre, const Network& before) const;
  [[nodiscard]] bool has_left_agreement(CentreIndex centre, const Network& before) const;
  void compare_sites();
  void on_edit(CentreIndex centre, const Network& before, bool had_one_picture,
               bool sites_differed);
  void find_strays();

  const Centres& centres_;
  Dispute dispute_;  // These four are the Judgement.
  std::optional<CentreIndex> edited_;
  std::array<bool, 2> is_untried_;
  std::optional<Acquittal> acquittal_;
  std::array<std::vector<StationId>, 2> strays_;  // Far from their places in that. Rising.
  bool sites_differ_ = false;
  bool beacons_differ_ = false;
  std::vector<StationId> moved_;  // Rising.
  std::optional<Gist> told_;      // In the last news.
  bool dispute_is_logged_ = false;
};

}  // namespace wam::feed::joining
