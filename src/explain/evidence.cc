#include "explain/evidence.h"

#include <algorithm>

#include "engine/cadence.h"
#include "explain/plot_gate.h"
#include "explain/search.h"
#include "explain/unsaved.h"
#include "radio/mode_s.h"
#include "recording/history/replay.h"
#include "recording/pipeline.h"

namespace wam::explain {
namespace {

// How long after the period backlog is looked for: always, and while the answer hangs on it. It
// waits for an overload to end, so that time is counted only towards the last of these.
constexpr Duration kBacklogWithin = 30s;
constexpr Duration kAwaitedBacklogWithin = 10min;
constexpr Duration kPutOffBacklogWithin = 1h;
// A working station hears something in this time, if only a beacon.
constexpr Duration kMoment = 1s;
// A Mode A reply may be a track's if it is this near its report, plus what it could have flown.
constexpr double kNearTrackM = 1500;
constexpr double kFastMPerS = 300;
// Stations further than this from a Mode A/C track mostly hear others who share its code.
constexpr double kNearStationM = 150'000;

Ecef position_of(const engine::Report& report) {
  return to_ecef({report.lat_e6 * 1e-6, report.lon_e6 * 1e-6, report.height_dm.value_or(0) * 0.1});
}

double level_distance_m(const Ecef& a, const Ecef& b) {
  return (east_north_up(a) * (b - a)).head<2>().norm();
}

bool is_near(const engine::Report& report, WallTime time, const Ecef& position) {
  return level_distance_m(position, position_of(report)) <
         kNearTrackM + kFastMPerS * std::abs(to_seconds(time - report.time));
}

bool may_have_sent(const Subject& subject, const Frame& frame) {
  if (frame.is_mode_ac()) {
    return !subject.is_mode_s() && subject.codes().contains(mode_ac_code(frame));
  }
  const std::optional<Sender> sender = mode_s_sender(frame);
  return sender && subject.target == engine::Target{engine::TargetKind::kModeS, sender->address};
}

Fate fate_of(engine::NoArrival reason) {
  using enum engine::NoArrival;
  switch (reason) {
    case kUnknownStation:
      return Fate::kUnknownStation;
    case kDisabledStation:
      return Fate::kDisabledStation;
    case kNotCalibrated:
      return Fate::kNotCalibrated;
    case kStaleCalibration:
      return Fate::kStaleCalibration;
    case kFaultyStation:
      break;
  }
  return Fate::kFaultyStation;
}

Hearing judge(const engine::Context& context, const Reception& reception) {
  Hearing hearing{reception.delivered, reception.station, reception.frame};
  const auto calibrated = context.clocks().calibrate(reception);
  if (const auto* arrival = std::get_if<engine::Arrival>(&calibrated)) {
    hearing.time = context.to_utc(arrival->time());
    hearing.calibration_age = arrival->calibration_age();
    hearing.island = arrival->island();
  } else {
    hearing.fate = fate_of(std::get<engine::NoArrival>(calibrated));
  }
  hearing.delay = context.tick().time - hearing.time;
  if (hearing.delay > engine::kOldestReport) {
    hearing.fate = Fate::kLate;
  } else if (context.tick().shedding == engine::Shedding::kReports) {
    hearing.fate = Fate::kShed;
  }
  return hearing;
}

class Collector {
 public:
  explicit Collector(Subject& subject) : subject_(subject) {
    subject_.slot = engine::slot_length(engine::Airspace::kEnRoute);
    if (subject.is_mode_s()) {
      lanes_.insert(engine::lane_of_address(subject.target.value_or(engine::Target{}).id));
    } else {
      std::ranges::transform(subject.codes(), std::inserter(lanes_, lanes_.end()),
                             engine::lane_of_code);
    }
  }

  // A Mode S aircraft's lane stands by itself. The gate on a Mode A/C reply needs every tile.
  [[nodiscard]] engine::LaneSet lanes_to_replay() const {
    return subject_.is_mode_s() ? engine::LaneSet().set(*lanes_.begin()) : ~engine::LaneSet{};
  }

  void take(const recording::TickResult& result, WallTime at) {
    gate_.take(result);
    const WallTime now = result.context.tick().time;
    const auto later =
        std::ranges::upper_bound(subject_.reports, now, {}, &engine::Report::published);
    if (later != subject_.reports.begin() && now <= at + engine::kOldestReport) {
      const bool terminal = result.context.sites().near_airport(position_of(*std::prev(later)));
      subject_.slot =
          engine::slot_length(terminal ? engine::Airspace::kTerminal : engine::Airspace::kEnRoute);
    }
    for (const engine::LaneId lane : lanes_) {
      for (const Reception& reception : result.input.lanes[lane]) {
        if (may_have_sent(subject_, reception.frame)) {
          subject_.hearings.push_back(judge(result.context, reception));
        }
      }
      take(result.lanes[lane], result.context);
    }
  }

  void finish(const Evidence& evidence) {
    const auto is_elsewhere = [&](const Hearing& hearing) {
      const engine::Report* report = subject_.report_nearest(hearing.time);
      const auto& stations = evidence.network.stations;
      const auto station = std::ranges::find(stations, hearing.station, &Station::id);
      return report != nullptr && station != stations.end() &&
             (to_ecef(station->position) - position_of(*report)).norm() > kNearStationM;
    };
    std::erase_if(subject_.hearings, [&](const Hearing& hearing) {
      return !evidence.period.contains(hearing.time) ||
             (!subject_.is_mode_s() && is_elsewhere(hearing));
    });
    std::ranges::stable_sort(subject_.hearings, {}, &Hearing::time);
    for (const auto& [time, position, doubt] : plots_) {
      const engine::Report* report = subject_.report_nearest(time);
      if (report == nullptr || is_near(*report, time, position)) {
        subject_.placed.push_back(time);
        if (doubt) {
          subject_.doubted.emplace_back(time, doubt->fault);
        }
      }
    }
  }

 private:
  void take(const engine::LaneOutput& output, const engine::Context& context) {
    for (const engine::Withheld& withheld : output.mode_s.withheld) {
      if (subject_.is(withheld.target)) {
        subject_.withheld.push_back(withheld);
      }
    }
    for (const engine::Plot& plot : output.mode_ac.plots) {
      if (may_have_sent(subject_, mode_ac_frame(plot.code))) {
        plots_.emplace_back(plot.time, plot.position(), gate_.doubt_of(plot, context));
      }
    }
  }

  Subject& subject_;
  PlotGate gate_;
  std::set<engine::LaneId> lanes_;
  std::vector<std::tuple<WallTime, Ecef, std::optional<engine::Doubt>>> plots_;
};

std::set<Code> codes_placed_near(recording::History& history, const Period& period,
                                 const Subject& subject) {
  std::set<Code> codes;
  const auto take = [&](const recording::TickResult& result) {
    for (const engine::LaneOutput& lane : result.lanes) {
      for (const engine::Plot& plot : lane.mode_ac.plots) {
        const engine::Report* report = subject.report_nearest(plot.time);
        if (report != nullptr && is_near(*report, plot.time, plot.position())) {
          codes.insert(plot.code);
        }
      }
    }
  };
  recording::replay_stages(history, ticks_to_replay(history, period), ~engine::LaneSet{}, take);
  return codes;
}

// The engine is never shown these.
class BacklogSearch {
 public:
  explicit BacklogSearch(Evidence& evidence) : evidence_(evidence) {
    for (const Station& station : evidence.network.stations) {
      if (station.enabled) {
        evidence.silent.insert(station.id);
      }
    }
    for (const Subject& subject : evidence.subjects) {
      const Period slot = subject.slot_around(evidence.at);
      unsaved_.emplace_back(slot);
      const engine::Report* report = subject.report_nearest(evidence.at);
      if (report != nullptr && std::ranges::none_of(subject.hearings, [&](const Hearing& hearing) {
            return slot.contains(hearing.time);
          })) {
        awaited_.insert(report->stations.begin(), report->stations.end());
      }
    }
  }

  // Returns whether the cluster was putting work off.
  bool read(recording::History& history, const Period& period) {
    bool overloaded = false;
    const auto may_be_of_the_period = [&](const engine::Batch& batch) {
      return batch.backlog && batch.last_delivered >= evidence_.period.from;
    };
    const auto note = [&](const engine::Batch& batch, std::span<const Reception> receptions,
                          const engine::Tick& tick) {
      overloaded = overloaded || tick.put_off_pct > 0;
      for (Unsaved& each : unsaved_) {
        each.note(batch);
      }
      if (batch.backlog) {
        add(receptions, tick.time);
      } else if (is_the_moment(tick.time) || is_the_moment(batch.last_delivered)) {
        evidence_.silent.erase(batch.station);
      }
    };
    each_batch(history, period, may_be_of_the_period, note);
    for (std::size_t i = 0; i < unsaved_.size(); ++i) {
      evidence_.subjects[i].unsaved = unsaved_[i].stations();
    }
    return overloaded;
  }

  [[nodiscard]] bool answer_hangs_on_more() const {
    const auto is_open = [&](const Subject& subject) {
      const engine::Report* report = subject.report_nearest(evidence_.at);
      return !subject.unsaved.empty() &&
             (report == nullptr || !subject.slot_around(evidence_.at).contains(report->time));
    };
    return std::ranges::any_of(evidence_.subjects, is_open) ||
           std::ranges::any_of(awaited_,
                               [&](StationId id) { return evidence_.silent.contains(id); });
  }

 private:
  [[nodiscard]] bool is_the_moment(WallTime time) const {
    return std::chrono::abs(time - evidence_.at) < kMoment / 2;
  }

  void add(std::span<const Reception> backlog, WallTime tick) {
    for (const Reception& reception : backlog) {
      if (is_the_moment(reception.delivered)) {
        evidence_.silent.erase(reception.station);
      }
      for (Subject& subject : evidence_.subjects) {
        if (evidence_.period.contains(reception.delivered) &&
            may_have_sent(subject, reception.frame)) {
          subject.hearings.push_back({reception.delivered, reception.station, reception.frame,
                                      Fate::kBacklog, tick - reception.delivered});
        }
      }
    }
  }

  Evidence& evidence_;
  std::set<StationId> awaited_;   // They served an aircraft of which nothing came in time.
  std::vector<Unsaved> unsaved_;  // For each subject.
};

void add_backlog(recording::History& history, Evidence& evidence) {
  BacklogSearch search(evidence);
  const WallTime end = evidence.period.to;
  const WallTime last = std::min(end + kPutOffBacklogWithin, history.head().tick.time);
  search.read(history, {evidence.period.from, end + kBacklogWithin});
  Duration in_vain = kBacklogWithin;
  for (WallTime from = end + kBacklogWithin;
       from < last && in_vain < kAwaitedBacklogWithin && search.answer_hangs_on_more();
       from = from + kBacklogWithin) {
    in_vain += search.read(history, {from, from + kBacklogWithin}) ? 0s : kBacklogWithin;
  }
}

}  // namespace

const engine::Report* Subject::report_nearest(WallTime time) const {
  const auto nearest = std::ranges::min_element(
      reports, {}, [&](const engine::Report& each) { return std::chrono::abs(each.time - time); });
  return nearest != reports.end() ? &*nearest : nullptr;
}

Evidence gather(recording::History& history, const Query& query, WallTime at, Duration around) {
  Evidence evidence = search(history, query, at, around);
  if (evidence.subjects.empty()) {
    return evidence;
  }
  for (Subject& subject : evidence.subjects) {
    if (!subject.is_mode_s() && subject.squawks.empty()) {
      subject.nearby_codes = codes_placed_near(history, evidence.period, subject);
    }
  }
  std::vector<Collector> collectors(evidence.subjects.begin(), evidence.subjects.end());
  bool described = false;
  const auto take = [&](const recording::TickResult& result) {
    for (Collector& collector : collectors) {
      collector.take(result, at);
    }
    if (!described && result.context.tick().time >= at) {
      evidence.network = result.context.network();
      evidence.health = result.context.health();
      described = true;
    }
  };
  engine::LaneSet lanes;
  for (const Collector& collector : collectors) {
    lanes |= collector.lanes_to_replay();
  }
  recording::replay_stages(history, ticks_to_replay(history, evidence.period), lanes, take);
  if (!described) {
    evidence.network = history.newest_settings().network;
  }
  add_backlog(history, evidence);
  for (Collector& collector : collectors) {
    collector.finish(evidence);
  }
  return evidence;
}

}  // namespace wam::explain
