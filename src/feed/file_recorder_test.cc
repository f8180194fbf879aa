#include "feed/file_recorder.h"

#include <gmock/gmock.h>
#include <sys/resource.h>
#include <cmath>
#include <csignal>
#include <fstream>
#include <random>
#include <set>

#include "base/scratch_folder.h"
#include "feed/joining/picture.h"
#include "feed/test_reports.h"

namespace wam::feed::joining {
namespace {

namespace fs = std::filesystem;
using engine::TickNumber;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

// While it lasts, no file of this process grows past so many bytes.
class FullDisk {
 public:
  explicit FullDisk(rlim_t bytes) : handler_(std::signal(SIGXFSZ, SIG_IGN)) {
    ::getrlimit(RLIMIT_FSIZE, &before_);
    const rlimit limit{std::min(bytes, before_.rlim_cur), before_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FullDisk() {
    ::setrlimit(RLIMIT_FSIZE, &before_);
    static_cast<void>(std::signal(SIGXFSZ, handler_));
  }
  FullDisk(const FullDisk&) = delete;
  FullDisk& operator=(const FullDisk&) = delete;

 private:
  rlimit before_{};
  void (*handler_)(int);
};

std::optional<WallTime> time_in(const std::string& line, const std::string& field) {
  const std::size_t at = line.find('"' + field + "\":");
  return at == std::string::npos
             ? std::nullopt
             : std::optional(WallTime{std::stoll(line.substr(at + field.size() + 3))});
}

// Two centres that each report one of 40 aircraft at every tick, and a feed's joined file. All is
// on simulated time.
class JoinedRecord {
 public:
  JoinedRecord() { start(); }

  static WallTime time_at(TickNumber tick) {
    return kTestMidnight + static_cast<std::int64_t>(tick) * engine::kTickLength;
  }

  void start() {
    kill();
    feed_.emplace([this] { return SteadyTime{} + 1h + (time_at(tick) - kTestMidnight); });
    sent_ = {tick, tick};
  }

  void kill() {
    file_.reset();
    feed_.reset();
  }

  void stop() {
    on_disk([&] { file_->finish(); });
    kill();
  }

  void lose_power() {
    kill();
    boot_ += '+';
  }

  void skip_to_the_present(CentreIndex centre) { sent_[centre] = tick; }

  // As if it had been down since its last tick that was sent. Its next has the next number.
  void restart_centre(CentreIndex centre) {
    unmade_[centre] += tick - std::exchange(sent_[centre], tick);
  }

  void rotate() {
    on_disk([&] { file_->rotate(folder_.path() / fmt::format("{:06}.jsonl", tick)); });
  }

  void run_for(Duration span) {
    for (const TickNumber end = tick + span / engine::kTickLength; tick < end;) {
      ++tick;
      if (feed_) {
        deliver();
        write();
      }
    }
  }

  // Expects each report to be on file once or in a gap, and each gap to be asked for once.
  std::vector<Gap> check() {
    run_for(6s);
    stop();
    std::multiset<WallTime> reports;
    std::vector<Gap> gaps;
    for (const fs::path& path : fs::directory_iterator(folder_.path())) {
      std::ifstream file(path);
      for (std::string line; path.extension() == ".jsonl" && std::getline(file, line);) {
        if (const auto from = time_in(line, "gap_from_ns")) {
          gaps.push_back({*from, time_in(line, "gap_to_ns").value()});
        } else {
          reports.insert(time_in(line, "published_ns").value());
        }
      }
    }
    std::ranges::sort(gaps, {}, &Gap::from);
    for (TickNumber each = kFirstMoment / engine::kTickLength; each < tick; ++each) {
      const WallTime time = time_at(each);
      const auto holds = [&](const Gap& gap) { return gap.from < time && time < gap.to; };
      const auto excuses = [&](const Gap& gap) { return holds({gap.from, gap.to + kFirstMoment}); };
      if (reports.count(time) > 1 || std::ranges::count_if(gaps, holds) > 1 ||
          (!reports.contains(time) && std::ranges::none_of(gaps, excuses))) {
        ADD_FAILURE() << "tick " << each << " is on file " << reports.count(time) << " times";
        break;
      }
    }
    const ScratchFolder expected;
    for (const Gap& gap : gaps) {
      GapFolder(expected.path() / "shown.jsonl").add(gap);
    }
    EXPECT_EQ(wanted_in(folder_), wanted_in(expected));
    return gaps;
  }

  [[nodiscard]] const FanOut& line(CentreIndex centre) const { return feed_->lines[centre]; }
  [[nodiscard]] Gap oldest_wanted() const {
    return GapFolder(folder_.path() / "shown.jsonl").oldest_wanted_of(0).value().gap;
  }

  TickNumber tick = 0;
  std::array<bool, 2> is_cut{};  // What it owes comes afterwards.
  std::array<bool, 2> is_blind{};
  rlim_t room = RLIM_INFINITY;

 private:
  static constexpr Duration kFirstMoment = 1s;  // A new picture shows nothing of it.

  struct Feed {
    explicit Feed(const std::function<SteadyTime()>& clock)
        : picture({}, {}, 0s, clock),
          lines{FanOut(clock, FanOut::Wants::kToKeepUp), FanOut(clock, FanOut::Wants::kToKeepUp)} {
      picture.on_synced(picture.to_save().reserved);
      cluster::Welcome welcome;
      for (const StationId id : test_report().stations) {
        welcome.network.stations.push_back({id});
      }
      for (const CentreIndex centre : {0, 1}) {
        lines[centre].add(picture.input(centre, lines[centre]));
        welcome.lineage = {{.id = 70 + centre, .first_tick = 1}};
        lines[centre].on_welcome(welcome);
      }
    }

    Picture picture;
    std::array<FanOut, 2> lines;
  };

  static std::set<std::string> wanted_in(const ScratchFolder& folder) {
    std::set<std::string> names;
    for (const auto& entry :
         recording::real_file_system().list(folder.path() / "shown.jsonl.gaps")) {
      if (entry.name.ends_with(".wanted")) {
        names.insert(entry.name);
      }
    }
    return names;
  }

  [[nodiscard]] engine::Publication publication_of(CentreIndex centre, TickNumber number) const {
    engine::Publication publication{.tick = {number - unmade_[centre], time_at(number)}};
    if (number % 40 == 1) {
      publication.condition.emplace();
      publication.verdict.emplace().fitness =
          is_blind[centre] ? engine::Fitness::kUnfit : engine::Fitness::kFit;
    }
    if (!is_blind[centre]) {
      engine::Report& report = publication.reports.emplace_back(test_report());
      report.seq = number;
      report.target.id = report.track = 1 + number % 40;
      report.published = time_at(number);
      report.time = report.published - 100ms;
      report.velocity = engine::Velocity{};
    }
    return publication;
  }

  void deliver() {
    for (TickNumber next = std::min(sent_[0], sent_[1]) + 1; next <= tick; ++next) {
      for (const CentreIndex centre : {0, 1}) {
        if (!is_cut[centre] && sent_[centre] < next) {
          feed_->lines[centre].on_time(time_at(tick), {}, {});
          feed_->lines[centre].on_publication(publication_of(centre, sent_[centre] = next));
        }
      }
    }
    feed_->picture.review();
  }

  // A step with nothing new would wait in real time.
  void write() {
    if (!file_ && tick % 40 == 20) {
      const FullDisk disk(room);
      try {
        file_.emplace(OutletOptions{supply_, options_}, folder_.path() / "shown.jsonl",
                      OutputFormat::kJson, std::nullopt, boot_);
      } catch (const Error&) {
        return;
      }
    }
    if (tick % 20 == 0 && !(is_cut[0] && is_cut[1])) {
      on_disk([&] { EXPECT_TRUE(file_->step()); });
    }
    if (tick % 200 == 30) {
      on_disk([&] { file_->save(); });
    }
  }

  void on_disk(const std::function<void()>& work) {
    const FullDisk disk(room);
    try {
      if (file_) {
        work();
      }
    } catch (const Error&) {
      file_.reset();
    }
  }

  ScratchFolder folder_;
  std::string boot_ = "boot";
  std::array<TickNumber, 2> sent_{};
  std::array<TickNumber, 2> unmade_{};
  std::optional<Feed> feed_;
  LiveFeedOptions options_{.writer = {.is_joined = true}};
  MakeSupply supply_ = [this](net::Loop& loop, const std::string& /*name*/, FanOut& outputs) {
    return feed_->picture.supply(loop, outputs);
  };
  std::optional<FileRecorder> file_;
};

class JoinedFile : public ::testing::Test, public JoinedRecord {
 protected:
  JoinedFile() { run_for(10s); }
};

TEST_F(JoinedFile, CatchesUpAfterBothLinesWereCut) {
  is_cut = {true, true};
  run_for(20s);
  is_cut = {};
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(JoinedFile, NamesWhatBothLinesSkipped) {
  is_cut = {true, true};
  run_for(40s);
  skip_to_the_present(0);
  skip_to_the_present(1);
  is_cut = {};
  EXPECT_THAT(check(), ElementsAre(Gap{time_at(400), time_at(2001)}));
}

TEST_F(JoinedFile, NamesACentresStopThatTheOtherWasNotHeardThrough) {
  is_cut = {true, true};
  run_for(12s);
  restart_centre(0);
  is_cut[0] = false;
  run_for(1s);
  is_cut = {};
  EXPECT_THAT(check(), ElementsAre(Gap{time_at(400), time_at(881)}));
}

TEST_F(JoinedFile, AGapKeepsThePlaceOfEachCentreThroughARestart) {
  is_cut[1] = true;
  run_for(5s);
  stop();
  run_for(20s);
  is_cut = {};
  start();
  EXPECT_EQ(check().size(), 1U);
  const Landmarks start = oldest_wanted().start;
  EXPECT_EQ(start, (Landmarks{{{70, 600, 0}, {71, 400, 1}}, time_at(600), start.seen}));
  EXPECT_LT(std::chrono::abs(net::wall_now() - start.seen.wall), 10min);
  EXPECT_LT(std::chrono::abs(net::steady_now() - start.seen.steady), 10min);
  EXPECT_EQ(start.seen.boot, boot_id());
}

TEST_F(JoinedFile, OnlyACentreThatIsLeftBehindMayBreakItsSoleLineToAskTheTime) {
  EXPECT_FALSE(line(0).is_on_standby() || line(1).is_on_standby());
  is_cut[0] = true;
  run_for(1s);
  EXPECT_TRUE(line(0).is_on_standby());
  EXPECT_FALSE(line(1).is_on_standby());
}

TEST_F(JoinedFile, HasNoGapWhereTheOtherCentreServed) {
  is_cut[0] = true;
  run_for(40s);
  skip_to_the_present(0);
  is_cut = {};
  run_for(30s);
  EXPECT_THAT(check(), IsEmpty());
}

TEST_F(JoinedFile, NamesATimeInWhichOnlyABlindCentreWasHeard) {
  is_blind[1] = true;
  run_for(10s);
  is_cut[0] = true;
  run_for(20s);
  is_cut = {};
  EXPECT_EQ(check().size(), 1U);
}

TEST_F(JoinedFile, ADiskThatStaysFullMakesOneGap) {
  room = 1000;
  run_for(70s);
  room = RLIM_INFINITY;
  EXPECT_EQ(check().size(), 1U);
}

TEST(JoinedFiles, NoRunOfFaultsLeavesAHoleUnnamedOrNamesOneTwice) {
  for (int seed = 1; seed <= 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    JoinedRecord record;
    const auto run = [&] { record.run_for(25ms * (random() % (random() % 6 == 0 ? 3000 : 200))); };
    const auto restart_after = [&](void (JoinedRecord::*end)()) {
      (record.*end)();
      run();
      record.start();
    };
    const std::vector<std::function<void()>> changes{
        [&] { restart_after(&JoinedRecord::stop); },
        [&] { restart_after(&JoinedRecord::kill); },
        [&] { restart_after(&JoinedRecord::lose_power); },
        [&] { record.is_cut[random() % 2] = true; },
        [&] {
          record.is_cut = {true, true};
        },
        [&] { record.is_cut[random() % 2] = false; },
        [&] { record.is_cut = {}; },
        [&] { record.skip_to_the_present(random() % 2); },
        [&] { record.room = random() % 2 * (random() % 2000); },
        [&] { record.room = RLIM_INFINITY; },
        [&] { record.rotate(); }};
    record.run_for(2s);
    for (int round = 0; round < 40; ++round) {
      changes[random() % changes.size()]();
      run();
    }
    record.is_cut = {};
    record.room = RLIM_INFINITY;
    EXPECT_THAT(record.check(), Not(IsEmpty()));
  }
}

// A cluster whose 20 aircraft weave across latitude 33 south, with a report each second.
class Weaving final : public Supply {
 public:
  explicit Weaving(FanOut& outputs) : outputs_(outputs) {}

  void start(std::optional<std::uint64_t> /*from_seq*/) override {}
  bool resume(const Bookmark& bookmark) override {
    tick_ = bookmark.last_tick;
    return true;
  }
  void step() override {
    ++tick_;
    engine::Publication publication{.tick = {tick_, JoinedRecord::time_at(8 * tick_)}};
    for (std::uint32_t id = 1 + tick_ % 5; id <= 20; id += 5) {
      engine::Report& report = publication.reports.emplace_back(test_report());
      report.target.id = report.track = id;
      report.time = publication.tick.time;
      report.lat_e6 = static_cast<std::int32_t>(
          -33e6 + 2000 * id + 20'000 * std::sin(id + 0.1 * static_cast<double>(tick_)));
    }
    outputs_.on_welcome({});
    outputs_.on_publication(publication);
  }
  [[nodiscard]] std::optional<Bookmark> bookmark() const override { return Bookmark{1, tick_}; }
  [[nodiscard]] std::optional<Bookmark> origin() const override { return Bookmark{1, 0}; }
  void finish() override {}

 private:
  FanOut& outputs_;
  TickNumber tick_ = 0;
};

TEST(AreaFile, IsTheSameHoweverOftenItsFeedIsRestarted) {
  const MakeSupply supply = [](net::Loop& /*loop*/, const std::string& /*name*/, FanOut& outputs) {
    return std::make_unique<Weaving>(outputs);
  };
  const LiveFeedOptions options{.writer = {.area = {.north_deg = -33}}};
  const auto written_in = [&](int runs) {
    const ScratchFolder folder;
    for (int run = 0; run < runs; ++run) {
      FileRecorder file({supply, options}, folder.path() / "feed.ast", OutputFormat::kAsterix);
      // The first run sees every aircraft, since it takes up those at the border.
      for (int step = run == 0 ? -5 : 0; step < 120 / runs; ++step) {
        EXPECT_TRUE(file.step());
      }
      file.finish();
    }
    const auto file = recording::real_file_system().open(folder.path() / "feed.ast");
    return file->read(0, file->size());
  };
  const Bytes whole = written_in(1);
  EXPECT_GT(whole.size(), 5000U);
  EXPECT_EQ(written_in(40), whole);
}

TEST(Coverage, AChangeOfCentreAtALongTickIsNoHoleButOneAtASkipIs) {
  for (const TickNumber next : {8, 15}) {
    Coverage coverage;
    const SteadyTime start = SteadyTime{} + 1h;
    const auto lead = [&](CentreIndex centre, TickNumber tick, SteadyTime made) {
      coverage.on_publication(centre, {.tick = {tick}}, made);
      return coverage.add({.lead = Joined::Lead{centre, tick, made}}, made).value().follows_a_hole;
    };
    coverage.on_publication(1, {.tick = {7}}, start);
    EXPECT_FALSE(lead(0, 90, start));
    EXPECT_EQ(lead(1, next, start + 200ms), next != 8);
  }
}

TEST(Bookmarks, OfTheReleaseBeforeHaveATime) {
  const Bookmark of_picture{8, 7, {{.id = 5, .after = kTestMidnight}}};
  EXPECT_TRUE(is_in_a_picture(of_picture));
  EXPECT_EQ(time_of(of_picture), kTestMidnight);
  const Bookmark of_cluster{8, 41, {{.id = 5, .first_tick = 1, .began = kTestMidnight}}};
  EXPECT_FALSE(is_in_a_picture(of_cluster));
  EXPECT_EQ(time_of(of_cluster), kTestMidnight + 1s);
}

}  // namespace
}  // namespace wam::feed::joining
