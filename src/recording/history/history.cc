// How History opens its folders, and settles where it ends.
#include "recording/history/history.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "recording/history/time_text.h"
#include "recording/lineage.h"
#include "recording/newest_state.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

// No longer than an operator would call the present.
constexpr TickNumber kListingTicks = 3s / engine::kTickLength;
// Retention would take the oldest spans from under a reader that begins there. This many files give
// it a lead of about half an hour, and take at most 192 descriptors for all kinds and folders.
constexpr std::size_t kMostHeldOfAKind = 16;

bool by_number(const engine::Tick& a, const engine::Tick& b) { return a.number < b.number; }

}  // namespace

History::History(FileSystem& files, std::span<const Path> folders, Notify notify, Source source)
    : files_(files), notify_(std::move(notify)) {
  if (source == Source::kCluster && folders.size() > 2) {
    most_failing_ = (folders.size() - 1) / 2;
  }
  // Nodes may be running. In this order, whatever is seen rests on things that are seen too.
  for (const Path& path : folders) {
    Folder& folder = folders_.emplace_back();
    folder.path = (path / "").parent_path();
    folder.on_read_error = [this, &folder](const Error& error) { do_without(folder, error); };
    // A node that is started on an archive writes its floors.
    if (has_been_an_archive(files, folder.path)) {
      folder.began_on_archive =
          std::ranges::count(files.list(folder.path), kFloorsFile, &FolderEntry::name) != 0;
      folder.is_archive = !folder.began_on_archive;
    }
    folder.reports.emplace(files, folder.path, folder.on_read_error);
    folder.checkpoints.emplace(files, folder.path, folder.on_read_error);
  }
  for (Folder& folder : folders_) {
    folder.cuts.emplace(files, folder.path, folder.on_read_error);
  }
  for (Folder& folder : folders_) {
    folder.blocks = std::make_unique<BlockStore>(files, folder.path, folder.on_read_error);
    for (SpanFiles* kind :
         {&folder.reports->files(), &folder.cuts->files(), &folder.blocks->packs().files()}) {
      kind->hold_oldest(std::min(kMostHeldOfAKind, kMostHeldOfAKind * 4 / folders_.size()));
    }
  }
  read_labels();
  find_ends();
  if (source == Source::kCluster) {
    end_where_two_folders_do();
  }
  floors_ = {kept(&Floors::receptions).front().first, kept(&Floors::reports).front().first};
  require_one_history();
}

// Any one node's folder may be absent, so it may as well be unreadable. Only an archive itself can
// say how far it goes.
void History::do_without(const Folder& folder, const Error& error) {
  const bool has_twin = std::ranges::any_of(folders_, [&](Folder& other) {
    return other.path != folder.path && !other.is_archive && other.cuts->files().bytes() != 0;
  });
  const std::scoped_lock held(failing_mutex_);
  if (folder.is_archive || !has_twin ||
      (!failing_.contains(&folder) && failing_.size() == most_failing_)) {
    throw Error(error);
  }
  if (failing_.insert(&folder).second) {
    notify_(fmt::format("{}; the other folders stand in for this one", error.what()));
  }
}

std::optional<Settings> History::settings_of(const Folder& folder) const {
  const Path path = folder.path / kSettingsFile;
  if (auto stored = read_value<Settings>(files_, path, kSettingsFormat, folder.on_read_error)) {
    return stored;
  }
  std::optional<Settings> found = settings_in_history(*folder.cuts, *folder.checkpoints);
  if (found && folder.is_archive) {
    notify_(fmt::format("{}: is missing or damaged, so those of its last tick stand in",
                        path.string()));
  }
  return found;
}

void History::read_labels() {
  const Folder* named = nullptr;
  for (Folder& folder : folders_) {
    if (std::optional<Settings> settings = settings_of(folder)) {
      if (named != nullptr && settings->cluster != settings_.cluster) {
        throw Error("{} and {} belong to different clusters", named->path.string(),
                    folder.path.string());
      }
      folder.settings_since = settings->since;
      folder.lineage = settings->lineage;
      if (named == nullptr || settings->since > settings_.since) {
        settings_ = std::move(*settings);
      }
      named = &folder;
    }
    const auto floors =
        read_value<Floors>(files_, folder.path / kFloorsFile, kFloorsFormat, folder.on_read_error);
    folder.floors = folder.floors.at_least(floors.value_or(Floors{}));
    if (auto label = read_archive_label(files_, folder.path, folder.on_read_error)) {
      if (folder.is_archive) {  // A node that began on it has floors of its own.
        const TickNumber head = folder.cuts->head().value_or(Cut{}).tick.number;
        folder.floors = archive_floors(files_, folder.path, *label, head, folder.on_read_error);
        folder.earlier = read_earlier_stretches(files_, folder.path, folder.on_read_error);
      }
      // Its first tick is a checkpoint's, whose reports it could not compute.
      if (folder.floors.reports == label->first &&
          folder.reports->sound_ticks(label->first, label->first).empty()) {
        ++folder.floors.reports;
      }
      archived_skips_.insert(archived_skips_.end(), label->skips.begin(), label->skips.end());
    }
  }
}

void History::find_ends() {
  std::size_t with_cuts = 0;
  bool with_archive = false;
  for (Folder& folder : folders_) {
    folder.head = folder.cuts->head();
    folder.first_cut = folder.cuts->first_tick();
    if (!folder.head) {
      notify_(fmt::format("{}: holds no recording", folder.path.string()));
    } else if (++with_cuts == 1 || folder.head->position() > head_.position()) {
      head_ = *folder.head;
    }
    folder.last_published = folder.reports->last().value_or(engine::Tick{});
    with_archive = with_archive || folder.is_archive;
    // An interrupted archive has reports past its end, and those of its last cut may be void.
    if (folder.is_archive) {
      const engine::Tick end = folder.head ? folder.head->tick : engine::Tick{};
      folder.last_published = std::min(folder.last_published, end, by_number);
    }
    last_published_ = std::max(last_published_, folder.last_published, by_number);
  }
  if (with_cuts == 0) {
    throw Error("no folder holds a recording; name the nodes' own data folders, as in D/n1 D/n2");
  }
  if (!with_archive && with_cuts + 1 < settings_.members.size()) {
    notify_(fmt::format("only {} of the {} nodes' folders are here, so the end may be missing",
                        with_cuts, settings_.members.size()));
  }
  eras_.push_back(era(head_.epoch));
}

// The folders were listed one after another, so the last may alone have the last few ticks. One
// that is further ahead than that has no peer that is up to date, and counts by itself.
void History::end_where_two_folders_do() {
  const auto runner_up = [&](const engine::Tick& best, const auto& end_of) {
    std::vector<engine::Tick> ends;
    for (const Folder& folder : folders_) {
      if (folder.head && folder.head->epoch == head_.epoch &&
          end_of(folder).number + kListingTicks > best.number) {
        ends.push_back(end_of(folder));
      }
    }
    std::ranges::sort(ends, std::greater{}, &engine::Tick::number);
    return ends.size() > 1 ? ends[1] : best;
  };
  const engine::Tick end = runner_up(head_.tick, [](const Folder& one) { return one.head->tick; });
  const engine::Tick published =
      runner_up(last_published_, [](const Folder& one) { return one.last_published; });
  last_published_ = end == head_.tick ? published : std::min(published, end, by_number);
  for (const Folder& folder : folders_) {
    if (folder.head && folder.head->position() == Position{head_.epoch, end.number}) {
      head_ = *folder.head;
    }
  }
}

// What was published was settled, so it is in no dead fork. After a restore from an older copy, or
// a start on empty disks, the same ticks are numbered again at other times, perhaps in the same
// epochs.
bool History::is_replaced(const Folder& folder, const Folder& other) const {
  const engine::Tick& last = folder.last_published;
  const TickNumber tick = last.number - (folder.is_archive && last.number > 0 ? 1 : 0);
  const auto knows_lineage = [](const Folder& one) {
    return one.head && one.head->epoch <= one.settings_since.epoch;
  };
  if (knows_lineage(folder) && knows_lineage(other) && *other.head == head_ &&
      is_complete(other.lineage) && tick > last_common_tick(folder.lineage, other.lineage)) {
    return true;
  }
  if (tick > head_.tick.number) {
    return last.time < head_.tick.time && folder.head && folder.head->epoch < head_.epoch;
  }
  const std::vector<engine::Publication> stored = folder.reports->read(tick, tick);
  return !stored.empty() &&
         std::ranges::any_of(other.cuts->read_all(tick, tick), [&](const Cut& cut) {
           return cut.epoch == epoch_of(tick) && cut.tick.time != stored.front().tick.time;
         });
}

void History::require_one_history() {
  for (const Folder& folder : folders_) {
    const engine::Tick& last = folder.last_published;
    if (std::ranges::any_of(folders_,
                            [&](const Folder& other) { return is_replaced(folder, other); })) {
      throw Error(
          "{} holds reports up to {} that the other folders' history has replaced, as after a "
          "restore; read it by itself",
          folder.path.string(), time_text(last.time));
    }
  }
}

}  // namespace wam::recording
