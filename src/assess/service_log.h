// What the stored ticks and verdicts say of the service and its stations.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "engine/report.h"
#include "sim/scoring/intervals.h"

namespace wam::assess {

using sim::Span;

struct Outage {
  Span span;
  std::set<std::string_view> causes;  // "no_ticks", or those of an unfit verdict.
};

// One reason of the verdict, for as long as it lasted.
struct Event {
  engine::Cause cause = engine::Cause::kNoReports;
  Span span;
  std::set<std::uint32_t> ids;
  std::vector<engine::BlindArea> areas;  // When they had the most stations.
};

struct ReceptionCounts {
  std::uint64_t all = 0;
  std::uint64_t late = 0;  // On their link, or as backlog.
};

struct StationRecord {
  Station site;
  Duration enabled{};  // While there were verdicts. The next two are parts of it.
  Duration silent{};
  Duration unusable{};
  std::uint64_t losses = 0;  // How often it became one or the other.
  std::uint64_t reports = 0;
  ReceptionCounts receptions;  // The log leaves these to its owner.
  bool is_lost = true;
};

class ServiceLog {
 public:
  static constexpr std::size_t kMostEvents = 10'000;

  // The state of one second.
  struct Second {
    std::vector<StationId> unusable;  // Rising.
    bool overloaded = false;
    std::uint32_t unreported = 0;  // Aircraft, by the verdict.
  };

  // Only `period` is counted. Ticks are given from `start`, which is no later.
  ServiceLog(Span period, WallTime start) : period_(period), last_tick_(start) {}

  void add(const Network& network, const engine::Publication& publication);
  void no_more_ticks_before(WallTime time);
  void forget_before(WallTime time);
  void append(const ServiceLog& later);  // All but its stations. No tick may be added after that.

  [[nodiscard]] bool is_down_in(Span span) const;  // However briefly.
  [[nodiscard]] const Second& second_at(WallTime time) const;

  [[nodiscard]] std::vector<Outage> outages() const;  // Those of 2 s or more, cut to the period.
  [[nodiscard]] const std::vector<Event>& events() const { return events_; }
  [[nodiscard]] const std::vector<engine::Interference>& interference() const {
    return interference_;
  }
  [[nodiscard]] std::uint64_t events_left_out() const { return events_left_out_; }
  [[nodiscard]] Duration degraded() const { return degraded_; }
  [[nodiscard]] std::vector<StationRecord> stations() const;  // By rising id.

 private:
  [[nodiscard]] Span in_period(Span span) const;
  void add_down(Span span, std::string_view cause);
  void add_events(const engine::Verdict& verdict, Span span);
  void add_stations(const Network& network, const engine::NetworkCondition& condition,
                    Duration length);

  Span period_;
  WallTime last_tick_;
  std::vector<engine::Cause> unfit_for_;
  std::vector<Outage> downs_;
  std::vector<Outage> earlier_outages_;  // Each cut to its own log's period.
  std::map<std::int64_t, Second> seconds_;
  std::vector<Event> events_;
  std::map<engine::Cause, std::size_t> open_events_;
  std::vector<engine::Interference> interference_;
  std::uint64_t events_left_out_ = 0;
  Duration degraded_{};
  boost::unordered_flat_map<StationId, StationRecord> stations_;
};

}  // namespace wam::assess
