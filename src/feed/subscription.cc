#include "feed/subscription.h"

#include <spdlog/spdlog.h>
#include <random>
#include <utility>

#include "base/error.h"

namespace wam::feed {
namespace {

constexpr Duration kStep = 50ms;
constexpr Duration kAskTheTimeEvery = 3s;
constexpr Duration kRefineTheTimeEvery = 20s;
constexpr Duration kExplainAfter = 3s;
constexpr Duration kExplainEvery = 10s;

}  // namespace

std::vector<recording::Member> KnownMembers::get() const {
  const std::scoped_lock held(mutex_);
  return members_;
}

void KnownMembers::set(const std::vector<recording::Member>& members) {
  const std::scoped_lock held(mutex_);
  members_ = members;
}

Subscription::Subscription(net::Loop& loop, const net::ClusterFile& cluster, KnownMembers& known,
                           std::string name, FanOut& outputs)
    : loop_(loop), cluster_(cluster), known_(known), name_(std::move(name)), outputs_(outputs) {}

void Subscription::start(std::optional<std::uint64_t> from_seq) { connect({.from_seq = from_seq}); }

bool Subscription::resume(const Bookmark& bookmark) {
  if (!is_in_a_picture(bookmark)) {
    connect({.bookmark = bookmark});
    return true;
  }
  start(std::nullopt);
  in_picture_ = bookmark;
  outputs_.set_gap_from(bookmark);
  return false;
}

std::optional<Bookmark> Subscription::bookmark() const {
  return in_picture_ && !origin() ? in_picture_ : merger_->bookmark();
}

void Subscription::rewind(const Bookmark& present, engine::TickNumber tick) {
  connect({.bookmark = Bookmark{present.next_seq, tick - 1, present.lineage}, .rewinds = true});
}

void Subscription::connect(MergerOptions options) {
  in_picture_.reset();
  outputs_.set_gap_from(std::nullopt);
  outputs_.set_told_until(options.bookmark ? told_until(*options.bookmark) : std::nullopt);
  options.members = members_ = known_.get();
  options.waits = outputs_.wants() == FanOut::Wants::kEverything;
  options.seed = std::random_device{}();
  try {
    credentials_ = cluster_.credentials(net::Role::kConsumer);
  } catch (const Error& error) {
    if (!credentials_) {
      throw;
    }
    spdlog::warn("{}: goes on with the keys that it has: {}", name_, error.what());
  }
  switchboard_.emplace(loop_, *credentials_,
                       net::DiallerOptions{.revoked = cluster_.settings.revoked});
  switchboard_->serve(merger_.emplace(*switchboard_, options, outputs_));
}

void Subscription::step() {
  loop_.run_for(kStep);
  if (merger_->members() != members_) {
    members_ = merger_->members();
    known_.set(members_);
  }
  outputs_.watch_for_silence(net::wall_now());
  const Duration since_asked = net::steady_now() - asked_the_time_;
  if ((outputs_.doubts_the_time() && since_asked > kAskTheTimeEvery) ||
      (outputs_.is_vague() && since_asked > kRefineTheTimeEvery &&
       (merger_->has_a_spare() || outputs_.is_on_standby()))) {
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

MakeSupply subscriber_to(const net::ClusterFile& cluster, KnownMembers& known) {
  return [&](net::Loop& loop, std::string name, FanOut& outputs) {
    return std::make_unique<Subscription>(loop, cluster, known, std::move(name), outputs);
  };
}

}  // namespace wam::feed
