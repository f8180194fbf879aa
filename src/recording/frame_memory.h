// Numbers the frames that an encoder meets, so that one heard by many stations is spelled out once.
// A frame whose slot has been taken by another simply counts as new.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/prefetch.h"
#include "recording/sorted_layout.h"

namespace wam::recording {

// Keeps its memory from use to use, and expects about as many frames as the last time.
class FrameMemory {
 public:
  struct Met {
    sorted::Spelling frame;
    std::uint64_t kind = 0;   // Frames are the same only if this is as well.
    std::uint32_t tally = 0;  // The encoder's.
  };

  FrameMemory() { clear(); }

  void clear(std::size_t least_expected = 0) {
    expected_ = std::max({least_expected, met_.size(), expected_ - expected_ / 8, kFewestFrames});
    slots_.assign(std::bit_ceil(std::min(expected_ * 8, kMostSlots)), kNone);
    shift_ = 64 - std::countr_zero(slots_.size());
    met_.clear();
  }

  // A frame is numbered in three steps. Each has the memory fetched that the next needs, so take
  // one step for many frames before the next. A new frame gets the next number, from 0.
  [[nodiscard]] std::uint32_t slot_of(sorted::Spelling frame, std::uint64_t kind) const {
    const std::uint64_t mixed = frame.head ^ std::rotl(frame.tail + kind, 29);
    const std::uint64_t place = (mixed ^ mixed >> 32) * 0x9E3779B97F4A7C15 >> shift_;
    engine::prefetch_line(&slots_[place]);
    return static_cast<std::uint32_t>(place);
  }
  void expect_at(std::uint32_t place) const {
    engine::prefetch_line(met_.data() + std::min<std::size_t>(slots_[place], met_.size()));
  }
  [[nodiscard]] std::uint32_t number_at(std::uint32_t place, sorted::Spelling frame,
                                        std::uint64_t kind) {
    std::uint32_t& slot = slots_[place];
    if (slot == kNone || ((met_[slot].frame.head ^ frame.head) |
                          (met_[slot].frame.tail ^ frame.tail) | (met_[slot].kind ^ kind)) != 0)
        [[unlikely]] {
      slot = static_cast<std::uint32_t>(met_.size());
      met_.push_back({frame, kind});
    }
    return slot;
  }

  [[nodiscard]] std::span<Met> met() { return met_; }  // By number.

 private:
  static constexpr std::uint32_t kNone = ~std::uint32_t{0};
  static constexpr std::size_t kFewestFrames = 256;
  static constexpr std::size_t kMostSlots = 1 << 17;

  std::vector<std::uint32_t> slots_;
  int shift_ = 0;
  std::size_t expected_ = 0;
  std::vector<Met> met_;
};

}  // namespace wam::recording
