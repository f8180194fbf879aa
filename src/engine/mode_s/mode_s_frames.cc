#include "engine/mode_s/mode_s_frames.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

namespace wam::engine {
namespace {

constexpr ModeSFrames::Place kNone = ~ModeSFrames::Place{0};
constexpr std::size_t kSlotsForEach = 4;

std::uint64_t hash_of(const Frame& frame) {
  std::array<std::uint64_t, 2> words{};
  std::memcpy(words.data(), frame.bytes.data(), sizeof words[0]);
  std::memcpy(&words[1], &frame.bytes[6], sizeof words[1]);
  return (words[0] ^ words[1] * 0xD6E8FEB86659FD93U) * 0x9E3779B97F4A7C15U >> 32;
}

void make_room(std::vector<std::uint32_t>& list, std::size_t count) {
  list.resize(std::max(list.size(), count));
}

}  // namespace

void ModeSFrames::find_firsts() {
  const std::span<const Frame> frames = input_->frames;
  const std::size_t size = std::bit_ceil(kSlotsForEach * frames.size());
  slots_.assign(size, kNone);
  for (Place place = 0; place < frames.size(); ++place) {
    std::size_t at = hash_of(frames[place]) * size >> 32;
    while (slots_[at] != kNone &&
           std::memcmp(&frames[slots_[at]], &frames[place], sizeof(Frame)) != 0) {
      at = (at + 1) & (size - 1);
    }
    first_[place] = slots_[at] = std::min(slots_[at], place);
  }
}

void ModeSFrames::gather(const ModeSInput& input) {
  input_ = &input;
  const std::size_t frames = input.frames.size();
  const auto copies = static_cast<std::uint32_t>(input.copies.size());
  make_room(first_, frames);
  make_room(last_, frames);
  make_room(order_, frames + 1);
  make_room(next_, copies + frames);
  find_firsts();
  std::iota(last_.data(), last_.data() + frames, copies);
  std::size_t count = 0;
  for (std::uint32_t at = 0; at < copies; ++at) {
    const Place place = first_[input.copies[at].frame];
    const std::uint32_t before = std::exchange(last_[place], at);
    next_[before] = at;
    order_[count] = place;
    count += static_cast<std::size_t>(before >= copies);
  }
  count_ = count;
}

std::size_t ModeSFrames::receptions(Place place) const {
  std::size_t count = 0;
  each(place, [&](const Reception& /*reception*/) { ++count; });
  return count;
}

}  // namespace wam::engine
