// Gives a node that has just started the emergencies that were lost before, from its stored
// reports. The disk is read once, on a thread of its own. Not thread-safe.
#pragma once

#include <filesystem>
#include <future>
#include <stop_token>

#include "console/picture.h"

namespace wam::console {

class Recall {
 public:
  explicit Recall(std::filesystem::path data) : data_(std::move(data)) {}
  ~Recall() { stop_.request_stop(); }
  Recall(const Recall&) = delete;
  Recall& operator=(const Recall&) = delete;

  void poll(Picture& picture);
  [[nodiscard]] bool is_done() const { return has_begun_ && !coming_.valid(); }

 private:
  std::filesystem::path data_;
  bool has_begun_ = false;
  std::stop_source stop_;
  std::future<AircraftTable> coming_;
};

}  // namespace wam::console
