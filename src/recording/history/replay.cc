#include "recording/history/replay.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "recording/history/release.h"
#include "recording/history/time_text.h"
#include "recording/pipeline.h"
#include "recording/seq_leap.h"
#include "recording/sorted_block.h"

namespace wam::recording {
namespace {

void require_engine(History& history, TickRange range, std::uint32_t version) {
  std::vector<Cut> changes;
  CutReader cuts(history, range);
  while (std::optional<Cut> cut = cuts.next()) {
    if (changes.empty() || changes.back().engine_version != cut->engine_version) {
      changes.push_back(std::move(*cut));
    }
  }
  if (std::ranges::all_of(changes, [&](const Cut& cut) { return cut.engine_version == version; })) {
    return;
  }
  std::string parts;
  for (const Cut& cut : changes) {
    parts += fmt::format("\n  from {} ({}): {}", cut.tick.time.ns, time_text(cut.tick.time),
                         release_of_engine(cut.engine_version));
  }
  throw Error(
      "this program has engine version {}, and reports are reproduced only by the version that "
      "made them:{}\nGive each program its part with --from and --to, or print the stored reports "
      "with --published.",
      version, parts);
}

// The old engine hands it over within seconds of the switch.
Bytes ledger_for(History& history, TickNumber switch_at) {
  CutReader cuts(history, {switch_at, history.head().tick.number});
  while (const std::optional<Cut> cut = cuts.next()) {
    if (cut->upgrade && cut->upgrade->ledger) {
      return *cut->upgrade->ledger;
    }
  }
  throw Error("the recording ends before the upgrade of tick {} was complete; stop before {}",
              switch_at, history.cut(switch_at).tick.time.ns);
}

std::optional<Checkpoint> checkpoint_before(History& history, TickNumber first) {
  const std::vector<TickNumber> ticks = history.checkpoint_ticks(0, first - 1);
  for (const TickNumber tick : std::views::reverse(ticks)) {
    if (auto checkpoint = history.checkpoint(tick)) {
      return checkpoint;
    }
  }
  return std::nullopt;
}

// Of an upgrade whose warm-up begins with the range, as an archive's may.
std::optional<TickNumber> switch_after_warm_up(History& history, TickRange range) {
  if (range.first <= 1 || history.available_cuts(range.first, range.first).empty()) {
    return std::nullopt;
  }
  CutReader cuts(history, range);
  for (auto cut = cuts.next(); cut && cut->upgrade && cut->upgrade->starts_at == range.first;
       cut = cuts.next()) {
    if (cut->switches_engine()) {
      return cut->tick.number;
    }
  }
  return std::nullopt;
}

std::optional<Settings> last_settings_in(History& history, TickNumber first, TickNumber last) {
  std::vector<Cut> cuts = history.available_cuts(first, last);
  for (Cut& cut : std::views::reverse(cuts)) {
    if (cut.settings) {
      return std::move(cut.settings);
    }
  }
  return std::nullopt;
}

// Cuts may outlast checkpoints by weeks, which is too many to search. The log of changes says where
// to look, though only by a node's wall clock.
std::optional<Settings> settings_from_cuts(History& history, TickNumber first) {
  const auto span_before = [](TickNumber tick) { return tick - std::min(tick - 1, kSpanTicks); };
  const std::vector<Cut> earlier = history.available_cuts(span_before(first), span_before(first));
  std::optional<Settings> found = last_settings_in(history, span_before(first), first - 1);
  if (found || earlier.empty()) {
    return found;
  }
  WallTime changed;
  for (const Change& change : history.newest_settings().log.changes) {
    changed = change.time < earlier.front().tick.time ? change.time : changed;
  }
  const TickNumber near = history.last_tick_before(changed) + 1;
  return last_settings_in(history, span_before(near), std::min(near + kSpanTicks, first - 1));
}

Settings oldest_settings_from(History& history, TickNumber first) {
  for (const TickNumber tick : history.checkpoint_ticks(first, history.head().tick.number)) {
    if (std::optional<Checkpoint> checkpoint = history.checkpoint(tick)) {
      return std::move(checkpoint->settings);
    }
  }
  return history.newest_settings();
}

Settings settings_before(History& history, TickNumber first) {
  if (std::optional<Settings> found = find_settings_before(history, first)) {
    return std::move(*found);
  }
  Settings later = oldest_settings_from(history, first);
  history.notify(fmt::format(
      "the settings and network description of tick {} are not here, so those of tick {} stand in",
      first, later.since.tick));
  return later;
}

void name_gaps(History& history, std::span<const Skip> skips, TickNumber first_shown) {
  for (const Skip& skip : skips) {
    if (skip.stage == kNumberingStage && skip.tick >= first_shown) {
      history.notify(fmt::format(
          "seq leaps at tick {}, which failed after every node had stopped; any reports that were "
          "sent from that tick until the stop are lost, and these stand in for them",
          skip.tick));
    }
  }
}

// How the ticks are computed.
struct Engine {
  int threads = 0;
  std::uint32_t version = engine::kEngineVersion;
  engine::LaneSet lanes = ~engine::LaneSet{};
};

// Turns cuts into the pipeline's orders. The pipeline takes orders and gives results on different
// threads.
class Orders {
 public:
  Orders(History& history, const StartingPoint& start, TickRange shown, const Engine& how)
      : history_(history),
        cuts_(history, {start.first, shown.last}),
        skips_(history.skips_in({start.first, shown.last})),
        first_shown_(shown.first),
        version_(how.version),
        lanes_(how.lanes) {
    if (start.checkpoint) {
      change_settings(0, start.checkpoint->settings);
    }
    name_gaps(history, skips_, shown.first);
  }

  std::optional<TickOrder> next() {
    const std::optional<Cut> cut = cuts_.next();
    if (!cut) {
      return std::nullopt;
    }
    if (cut->settings) {
      change_settings(cut->tick.number, *cut->settings);
    } else if (!network_) {
      throw Error("the cut of tick {} has no settings to start from", cut->tick.number);
    }
    TickOrder order{.tick = cut->tick,
                    .network = network_,
                    .fit_overtime = cut->fit_overtime,
                    .oldest_report = cut->oldest_report,
                    .late_tiles = cut->late_tiles};
    if (!std::ranges::binary_search(skips_, Skip{cut->tick.number, kTrafficStage, version_})) {
      add_traffic(history_.find_blocks(*cut), order);
    }
    order.strand = strand_;
    for (const Skip& skip : std::ranges::equal_range(skips_, cut->tick.number, {}, &Skip::tick)) {
      if (skip.engine_version == version_) {
        order.skipped.push_back(skip.stage);
      }
    }
    if (cut->engine_version == version_ && cut->switches_engine()) {
      order.ledger = ledger_for(history_, cut->tick.number);
    }
    order.least_seq = least_seq(*cut, order.skipped);
    return order;
  }

  // For ticks that rise.
  std::shared_ptr<const Settings> settings_at(TickNumber tick) {
    const std::scoped_lock held(mutex_);
    return settings_.erase(settings_.begin(), std::prev(settings_.upper_bound(tick)))->second;
  }

  ReplayedReceptions receptions() const { return {in_range_, leading_up_}; }

 private:
  void add_traffic(FoundBlocks found, TickOrder& order) {
    strand_ += found.begin_afresh ? 1 : 0;
    for (const FoundBlock& block : found.blocks) {
      order.receptions += block.about_how_many();
    }
    auto& count = order.tick.number < first_shown_ ? leading_up_ : in_range_;
    order.deal = [&count, lanes = lanes_,
                  blocks = std::move(found.blocks)](engine::TickInput& input) mutable {
      for (FoundBlock& block : blocks) {
        const SharedBytes bytes = block.take();
        const BlockDealer dealer(bytes ? ByteView(*bytes) : ByteView{});
        if (!dealer.deal(lanes, input)) {
          throw Error(
              "block {:016x}/{} is malformed, though its checksum holds; name the folders in "
              "another order, to take another copy",
              block.id.source, block.id.number);
        }
        count += dealer.receptions();
      }
    };
  }

  void change_settings(TickNumber from, const Settings& settings) {
    const auto shared = std::make_shared<const Settings>(settings);
    network_ = {shared, &shared->network};
    const std::scoped_lock held(mutex_);
    settings_[from] = shared;
  }

  History& history_;
  CutReader cuts_;
  std::vector<Skip> skips_;
  TickNumber first_shown_;
  std::uint32_t version_;
  engine::LaneSet lanes_;
  std::shared_ptr<const Network> network_;
  std::size_t strand_ = 0;
  std::atomic<std::uint64_t> in_range_ = 0;
  std::atomic<std::uint64_t> leading_up_ = 0;
  std::mutex mutex_;
  std::map<TickNumber, std::shared_ptr<const Settings>> settings_;
};

}  // namespace

std::optional<Settings> find_settings_before(History& history, TickNumber first) {
  TickNumber start = 0;  // They may have changed in a hole before this.
  for (const TickRange stretch : history.kept(&Floors::reports)) {
    start = stretch.last < first ? stretch.last + 1 : start;
  }
  if (const std::optional<Checkpoint> checkpoint = checkpoint_before(history, first);
      checkpoint && checkpoint->tick.number >= start) {
    return last_settings_in(history, checkpoint->tick.number + 1, first - 1)
        .value_or(checkpoint->settings);
  }
  if (Settings later = oldest_settings_from(history, first); later.since.tick <= first) {
    return later;
  }
  if (std::optional<Settings> own = last_settings_in(history, first, first)) {
    return own;
  }
  std::optional<Settings> found = settings_from_cuts(history, first);
  std::optional<Settings> kept = history.kept_settings_by(first);
  return std::move(found && (!kept || found->since > kept->since) ? found : kept);
}

TickNumber pass_over_upgrade(History& history, TickNumber first) {
  const std::vector<Cut> cuts = history.available_cuts(first, first + kMostUnstoredTicks);
  const auto to = std::ranges::find_if(cuts, &Cut::switches_engine);
  if (to == cuts.end() || to->tick.number == first ||
      !history.available_publications(first, to->tick.number - 1).empty()) {
    history.fail_missing(fmt::format("the reports of tick {}", first), first, &Floors::reports);
  }
  history.notify(fmt::format(
      "no reports were stored in the {} ticks before the upgrade; {} computes them with "
      "`replay --from {} --to {}`",
      to->tick.number - first, release_of_engine(to->upgrade->from_version),
      cuts.front().tick.time.ns, to->tick.time.ns));
  return to->tick.number;
}

StartingPoint starting_point(History& history, TickRange& range, bool open_start) {
  StartingPoint start;
  if (open_start && range.first > 1) {
    if (const auto switch_at = switch_after_warm_up(history, range)) {
      return {std::exchange(range.first, *switch_at)};
    }
    for (const TickNumber tick : history.checkpoint_ticks(range.first, range.last)) {
      start.checkpoint = history.checkpoint(tick);
      if (start.checkpoint) {
        break;
      }
    }
    if (!start.checkpoint) {
      history.fail_missing(
          fmt::format("a checkpoint between ticks {} and {}", range.first, range.last),
          range.first);
    }
    range.first = start.checkpoint->tick.number + 1;
  } else {
    start.checkpoint = checkpoint_before(history, range.first);
  }
  start.first = start.checkpoint ? start.checkpoint->tick.number + 1 : 1;
  if (!start.checkpoint && range.first > 1 && history.floors().receptions > 1) {
    start.first = history.floors().receptions;
    if (!switch_after_warm_up(history, {start.first, std::min(range.first, range.last)})) {
      history.fail_missing(fmt::format("a checkpoint before tick {}", range.first), 0);
    }
  }
  const TickNumber earliest_switch = std::max<TickNumber>(start.first, 2);
  CutReader cuts(history, {earliest_switch, std::min(range.first, range.last)});
  while (const std::optional<Cut> cut = cuts.next()) {
    if (cut->switches_engine()) {
      start = {cut->upgrade->starts_at};
    }
  }
  return start;
}

namespace {

template <class Sink>
ReplayedReceptions recompute_part(History& history, TickRange shown, bool open_start,
                                  const Engine& how, const Sink& sink) {
  StartingPoint start = starting_point(history, shown, open_start);
  if (shown.empty()) {
    return {};
  }
  require_engine(history, shown, how.version);
  if (start.checkpoint) {
    start.checkpoint->engine_version = engine::kEngineVersion;  // It is the one that we pose as.
  }
  std::optional<Pipeline> pipeline =
      start.checkpoint ? Pipeline::load(*start.checkpoint) : Pipeline();
  if (!pipeline) {
    throw Error("the checkpoint of tick {} holds a state that this engine cannot load",
                start.first - 1);
  }

  Orders orders(history, start, shown, how);
  const auto pass_on = [&](const TickResult& result) {
    const TickNumber tick = result.publication.tick.number;
    if (tick >= shown.first) {
      sink(orders.settings_at(tick), result);
    }
  };
  pipeline->run([&] { return orders.next(); }, pass_on, how.threads);
  if (shown.last == history.head().tick.number) {
    history.require_nothing_after_head();
  }
  return orders.receptions();
}

template <class Sink>
ReplayedReceptions recompute(History& history, const TimeRange& times, const Engine& how,
                             const Sink& sink) {
  ReplayedReceptions receptions;
  for (const TickRange part : history.parts_of(times, &Floors::receptions)) {
    const auto more = recompute_part(history, part, !times.from, how, sink);
    receptions.in_range += more.in_range;
    receptions.leading_up += more.leading_up;
  }
  return receptions;
}

}  // namespace

ReplayedReceptions replay(History& history, const TimeRange& times, int threads,
                          const ReplaySink& sink, std::uint32_t engine_version) {
  return recompute(
      history, times, {threads, engine_version},
      [&](const auto& settings, const TickResult& result) { sink(settings, result.publication); });
}

void replay_ticks(History& history, TickRange range,
                  const std::function<void(const engine::Publication&)>& sink) {
  recompute_part(history, range, false, {},
                 [&](const auto&, const TickResult& result) { sink(result.publication); });
}

void replay_stages(History& history, const TimeRange& times, const engine::LaneSet& lanes,
                   const std::function<void(const TickResult&)>& sink) {
  recompute(history, times, {.lanes = lanes},
            [&](const auto&, const TickResult& result) { sink(result); });
}

namespace {

void read_published_part(History& history, TickRange range, const ReplaySink& sink) {
  constexpr TickNumber kBatchTicks = 256;
  auto settings = std::make_shared<const Settings>(settings_before(history, range.first));
  std::optional<std::uint64_t> next_seq;
  for (TickNumber tick = range.first; tick <= range.last;) {
    const TickNumber last = std::min(range.last, tick + kBatchTicks - 1);
    const std::vector<Cut> cuts = history.available_cuts(tick, last);
    auto cut = cuts.begin();
    for (const engine::Publication& publication : history.available_publications(tick, last)) {
      if (publication.tick.number == tick) {
        for (; cut != cuts.end() && cut->tick.number <= tick; ++cut) {
          settings = cut->settings ? std::make_shared<const Settings>(*cut->settings) : settings;
        }
        if (next_seq && publication.first_seq > *next_seq) {
          name_gaps(history, history.skips_in({tick, tick}), tick);
        }
        next_seq = publication.first_seq + publication.reports.size();
        sink(settings, publication);
        ++tick;
      }
    }
    if (tick <= last) {
      tick = pass_over_upgrade(history, tick);
    }
  }
}

}  // namespace

void read_published(History& history, const TimeRange& times, const ReplaySink& sink) {
  const TickNumber end = history.last_published();
  for (TickRange part : history.parts_of(times, &Floors::reports)) {
    if (part.last > end) {
      history.notify(fmt::format("the last {} ticks have no stored reports; replay computes them",
                                 part.last - end));
      part.last = end;
    } else if (!times.to && part.last == history.head().tick.number) {
      part.last = end;
    }
    read_published_part(history, part, sink);
  }
}

}  // namespace wam::recording
