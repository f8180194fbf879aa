// The framing of ASTERIX: items in records, and records in blocks.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <string>

#include "feed/consumer.h"
#include "geo/time.h"

namespace wam::feed::asterix {

// The system area and system identification codes.
struct SourceId {
  std::uint8_t sac = 0;
  std::uint8_t sic = 1;

  auto operator<=>(const SourceId&) const = default;
};

// A time in ASTERIX's steps of 1/128 s, since the Unix epoch. Rounding comes before the reduction
// to a time of day, so that 24:00:00 never appears.
using Step = std::int64_t;
constexpr Duration kStep{7'812'500};
constexpr Step step_of(WallTime time) { return (time - WallTime{} + kStep / 2) / kStep; }
constexpr std::int64_t time_of_day(Step step) { return step % (24h / kStep); }

// `value` in `unit`s, held to what a field of `bits` can say.
inline std::int64_t to_signed(double value, double unit, int bits) {
  const double limit = std::ldexp(1, bits - 1);
  return std::llround(std::clamp(value / unit, -limit, limit - 1));
}

class Record {
 public:
  // Starts the item with this field reference number. They must come in rising order.
  Record& item(std::size_t reference) {
    const std::size_t octet = (reference - 1) / 7;
    while (fspec_.size() <= octet) {
      if (!fspec_.empty()) {
        fspec_.back() |= 1;
      }
      fspec_ += '\0';
    }
    fspec_[octet] = static_cast<char>(fspec_[octet] | 0x80 >> (reference - 1) % 7);
    return *this;
  }

  // Big-endian, and two's complement if negative.
  Record& put(std::int64_t value, int octets = 1) {
    while (octets-- > 0) {
      items_ += static_cast<char>(value >> (8 * octets));
    }
    return *this;
  }

  template <class Octets>
  Record& put_all(const Octets& octets) {
    items_.append(octets.begin(), octets.end());
    return *this;
  }

  [[nodiscard]] std::string bytes() const { return fspec_ + items_; }

 private:
  std::string fspec_;
  std::string items_;
};

// Gathers records of one category into blocks that each fit a datagram on any ordinary network.
class Blocks {
 public:
  Blocks(std::uint8_t category, Sink sink) : category_(category), sink_(std::move(sink)) {}

  void add(const Record& record) {
    constexpr std::size_t kLongestBlock = 1400;
    const std::string bytes = record.bytes();
    if (kHeaderSize + records_.size() + bytes.size() > kLongestBlock) {
      flush();
    }
    records_ += bytes;
  }

  void flush() {
    if (!records_.empty()) {
      const auto size = static_cast<std::int64_t>(kHeaderSize + records_.size());
      sink_(Record().put(category_).put(size, 2).bytes() + records_);
      records_.clear();
    }
  }

 private:
  static constexpr std::size_t kHeaderSize = 3;

  std::uint8_t category_;
  Sink sink_;
  std::string records_;
};

}  // namespace wam::feed::asterix
