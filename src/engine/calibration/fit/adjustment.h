// Fits one story to the evidence: robust least squares by Gauss-Newton, and the story's probability
// by Laplace's method. The unknowns are each station's bias, each cell's offset, the weather, the
// air, and the value of each fault that the story has.
#pragma once

#include <vector>

#include "engine/calibration/fit/block.h"
#include "engine/calibration/fit/story.h"

namespace wam::engine {

// Gives each new reply its place by `story`, and drops those that have none.
void place_new_replies(Evidence& evidence, const Story& story);

class Adjustment {
 public:
  // `story` is where it starts. `evidence` must outlive this.
  Adjustment(const Evidence& evidence, Story story);

  [[nodiscard]] const Evidence& evidence() const { return *evidence_; }
  [[nodiscard]] const Story& story() const { return story_; }
  // Comparable between the stories of one evidence.
  [[nodiscard]] double log_probability() const { return log_probability_; }
  // How many times it went through the evidence.
  [[nodiscard]] int passes() const { return passes_; }

  // One for each reply, and then for each path.
  [[nodiscard]] const std::vector<Block>& blocks() const { return blocks_; }
  [[nodiscard]] const std::vector<Ecef>& places() const { return places_; }
  [[nodiscard]] const Ecef& centre() const { return centre_; }  // Of the weather's terms.
  [[nodiscard]] double height_offset_m(std::size_t reply) const;

  // A station's bias has the column of its index.
  [[nodiscard]] int weather_column() const {
    return static_cast<int>(stations_.size() + beacons_.size());
  }
  [[nodiscard]] int air_column() const { return weather_column() + Story::kWeatherTerms; }
  [[nodiscard]] int fault_column(std::size_t adopted) const { return fault_columns_[adopted]; }
  [[nodiscard]] int columns() const { return columns_; }
  [[nodiscard]] Eigen::MatrixXd covariance() const { return factors_.inverse(); }
  // The same for the stations whose clocks beacon paths join.
  [[nodiscard]] const std::vector<std::size_t>& components() const { return components_; }

 private:
  // A station or beacon as the story has it.
  struct Place {
    Ecef position;
    double height_m = 0;
    double bias_m = 0;
    double noise_m2 = 0;
    double scatter_m2 = 0;
    double drift_m_per_s = 0;
    std::vector<std::size_t> faults;  // In the story.
  };
  using Weather = Eigen::Matrix<double, Story::kWeatherTerms, 1>;

  friend void place_new_replies(Evidence& evidence, const Story& story);
  Adjustment(const Evidence* evidence, Story story);

  [[nodiscard]] Weather weather_terms(const Ecef& place, double altitude_m) const;
  void find_components();
  void lay_out_sites();
  [[nodiscard]] std::optional<Ecef> seed(const StoredReply& reply) const;
  [[nodiscard]] double add_faults(const Place& site, int row, Block& block) const;
  [[nodiscard]] double add_air(const Place& station, double range_m, double height_m,
                               Two& per_air_m) const;
  void linearise(const StoredReply& reply, const Ecef& place, Block& block) const;
  void linearise(const PathError& path, Block& block) const;
  void follow(std::size_t reply);
  [[nodiscard]] double add_priors(Eigen::MatrixXd& normal, Eigen::VectorXd& gradient) const;
  // Returns how far that moved a clock against the others, or a fault.
  double take(const Eigen::VectorXd& step);

  const Evidence* evidence_;
  Story story_;
  Ecef centre_ = Ecef::Zero();
  Eigen::Matrix3d axes_;
  std::vector<Place> stations_;
  std::vector<Place> beacons_;
  std::vector<std::size_t> components_;
  std::vector<int> fault_columns_;
  std::vector<std::optional<int>> drift_columns_;  // By station.
  int columns_ = 0;
  std::vector<Ecef> places_;
  std::vector<Block> blocks_;
  Cholesky factors_;
  double log_probability_ = 0;
  int passes_ = 0;
};

}  // namespace wam::engine
