// jemalloc's settings, which it reads as the program starts. MALLOC_CONF overrides them.
//
// It keeps what is freed, of any size, for longer than the 8 s between checkpoints. Each checkpoint
// would otherwise get its tens of megabytes anew from the system, which on a virtual machine holds
// a tick up by 100 ms. Jobs go to any thread, and each arena would keep its own peak, so there are
// few. journal/allocator.md has the measurements.
//
// Huge pages (`thp:always,dirty_decay_ms:90000`) save a large node 7% of its CPU, for 8% more
// memory. They are off because a fault on one may wait for the kernel to compact memory, and they
// swell an agent. Turn them on for a node that is short of CPU and has its machine to itself. The
// same entry has the figures.
extern "C" {
const char* malloc_conf = "oversize_threshold:0,dirty_decay_ms:15000,narenas:2";
}
