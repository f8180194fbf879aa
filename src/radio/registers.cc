#include "radio/registers.h"

#include <algorithm>

namespace wam {
namespace {

constexpr double kAngleStepDeg = 90.0 / 512;

// Reads fields in turn. Each has a status bit before it, and is all zeros unless that is set.
class Fields {
 public:
  explicit Fields(const RegisterBits& bits) : bits_(bits) {}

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
    next_ += count;
    return register_field(bits_, next_ - count, count);
  }

  std::optional<int> next_steps(int count) {
    if (take(1) != 0) {
      return take(count);
    }
    reserved(count);
    return std::nullopt;
  }

  RegisterBits bits_;
  int next_ = 1;
  bool sound_ = true;
};

}  // namespace

Frame as_squitter(const RegisterBits& bits) {
  Frame frame{14, {17 << 3}};
  std::ranges::copy(bits, &frame.bytes[4]);
  return frame;
}

std::optional<VerticalIntention> vertical_intention(const RegisterBits& bits) {
  Fields fields(bits);
  const VerticalIntention values{fields.next(12, 16), fields.next(12, 16),
                                 fields.next(12, 0.1, 800.0)};
  fields.reserved(8);
  fields.skip(3);  // The autopilot's modes.
  fields.reserved(2);
  fields.skip(2);  // Which altitude it flies to.
  return fields.if_sound(values);
}

std::optional<TrackAndTurn> track_and_turn(const RegisterBits& bits) {
  Fields fields(bits);
  const TrackAndTurn values{fields.next_signed(10, 45.0 / 256), fields.next(11, kAngleStepDeg),
                            fields.next(10, 2), fields.next_signed(10, 1.0 / 32),
                            fields.next(10, 2)};
  return fields.if_sound(values);
}

std::optional<HeadingAndSpeed> heading_and_speed(const RegisterBits& bits) {
  Fields fields(bits);
  const HeadingAndSpeed values{fields.next(11, kAngleStepDeg), fields.next(10, 1),
                               fields.next(10, 0.004), fields.next_signed(10, 32),
                               fields.next_signed(10, 32)};
  return fields.if_sound(values);
}

std::optional<Advisory> advisory(const RegisterBits& bits) {
  constexpr int kThreatByAddress = 1;
  constexpr int kNotAssigned = 3;
  const int threat_type = register_field(bits, 29, 2);
  Advisory values{register_field(bits, 9, 14), register_field(bits, 23, 4),
                  register_field(bits, 27, 1) != 0, register_field(bits, 28, 1) != 0};
  if ((bits[0] != kAdvisoryRegister && bits[0] != kAdsbAdvisory) || values.active == 0 ||
      threat_type == kNotAssigned) {
    return std::nullopt;
  }
  if (threat_type == kThreatByAddress) {
    values.threat = register_field(bits, 31, 24);
  }
  return values;
}

}  // namespace wam
