// Threads that take jobs from one queue, in order. They start when first needed and sleep when
// idle.
#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace wam::node {

// The processors that this process may use, within its affinity mask and its cgroup's quota.
[[nodiscard]] std::size_t usable_processors();
// Those that this thread may run on now. A container or an operator can change that at any time.
[[nodiscard]] std::size_t allowed_processors();

class Workers {
 public:
  // The threads run `niceness` steps below the process's priority.
  Workers(std::string name, std::size_t limit, int niceness = 0)
      : name_(std::move(name)), limit_(limit), niceness_(niceness) {}
  ~Workers() { stop(); }
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;

  // `job` must not throw. A thread on which a guarded job has failed is replaced. Throws only if
  // there is no thread and none can be started.
  void submit(std::function<void()> job);

  // Waits for the running jobs. The others, and any submitted later, never run.
  void stop();

  [[nodiscard]] std::size_t unoccupied();  // How many jobs would start at once.

 private:
  struct Worker {
    std::condition_variable wake;
    bool idle = false;
    std::thread thread;
  };

  [[nodiscard]] std::thread start(Worker& worker);
  void work(Worker& self);

  std::string name_;
  std::size_t limit_;
  int niceness_;
  std::mutex mutex_;
  std::deque<std::function<void()>> jobs_;
  std::list<Worker> workers_;
  std::vector<Worker*> idle_;  // The last to rest is woken first, because its cache is warm.
  bool stopped_ = false;
};

}  // namespace wam::node
