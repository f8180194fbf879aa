#include "net/lookup.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "net/loop.h"

namespace wam::net {
namespace {

namespace ip = boost::asio::ip;

// A node allows a whole attempt to connect 250 ms.
constexpr Duration kPatience = 50ms;

}  // namespace

Addresses addresses_of(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto entries = ip::tcp::resolver(context).resolve(host, "", error);
  std::vector<ip::tcp::endpoint> endpoints(entries.begin(), entries.end());
  std::ranges::stable_partition(endpoints, [](const auto& at) { return at.address().is_v4(); });
  Addresses found{.failure = error.message()};
  for (const ip::tcp::endpoint& endpoint : endpoints) {
    found.numeric.push_back(endpoint.address().to_string());
  }
  return found;
}

struct Lookup::Name {
  void take(Addresses answer) {
    latest = answer;
    if (!answer.numeric.empty() || known.numeric.empty()) {
      known = std::move(answer);
    }
    asked.reset();
    ++answers;
  }

  std::mutex mutex;
  Addresses latest;
  Addresses known;
  std::optional<SteadyTime> asked;  // While a question is under way.
  std::uint64_t answers = 0;
};

std::shared_ptr<Lookup::Name> Lookup::name_of(const std::string& host) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<Name>> names;
  const std::scoped_lock held(mutex);
  return names.try_emplace(host, std::make_shared<Name>()).first->second;
}

Lookup::Lookup(const std::string& host, const NameService& service) : name_(name_of(host)) {
  const std::scoped_lock held(name_->mutex);
  answers_awaited_ = name_->answers + 1;
  boost::system::error_code not_numeric;
  static_cast<void>(ip::make_address(host, not_numeric));
  if (!not_numeric) {
    name_->take({{host}});
  } else if (!name_->asked) {
    name_->asked = steady_now();
    try {
      // Nothing can interrupt it, so nothing waits for it.
      std::thread([name = name_, host, service] {
        Addresses answer = service(host);
        const std::scoped_lock answering(name->mutex);
        name->take(std::move(answer));
      }).detach();
    } catch (const std::system_error& error) {
      name_->take({.failure = error.what()});
    }
  }
}

bool Lookup::is_answered() const {
  const std::scoped_lock held(name_->mutex);
  return name_->answers >= answers_awaited_;
}

std::optional<Addresses> Lookup::result() const {
  const bool answered = is_answered();
  const std::scoped_lock held(name_->mutex);
  const bool is_overdue = name_->asked && steady_now() - *name_->asked > kPatience;
  if (answered || (is_overdue && !name_->known.numeric.empty())) {
    return name_->known;
  }
  return std::nullopt;
}

std::optional<Addresses> Lookup::answer() const {
  const std::scoped_lock held(name_->mutex);
  return name_->answers >= answers_awaited_ ? std::optional(name_->latest) : std::nullopt;
}

}  // namespace wam::net
