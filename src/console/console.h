// A node's web console, metrics and health checks, on a thread of their own. The node's thread only
// puts pointers in a queue: it takes no lock, wakes no thread, and never waits for a browser.
#pragma once

#include <memory>
#include <string>

#include "cluster/publish/published.h"
#include "console/options.h"
#include "protocol/operator_protocol.h"

namespace wam::console {

class Console {
 public:
  static constexpr Duration kBetweenStatuses = 500ms;

  // `listen` is where the node listens, if not on its host. Throws Error if `options` are unusable.
  Console(const recording::Member& self, const std::string& listen, const Options& options);
  ~Console();
  Console(const Console&) = delete;
  Console& operator=(const Console&) = delete;

  // Call these from one thread. What comes while the console is far behind is dropped.
  void on_published(cluster::SharedPublished published);
  void on_status(cluster::NodeStatus status);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wam::console
