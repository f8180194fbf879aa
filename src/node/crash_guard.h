// Runs a job so that its failure, even a fatal signal, does not end the process.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

namespace wam::node {

struct JobFailure {
  std::string cause;
  // The job was left by a jump, so no destructor has run and its objects are in any state.
  bool crashed = false;
};

// Hundreds of times what a tick of the largest load takes. A pause or a busy machine uses none of
// it.
constexpr std::chrono::seconds kMostProcessorTime{10};

// Contains exceptions, bad memory accesses, stack overflows, traps, aborts and endless loops on
// this thread. Fatal signals elsewhere, or sent by another process, end the process as usual. A job
// inside another uses up that one's `limit`.
[[nodiscard]] std::optional<JobFailure> run_guarded(
    const std::function<void()>& job, std::chrono::seconds limit = kMostProcessorTime);

// A job that failed may have left this thread's own buffers in any state.
[[nodiscard]] bool a_job_failed_on_this_thread();

}  // namespace wam::node
