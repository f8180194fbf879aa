#include "radio/registers.h"

#include <algorithm>
#include <utility>

namespace wam {
namespace {

constexpr double kAngleStepDeg = 90.0 / 512;

// Reads fields in turn. Each has a status bit before it, and is all zeros unless that is set.
class Fields {
 public:
  explicit Fields(const RegisterBits& bits) {
#pragma GCC unroll 7
    for (const std::uint8_t byte : bits) {
      left_ = (left_ | byte) << 8;
    }
  }

  template <class Number>
  std::optional<Number> next(int count, Number step, Number zero = 0) {
    const std::optional<int> steps = next_steps(count);
    return steps ? std::optional(zero + *steps * step) : std::nullopt;
  }

  template <class Number>
  std::optional<Number> next_signed(int count, Number step) {
    const std::optional<int> steps = next_steps(count);
    return steps ? std::optional((*steps - (*steps >> (count - 1) << count)) * step) : std::nullopt;
  }

  void skip(int count) { next_steps(count); }
  void reserved(int count) { sound_ = take(count) == 0 && sound_; }

  template <class Values>
  [[nodiscard]] std::optional<Values> if_sound(const Values& values) const {
    return sound_ ? std::optional(values) : std::nullopt;
  }

 private:
  int take(int count) {
    return static_cast<int>(std::exchange(left_, left_ << count) >> (64 - count));
  }

  std::optional<int> next_steps(int count) {
    const bool is_given = take(1) != 0;
    const int steps = take(count);
    sound_ &= is_given || steps == 0;
    return is_given ? std::optional(steps) : std::nullopt;
  }

  std::uint64_t left_ = 0;  // From the highest bit down.
  bool sound_ = true;
};

}  // namespace

Frame as_squitter(const RegisterBits& bits) {
  Frame frame{14, {17 << 3}};
  std::ranges::copy(bits, &frame.bytes[4]);
  return frame;
}

[[gnu::flatten]] std::optional<VerticalIntention> vertical_intention(const RegisterBits& bits) {
  Fields fields(bits);
  const VerticalIntention values{fields.next(12, 16), fields.next(12, 16),
                                 fields.next(12, 0.1, 800.0)};
  fields.reserved(8);
  fields.skip(3);  // The autopilot's modes.
  fields.reserved(2);
  fields.skip(2);  // Which altitude it flies to.
  return fields.if_sound(values);
}

[[gnu::flatten]] std::optional<TrackAndTurn> track_and_turn(const RegisterBits& bits) {
  Fields fields(bits);
  const TrackAndTurn values{fields.next_signed(10, 45.0 / 256), fields.next(11, kAngleStepDeg),
                            fields.next(10, 2), fields.next_signed(10, 1.0 / 32),
                            fields.next(10, 2)};
  return fields.if_sound(values);
}

[[gnu::flatten]] std::optional<HeadingAndSpeed> heading_and_speed(const RegisterBits& bits) {
  Fields fields(bits);
  const HeadingAndSpeed values{fields.next(11, kAngleStepDeg), fields.next(10, 1),
                               fields.next(10, 0.004), fields.next_signed(10, 32),
                               fields.next_signed(10, 32)};
  return fields.if_sound(values);
}

bool may_be_registration(const RegisterBits& bits) {
  constexpr int kAirlineStatus = 44;
  bool ended = false;
  for (int first = 2; first < kAirlineStatus; first += 6) {
    const int sign = register_field(bits, first, 6);  // The low six bits of ASCII.
    const bool is_written =
        (sign >= 1 && sign <= 26) || (sign >= '0' && sign <= '9') || (first > 2 && sign == '-');
    if (first > 2 && (sign == ' ' || sign == 0)) {
      ended = true;
    } else if (ended || !is_written) {
      return false;
    }
  }
  return register_field(bits, 1, 1) != 0 && (register_field(bits, kAirlineStatus, 1) != 0 ||
                                             register_field(bits, kAirlineStatus + 1, 12) == 0);
}

std::optional<Advisory> advisory(const RegisterBits& bits) {
  constexpr int kAcasX = 1;  // TCAS II has format 0, and no other has a layout.
  constexpr int kThreatByAddress = 1;
  constexpr int kNotAssigned = 3;
  const int format = register_field(bits, 21, 2);
  // In ACAS X, bit 29 says that a further message follows.
  const int threat_type =
      format == kAcasX ? register_field(bits, 30, 1) : register_field(bits, 29, 2);
  Advisory values{register_field(bits, 9, 14), register_field(bits, 23, 4),
                  register_field(bits, 27, 1) != 0, register_field(bits, 28, 1) != 0};
  const bool issued = register_field(bits, 9, 1) != 0 || values.several_threats;
  if ((bits[0] != kAdvisoryRegister && bits[0] != kAdsbAdvisory) || !issued || format > kAcasX ||
      threat_type == kNotAssigned) {
    return std::nullopt;
  }
  if (threat_type == kThreatByAddress) {
    values.threat = register_field(bits, 31, 24);
  }
  return values;
}

}  // namespace wam
