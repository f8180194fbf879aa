// A fit that has begun, and is not yet in force. Its result follows from its input alone, so it may
// be made on any thread or machine. If nobody has made it, the tick that needs it does.
#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "geo/time.h"

namespace wam::engine {

struct Evidence;
struct Findings;

// No fit is due sooner after the tick in which it begins.
constexpr Duration kShortestFitDelay = 200ms;

// Findings are most of the calibrator's state, and last for several checkpoints. So each is encoded
// only once.
struct FitOutcome {
  std::shared_ptr<const Findings> value;
  mutable SharedBytes saved;  // Null until then.

  const Findings* operator->() const { return value.get(); }
  [[nodiscard]] SharedBytes save() const;
  [[nodiscard]] static std::optional<FitOutcome> load(const SharedBytes& saved);
};

// Thread-safe.
class FitJob {
 public:
  FitJob(Digest name, WallTime due, std::shared_ptr<const Findings> last,
         std::shared_ptr<const Evidence> news);

  [[nodiscard]] Digest name() const { return name_; }  // Of all that its region has been given.
  [[nodiscard]] WallTime due() const { return due_; }
  [[nodiscard]] std::size_t stations() const;

  // These two make it if need be. They never wait for another thread, which may have crashed.
  FitOutcome findings();
  [[nodiscard]] SharedBytes save();
  // Takes what save() gave elsewhere. False if it is damaged.
  [[nodiscard]] bool load(const SharedBytes& saved);

 private:
  // Fills in what it lacks, and returns what it then has.
  FitOutcome offer(FitOutcome more);

  Digest name_;
  WallTime due_;
  std::shared_ptr<const Findings> last_;
  std::shared_ptr<const Evidence> news_;
  std::mutex mutex_;
  FitOutcome outcome_;
};
using FitJobs = std::vector<std::shared_ptr<FitJob>>;

}  // namespace wam::engine
