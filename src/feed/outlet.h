// The outputs of `wam feed`. Each outlet has its own thread and its own supply, so none waits for
// another or ends with it. One that falls behind a cluster is served from its disks.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "feed/live_feed.h"
#include "feed/supply.h"

namespace wam::feed {

class Outlet {
 public:
  // Shared with the thread that watches over the outlets.
  struct Signals {
    std::atomic<bool> stop = false;
    std::atomic<int> idle_rounds = 0;  // The outlet sets it back at each step.
    std::atomic<bool> works = false;   // One that can resume sets it once it has got further.
  };

  virtual ~Outlet() = default;

  [[nodiscard]] virtual std::string name() const = 0;
  // Whether run() may be called again after it has failed, and then leaves no gap.
  [[nodiscard]] virtual bool can_resume() const { return false; }
  // Until told to stop. Throws Error.
  virtual void run(Signals& signals) = 0;
};

// What they share must outlive them. Only one should log the verdict.
struct OutletOptions {
  const MakeSupply& supply;
  const LiveFeedOptions& feed;
  bool logs_verdict = false;
};

// Parts of an outlet.
[[nodiscard]] FanOut fan_out_for(const OutletOptions& options, FanOut::Wants wants);
[[nodiscard]] std::unique_ptr<Consumer> live_writer(const OutletOptions& options,
                                                    OutputFormat format, Sink sink);
[[nodiscard]] std::unique_ptr<Consumer> gap_watcher(std::function<void(const Gap&)> on_gap);
[[nodiscard]] std::string gap_text(const Gap& gap);  // For the log.

// Call it at each step of an outlet.
[[nodiscard]] bool goes_on(Outlet::Signals& signals);
// Runs a supply that has started, until told to stop. It goes on from the present after a break,
// and from far behind.
void follow_the_present(Supply& supply, FanOut& outputs, const std::string& name,
                        Outlet::Signals& signals);

// UDP and SBS. They get only what is current, and go on across a break in history. Throws Error.
[[nodiscard]] std::unique_ptr<Outlet> make_displays(const OutletOptions& options);
// These get every report, or name the gap, or fail.
[[nodiscard]] std::unique_ptr<Outlet> make_file(const OutletOptions& options,
                                                const std::filesystem::path& path,
                                                OutputFormat format);
[[nodiscard]] std::unique_ptr<Outlet> make_standard_output(const OutletOptions& options);

}  // namespace wam::feed
