#include "assess/reception_stream.h"

#include <tbb/parallel_for_each.h>
#include <algorithm>
#include <deque>
#include <mutex>
#include <random>

#include "assess/wall_clocks.h"
#include "base/error.h"
#include "recording/history/delivery_sorter.h"
#include "recording/history/stretch.h"
#include "recording/sorted_block.h"

namespace wam::assess {
namespace {

using recording::FoundBlock;
using recording::History;

constexpr std::size_t kBatchReceptions = 2'000'000;
constexpr int kBatchTicks = 2400;
// After the period, backlog is sought until so many ticks, a minute's, have brought none of it.
constexpr int kPatienceTicks = 2400;
// What is not backlog reaches a cut within so many ticks of being heard, however long those take.
constexpr std::size_t kTicksOnTheWay = 160;
constexpr Duration kLongestUsableLink = 2s;

using Visit = std::function<void(std::span<Reception>)>;
using Reader = void (*)(ByteView block, const Visit& visit);

void require_sound(bool sound) {
  if (!sound) {
    throw Error("a block is malformed, though its checksum holds; `wam replay` names it");
  }
}

void each_backlog(ByteView block, const Visit& visit) {
  if (!recording::BlockDealer(block).has_backlog()) {
    return;
  }
  std::optional<engine::Traffic> traffic = recording::decode_traffic(block);
  require_sound(traffic.has_value());
  std::span<Reception> rest = traffic->receptions;
  for (const engine::Batch& batch : traffic->batches) {
    if (batch.backlog && batch.count > 0) {
      visit(rest.first(batch.count));
    }
    rest = rest.subspan(batch.count);
  }
}

// Valid until this thread's next call.
engine::CommonInput& common_of(const recording::BlockDealer& dealer) {
  thread_local engine::CommonInput input;
  input.batches.clear();
  input.receptions.clear();
  require_sound(dealer.deal_common(input));
  return input;
}

void each_fresh(ByteView block, const Visit& visit) {
  const recording::BlockDealer dealer(block);
  std::vector<Reception>& receptions = common_of(dealer).receptions;
  std::erase_if(receptions, std::not_fn(&Reception::from_beacon));  // Lanes have the rest too.
  for (engine::LaneId lane = 0; lane < engine::kLaneCount; ++lane) {
    require_sound(dealer.deal_lane(lane, receptions));
  }
  visit(receptions);
}

recording::TickRange ticks_from(History& history, WallTime from) {
  const engine::TickNumber first = history.last_tick_before(from) + 1;
  return {first, recording::stretch_at(history, first).last};
}

// The blocks of rising ticks, a batch at a time. Each pack is unpacked on a thread of its own.
class Blocks {
 public:
  Blocks(History& history, Span period)
      : history_(history), cuts_(history, ticks_from(history, period.from)) {}

  // False if no tick was left. `wants` may end the batch after any tick.
  bool read(const std::function<bool(const recording::Cut&)>& wants, Reader reader,
            const Visit& visit) {
    std::vector<std::vector<OfTick>> strands;
    std::size_t receptions = 0;
    for (int ticks = 0; ticks < kBatchTicks && receptions < kBatchReceptions; ++ticks) {
      const std::optional<recording::Cut> cut = cuts_.next();
      if (!cut) {
        break;
      }
      recording::FoundBlocks found = history_.find_blocks(*cut);
      if (found.begin_afresh || strands.empty()) {
        strands.emplace_back();
      }
      for (FoundBlock& block : found.blocks) {
        receptions += block.about_how_many();
        strands.back().push_back({cut->tick, std::move(block)});
      }
      if (!wants(*cut)) {
        break;
      }
    }
    std::mutex mutex;
    tbb::parallel_for_each(strands, [&](std::vector<OfTick>& strand) {
      for (OfTick& one : strand) {
        one.unpacked = one.block.take();
        const engine::CommonInput& common = common_of(recording::BlockDealer(one.bytes()));
        const std::scoped_lock held(mutex);
        clocks_.note(one.tick, common.batches);
      }
    });
    clocks_.settle();
    tbb::parallel_for_each(strands, [&](const std::vector<OfTick>& strand) {
      for (const OfTick& one : strand) {
        reader(one.bytes(), [&](std::span<Reception> some) {
          clocks_.correct(one.tick.number, some);
          visit(some);
        });
      }
    });
    return !strands.empty();
  }

 private:
  struct OfTick {
    engine::Tick tick;
    FoundBlock block;
    SharedBytes unpacked;

    [[nodiscard]] ByteView bytes() const { return unpacked ? ByteView(*unpacked) : ByteView{}; }
  };

  History& history_;
  recording::CutReader cuts_;
  WallClocks clocks_;
};

void find_backlog(History& history, Span period, recording::DeliverySorter& sorter) {
  const engine::TickNumber last = history.last_tick_before(period.to);
  std::mutex mutex;
  int in_vain = 0;
  const auto wants = [&](const recording::Cut& cut) {
    return cut.tick.number <= last || ++in_vain < kPatienceTicks;
  };
  const auto keep = [&](std::span<const Reception> receptions) {
    if (receptions.front().delivered < period.to && receptions.back().delivered >= period.from) {
      const std::scoped_lock held(mutex);
      sorter.add(receptions);
      in_vain = 0;
    }
  };
  Blocks blocks(history, period);
  while (in_vain < kPatienceTicks && blocks.read(wants, each_backlog, keep)) {
  }
}

class FreshStream {
 public:
  FreshStream(History& history, Span period, const ReceptionSinks& sinks)
      : blocks_(history, period), sinks_(sinks), times_(kTicksOnTheWay), complete_(period.from) {
    const engine::TickNumber first = history.last_tick_before(period.from) + 1;
    for (engine::TickNumber tick = history.last_tick_before(period.to); tick > first; --tick) {
      tick = std::max(first, history.cut(tick).rising_since);
      rises_.push_back(history.cut(tick).tick);
    }
  }

  void advance_to(WallTime time) {
    const auto wants = [&](const recording::Cut& cut) {
      times_.pop_front();
      times_.push_back(true_time_of(cut.tick));
      return times_.front() < time;
    };
    const auto add = [&](auto receptions) { sinks_.add(receptions, false); };
    while (complete_ < time) {
      const bool more = times_.front() < time && blocks_.read(wants, each_fresh, add);
      complete_ = more ? std::clamp(times_.front(), complete_, time) : time;
      sinks_.complete(complete_);
    }
  }

 private:
  // Where tick time was set back, the ticks before were ahead.
  [[nodiscard]] WallTime true_time_of(const engine::Tick& tick) const {
    WallTime time = tick.time;
    for (const engine::Tick& rise : rises_) {
      time = rise.number > tick.number ? std::min(time, rise.time) : time;
    }
    return time;
  }

  Blocks blocks_;
  const ReceptionSinks& sinks_;
  std::deque<WallTime> times_;  // Of the latest ticks.
  WallTime complete_;
  std::vector<engine::Tick> rises_;  // The first of each stretch in which time rises.
};

}  // namespace

void stream_receptions(History& history, Span period, const ReceptionSinks& sinks) {
  recording::DeliverySorter backlog(recording::real_file_system(),
                                    std::filesystem::temp_directory_path() /
                                        fmt::format("wam-assess-{:08x}", std::random_device()()));
  find_backlog(history, period, backlog);
  FreshStream fresh(history, period, sinks);
  std::size_t waiting = 0;
  WallTime last;
  // The sorter's pieces depend on which thread came first, so slices must not end where they do.
  const auto ends_slice = [&](const Reception& next) {
    return std::exchange(last, next.delivered) != next.delivered && waiting >= kBatchReceptions / 2;
  };
  backlog.finish([&](std::span<const Reception> rest) {
    while (!rest.empty()) {
      std::size_t count = 0;
      for (; count < rest.size() && !ends_slice(rest[count]); ++count) {
        ++waiting;
      }
      sinks.add(rest.first(count), true);
      rest = rest.subspan(count);
      if (!rest.empty()) {
        fresh.advance_to(std::min(last - kLongestUsableLink, period.to));
        waiting = 0;
      }
    }
  });
  fresh.advance_to(period.to);
}

}  // namespace wam::assess
