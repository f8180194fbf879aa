// For tests: agents that follow one another on one spool, and what two centres get from them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "station/spool.h"
#include "station/test_disks.h"

namespace wam::station {

class TestAgents {
 public:
  static constexpr ClusterId kA = 0xA;
  static constexpr ClusterId kB = 0xB;
  static constexpr std::uint64_t kRunLength = 50;  // One is heard in each round of 100 ms.

  struct Centre {
    bool is_up = false;
    Outlet outlet = 0;             // 0 while it is not given.
    std::vector<Run> held;         // By its sender.
    std::set<std::int64_t> saved;  // Runs, by the round in which they were heard.
    std::uint64_t counted = 0;     // Receptions, as lost, by the agents that have stopped.
  };

  TestAgents() {
    disks.mount(0);
    disks.on_written = [this](ByteView bytes) {
      for (const Run& run : read_segment(bytes).runs) {
        unwritten_.erase(round_of(run));
      }
    };
  }

  void start(const std::set<ClusterId>& given = {kA, kB}) {
    maker_ = RunMaker(++starts_);
    spool_.emplace(disks, disks.spool(), most_bytes, disks.tables());
    reload(given);
  }

  // Each gets a new sender.
  void reload(const std::set<ClusterId>& given) {
    Outlets outlets;
    for (auto& [id, centre] : centres) {
      centre.held.clear();
      centre.outlet = given.contains(id) ? ++last_outlet_ : 0;
      if (centre.outlet != 0) {
        outlets[centre.outlet] = id;
      }
    }
    spool_->set_outlets(outlets);
  }

  void run(Duration length) {
    for (const SteadyTime end = now_ + length; now_ < end;) {
      serve(hear());
    }
  }

  void stop() {
    spool_->append({}, now_);
    spool_->close();
    sync();
    const LossesByCentre losses = spool_->losses();
    for (auto& [id, centre] : centres) {
      const auto own = losses.find(losses.contains(id) ? id : kUnknownCentre);
      centre.counted += own != losses.end() ? own->second.lost + own->second.overflowed : 0;
    }
    end_agent();
  }

  // After so many more changes to the disks. Returns the runs that had reached none.
  std::set<std::int64_t> kill(int changes = 0) {
    disks.changes_until_killed = changes;
    try {
      run(10s);
    } catch (const TestDisks::Killed&) {
      return end_agent();
    }
    disks.changes_until_killed.reset();
    return end_agent();
  }

  // Both centres come up, and nothing more is heard.
  void drain() {
    for (int idle = 0; idle < 25; ++idle) {
      for (auto& [id, centre] : centres) {
        centre.is_up = true;
        idle = centre.outlet != 0 && spool_->has_more_for(centre.outlet) ? 0 : idle;
      }
      serve({});
      spool_->close_segment();
    }
  }

  [[nodiscard]] std::set<std::int64_t> missing(ClusterId centre) const {
    std::set<std::int64_t> runs;
    for (std::int64_t round = 0; round < heard; ++round) {
      if (!centres.at(centre).saved.contains(round)) {
        runs.insert(round);
      }
    }
    return runs;
  }

  TestDisks disks;
  std::uint64_t most_bytes = 1 << 30;
  std::map<ClusterId, Centre> centres{{kA, {}}, {kB, {}}};
  std::int64_t heard = 0;  // Runs.

 private:
  static constexpr std::size_t kMostHeld = 20;

  static std::int64_t round_of(const Run& run) { return receptions_of(run).front().arrival.ns; }

  std::vector<Run> hear() {
    for (std::uint64_t i = 0; i < kRunLength; ++i) {
      maker_.add({.arrival = {heard}, .station = 7, .frame = {14}});
    }
    unwritten_.insert(heard++);
    return maker_.take();
  }

  void serve(const std::vector<Run>& fresh) {
    now_ = now_ + 100ms;
    spool_->append(fresh, now_);
    for (auto& [id, centre] : centres) {
      if (centre.outlet != 0) {
        centre.held.insert(centre.held.end(), fresh.begin(), fresh.end());
        settle(centre);
      }
    }
    spool_->tend();
    for (auto& [id, centre] : centres) {
      if (centre.outlet != 0 && centre.is_up) {
        centre.held = spool_->load(centre.outlet);
      }
    }
    if (Duration(now_.ns) % 1s == 0s) {
      sync();
    }
  }

  void settle(Centre& centre) {
    const std::size_t kept = centre.is_up ? 0 : std::min(kMostHeld, centre.held.size());
    const auto end = centre.held.end() - static_cast<std::ptrdiff_t>(kept);
    for (auto run = centre.held.begin(); run != end; ++run) {
      if (centre.is_up) {
        centre.saved.insert(round_of(*run));
      }
      spool_->settle(centre.outlet, range_of(*run),
                     centre.is_up ? Outcome::kSaved : Outcome::kReleased);
    }
    centre.held.erase(centre.held.begin(), end);
  }

  void sync() {
    try {
      spool_->take_unsynced().sync(disks);
    } catch (const Error&) {
      return;  // An agent logs it, and goes on.
    }
  }

  std::set<std::int64_t> end_agent() {
    spool_.reset();
    return std::exchange(unwritten_, {});
  }

  std::optional<Spool> spool_;
  std::uint64_t starts_ = 0;
  RunMaker maker_{0};
  Outlet last_outlet_ = 0;
  SteadyTime now_{1'000'000'000'000};
  std::set<std::int64_t> unwritten_;
};

}  // namespace wam::station
