// A read that fails says nothing of the bytes: they are neither sound nor damaged, but unknown.
#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <type_traits>

#include "base/error.h"

namespace wam::recording {

// Hears of a read that failed. If it returns, the search goes on without those bytes, since another
// copy may do, and whoever gave it must not take what is not found for absent. If it is empty, the
// Error is thrown.
using OnReadError = std::function<void(const Error&)>;

inline void pass_on(const Error& error, const OnReadError& on_error) {
  if (!on_error) {
    throw Error(error);
  }
  on_error(error);
}

// Empty if `read` fails.
template <class Read>
[[nodiscard]] std::optional<std::invoke_result_t<Read>> try_read(const OnReadError& on_error,
                                                                 Read read) {
  try {
    return read();
  } catch (const Error& error) {
    pass_on(error, on_error);
    return std::nullopt;
  }
}

// The reads that have failed, on any thread.
class ReadErrors {
 public:
  OnReadError listener() {
    return [this](const Error& error) {
      const std::scoped_lock held(mutex_);
      ++count_;
      last_ = error.what();
    };
  }

  // What `read` gives, if that `is_whole` or no read failed meanwhile. Another thread's failure may
  // count, which errs on the safe side.
  template <class Read, class IsWhole>
  auto check(Read read, IsWhole is_whole, std::string* failure = nullptr) {
    std::unique_lock held(mutex_);
    const std::uint64_t before = count_;
    held.unlock();
    auto result = read();
    held.lock();
    if (count_ != before && !is_whole(result)) {
      if (failure == nullptr) {
        throw Error("{}", last_);
      }
      *failure = last_;
    }
    return result;
  }

 private:
  std::mutex mutex_;
  std::uint64_t count_ = 0;
  std::string last_;
};

}  // namespace wam::recording
