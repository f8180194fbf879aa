// Finds a host's addresses, so that a name server in trouble stops no connection that has been made
// before. Each name is looked up on a thread of its own, and its last addresses serve if the answer
// is slow or a failure. A stale one may be another host's by now, so it is only for peers that show
// a certificate.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "geo/time.h"

namespace wam::net {

struct Addresses {
  std::vector<std::string> numeric;  // IPv4 first.
  std::string failure;               // Why there are none.
};

// Blocks for as long as the machine's name service takes.
[[nodiscard]] Addresses addresses_of(const std::string& host);

// Never blocks. All of a process's lookups of one name share one question to the service.
class Lookup {
 public:
  using NameService = std::function<Addresses(const std::string&)>;

  static constexpr Duration kPollEvery = 2ms;

  explicit Lookup(const std::string& host, const NameService& service = addresses_of);

  [[nodiscard]] bool is_answered() const;
  // Empty while it is worth waiting. A numeric host has its result at once.
  [[nodiscard]] std::optional<Addresses> result() const;
  // Empty until the service has answered, and never stale.
  [[nodiscard]] std::optional<Addresses> answer() const;

 private:
  struct Name;
  [[nodiscard]] static std::shared_ptr<Name> name_of(const std::string& host);

  std::shared_ptr<Name> name_;
  std::uint64_t answers_awaited_ = 0;
};

}  // namespace wam::net
