// Faults of reading, and of storing reports, on one disk or on all.
#include <array>

#include "faults.h"

namespace wam::simulation {
namespace {

void on_every_machine(const Strike& s, std::string_view fault, Duration length) {
  for (const auto& [id, machine] : s.world.machines) {
    s.also(fault, *machine, length);
  }
}

void fail_reads(const Strike& s) {
  s.victim.disk.fail_reads("");
  s.mend([s] { s.victim.disk.fail_reads("", 0); });
}

void fail_report_writes(const Strike& s) {
  ++s.victim.report_writes_fail;
  s.mend([s] { --s.victim.report_writes_fail; });
}

// For longer than it takes to save a checkpoint, which the restart would then go on from.
void fail_all_report_writes_and_crash(const Strike& s) {
  const Duration length = s.length + 5s;
  on_every_machine(s, "failed-report-writes", length);
  s.after(length, [s] { on_every_machine(s, "kill", 100ms); });
}

void fill_all_disks(const Strike& s) { on_every_machine(s, "full-disk", s.length); }

// The blocks since the checkpoint are then sought for longer than it takes to give them up.
void stall_reads_after_a_crash(const Strike& s) {
  constexpr Duration kStall = 12s;
  on_every_machine(s, "kill", s.length);
  for (const auto& [id, machine] : s.world.machines) {
    s.after(s.length + 50ms, [&slow = machine->extra_read_time, kStall] { slow += kStall; });
    s.after(s.length + kStall, [&slow = machine->extra_read_time, kStall] { slow -= kStall; });
  }
  s.after(s.length + 2 * kStall, [] {});
}

constexpr std::array kDiskFaults = std::to_array<Fault>({
    {"failed-reads", fail_reads, Reach::kOneMachine, 3},
    {"failed-report-writes", fail_report_writes},
    {"all-report-writes-fail", fail_all_report_writes_and_crash, Reach::kWider},
    {"all-disks-full", fill_all_disks, Reach::kWider},
    {"stalled-reads-after-a-crash", stall_reads_after_a_crash, Reach::kWider},
});

}  // namespace

std::span<const Fault> disk_faults() { return kDiskFaults; }

}  // namespace wam::simulation
