// For tests: aircraft, two centres that report them, and a joined feed, on simulated time.
#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <numbers>
#include <random>
#include <ranges>
#include <set>

#include "base/serial.h"
#include "engine/publishing/ledger.h"
#include "feed/joining/joiner.h"
#include "feed/test_reports.h"

namespace wam::feed::joining {

// The network lies along the equator, with one airport at its middle. Stations 1 to 10 hear the
// west, and 11 to 20 the east.
class TestSky {
 public:
  struct Aircraft {
    bool has_mode_s = true;
    std::uint32_t address = 0;
    std::optional<std::uint16_t> squawk;
    std::int32_t altitude_ft = 0;
    double east_m = 0;
    double north_m = 0;
    double speed_m_per_s = 0;
    double heading = 0;
    double turn_per_s = 0;
    double height_sigma_m = 0;  // With none, its reports have no height.
  };

  // All can be changed at any time.
  struct Faults {
    bool is_dead = false;
    bool is_paused = false;  // It then sends all that it owes.
    bool is_unfit = false;
    bool contradicts_adsb = false;
    Duration late{};  // Its line to the feed.
    Duration skew{};
    Duration delay{};    // Of its receptions. Its ticks have only the rest of the skew.
    double north_m = 0;  // Of all its positions.
    bool errs_in_east = true;
    bool errs_in_west = true;
    double shed_share = 0;  // Of replies. A few of the rest are up to 150 m off.
    std::set<StationId> cut;
    std::set<StationId> distrusted;
    std::set<std::size_t> doubts;  // Aircraft.
    std::set<std::size_t> lacks_codes_of;
    std::set<std::size_t> hears_no_mode_s;  // It tracks them by Mode A/C.
  };

  struct Line {
    engine::Report report;
    Origin origin;
    std::size_t aircraft = 0;
    Duration sent{};    // Since the start, which names the reply.
    WallTime next_due;  // Names the slot.
    Duration shown{};   // Or, of a centre's own, when a feed got it. 0 if none did.
    double off_m = 0;
  };

  struct Status {
    Duration shown{};
    engine::Fitness fitness{};
  };

  TestSky(std::uint64_t seed, std::size_t count) : random_(seed) {
    for (std::uint32_t i = 0; i < count; ++i) {
      aircraft.push_back(
          {i % 3 != 0, 0x400000 + i, static_cast<std::uint16_t>(i % 2 == 0 ? 07000 : 01001 + i),
           static_cast<std::int32_t>(uniform(2000, 30'000)), uniform(-6e4, 6e4), uniform(-3e4, 3e4),
           uniform(60, 250), uniform(0, 7), uniform(-0.03, 0.03)});
    }
    for (StationId id = 1; id <= 20; ++id) {
      network.stations.push_back({id, "", {0, id * 0.1 - 1}});
    }
    network.airports.push_back({"", {}, 40});
    start_feed();
  }

  double uniform(double low, double high) {
    return low + (high - low) * static_cast<double>(random_() >> 11) * 0x1p-53;
  }

  static SteadyTime steady(Duration time) { return SteadyTime{} + 1h + time; }
  std::function<void(Joined)> sink() {
    return [this](const Joined& joined) { take(joined); };
  }

  // With what was saved up to 2 s ago and the news since, and read back.
  void start_feed() { start_feed(saved_); }

  // With all that it knew, and from the ticks that it had reached.
  void hand_over_feed(Duration away) {
    stop_feed();
    feed_stalls = true;
    run_for(away);
    feed_stalls = false;
    start_feed(saved_, Recall::kWhole);
  }

  void start_feed(const TrackMemory& memory, Recall recall = Recall::kPartial) {
    joiner.emplace(sink(), steady(now), serial::decode<TrackMemory>(serial::encode(memory)).value(),
                   recall);
    for (const CentreIndex centre : {0, 1}) {
      told_[centre].reset();
      if (!edited_[centre] && (!faults[centre].is_dead || !own_networks[other_than(centre)])) {
        welcome(centre);
      }
      // A centre that lags has a present of its own.
      auto& owed = centres_[centre].on_the_way;
      std::erase_if(owed, [&](const auto& tick) {
        return recall == Recall::kPartial && now - tick.made > 200ms + faults[centre].late;
      });
    }
  }

  void stop_feed() {
    saved_ = joiner->last_to_save();
    joiner.reset();
  }

  // Its description, and so its picture. A feed learns of that with its next tick.
  void move_sites(CentreIndex centre, double north_m) {
    Network moved = network;
    for (Station& station : moved.stations) {
      station.position.lat_deg += north_m / 111'000;
    }
    faults[centre].north_m = north_m;
    edited_[centre] = std::make_shared<const Network>(std::move(moved));
  }

  // Further, and with no effect on its picture.
  void move_stations(CentreIndex centre, const std::set<StationId>& ids, double north_m) {
    Network moved = edited_[centre] ? *edited_[centre] : network;
    for (Station& station : moved.stations) {
      station.position.lat_deg += ids.contains(station.id) ? north_m / 111'000 : 0;
    }
    edited_[centre] = std::make_shared<const Network>(std::move(moved));
  }

  static std::set<StationId> stations(StationId first, StationId last) {
    const auto ids = std::views::iota(first, last + 1);
    return {ids.begin(), ids.end()};
  }

  // With new ids and numbers.
  void rebuild(CentreIndex centre) {
    centres_[centre] = {engine::Ledger(centres_[centre].ledger.next_seq()),
                        centres_[centre].branch + 1};
    welcome(centre);
  }

  // It finds the aircraft again 2 s later, at first with no velocity or squawk.
  void lose_track(CentreIndex centre, std::size_t lost) {
    TestCentre& own = centres_[centre];
    for (const bool by_address : {true, false}) {
      if (const auto tracked = own.tracked.extract({lost, by_address});
          tracked && uniform(0, 1) < 0.5) {
        own.ledger.end(tracked.mapped().target, time_at(centre, now), own.ended);
      }
    }
    own.found_at[lost] = now + 2s;
  }

  void run_for(Duration span) {
    for (const Duration end = now + span; now < end; now += kStep) {
      fly();
      review();
      for (const CentreIndex centre : {0, 1}) {
        if ((now + centre * 10ms) % engine::kTickLength == 0s && !faults[centre].is_dead) {
          tick(centre);
        }
        deliver(centre);
      }
      review();
      if (joiner && !feed_stalls) {
        save();
      }
    }
  }

  std::vector<Aircraft> aircraft;
  bool has_adsb = false;
  double adsb_east_m = 0;  // It is spoofed.
  bool feed_stalls = false;
  bool disk_hangs = false;  // The feed's.
  Network network;
  // Where a centre has one, a new feed is not told the description of the other if that is dead.
  std::array<std::optional<Network>, 2> own_networks;
  std::array<Faults, 2> faults;
  std::optional<Joiner> joiner;
  Duration now{};

  std::vector<Line> lines;
  std::array<std::vector<Line>, 2> published;  // By each centre alone.
  std::vector<engine::TrackEnd> ends;
  engine::Publication status;
  std::vector<Status> statuses;
  int changes = 0;

 private:
  static constexpr Duration kStep = 5ms;
  static constexpr Duration kToSolve = 60ms;
  static constexpr double kMetresPerE6 = 0.111;
  static constexpr double kFalseAdsbM = 225;

  struct Reply {
    Duration sent;
    std::size_t aircraft = 0;
    Aircraft state;
  };
  struct Tracked {
    engine::Target target;
    engine::Cadence cadence;
  };
  struct Tick {
    Duration made;
    engine::Publication publication;
    std::shared_ptr<const Network> edited;
  };
  struct TestCentre {
    engine::Ledger ledger;
    std::uint64_t branch = 0;
    std::map<std::pair<std::size_t, bool>, Tracked> tracked;
    std::map<StationId, Duration> cut_at;
    std::map<std::size_t, Duration> found_at;
    std::vector<engine::TrackEnd> ended;
    std::vector<StationId> silent;  // At its last look.
    Duration solved_through{};
    std::deque<Tick> on_the_way;
    double compared_north_m = 0;  // Its error when it last compared ADS-B.
  };

  [[nodiscard]] WallTime time_at(CentreIndex centre, Duration time) const {
    return kTestMidnight + time + faults[centre].skew;
  }

  void welcome(CentreIndex centre) {
    if (joiner) {
      joiner->on_welcome(centre, {.network = own_networks[centre].value_or(network),
                                  .lineage = {{centres_[centre].branch}}});
    }
  }

  void review() {
    if (joiner && !feed_stalls) {
      const CentreIndex before = joiner->preferred();
      joiner->review(steady(now));
      changes += joiner->preferred() != before ? 1 : 0;
    }
  }

  void save() {
    if (disk_hangs) {
      return;
    }
    if (now % 100ms == 0s) {  // A sync takes so long.
      joiner->on_synced(saved_.reserved);
    }
    if (TrackMemory news = joiner->take_news();
        now % 2s == 0s || (now % 100ms == 0s && joiner->is_short_of_numbers())) {
      saved_ = joiner->to_save();
    } else if (!news.is_empty()) {
      add_news(saved_, std::move(news));
    }
  }

  void fly() {
    const double step_s = to_seconds(kStep);
    for (std::size_t i = 0; i < aircraft.size(); ++i) {
      Aircraft& it = aircraft[i];
      it.heading += it.turn_per_s * step_s;
      it.east_m += it.speed_m_per_s * std::sin(it.heading) * step_s;
      it.north_m += it.speed_m_per_s * std::cos(it.heading) * step_s;
      if (uniform(0, 1) < 6 * step_s) {
        replies_.push_back({now, i, it});
      }
    }
    while (!replies_.empty() && now - replies_.front().sent > 1s) {
      replies_.pop_front();
    }
  }

  [[nodiscard]] double adsb_distance_m(CentreIndex centre) const {
    return has_adsb ? std::hypot(adsb_east_m, centres_[centre].compared_north_m) : 0;
  }

  [[nodiscard]] bool errs_at(CentreIndex centre, const Aircraft& it) const {
    return it.east_m < 0 ? faults[centre].errs_in_west : faults[centre].errs_in_east;
  }
  [[nodiscard]] double error_m(CentreIndex centre, const Aircraft& it) const {
    return errs_at(centre, it) ? faults[centre].north_m : 0;
  }

  engine::Report report_of(CentreIndex centre, const Reply& reply) {
    const Aircraft& it = reply.state;
    const auto e6 = [&](double m) { return static_cast<int>((m + uniform(-8, 8)) / kMetresPerE6); };
    const auto cm = [&](double m) { return static_cast<int>(100 * (m + uniform(-4, 4))); };
    engine::Report report{.time = time_at(centre, reply.sent),
                          .published = time_at(centre, now),
                          .lat_e6 = e6(it.north_m + error_m(centre, it)),
                          .lon_e6 = e6(it.east_m),
                          .pressure_alt_ft = it.altitude_ft,
                          .squawk = it.squawk,
                          .velocity = engine::Velocity{cm(it.speed_m_per_s * std::sin(it.heading)),
                                                       cm(it.speed_m_per_s * std::cos(it.heading))},
                          .accuracy = {800, 500}};
    if (it.height_sigma_m > 0) {
      const double noise = uniform(-1, 1) + uniform(-1, 1) + uniform(-1, 1);
      report.height_dm = 10 * (it.altitude_ft * kMetresPerFoot + noise * it.height_sigma_m);
      report.accuracy.height_cm = 100 * it.height_sigma_m;
    }
    if (faults[centre].lacks_codes_of.contains(reply.aircraft)) {
      report.pressure_alt_ft.reset();
      report.squawk.reset();
    }
    if (has_adsb && it.has_mode_s) {
      const double distance_m = errs_at(centre, it) ? adsb_distance_m(centre) : adsb_east_m;
      report.adsb =
          distance_m < kFalseAdsbM ? engine::AdsbVerdict::kSound : engine::AdsbVerdict::kFalse;
      report.adsb_distance_dm = static_cast<std::uint32_t>(10 * distance_m);
    }
    const StationId first = it.east_m < 0 ? 1 : 11;
    for (StationId id = first; id < first + 10; ++id) {
      const auto cut = centres_[centre].cut_at.find(id);
      if ((cut == centres_[centre].cut_at.end() || reply.sent <= cut->second) &&
          !faults[centre].distrusted.contains(id)) {
        report.stations.push_back(id);
      }
    }
    return report;
  }

  // Whether the report is made at all.
  bool starve(CentreIndex centre, const Reply& reply, engine::Report& report) {
    if (const double share = faults[centre].shed_share; share > 0) {
      if (uniform(0, 1) < share) {
        return false;
      }
      report.lat_e6 +=
          uniform(0, 1) < 0.05 ? static_cast<int>(uniform(-140, 140) / kMetresPerE6) : 0;
    }
    const auto found = centres_[centre].found_at.find(reply.aircraft);
    if (found == centres_[centre].found_at.end() || reply.sent > found->second + 1s) {
      return true;
    }
    report.velocity.reset();
    report.squawk.reset();
    return reply.sent >= found->second;
  }

  void solve(CentreIndex centre, const Reply& reply, engine::Publication& publication) {
    TestCentre& own = centres_[centre];
    engine::Report report = report_of(centre, reply);
    if (report.stations.size() < 4 || faults[centre].doubts.contains(reply.aircraft) ||
        !starve(centre, reply, report)) {
      return;
    }
    const bool by_address =
        reply.state.has_mode_s && !faults[centre].hears_no_mode_s.contains(reply.aircraft);
    const auto [entry, is_new] = own.tracked.try_emplace({reply.aircraft, by_address});
    Tracked& tracked = entry->second;
    if (is_new) {
      tracked = by_address
                    ? Tracked{{.id = reply.state.address}, engine::Cadence(reply.state.address)}
                    : Tracked{{engine::TargetKind::kModeAc, own.ledger.next_mode_ac_id()++}};
      const auto has_name = [&](const auto& it) { return it.second.target == tracked.target; };
      while (std::ranges::count_if(own.tracked, has_name) > 1) {
        ++tracked.target.twin;
      }
    }
    const bool is_near = std::hypot(reply.state.east_m, reply.state.north_m) < 40'700;
    const auto airspace = is_near ? engine::Airspace::kTerminal : engine::Airspace::kEnRoute;
    report.target = tracked.target;
    report.shared_address = std::ranges::any_of(own.tracked, [&](const auto& it) {
      return it.second.target.twin != 0 && it.second.target.id == tracked.target.id;
    });
    if (tracked.cadence.due(report.time, airspace) && !own.ledger.admit(report)) {
      tracked.cadence.reported(report.time);
      by_seq_[centre][report.seq] = published[centre].size();
      published[centre].push_back({report,
                                   {},
                                   reply.aircraft,
                                   reply.sent,
                                   tracked.cadence.next_due(airspace),
                                   {},
                                   error_m(centre, reply.state)});
      publication.reports.push_back(std::move(report));
    }
  }

  void tick(CentreIndex centre) {
    TestCentre& own = centres_[centre];
    const Faults& wrong = faults[centre];
    engine::Publication publication{.tick = {.time = time_at(centre, now - wrong.delay)}};
    publication.tick.shedding =
        wrong.shed_share > 0 ? engine::Shedding::kSurplus : engine::Shedding::kNothing;
    publication.ended = std::exchange(own.ended, {});
    engine::NetworkCondition condition{.tied_to_utc = true};
    std::erase_if(own.cut_at, [&](const auto& it) { return !wrong.cut.contains(it.first); });
    for (const StationId id : wrong.cut) {
      const Duration at = own.cut_at.try_emplace(id, now).first->second;
      if (now - at > 3s) {
        condition.silent_stations.push_back(id);
      }
      if (now - at > 200ms && now - at <= 4s) {
        publication.lacks.push_back({id, time_at(centre, at)});
      }
    }
    for (const StationId id : own.silent) {
      if (!wrong.cut.contains(id)) {
        publication.lacks.push_back({id, publication.tick.time});
      }
    }
    std::ranges::sort(publication.lacks, {}, &engine::Lack::station);
    if (now % 2s < engine::kTickLength) {
      own.compared_north_m = wrong.north_m;
    }
    const Duration heard = now - wrong.delay;
    for (const Reply& reply : replies_) {
      if (reply.sent > std::max(own.solved_through, heard - 200ms) &&
          reply.sent <= heard - kToSolve) {
        solve(centre, reply, publication);
      }
    }
    own.solved_through = heard - kToSolve;
    if (now % 1s < engine::kTickLength) {
      own.ledger.sweep(publication.tick.time, publication.ended);
      condition.unusable_stations.assign(wrong.distrusted.begin(), wrong.distrusted.end());
      own.silent = condition.silent_stations;
      publication.verdict = verdict_of(centre, condition.silent_stations);
      publication.condition = std::move(condition);
    }
    own.on_the_way.push_back({now, std::move(publication), edited_[centre]});
  }

  [[nodiscard]] engine::Verdict verdict_of(CentreIndex centre,
                                           const std::vector<StationId>& blind) const {
    using engine::Cause;
    const Faults& wrong = faults[centre];
    engine::Verdict verdict{engine::Fitness::kFit};
    const auto add = [&](bool holds, Cause cause) {
      if (holds) {
        verdict.reasons.push_back({.cause = cause, .of = 20, .ids = blind});
        verdict.fitness = std::max(verdict.fitness, fitness_with(cause));
      }
    };
    add(wrong.is_unfit, Cause::kNotSaving);
    add(engine::is_mostly_blind(blind.size(), 20), Cause::kMostlyBlind);
    add(!blind.empty(), Cause::kBlindArea);
    add(wrong.contradicts_adsb || (blind.size() < 20 && adsb_distance_m(centre) > kFalseAdsbM),
        Cause::kAdsbDisagrees);
    return verdict;
  }

  void deliver(CentreIndex centre) {
    auto& queue = centres_[centre].on_the_way;
    while (!queue.empty() && !faults[centre].is_paused && !feed_stalls &&
           to_seconds(now - queue.front().made - faults[centre].late) > uniform(0.02, 0.08)) {
      if (const Tick& tick = queue.front(); joiner && now - tick.made < 4s) {
        if (std::exchange(told_[centre], tick.edited) != tick.edited) {
          joiner->on_welcome(centre,
                             {.network = *tick.edited, .lineage = {{centres_[centre].branch}}});
        }
        for (const engine::Report& report : tick.publication.reports) {
          published[centre][by_seq_[centre].at(report.seq)].shown = now;
        }
        joiner->on_publication(centre, tick.publication, steady(tick.made));
      }
      queue.pop_front();
    }
  }

  void take(const Joined& joined) {
    for (const engine::Report& report : joined.publication.reports) {
      const Origin& origin = joined.origins.at(report.seq);
      const Line& own = published[origin.centre - 1][by_seq_[origin.centre - 1].at(report.seq)];
      lines.push_back({report, origin, own.aircraft, own.sent, own.next_due, now, own.off_m});
    }
    ends.insert(ends.end(), joined.publication.ended.begin(), joined.publication.ended.end());
    if (joined.publication.verdict) {
      status = joined.publication;
      statuses.push_back({now, status.verdict->fitness});
    }
  }

  std::mt19937_64 random_;
  std::deque<Reply> replies_;
  std::array<TestCentre, 2> centres_;
  std::array<std::map<std::uint64_t, std::size_t>, 2> by_seq_;
  std::array<std::shared_ptr<const Network>, 2> edited_;
  std::array<std::shared_ptr<const Network>, 2> told_;  // To this feed.
  TrackMemory saved_;
};

}  // namespace wam::feed::joining
