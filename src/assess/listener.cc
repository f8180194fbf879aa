#include "assess/listener.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_for_each.h>
#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <limits>

#include "radio/mode_s.h"
#include "sim/scoring/score.h"
#include "sim/scoring/usability.h"

namespace wam::assess {
namespace {

constexpr Duration kUsualLink = 50ms;

std::uint64_t sender_of(const Heard& heard) {
  return 2ULL * heard.key + (heard.frame.is_mode_ac() ? 1 : 0);
}

// A whole order, so that nothing depends on which thread decoded what.
constexpr auto kComesBefore = [](const Heard& a, const Heard& b) {
  const auto first = [](const Heard& one) {
    return static_cast<__int128>(sender_of(one)) << 64 | static_cast<std::uint64_t>(one.time.ns);
  };
  if (first(a) == first(b)) [[unlikely]] {
    return std::tie(a.station, a.stamp, a.frame, a.backlog) <
           std::tie(b.station, b.stamp, b.frame, b.backlog);
  }
  return first(a) < first(b);
};

// An agent sends again what it has no acknowledgement of.
bool is_repeat(const Heard& a, const Heard& b) {
  return a.stamp == b.stamp && a.station == b.station && a.frame == b.frame;
}

// A bit error in an unguarded frame makes a new address, at one station.
bool proves_aircraft(HeardReply reply) {
  return reply.size() > 1 && !may_have_data_parity(reply.front().frame);
}

// Of several aircraft on one address, it is the reported one whose place fits the stamps. If none
// does, it is one that goes unreported.
engine::Target sender_among(const std::map<engine::Target, Flight>& flights, HeardReply reply,
                            const StationWatches& stations) {
  const Heard& heard = reply.front();
  const engine::Target first{.id = heard.key};
  const auto end = flights.lower_bound({.id = heard.key + 1});
  if (flights.upper_bound(first) == end) {
    return first;
  }
  std::optional<engine::Target> unreported;
  std::optional<engine::Target> nearest;
  double least_m = std::numeric_limits<double>::max();
  for (const auto& [target, flight] : std::ranges::subrange(flights.lower_bound(first), end)) {
    const std::optional<double> misfit_m = misfit_with_track_m(reply, flight, stations);
    if (!misfit_m) {
      unreported = unreported.value_or(target);
    } else if (*misfit_m < least_m) {
      least_m = *misfit_m;
      nearest = target;
    }
  }
  return least_m == 0 || !unreported ? nearest.value_or(first) : *unreported;
}

}  // namespace

Listener::Listener(Span period, const FlightLog& log) : period_(period), log_(&log) {
  for (const auto& [target, path] : log) {
    flight_of(target).first_seen = path.samples.front().time;
  }
}

Flight& Listener::flight_of(const engine::Target& target) {
  const auto [found, is_new] = shards_[target.id % kShards].flights.try_emplace(target);
  if (is_new) {
    found->second.target = target;
    found->second.log = log_->contains(target) ? &log_->at(target) : nullptr;
  }
  return found->second;
}

void Listener::use(const Network& network) {
  for (const Station& site : network.stations) {
    stations_[site.id].site = site;
    stations_[site.id].position_ecef_m = to_ecef(site.position);
  }
  beacons_ = network.beacons;
}

void Listener::add(const engine::Report& report) {
  Flight& flight = flight_of(report.target);
  flight.add(report);
  std::erase_if(flight.reports.back().stations,
                [&](StationId id) { return !stations_.contains(id); });
}

void Listener::add(std::span<const Reception> receptions, bool backlog) {
  constexpr Duration kLatestLink = 120s;  // A stamp that seems later still is a free counter's.

  Intake& intake = intakes_.local();
  for (const Reception& reception : receptions) {
    const std::optional<Sender> sender =
        reception.frame.is_mode_ac() ? Sender{reception.station} : mode_s_sender(reception.frame);
    if (!sender) {
      continue;
    }
    Duration link = reception.delivered - WallTime{reception.arrival.ns};
    link = link < -1s || link > kLatestLink ? kUsualLink : link;
    Heard& heard = intake[sender->address % kShards].emplace_back();
    heard.time = reception.delivered - link;
    heard.stamp = reception.arrival;
    heard.key = sender->address;
    heard.station = reception.station;
    heard.frame = reception.frame;
    heard.prompt = link < sim::kLatestUsableLink;
    heard.backlog = backlog;
    heard.link = link;
  }
}

// A station has slow stamps if it went into a report that was out sooner than anything of its own
// seems to have come.
void Listener::redate_slow_stamps() {
  const auto each_reception = [&](auto visit) {
    for (Intake& intake : intakes_) {
      for (std::vector<Heard>& some : intake) {
        std::ranges::for_each(some, visit);
      }
    }
  };
  struct HandOvers {
    Span span{{kLatestTimeNs}, {}};
    Duration least_link = Duration::max();
  };
  boost::unordered_flat_map<StationId, HandOvers> late;
  each_reception([&](const Heard& one) {
    auto& [span, least_link] = late[one.station];
    span = {std::min(span.from, one.time + one.link), std::max(span.to, one.time + one.link)};
    least_link = std::min(least_link, one.link);
  });
  for (const auto& [id, station] : stations_) {
    if (late.contains(id) && late.at(id).least_link <= 2 * kUsualLink) {
      late.erase(id);
      slow_.erase(id);
    }
  }
  const auto note_use = [&](const sim::SeenReport& report) {
    for (const StationId id : report.stations) {
      if (late.contains(id) && late.at(id).least_link > report.age + kUsualLink &&
          late.at(id).span.holds(report.time) && late.at(id).span.holds(report.time + report.age)) {
        slow_.insert(id);
      }
    }
  };
  for (const Shard& shard : std::span(shards_).first(late.empty() ? 0 : kShards)) {
    for (const auto& [target, flight] : shard.flights) {
      // A Mode A/C report may list a station for an earlier reply.
      if (target.kind == engine::TargetKind::kModeS) {
        std::ranges::for_each(flight.reports, note_use);
      }
    }
  }
  each_reception([&](Heard& one) {
    if (slow_.contains(one.station)) {
      one.time = one.time + one.link - kUsualLink;
      one.prompt = true;
    }
  });
}

void Listener::gather(std::size_t index, Span slice) {
  Shard& shard = shards_[index];
  std::vector<Heard>& heard = shard.heard;
  for (Intake& intake : intakes_) {
    shard.waiting.push_back({std::exchange(intake[index], {})});
  }
  std::size_t most = 0;
  for (const auto& [some, earliest] : shard.waiting) {
    most += earliest < slice.to ? some.size() : 0;
  }
  heard.reserve(most);
  for (auto& [some, earliest] : shard.waiting) {
    if (earliest < slice.to) {
      WallTime left{kLatestTimeNs};
      std::erase_if(some, [&](const Heard& one) {
        if (slice.holds(one.time) && stations_.contains(one.station)) {
          heard.push_back(one);
        }
        left = one.time < slice.to ? left : std::min(left, one.time);
        return one.time < slice.to;
      });
      some.shrink_to_fit();
      earliest = left;
    }
  }
  std::erase_if(shard.waiting, [](const Waiting& some) { return some.heard.empty(); });
  boost::sort::pdqsort_branchless(heard.begin(), heard.end(), kComesBefore);
  heard.erase(std::unique(heard.begin(), heard.end(), is_repeat), heard.end());

  for (std::span rest(heard); !rest.empty();) {
    const auto other = std::ranges::find_if(
        rest, [&](const Heard& one) { return sender_of(one) != sender_of(rest.front()); });
    sort_out({rest.begin(), other}, shard);
    rest = {other, rest.end()};
  }
}

void Listener::sort_out(std::span<Heard> of_one_key, Shard& shard) {
  const std::uint32_t key = of_one_key.front().key;
  shard.first_heard = std::min(shard.first_heard, of_one_key.front().time);
  for (const Heard& one : of_one_key) {
    if (period_.holds(one.time)) {
      ReceptionCounts& counts = shard.news[one.station].counts;
      ++counts.all;
      counts.late += one.prompt && !one.backlog ? 0 : 1;
    }
  }

  if (of_one_key.front().frame.is_mode_ac()) {
    std::vector<ModeAcReception>& own = stations_.at(key).mode_ac;
    for (const Heard& one : of_one_key) {
      own.push_back({one.stamp, mode_ac_code(one.frame), one.prompt, one.backlog});
    }
    if (!std::ranges::is_sorted(own, {}, &ModeAcReception::stamp)) {
      std::ranges::stable_sort(own, {}, &ModeAcReception::stamp);
    }
  } else if (std::ranges::binary_search(beacons_, key, {}, &Beacon::address)) {
    for (const Heard& one : of_one_key) {
      shard.news[one.station].beacons.push_back(one.time);
    }
  } else {
    const std::size_t earlier = shard.replies.size();
    split_into_replies(of_one_key, shard.replies);
    const std::span replies = std::span(shard.replies).subspan(earlier);
    note_shared(replies, shard);
    if (const auto known = shard.flights.find({.id = key}); known != shard.flights.end()) {
      read_clocks(known->second, replies, stations_,
                  [&](StationId id) -> auto& { return shard.news[id].readings; });
    }
  }
}

void Listener::note_shared(std::span<const HeardReply> replies, Shard& shard) const {
  for (const HeardReply reply : replies) {
    for (const Heard& one : reply.size() >= sim::kFewestToTimeBy ? reply : HeardReply{}) {
      if (stations_.at(one.station).site.clock != ClockSource::kBeacon) {
        shard.news[one.station].shared.push_back({one.time, one.key});
      }
    }
  }
}

void Listener::tell(StationWatch& station, Span slice) {
  StationNews all;
  for (Shard& shard : shards_) {
    if (const auto found = shard.news.find(station.site.id); found != shard.news.end()) {
      all.take_from(found->second);
    }
  }
  station.learn(std::move(all), slice.from);
}

void Listener::hear(Shard& shard, Span slice, const ServiceLog& service) {
  const Witnesses witnesses{stations_, service};
  for (const HeardReply reply : shard.replies) {
    const engine::Target target = sender_among(shard.flights, reply, stations_);
    if (proves_aircraft(reply) || shard.flights.contains(target)) {
      hear_mode_s(reply, witnesses, flight_of(target));
    }
  }
  for (auto& [target, flight] : shard.flights) {
    if (target.kind == engine::TargetKind::kModeAc) {
      hear_mode_ac(slice, witnesses, flight);
    }
  }
  shard.replies.clear();
  shard.heard.clear();
}

void Listener::listen(Span slice, const ServiceLog& service) {
  for (auto& [id, station] : stations_) {
    station.mode_ac.clear();
  }
  redate_slow_stamps();
  tbb::parallel_for(std::size_t{0}, kShards, [&](std::size_t index) { gather(index, slice); });
  tbb::parallel_for_each(stations_, [&](auto& station) { tell(station.second, slice); });
  tbb::parallel_for_each(shards_, [&](Shard& shard) { hear(shard, slice, service); });
}

void Listener::each_flight(const std::function<bool(Flight&)>& visit) {
  tbb::parallel_for_each(shards_, [&](Shard& shard) {
    for (auto one = shard.flights.begin(); one != shard.flights.end();) {
      one = visit(one->second) ? std::next(one) : shard.flights.erase(one);
    }
  });
}

WallTime Listener::first_heard() const {
  return std::ranges::min_element(shards_, {}, &Shard::first_heard)->first_heard;
}

ReceptionCounts Listener::counts_of(StationId station) const {
  ReceptionCounts sum;
  for (const Shard& shard : shards_) {
    if (const auto found = shard.news.find(station); found != shard.news.end()) {
      sum.all += found->second.counts.all;
      sum.late += found->second.counts.late;
    }
  }
  return sum;
}

}  // namespace wam::assess
