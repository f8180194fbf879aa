#include "recording/lineage_mark.h"

#include <algorithm>
#include <map>
#include <utility>

#include "recording/last_reports.h"
#include "recording/lineage.h"
#include "recording/whole_file.h"

namespace wam::recording {

LineageMark::LineageMark(FileSystem& files, Path data_folder, Stores stores,
                         const std::optional<Settings>& settings)
    : files_(files), folder_(std::move(data_folder)), stores_(stores) {
  if (auto stored = read_value<Mark>(files_, folder_ / kLineageFile, kLineageFormat)) {
    applied_ = std::move(*stored);
  } else if (settings && settings->since != Position{}) {
    applied_ = {settings->since, settings->lineage};
    try {
      stores_.errors.check([&] { return set_aside_what_cuts_disown(); },
                           [](bool) { return false; });
      save();
    } catch (const Error&) {
      // A failing or full disk must not keep the node from starting. Its next start looks again.
    }
  }
  followed_ = of_cuts_ = applied_;
  if (settings) {
    follow(*settings);
  }
}

void LineageMark::follow(const Settings& settings) {
  const std::scoped_lock held(mutex_);
  if (settings.since > followed_.since) {
    followed_ = {settings.since, settings.lineage};
  }
}

void LineageMark::apply_to_cuts() {
  const std::scoped_lock applying(applying_to_cuts_);
  std::unique_lock held(mutex_);
  if (followed_.since == of_cuts_.since) {
    return;
  }
  Mark next = followed_;
  held.unlock();
  const std::scoped_lock alone(appending_);
  const Lineage& own = of_cuts_.lineage;
  const TickNumber common = last_common_tick(own, next.lineage);
  if (!own.empty() && own.back().first_tick > common && is_complete(next.lineage)) {
    set_aside_epochs_after(common);
  }
  of_cuts_ = std::move(next);
}

void LineageMark::append_cuts(std::span<const Cut> cuts, const Lineage& of, TickNumber reached) {
  apply_to_cuts();
  const std::shared_lock held(appending_);
  if (!of.empty() && is_complete(of_cuts_.lineage)) {
    const TickNumber common = last_common_tick(of, of_cuts_.lineage);
    const bool is_replaced = of.back().first_tick > common &&
                             last_surely_settled(of, reached) > common &&
                             !of_cuts_.lineage.empty() &&
                             std::ranges::count(of, of_cuts_.lineage.back().id, &Branch::id) == 0;
    while (is_replaced && !cuts.empty() && cuts.back().tick.number > common) {
      cuts = cuts.first(cuts.size() - 1);
    }
  }
  stores_.cuts.append(cuts);
}

// Cuts are filed by epoch, and another history may have the same epochs, or higher ones. The one
// cut of a dead fork stays: settings that leave it out may be a dead fork's themselves.
void LineageMark::set_aside_epochs_after(TickNumber common) {
  CutStore& cuts = stores_.cuts;
  std::vector<std::uint32_t> lost;
  TickNumber last = 0;
  for (const auto& [epoch, reach] : cuts.files().epochs()) {
    const auto first = epoch <= of_cuts_.since.epoch ? cuts.first_of(epoch) : std::nullopt;
    if (first && first->tick.number > common) {
      lost.push_back(epoch);
      for (const Cut& cut : cuts.read_all(first_tick_of(reach.last), last_tick_of(reach.last))) {
        last = std::max(last, cut.epoch == epoch ? cut.tick.number : 0);
      }
    }
  }
  if (last_surely_settled(of_cuts_.lineage, last) > common) {
    for (const std::uint32_t epoch : lost) {
      cuts.files().move_epoch(epoch, folder_ / kReplacedFolder / kCutsFolder);
    }
  }
}

void LineageMark::apply() {
  apply_to_cuts();
  const std::scoped_lock applying(applying_);
  std::unique_lock held(mutex_);
  if (followed_.since == applied_.since) {
    return;
  }
  Mark next = followed_;
  held.unlock();
  const TickNumber common = last_common_tick(applied_.lineage, next.lineage);
  if (applied_.since != Position{} && common != ~TickNumber{0}) {
    // An ordinary stop takes nothing back, so a bad sector need not hold it up.
    const bool resumed = std::ranges::all_of(next.lineage, [&](const Branch& branch) {
      return branch.first_tick <= common || branch.cause == Branch::Cause::kResumed;
    });
    stores_.errors.check([&] { return set_aside_after(common); },
                         [&](bool any) { return resumed && !any; });
  }
  applied_ = std::move(next);
  save();
}

// After a crash the mark may be older than some reports and checkpoints. Those are told by their
// cuts, which are of a later epoch than the mark.
bool LineageMark::set_aside_after(TickNumber common) {
  ReportLog& reports = stores_.reports;
  CheckpointStore& checkpoints = stores_.checkpoints;
  const auto later_cuts = [&](TickNumber first, TickNumber last) {
    std::vector<Cut> found = stores_.cuts.read_all(first, last);
    std::erase_if(found, [&](const Cut& cut) { return cut.epoch <= applied_.since.epoch; });
    return found;
  };

  const Path aside = folder_ / kReplacedFolder;
  bool any = false;
  for (const Span span : reports.files().spans(span_of(common + 1))) {
    std::vector<engine::Tick> ours;
    for (const Cut& cut : later_cuts(first_tick_of(span), last_tick_of(span))) {
      ours.push_back(cut.tick);
    }
    any |= reports.set_aside(span, common, ours, aside / kReportsFolder);
  }
  for (const TickNumber tick : checkpoints.ticks(common + 1)) {
    const std::vector<Cut> ours = later_cuts(tick, tick);
    const std::optional<Checkpoint> checkpoint =
        ours.empty() ? std::nullopt : checkpoints.read(tick);
    if (!checkpoint || std::ranges::count(ours, checkpoint->cut, &Cut::hash) == 0) {
      checkpoints.move(tick, aside / kCheckpointsFolder);
    }
  }
  if (any) {
    files_.remove(folder_ / kLastReportsFile);
  }
  return any;
}

// Releases before 0.4.0 kept a lost history's reports beside the present one's. Those go on from
// where it was left, so the search from each branch ends at the first span that has none.
bool LineageMark::set_aside_what_cuts_disown() {
  const engine::Tick head = stores_.cuts.head().value_or(Cut{}).tick;
  const std::vector<Span> spans = stores_.reports.files().spans();
  auto span = spans.begin();
  bool any = false;
  for (const Branch& branch : applied_.lineage) {
    span = std::lower_bound(span, spans.end(), span_of(branch.first_tick));
    for (bool found = branch.cause != Branch::Cause::kFounded; found && span != spans.end();
         ++span) {
      std::map<TickNumber, WallTime> times;
      for (const Cut& cut : stores_.cuts.read(first_tick_of(*span), last_tick_of(*span))) {
        times.emplace(cut.tick.number, cut.tick.time);
      }
      found = stores_.reports.set_aside(
          *span, 1, folder_ / kReplacedFolder / kReportsFolder, [&](const engine::Tick& tick) {
            const auto time = times.find(tick.number);
            return time != times.end() ? time->second != tick.time
                                       : tick.number > head.number && tick.time < head.time;
          });
      any |= found;
    }
  }
  return any;
}

void LineageMark::save() {
  try {
    replace_file(files_, folder_ / kLineageFile, kLineageFormat, serial::encode(applied_));
  } catch (const Error&) {
    // A full disk can still be read. The next start does the same again.
  }
}

void LineageMark::remove_set_aside_before(TickNumber tick) {
  for (const char* part : {kCutsFolder, kReportsFolder, kCheckpointsFolder}) {
    const Path folder = folder_ / kReplacedFolder / part;
    for (const FolderEntry& entry : files_.list(folder)) {
      if (const auto name = FileName::parse(entry.name);
          name && span_of(name->tick) < span_of(tick)) {
        files_.remove(folder / entry.name);
      }
    }
  }
}

}  // namespace wam::recording
