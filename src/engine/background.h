// Work that is begun in one tick and needed in a later one. A few threads do it meanwhile. They
// last, since a new thread would get all its memory anew from the system.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <utility>

namespace wam::engine {

// Runs the job, and throws if it has crashed or hung.
using BackgroundGuard = void (*)(const std::function<void()>& job);

// For the whole process. A failure then comes out where the result is taken, and fails that stage.
void guard_background_jobs(BackgroundGuard guard);

// Dropping it cancels the job, or waits for it if it has begun.
class BackgroundJob {
 public:
  explicit BackgroundJob(std::function<void()> job);
  ~BackgroundJob();
  BackgroundJob(const BackgroundJob&) = delete;
  BackgroundJob& operator=(const BackgroundJob&) = delete;

  // Runs it here if no thread has begun it.
  void finish();

  struct State;

 private:
  std::shared_ptr<State> state_;
};

// `job` must be a pure function, so that nothing depends on when it runs.
template <class Job>
[[nodiscard]] auto in_background(Job job) {
  auto result = std::make_shared<std::optional<decltype(job())>>();
  auto begun = std::make_unique<BackgroundJob>([result, job = std::move(job)] { *result = job(); });
  return std::async(std::launch::deferred, [result, begun = std::move(begun)] {
    begun->finish();
    return std::move(*result).value();
  });
}

}  // namespace wam::engine
