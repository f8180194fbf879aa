// Joins oneTBB's workers as the program exits. Left to itself, oneTBB tells each to end and then
// detaches it, and glibc's pthread_detach may read the stack of one that has ended meanwhile.
#include <tbb/global_control.h>
#include <new>

namespace wam::parallel {
namespace {

struct JoinWorkers {
  JoinWorkers() = default;
  JoinWorkers(const JoinWorkers&) = delete;
  JoinWorkers& operator=(const JoinWorkers&) = delete;
  ~JoinWorkers() {
    tbb::task_scheduler_handle scheduler{tbb::attach{}};
    tbb::finalize(scheduler, std::nothrow);
  }
} const kAtExit;

}  // namespace
}  // namespace wam::parallel
