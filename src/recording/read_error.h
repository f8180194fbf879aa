// A read that fails says nothing of the bytes: they are neither sound nor damaged, but unknown.
#pragma once

#include <functional>
#include <optional>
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

}  // namespace wam::recording
