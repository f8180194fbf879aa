#include "assess/service_log.h"

#include <algorithm>
#include <span>

#include "base/contains.h"
#include "engine/verdict/interference.h"

namespace wam::assess {
namespace {

constexpr Duration kShortestOutage = 2s;
constexpr Duration kShortestStall = 500ms;

std::int64_t second_of(WallTime time) { return Duration{time.ns} / 1s; }
Duration length_of(Span span) { return span.to - span.from; }

}  // namespace

Span ServiceLog::in_period(Span span) const {
  return {std::clamp(span.from, period_.from, period_.to),
          std::clamp(span.to, period_.from, period_.to)};
}

void ServiceLog::add_down(Span span, std::string_view cause) {
  if (downs_.empty() || downs_.back().span.to < span.from) {
    downs_.push_back({span});
  }
  downs_.back().span.to = std::max(downs_.back().span.to, span.to);
  downs_.back().causes.insert(cause);
}

void ServiceLog::no_more_ticks_before(WallTime time) {
  if (time - last_tick_ >= kShortestStall) {
    add_down({last_tick_, time}, "no_ticks");
  }
  for (const engine::Cause cause : unfit_for_) {
    add_down({last_tick_, time}, name(cause));
  }
}

void ServiceLog::add(const Network& network, const engine::Publication& publication) {
  const engine::Tick& tick = publication.tick;
  if (tick.time < last_tick_) {
    return;
  }
  no_more_ticks_before(tick.time);
  last_tick_ = tick.time;
  Second& second = seconds_[second_of(tick.time)];
  second.overloaded =
      second.overloaded || tick.put_off_pct > 0 || tick.shedding > engine::Shedding::kBacklog;
  for (const engine::Report& report : publication.reports) {
    for (const StationId station : report.stations) {
      stations_[station].reports += period_.holds(report.time) ? 1 : 0;
    }
  }

  const Span span = in_period({tick.time, WallTime{} + 1s * (second_of(tick.time) + 1)});
  if (publication.condition) {
    second.unusable = publication.condition->unusable_stations;
    std::ranges::sort(second.unusable);
    add_stations(network, *publication.condition, length_of(span));
  }
  if (const std::optional<engine::Verdict>& verdict = publication.verdict) {
    unfit_for_.clear();
    for (const engine::Verdict::Reason& reason : verdict->reasons) {
      if (reason.cause == engine::Cause::kAircraftUnreported ||
          reason.cause == engine::Cause::kStationMisstamps) {
        second.unreported = std::max(second.unreported, reason.count);
      }
      if (fitness_with(reason.cause) == engine::Fitness::kUnfit) {
        unfit_for_.push_back(reason.cause);
      }
    }
    degraded_ += verdict->fitness == engine::Fitness::kDegraded ? length_of(span) : 0s;
    if (length_of(span) > 0s) {
      add_events(*verdict, span);
    }
  }
}

void ServiceLog::add_events(const engine::Verdict& verdict, Span span) {
  engine::add_interference(verdict, interference_);
  std::erase_if(open_events_, [&](const auto& open) { return !verdict.has(open.first); });
  for (const engine::Verdict::Reason& reason : verdict.reasons) {
    const auto [open, is_new] = open_events_.try_emplace(reason.cause, events_.size());
    if (open->second == kMostEvents) {
      events_left_out_ += is_new ? 1 : 0;
      continue;
    }
    if (is_new) {
      events_.push_back({reason.cause, span});
    }
    Event& event = events_[open->second];
    event.span.to = span.to;
    event.areas = reason.ids.size() >= event.ids.size() ? reason.areas : event.areas;
    event.ids.insert(reason.ids.begin(), reason.ids.end());
  }
}

void ServiceLog::add_stations(const Network& network, const engine::NetworkCondition& condition,
                              Duration length) {
  for (const Station& site : network.stations) {
    StationRecord& record = stations_[site.id];
    const bool silent = contains(condition.silent_stations, site.id);
    const bool lost = silent || contains(condition.unusable_stations, site.id);
    const bool was_lost = std::exchange(record.is_lost, lost);
    if (length > 0s) {
      record.site = site;
    }
    if (length > 0s && site.enabled) {
      record.enabled += length;
      (silent ? record.silent : record.unusable) += lost ? length : 0s;
      record.losses += lost && !was_lost ? 1 : 0;
    }
  }
}

void ServiceLog::forget_before(WallTime time) {
  seconds_.erase(seconds_.begin(), seconds_.lower_bound(second_of(time)));
  std::erase_if(downs_, [time](const Outage& down) {
    return down.span.to < time && length_of(down.span) < kShortestOutage;
  });
}

void ServiceLog::append(const ServiceLog& later) {
  earlier_outages_ = outages();
  std::ranges::copy(later.outages(), std::back_inserter(earlier_outages_));
  downs_.clear();
  const std::size_t taken = std::min(later.events_.size(), kMostEvents - events_.size());
  std::ranges::copy(std::span(later.events_).first(taken), std::back_inserter(events_));
  events_left_out_ += later.events_left_out_ + later.events_.size() - taken;
  engine::add_interference({.interference = later.interference_}, interference_);
  degraded_ += later.degraded_;
}

bool ServiceLog::is_down_in(Span span) const {
  const auto down = std::ranges::upper_bound(downs_, span.from, {},
                                             [](const Outage& one) { return one.span.to; });
  return down != downs_.end() && down->span.from < span.to;
}

const ServiceLog::Second& ServiceLog::second_at(WallTime time) const {
  static const Second kWithNoTick;
  const auto found = seconds_.find(second_of(time));
  return found == seconds_.end() ? kWithNoTick : found->second;
}

std::vector<Outage> ServiceLog::outages() const {
  std::vector<Outage> outages = earlier_outages_;
  for (const Outage& down : downs_) {
    if (length_of(down.span) >= kShortestOutage && length_of(in_period(down.span)) > 0s) {
      outages.push_back({in_period(down.span), down.causes});
    }
  }
  return outages;
}

std::vector<StationRecord> ServiceLog::stations() const {
  std::vector<StationRecord> records;
  for (const auto& [id, record] : stations_) {
    if (record.site.id == id) {
      records.push_back(record);
    }
  }
  std::ranges::sort(records, {}, [](const StationRecord& one) { return one.site.id; });
  return records;
}

}  // namespace wam::assess
