// A fit that has begun, and is not yet in force. Its result follows from its input alone, so it may
// be made on any thread or machine. If nobody has made it, the tick that needs it does.
#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "base/bytes.h"
#include "geo/time.h"

namespace wam::engine {

struct Evidence;
struct Findings;

// No fit is due sooner after the tick in which it begins.
constexpr Duration kShortestFitDelay = 200ms;

// Thread-safe.
class FitJob {
 public:
  FitJob(Digest name, WallTime due, std::shared_ptr<const Findings> last,
         std::shared_ptr<const Evidence> news);

  [[nodiscard]] Digest name() const { return name_; }  // Of all that its region has been given.
  [[nodiscard]] WallTime due() const { return due_; }
  [[nodiscard]] std::size_t stations() const;

  // These two make it if need be. They never wait for another thread, which may have crashed.
  std::shared_ptr<const Findings> findings();
  [[nodiscard]] Bytes save();
  // Takes what save() gave elsewhere. False if it is damaged.
  [[nodiscard]] bool load(ByteView saved);

 private:
  // Returns the result that it then has, if any.
  std::shared_ptr<const Findings> offer(std::shared_ptr<const Findings> result);

  Digest name_;
  WallTime due_;
  std::shared_ptr<const Findings> last_;
  std::shared_ptr<const Evidence> news_;
  std::mutex mutex_;
  std::shared_ptr<const Findings> result_;
};
using FitJobs = std::vector<std::shared_ptr<FitJob>>;

}  // namespace wam::engine
