#include "assess/assessment.h"

#include <algorithm>
#include <deque>

#include "assess/dark_spells.h"
#include "assess/judge.h"
#include "assess/listener.h"
#include "assess/reception_stream.h"
#include "base/error.h"
#include "recording/history/replay.h"
#include "recording/history/time_text.h"
#include "sim/scoring/score.h"

namespace wam::assess {
namespace {

using recording::History;

constexpr Duration kWindow = 60s;
// So much is heard before and after a window, which is enough to tell a long gap.
constexpr Duration kMargin = 30s;

// The stretches that have both their receptions and their reports. There is at least one.
std::vector<Span> recorded_in(History& history) {
  std::vector<Span> stretches;
  for (const recording::TickRange heard : history.kept()) {
    for (const recording::TickRange reported : history.kept(&recording::Floors::reports)) {
      const engine::TickNumber first = std::max(heard.first, reported.first);
      const engine::TickNumber last =
          std::min({heard.last, reported.last, history.last_published()});
      if (first < last) {
        stretches.push_back({history.cut(first).tick.time + 1ns, history.cut(last).tick.time});
      }
    }
  }
  if (stretches.empty()) {
    throw Error("the folders hold no stored reports; name those of the voters");
  }
  return stretches;
}

class Assessor {
 public:
  Assessor(History& history, const Request& request, Span period, Span recorded)
      : history_(history),
        request_(request),
        period_(period),
        heard_{std::max(period.from - kLongestBridge, recorded.from),
               std::min(period.to + kMargin, recorded.to)},
        end_(recorded.to),
        read_until_(heard_.from),
        heard_until_(heard_.from),
        judged_until_(period.from),
        service_(period, heard_.from),
        dark_(request.volumes, recorded, heard_.from),
        listener_(period, request.log),
        parts_(Findings(request.volumes.size())) {}

  Assessment run(Span asked) && {
    stream_receptions(history_, heard_,
                      {[&](auto receptions, bool backlog) { listener_.add(receptions, backlog); },
                       [&](WallTime complete) { advance_to(complete); }});
    while (judged_until_ < period_.to) {
      judge_window();
    }
    Findings findings(request_.volumes.size());
    for (const Findings& part : parts_) {
      findings.merge(part);
    }
    for (std::size_t i = 0; i < findings.volumes.size(); ++i) {
      findings.volumes[i].unreported = unreported_;
      for (const Span spell : dark_.in_period(i, period_)) {
        findings.volumes[i].dark_spells.push_back(spell.to - spell.from);
      }
    }
    std::vector<StationRecord> stations = service_.stations();
    for (StationRecord& station : stations) {
      station.receptions = listener_.counts_of(station.site.id);
    }
    return {asked,
            period_,
            request_.volumes,
            network_at(period_.to),
            std::move(service_),
            std::move(stations),
            std::move(findings)};
  }

 private:
  void advance_to(WallTime complete) {
    while (heard_until_ < complete) {
      const Span slice{heard_until_, std::min(complete, heard_until_ + kMargin)};
      read_reports(std::min(slice.to + kLongestBridge, end_));
      listener_.listen(slice, service_);
      heard_until_ = slice.to;
      if (judged_until_ < period_.to && judged_until_ + kWindow + kMargin <= heard_until_) {
        judge_window();
      }
      request_.on_progress(heard_until_);
    }
  }

  // Each read begins with a search for the settings, so it takes at least a window.
  void read_reports(WallTime needed) {
    if (needed <= read_until_) {
      return;
    }
    const WallTime until = std::min(std::max(needed, read_until_ + kWindow), end_);
    const auto take = [&](const auto& settings, const engine::Publication& publication) {
      use(settings->network, publication.tick.time);
      dark_.add(publication);
      service_.add(settings->network, publication);
      for (const engine::Report& report : publication.reports) {
        listener_.add(report);
      }
    };
    if (history_.last_tick_before(until) > history_.last_tick_before(read_until_)) {
      recording::read_published(history_, {read_until_, until}, take);
    }
    service_.no_more_ticks_before(until);
    dark_.no_more_ticks_before(until);
    read_until_ = until;
    if (networks_.empty() && until < end_) {
      // An outage has no ticks, and its backlog is from the stations of those that follow.
      const WallTime next = history_.cut(history_.last_tick_before(until) + 1).tick.time;
      recording::read_published(
          history_, {next, next + 1ns},
          [&](const auto& settings, const auto&) { use(settings->network, until); });
    }
  }

  void use(const Network& network, WallTime since) {
    if (networks_.empty() || networks_.back().second.revision != network.revision) {
      networks_.emplace_back(since, network);
      listener_.use(network);
      dark_.use(network);
    }
  }

  // For times that rise.
  const Network& network_at(WallTime time) {
    while (networks_.size() > 1 && networks_[1].first <= time) {
      networks_.pop_front();
    }
    return networks_.empty() ? history_.newest_settings().network : networks_.front().second;
  }

  void judge_window() {
    const WallTime from = std::max(judged_until_, listener_.first_heard() + sim::kRunWarmUp);
    const sim::Airspace airspace(network_at(judged_until_).airports, {});
    judged_until_ = std::min(judged_until_ + kWindow, period_.to);
    // A reply from the recording's last moments has had no time to be reported.
    const Trial trial{request_.volumes,
                      airspace,
                      service_,
                      {from, judged_until_},
                      std::min(period_.to, end_ - sim::kDeadline)};
    listener_.each_flight([&](Flight& flight) {
      judge_flight(trial, flight, parts_.local());
      flight.forget_before(judged_until_ - kLongestBridge);
      const bool stays = judged_until_ < period_.to && !flight.has_left_by(judged_until_);
      if (!stays) {
        judge_whole_flight(flight, request_.volumes, parts_.local());
      }
      return stays;
    });
    for (WallTime time = from; time < judged_until_; time = time + 1s) {
      unreported_ += service_.second_at(time).unreported;
    }
    service_.forget_before(judged_until_ - kMargin);
  }

  History& history_;
  const Request& request_;
  Span period_;
  Span heard_;
  WallTime end_;  // Of the recording.
  WallTime read_until_;
  WallTime heard_until_;
  WallTime judged_until_;
  std::uint64_t unreported_ = 0;
  std::deque<std::pair<WallTime, Network>> networks_;  // Each with when it came into force.
  ServiceLog service_;
  DarkSpells dark_;
  Listener listener_;
  tbb::enumerable_thread_specific<Findings> parts_;
};

void add_up(const StationRecord& later, std::vector<StationRecord>& all) {
  auto sum = std::ranges::lower_bound(all, later.site.id, {},
                                      [](const StationRecord& one) { return one.site.id; });
  if (sum == all.end() || sum->site.id != later.site.id) {
    sum = all.emplace(sum);
  }
  sum->site = later.site;
  sum->enabled += later.enabled;
  sum->silent += later.silent;
  sum->unusable += later.unusable;
  sum->losses += later.losses;
  sum->reports += later.reports;
  sum->receptions.all += later.receptions.all;
  sum->receptions.late += later.receptions.late;
}

void append(const Assessment& later, Assessment& whole) {
  const Span gap = whole.gaps.emplace_back(Span{whole.period.to, later.period.from});
  whole.period.to = later.period.to;
  whole.network = later.network;
  whole.service.append(later.service);
  for (const StationRecord& station : later.stations) {
    add_up(station, whole.stations);
  }
  whole.findings.merge(later.findings);
  for (VolumeTally& volume : whole.findings.volumes) {
    volume.dark_spells.push_back(gap.to - gap.from);
  }
}

}  // namespace

Assessment assess(History& history, const Request& request) {
  std::vector<Span> stretches = recorded_in(history);
  const auto& [from, to] = request.times;
  const Span asked{from.value_or(stretches.front().from), to.value_or(stretches.back().to)};
  if (from && to && *from >= *to) {
    throw Error("the time range ends before it starts");
  }
  std::string runs;
  for (const Span stretch : stretches) {
    runs += fmt::format("{}from {} to {}", runs.empty() ? "" : ", and ",
                        recording::time_text(stretch.from), recording::time_text(stretch.to));
  }
  const auto asked_of = [&](Span stretch) {
    return Span{std::max(asked.from, stretch.from), std::min(asked.to, stretch.to)};
  };
  std::erase_if(stretches, [&](Span each) { return asked_of(each).from >= asked_of(each).to; });
  if (stretches.empty()) {
    throw Error("the time range is not in the recording, which runs {}", runs);
  }
  const auto assess_one = [&](Span stretch) {
    return Assessor(history, request, asked_of(stretch), stretch).run(asked);
  };
  Assessment whole = assess_one(stretches.front());
  for (const Span stretch : std::span(stretches).subspan(1)) {
    append(assess_one(stretch), whole);
  }
  return whole;
}

}  // namespace wam::assess
