#include "cluster/compute/unit_step.h"

#include <algorithm>
#include <utility>
#include <variant>

#include "base/error.h"
#include "base/overloaded.h"
#include "cluster/compute/checkpoints.h"
#include "cluster/compute/sections.h"
#include "engine/calibration/context.h"
#include "engine/lane.h"
#include "engine/prefetch.h"
#include "engine/tiles/tile.h"
#include "engine/tiles/tile_input.h"
#include "recording/sorted_block.h"

namespace wam::cluster {

class Unit {
 public:
  explicit Unit(SharedBytes start) : last_bytes_(start->size()), state_(std::move(start)) {}

  // One that skips the tick starts afresh, and is saved so: it may be the saving that fails.
  template <class Stage>
  Stage& begin_step(std::uint8_t id, UnitStep::Task& task, TickNumber tick) {
    if (task.skips) {
      state_ = Stage(id);
      saved_ = {};
    }
    if (follows_checkpoint(tick)) {
      task.before = save();
    }
    saved_ = {};
    if (const SharedBytes* start = std::get_if<SharedBytes>(&state_)) {
      state_ = (*start)->empty() ? Stage(id) : Stage::load(**start).value();
    }
    return std::get<Stage>(state_);
  }

  SavedUnit save() {
    if (!saved_.bytes) {
      const SharedBytes bytes =
          std::visit(Overloaded{[](const SharedBytes& start) { return start; },
                                [](const engine::Lane& lane) { return share(lane.save()); },
                                [this](const engine::Tile& tile) {
                                  Bytes state = tile.save(2 * last_bytes_);
                                  state.shrink_to_fit();
                                  return share(std::move(state));
                                }},
                     state_);
      last_bytes_ = bytes->size();
      saved_ = {bytes, digest(*bytes)};
    }
    return saved_;
  }

  std::atomic<bool> is_called_off = false;

 private:
  std::size_t last_bytes_;
  std::variant<SharedBytes, engine::Lane, engine::Tile> state_;
  SavedUnit saved_;
};

void call_off(Unit& unit) { unit.is_called_off = true; }

SavedUnit save_unit(Unit& unit) { return unit.save(); }

std::shared_ptr<Unit> make_unit(const SavedState& start) {
  return std::make_shared<Unit>(start.saved);
}

namespace {

using Task = UnitStep::Task;

// Lanes took 240 to 330 ns a reception on every large scenario.
constexpr std::size_t kReceptionsPerMicrosecond = 4;
constexpr int kMostWaiting = 4;  // In multiples of the processor time.

template <class Output>
void finish(const UnitStep& step, Task& task, const Output& for_publisher, serial::Writer& sections,
            std::size_t work_us) {
  const TickNumber tick = step.basis->tick();
  Bytes section = serial::encode(for_publisher);
  if (step.after_unit_step && !task.skips) {
    step.after_unit_step(task.id, tick, section);
  }
  put_section(sections, kPublisherReader, section);
  const SharedBytes output = share(Bytes(sections.view().begin(), sections.view().end()));
  sections.clear();
  task.result = {.unit = task.id,
                 .digests = {digest(*output), task.before.name},
                 .work_us = static_cast<std::uint32_t>(work_us),
                 .output = output};
}

class LaneStepper {
 public:
  explicit LaneStepper(const UnitStep& step) : step_(step) {}

  void operator()(Task& task) {
    auto& lane = task.unit->begin_step<engine::Lane>(task.id, task, step_.basis->tick());
    heard_.clear();
    for (std::size_t block = 0; block < step_.inputs.size() && !task.skips; ++block) {
      if (block == dealers_.size()) {
        dealers_.push_back(open(block));
      }
      ensure(dealers_[block]->deal_lane(task.id, heard_), "a stored block decodes");
    }
    const engine::Context& context = *step_.basis->context;
    lane.step(context, heard_, output_);
    for (const engine::TileInput& input : to_tiles_.deal(output_, context.tiling())) {
      section_.clear();
      section_.put(input);
      put_section(sections_, input.tile, section_.view());
    }
    output_.mode_ac.plots.clear();
    output_.mode_ac.leftovers.clear();
    finish(step_, task, output_, sections_, heard_.size() / kReceptionsPerMicrosecond);
  }

 private:
  [[nodiscard]] std::shared_ptr<const recording::BlockDealer> open(std::size_t block) const {
    const auto& known = step_.basis->dealers;
    auto dealer = block < known.size() ? known[block].lock() : nullptr;
    return dealer && dealer->is_of(step_.inputs[block])
               ? dealer
               : std::make_shared<const recording::BlockDealer>(step_.inputs[block]);
  }

  const UnitStep& step_;
  std::vector<std::shared_ptr<const recording::BlockDealer>> dealers_;
  // Kept between lanes only for their memory, which is then still in the cache.
  engine::LaneInput heard_;
  engine::LaneOutput output_;
  engine::TileDealer to_tiles_;
  serial::Writer section_;
  serial::Writer sections_;
};

class TileStepper {
 public:
  explicit TileStepper(const UnitStep& step) : step_(step) {
    for (const SharedBytes& of_lane : step.inputs) {
      // Another core wrote it, and each section's place follows only from the one before.
      constexpr std::size_t kMostFetched = 8 << 10;
      engine::prefetch(ByteView(*of_lane).first(std::min(of_lane->size(), kMostFetched)));
      each_section(*of_lane, [this](std::uint8_t reader, ByteView section) {
        sections_.at(reader).push_back(section);
      });
    }
  }

  void operator()(Task& task) {
    const auto id = static_cast<engine::TileId>(task.id - engine::kLaneCount);
    auto& tile = task.unit->begin_step<engine::Tile>(id, task, step_.basis->tick());
    const std::size_t count = task.skips ? 0 : sections_.at(id).size();
    inputs_.resize(std::max(inputs_.size(), count));
    std::vector<const engine::TileInput*> in_order;
    in_order.reserve(count);
    for (std::size_t index = 0; index < count; ++index) {
      serial::Reader reader(sections_[id][index]);
      reader.get(inputs_[index]);
      ensure(reader.ok(), "a lane's output decodes");
      in_order.push_back(&inputs_[index]);
    }
    const engine::TileOutput output = tile.step(*step_.basis->context, in_order, step_.for_each);
    finish(step_, task, output, written_, output.work_us);
  }

 private:
  const UnitStep& step_;
  std::array<std::vector<ByteView>, Readers{}.size()> sections_;
  // Kept between tiles only for their memory.
  std::vector<engine::TileInput> inputs_;
  serial::Writer written_;
};

// The counted work misjudges some lanes eightfold, and the timed work lacks what helpers did. The
// time includes waiting for a processor, so that a crowded machine is given less, but not a pause.
template <class Stepper>
void work_with(UnitSteps& steps, const std::function<bool()>& make_way) {
  std::vector<std::optional<Stepper>> steppers(steps.ticks.size());
  ThreadTime began = steps.thread_time();
  while (!make_way()) {
    const std::size_t index = steps.next_task++;
    if (index >= steps.units()) {
      return;
    }
    for (std::size_t tick = 0; tick < steps.ticks.size(); ++tick) {
      Task& task = steps.ticks[tick].tasks[index];
      if (task.unit->is_called_off) {
        break;
      }
      std::optional<Stepper>& stepper = steppers[tick];
      (stepper ? *stepper : stepper.emplace(steps.ticks[tick]))(task);
      const ThreadTime ended = steps.thread_time();
      const auto timed_us = static_cast<std::uint32_t>(
          std::min(ended.now - began.now, kMostWaiting * (ended.used - began.used)) / 1us);
      began = ended;
      if (task.result) {
        task.result->work_us = std::max(task.result->work_us, timed_us);
      }
    }
  }
}

}  // namespace

void UnitSteps::work(const std::function<bool()>& make_way) {
  if (is_lane(ticks.front().tasks.front().id)) {
    work_with<LaneStepper>(*this, make_way);
  } else {
    work_with<TileStepper>(*this, make_way);
  }
}

}  // namespace wam::cluster
