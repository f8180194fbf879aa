// The switches by which the fault suite spoils one node's disk, clock and engine. They live in the
// file that WAM_SABOTAGE names, which machine.py writes while the node runs.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <atomic>
#include <cstdint>
#include <cstdlib>

namespace wam::faults {

struct Switches {
  std::atomic<std::int64_t> sync_delay_ms;
  std::atomic<std::int64_t> syncs_to_fail;
  std::atomic<std::int64_t> disk_full;
  std::atomic<std::int64_t> clock_error_s;
  std::atomic<std::int64_t> crash_tick;
  std::atomic<std::int64_t> wrong_from_tick;
  std::atomic<std::int64_t> hang_tick;
};

inline Switches& switches() {
  static Switches* const mapped = [] {
    const char* path = std::getenv("WAM_SABOTAGE");
    const int file = path != nullptr ? open(path, O_RDWR | O_CLOEXEC) : -1;
    void* memory = mmap(nullptr, sizeof(Switches), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory == MAP_FAILED) {
      std::abort();
    }
    close(file);
    return static_cast<Switches*>(memory);
  }();
  return *mapped;
}

}  // namespace wam::faults
