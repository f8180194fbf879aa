// For tests: the data folder that a cluster would have made of a file of receptions.
#pragma once

#include <functional>
#include <map>

#include "recording/file_ticks.h"
#include "recording/recording.h"
#include "sim/scoring/intervals.h"

namespace wam::assess {

struct Mishaps {
  // There are no ticks then. What was heard meanwhile comes as backlog, from `backlog_from` on.
  sim::Span outage;
  WallTime backlog_from;
  std::function<bool(const Reception&)> is_lost = [](const Reception&) { return false; };
  std::function<void(Reception&)> alter = [](Reception&) {};  // It stays in its tick.
  std::function<void(engine::Publication&)> amend = [](engine::Publication&) {};
  sim::Span overload;  // As an outage, but the ticks go on, and take in one second in ten.
};

class TestRecorder {
 public:
  TestRecorder(recording::Recording& recording, const Network& network, Mishaps mishaps)
      : recording_(recording),
        network_(std::make_shared<const Network>(network)),
        mishaps_(std::move(mishaps)) {}

  // `publish` may change what is stored.
  void record(const std::filesystem::path& receptions,
              const std::function<void(engine::Publication&)>& publish) {
    recording::FileTicks ticks(receptions);
    recording_.save_settings({.network = *network_});
    recording::Pipeline().run([&] { return next_order(ticks); },
                              [&](const recording::TickResult& result) {
                                engine::Publication publication = result.publication;
                                mishaps_.amend(publication);
                                publish(publication);
                                recording_.append_publications({&publication, 1});
                              });
    store();
  }

 private:
  std::optional<recording::TickOrder> next_order(recording::FileTicks& ticks) {
    while (std::optional<recording::FileTick> tick = ticks.next()) {
      std::erase_if(tick->rows, mishaps_.is_lost);
      std::ranges::for_each(tick->rows, mishaps_.alter);
      engine::Traffic traffic = recording::traffic_of(*tick, *network_);
      for (engine::Batch& batch : traffic.batches) {
        batch.first_number = (numbers_[batch.station] += batch.count) - batch.count;
      }
      const WallTime time = tick->tick.time;
      if (mishaps_.outage.holds(time)) {
        put_off(std::move(traffic));
        continue;
      }
      tick->tick.put_off_pct = mishaps_.overload.holds(time) ? 90 : 0;
      if (mishaps_.overload.holds(time) && (time - mishaps_.overload.from) % 10s < 9s) {
        put_off(std::exchange(traffic, {}));
        tick->rows.clear();
      }
      tick->tick.number = last_.tick.number + 1;
      add_cut(tick->tick, traffic);
      return recording::order_of(std::move(*tick), network_);
    }
    return std::nullopt;
  }

  void put_off(engine::Traffic traffic) {
    for (engine::Batch& batch : traffic.batches) {
      batch.backlog = true;
    }
    if (!traffic.batches.empty()) {
      backlog_.push_back(std::move(traffic));
    }
  }

  void add_cut(const engine::Tick& tick, const engine::Traffic& traffic) {
    recording::Cut cut{.tick = tick, .epoch = 1, .engine_version = engine::kEngineVersion};
    recording::GatewayReach& reach = cut.gateways.emplace_back(recording::GatewayReach{1, 1});
    const auto add_block = [&](const engine::Traffic& contents) {
      blocks_.push_back({{1, ++last_block_}, share(recording::encode_traffic(contents))});
      reach.reach = last_block_;
      ++reach.count;
    };
    add_block(traffic);
    if (!backlog_.empty() && tick.time >= mishaps_.backlog_from) {
      add_block(backlog_.back());
      backlog_.pop_back();
    }
    if (tick.number == 1) {
      cut.settings = {.network = *network_};
    } else {
      cut.parent = last_.hash();
    }
    last_ = cuts_.emplace_back(std::move(cut));
    if (cuts_.size() == 256) {
      store();
    }
  }

  void store() {
    recording_.append_cuts(cuts_);
    recording_.pack_blocks(std::exchange(cuts_, {}), std::exchange(blocks_, {}));
  }

  recording::Recording& recording_;
  std::shared_ptr<const Network> network_;
  Mishaps mishaps_;
  recording::Cut last_;
  std::uint64_t last_block_ = 0;
  std::vector<recording::Cut> cuts_;
  std::vector<recording::Block> blocks_;
  std::vector<engine::Traffic> backlog_;
  std::map<StationId, std::uint64_t> numbers_;
};

}  // namespace wam::assess
