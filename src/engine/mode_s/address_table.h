// Values by Mode S address, each in a cache line of its own whose place follows from the address. A
// library's hash table would read two or three lines for one, each only after the last.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "engine/prefetch.h"
#include "geo/network.h"

namespace wam::engine {

// Adding a value may move the others.
template <class Value>
class AddressTable {
 public:
  void prefetch(Address address) const { prefetch_line(&slots_[first_place(address)]); }

  [[nodiscard]] Value* find(Address address) {
    Slot& slot = slot_for(address);
    return slot.address == address ? &slot.value : nullptr;
  }

  // `address` must be new.
  Value& add(Address address, const Value& value) {
    if (++size_ * kSlotsForEach > slots_.size()) {
      for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(2 * slots_.size()))) {
        if (slot.address != kNone) {
          slot_for(slot.address) = slot;
        }
      }
    }
    return (slot_for(address) = {value, address}).value;
  }

  void clear() {
    slots_.assign(slots_.size(), {});
    size_ = 0;
  }

 private:
  static constexpr Address kNone = ~Address{0};
  static constexpr std::size_t kSlotsForEach = 3;  // Five in six are then in their first place.

  struct alignas(kCacheLineBytes) Slot {
    [[no_unique_address]] Value value{};  // The address may lie in its padding.
    Address address = kNone;
  };
  static_assert(sizeof(Slot) == kCacheLineBytes);

  // Another multiplier than the one that chose the lane.
  [[nodiscard]] std::size_t first_place(Address address) const {
    return std::uint64_t{address * 0x2545F491U} * slots_.size() >> 32;
  }

  Slot& slot_for(Address address) {
    std::size_t place = first_place(address);
    while (slots_[place].address != address && slots_[place].address != kNone) {
      place = (place + 1) & (slots_.size() - 1);
    }
    return slots_[place];
  }

  std::vector<Slot> slots_ = std::vector<Slot>(4);  // Always a power of two.
  std::size_t size_ = 0;
};

}  // namespace wam::engine
