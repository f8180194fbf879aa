// For tests: a switchboard on a clock of its own, whose nodes the test plays.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "net/switchboard.h"

namespace wam::net {

class TestSwitchboard final : public Switchboard {
 public:
  static constexpr Duration kStep = 1ms;

  // Nodes n1, n2, ..., all voters.
  static std::vector<recording::Member> members(recording::NodeId count) {
    std::vector<recording::Member> all;
    for (recording::NodeId id = 1; id <= count; ++id) {
      all.push_back({.id = id, .name = "n" + std::to_string(id), .voter = true});
    }
    return all;
  }

  [[nodiscard]] SteadyTime now() const override { return now_; }
  [[nodiscard]] WallTime wall_clock() const override { return {wall_ahead_ns + now_.ns}; }
  void warn(const std::string& message) override { warnings.push_back(message); }

  [[nodiscard]] Duration least_round_trip(Line /*line*/) const override { return 2 * delay; }

  void dial(const recording::Member& node, bool bulk) override {
    const Line line{node.id, bulk};
    ensure(calls_.emplace(line, ++dials).second, "a line is dialled once");
    later(line, 3 * delay, [this, line] {
      if (dead_.contains(line.node)) {
        close(line);
      } else if (!frozen.contains(line.node)) {
        open.insert(line);
        caller->on_open(line);
      }
    });
    later(line, dial_patience, [this, line] {
      if (!open.contains(line)) {
        close(line);
      }
    });
  }

  void hang_up(Line line) override {
    calls_.erase(line);
    open.erase(line);
  }

  void send(Line line, Bytes message) override {
    ensure(open.contains(line), "only an open line is sent on");
    uplink_free_ = std::max(uplink_free_, now_) + byte_takes * static_cast<int>(message.size());
    later(line, uplink_free_ - now_ + delay, [this, line, message = std::move(message)] {
      if (!frozen.contains(line.node)) {
        on_sent(line, message);
      }
    });
  }

  // From a node to the caller.
  void reply(Line line, Bytes message) {
    if (open.contains(line) && !frozen.contains(line.node)) {
      later(line, delay,
            [this, line, message = std::move(message)] { caller->on_message(line, message); });
    }
  }

  void kill(recording::NodeId node) {
    dead_.insert(node);
    for (const bool bulk : {false, true}) {
      later({node, bulk}, delay, [this, node, bulk] { close({node, bulk}); });
    }
  }

  void restart(recording::NodeId node) { dead_.erase(node); }

  // Polls the caller only when it has asked to be, or has heard something.
  void step() {
    now_ = now_ + kStep;
    while (!events_.empty() && events_.begin()->first <= now_) {
      events_.extract(events_.begin()).mapped()();
    }
    if (now_ >= poll_at_) {
      poll();
    }
  }

  void poll() { poll_at_ = caller->poll(); }

  // Which call is on the line: each dial is another.
  [[nodiscard]] int call_on(Line line) const { return calls_.contains(line) ? calls_.at(line) : 0; }

  Caller* caller = nullptr;
  std::function<void(Line, const Bytes&)> on_sent;
  Duration delay = 1ms;   // Each way.
  Duration byte_takes{};  // On the way to the nodes, where all lines share one queue.
  Duration dial_patience = 2s;
  std::set<recording::NodeId> frozen;  // They hear and say nothing, and close nothing.
  std::set<Line> open;
  std::vector<std::string> warnings;
  int dials = 0;
  std::int64_t wall_ahead_ns = 1'800'000'000'000'000'000;

 private:
  void later(Line line, Duration after, std::function<void()> event) {
    events_.emplace(now_ + after, [this, line, call = call_on(line), event = std::move(event)] {
      if (call != 0 && call == call_on(line)) {
        event();
        poll_at_ = now_;
      }
    });
  }

  void close(Line line) {
    hang_up(line);
    caller->on_closed(line, "closed");
  }

  SteadyTime now_{Duration{1h}.count()};
  SteadyTime poll_at_;
  SteadyTime uplink_free_;
  std::map<Line, int> calls_;
  std::set<recording::NodeId> dead_;
  std::multimap<SteadyTime, std::function<void()>> events_;
};

}  // namespace wam::net
