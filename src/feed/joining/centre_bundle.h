// How a feed reaches one centre. A reload can put another centre in its place. Thread-safe.
#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "feed/subscription.h"

namespace wam::feed::joining {

class CentreBundle {
 public:
  struct Contents {
    explicit Contents(net::ClusterFile cluster) : file(std::move(cluster)), key(key_of(file)) {}

    const net::ClusterFile file;
    const std::string key;
    KnownMembers members{file.settings.members};
  };

  explicit CentreBundle(const net::ClusterFile& file)
      : contents_(std::make_shared<Contents>(file)) {}

  [[nodiscard]] std::shared_ptr<Contents> get() const {
    const std::scoped_lock held(mutex_);
    return contents_;
  }

  // Whether it differs. Throws Error if its keys cannot be used.
  [[nodiscard]] bool set(const net::ClusterFile& file) {
    static_cast<void>(file.credentials(net::Role::kConsumer));
    auto fresh = std::make_shared<Contents>(file);
    const std::scoped_lock held(mutex_);
    if (fresh->key == contents_->key) {
      return false;
    }
    contents_ = std::move(fresh);
    return true;
  }

 private:
  // Empty if the keys cannot be used. Each try to connect reads them again, and says why not.
  static std::string key_of(const net::ClusterFile& file) try {
    return fmt::format("{} {}", serial::lasting_digest(file.settings),
                       file.credentials(net::Role::kConsumer).holder().serial);
  } catch (const Error&) {
    return {};
  }

  mutable std::mutex mutex_;
  std::shared_ptr<Contents> contents_;
};

}  // namespace wam::feed::joining
