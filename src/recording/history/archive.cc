#include "recording/history/archive.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/contains.h"
#include "base/error.h"
#include "recording/history/block_copy.h"
#include "recording/history/replay.h"
#include "recording/history/time_text.h"
#include "recording/kept_settings.h"
#include "recording/lineage.h"
#include "recording/newest_state.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

constexpr TickNumber kStepTicks = 8 * kPackTicks;

using Progress = std::function<void(const engine::Tick&)>;

// No room would mend it.
class BadRange : public Error {
 public:
  using Error::Error;
};

// Calls `visit` with the pieces of `range` that lie between multiples of `ticks`.
template <class Visit>
void in_pieces(TickRange range, TickNumber ticks, Visit visit) {
  for (TickNumber first = range.first; first <= range.last; first = (first / ticks + 1) * ticks) {
    visit(TickRange{first, std::min(range.last, (first / ticks + 1) * ticks - 1)});
  }
}

// Retention keeps all from a checkpoint that most voters have in the oldest span. A voter that was
// away when the first was saved has only a later one, so that counts only if most have no earlier.
bool begins_history(const History& history, TickNumber checkpoint, TickNumber floor) {
  const TickNumber first_saved = (floor + kSaveEveryTicks - 1) / kSaveEveryTicks * kSaveEveryTicks;
  const auto voters = std::ranges::count(history.newest_settings().members, true, &Member::voter);
  const std::size_t folders = history.folders_with_checkpoint(floor, last_tick_of(span_of(floor)));
  return span_of(checkpoint) == span_of(floor) &&
         (checkpoint <= first_saved || std::cmp_greater(2 * folders, voters));
}

// Cuts name the engine, so each release that has a new one has its own edition of them.
bool has_older_cuts(FileSystem& files, const Path& folder) {
  const std::vector<FolderEntry> entries = files.list(folder / kCutsFolder);
  if (entries.empty()) {
    return false;
  }
  const Path path = folder / kCutsFolder / std::ranges::min(entries, {}, &FolderEntry::name).name;
  const auto file = files.open(path);
  const auto first =
      file ? LabelReader(*file, path, kCutFormat, 0, file->size()).next<Cut>() : std::nullopt;
  return first && first->body.edition != kCutFormat.edition();
}

class Archive {
 public:
  Archive(History& history, FileSystem& files, const Path& folder)
      : history_(history),
        files_(files),
        folder_(folder),
        label_(read_label(files, folder)),
        lock_(claim_folder(files, folder)),
        cuts_(files, folder),
        blocks_(files, folder),
        reports_(files, folder),
        checkpoints_(files, folder) {
    notes_ = read_archived_reports(files, folder);
    earlier_ = read_earlier_stretches(files, folder);
    // This run goes on from whatever an interrupted one has left.
    blocks_.packs().files().sync_inherited();
    reports_.files().sync_inherited();
    cuts_.files().sync_inherited();
  }

  // An archive has both notes before anything is put before its start, so that their loss shows.
  void mend_notes() {
    for (const Path& mended : mend_archive_notes(files_, folder_)) {
      history_.notify(
          fmt::format("{}: was damaged or missing, and has been made again", mended.string()));
    }
  }

  [[nodiscard]] bool is_new() const { return !cuts_.head(); }
  [[nodiscard]] TickNumber first_tick() const { return label_.first; }
  [[nodiscard]] bool has_holes() const { return !earlier_.empty(); }

  // Whether the tick after its last can no longer be had.
  [[nodiscard]] bool has_missed_the_retention() const {
    return !is_new() && cuts_.head()->tick.number + 1 < history_.floors().receptions;
  }

  // 0 if it begins later.
  [[nodiscard]] TickNumber last_tick_before(WallTime time) const {
    return cuts_.last_tick_by(time - 1ns);
  }

  // The last tick that it shares with the history. Its own last cut may never have been settled.
  [[nodiscard]] TickNumber last_tick() const {
    const Cut head = cuts_.head().value();
    const TickNumber tick = head.tick.number;
    if (const TickNumber known = history_.head().tick.number; tick > known) {
      require_same(history_.head());
      return tick;
    }
    const std::vector<Cut> twin = history_.available_cuts(tick, tick);
    if (twin.empty() ? history_.cut(tick + 1).parent == head.hash() : twin.front() == head) {
      return tick;
    }
    if (twin.empty() || twin.front().parent != head.parent || twin.front().epoch <= head.epoch) {
      fail_other_history();
    }
    return tick - 1;
  }

  // As far as one step of copying goes. It may throw Error in place of saying no.
  [[nodiscard]] bool can_read_what_follows() const {
    if (is_new()) {
      return false;
    }
    const TickNumber last = has_missed_the_retention() ? last_tick_before_hole() : last_tick();
    const TickNumber first = std::max(last + 1, history_.floors().receptions);
    const TickRange step{first, std::min(first + kStepTicks, history_.head().tick.number)};
    CutReader reader(history_, step);
    while (const std::optional<Cut> cut = reader.next()) {
      for (const BlockId id : cut->blocks()) {
        static_cast<void>(history_.block(id, *cut));
      }
    }
    return !step.empty();
  }

  void require_same(const Cut& cut) const {
    if (cuts_.read(cut.tick.number, cut.tick.number) != std::vector{cut}) {
      fail_other_history();
    }
  }

  // Copies from the checkpoint before `range`, or its first if `open_start`. Returns that tick.
  TickNumber begin_with(TickRange range, bool open_start, const Progress& on_progress) {
    const TickNumber floor = range.first;
    if (open_start && history_.has_yet_to_fetch_its_start()) {
      do_without_the_start();
    }
    const StartingPoint start = starting_point(history_, range, open_start);
    if (open_start && start.checkpoint &&
        !begins_history(history_, start.checkpoint->tick.number, floor)) {
      throw Error(
          "these folders lack the start of history, from tick {}; try again some minutes after the "
          "all-clear, name another voter's folder too, or give --from",
          floor);
    }
    range.first = start.checkpoint ? start.checkpoint->tick.number : start.first;
    if (has_missed_the_retention()) {
      end_the_stretch();
      label_.first = range.first;
      save_label();
    } else if (is_new()) {
      label_ = {range.first};
      save_label();
      const bool has_older = open_start && history_.floors().reports < range.first;
      if (has_older || notes_.wanted_from) {
        notes_.wanted_from = has_older ? std::optional(history_.floors().reports) : std::nullopt;
        save_notes();
      }
    }
    if (start.checkpoint) {
      checkpoints_.save(*start.checkpoint);
    }
    unreplayable_through_ = start.first - 1;
    copy(range, on_progress);
    label_.first = range.first;  // Only now, if it has yet to meet what was there.
    save_label();
    return range.first;
  }

  // The cuts go last, so that the archive is whole up to its head at every moment.
  void copy(TickRange range, const Progress& on_progress) {
    note_skips(history_.skips_in(range));
    save_settings();
    CutReader reader(history_, range);
    in_pieces(range, kSpanTicks, [&](TickRange span) {
      add_reports(span);
      in_pieces(span, kStepTicks, [&](TickRange step) {
        std::vector<Cut> cuts;
        while (cuts.size() <= step.last - step.first) {
          cuts.push_back(reader.next().value());
        }
        copy_step(cuts);
        on_progress(cuts.back().tick);
      });
    });
  }

  // Those of the range that it lacks, and that the history can still give.
  void mend_reports(TickRange range) {
    range.first = std::max({range.first, label_.first + 1, history_.kept().back().first + 1});
    range.last = std::min(range.last, history_.head().tick.number);
    in_pieces(range, kSpanTicks, [&](TickRange span) { add_reports(span); });
  }

  void add_older_reports() {
    if (!notes_.wanted_from) {
      return;
    }
    unreplayable_through_ = 0;
    const TickNumber wanted =
        std::max({*notes_.wanted_from, history_.floors().reports, TickNumber{1}});
    if (wanted < floors_of(label_, notes_).reports) {
      if (const std::optional<Settings> settings = find_settings_before(history_, wanted)) {
        keep_settings(files_, folder_, *settings);
      }
    }
    for (TickNumber end = floors_of(label_, notes_).reports; end > wanted;
         end = *notes_.held_from) {
      const TickRange span{std::max(wanted, first_tick_of(span_of(end - 1))), end - 1};
      std::vector<Cut> cuts;
      CutReader reader(history_, span);
      while (std::optional<Cut> cut = reader.next()) {
        cuts.push_back(std::move(*cut));
      }
      add_reports({span.first, end});
      cuts_.append(cuts);
      notes_.held_from = span.first;
      save_notes();
    }
  }

  // It may have computed ticks that no node published, before a later cut skipped them.
  void withdraw_what_was_skipped(TickRange range) {
    std::vector<Skip> skips = history_.skips_in(range);
    std::erase_if(skips, [&](const Skip& skip) { return contains(label_.skips, skip); });
    if (skips.empty()) {
      return;
    }
    const TickNumber first = skips.front().tick;
    for (const Span span : reports_.files().spans(span_of(first))) {
      await(span);
      reports_.set_aside(span, first - 1, std::vector<engine::Tick>{},
                         folder_ / kReplacedFolder / kReportsFolder);
    }
    note_skips(skips);
  }

  // `wam prepare-upgrade` may have stored them since.
  void mend_what_was_left_out(TickNumber last) {
    for (const Span span : std::vector(notes_.awaited)) {
      mend_reports({first_tick_of(span), std::min(last_tick_of(span), last)});
    }
  }

  void tell_of_reports() const {
    if (computed_ != 0) {
      history_.notify(
          fmt::format("{} ticks had no stored reports, so theirs were computed", computed_));
    }
    if (left_out_ != 0) {
      history_.notify(fmt::format(
          "{} ticks have no stored reports, and only the release that ran then computes them",
          left_out_));
    }
  }

 private:
  static ArchiveLabel read_label(FileSystem& files, const Path& folder) {
    auto label = read_archive_label(files, folder);
    const auto is_ours = [](const FolderEntry& entry) {
      return entry.name == kLockFile || entry.name.ends_with(kUnfinishedSuffix);
    };
    const bool is_empty = std::ranges::all_of(files.list(folder), is_ours) &&
                          files.list(folder / kCutsFolder).empty();
    if (label ? files.open(folder / kFloorsFile) != nullptr : !is_empty) {
      throw Error("{}: is neither empty nor an archive", folder.string());
    }
    // The release that made its reports must still be able to read it, since no other replays them.
    const auto settings = read_file(files, folder / kSettingsFile, kSettingsFormat);
    if ((settings && settings->edition != kSettingsFormat.edition()) ||
        has_older_cuts(files, folder)) {
      throw Error(
          "{}: was made by an earlier release, which could no longer replay it if this one added "
          "to it; use a new folder",
          folder.string());
    }
    return label.value_or(ArchiveLabel{});
  }

  [[noreturn]] void fail_other_history() const {
    throw Error("{}: holds a history that these folders do not continue; use a new folder",
                folder_.string());
  }

  // Where history was restored from such an archive, no node may have more, but the cluster says so
  // only once every member answers. A new archive can be widened later, and a hole cannot be
  // filled.
  void do_without_the_start() const {
    const auto restores = [&](const Branch& branch) {
      return branch.cause == Branch::Cause::kRestored &&
             branch.first_tick > history_.floors().receptions;
    };
    if (!is_new() || std::ranges::none_of(history_.newest_settings().lineage, restores)) {
      throw Error(
          "these folders lack the start of history, because their node began on an archive; try "
          "again after the all-clear, or name another voter's folder too");
    }
    history_.notify(
        "these folders begin with the copy that was put back; if a member brings older history, "
        "add that with --from");
  }

  // No hash leads across the hole, so the lineage must show that history goes on from here.
  [[nodiscard]] TickNumber last_tick_before_hole() const {
    const Cut head = cuts_.head().value();
    const auto stored = read_value<Settings>(files_, folder_ / kSettingsFile, kSettingsFormat);
    const Settings held =
        (stored ? stored : settings_in_history(cuts_, checkpoints_)).value_or(Settings{});
    const Settings& present = history_.newest_settings();
    const TickNumber last =
        std::min(head.tick.number, last_common_tick(held.lineage, present.lineage));
    if (held.cluster != present.cluster || last + 1 < head.tick.number) {
      fail_other_history();
    }
    return last;
  }

  void end_the_stretch() {
    const Cut head = cuts_.head().value();
    const TickNumber last = last_tick_before_hole();
    if (earlier_.empty() || earlier_.back().last < last) {
      Floors floors = floors_of(label_, notes_);
      floors.reports += reports_.sound_ticks(floors.reports, floors.reports).empty() ? 1 : 0;
      earlier_.push_back({floors, last});
      replace_file(files_, folder_ / kArchivedEarlierFile, kArchivedEarlierFormat,
                   serial::encode(earlier_));
    }
    notes_.wanted_from = last + 1;
    notes_.held_from.reset();
    save_notes();
    history_.notify(fmt::format(
        "the archive has a hole after {} (tick {}), because what followed expired before it was "
        "copied; run this more often than the retention",
        time_text(head.tick.time), last));
  }

  void save_label() {
    replace_file(files_, folder_ / kArchiveFile, kArchiveFormat, serial::encode(label_));
  }

  void note_skips(const std::vector<Skip>& more) {
    std::set<Skip> skips(label_.skips.begin(), label_.skips.end());
    skips.insert(more.begin(), more.end());
    label_.skips.assign(skips.begin(), skips.end());
    save_label();
  }

  void await(Span span) {
    if (!contains(notes_.awaited, span)) {
      notes_.awaited.push_back(span);
      save_notes();
    }
  }

  void save_notes() {
    replace_file(files_, folder_ / kArchivedReportsFile, kArchivedReportsFormat,
                 serial::encode(notes_));
  }

  // An old folder may lack revocations that the archive has.
  void save_settings() {
    const Path path = folder_ / kSettingsFile;
    const auto held = is_new() ? std::nullopt : read_value<Settings>(files_, path, kSettingsFormat);
    if (!held || held->since < history_.newest_settings().since) {
      replace_file(files_, path, kSettingsFormat, serial::encode(history_.newest_settings()));
    }
  }

  // The first of each engine in a span. Later ones that are here do not count: an interrupted run
  // may have left them, of ticks that were then taken back.
  [[nodiscard]] bool wants_checkpoint(const Cut& cut) const {
    const TickNumber tick = cut.tick.number;
    if (tick <= label_.first && !checkpoints_.ticks(tick, tick).empty()) {
      return false;
    }
    const std::vector<TickNumber> held = checkpoints_.ticks(first_tick_of(span_of(tick)), tick - 1);
    return held.empty() ||
           std::ranges::any_of(
               history_.available_cuts(held.back(), held.back()),
               [&](const Cut& earlier) { return earlier.engine_version != cut.engine_version; });
  }

  void copy_step(const std::vector<Cut>& cuts) {
    const TickNumber first = cuts.front().tick.number;
    copy_blocks(history_, cuts, blocks_);
    for (const TickNumber tick : history_.checkpoint_ticks(first, cuts.back().tick.number)) {
      const bool wanted = wants_checkpoint(cuts[tick - first]);
      if (const auto checkpoint = wanted ? history_.checkpoint(tick) : std::nullopt) {
        checkpoints_.save(*checkpoint);
      }
    }
    cuts_.append(cuts);
  }

  // Of one span at most. Past its head, what it has may be of a cut that was never settled.
  void add_reports(TickRange range) {
    const std::optional<Cut> head = cuts_.head();
    const TickNumber trusted = head ? head->tick.number - 1 : 0;
    const auto all = std::views::iota(range.first, range.last + 1);
    std::set<TickNumber> lacking(all.begin(), all.end());
    for (const TickNumber tick : reports_.sound_ticks(range.first, std::min(range.last, trusted))) {
      lacking.erase(tick);
    }
    if (lacking.empty()) {
      return;
    }
    std::vector<engine::Publication> found;
    const auto add = [&](const engine::Publication& publication) {
      if (lacking.erase(publication.tick.number) != 0) {
        found.push_back(publication);
      }
      if (found.size() == kStepTicks) {
        reports_.append(std::exchange(found, {}), Sync::kLater);
      }
    };
    in_pieces({*lacking.begin(), *lacking.rbegin()}, kStepTicks, [&](TickRange step) {
      std::ranges::for_each(history_.available_publications(step.first, step.last), add);
    });
    pass_over_other_engines(lacking);
    if (!lacking.empty()) {
      computed_ += lacking.size();
      replay_ticks(history_, {*lacking.begin(), *lacking.rbegin()}, add);
    }
    reports_.append(found, Sync::kLater);
    reports_.files().sync();
  }

  // Throws Error unless their reports have expired, or were never stored because of a stop.
  void pass_over_other_engines(std::set<TickNumber>& lacking) {
    lacking.erase(lacking.begin(), lacking.upper_bound(unreplayable_through_));
    if (lacking.empty()) {
      return;
    }
    TickNumber excused_until = history_.floors().reports;
    for (const Cut& cut : history_.available_cuts(*lacking.begin(), *lacking.rbegin())) {
      const TickNumber tick = cut.tick.number;
      if (cut.engine_version != engine::kEngineVersion && lacking.erase(tick) != 0) {
        ++left_out_;
        if (tick >= history_.floors().reports) {
          await(span_of(tick));
        }
        if (tick >= excused_until && tick <= history_.last_published()) {
          excused_until = pass_over_upgrade(history_, tick);
        }
      }
    }
  }

  History& history_;
  FileSystem& files_;
  Path folder_;
  ArchiveLabel label_;
  std::unique_ptr<FileLock> lock_;
  CutStore cuts_;
  BlockStore blocks_;
  ReportLog reports_;
  CheckpointStore checkpoints_;
  ArchivedReports notes_;
  std::vector<EarlierStretch> earlier_;
  TickNumber unreplayable_through_ = 0;
  std::uint64_t computed_ = 0;
  std::uint64_t left_out_ = 0;
};

TickRange widen(Archive& out, History& history, const TimeRange& times, TickRange range,
                bool expires, const Progress& on_progress) {
  const TickRange held{out.first_tick(), out.last_tick()};
  if (out.has_holes()) {
    range.first = std::max(range.first, held.first + 1);
  } else if (times.from && range.first < history.floors().receptions) {
    // Where that time has expired, only the archive can tell its tick.
    range.first = std::max(range.first, out.last_tick_before(*times.from) + 1);
    if (range.first <= held.first && held.first > 1 &&
        (expires || held.first <= history.floors().receptions)) {
      history.notify("what lies before the archive's start has expired, and is not added");
      range.first = held.first + 1;
    }
  }
  // An earlier release may have left out the reports of its last half second.
  const TickNumber last_span = held.last - std::min(held.last, kSpanTicks);
  const TickNumber mended = times.from ? std::min(range.first, last_span) : last_span;
  out.withdraw_what_was_skipped({std::max(last_span, held.first), held.last});
  out.mend_what_was_left_out(mended);
  out.mend_reports({mended, held.last});
  if (range.last > held.last) {
    out.copy({held.last + 1, range.last}, on_progress);
  }
  // This comes last, so that a past which cannot be had does not stop the backup.
  TickRange added{held.last + 1, range.last};
  // Its first tick is only the checkpoint's, unless history began there.
  const bool earlier = times.from ? range.first <= held.first : range.last < held.first;
  if (earlier && !out.has_holes() && held.first > 1 &&
      range.first + (times.from ? 0 : 1) <= held.first) {
    out.require_same(history.cut(held.first));
    added = {out.begin_with({range.first, held.first}, !times.from, on_progress),
             range.last > held.last ? range.last : held.first - 1};
  }
  return added;
}

TickRange add(History& history, const TimeRange& times, FileSystem& files, const Path& folder,
              const Progress& on_progress, std::optional<Duration> keep) {
  const WallTime head_time = history.head().tick.time;
  const WallTime to = times.to.value_or(head_time - Duration(head_time.ns) % 1h);
  Archive out(history, files, folder);
  out.mend_notes();
  if (times.from && to <= *times.from) {
    throw BadRange("{}", times.to ? "the time range ends before it starts"
                                  : "no hour has ended since that time; give --to as well");
  }
  if (!times.to && history.last_tick_before(to) < history.floors().receptions) {
    if (out.has_missed_the_retention()) {
      throw BadRange("all that came before the last whole hour has expired; give --to");
    }
    return {};
  }
  TickRange range = history.ticks_of({times.from, to}, history.floors().receptions);
  if (range.empty()) {
    throw BadRange("these folders hold nothing of that time range");
  }
  if (keep && range.last >= history.floors().receptions) {
    const TickNumber first = first_tick_within(history, *keep, history.cut(range.last).tick);
    if (out.is_new() ? !history.checkpoint_ticks(history.floors().receptions, first).empty()
                     : times.from.has_value()) {
      range.first = std::clamp(first + 1, range.first, range.last);
    }
  }
  TickRange added = range;
  if (out.has_missed_the_retention()) {
    added.first = out.begin_with({history.floors().receptions, range.last}, true, on_progress);
  } else if (out.is_new()) {
    added.first = out.begin_with(range, !times.from && range.first == history.floors().receptions,
                                 on_progress);
  } else {
    added = widen(out, history, times, range, keep.has_value(), on_progress);
  }
  out.mend_notes();  // A new archive has none yet.
  out.add_older_reports();
  out.tell_of_reports();
  return added;
}

bool has_a_sound_source(History& history, FileSystem& files, const Path& folder) try {
  return Archive(history, files, folder).can_read_what_follows();
} catch (const Error&) {
  return false;
}

}  // namespace

TickRange archive(History& history, const TimeRange& times, FileSystem& files, const Path& folder,
                  const Progress& on_progress, std::optional<Duration> keep) {
  const Path out = (folder / "").parent_path();
  std::optional<TickRange> added;
  while (!added) {
    try {
      added = add(history, times, files, out, on_progress, keep);
    } catch (const BadRange&) {
      throw;
    } catch (const Error& error) {
      if (!keep || !has_a_sound_source(history, files, out) || !expire_archive(files, out, *keep)) {
        throw;
      }
      history.notify(fmt::format("{}; trying again, now that --keep has made room", error.what()));
    }
  }
  if (keep && !files.list(out / kCutsFolder).empty()) {
    expire_archive(files, out, *keep);
  }
  return *added;
}

}  // namespace wam::recording
