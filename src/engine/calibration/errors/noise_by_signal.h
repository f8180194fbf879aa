// How a receiver's timing noise depends on the signal level, learned over all stations.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <tuple>

namespace wam::engine {

class NoiseBySignal {
 public:
  NoiseBySignal() { factors_.fill(1); }

  // By which a station's usual variance is multiplied.
  [[nodiscard]] float factor(std::int16_t signal_centi_dbfs) const {
    return factors_[band_of(signal_centi_dbfs)];
  }

  // `excess` is by how much a squared residual, in its standard deviations, was above 1.
  void learn(std::int16_t signal_centi_dbfs, double excess) {
    // The pull towards 1 leaves what all levels share to the stations' own figures.
    constexpr float kGain = 1.0F / 400;
    constexpr float kPull = 0.01F;
    float& own = factors_[band_of(signal_centi_dbfs)];
    own = std::clamp(own * (1 + kGain * (static_cast<float>(excess) + kPull * (1 - own))), 0.1F,
                     10.0F);
  }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.factors_);
  }

 private:
  static constexpr int kBands = 16;  // Of 3.5 dB, down from full scale.

  static std::size_t band_of(std::int16_t signal_centi_dbfs) {
    return static_cast<std::size_t>(std::clamp(-signal_centi_dbfs / 350, 0, kBands - 1));
  }

  std::array<float, kBands> factors_;
};

}  // namespace wam::engine
