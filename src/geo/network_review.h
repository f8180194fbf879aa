// What an operator should know of a network description before using it, in sentences.
#pragma once

#include <string>
#include <vector>

#include "geo/network.h"

namespace wam {

// What is allowed, but probably not meant. Sight lines ignore terrain, so they err on the side of
// saying nothing.
[[nodiscard]] std::vector<std::string> network_warnings(const Network& network);

// Empty if the two are the same but for their revisions.
[[nodiscard]] std::vector<std::string> network_changes(const Network& before, const Network& after);

// Of one of those changes.
[[nodiscard]] inline bool is_addition(const std::string& change) {
  return change.starts_with("add ");
}
[[nodiscard]] inline bool is_removal(const std::string& change) {
  return change.starts_with("remove ");
}

}  // namespace wam
