#include "feed/subscription.h"

#include <spdlog/spdlog.h>
#include <random>
#include <utility>

namespace wam::feed {
namespace {

constexpr Duration kStep = 50ms;
constexpr Duration kAskTheTimeEvery = 3s;
constexpr Duration kExplainAfter = 3s;
constexpr Duration kExplainEvery = 10s;

}  // namespace

Subscription::Subscription(net::Loop& loop, const net::ClusterFile& cluster, std::string name,
                           FanOut& outputs)
    : loop_(loop), cluster_(cluster), name_(std::move(name)), outputs_(outputs) {}

void Subscription::start(std::optional<std::uint64_t> from_seq) { connect({.from_seq = from_seq}); }

void Subscription::resume(const Bookmark& bookmark) { connect({.bookmark = bookmark}); }

void Subscription::connect(MergerOptions options) {
  options.members = merger_ ? merger_->members() : cluster_.settings.members;
  options.seed = std::random_device{}();
  switchboard_.emplace(loop_, cluster_.credentials(net::Role::kConsumer),
                       net::DiallerOptions{.revoked = cluster_.settings.revoked});
  switchboard_->serve(merger_.emplace(*switchboard_, options, outputs_));
}

void Subscription::step() {
  loop_.run_for(kStep);
  outputs_.watch_for_silence(net::wall_now());
  if (outputs_.doubts_the_time() && net::steady_now() - asked_the_time_ > kAskTheTimeEvery) {
    asked_the_time_ = net::steady_now();
    merger_->ask_the_time();
    switchboard_->poll();
  }
  explain_silence();
}

void Subscription::explain_silence() {
  const SteadyTime now = net::steady_now();
  const Duration silence = outputs_.silent_for();
  if (silence < kExplainAfter) {
    if (std::exchange(explained_, std::nullopt)) {
      spdlog::info("{}: the feed goes on", name_);
    }
  } else if (!explained_ || now - *explained_ >= kExplainEvery) {
    explained_ = now;
    spdlog::warn("{}: no reports for {} s: {}", name_, silence / 1s, merger_->why_silent());
  }
}

void Subscription::finish() {
  outputs_.finish();
  if (merger_->disagreements() > 0) {
    spdlog::warn("{}: the publishers disagreed on {} ticks", name_, merger_->disagreements());
  }
}

}  // namespace wam::feed
