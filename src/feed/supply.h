// Where an outlet's publications come from: a cluster, or the joined picture of two. Not
// thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "feed/fan_out.h"
#include "feed/merger.h"
#include "net/loop.h"

namespace wam::feed {

class Supply {
 public:
  virtual ~Supply() = default;

  // Call one of them first, and again after an exception.
  virtual void start(std::optional<std::uint64_t> from_seq) = 0;
  // False if what follows `bookmark` is gone for good, so that it starts later, after a gap.
  [[nodiscard]] virtual bool resume(const Bookmark& bookmark) = 0;

  // Runs the loop for a moment. Throws BrokenFeed, and whatever an output throws.
  virtual void step() = 0;

  [[nodiscard]] virtual std::optional<Bookmark> bookmark() const = 0;
  // From just before the first publication that was passed on.
  [[nodiscard]] virtual std::optional<Bookmark> origin() const = 0;
  // Call it last.
  virtual void finish() = 0;
};

// The name is for the log. The loop and the outputs must outlive the result.
using MakeSupply = std::function<std::unique_ptr<Supply>(net::Loop&, std::string name, FanOut&)>;

}  // namespace wam::feed
