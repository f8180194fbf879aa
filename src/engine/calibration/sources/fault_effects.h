// Follows many possible faults through one filter at once: what a metre of each has done to the
// estimates, and what the innovations have said of it. Each number of a fault is a column.
//
// Sixteen columns lie side by side in single precision, and each has its own sums, so the width of
// the processor's registers changes no bit.
#pragma once

#include <Eigen/Core>
#include <boost/align/aligned_allocator.hpp>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "base/serial.h"
#include "engine/calibration/sources/joint_filter.h"
#include "engine/prefetch.h"

namespace wam::engine {

constexpr std::size_t kSideBySide = 16;

// There may be millions, so they are saved in one piece.
struct AlignedFloats
    : std::vector<float, boost::alignment::aligned_allocator<float, kCacheLineBytes>> {
  void write(serial::Writer& writer) const {
    writer.varint(size());
    writer.raw(data(), size() * sizeof(float));
  }
  void read(serial::Reader& reader) { reader.get<vector>(*this); }
};

class FaultEffects {
 public:
  using Column = std::uint32_t;
  // What a metre of that column adds to a row's residual by itself.
  struct Direct {
    Column column = 0;
    int row = 0;
    double slope = 0;
  };
  // What a metre of each column added to each independent part of an update, in standard
  // deviations.
  class Responses {
   public:
    [[nodiscard]] Rows<1> of(Column column) const {
      using Stride = Eigen::InnerStride<kSideBySide>;
      return Eigen::Map<const Eigen::VectorXf, 0, Stride>(&all_[at(0, column)], parts_)
          .cast<double>();
    }

   private:
    friend class FaultEffects;
    [[nodiscard]] std::size_t at(int part, Column column) const {
      return (column / kSideBySide * padded_parts_ + part) * kSideBySide + column % kSideBySide;
    }

    int parts_ = 0;
    int padded_parts_ = 0;
    AlignedFloats all_;
  };

  [[nodiscard]] Column count() const { return count_; }
  // Of a fault that has done nothing yet.
  [[nodiscard]] Column add();
  void clear(Column column);
  // Keeps only these, and renumbers some so that there is no gap.
  void keep(std::span<Column* const> kept);

  // These mirror the filter's.
  void advance(double seconds) { behind_s_ += seconds; }
  void refer_to(std::size_t clock) { reference_ = clock; }
  void reset(std::size_t clock);
  void rearrange(std::span<const std::optional<std::size_t>> from);
  // The old evidence counts for the share `kept`, and the new for `weight`. `measured` stands for
  // the update's own. The result lasts until this thread's next call.
  const Responses& learn(const Equations& equations, const FilterUpdate& update,
                         std::span<const Direct> directs, const Rows<1>& measured, double kept,
                         double weight);
  void drop_evidence();

  // That state's error for a metre of the column.
  [[nodiscard]] double effect(int state, Column column) const {
    const bool is_offset =
        state >= JointFilter::offset_of(0) && (state - JointFilter::offset_of(0)) % 2 == 0;
    return all_[at(state, column)] + (is_offset ? behind_s_ * all_[at(state + 1, column)] : 0);
  }
  // Adds the column's effects on the weather's terms, and then on each clock's offset in metres, to
  // every `stride`th number from `to` on.
  void add_effects(Column column, float* to, std::size_t stride) const;
  // For a value x, the log of the likelihood ratio is pull x - x information x / 2.
  [[nodiscard]] double information(Column column) const { return all_[at(states_, column)]; }
  [[nodiscard]] double pull(Column column) const { return all_[at(states_ + 1, column)]; }
  [[nodiscard]] int states() const { return states_; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.states_, self.count_, self.all_, self.behind_s_, self.reference_);
  }

 private:
  [[nodiscard]] int rows() const { return states_ + 2; }
  [[nodiscard]] std::size_t blocks() const { return (count_ + kSideBySide - 1) / kSideBySide; }
  [[nodiscard]] std::size_t at(int row, Column column) const {
    return (column / kSideBySide * rows() + row) * kSideBySide + column % kSideBySide;
  }
  void clear_row(int row);
  void catch_up();

  int states_ = JointFilter::offset_of(0);
  Column count_ = 0;
  // Block after block of columns. Each has a row for each state, its information and its pull.
  AlignedFloats all_;
  double behind_s_ = 0;  // The effects have yet to be advanced by so long.
  std::size_t reference_ = 0;
};

}  // namespace wam::engine
