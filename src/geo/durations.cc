#include "geo/durations.h"

#include <fmt/core.h>
#include <array>
#include <charconv>

namespace wam {
namespace {

struct Unit {
  std::string_view letter;
  Duration length;
};

constexpr std::array<Unit, 4> kUnits{{{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}}};
constexpr Duration kLongest = 100 * 365 * 24h;

}  // namespace

std::optional<Duration> parse_duration(std::string_view text) {
  std::int64_t count = 0;
  const char* end = text.data() + text.size();
  const std::string_view letter(std::from_chars(text.data(), end, count).ptr, end);
  for (const Unit& unit : kUnits) {
    if (letter == unit.letter && count > 0 && count <= kLongest / unit.length) {
      return count * unit.length;
    }
  }
  return std::nullopt;
}

std::string duration_text(Duration duration) {
  for (const Unit& unit : kUnits) {
    if (duration >= unit.length && duration % unit.length < 1s) {
      return fmt::format("{}{}", duration / unit.length, unit.letter);
    }
  }
  return "0s";
}

Duration round_duration(Duration duration) {
  for (const Unit& unit : kUnits) {
    if (duration >= 3 * unit.length) {
      return duration - duration % unit.length;
    }
  }
  return duration - duration % 1s;
}

}  // namespace wam
