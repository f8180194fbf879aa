// Divides the network into regions, has each fitted outside the tick, and puts the results in
// force.
//
// A fit is a pure function of the evidence at one tick. It is due at a time that follows from the
// same evidence, and comes into force once the ticks allow it no more overtime.
// Saved state has the input of a fit that is under way, and a loaded copy makes it again.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/calibration/fit/findings.h"
#include "engine/calibration/fit/fit_job.h"
#include "engine/calibration/records.h"
#include "engine/calibration/reply_sampler.h"
#include "engine/calibration/sources/clock_errors.h"

namespace wam::engine {

class NetworkFit {
 public:
  // After each edit of the network, and after loading.
  void adopt(const Sites& surveyed);

  // `samples` are from ReplySampler.
  void hear(std::span<const ReplySample> samples, Records& records, const Sites& sites,
            WallTime now);

  // Forgets the replies from around the time when clocks were found to have stepped.
  void forget_steps(const ClockErrors::Upheavals& upheavals, WallTime now);

  // Returns whether any correction in `records` has changed.
  [[nodiscard]] bool put_in_force(Records& records, const Sites& surveyed, WallTime now,
                                  Duration overtime);
  // Starts the fits that are due. While the cluster sheds load, fewer are.
  void start(const Records& records, const Sites& surveyed, WallTime now, bool is_shedding);

  [[nodiscard]] FitJobs jobs() const;
  [[nodiscard]] const Doubts& doubts() const { return doubts_; }
  [[nodiscard]] const std::shared_ptr<const HeightMap>& heights() const { return heights_; }
  [[nodiscard]] Air air() const { return air_of(air_); }
  [[nodiscard]] const NoiseBySignal& noise_by_signal() const { return noise_; }

  // Each region's findings are saved apart from the fields.
  void save_findings(std::vector<SharedBytes>& parts) const;
  [[nodiscard]] bool load_findings(std::span<const SharedBytes> parts);

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.regions_, self.air_, self.noise_, self.height_evidence_, self.mapped_at_,
                    self.first_fits_at_, self.leans_);
  }

 private:
  struct Job {
    std::shared_ptr<const Evidence> news;
    WallTime due;
    std::shared_ptr<FitJob> work;

    template <class Self>
    static auto fields(Self& self) {
      return std::tie(self.news, self.due);
    }
  };
  struct Region {
    Ecef centre = Ecef::Zero();  // Its own stations are nearer to this than to any other.
    FitOutcome findings{Findings{}};
    std::vector<StoredReply> replies;  // Since the last fit began.
    std::uint32_t surprises = 0;       // Among those.
    bool was_surprised = false;        // By those of the last fit.
    bool leans = false;  // One of its stations has been late or early in several running.
    WallTime paid_at;    // For the fits that it has hurried, or if it is large for all.
    WallTime urgent_until;
    std::optional<Job> job;
    Digest name = 0;  // Of its latest fit.
    std::vector<Disagreement> disagreements;
    // These two are not saved. The second has all that may be in its fit, rising.
    std::vector<StationIndex> own;
    std::vector<StationIndex> near;

    template <class Self>
    static auto fields(Self& self) {
      return std::tie(self.centre, self.replies, self.surprises, self.was_surprised, self.leans,
                      self.paid_at, self.urgent_until, self.job, self.name, self.disagreements);
    }
    void launch();
    // Adds a residual to its station's sum. Returns how much sooner its next reply is wanted.
    [[nodiscard]] Duration lean(float& sum, float late_sigmas, WallTime now);
    [[nodiscard]] Duration price_of_haste() const;
    void pay_for(const Evidence& fitted);
    [[nodiscard]] bool may_hurry(WallTime now) const;
    [[nodiscard]] bool has_changed(const Records& records) const;
    [[nodiscard]] bool is_surprised() const;
    [[nodiscard]] bool loses_reports(const Records& records, WallTime now) const;
    [[nodiscard]] bool has_clocks(const Records& records) const;
    // How long after the last fit the next is due, if no station has changed.
    [[nodiscard]] Duration rest_if_small(WallTime now, bool is_shedding) const;
    [[nodiscard]] Duration rest_if_large(bool heeds_leans) const;
    [[nodiscard]] bool is_due(const Records& records, WallTime now, bool is_shedding) const;
    [[nodiscard]] Evidence take_news(const Records& records, const Sites& surveyed, WallTime now);
  };

  void find_near(Region& region, const Sites& surveyed) const;
  [[nodiscard]] const Region* home_of(const BeaconRecord& beacon) const;
  void correct(const Region& region, Records& records, const Sites& surveyed) const;
  void pool_regions();
  void map_heights();
  void share_doubts();

  std::vector<Region> regions_;
  Eigen::Vector2d air_ = Eigen::Vector2d::Zero();
  NoiseBySignal noise_;
  HeightEvidence height_evidence_;
  WallTime mapped_at_;
  WallTime first_fits_at_;
  std::vector<float>
      leans_;  // By StationIndex: a running sum of its residuals, in standard deviations.

  // These follow from the rest and the network.
  std::shared_ptr<const std::vector<std::uint16_t>> homes_;  // Each station's region.
  std::shared_ptr<const HeightMap> heights_;
  Doubts doubts_;
};

}  // namespace wam::engine
