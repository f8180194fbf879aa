#include "engine/calibration/errors/cell_study.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <set>
#include <utility>

#include "engine/calibration/errors/surveys.h"
#include "engine/calibration/order_statistics.h"

namespace wam::engine {
namespace {

using Fault = CellStory::Fault;

constexpr std::size_t kMostReplies = 24;
constexpr Duration kOldestReply = 1h;  // The stories have one weather.
constexpr Duration kLeastGap = 250ms;
// An aircraft repeats its echoes within these.
constexpr Duration kSameAircraftGap = 5s;
constexpr double kSamePlaceM = 1500;
// Aircraft are often weaker than beacons.
constexpr double kNoiseRatio = 1.5;
// One cell's stories take about a millisecond.
constexpr std::size_t kBeaconsPerStudy = 16;

// A calibration that is closer than this to the beacon's own has nothing to account for.
constexpr double kSlightNs = 120;

// An error of 75 m in range.
constexpr double kBeaconsDisagreeNs = 250;

// With the noise, this breaks the promise of 150 m.
constexpr double kHarmfulM = 110;
// A correction must be surer than this, and do more.
constexpr double kSlightM = 45;
// A place that is vaguer would give no report.
constexpr double kWorstSigmaM = 60;
constexpr double kMostMisfit = 2.5;
// Natural logarithms of odds.
constexpr double kEvidenceToDoubt = 2;
constexpr double kEvidenceToCorrect = 5;
constexpr double kLossOfAFault = 12;
constexpr double kGainOfAMendedReply = 1.5;
constexpr std::size_t kFewestToBearOut = 12;
constexpr std::size_t kFewestToCorrect = 3;
constexpr std::size_t kFewestToDoubtAlone = 2;
// A beacon that is off the air for this long may come back somewhere else.
constexpr Duration kTimeToMove = 5s;
// A reply takes the place of an older one from there, so that a change shows though aircraft
// circle.
constexpr Duration kRenewedAfter = 1min;

const Path* fresh_path(const BeaconRecord& beacon, StationIndex index, const Records& records,
                       WallTime now) {
  const auto path = std::ranges::find(beacon.cell.paths(), index, &Path::index);
  return path != beacon.cell.paths().end() && is_fresh(*path, now) &&
                 records.stations[index].adjusted
             ? &*path
             : nullptr;
}

// What the calibration in force makes of the beacon's timing, for each hearer.
std::vector<Correction> corrections_in_force(const BeaconRecord& beacon, const Records& records,
                                             WallTime now) {
  std::vector<Correction> all;
  for (const Path& path : beacon.cell.paths()) {
    const StationRecord& station = records.stations[path.index];
    if (!is_fresh(path, now) || !station.adjusted || station.clock.refusal) {
      continue;
    }
    const auto& map = station.adjusted->map;
    const double add_ns = map.ns_after(beacon.to_network.to, map.from) - station.errors.bias_ns -
                          beacon.to_network.fraction_ns - reading_ns(beacon, path, map.from);
    all.push_back({path.index, add_ns, station.errors.shift_m.value_or(Eigen::Vector3d::Zero()),
                   station.integrity.is_excluded()});
  }
  return all;
}

bool is_moved(const Correction& correction) { return !correction.shift_m.isZero(0); }

// The replies as they can be judged now, and the stations that they name.
struct Case {
  std::vector<CellReply> replies;
  std::vector<Correction> in_force;
};

Case case_of(std::span<const CellReply> kept, const std::vector<Correction>& in_force) {
  const auto find = [&](StationIndex station) {
    return std::ranges::find(in_force, station, &Correction::station);
  };
  const auto is_dealt_with = [&](const CellReply::Arrival& arrival) {
    return find(arrival.station)->left_out || is_moved(*find(arrival.station));
  };
  Case found;
  std::set<StationIndex> named;
  for (CellReply reply : kept) {
    std::erase_if(reply.arrivals,
                  [&](const auto& arrival) { return find(arrival.station) == in_force.end(); });
    if (reply.arrivals.size() - std::ranges::count_if(reply.arrivals, is_dealt_with) + 1 >=
        kEnoughToIsolate) {
      std::erase_if(reply.arrivals, is_dealt_with);
    }
    if (reply.arrivals.size() > kFewestArrivals) {
      for (const CellReply::Arrival& arrival : reply.arrivals) {
        named.insert(arrival.station);
      }
      found.replies.push_back(std::move(reply));
    }
  }
  for (const StationIndex station : named) {
    found.in_force.push_back(*find(station));
  }
  return found;
}

bool are_by_few(std::span<const CellReply> replies) {
  return 2 * std::ranges::count_if(replies, &CellReply::by_few) > std::ssize(replies);
}

// Whether other beacons test most of its paths, and do not dispute it.
bool is_upheld(const BeaconRecord& beacon, const Records& records) {
  const auto& paths = beacon.cell.paths();
  return 2 * std::ranges::count_if(paths,
                                   [&](const Path& path) {
                                     return path.bias.misfit_ns2 > 0 &&
                                            !records.stations[path.index].integrity.disputed;
                                   }) >
         std::ssize(paths);
}

bool is_plainly_sound(const Case& found) {
  const auto least = std::ranges::min_element(found.in_force, {}, &Correction::add_ns);
  const auto most = std::ranges::max_element(found.in_force, {}, &Correction::add_ns);
  return 8 * std::ranges::count_if(found.replies, &CellReply::misfits) <=
             std::ssize(found.replies) &&
         most->add_ns - least->add_ns < kSlightNs && std::ranges::none_of(found.in_force, is_moved);
}

// The first has no fault.
std::vector<CellStory> all_stories(const Case& found, const BeaconRecord& beacon,
                                   const Records& records) {
  std::vector<Correction> none;
  none.reserve(found.in_force.size());
  for (const Correction& own : found.in_force) {
    none.push_back({own.station});
  }
  std::vector<CellStory> all;
  for (const Fault fault : {Fault::kNone, Fault::kBeaconElsewhere, Fault::kEchoesOfBeacon}) {
    all.push_back(tell({fault, 0, none}, found.replies, beacon, records));
  }
  for (std::size_t suspect = 0; suspect < none.size(); ++suspect) {
    all.push_back(tell({Fault::kStationElsewhere, suspect, none}, found.replies, beacon, records));
  }
  return all;
}

// What seven in eight of the replies that could be reported stay within.
template <class Measure>
double mostly(const CellStory& story, Measure measure) {
  std::vector<double> values;
  for (std::size_t i = 0; i < story.replies.size(); ++i) {
    if (story.replies[i].position && story.replies[i].sigma_m < kWorstSigmaM) {
      values.push_back(measure(i));
    }
  }
  return values.empty() ? 0 : ranked(values, values.size() * 7 / 8);
}

// On the level, or with the heights too.
double apart_m(const CellStory& one, const CellStory& other, Eigen::Index axes = 2) {
  return mostly(one, [&](std::size_t i) {
    const std::optional<Ecef>& there = other.replies[i].position;
    return there ? (east_north_up(*there) * (*one.replies[i].position - *there)).head(axes).norm()
                 : 0;
  });
}

bool fits(const CellStory& story) {
  const auto is_good = [](const CellStory::Reply& reply) { return reply.misfit < kMostMisfit; };
  return 3 * std::ranges::count_if(story.replies, is_good) >= 2 * std::ssize(story.replies);
}

// Puts the story in the place of all that its stations have learned.
void correct(const CellStory& story, const Case& found, BeaconRecord& beacon, Records& records) {
  if (story.fault == Fault::kBeaconElsewhere) {
    blame_beacon(beacon, story.shift_m, records);
    return;
  }
  beacon.shift_m.reset();
  beacon.findings = 0;
  std::vector<double> late_ns;
  for (std::size_t i = 0; i < story.corrections.size(); ++i) {
    late_ns.push_back(found.in_force[i].add_ns - story.corrections[i].add_ns);
  }
  std::vector<double> scratch = late_ns;
  const double common_ns = median(scratch);
  for (std::size_t i = 0; i < story.corrections.size(); ++i) {
    StationRecord& station = records.stations[story.corrections[i].station];
    station.errors = {.bias_ns = station.errors.bias_ns + late_ns[i] - common_ns};
    if (story.fault == Fault::kStationElsewhere && i == story.suspect) {
      station.errors.shift_m = story.shift_m;
    }
    station.integrity.note_settled();
  }
}

Standing if_nothing_is_against(const Case& found) {
  return found.replies.size() >= kFewestToBearOut ? Standing::kBorneOut : Standing::kUntested;
}

// All stories of one case, against the calibration in force.
class Trial {
 public:
  Trial(const Case& found, const BeaconRecord& beacon, const Records& records)
      : case_(found),
        stories_(all_stories(found, beacon, records)),
        in_force_(tell({Fault::kNone, 0, found.in_force}, found.replies, beacon, records)),
        best_(&*std::ranges::min_element(stories_, {}, &CellStory::loss)),
        beacon_is_moved_(beacon.shift_m.has_value()) {
    if (stories_.front().loss < best_->loss + kEvidenceToDoubt) {
      best_ = &stories_.front();
    }
    std::set<SourceId> heard;
    std::set<SourceId> witnesses;
    for (std::size_t i = 0; i < found.replies.size(); ++i) {
      heard.insert(found.replies[i].source);
      if (best_->replies[i].loss + kGainOfAMendedReply <
          std::max(stories_.front().replies[i].loss, in_force_.replies[i].loss)) {
        ++mended_;
        witnesses.insert(found.replies[i].source);
      }
    }
    several_ = witnesses.size() > 1;
    alone_ = heard.size() == 1;
  }

  [[nodiscard]] const CellStory& best() const { return *best_; }

  // Whether or not the calibration has made up for it.
  [[nodiscard]] bool refutes_beacon() const {
    return best_->fault != Fault::kStationElsewhere && is_shown() &&
           apart_m(*best_, stories_.front()) > kHarmfulM;
  }

  [[nodiscard]] Standing standing() const {
    if (calibration_knows_better() || a_fix_can_cope()) {
      return if_nothing_is_against(case_);
    }
    if (!a_rival_is_far_from(in_force_, std::min(best_->loss + kEvidenceToCorrect,
                                                 in_force_.loss - kEvidenceToCorrect))) {
      return fits(in_force_) ? if_nothing_is_against(case_) : Standing::kUntested;
    }
    return is_shown() ? Standing::kContradicted : Standing::kUntested;
  }

  [[nodiscard]] bool calls_for_correction() const {
    const auto doubt_m = [&](std::size_t i) { return best_->replies[i].doubt_m; };
    const bool is_proven = std::ranges::all_of(stories_, [&](const CellStory& story) {
      return &story == best_ || story.loss > best_->loss + kLossOfAFault;
    });
    const bool moves_another =
        !std::ranges::equal(best_->corrections, case_.in_force, {}, is_moved, is_moved);
    // To correct the same fault again would trade all that has been learned since for the noise of
    // a few replies.
    const bool is_known = best_->fault == Fault::kBeaconElsewhere
                              ? beacon_is_moved_
                              : best_->fault == Fault::kStationElsewhere && !moves_another;
    if (is_known && in_force_.loss < best_->loss) {
      return false;
    }
    const double harm_m = apart_m(*best_, in_force_, is_proven ? 3 : 2);
    const bool is_worth_it =
        harm_m > (fits(in_force_) && !is_proven ? kHarmfulM : kSlightM) ||
        (is_proven && moves_another && are_by_few(case_.replies) &&
         (best_->fault != Fault::kStationElsewhere || best_->shift_m.norm() > kHarmfulM));
    const bool is_left_to_resurvey = a_fix_can_cope() && !is_proven && !hides_in_fixes();
    return !is_left_to_resurvey && !calibration_knows_better() && several_ &&
           mended_ >= kFewestToCorrect && fits(*best_) && is_worth_it &&
           !a_rival_is_far_from(*best_, best_->loss + kEvidenceToCorrect) &&
           mostly(*best_, doubt_m) < kSlightM;
  }

 private:
  // One aircraft's trouble may be reflections around it. But they do not mimic a beacon's shift,
  // nor follow it from place to place.
  [[nodiscard]] bool is_shown() const {
    return several_ || (alone_ && mended_ >= kFewestToDoubtAlone) ||
           (best_->fault == Fault::kBeaconElsewhere && fits(*best_) &&
            best_->loss + kEvidenceToCorrect < in_force_.loss);
  }

  // The surveys fit about as well as any story, and what was learned does not: a fault has ended.
  [[nodiscard]] bool is_calibration_at_fault() const {
    const double loss = stories_.front().loss;
    return loss < best_->loss + kEvidenceToCorrect && loss + kEvidenceToCorrect < in_force_.loss;
  }

  // One station may well be all that is wrong, and most replies have enough others to leave it out.
  [[nodiscard]] bool a_fix_can_cope() const {
    const auto has_enough = [](const CellReply& reply) {
      return reply.arrivals.size() >= kFewestArrivals + 2;
    };
    return !is_calibration_at_fault() &&
           2 * std::ranges::count_if(case_.replies, has_enough) >= std::ssize(case_.replies) &&
           std::ranges::any_of(stories_, [&](const CellStory& story) {
             return story.fault == Fault::kStationElsewhere && fits(story) &&
                    story.loss < best_->loss + kEvidenceToDoubt;
           });
  }

  // A few stations fit each reply by moving it, so none is left out, and only the replies together
  // show the fault.
  [[nodiscard]] bool hides_in_fixes() const {
    return are_by_few(case_.replies) && fits(in_force_) &&
           best_->loss + kLossOfAFault < in_force_.loss;
  }

  // It may have found several faults, or one that is no story. Among few stations it is not
  // believed, since any four of them fit.
  [[nodiscard]] bool calibration_knows_better() const {
    return fits(in_force_) && (!fits(*best_) || (!are_by_few(case_.replies) &&
                                                 in_force_.loss + kLossOfAFault < best_->loss));
  }

  // Whether the best story is, or any with less than that loss.
  [[nodiscard]] bool a_rival_is_far_from(const CellStory& other, double loss) const {
    return std::ranges::any_of(stories_, [&](const CellStory& story) {
      const bool is_likely = &story == best_ || (best_->fault != Fault::kNone && story.loss < loss);
      return is_likely && apart_m(story, other) > kHarmfulM;
    });
  }

  const Case& case_;
  std::vector<CellStory> stories_;
  CellStory in_force_;
  const CellStory* best_;
  bool beacon_is_moved_;
  std::size_t mended_ = 0;  // Replies that it explains better than the surveys or the calibration.
  bool several_ = false;    // They are of several aircraft.
  bool alone_ = false;      // Only one has been heard.
};

}  // namespace

CellStudy::Cell& CellStudy::cell_of(std::uint32_t beacon, const Records& records) {
  Cell& cell = cells_[beacon];
  if (cell.generation != records.beacons[beacon].cell.generation()) {
    cell = {records.beacons[beacon].cell.generation()};
  }
  return cell;
}

void CellStudy::add(const SampledReply& reply, const Records& records, WallTime now) {
  for (const StationIndex station : reply.stations) {
    if (const std::uint32_t beacon = records.stations[station].cell;
        beacon < records.beacons.size()) {
      add_to(beacon, reply, records, now);
    }
  }
}

void CellStudy::add_to(std::uint32_t beacon, const SampledReply& reply, const Records& records,
                       WallTime now) {
  Cell& cell = cell_of(beacon, records);
  if (!cell.replies.empty() && std::chrono::abs(now - cell.replies.back().time) < kLeastGap) {
    return;
  }
  CellReply kept{reply.source, now, static_cast<float>(reply.pressure_alt_m)};
  std::optional<double> first_ns;
  for (std::size_t i = 0; i < reply.stations.size(); ++i) {
    const StationRecord& station = records.stations[reply.stations[i]];
    if (const Path* path = fresh_path(records.beacons[beacon], reply.stations[i], records, now)) {
      const double ns = reading_ns(records.beacons[beacon], *path, reply.stamps[i]);
      first_ns = first_ns.value_or(ns);
      kept.arrivals.push_back(
          {reply.stations[i], static_cast<float>(ns - *first_ns),
           static_cast<float>(kNoiseRatio * station.adjusted->noise_ns2 +
                              path->filter.variance_ns2(reply.stamps[i]) + PathBias::kNewPathNs2)});
    }
  }
  // The cell's few may place an aircraft badly where the reply's many do well.
  if (kept.arrivals.size() <= kFewestArrivals ||
      3 * kept.arrivals.size() < 2 * reply.stations.size()) {
    return;
  }
  kept.by_few = reply.stations.size() < kEnoughToIsolate;
  place_as_surveyed(kept, records);
  const auto is_repeated = [&](const CellReply& old) {
    return old.source == kept.source &&
           (std::chrono::abs(now - old.time) < kSameAircraftGap ||
            (old.roughly_ecef_m - kept.roughly_ecef_m).norm() < kSamePlaceM);
  };
  if (std::ranges::any_of(cell.replies, [&](const CellReply& old) {
        return is_repeated(old) && now - old.time < kRenewedAfter;
      })) {
    return;
  }
  std::erase_if(cell.replies, [&](const CellReply& old) {
    return is_repeated(old) || now - old.time > kOldestReply;
  });
  if (cell.replies.size() == kMostReplies) {
    cell.replies.erase(cell.replies.begin());
  }
  cell.replies.push_back(std::move(kept));
  cell.since_corrected = std::min<std::uint8_t>(cell.since_corrected + 1, kMostReplies);
  cell.news = std::min<std::uint8_t>(cell.news + 1, kMostReplies);
}

void CellStudy::forget_the_outdated(Records& records, WallTime now) {
  for (auto& [index, cell] : cells_) {
    const BeaconRecord& beacon = records.beacons[index];
    if (cell.replies.empty() || now - beacon.cell.agreed_at().value_or(now) < kTimeToMove) {
      continue;
    }
    cell.replies.clear();
    cell.news = 0;
    cell.standing = cell.standing == Standing::kBorneOut ? Standing::kUntested : cell.standing;
    if (!is_upheld(beacon, records)) {
      for (const Path& path : beacon.cell.paths()) {
        records.stations[path.index].errors.samples /= 4;
      }
    }
  }
}

bool CellStudy::judge(Records& records, WallTime now) {
  forget_the_outdated(records, now);
  std::vector<std::uint32_t> due;
  for (std::uint32_t beacon = 0; beacon < records.beacons.size(); ++beacon) {
    if (cell_of(beacon, records).news > 0) {
      due.push_back(beacon);
    }
  }
  std::ranges::stable_sort(due, std::greater{}, [&](std::uint32_t beacon) {
    return std::pair(cells_[beacon].standing == Standing::kContradicted, cells_[beacon].news);
  });
  std::size_t studies_left = 2 + records.beacons.size() / kBeaconsPerStudy;
  bool corrected = false;
  for (const std::uint32_t index : due) {
    Cell& cell = cells_[index];
    BeaconRecord& beacon = records.beacons[index];
    const Case found = case_of(cell.replies, corrections_in_force(beacon, records, now));
    if (found.replies.empty()) {
      continue;
    }
    if (!are_by_few(found.replies) && is_upheld(beacon, records)) {
      cell.news = 0;
      cell.standing = Standing::kBorneOut;
    } else if (is_plainly_sound(found)) {
      cell.news = 0;
      cell.standing = if_nothing_is_against(found);
    } else if (studies_left > 0 && !corrected) {
      --studies_left;
      cell.news = 0;
      const Trial trial(found, beacon, records);
      cell.standing = trial.standing();
      if (beacon.cell.may_change_sender(now) && trial.refutes_beacon()) {
        beacon.sender_is_refuted = true;
        cell.standing = Standing::kContradicted;
        corrected = true;
      } else if (cell.since_corrected >= kFewestToCorrect && trial.calls_for_correction()) {
        correct(trial.best(), found, beacon, records);
        cell.standing = if_nothing_is_against(found);
        cell.since_corrected = 0;
        corrected = true;
      }
    }
  }
  tell_stations(records, now);
  return corrected;
}

// One beacon that aircraft bear out is enough for a station.
void CellStudy::tell_stations(Records& records, WallTime now) const {
  for (StationRecord& station : records.stations) {
    station.integrity.standing = Standing::kUntested;
  }
  for (const auto& [index, cell] : cells_) {
    const BeaconCell& own = records.beacons[index].cell;
    // With no other beacon, only an aircraft can show which of two senders is the surveyed one.
    const bool is_a_guess = own.has_second_sender(now) && own.paths().size() > kFewestArrivals &&
                            cell.standing == Standing::kUntested &&
                            std::ranges::all_of(cell.replies, &CellReply::misfits) &&
                            std::ranges::none_of(own.paths(), [](const Path& path) {
                              return path.bias.misfit_ns2 > 0;
                            });
    for (const Path& path : own.paths()) {
      if (is_fresh(path, now)) {
        Standing& standing = records.stations[path.index].integrity.standing;
        // Where a station's own beacons disagree, either may be the wrong one.
        const bool disagrees = own.paths().size() < kEnoughToIsolate &&
                               !records.beacons[index].shift_m &&
                               std::abs(path.bias.ns) > kBeaconsDisagreeNs &&
                               !records.stations[path.index].errors.is_seasoned();
        standing =
            std::max({standing, cell.standing,
                      is_a_guess || disagrees ? Standing::kContradicted : Standing::kUntested});
      }
    }
  }
}

}  // namespace wam::engine
