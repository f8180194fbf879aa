#include "recording/recording.h"

#include <algorithm>
#include <functional>
#include <mutex>
#include <ranges>

#include "base/contains.h"
#include "base/error.h"
#include "recording/archive_label.h"
#include "recording/block_store.h"
#include "recording/checkpoint_store.h"
#include "recording/cut_salvage.h"
#include "recording/cut_store.h"
#include "recording/kept_settings.h"
#include "recording/lineage_mark.h"
#include "recording/newest_state.h"
#include "recording/report_log.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

// For etcd's 0.2 GB, and for cuts, which take 0.4 GB a day on three nodes. A small disk gives an
// eighth.
std::uint64_t reserve_bytes(const Space& space) {
  return std::min(space.capacity_bytes / 8, std::uint64_t{2} << 30);
}

// With the size of the files that it speaks for. Those only grow, until they fall below a floor.
struct StoredAuditLog {
  Bytes log;
  Span receptions_from = 0;
  Span reports_from = 0;
  Span last_span = 0;
  std::vector<std::uint64_t> bytes;
};

// An archive that a node is started on becomes a data folder, with its first tick as its floors.
Floors read_floors(FileSystem& files, const Path& folder, const CutStore& cuts) {
  const auto label = read_archive_label(files, folder);
  auto floors = read_value<Floors>(files, folder / kFloorsFile, kFloorsFormat);
  if (label && !floors) {
    floors = archive_floors(files, folder, *label, cuts.head().value_or(Cut{}).tick.number);
    replace_file(files, folder / kFloorsFile, kFloorsFormat, serial::encode(*floors));
  }
  return floors.value_or(Floors{});
}

constexpr auto kNever = [](const auto&) { return false; };
constexpr auto kIfFound = [](const auto& found) { return static_cast<bool>(found); };

auto if_one_for_each(TickNumber first, TickNumber last) {
  return [=](const auto& found) { return found.size() > last - first; };
}

}  // namespace

struct Recording::Parts {
  FileSystem& files;
  Path folder;
  std::unique_ptr<FileLock> lock = claim_folder(files, folder);
  Origin origin = find_origin(files, folder);  // Before an archive is given floors.
  ReadErrors errors;
  BlockStore blocks{files, folder, errors.listener()};
  CutStore cuts{files, folder, errors.listener()};
  ReportLog reports{files, folder, errors.listener()};
  CheckpointStore checkpoints{files, folder, errors.listener()};
  std::mutex saving_settings;
  std::mutex floors_mutex;
  Floors floors = read_floors(files, folder, cuts);
  LineageMark lineage{files, folder, {cuts, reports, checkpoints, errors}, settings()};

  // Reports and checkpoints are reached through these, so that none is of another history.
  ReportLog& own_reports() {
    lineage.apply();
    return reports;
  }
  CheckpointStore& own_checkpoints() {
    lineage.apply();
    return checkpoints;
  }

  std::optional<Settings> settings() {
    if (auto stored = read_value<Settings>(files, folder / kSettingsFile, kSettingsFormat)) {
      return stored;
    }
    return errors.check([&] { return settings_in_history(cuts, checkpoints); }, kNever);
  }

  std::uint64_t free_bytes() const {
    const Space space = files.space(folder);
    return space.free_bytes - std::min(space.free_bytes, reserve_bytes(space));
  }

  void require_room(std::uint64_t bytes) const {
    if (free_bytes() <= bytes) {
      throw Error("{}: the disk is full, but for the reserve for cuts and checkpoints",
                  folder.string());
    }
  }

  // The last span is counted apart, so that its growth hides no loss before it.
  std::vector<std::uint64_t> bytes_under(const StoredAuditLog& log) {
    std::vector<std::uint64_t> bytes;
    const auto add = [&](const SpanFiles& kind, Span first) {
      const Span last = std::max(first, log.last_span);
      bytes.push_back(kind.bytes_in(first, last));
      bytes.push_back(kind.bytes_in(last, last + 1));
    };
    add(blocks.packs().files(), log.receptions_from);
    add(reports.files(), log.reports_from);
    add(cuts.files(), std::min(log.receptions_from, log.reports_from));
    return bytes;
  }

  // Keeps the newest two, and the first of each span. Only the last few can be surplus, unless
  // repair has added one. With no room, history gives way to the present.
  void thin_checkpoints(TickNumber saved) {
    const std::vector<TickNumber> ticks = checkpoints.ticks();
    const bool full = free_bytes() == 0;
    for (std::size_t i = 1; i + 2 < ticks.size(); ++i) {
      const bool just_superseded = i + 3 == ticks.size() && saved == ticks.back();
      const bool is_surplus =
          span_of(ticks[i]) == span_of(ticks[i - 1]) && !checkpoints.is_unreadable(ticks[i - 1]);
      if (is_surplus || (full && just_superseded)) {
        checkpoints.remove(ticks[i]);
      }
    }
  }

  // Those since the newest checkpoint lie in the last two spans.
  void mend_recent_cuts() {
    const std::vector<Span> spans = cuts.files().spans();
    for (const Span span :
         spans | std::views::drop(std::max<std::ptrdiff_t>(std::ssize(spans) - 2, 0))) {
      for (const Cut& cut : salvage_cuts(cuts.files(), span)) {
        if (!contains(cuts.read_all(cut.tick.number, cut.tick.number), cut)) {
          cuts.append({&cut, 1});
        }
      }
    }
  }

  void save_floors(Floors next) {
    replace_file(files, folder / kFloorsFile, kFloorsFormat, serial::encode(next));
    const std::scoped_lock held(floors_mutex);
    floors = next;
  }
};

Recording::Recording(FileSystem& files, const std::filesystem::path& folder)
    : parts_(new Parts{files, (folder / "").parent_path()}) {
  parts_->blocks.intake().take_over();
  parts_->blocks.packs().files().sync_inherited();
  parts_->cuts.files().sync_inherited();
  parts_->checkpoints.remove_unfinished();
  if (const auto stored = settings(); stored && stored->members.size() == 1) {
    parts_->mend_recent_cuts();
  }
  static_cast<void>(head());  // History would fork before a head that is not seen.
}

Recording::~Recording() = default;

void Recording::append_blocks(std::span<const Block> blocks) {
  if (blocks.empty()) {
    return;
  }
  std::uint64_t bytes = 0;
  for (const Block& block : blocks) {
    bytes += block.traffic->size();
  }
  parts_->require_room(bytes);
  parts_->blocks.intake().append(blocks);
}

std::optional<Block> Recording::read_block(BlockId id, TickNumber tick,
                                           std::string* failure) const {
  auto traffic =
      parts_->errors.check([&] { return parts_->blocks.read(id, tick); }, kIfFound, failure);
  return traffic ? std::optional(Block{id, std::move(traffic)}) : std::nullopt;
}

void Recording::append_cuts(std::span<const Cut> cuts, const Lineage& of, TickNumber reached) {
  parts_->lineage.append_cuts(cuts, of, reached);
}

std::optional<Cut> Recording::head() const {
  return parts_->errors.check([&] { return parts_->cuts.head(); }, kNever);
}

std::vector<Cut> Recording::read_cuts(TickNumber first, TickNumber last,
                                      std::string* failure) const {
  parts_->lineage.apply_to_cuts();
  return parts_->errors.check([&] { return parts_->cuts.read(first, last); },
                              if_one_for_each(first, last), failure);
}

void Recording::sync_publications() { parts_->reports.files().sync(); }

void Recording::save_checkpoint(const Checkpoint& checkpoint) {
  // A restart computes publications again only from the checkpoint on.
  sync_publications();
  parts_->own_checkpoints().save(checkpoint);
  parts_->thin_checkpoints(checkpoint.tick.number);
}

std::optional<Checkpoint> Recording::newest_checkpoint() const {
  parts_->lineage.apply();
  return parts_->errors.check([&] { return newest_sound(parts_->checkpoints); }, kIfFound);
}

void Recording::append_publications(std::span<const engine::Publication> publications) {
  // Without room for cuts the cluster could not even be told to keep less.
  if (const Space space = parts_->files.space(parts_->folder);
      !publications.empty() && space.free_bytes < reserve_bytes(space) / 2) {
    throw Error("{}: the disk is full, but for the reserve for cuts and checkpoints",
                parts_->folder.string());
  }
  parts_->own_reports().append(publications, Sync::kLater);
}

std::vector<engine::Publication> Recording::read_publications(std::uint64_t seq,
                                                              std::size_t limit) const {
  return parts_->errors.check([&] { return parts_->own_reports().read_from_seq(seq, limit); },
                              [](const auto& found) { return !found.empty(); });
}

std::optional<engine::Publication> Recording::publication_before(std::uint64_t seq) const {
  return parts_->errors.check([&] { return parts_->own_reports().read_before_seq(seq); }, kNever);
}

void Recording::follow(const Settings& settings) { parts_->lineage.follow(settings); }

void Recording::set_aside_replaced() {
  try {
    parts_->lineage.apply();
  } catch (const Error&) {
    // Whoever needs them is told, and the next call tries again.
  }
}

void Recording::save_settings(const Settings& settings) {
  follow(settings);
  const std::scoped_lock saving(parts_->saving_settings);
  replace_file(parts_->files, parts_->folder / kSettingsFile, kSettingsFormat,
               serial::encode(settings));
}

std::optional<Settings> Recording::settings() const { return parts_->settings(); }

void Recording::save_promise(std::uint32_t epoch) {
  replace_file(parts_->files, parts_->folder / kPromiseFile, kPromiseFormat, serial::encode(epoch));
}

std::uint32_t Recording::promise() const {
  return read_value<std::uint32_t>(parts_->files, parts_->folder / kPromiseFile, kPromiseFormat)
      .value_or(0);
}

Origin Recording::note_origin() {
  try {
    if (!read_file(parts_->files, parts_->folder / kOriginFile, kOriginFormat,
                   [](const Error&) {})) {
      save_origin(parts_->files, parts_->folder, parts_->origin);
    }
  } catch (const Error&) {
    // A node must start on a full disk too.
  }
  return parts_->origin;
}

void Recording::set_origin(Origin origin) {
  try {
    if (parts_->origin != origin) {
      save_origin(parts_->files, parts_->folder, origin);
      parts_->origin = origin;
    }
  } catch (const Error&) {
    // The next call tries again. Until then, the worst is a leap of `seq` that was not needed.
  }
}

void Recording::save_last_reports(const LastReports& last) {
  replace_file(parts_->files, parts_->folder / kLastReportsFile, kLastReportsFormat,
               serial::encode(last));
}

void Recording::remove_last_reports() {
  parts_->files.remove(parts_->folder / kLastReportsFile);
  parts_->files.sync_folder(parts_->folder);
}

std::optional<LastReports> Recording::last_reports() const {
  parts_->lineage.apply();
  return read_value<LastReports>(parts_->files, parts_->folder / kLastReportsFile,
                                 kLastReportsFormat);
}

DiskUse Recording::disk_use() const {
  Parts& parts = *parts_;
  return {parts.blocks.intake().bytes() + parts.blocks.packs().files().bytes() +
              parts.cuts.files().bytes() + parts.reports.files().bytes() +
              parts.checkpoints.bytes(),
          parts.free_bytes()};
}

std::vector<BlockId> Recording::pack_blocks(std::span<const Cut> cuts,
                                            std::span<const Block> fetched, std::string* failure) {
  if (!fetched.empty()) {
    parts_->require_room(0);  // Packing what is here may use the reserve, as it frees more.
  }
  const auto among_fetched = [&](BlockId id, TickNumber) {
    const auto block = std::ranges::find(fetched, id, &Block::id);
    return block == fetched.end() ? nullptr : block->traffic;
  };
  return parts_->errors.check([&] { return parts_->blocks.pack(cuts, among_fetched); },
                              [](const auto& missing) { return missing.empty(); }, failure);
}

void Recording::tidy_intake(TickNumber now) { parts_->blocks.intake().tidy(now); }

std::vector<engine::Publication> Recording::publications_between(TickNumber first, TickNumber last,
                                                                 std::string* failure) const {
  return parts_->errors.check([&] { return parts_->own_reports().read(first, last); },
                              if_one_for_each(first, last), failure);
}

std::vector<TickNumber> Recording::published_ticks(TickNumber first, TickNumber last,
                                                   std::string* failure) const {
  return parts_->errors.check([&] { return parts_->own_reports().sound_ticks(first, last); },
                              if_one_for_each(first, last), failure);
}

void Recording::restore_publications(std::span<const engine::Publication> publications) {
  parts_->require_room(0);
  parts_->own_reports().append(publications, Sync::kNow);
}

std::optional<Checkpoint> Recording::checkpoint_between(TickNumber first, TickNumber last,
                                                        std::string* failure) const {
  CheckpointStore& checkpoints = parts_->own_checkpoints();
  const auto first_sound = [&]() -> std::optional<Checkpoint> {
    for (const TickNumber tick : checkpoints.ticks(first, last)) {
      if (auto checkpoint = checkpoints.read(tick)) {
        return checkpoint;
      }
      if (!checkpoints.is_unreadable(tick)) {
        checkpoints.remove(tick);  // Or thinning would keep it in place of a sound one.
      }
    }
    return std::nullopt;
  };
  return parts_->errors.check(first_sound, kIfFound, failure);
}

void Recording::uncache(TickNumber tick) const {
  parts_->blocks.packs().files().uncache(span_of(tick));
  parts_->cuts.files().uncache(span_of(tick));
  parts_->reports.files().uncache(span_of(tick));
}

void Recording::drop_caches() const {
  parts_->blocks.packs().forget();
  parts_->cuts.forget();
  parts_->reports.forget();
}

TickNumber Recording::last_tick_by(WallTime time) const { return parts_->cuts.last_tick_by(time); }

TickNumber Recording::replayable_span_start_by(TickNumber tick) const {
  const std::vector<TickNumber> ticks = parts_->checkpoints.ticks(0, tick);
  return ticks.empty() ? 0 : first_tick_of(span_of(ticks.back()));
}

TickNumber Recording::first_tick() const {
  const TickNumber floor = std::max<TickNumber>(floors().cuts(), 1);
  return parts_->errors.check([&] { return parts_->cuts.first_tick(); },
                              [&](TickNumber first) { return first != 0 && first <= floor; });
}

Floors Recording::floors() const {
  const std::scoped_lock held(parts_->floors_mutex);
  return parts_->floors;
}

void Recording::delete_below(Floors floors) {
  Parts& parts = *parts_;
  const Floors before = this->floors();
  floors = floors.at_least(before);
  try {
    if (floors != before) {
      parts.save_floors(floors);  // First, so that a reader never takes what is deleted for a loss.
    }
  } catch (const Error&) {
    // A disk with no byte free has room for them only afterwards.
  }
  parts.blocks.packs().files().remove_before(span_of(floors.receptions));
  parts.blocks.intake().remove_set_aside_before(floors.receptions);
  parts.reports.files().remove_before(span_of(floors.reports));
  parts.lineage.remove_set_aside_before(floors.cuts());
  try {
    keep_settings_for(span_of(floors.cuts()), parts.files, parts.folder, parts.cuts);
  } catch (const Error&) {
    // Other nodes keep them too, and a failing disk must still be freed.
  }
  parts.cuts.files().remove_before(span_of(floors.cuts()));
  if (floors.receptions > 0) {
    for (const TickNumber tick : parts.checkpoints.ticks(0, floors.receptions - 1)) {
      parts.checkpoints.remove(tick);
    }
  }
  if (floors != before) {
    drop_caches();  // An open file keeps its space.
  }
  if (floors != this->floors()) {
    parts.save_floors(floors);
  }
}

std::optional<Settings> Recording::kept_settings_by(TickNumber tick) const {
  return recording::kept_settings_by(parts_->files, parts_->folder, tick);
}

void Recording::keep_settings(const Settings& settings) {
  recording::keep_settings(parts_->files, parts_->folder, settings);
}

void Recording::lower_floors(Floors floors) { parts_->save_floors(this->floors().at_most(floors)); }

Footprint Recording::footprint_from(TickNumber span_start) const {
  Parts& parts = *parts_;
  const Span span = span_of(span_start);
  Footprint footprint{
      parts.blocks.packs().files().bytes_in(span) + parts.cuts.files().bytes_in(span),
      parts.reports.files().bytes_in(span)};
  // The newest two will be replaced, not added to.
  const std::vector<TickNumber> ticks = parts.checkpoints.ticks(span_start);
  for (std::size_t i = 0; i + 2 < ticks.size(); ++i) {
    footprint.reception_bytes += parts.checkpoints.bytes_of(ticks[i]);
  }
  return footprint;
}

void Recording::save_audit_log(const Bytes& log, TickNumber last) {
  parts_->reports.files().sync();
  StoredAuditLog stored{log, span_of(floors().receptions), span_of(floors().reports),
                        span_of(last)};
  stored.bytes = parts_->bytes_under(stored);
  replace_file(parts_->files, parts_->folder / kAuditFile, kAuditFormat, serial::encode(stored));
}

Bytes Recording::audit_log() const {
  parts_->blocks.packs().files().notice_losses();
  parts_->cuts.files().notice_losses();
  parts_->reports.files().notice_losses();
  // One that cannot be read costs only another audit.
  auto stored = read_value<StoredAuditLog>(parts_->files, parts_->folder / kAuditFile, kAuditFormat,
                                           parts_->errors.listener());
  const bool whole = stored && std::ranges::equal(parts_->bytes_under(*stored), stored->bytes,
                                                  std::greater_equal{});
  return whole ? std::move(stored->log) : Bytes{};
}

}  // namespace wam::recording
