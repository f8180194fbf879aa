#include "node/workers.h"

#include <oneapi/tbb/info.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <exception>
#include <fstream>
#include <utility>

#include "node/crash_guard.h"

namespace wam::node {

std::size_t usable_processors() {
  auto count = static_cast<std::size_t>(tbb::info::default_concurrency());
  std::size_t quota_us = 0;
  std::size_t period_us = 0;
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota_us >> period_us && period_us > 0) {
    count = std::min(count, (quota_us + period_us - 1) / period_us);
  }
  return std::max<std::size_t>(count, 1);
}

std::size_t allowed_processors() {
  cpu_set_t allowed;
  return ::sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

void Workers::submit(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (stopped_) {
    return;
  }
  jobs_.push_back(std::move(job));
  if (!idle_.empty()) {
    Worker& worker = *idle_.back();
    idle_.pop_back();
    worker.idle = false;
    lock.unlock();
    worker.wake.notify_one();
  } else if (workers_.size() < limit_) {
    Worker& worker = workers_.emplace_back();
    try {
      worker.thread = start(worker);
    } catch (const std::exception&) {
      workers_.pop_back();  // One of the others will come to the job.
      if (workers_.empty()) {
        jobs_.pop_back();
        throw;
      }
    }
  }
}

std::thread Workers::start(Worker& worker) {
  return std::thread([this, &worker] {
    ::pthread_setname_np(::pthread_self(), name_.c_str());
    // On Linux this is the calling thread's alone. If it fails, the thread only runs sooner.
    ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, ::getpid()) + niceness_);
    work(worker);
  });
}

std::size_t Workers::unoccupied() {
  const std::lock_guard lock(mutex_);
  return idle_.size() + limit_ - workers_.size();
}

void Workers::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
  }
  for (Worker& worker : workers_) {
    worker.wake.notify_one();
    if (worker.thread.joinable()) {
      worker.thread.join();
    }
  }
  jobs_.clear();
}

void Workers::work(Worker& self) {
  std::unique_lock lock(mutex_);
  while (!stopped_) {
    if (jobs_.empty()) {
      self.idle = true;
      idle_.push_back(&self);
      self.wake.wait(lock, [&] { return !self.idle || stopped_; });
      continue;
    }
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    if (a_job_failed_on_this_thread() && !stopped_) {
      std::exchange(self.thread, start(self)).detach();
      return;
    }
  }
}

}  // namespace wam::node
