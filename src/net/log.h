// Standard error, for every command. A thread of its own writes it, so a slow disk, a full pipe or
// a stopped terminal holds nothing else up. All of it is thread-safe.
#pragma once

#include <spdlog/sinks/base_sink.h>
#include <mutex>
#include <string>

namespace wam::net {

// Never waits. If too much is unwritten, the oldest is dropped.
void write_to_log(std::string lines);

// Until all is written, or for a second. The program does so when it exits.
void wait_for_log();
// Makes it do so at a crash or an abort too. Call it once, before any other handler is installed.
void wait_for_log_at_fatal_signals();

class LogSink : public spdlog::sinks::base_sink<std::mutex> {
 protected:
  void sink_it_(const spdlog::details::log_msg& event) override;
  void flush_() override {}
};

}  // namespace wam::net
