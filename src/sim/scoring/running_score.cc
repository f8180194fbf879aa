#include "sim/scoring/running_score.h"

#include <fmt/core.h>

#include "sim/scoring/figures.h"

namespace wam::sim {
namespace {

constexpr Duration kWindow = 10s;
constexpr Duration kHistory = 12s;  // Before the window: a squawk's grace, and gaps in a track.

}  // namespace

RunningScore::RunningScore(const World& world, WallTime start)
    : start_(start), network_(world.network()), airspace_(network_.airports, {}), feed_(network_) {}

void RunningScore::add(const std::vector<Reply>& replies) {
  const std::scoped_lock lock(mutex_);
  for (const Reply& reply : replies) {
    Sample sample{.time = after(start_, reply.sent_s),
                  .pressure_alt_ft = reply.pressure_alt_ft,
                  .squawk = reply.squawk,
                  .heard_by = static_cast<std::uint16_t>(reply.heard_by)};
    sample.set_false_alt_ft(reply.false_alt_ft);
    sample.set_position(reply.place.geodetic);
    new_rows_.push_back({reply.aircraft, reply.address, sample});
  }
}

void RunningScore::add(std::string report_line) {
  const std::scoped_lock lock(mutex_);
  new_lines_.push_back(std::move(report_line));
}

void RunningScore::take_in() {
  std::unique_lock lock(mutex_);
  const std::vector<Row> rows = std::exchange(new_rows_, {});
  const std::vector<std::string> lines = std::exchange(new_lines_, {});
  lock.unlock();
  for (const Row& row : rows) {
    truth_.add(std::to_string(row.aircraft), row.address, row.sample);
  }
  for (const std::string& line : lines) {
    feed_.add(line);
  }
}

std::string RunningScore::update(WallTime now) {
  take_in();
  const Span window{now - kDeadline - kWindow, now - kDeadline};
  truth_.forget_before(window.from - kHistory);
  feed_.forget_before(window.from - kHistory + 2s);
  const Score result = score(truth_, feed_, airspace_, {window});
  const Tally& all = result.classes[kOverall];
  const std::string time = fmt::format("{:4.0f} s", std::max(0.0, to_seconds(now - start_)));
  if (all.five_stations.total().whole == 0) {
    return fmt::format("{}  warming up: {} targets so far", time, feed_.targets().size());
  }
  worst_5_s_ = std::min(worst_5_s_, *all.five_stations.worst_5_s());
  oldest_ms_ = std::max(oldest_ms_, all.age_ms.quantile(1).value_or(0));
  breaches_.by_promise.insert(result.breaches.by_promise.begin(), result.breaches.by_promise.end());
  return fmt::format(
      "{}  delivered {:6.2f}%  age p50 {:3.0f} max {:4.0f} ms  error p95 {:4.1f} m  false {} of {}",
      time, 100 * *all.five_stations.total().value(), all.age_ms.quantile(0.5).value_or(0),
      all.age_ms.quantile(1).value_or(0), all.horizontal_m.quantile(0.95).value_or(0),
      all.false_reports.part, all.false_reports.whole);
}

std::string RunningScore::summary() const {
  if (oldest_ms_ == 0 && breaches_.by_promise.empty()) {
    return "The run was too short to score.\n";
  }
  return fmt::format("The worst 5 s delivered {:.2f}%, and the oldest report took {:.0f} ms.\n{}",
                     100 * worst_5_s_, oldest_ms_, verdict_lines(breaches_));
}

}  // namespace wam::sim
