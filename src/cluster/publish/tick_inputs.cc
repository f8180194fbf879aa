#include "cluster/publish/tick_inputs.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "cluster/compute/sections.h"
#include "recording/late_tiles.h"

namespace wam::cluster {
namespace {

bool is_there(const Ballots::Taken& taken) { return !taken.witnesses.empty(); }

template <class Output>
Output decoded(const Ballots::Taken& taken) {
  Output output;
  each_section(is_there(taken) ? ByteView(*taken.output) : ByteView(),
               [&](std::uint8_t for_whom, ByteView section) {
                 if (for_whom == kPublisherReader) {
                   serial::Reader reader(section);
                   reader.get(output);
                   ensure(reader.ok(), "a unit's output decodes");
                 }
               });
  return output;
}

template <class Output>
std::vector<Output> each_decoded(std::span<const Ballots::Taken> results) {
  std::vector<Output> outputs(results.size());
  std::ranges::transform(results, outputs.begin(), decoded<Output>);
  return outputs;
}

}  // namespace

std::optional<TickInputs> TickInputs::gather(ResultInbox& inbox, const recording::Cut& cut,
                                             std::span<const recording::LateTile> late_before,
                                             bool past) {
  TickInputs inputs;
  inputs.tick_ = cut.tick.number;
  Ballots::Need need{inputs.tick_, Readers{}.set(kPublisherReader)};
  for (const auto [tile, behind] : cut.late_tiles) {
    need.excused[recording::stage_of_tile(tile)] = behind > 0;
  }
  inputs.own_ = inbox.gather(need, past).taken;
  if (inputs.own_.empty()) {
    return std::nullopt;
  }
  for (const auto [tile, was_behind] : late_before) {
    const UnitId unit = recording::stage_of_tile(tile);
    const TickNumber last =
        inputs.tick_ - std::max<TickNumber>(recording::ticks_behind(cut.late_tiles, tile), 1);
    need.excused = ~UnitSet{}.set(unit);
    for (need.tick = inputs.tick_ - was_behind; need.tick <= last; ++need.tick) {
      std::vector<Ballots::Taken> taken = inbox.gather(need, past).taken;
      if (taken.empty()) {
        return std::nullopt;
      }
      inputs.earlier_.push_back({unit, need.tick, std::move(taken[unit])});
    }
  }
  return inputs;
}

std::vector<engine::LaneOutput> TickInputs::lanes() const {
  return each_decoded<engine::LaneOutput>(std::span(own_).first(engine::kLaneCount));
}

std::vector<engine::TileOutput> TickInputs::tiles() const {
  auto outputs = each_decoded<engine::TileOutput>(std::span(own_).last(engine::kTileCount));
  for (const Earlier& earlier : std::views::reverse(earlier_)) {
    engine::TileOutput& output = outputs[earlier.unit - engine::kLaneCount];
    output = recording::joined(decoded<engine::TileOutput>(earlier.taken), std::move(output));
  }
  return outputs;
}

std::optional<WallTime> TickInputs::oldest_report(WallTime time, Duration limit) const {
  std::optional<WallTime> oldest;
  const auto note = [&](const engine::Report& report) {
    if (time - report.time <= limit) {
      oldest = std::min(oldest.value_or(report.time), report.time);
    }
  };
  for (const engine::LaneOutput& lane : lanes()) {
    std::ranges::for_each(lane.mode_s.reports, note);
  }
  for (const engine::TileOutput& tile : tiles()) {
    std::ranges::for_each(tile.gap_fillers, note);
    std::ranges::for_each(tile.drafts, note, &engine::Draft::report);
  }
  return oldest;
}

std::vector<Ballots::Taken> TickInputs::newest() const {
  std::vector<Ballots::Taken> newest = own_;
  for (const Earlier& earlier : earlier_) {
    if (!is_there(own_[earlier.unit])) {
      newest[earlier.unit] = earlier.taken;
    }
  }
  return newest;
}

bool TickInputs::add_those_of(TickNumber tick, std::vector<Ballots::Taken>& by_unit) const {
  if (tick == tick_) {
    by_unit = own_;
  }
  for (const Earlier& earlier : earlier_) {
    if (earlier.tick == tick) {
      by_unit.at(earlier.unit) = earlier.taken;
    }
  }
  return std::ranges::all_of(by_unit, is_there);
}

}  // namespace wam::cluster
