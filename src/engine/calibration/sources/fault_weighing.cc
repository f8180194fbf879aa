#include "engine/calibration/sources/fault_weighing.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "engine/calibration/fit/arithmetic.h"
#include "engine/calibration/fit/doubts.h"
#include "geo/geodesy.h"

namespace wam::engine {
namespace {

constexpr double kRuledOut = 1e-6;
constexpr double kLeastLog = -100;
// Whoever surveyed one site wrongly may have done so with a given other.
constexpr double kChanceOfTwo = 4e-5;
constexpr std::array<double, 3> kSigmasOfTwoM{100, 300, 1000};

// One size of a fault, given the evidence, and given only that the replies would have shown it.
template <int Numbers>
struct Story {
  using Vector = Eigen::Matrix<double, Numbers, 1>;
  using Matrix = Eigen::Matrix<double, Numbers, Numbers>;
  struct Value {
    Vector mean_m;
    double fit = 0;  // The log of the likelihood ratio, before it loses by the values ruled out.
  };

  double odds;  // The prior's chance, after that loss.
  Matrix spread_m;
  Value seen;
  Value unseen;
  double chance = 0;  // But for a factor that all stories share.

  Story(double prior, const Vector& mean_m, Matrix prior_spread_m, const Matrix& information,
        const Vector& pull)
      : odds(prior), spread_m(std::move(prior_spread_m)) {
    Matrix root = Matrix::Identity() +
                  spread_m.transpose().lazyProduct(information.lazyProduct(spread_m).eval());
    // Cholesky's method, with the spread divided by each column as it is found.
    for (int column = 0; column < Numbers; ++column) {
      const double scale = 1 / std::sqrt(std::max(root(column, column), 1.0));
      odds *= scale;
      spread_m.col(column) *= scale;
      root.col(column) *= scale;
      for (int later = column + 1; later < Numbers; ++later) {
        spread_m.col(later) -= root(later, column) * spread_m.col(column);
        root.col(later) -= root(later, column) * root.col(column);
      }
    }
    const auto given = [&](const Vector& by) {
      const Vector unexplained = by - information.lazyProduct(mean_m);
      const Vector sigmas = spread_m.transpose().lazyProduct(unexplained);
      return Value{mean_m + spread_m.lazyProduct(sigmas),
                   0.5 * ((by + unexplained).dot(mean_m) + sigmas.squaredNorm())};
    };
    seen = given(pull);
    unseen = given(Vector::Zero());
  }
};

double ratio(double log) { return log > kLeastLog ? quick_exp(log) : 0; }

Eigen::Matrix3d spread_of(const FaultSize& size, const Eigen::Matrix3d& axes) {
  return axes * Eigen::Vector3d(size.sigma_m, size.sigma_m, size.upward_sigma_m).asDiagonal();
}

class Weighing {
 public:
  explicit Weighing(std::span<const SuspectEvidence> all) : all_(all), ends_(all.size()) {
    plain_.reserve(all.size() * sizes_of(FaultKind::kSectorEcho).size());
    for (const SuspectEvidence& each : all) {
      if (each.evidence != nullptr) {
        axes_.emplace_back(east_north_up(*each.position).transpose());
      }
    }
    for (std::size_t i = 0; i < all.size(); ++i) {
      if (all[i].evidence != nullptr) {
        tell_of_a_place(i);
      } else {
        tell_of_a_number(all[i]);
      }
      ends_[i] = {plain_.size(), places_.size(), pairs_.size()};
    }
    find_chances();
  }

  [[nodiscard]] OpenFaults list() const {
    OpenFaults list;
    list.faults.reserve(all_.size());
    bool has_a_move = false;
    Ends first;
    for (std::size_t i = 0; i < all_.size(); first = ends_[i++]) {
      const bool is_place = all_[i].evidence != nullptr;
      OpenFault& open = list.faults.emplace_back(OpenFault{all_[i].fault});
      const auto count = [&] { return is_place ? list.sizes.size() : list.plain_sizes.size(); };
      open.first_size = static_cast<std::uint32_t>(count());
      keep(std::span(plain_).first(ends_[i].plain).subspan(first.plain), open, list);
      keep(std::span(places_).first(ends_[i].places).subspan(first.places), open, list);
      for (const auto& [second, both] :
           std::span(pairs_).first(ends_[i].pairs).subspan(first.pairs)) {
        // The last three columns have all of this one's spread, and what goes with it of the
        // other's.
        if (keep<3>(both.chance / odds_, both.seen.mean_m.tail<3>(),
                    both.spread_m.bottomRightCorner<3, 3>(), open, list)) {
          list.seconds.push_back({second, both.seen.mean_m.head<3>().cast<float>(),
                                  both.spread_m.topRightCorner<3, 3>().cast<float>()});
          list.sizes.back().pairing = static_cast<std::uint32_t>(list.seconds.size());
        }
      }
      if (all_[i].is_moved && !std::exchange(has_a_move, true)) {
        list.sizes.push_back({static_cast<float>(none_)});
      }
      open.size_count = static_cast<std::uint16_t>(count() - open.first_size);
    }
    return list;
  }

 private:
  struct Ends {
    std::size_t plain = 0;
    std::size_t places = 0;
    std::size_t pairs = 0;
  };

  void tell_of_a_number(const SuspectEvidence& own) {
    using One = Story<1>::Matrix;
    const auto tell = [&](double chance, double mean_m, double sigma_m) {
      plain_.emplace_back(chance, One(mean_m), One(sigma_m), One(own.information), One(own.pull));
    };
    for (const FaultSize& size : sizes_of(own.fault.kind)) {
      tell(size.chance, size.mean_m, size.sigma_m);
    }
    if (own.earlier != nullptr) {
      tell(own.earlier->chance, own.earlier->mean_m.x(), own.earlier->spread_m(0, 0));
    }
  }

  // Places are the lowest faults.
  void tell_of_a_place(std::size_t place) {
    const SuspectEvidence& own = all_[place];
    const auto& [information, pull, shared] = *own.evidence;
    for (const FaultSize& size : sizes_of(own.fault.kind)) {
      places_.emplace_back(size.chance, Eigen::Vector3d::Zero(), spread_of(size, axes_[place]),
                           information, pull);
    }
    if (own.earlier != nullptr) {
      places_.emplace_back(own.earlier->chance, own.earlier->mean_m.cast<double>(),
                           own.earlier->spread_m.cast<double>(), information, pull);
    }
    for (std::size_t other = 0; other < axes_.size(); ++other) {
      const auto& with_lower = all_[std::max(place, other)].evidence->shared;
      if (const auto both = with_lower.find(all_[std::min(place, other)].fault.subject);
          both != with_lower.end()) {
        tell_of_two(other, place,
                    other > place ? both->second : Eigen::Matrix3d(both->second.transpose()));
      }
    }
  }

  // Two places that are both wrong, as sizes of the second.
  void tell_of_two(std::size_t other, std::size_t place, const Eigen::Matrix3d& shared) {
    Story<6>::Matrix information;
    information << all_[other].evidence->information, shared, shared.transpose(),
        all_[place].evidence->information;
    Story<6>::Vector pull;
    pull << all_[other].evidence->pull, all_[place].evidence->pull;
    for (const double sigma_m : kSigmasOfTwoM) {
      const FaultSize& size =
          *std::ranges::find(sizes_of(FaultKind::kStationPlace), sigma_m, &FaultSize::sigma_m);
      Story<6>::Matrix spread_m = Story<6>::Matrix::Zero();
      spread_m.topLeftCorner<3, 3>() = spread_of(size, axes_[other]);
      spread_m.bottomRightCorner<3, 3>() = spread_of(size, axes_[place]);
      pairs_.emplace_back(all_[other].fault, Story<6>(kChanceOfTwo, Story<6>::Vector::Zero(),
                                                      spread_m, information, pull));
    }
  }

  // With the share of its odds that counts. Each pair is told twice.
  void each_story(const auto& visit) {
    for (Story<1>& story : plain_) {
      visit(story, 1.0);
    }
    for (Story<3>& story : places_) {
      visit(story, 1.0);
    }
    for (auto& [second, story] : pairs_) {
      visit(story, 0.5);
    }
  }

  void find_chances() {
    double log_unit = 0;  // Odds are in this unit, so that none overflows.
    each_story([&](const auto& story, double) { log_unit = std::max(log_unit, story.seen.fit); });
    odds_ = ratio(-log_unit);
    each_story([&](auto& story, double share) {
      story.chance = story.odds * ratio(story.seen.fit - log_unit);
      odds_ += share * story.chance;
    });
    none_ = ratio(-log_unit) / odds_;
  }

  template <int Numbers>
  static bool keep(double chance, const Eigen::Matrix<double, Numbers, 1>& mean_m,
                   const Eigen::Matrix<double, Numbers, Numbers>& spread_m, OpenFault& open,
                   OpenFaults& list) {
    if (!(chance > kRuledOut)) {
      return false;
    }
    if constexpr (Numbers == 1) {
      list.plain_sizes.push_back({static_cast<float>(chance), static_cast<float>(mean_m.x()),
                                  static_cast<float>(spread_m.x())});
      open.largest_m =
          std::max(open.largest_m, static_cast<float>(std::abs(mean_m.x()) + spread_m.x()));
    } else {
      list.sizes.push_back({static_cast<float>(chance), mean_m.template cast<float>(),
                            spread_m.template cast<float>()});
      open.largest_m =
          std::max(open.largest_m, static_cast<float>(mean_m.norm() + spread_m.norm()));
    }
    open.is_likely = open.is_likely || chance >= FeltFaults::kLikely;
    return true;
  }

  template <int Numbers>
  void keep(std::span<const Story<Numbers>> stories, OpenFault& open, OpenFaults& list) const {
    for (const Story<Numbers>& story : stories) {
      // If another fault explains the misfits, this one may be there too, as far as it is unseen.
      if (const double most = story.odds * (1 - none_); most > kRuledOut) {
        keep<Numbers>(most * ratio(story.unseen.fit), story.unseen.mean_m, story.spread_m, open,
                      list);
      }
      keep<Numbers>(story.chance / odds_, story.seen.mean_m, story.spread_m, open, list);
    }
  }

  std::span<const SuspectEvidence> all_;
  std::vector<Ends> ends_;             // Of each one's stories.
  std::vector<Eigen::Matrix3d> axes_;  // Of each place.
  std::vector<Story<1>> plain_;
  std::vector<Story<3>> places_;
  std::vector<std::pair<Fault, Story<6>>> pairs_;
  double odds_ = 0;
  double none_ = 0;  // The chance that there is no fault.
};

}  // namespace

OpenFaults weigh_together(std::span<const SuspectEvidence> all) { return Weighing(all).list(); }

}  // namespace wam::engine
