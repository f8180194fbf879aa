#include "engine/calibration/fit/survey.h"

#include <algorithm>
#include <array>

#include "engine/calibration/fit/adjustment.h"
#include "geo/maths.h"

namespace wam::engine {
namespace {

using maths::square;

// By chance, one site in a hundred is misplaced.
constexpr std::size_t kRoughIfOneIn = 12;
// One wrong site or clock can make a few others seem so.
constexpr std::ptrdiff_t kFewestRough = 4;
constexpr double kFirstSpreadM = 30;
constexpr double kWidestSpreadM = 60;
// A slip that moves many sites alike would pass for a spread, and shift every fix by the sites'
// mean. Within these, that is under 150 m.
constexpr double kWidestAmongFewM = 40;
constexpr double kMostPartedM = 100;
// The fit allows for this much anyway.
constexpr double kSoundSpreadM = 3;
// One site in a thousand is farther off than this. The rest of that is left to be found as a fault.
constexpr double kMostSpreads = 4;
// It has four times the unknowns of a usual pass.
constexpr std::size_t kPassesForAPass = 3;

bool is_within(double spread_m, const AdoptedFault& each) {
  return each.fault.dimensions() == 3 && !each.prior().in_feet &&
         each.size_m() < kMostSpreads * spread_m;
}

bool has_many_misplaced(const Story& story, const Evidence& evidence) {
  const auto misplaced = std::ranges::count_if(
      story.faults, [](const AdoptedFault& each) { return is_within(kFirstSpreadM, each); });
  return misplaced >= kFewestRough && kRoughIfOneIn * misplaced > evidence.site_count();
}

// A rough fault for each site that has no fault of its place, from where it was last found.
Story with_all_places_free(const Evidence& evidence, Story story) {
  std::map<Fault, Story::Aside> asides = std::exchange(story.asides, {});
  std::erase_if(story.faults, [&](const AdoptedFault& each) {
    if (!is_within(story.survey_m, each)) {
      return false;
    }
    asides[each.fault].by_m += each.value_m;
    return true;
  });
  const auto free = [&](const Fault& place) {
    if (story.find(place) == nullptr) {
      story.faults.push_back({place, 0, asides[place].by_m, true});
    }
  };
  for (const SurveyedSite& station : evidence.stations) {
    if (station.leads_its_site()) {
      free(Fault{FaultKind::kStationPlace, station.id}.at(station.site));
    }
  }
  for (const SurveyedSite& beacon : evidence.beacons) {
    free({FaultKind::kBeaconPlace, beacon.id});
  }
  return story;
}

// Whether the beacons as a whole are far off the stations. A lone one may just be misplaced.
bool have_lists_parted(const Story& story) {
  std::array<Eigen::Vector3d, 2> sums_m{Eigen::Vector3d::Zero(), Eigen::Vector3d::Zero()};
  std::array<int, 2> counts{};
  for (const AdoptedFault& place : story.faults) {
    if (place.is_rough) {
      const std::size_t list = place.fault.is_of_a_station() ? 0 : 1;
      sums_m.at(list) += place.value_m;
      ++counts.at(list);
    }
  }
  return counts[0] > 0 && counts[1] > 1 &&
         (sums_m[0] / counts[0] - sums_m[1] / counts[1]).norm() > kMostPartedM;
}

Story on_its_surveys(Story story) {
  story.survey_m = 0;
  story.asides.clear();
  return story;
}

}  // namespace

// The spread is the places' squares over the number of them that the evidence determines, as in
// MacKay's evidence framework.
Story with_rough_places(Evidence& evidence, Story story) {
  if (story.survey_m == 0 && has_many_misplaced(story, evidence)) {
    story.survey_m = kFirstSpreadM;
  }
  if (story.survey_m < kSoundSpreadM) {
    return on_its_surveys(std::move(story));
  }
  const double spread_m = story.survey_m;
  const Adjustment all(evidence, with_all_places_free(evidence, story));
  evidence.work += kPassesForAPass * all.passes() * evidence.hearing_count();
  const Eigen::MatrixXd covariance = all.covariance();
  Story before = std::exchange(story, all.story());
  double squares_m2 = square(spread_m);
  double determined = 1;
  for (std::size_t index = 0; index < story.faults.size(); ++index) {
    if (const AdoptedFault& place = story.faults[index]; place.is_rough) {
      const Eigen::Matrix3d left_m2 =
          covariance.block<3, 3>(all.fault_column(index), all.fault_column(index));
      const Eigen::Vector3d up = evidence.site_of(place.fault)->position.normalized();
      const Eigen::Vector3d by_m =
          place.value_m * std::min(1.0, kMostSpreads * spread_m / place.size_m());
      story.asides[place.fault] = {
          by_m, static_cast<float>((left_m2.trace() - up.dot(left_m2 * up)) / 2)};
      squares_m2 += by_m.squaredNorm();
      determined += 3 - left_m2.trace() / square(spread_m);
    }
  }
  story.survey_m = std::min(std::sqrt(squares_m2 / determined), kWidestSpreadM);
  if (have_lists_parted(story) || (!evidence.is_large() && story.survey_m > kWidestAmongFewM)) {
    return on_its_surveys(std::move(before));
  }
  std::erase_if(story.faults, [](const AdoptedFault& each) { return each.is_rough; });
  for (std::size_t reply = 0; reply < evidence.replies.size(); ++reply) {
    evidence.replies[reply].position = all.places()[reply];
  }
  return story;
}

}  // namespace wam::engine
