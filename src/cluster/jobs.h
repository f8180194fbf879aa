// Hands work to the shell's threads, and lets the node move on when it is done.
#pragma once

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "cluster/shell.h"
#include "recording/recording.h"

namespace wam::cluster {

class Jobs {
 public:
  // `after_each` runs after every `done`.
  Jobs(Shell& shell, recording::Recording& recording, std::function<void()> after_each)
      : shell_(shell), recording_(recording), after_each_(std::move(after_each)) {}

  // `done` gets what `work(recording)` returned, or nothing if it threw. A read that fails says
  // nothing about what the disk holds.
  template <class Work, class Done>
  void try_to_read(Queue queue, Work work, Done done) {
    using Result = std::invoke_result_t<Work, recording::Recording&>;
    auto result = std::make_shared<std::optional<Result>>();
    write(
        queue, [=](recording::Recording& recording) { result->emplace(work(recording)); },
        [=](const std::string& /*error*/) { done(std::move(*result)); });
  }

  // For a caller that draws no conclusion from an empty value, which it also gets if `work` threw.
  template <class Work, class Done>
  void read(Queue queue, Work work, Done done) {
    using Result = std::invoke_result_t<Work, recording::Recording&>;
    try_to_read(queue, std::move(work), [done = std::move(done)](std::optional<Result> result) {
      done(std::move(result).value_or(Result{}));
    });
  }

  // `done` gets the cause of the failure, or an empty string.
  void write(Queue queue, std::function<void(recording::Recording&)> work,
             std::function<void(const std::string&)> done) {
    auto error = std::make_shared<std::string>();
    shell_.run(
        queue,
        [&recording = recording_, work = std::move(work), error] {
          try {
            work(recording);
          } catch (const std::exception& failure) {
            *error = failure.what();
          }
        },
        [this, done = std::move(done), error] {
          done(*error);
          after_each_();
        });
  }

  // As Shell::compute(), but `done` is not called once `owner` is gone.
  void compute(std::weak_ptr<void> owner, std::function<void()> work,
               std::function<void(bool)> done) {
    count_computing(1);
    shell_.compute(std::move(work),
                   [this, done = unless_gone(std::move(owner), std::move(done))](bool succeeded) {
                     count_computing(-1);
                     done(succeeded);
                   });
  }

  // The same for Shell::compute_aside(). It does not count as computing.
  void compute_aside(std::weak_ptr<void> owner, std::function<void()> work,
                     std::function<void(bool)> done) {
    shell_.compute_aside(std::move(work), unless_gone(std::move(owner), std::move(done)));
  }

  // For how long in all some computation has been waiting or running.
  [[nodiscard]] Duration time_computing() const {
    return time_computing_ + (computing_ > 0 ? shell_.now() - counted_at_ : Duration{});
  }
  // The processor time of the node's own thread.
  [[nodiscard]] Duration own_time_used() const { return shell_.thread_time().used; }
  [[nodiscard]] std::size_t compute_threads() const { return shell_.compute_threads(); }
  [[nodiscard]] engine::ForEach for_each() const { return shell_.for_each(); }

 private:
  std::function<void(bool)> unless_gone(std::weak_ptr<void> owner, std::function<void(bool)> done) {
    return [this, owner = std::move(owner), done = std::move(done)](bool succeeded) {
      if (const auto held = owner.lock()) {
        done(succeeded);
      }
      after_each_();
    };
  }

  void count_computing(int more) {
    time_computing_ = time_computing();
    counted_at_ = shell_.now();
    computing_ += more;
  }

  Shell& shell_;
  recording::Recording& recording_;
  std::function<void()> after_each_;
  int computing_ = 0;
  Duration time_computing_{};
  SteadyTime counted_at_;
};

}  // namespace wam::cluster
