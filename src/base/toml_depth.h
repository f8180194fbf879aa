// The TOML library makes a table for each part of a dotted key, and walks them by recursion with no
// limit, so a key of many thousand parts overflows the stack.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/error.h"

namespace wam {

// Throws Error, which names the file and the line. A key has = or ] after it on its own line, so no
// dot of one is missed.
inline void refuse_deep_toml(std::string_view text, std::string_view name) {
  constexpr std::ptrdiff_t kMostDots = 1000;
  std::ptrdiff_t dots = 0;
  for (std::size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    if (const std::size_t end = line.find_last_of("=]"); end != std::string_view::npos) {
      dots += std::ranges::count(line.substr(0, end), '.');
    }
    if (dots > kMostDots) {
      throw Error("{}:{}: the keys have too many dots", name, number);
    }
  }
}

}  // namespace wam
