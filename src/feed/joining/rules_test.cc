// Two centres are never worse than the better one, through faults of both, of their lines and of
// the feed, which overlap in every way.
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>
#include <cstdlib>

#include "feed/joining/test_rules.h"

namespace wam::feed::joining {
namespace {

using Line = TestSky::Line;
using ::testing::IsEmpty;

constexpr Duration kStep = 100ms;
// A centre calls a station silent after 3 s, and the feed believes that after another look or two.
constexpr Duration kLossShowsWithin = 6s;
constexpr Duration kFirstTickWithin = engine::kTickLength + 80ms;  // On a line that is not slow.

// What was true in one step.
struct Moment {
  Duration changed{};             // A fault last began or ended.
  Duration blinded{};             // A centre last lost stations.
  Duration feed_since{};          // It has run without a stall since then.
  bool has_sound_centre = false;  // It is heard and right, and has all its stations.
  bool both_are_unheard = false;
  // Until when the feed can have had no word that this centre, or its stations, had returned.
  std::array<Duration, 2> away_until{};
  bool sites_differ = false;
  // No feed could tell that this centre is the right one. It has been wrong, or was edited while
  // the other's description was untried, and the two have not been seen to agree since.
  std::array<bool, 2> is_in_doubt{};
  bool slip_is_known = false;  // The feed has had both centres' reports of one reply.
};

class Trial {
 public:
  explicit Trial(std::uint64_t seed) : sky_(seed, aircraft_for(seed)) {
    sky_.has_adsb = sky_.uniform(0, 1) < 0.8;
    sky_.move_sites(0, 0);
    sky_.move_sites(1, 0);
    add_faults_of_feed();
    add_faults_of(0);
    add_faults_of(1);
  }

  void fly() {
    const Duration length = sky_.aircraft.size() > 500 ? 80s : 400s;
    const double calm_s = sky_.uniform(60, 500);
    for (; sky_.now < length; moments_.push_back(moment_)) {
      for (Fault& fault : faults_) {
        const bool begins = !fault.until && sky_.uniform(0, calm_s) < to_seconds(kStep);
        if (sky_.now > 8s && (begins || (fault.until && sky_.now >= *fault.until))) {
          const Duration spell = kStep * std::lround(std::pow(2400, sky_.uniform(0, 1)));
          fault.until = begins ? std::optional(sky_.now + spell) : std::nullopt;
          story_ +=
              fmt::format("{} {} {}; ", to_ms(sky_.now), fault.name, begins ? "begins" : "ends");
          fault.set(begins);
          moment_.changed = sky_.now;
        }
      }
      sky_.run_for(kStep);
      note_what_the_feed_knows();
    }
  }

  void check() const {
    SCOPED_TRACE(story_);
    for (const CentreIndex centre : {0, 1}) {
      EXPECT_THAT(unshown(sky_, centre, [&](const Line& own) { return is_due(centre, own); }),
                  IsEmpty());
    }
    EXPECT_THAT(needlessly_wrong(), IsEmpty());
    EXPECT_THAT(repeated_or_backdated(sky_), IsEmpty());
    EXPECT_THAT(lines_with(sky_, is_twin), IsEmpty());
    EXPECT_THAT(with_reused_numbers(sky_), IsEmpty());
    EXPECT_THAT(renamed(sky_, std::bind_front(&Trial::may_rename, this)), IsEmpty());
    EXPECT_THAT(false_statuses(), IsEmpty());
  }

 private:
  struct Fault {
    std::string name;
    std::function<void(bool)> set;
    std::optional<Duration> until;
  };

  static std::size_t aircraft_for(std::uint64_t seed) {
    return seed % 500 == 0 ? 2000 : std::array{2, 3, 6, 15, 45}.at(seed % 5);
  }

  void add_faults_of_feed() {
    faults_.push_back({"spoofing", [this](bool holds) { sky_.adsb_east_m = holds ? 2000 : 0; }});
    faults_.push_back({"stall", [this](bool holds) { sky_.feed_stalls = holds; }});
    faults_.push_back({"absence", [this](bool holds) {
                         if (!holds) {
                           sky_.start_feed();
                         } else if (sky_.uniform(0, 1) < 0.5) {
                           sky_.stop_feed();
                         } else {
                           sky_.joiner.reset();
                         }
                       }});
  }

  void add_faults_of(CentreIndex centre) {
    TestSky::Faults& its = sky_.faults[centre];
    const auto add = [&](std::string_view name, std::function<void(bool)> set) {
      faults_.push_back({fmt::format("{} of {}", name, centre), std::move(set)});
    };
    add("death", [&its](bool holds) { its.is_dead = holds; });
    add("cut line", [&its](bool holds) { its.is_paused = holds; });
    add("slow line", [&its, this](bool holds) {
      its.late = holds ? 5ms * std::lround(sky_.uniform(20, 120)) : 0ms;
    });
    add("blindness", [&its, this](bool holds) {
      moment_.blinded = holds ? sky_.now : moment_.blinded;
      const double part = sky_.uniform(0, 4);
      its.cut =
          holds ? TestSky::stations(part < 1 ? 11 : 1, part > 3 ? 10 : 20) : std::set<StationId>{};
    });
    add("edit", [centre, this](bool holds) {
      const bool slips = sky_.uniform(0, 1) < 0.6 && sky_.faults[other_than(centre)].north_m < 150;
      const double north_m = slips ? sky_.uniform(200, 2000) : sky_.uniform(1, 20);
      story_ += holds ? fmt::format("by {:.0f} m; ", north_m) : "";
      edit(centre, holds ? north_m : 0);
    });
  }

  void edit(CentreIndex centre, double north_m) {
    if (sky_.faults[centre].north_m > 150) {
      moment_.slip_is_known = false;
      moment_.is_in_doubt[centre] = true;
    }
    sky_.move_sites(centre, north_m);
    edited_[centre] = sky_.now;
    if (edited_[other_than(centre)] >= agreed_) {
      moment_.is_in_doubt = {true, true};
    }
    moment_.sites_differ = true;
  }

  void note_what_the_feed_knows() {
    if (!sky_.joiner || sky_.feed_stalls) {
      moment_.feed_since = sky_.now;
    }
    const auto is_unheard = [](const auto& it) { return it.is_dead || it.is_paused; };
    const auto is_faulty = [](const auto& it) { return !it.cut.empty() || it.north_m > 150; };
    moment_.has_sound_centre = std::ranges::any_of(
        sky_.faults, [&](const auto& it) { return !is_unheard(it) && !is_faulty(it); });
    moment_.both_are_unheard = std::ranges::all_of(sky_.faults, is_unheard);
    for (const CentreIndex centre : {0, 1}) {
      const TestSky::Faults& its = sky_.faults[centre];
      const bool is_away = is_unheard(its) || !its.cut.empty();
      away_at_[centre] = is_away ? sky_.now : away_at_[centre];
      // Its first tick takes the line as that is after the return.
      if (is_away || away_at_[centre] == sky_.now - kStep) {
        moment_.away_until[centre] = away_at_[centre] + its.late + kFirstTickWithin;
      }
    }
    const Duration calm_for = sky_.now - std::max(moment_.changed, moment_.feed_since);
    if (calm_for < 2s || std::ranges::any_of(sky_.faults, is_unheard)) {
      return;
    }
    moment_.sites_differ = sky_.faults[0].north_m != sky_.faults[1].north_m;
    if (!moment_.sites_differ || (calm_for > 20s && sky_.aircraft.size() > 20 &&
                                  std::ranges::none_of(sky_.faults, is_faulty))) {
      agreed_ = sky_.now;
      moment_.is_in_doubt = {};
    }
    if (moment_.sites_differ && !moment_.slip_is_known) {
      moment_.slip_is_known = has_just_heard_a_slip();
    }
  }

  [[nodiscard]] bool has_just_heard_a_slip() const {
    std::map<std::pair<std::size_t, Duration>, std::set<bool>> replies;
    const auto is_recent = [this](const Line& own) { return sky_.now - own.sent < 1200ms; };
    for (const std::vector<Line>& lines : sky_.published) {
      for (const Line& own : lines | std::views::reverse | std::views::take_while(is_recent)) {
        if (own.report.target.kind == engine::TargetKind::kModeS && sky_.now - own.sent > 1s) {
          replies[{own.aircraft, own.sent}].insert(is_wrong(own));
        }
      }
    }
    return std::ranges::any_of(replies, [](const auto& it) { return it.second.size() == 2; });
  }

  [[nodiscard]] const Moment& at(Duration time) const {
    return moments_.at(std::min<std::size_t>(time / kStep, moments_.size() - 1));
  }

  static bool came_in_time(const Line& own) {
    return own.shown > 0s && own.shown - own.sent < 800ms;
  }

  // A Mode A/C aircraft, at the place that a survivor's slip gave it.
  [[nodiscard]] bool may_be_on_display(const Line& own) const {
    return own.report.target.kind == engine::TargetKind::kModeAc &&
           std::ranges::any_of(sky_.lines, [&](const Line& line) {
             return line.aircraft == own.aircraft && is_wrong(line) &&
                    std::chrono::abs(own.sent - line.sent) < 13s;
           });
  }

  // It is right, it came in time, and nothing sound contradicts it. A new feed shows nothing of its
  // first moment. That of a blindness looks like doubt, until the centres' skew is known.
  [[nodiscard]] bool is_due(CentreIndex centre, const Line& own) const {
    const Moment& then = at(own.sent + 1s);
    if (std::any_of(&at(own.sent), &then, std::mem_fn(&Moment::both_are_unheard))) {
      return false;  // It may still have been waiting for the other centre's.
    }
    return !is_wrong(own) && came_in_time(own) && !may_be_on_display(own) &&
           own.sent > std::max(then.feed_since, at(own.sent).blinded) + 1200ms &&
           !at(own.sent).is_in_doubt[centre] && !then.is_in_doubt[centre] &&
           !(then.sites_differ && edited_[centre] > 0s &&
             own.sent - then.changed < kLossShowsWithin);
  }

  // A survivor's slip that was never compared is shown, as one centre's would be. That ends with
  // the other's first tick, or its first report if it has long had none.
  [[nodiscard]] std::vector<std::string> needlessly_wrong() const {
    std::map<std::pair<std::size_t, Duration>, Duration> awaited_from;
    for (const CentreIndex centre : {0, 1}) {
      Duration before{};
      Duration reports_since{};
      for (const Line& own : sky_.published[centre]) {
        reports_since = own.sent - std::exchange(before, own.sent) > 6s ? own.shown : reports_since;
        if (!is_wrong(own) && came_in_time(own)) {
          awaited_from[{own.aircraft, own.sent}] =
              std::min(own.shown, std::max(reports_since, at(own.shown).away_until[centre]));
        }
      }
    }
    return lines_with(sky_, [&](const Line& line) {
      const auto right = awaited_from.find({line.aircraft, line.sent});
      return is_wrong(line) && (at(line.sent).slip_is_known ||
                                (right != awaited_from.end() && line.shown > right->second));
    });
  }

  // Only its place shows that two centres' Mode A/C targets are one aircraft.
  [[nodiscard]] bool may_rename(const Line& last, const Line& line) const {
    const bool is_same_track =
        last.origin.centre == line.origin.centre && last.origin.target == line.origin.target;
    const bool is_mode_ac = line.report.target.kind == engine::TargetKind::kModeAc;
    const bool may_have_leapt = std::any_of(&at(last.sent), &at(line.sent), [](const Moment& it) {
      return it.sites_differ && (!it.has_sound_centre || it.is_in_doubt[0] || it.is_in_doubt[1]);
    });
    const bool was_unsaved = at(last.shown + 2s).feed_since > last.sent;
    return line.sent - last.sent > (was_unsaved ? 12s : 55s) ||
           (is_mode_ac && (is_wrong(last) || is_wrong(line) || may_have_leapt ||
                           (!is_same_track && line.sent - last.sent > 6s)));
  }

  // An aircraft may fly into an area that is in doubt, with no change of the faults.
  [[nodiscard]] bool withholds_at(Duration time) const {
    return std::ranges::any_of(std::array{0, 1}, [&](CentreIndex centre) {
      const auto is_in_doubt = [&](const Line& own) {
        return !is_wrong(own) && at(own.sent).is_in_doubt[centre] && own.sent < time &&
               time - own.sent < 6s;
      };
      return !unshown(sky_, centre, is_in_doubt).empty();
    });
  }

  // Each holds for 8 s in which the feed had ticks throughout.
  [[nodiscard]] std::vector<std::string> false_statuses() const {
    std::vector<std::string> texts;
    for (std::size_t i = 8; i < sky_.statuses.size(); ++i) {
      const auto [time, fitness] = sky_.statuses[i];
      const auto first = std::ranges::lower_bound(sky_.lines, time - 8s, {}, &Line::shown);
      std::set<std::size_t> shown;
      for (auto line = first; line != sky_.lines.end() && line->shown <= time; ++line) {
        shown.insert(line->aircraft);
      }
      const bool is_whole = shown.size() == sky_.aircraft.size();
      const bool is_unfit = fitness == engine::Fitness::kUnfit;
      if (time - sky_.statuses[i - 8].shown < 9s && time - at(time).changed > 9s &&
          (is_whole ? is_unfit && at(time).has_sound_centre && !withholds_at(time)
                    : fitness == engine::Fitness::kFit || (shown.empty() && !is_unfit))) {
        texts.push_back(
            fmt::format("{} at {} ms, with {} aircraft", name(fitness), to_ms(time), shown.size()));
      }
    }
    return texts;
  }

  TestSky sky_;
  std::vector<Fault> faults_;
  std::string story_;
  Moment moment_;
  std::vector<Moment> moments_;
  std::array<Duration, 2> edited_{};
  std::array<Duration, 2> away_at_{};
  Duration agreed_{};
};

void try_seed(std::uint64_t seed) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  Trial trial(seed);
  trial.fly();
  trial.check();
}

// WAM_JOINING_SEEDS gives more, and WAM_JOINING_FIRST_SEED others.
TEST(TwoCentres, AreNeverWorseThanTheBetterOne) {
  spdlog::set_level(spdlog::level::err);
  const auto setting = [](const char* name, std::uint64_t otherwise) {
    const char* const text = std::getenv(name);
    return text != nullptr ? std::stoull(text) : otherwise;
  };
  const std::uint64_t first = setting("WAM_JOINING_FIRST_SEED", 1);
  for (std::uint64_t seed = first; seed < first + setting("WAM_JOINING_SEEDS", 30); ++seed) {
    try_seed(seed);
  }
  try_seed(5320);    // A centre with only aircraft en route seemed to have no reports.
  try_seed(5684);    // Names stayed with the targets of a slip that had been undone.
  try_seed(1157);    // After a stall of the feed, a slip was read before the centre that was back.
  try_seed(100178);  // A centre that returned blind kept the other's report out.
  try_seed(109169);  // One report of a slip hid a Mode A/C aircraft for 12 s.
  try_seed(200838);  // A report that came too late to be shown kept the other centre's out.
  try_seed(204078);  // So did one from before the feed started.
  try_seed(305058);  // A reply was shown twice just after a slip had been undone.
  try_seed(306680);  // Both aircraft flew into an area in doubt, so "unfit" was true at once.
  try_seed(407484);  // And so it was where the skew was known only to 58 ms.
  spdlog::set_level(spdlog::level::info);
}

// journal/bugs/guard-against-repeats-costs-a-report.md
TEST(KnownBug, TheGuardAgainstRepeatsOfASlipCanCostAModeAcReport) {
  EXPECT_NONFATAL_FAILURE(try_seed(901269), "unshown");
}

// journal/bugs/fit-while-one-of-two-aircraft-is-missing.md
TEST(KnownBug, AJoinedFeedCanSayFitWhileAnAircraftIsMissingAfterASlip) {
  EXPECT_NONFATAL_FAILURE(try_seed(807460), "false_statuses");
}

}  // namespace
}  // namespace wam::feed::joining
