// For tests of a sender.
#pragma once

#include <gtest/gtest.h>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "net/test_switchboard.h"
#include "station/sender.h"

namespace wam::station {

// One station that hears something every 5 ms, and three gateways that answer at 25 ms ticks.
class Gateways : public ::testing::Test {
 protected:
  Gateways() {
    wires.on_sent = [this](net::Line line, const Bytes& message) { take(line, message); };
    start({});
  }

  void start(SenderOptions options, NodeId nodes = 3) {
    for (const net::Line line : std::set(wires.open)) {
      wires.hang_up(line);
    }
    options.gateways = net::TestSwitchboard::members(nodes);
    sender.emplace(wires, options, [this](const station::Run& run, Outcome outcome) {
      EXPECT_TRUE(outcomes.emplace(run.first_number, outcome).second);
      EXPECT_TRUE(outcome != Outcome::kSaved || durable.contains(run.first_number));
      longest = std::max(longest, wires.wall_clock() - last_delivered(run));
      if (run.first_number >= watched_from) {
        longest_watched = std::max(longest_watched, wires.wall_clock() - last_delivered(run));
      }
    });
    wires.caller = &*sender;
    run(200ms, false);
  }

  void run(Duration length, bool hearing = true) {
    for (const SteadyTime end = wires.now() + length; wires.now() < end;) {
      wires.step();
      if (hearing && to_ms(wires.now() - SteadyTime{}) % 5 == 0) {
        hear(wires.wall_clock());
      }
      if (to_ms(wires.now() - SteadyTime{}) % 25 == 0 && !stalled) {
        tick();
      }
    }
  }

  void hear(WallTime delivered) {
    maker.add({.delivered = delivered, .station = 7});
    sender->add(maker.take());
    wires.poll();
    ++heard;
  }

  void load_backlog(int receptions) {
    for (int i = 0; i < receptions; ++i, ++heard) {
      maker.add({.station = 7});
      sender->add_backlog(maker.take());
    }
  }

  void watch_from_now() {
    watched_from = heard;
    longest_watched = {};
  }

  void expect_all_saved() {
    run(12s, false);
    EXPECT_EQ(std::ranges::count(outcomes, Outcome::kSaved,
                                 &std::pair<const std::uint64_t, Outcome>::second),
              heard);
    EXPECT_EQ(sender->outbox().receptions(), 0U);
  }

  [[nodiscard]] double repeats() const {
    return static_cast<double>(sender->receptions_sent()) / heard - 1;
  }

  net::TestSwitchboard wires;
  RunMaker maker{99};
  std::optional<Sender> sender;
  int heard = 0;
  std::map<std::uint64_t, Outcome> outcomes;
  Duration longest{};  // From hearing to receipt.
  std::uint64_t watched_from = 0;
  Duration longest_watched{};

  bool stalled = false;
  Duration saving_takes = 25ms;
  std::map<NodeId, Duration> slower_by;
  std::set<NodeId> cut_off;  // They answer keep-alives, and save nothing.
  std::map<net::Line, cluster::Refusal> refusing;
  std::set<std::uint64_t> durable;
  std::map<net::Line, int> received;
  std::map<NodeId, cluster::HistoryMark> shown;

 private:
  struct Taken {
    net::Line line;
    int call;
    SteadyTime at;
    cluster::ReceptionRange range;
  };

  void take(net::Line line, const Bytes& message) {
    const auto upload = unpack<cluster::Upload>(cluster::kUploadFormat, message).value();
    EXPECT_EQ(upload.backlog, line.bulk);
    EXPECT_LT(upload.sent.ns, kLatestTimeNs);
    cluster::Receipt receipt;
    for (const station::Run& run : upload.runs) {
      if (run.station == cluster::kMarkStation) {  // These know no marks.
        if (&run == &upload.runs.front()) {
          shown[line.node] = {run.stream, run.first_number};
        }
        receipt.refused.push_back({range_of(run), cluster::Refusal::kNotYourStation});
        continue;
      }
      ++received[line];
      const cluster::ReceptionRange range{run.station, run.stream, run.first_number, 1};
      if (refusing.contains(line)) {
        receipt.refused.push_back({range, refusing.at(line)});
      } else {
        taken_.push_back({line, wires.call_on(line), wires.now(), range});
      }
    }
    if (upload.runs.empty() || !receipt.refused.empty()) {
      wires.reply(line, pack(cluster::kReceiptFormat, receipt));
    }
  }

  void tick() {
    std::map<net::Line, cluster::Receipt> receipts;
    std::erase_if(taken_, [&](const Taken& taken) {
      if (taken.call != wires.call_on(taken.line)) {
        return true;
      }
      if (wires.now() - taken.at < saving_takes + slower_by[taken.line.node] ||
          cut_off.contains(taken.line.node) || wires.frozen.contains(taken.line.node)) {
        return false;
      }
      durable.insert(taken.range.first_number);
      auto& saved = receipts[taken.line].saved;
      if (!saved.empty() &&
          saved.back().first_number + saved.back().count == taken.range.first_number) {
        ++saved.back().count;
      } else {
        saved.push_back(taken.range);
      }
      return true;
    });
    for (const auto& [line, receipt] : receipts) {
      wires.reply(line, pack(cluster::kReceiptFormat, receipt));
    }
  }

  std::vector<Taken> taken_;
};

}  // namespace wam::station
