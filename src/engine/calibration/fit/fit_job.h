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

// The first thread to offer a value wins. None waits for another's work, since that may have
// crashed.
template <class T>
class SetOnce {
 public:
  template <class Make>
  T get(Make make) {
    const std::optional<T> known = offer(std::nullopt);
    return known ? *known : offer(make()).value();
  }

 private:
  std::optional<T> offer(std::optional<T> value) {
    const std::lock_guard lock(mutex_);
    return value_ ? value_ : value_ = std::move(value);
  }

  std::mutex mutex_;
  std::optional<T> value_;
};

// Findings are most of the calibrator's state, and last for several checkpoints. So each is encoded
// only once.
class FitOutcome {
 public:
  explicit FitOutcome(Findings findings);

  const Findings* operator->() const { return value_.get(); }
  [[nodiscard]] const std::shared_ptr<const Findings>& value() const { return value_; }
  [[nodiscard]] SharedBytes save() const;  // Thread-safe.
  [[nodiscard]] static std::optional<FitOutcome> load(const SharedBytes& saved);

 private:
  std::shared_ptr<const Findings> value_;
  std::shared_ptr<SetOnce<SharedBytes>> saved_ = std::make_shared<SetOnce<SharedBytes>>();
};

// Thread-safe.
class FitJob {
 public:
  FitJob(Digest name, WallTime due, std::shared_ptr<const Findings> last,
         std::shared_ptr<const Evidence> news);

  [[nodiscard]] Digest name() const { return name_; }  // Of all that its region has been given.
  [[nodiscard]] WallTime due() const { return due_; }
  [[nodiscard]] std::size_t stations() const;

  // These two make it if need be.
  FitOutcome findings();
  [[nodiscard]] SharedBytes save() { return findings().save(); }
  // Takes what save() gave elsewhere. False if it is damaged.
  [[nodiscard]] bool load(const SharedBytes& saved);

 private:
  Digest name_;
  WallTime due_;
  std::shared_ptr<const Findings> last_;
  std::shared_ptr<const Evidence> news_;
  SetOnce<FitOutcome> outcome_;
};
using FitJobs = std::vector<std::shared_ptr<FitJob>>;

}  // namespace wam::engine
