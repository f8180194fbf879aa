#include "engine/calibration/fit/search.h"

#include <algorithm>

#include "base/contains.h"
#include "engine/calibration/fit/arithmetic.h"
#include "engine/calibration/fit/reflectors.h"

namespace wam::engine {
namespace {

// Log odds. A fault is adopted at 5 to 1, and kept until another story is the likelier.
constexpr double kToAdopt = 1.5;
constexpr double kToForget = 3;
constexpr double kToChange = 0.5;
// Leaving a measurement out hides its rivals, so that needs a lead over them, or overwhelming odds.
constexpr double kLeadToLeaveOut = 4;
constexpr double kOverwhelming = 60;
// The linear odds may understate a gross fault by this.
constexpr double kWorthATrial = -5;
// A smaller fault is left to the biases and the map of echoes.
constexpr double kLeastAdoptedM = 15;
constexpr double kGrossM = 50;
constexpr double kMildM = 150;
constexpr std::size_t kMostTrials = 4;

// Limits on work are counts, not times. These are of hearings gone through.
constexpr std::size_t kMostWork = 200'000;
constexpr std::size_t kLargeRegion = 4000;
constexpr std::size_t kSmallRegionStations = 10;
constexpr int kMostRounds = 4;
constexpr std::size_t kHearingsForAStation = 40;
constexpr std::size_t kPassesForAWeighing = 10;

// An onset that is this much less likely than the one that was believed may yet be the true one.
// Within the second, its stations lose their older replies too, or those would refute it.
constexpr double kStillSuspected = 8;
constexpr double kMayBeTheChange = 5;

// A place acts on its paths far from linearly.
bool questions_a_place(const Candidate& candidate) {
  return !candidate.branches.front().size && candidate.fault.dimensions() == 3;
}

// Of a large region's thousands of faults, some always fit a faint echo or a clock's wander.
bool is_worth_a_trial(const Candidate& candidate, const Evidence& evidence) {
  const Branch& best = candidate.branches.front();
  if (evidence.is_large() && best.size && !candidate.fault.is_random() &&
      !candidate.is_another_size() && best.mean_m.norm() < kLeastAdoptedM) {
    return false;
  }
  return candidate.instead_of
             ? best.log_odds > 0 || questions_a_place(candidate)
             : best.log_odds > kWorthATrial &&
                   best.mean_m.norm() + best.spread_m.norm() >
                       (candidate.fault.kind == FaultKind::kSectorEcho ? 2 : 1) * kLeastAdoptedM;
}

bool share_a_station(const Candidate& one, const Candidate& other, std::size_t stations) {
  return one.fault == other.fault || one.fault == other.instead_of ||
         (one.instead_of && one.instead_of == other.instead_of) ||
         std::ranges::any_of(one.columns, [&](int column) {
           return column < static_cast<int>(stations) &&
                  std::ranges::binary_search(other.columns, column);
         });
}

// The linear odds of such a fault are as good as a trial's.
bool is_mild(const AdoptedFault& each) { return !each.fault.is_random() && each.size_m() < kMildM; }

bool is_mild(const Candidate& candidate, const Story& story) {
  return is_mild({.fault = candidate.fault, .value_m = candidate.branches.front().mean_m}) &&
         (!candidate.instead_of || is_mild(*story.find(*candidate.instead_of)));
}

// Where many stations share each reply, a fault makes no other site look nearly as bad.
bool stands_beside(const Candidate& leader, const Candidate& other, const Story& story) {
  return leader.fault.subject != other.fault.subject &&
         (!leader.instead_of || leader.instead_of != other.instead_of) &&
         other.log_odds() > leader.log_odds() / 3 && is_mild(leader, story) &&
         is_mild(other, story);
}

class Search {
 public:
  explicit Search(Evidence& evidence) : evidence_(evidence) {}

  [[nodiscard]] bool has_work_left() const { return work_ < kMostWork; }

  [[nodiscard]] Conclusion conclude(Story story) { return weigh(adjust(std::move(story))); }

  void improve(Conclusion& best) {
    for (int round = 0; round < kMostRounds && has_work_left(); ++round) {
      std::unique_ptr<Adjustment> better = try_candidates(best);
      if (!better) {
        return;
      }
      // Such faults can wait for the next fit, which has more replies.
      const bool is_enough = evidence_.is_large() && round > 0 &&
                             std::ranges::all_of(better->story().faults, [&](const auto& each) {
                               return is_mild(each) || best.adjustment->story().find(each.fault);
                             });
      best = weigh(std::move(better));
      if (is_enough) {
        break;
      }
    }
    evidence_.is_unfinished = true;
  }

 private:
  [[nodiscard]] std::size_t size() const {
    return evidence_.hearing_count() + kHearingsForAStation * evidence_.stations.size();
  }

  [[nodiscard]] std::unique_ptr<Adjustment> adjust(Story story) {
    for (int round = 1;; ++round) {
      auto adjustment = std::make_unique<Adjustment>(evidence_, std::move(story));
      work_ += adjustment->passes() * (evidence_.hearing_count() + evidence_.paths.size());
      evidence_.work += adjustment->passes() * size();
      std::optional<Story> better =
          round < kMostRounds && has_work_left() ? with_better_edges(*adjustment) : std::nullopt;
      if (!better) {
        return adjustment;
      }
      story = std::move(*better);
    }
  }

  [[nodiscard]] Conclusion weigh(std::unique_ptr<Adjustment> adjustment) {
    work_ += 3 * evidence_.hearing_count();
    evidence_.work += kPassesForAWeighing * size();
    auto weighing = std::make_unique<Weighing>(*adjustment);
    return {std::move(adjustment), std::move(weighing)};
  }

  // Each group is a likely candidate, and the next best that touch the same stations.
  [[nodiscard]] std::vector<std::vector<Candidate*>> groups_of(Weighing& weighing,
                                                               const Story& story) const {
    std::vector<std::vector<Candidate*>> groups;
    for (Candidate& candidate : weighing.candidates()) {
      if (candidate.began_in || !is_worth_a_trial(candidate, evidence_)) {
        continue;
      }
      const auto group = std::ranges::find_if(groups, [&](const std::vector<Candidate*>& each) {
        return !(evidence_.is_large() && stands_beside(*each.front(), candidate, story)) &&
               share_a_station(*each.front(), candidate, evidence_.stations.size());
      });
      if (group == groups.end()) {
        if (candidate.log_odds() > kToChange || questions_a_place(candidate)) {
          groups.push_back({&candidate});
        }
        continue;
      }
      const auto alike = std::ranges::count_if(*group, [&](const Candidate* each) {
        return each->fault.is_random() == candidate.fault.is_random();
      });
      if (static_cast<std::size_t>(alike) < (candidate.fault.is_random() ? 2 : kMostTrials)) {
        group->push_back(&candidate);
      }
    }
    return groups;
  }

  // Returns the winner, if it is better than `from`. Each candidate gets the odds that it proved.
  [[nodiscard]] std::unique_ptr<Adjustment> try_group(const std::vector<Candidate*>& group,
                                                      Weighing& weighing, const Adjustment& from) {
    std::unique_ptr<Adjustment> winner;
    const Candidate* won = nullptr;
    for (Candidate* candidate : group) {
      std::unique_ptr<Adjustment> trial = adjust(candidate->applied_to(from.story()));
      const double gain = trial->log_probability() - from.log_probability();
      const double correction = gain - candidate->log_odds();
      const bool is_absence = questions_a_place(*candidate);
      for (Candidate& other : weighing.candidates()) {
        const bool follows =
            is_absence && other.instead_of == candidate->fault && !contains(group, &other);
        for (Branch& branch : other.branches) {
          branch.log_odds += &other == candidate || follows ? correction : 0;
        }
      }
      if (gain > (candidate->instead_of ? kToChange : kToAdopt) &&
          (won == nullptr || gain > won->log_odds())) {
        winner = std::move(trial);
        won = candidate;
      }
    }
    const bool too_close = won != nullptr && won->fault.is_random() && !won->instead_of &&
                           won->log_odds() < kOverwhelming &&
                           std::ranges::any_of(group, [&](const Candidate* other) {
                             return other != won && other->fault.subject != won->fault.subject &&
                                    other->log_odds() > won->log_odds() - kLeadToLeaveOut;
                           });
    return too_close ? nullptr : std::move(winner);
  }

  // A large region has many echoes and false altitudes, and the evidence to undo a wrong choice.
  [[nodiscard]] bool needs_no_trial(const Candidate& leader, const Story& story) const {
    return (evidence_.is_large() && is_mild(leader, story)) ||
           (evidence_.hearing_count() > kLargeRegion &&
            (leader.fault.kind == FaultKind::kSectorEcho || leader.fault.is_of_an_aircraft() ||
             (leader.instead_of == leader.fault && !questions_a_place(leader))));
  }

  // In a large region, the biases and the map of echoes take up a faint echo just as well. So that
  // is not worth a round by itself, and neither is a choice between two faint faults.
  [[nodiscard]] bool may_wait(const Candidate& leader, const Story& story) const {
    const Branch& best = leader.branches.front();
    return evidence_.hearing_count() > kLargeRegion &&
           best.mean_m.norm() + best.spread_m.norm() < 2 * kLeastAdoptedM &&
           (leader.instead_of ? story.find(*leader.instead_of)->size_m() < 2 * kLeastAdoptedM
                              : leader.fault.kind == FaultKind::kPathEcho);
  }

  [[nodiscard]] std::unique_ptr<Adjustment> try_candidates(const Conclusion& from) {
    std::unique_ptr<Adjustment> better;
    const auto present = [&]() -> const Adjustment& { return better ? *better : *from.adjustment; };
    std::vector<const Candidate*> untried;
    const std::vector<std::vector<Candidate*>> groups =
        groups_of(*from.weighing, present().story());
    if (std::ranges::all_of(groups, [&](const auto& group) {
          return may_wait(*group.front(), present().story());
        })) {
      return nullptr;
    }
    for (const std::vector<Candidate*>& group : groups) {
      const Candidate& leader = *group.front();
      if (needs_no_trial(leader, from.adjustment->story())) {
        if (leader.instead_of || leader.log_odds() > kToAdopt) {
          untried.push_back(&leader);
        }
      } else if (auto winner =
                     has_work_left() ? try_group(group, *from.weighing, present()) : nullptr) {
        better = std::move(winner);
      }
    }
    if (untried.empty()) {
      return better;
    }
    Story story = present().story();
    for (const Candidate* candidate : untried) {
      story = candidate->applied_to(std::move(story));
    }
    return adjust(std::move(story));
  }

  Evidence& evidence_;
  std::size_t work_ = 0;
};

// The most by which it makes one arrival late.
double lateness_m(const Candidate& onset) {
  const Eigen::Vector3d& mean_m = onset.branches.front().mean_m;
  double most_m = onset.fault.kind == FaultKind::kBeaconPlace ? 0 : mean_m.norm();
  for (const ClockShift& shift : onset.shifts) {
    most_m = std::max(most_m, std::abs(shift.slope.dot(mean_m)));
  }
  return most_m;
}

// A clock that is some metres off for a second or two is none. In a large region, some clock always
// is by more, and for longer. The gate still allows for it.
bool is_a_change(const Candidate& candidate, const Evidence& evidence) {
  const Branch& best = candidate.branches.front();
  if (evidence.is_large() && candidate.began_in && *candidate.began_in < end_of_band(1) &&
      !candidate.fault.is_random() && lateness_m(candidate) < kGrossM) {
    return false;
  }
  return candidate.began_in && best.log_odds > kToForget &&
         (candidate.fault.dimensions() != 1 || *candidate.began_in > end_of_band(1) ||
          best.mean_m.norm() > kLeastAdoptedM);
}

// If the onset is true. It may not be quite, and the replies that stay will count again.
KnownWeather weather_before(const Candidate& onset, const Conclusion& from) {
  constexpr int kTerms = KnownWeather::kTerms;
  const int column = from.adjustment->weather_column();
  const Effect effect = from.weighing->effect_of(onset);
  const Eigen::Matrix<double, kTerms, 1> misled_m =
      effect.offset.segment<kTerms>(column) +
      effect.slopes.middleRows<kTerms>(column).lazyProduct(onset.branches.front().mean_m);
  const Cholesky variance_m2(2 *
                             (from.weighing->covariance().block<kTerms, kTerms>(column, column) +
                              misled_m.lazyProduct(misled_m.transpose())));
  return {from.adjustment->evidence().time + Story::kStirsFor,
          from.adjustment->story().weather_m + misled_m, variance_m2.inverse()};
}

// Whole replies go, since the site at fault may be another of their stations, or a beacon. What is
// left then shows a standing fault, or none. The replies of a move stay, since the biases get a
// rate.
Story forget_before(const Conclusion& from, Evidence& evidence) {
  const Candidate& onset = from.weighing->candidates().front();
  Story story = from.adjustment->story();
  story.known_weather = weather_before(onset, from);
  bool may_move = false;
  std::vector<ClockShift> shifts;
  for (const Candidate& other : from.weighing->candidates()) {
    if (other.began_in && other.log_odds() > std::min(onset.log_odds() - kStillSuspected, 0.0)) {
      story.suspect(other.fault, evidence.time);
      story.stir(other.fault, evidence.time);
      if (other.log_odds() > onset.log_odds() - kToAdopt) {
        story.suspects[other.fault].is_chief = true;
      }
      if (other.log_odds() > onset.log_odds() - kMayBeTheChange) {
        shifts.insert(shifts.end(), other.shifts.begin(), other.shifts.end());
      }
      may_move = may_move || other.fault.dimensions() == 3;
    }
  }
  const WallTime changed_by =
      evidence.time - *onset.began_in / (onset.fault.dimensions() == 3 ? 1 : 3);
  std::erase_if(evidence.replies, [&](const StoredReply& reply) {
    return onset.fault.is_of_an_aircraft() && reply.aircraft == onset.fault.subject &&
           reply.time <= changed_by;
  });
  for (const ClockShift& shift : shifts) {
    WallTime& since = evidence.stations[shift.station].steady_since;
    since = std::max(since, changed_by);
    if (may_move) {
      story.stations[evidence.stations[shift.station].id].drifts_until =
          evidence.time + Story::kStirsFor;
    }
  }
  evidence.drop_outdated();
  evidence.thin();
  for (const AdoptedFault& adopted : story.faults) {
    story.suspect(adopted.fault, evidence.time);
  }
  return story;
}

Story from_nothing(const Story& story) {
  Story blank{.suspects = story.suspects, .stirring = story.stirring};
  for (const auto& [id, station] : story.stations) {
    blank.stations[id].is_edited = station.is_edited;
  }
  return blank;
}

// Several gross faults hide each other from a search that adopts one at a time. So this lets the
// aircraft alone time every station, and keeps a delay for each that differs from most.
Story timed_by_aircraft(const Evidence& evidence, const Story& story) {
  constexpr std::uint8_t kGrossDelay = 2;
  Story loose = from_nothing(story);
  loose.known_weather = story.known_weather;
  for (const auto& [id, station] : story.stations) {
    loose.stations[id].drifts_until = station.drifts_until;
  }
  for (const SurveyedSite& station : evidence.stations) {
    if (station.leads_its_site()) {
      loose.faults.push_back({Fault{FaultKind::kDelay, station.id}.at(station.site), kGrossDelay});
    }
  }
  loose = Adjustment(evidence, std::move(loose)).story();
  const auto apart_m = [&](const AdoptedFault& one) {
    double sum_m = 0;
    for (const AdoptedFault& other : loose.faults) {
      sum_m += std::min((one.value_m - other.value_m).norm(), kGrossM);
    }
    return sum_m;
  };
  const Eigen::Vector3d usual_m = std::ranges::min(loose.faults, {}, apart_m).value_m;
  for (AdoptedFault& delay : loose.faults) {
    delay.value_m -= usual_m;
  }
  std::erase_if(loose.faults, [](const AdoptedFault& each) { return each.size_m() < kGrossM; });
  return loose;
}

// The story without that fault. In a small region also that fault alone and larger, since the
// others may only be making up for a size that is too small. One with a fault for each station has
// gone astray, and starts from nothing.
std::vector<Story> fresh_starts(const Fault& fault, const Conclusion& from) {
  constexpr std::size_t kSizesLarger = 2;
  const Story& story = from.adjustment->story();
  const Evidence& evidence = from.adjustment->evidence();
  std::vector<Story> starts{story};
  starts.front().drop(fault);
  if (evidence.site_count() <= std::min(kSmallRegionStations, story.faults.size())) {
    starts.front() = from_nothing(story);
  }
  if (evidence.site_count() > kSmallRegionStations) {
    return starts;
  }
  const auto start_larger = [&](AdoptedFault alone) {
    alone.size = static_cast<std::uint8_t>(
        std::min(alone.size + kSizesLarger, sizes_of(alone.fault.kind).size() - 1));
    starts.emplace_back(story).faults = {alone};
  };
  if (story.faults.size() > 1 && fault.is_of_a_station() && fault.dimensions() == 1) {
    start_larger(*story.find(fault));
  }
  // To aircraft, a station's place can pass for echoes on two other paths, which then seem faint.
  const auto echo = std::ranges::find_if(from.weighing->candidates(), [](const Candidate& each) {
    return each.fault.kind == FaultKind::kPathEcho && !each.began_in && !each.instead_of;
  });
  if (fault.kind == FaultKind::kStationPlace && !evidence.replies.empty() &&
      echo != from.weighing->candidates().end()) {
    start_larger({echo->fault, *echo->branches.front().size, Eigen::Vector3d::Zero()});
  }
  return starts;
}

bool has_a_new_gross_fault(const Story& before, const Story& story) {
  return std::ranges::any_of(story.faults, [&](const AdoptedFault& each) {
    return each.size_m() > kGrossM && before.find(each.fault) == nullptr;
  });
}

// Among many reflectors, some large one always comes or goes.
bool has_gross_news(const Story& before, const Story& found) {
  constexpr std::ptrdiff_t kManyEchoes = 5;
  const auto is_an_echo = [](const AdoptedFault& each) {
    return each.fault.kind == FaultKind::kSectorEcho || each.fault.kind == FaultKind::kPathEcho;
  };
  const bool is_riddled =
      std::ranges::count(found.faults, FaultKind::kSectorEcho,
                         [](const auto& each) { return each.fault.kind; }) >= kManyEchoes;
  return std::ranges::any_of(found.faults, [&](const AdoptedFault& each) {
    return !each.fault.is_of_an_aircraft() && each.size_m() > kMildM &&
           !(is_riddled && is_an_echo(each)) && before.find(each.fault) == nullptr;
  });
}

// Each would have hundreds of rivals, and none that matters.
Story without_the_faded(Story story, const Evidence& evidence) {
  std::erase_if(story.faults, [&](const AdoptedFault& each) {
    return evidence.is_large() && each.size_m() < kLeastAdoptedM;
  });
  return story;
}

}  // namespace

Conclusion search(Evidence& evidence, const Story& story,
                  const std::optional<Fault>& reconsidered) {
  Search search(evidence);
  Conclusion best = search.conclude(without_the_faded(story, evidence));
  if (const auto& all = best.weighing->candidates();
      !all.empty() && is_a_change(all.front(), evidence)) {
    evidence.has_gross_news = lateness_m(all.front()) > kGrossM;
    best = search.conclude(forget_before(best, evidence));
    evidence.is_unfinished = true;
  }
  search.improve(best);
  const Story& found = best.adjustment->story();
  evidence.has_gross_news |= has_gross_news(story, found);
  const AdoptedFault* const doubted = reconsidered ? found.find(*reconsidered) : nullptr;
  // An echo's edges may have grown around another fault.
  const bool reconsiders = doubted != nullptr && (!evidence.is_large() || !is_mild(*doubted) ||
                                                  doubted->fault.kind == FaultKind::kSectorEcho);
  std::vector<Story> starts =
      reconsiders ? fresh_starts(*reconsidered, best) : std::vector<Story>{};
  if (evidence.site_count() <= kSmallRegionStations && !evidence.paths.empty() &&
      !evidence.replies.empty() && has_a_new_gross_fault(reconsiders ? Story{} : story, found)) {
    starts.insert(starts.begin(), timed_by_aircraft(evidence, found));
  }
  for (Story& start : starts) {
    if (!search.has_work_left()) {
      break;
    }
    Conclusion other = search.conclude(std::move(start));
    search.improve(other);
    if (other.adjustment->log_probability() > best.adjustment->log_probability() + kToChange) {
      return other;
    }
  }
  return best;
}

}  // namespace wam::engine
