// All that the console and the metrics know, gathered from published ticks and the node's status.
// It reads no clock. Not thread-safe.
#pragma once

#include <prometheus/histogram.h>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/publish/published.h"
#include "console/aircraft_table.h"
#include "console/event_log.h"
#include "console/other_centre.h"
#include "engine/calibration/context.h"
#include "engine/verdict/blind_areas.h"
#include "protocol/operator_protocol.h"

namespace wam::console {

// When something was handed over by the node's thread.
struct Moment {
  SteadyTime steady;
  WallTime wall;
};

struct Counts {
  std::uint64_t made = 0;
  std::map<Reason, std::uint64_t> missed;
  engine::RefusalCounts refusals;

  Counts& operator+=(const Counts& more);
};

// What was published in some span of time.
struct Figures {
  Counts counts;
  std::vector<float> ages_ms;
  std::vector<float> adsb_distances_m;  // Of aircraft whose ADS-B is sound.
};

struct StationSample {
  WallTime time;
  std::optional<Duration> link_delay;
  std::optional<Duration> calibration_age;
  // From network time. Against UTC, each adjustment of the tie would look like the station's step.
  std::optional<Duration> clock_offset;
  float drift_ns_per_s = 0;
  float residual_ns = 0;
};

class Picture {
 public:
  // Ticks come forty times a second, and no failure that is survived stops them for 1.5 s.
  static constexpr Duration kStaleAfter = 2s;
  static constexpr std::size_t kRecentSeconds = 10;
  static constexpr Duration kBetweenSamples = 5s;

  Picture();

  void on_published(const cluster::Published& published, Moment moment);
  void on_status(cluster::NodeStatus status, SteadyTime now);
  void on_other_centre(const std::optional<feed::CentreSample>& sample, SteadyTime now);
  void recall_emergencies(const AircraftTable& earlier) { aircraft_.recall_emergencies(earlier); }

  // None if there is only one.
  [[nodiscard]] std::optional<OtherCentre> other_centre(SteadyTime now) const;

  [[nodiscard]] const cluster::NodeStatus& status() const { return status_; }
  [[nodiscard]] const cluster::MemberStatus* own_status() const;
  [[nodiscard]] const EventLog& event_log() const { return event_log_; }
  [[nodiscard]] Duration status_age(SteadyTime now) const { return now - status_at_; }
  // The node's thread is running.
  [[nodiscard]] bool alive(SteadyTime now) const;
  // The cluster is serving, and this node has caught up with it.
  [[nodiscard]] bool ready(SteadyTime now) const;

  // Null until this node has published, which only voters do.
  [[nodiscard]] const engine::Context* context() const { return context_.get(); }
  [[nodiscard]] Duration age(SteadyTime now) const { return now - published_at_; }
  [[nodiscard]] bool fresh(SteadyTime now) const { return context_ && age(now) < kStaleAfter; }

  // For how long this node has seen all that was published, up to what it keeps.
  [[nodiscard]] Duration memory() const;
  // The same for emergencies, which are kept longer, and with gaps left out.
  [[nodiscard]] Duration seen() const { return seen_; }
  // For each station, as in the network description. See Neighbourhoods::harm().
  [[nodiscard]] std::vector<std::uint32_t> harm() const;

  [[nodiscard]] const AircraftTable& aircraft() const { return aircraft_; }
  [[nodiscard]] const std::deque<StationSample>& history_of(StationId station) const;

  [[nodiscard]] Figures recent() const;
  // These three are since the node started.
  [[nodiscard]] const Counts& totals() const { return totals_; }
  [[nodiscard]] const prometheus::Histogram& ages_s() const { return ages_s_; }
  [[nodiscard]] const prometheus::Histogram& adsb_distances_m() const { return adsb_distances_m_; }

 private:
  void add_report(const engine::Report& report, WallTime now);
  void add_refusals(const engine::RefusalCounts& refusals);
  void end_second(const engine::Verdict& verdict);
  void sample_stations();

  cluster::NodeStatus status_;
  SteadyTime status_at_;
  EventLog event_log_;
  std::shared_ptr<const engine::Context> context_;
  SteadyTime published_at_;
  WallTime watching_since_;
  Duration seen_{};
  std::deque<std::shared_ptr<const engine::Publication>> last_ticks_;
  std::optional<OtherCentre> other_centre_;
  SteadyTime other_centre_at_;
  std::optional<engine::Neighbourhoods> neighbourhoods_;
  AircraftTable aircraft_;
  std::map<StationId, std::deque<StationSample>> histories_;
  WallTime sampled_;
  Figures this_second_;
  std::deque<Figures> seconds_;
  Counts totals_;
  prometheus::Histogram ages_s_;
  prometheus::Histogram adsb_distances_m_;
};

}  // namespace wam::console
