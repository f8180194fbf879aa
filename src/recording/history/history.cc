#include "recording/history/history.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/contains.h"
#include "base/error.h"
#include "recording/history/time_text.h"
#include "recording/kept_settings.h"
#include "recording/lineage.h"
#include "recording/newest_state.h"
#include "recording/whole_file.h"

namespace wam::recording {
namespace {

// A skip is recorded within seconds of its tick, unless the nodes that would report it are down.
constexpr TickNumber kSkipHorizon = 1h / engine::kTickLength;
// No longer than an operator would call the present.
constexpr TickNumber kListingTicks = 3s / engine::kTickLength;
// A running node moves a block at most twice: it sets it aside, and packs it.
constexpr int kBlockSearches = 3;
// A repaired block lies in another pack than its neighbours.
constexpr std::size_t kMostReaders = 3;
// Retention would take the oldest spans from under a reader that begins there. This many files give
// it a lead of about half an hour, and take at most 192 descriptors for all kinds and folders.
constexpr std::size_t kMostHeldOfAKind = 16;

// Adds what `read` gives for each folder, until no tick of the range is lacking.
template <class Item, class Folders, class Read>
std::vector<Item> merge(Folders& folders, TickNumber first, TickNumber last, Read read) {
  std::map<TickNumber, Item> by_tick;
  for (auto& folder : folders) {
    if (first <= last && by_tick.size() <= last - first) {
      for (Item& item : read(folder)) {
        by_tick.try_emplace(item.tick.number, std::move(item));
      }
    }
  }
  std::vector<Item> items;
  items.reserve(by_tick.size());
  for (auto& [tick, item] : by_tick) {
    items.push_back(std::move(item));
  }
  return items;
}

bool by_number(const engine::Tick& a, const engine::Tick& b) { return a.number < b.number; }

// Not through Cut::blocks(), so that an absurd count fails at its first block and needs no memory.
template <class Visit>
void each_block_id(const Cut& cut, Visit visit) {
  for (const GatewayReach& gateway : cut.gateways) {
    for (std::uint32_t back = gateway.count; back > 0; --back) {
      visit(BlockId{gateway.source, gateway.reach - back + 1});
    }
  }
}

template <class Accept>
bool offer(BlockId id, const std::shared_ptr<PackReader>& pack, const Accept& accept) {
  const std::optional<std::size_t> place = pack->claim(id);
  return place && accept({id, pack, *place});
}

}  // namespace

std::size_t FoundBlock::about_how_many() const {
  constexpr std::size_t kUsualReceptionBytes = 7;
  return (pack ? pack->usual_bytes() : unpacked->size()) / kUsualReceptionBytes;
}

SharedBytes FoundBlock::take() {
  auto block = pack ? pack->take(place) : std::nullopt;
  return block ? share(std::move(*block)) : std::move(unpacked);
}

std::optional<engine::Traffic> FoundBlock::decode() {
  const SharedBytes block = take();
  return block ? decode_traffic(*block) : std::nullopt;
}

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

// Any node's floor shows what has expired, unless it is only where its archive began, and another
// node holds more.
TickNumber History::floor_of_nodes(TickNumber Floors::*floor) const {
  TickNumber expired = 0;
  TickNumber highest = 0;
  TickNumber oldest_held = head_.tick.number + 1;
  for (const Folder& folder : folders_) {
    if (folder.is_archive) {
      continue;
    }
    const TickNumber own = folder.floors.*floor;
    highest = std::max(highest, own);
    expired = std::max(expired, folder.began_on_archive ? 0 : own);
    if (folder.head) {
      expired = std::max(expired, folder.head->floors.*floor);
      oldest_held = std::min(oldest_held, std::max(own, folder.first_cut));
    }
  }
  return std::max(expired, std::min(highest, oldest_held));
}

bool History::has_yet_to_fetch_its_start() const {
  const Floors expired = head_.floors.at_least({1, 1});
  // An archive has no reports of its first tick.
  return std::ranges::any_of(folders_, &Folder::began_on_archive) &&
         (floors_.receptions > expired.receptions || floors_.reports > expired.reports + 1);
}

std::vector<TickRange> History::kept(TickNumber Floors::*floor) const {
  std::vector<TickRange> stretches;
  TickRange of_nodes{floor_of_nodes(floor), 0};
  for (const Folder& folder : folders_) {
    if (folder.head && folder.is_archive) {
      stretches.push_back({folder.floors.*floor, folder.head->tick.number});
      for (const EarlierStretch& stretch : folder.earlier) {
        stretches.push_back({stretch.floors.*floor, stretch.last});
      }
    } else if (folder.head) {
      of_nodes.last = std::max(of_nodes.last, folder.head->tick.number);
    }
  }
  if (of_nodes.last != 0) {
    stretches.push_back(of_nodes);
  }
  std::ranges::sort(stretches, {}, &TickRange::first);
  std::vector<TickRange> joined;
  for (TickRange stretch : stretches) {
    stretch.last = std::min(stretch.last, head_.tick.number);
    if (!joined.empty() && stretch.first <= joined.back().last + 1) {
      joined.back().last = std::max(joined.back().last, stretch.last);
    } else {
      joined.push_back(stretch);
    }
  }
  return joined;
}

std::vector<TickRange> History::parts_of(const TimeRange& times, TickNumber Floors::*floor) {
  const TickRange all = ticks_of(times, floors_.*floor);
  std::vector<TickRange> parts;
  for (TickRange part : times.from ? std::vector{all} : kept(floor)) {
    part.last = std::min(part.last, all.last);
    if (!part.empty() && !parts.empty()) {
      notify_(fmt::format("ticks {} to {} have expired, and were not archived",
                          parts.back().last + 1, part.first - 1));
    }
    if (!part.empty()) {
      parts.push_back(part);
    }
  }
  return parts;
}

TickRange History::ticks_of(const TimeRange& times, TickNumber floor) {
  if (times.from && times.to && *times.from >= *times.to) {
    throw Error("the time range ends before it starts");
  }
  TickRange range{times.from ? last_tick_before(*times.from) + 1 : floor, head_.tick.number};
  if (times.to && *times.to <= head_.tick.time) {
    range.last = last_tick_before(*times.to);
    static_cast<void>(cut(range.last + 1));  // Or the range might only seem to end here.
  }
  if (!times.from && floor > 1) {
    notify_(fmt::format("what came before tick {} has expired, or was not archived", floor));
  }
  if (range.empty() && range.last >= floor && range.first <= head_.tick.number) {
    notify_(fmt::format("no tick lies in the time range; the cluster made none between {} and {}",
                        time_text(cut(range.last).tick.time),
                        time_text(cut(range.first).tick.time)));
  } else if (range.empty() && range.last < head_.tick.number) {
    notify_("no tick lies in the time range, which ends before the first that is here");
  } else if (range.empty() || (times.to && *times.to > head_.tick.time)) {
    notify_(fmt::format("{}the recording ends at {}",
                        range.empty() ? "no tick lies in the time range; " : "",
                        time_text(head_.tick.time)));
  }
  return range;
}

TickNumber History::last_tick_before(WallTime time) {
  TickNumber tick = 0;
  for (const Folder& folder : folders_) {
    tick = std::max(tick, folder.cuts->last_tick_by(time - 1ns));
  }
  // A dead fork may have reached further by then than history did.
  tick = std::min(tick, head_.tick.number);
  while (tick > 0 && cut(tick).tick.time >= time) {
    --tick;
  }
  return tick;
}

void History::require_nothing_after_head() const {
  if (last_published_.number > head_.tick.number) {
    fail_missing(
        fmt::format("the cuts after tick {} ({}), though reports go on to {}", head_.tick.number,
                    time_text(head_.tick.time), time_text(last_published_.time)),
        head_.tick.number);
  }
}

History::Era History::era(std::uint32_t epoch) const {
  Era found{epoch};
  for (const Folder& folder : folders_) {
    std::optional<Cut> start = folder.cuts->first_of(epoch);
    if (start && (!found.start || start->tick.number < found.start->tick.number)) {
      found.start = std::move(start);
    }
  }
  return found;
}

// Across a gap, as between an archive and the nodes' folders, there is no hash to go by.
std::optional<History::Era> History::era_before(const Cut& start) const {
  const TickNumber tick = start.tick.number - 1;
  bool is_gap = true;
  std::optional<Position> newest;
  for (const Folder& folder : folders_) {
    for (const Cut& cut : folder.cuts->read_all(tick, tick)) {
      if (cut.epoch < start.epoch && cut.hash() == start.parent) {
        return era(cut.epoch);
      }
      is_gap = false;
    }
    const std::optional<Cut> before = tick > 0 ? folder.cuts->newest_before(tick) : std::nullopt;
    if (before && before->epoch < start.epoch) {
      newest = std::max(newest, std::optional(before->position()));
    }
  }
  return is_gap && newest ? std::optional(era(newest->epoch)) : std::nullopt;
}

// An epoch has one chain, so parent hashes need following only where epochs meet.
std::optional<std::uint32_t> History::epoch_of(TickNumber tick) const {
  const auto holds_tick = [&](const Era& one) {
    return one.start && one.start->tick.number <= tick;
  };
  while (!eras_end_ && eras_.back().start && !holds_tick(eras_.back())) {
    const std::optional<Era> earlier = era_before(*eras_.back().start);
    eras_end_ = !earlier;
    if (earlier) {
      eras_.push_back(*earlier);
    }
  }
  const auto found = std::ranges::find_if(eras_, holds_tick);
  return found == eras_.end() ? std::nullopt : std::optional(found->epoch);
}

std::vector<Cut> History::available_cuts(TickNumber first, TickNumber last) const {
  last = std::min(last, head_.tick.number);
  return merge<Cut>(folders_, first, last, [&](const Folder& folder) {
    std::vector<Cut> cuts = folder.cuts->read_all(first, last);
    std::erase_if(cuts, [&](const Cut& cut) { return cut.epoch != epoch_of(cut.tick.number); });
    return cuts;
  });
}

Cut History::cut(TickNumber tick) { return CutReader(*this, {tick, tick}).next().value(); }

engine::Traffic History::traffic(BlockId id, const Cut& cut) {
  std::optional<engine::Traffic> traffic;
  find_block(id, cut, [&](FoundBlock block) { return (traffic = block.decode()).has_value(); });
  return std::move(traffic).value();
}

SharedBytes History::block(BlockId id, const Cut& cut) {
  SharedBytes bytes;
  find_block(id, cut, [&](FoundBlock found) {
    bytes = found.take();
    return bytes && decode_traffic(*bytes);
  });
  return bytes;
}

SharedBytes History::undecoded_block(BlockId id, const Cut& cut) {
  SharedBytes bytes;
  find_block(id, cut, [&](FoundBlock found) { return (bytes = found.take()) != nullptr; });
  return bytes;
}

std::optional<FoundPack> History::pack(
    TickNumber tick, const std::function<bool(std::span<const BlockId>)>& wanted) {
  std::optional<FoundPack> found;
  const auto consider = [&](const std::vector<BlockId>& ids, const StoredBody& stored) {
    if (!found && stored.extent.edition == kPackFormat.edition() && wanted(ids)) {
      if (std::optional<Bytes> body = stored.read()) {
        found = {ids, std::move(*body)};
      }
    }
  };
  for (auto folder = folders_.begin(); folder != folders_.end() && !found; ++folder) {
    if (!folder->packs) {
      folder->packs.emplace(folder->blocks->packs().files(), kPackFormat);
    }
    folder->packs->each(span_of(tick), consider);
  }
  return found;
}

void History::find_block(BlockId id, const Cut& cut, const Accept& accept) {
  for (int search = 0; search < kBlockSearches; ++search) {
    if (search_folders(id, cut.tick.number, accept)) {
      return;
    }
    for (Folder& folder : folders_) {
      const auto list_again = [&] {
        return std::make_unique<BlockStore>(files_, folder.path, folder.on_read_error);
      };
      if (auto blocks = try_read(folder.on_read_error, list_again)) {
        folder.packs.reset();
        folder.blocks = std::move(*blocks);
      }
    }
  }
  fail_missing(fmt::format("block {:016x}/{} of tick {} ({})", id.source, id.number,
                           cut.tick.number, time_text(cut.tick.time)),
               cut.tick.number);
}

std::optional<engine::Traffic> History::available_traffic(BlockId id, const Cut& cut) {
  std::optional<engine::Traffic> traffic;
  const auto take = [&](FoundBlock block) { return (traffic = block.decode()).has_value(); };
  return search_folders(id, cut.tick.number, take) ? std::move(traffic) : std::nullopt;
}

std::set<Span> History::spans_with_blocks() {
  std::set<Span> spans;
  for (Folder& folder : folders_) {
    std::ranges::copy(folder.blocks->packs().files().spans(), std::inserter(spans, spans.end()));
    if (folder.head) {
      spans.insert(span_of(folder.head->tick.number));  // Its last blocks are not packed yet.
    }
  }
  return spans;
}

void History::each_block(const Cut& cut, const std::function<void(engine::Traffic)>& visit) {
  each_block_id(cut, [&](BlockId id) { visit(traffic(id, cut)); });
}

FoundBlocks History::find_blocks(const Cut& cut) {
  std::vector<std::shared_ptr<PackReader>> earlier;
  for (const Folder& folder : folders_) {
    std::ranges::copy(folder.readers, std::back_inserter(earlier));
  }
  FoundBlocks found;
  each_block_id(cut, [&](BlockId id) {
    find_block(id, cut, [&](FoundBlock block) {
      found.blocks.push_back(std::move(block));
      return true;
    });
  });
  const auto is_packed = [](const FoundBlock& block) { return block.pack != nullptr; };
  const auto is_earlier = [&](const auto& pack) { return contains(earlier, pack); };
  found.begin_afresh = std::ranges::any_of(found.blocks, is_packed) &&
                       std::ranges::none_of(found.blocks, is_earlier, &FoundBlock::pack);
  if (found.begin_afresh) {
    for (Folder& folder : folders_) {
      std::erase_if(folder.readers, is_earlier);
    }
  }
  return found;
}

bool History::Folder::read_on(BlockId id, const Accept& accept) {
  return std::ranges::any_of(readers, [&](const auto& pack) { return offer(id, pack, accept); });
}

bool History::Folder::read_afresh(BlockId id, TickNumber tick, const Accept& accept) {
  if (const std::shared_ptr<PackReader> pack = blocks->packs().open(id, span_of(tick))) {
    if (readers.size() == kMostReaders) {
      readers.pop_back();
    }
    if (offer(id, readers.emplace_front(pack), accept)) {
      return true;
    }
  }
  SharedBytes block = blocks->read(id, tick);
  return block && accept({.id = id, .unpacked = std::move(block)});
}

bool History::search_folders(BlockId id, TickNumber tick, const Accept& accept) {
  for (Folder& folder : folders_) {
    if (folder.read_on(id, accept)) {
      return true;
    }
  }
  for (std::size_t tried = 0; tried < folders_.size(); ++tried) {
    if (folders_[block_folder_].read_afresh(id, tick, accept)) {
      return true;
    }
    block_folder_ = (block_folder_ + 1) % folders_.size();
  }
  return false;
}

std::vector<Skip> History::skips_in(TickRange range) {
  std::set<Skip> skips(archived_skips_.begin(), archived_skips_.end());
  const TickNumber end = std::min(head_.tick.number, range.last + kSkipHorizon);
  for (TickNumber first = range.first; first <= end; first = last_tick_of(span_of(first)) + 1) {
    for (const Cut& cut : available_cuts(first, std::min(end, last_tick_of(span_of(first))))) {
      skips.insert(cut.skips.begin(), cut.skips.end());
    }
  }
  std::erase_if(skips,
                [&](Skip skip) { return skip.tick < range.first || skip.tick > range.last; });
  return {skips.begin(), skips.end()};
}

std::vector<TickNumber> History::checkpoint_ticks(TickNumber first, TickNumber last) const {
  std::set<TickNumber> ticks;
  for (const Folder& folder : folders_) {
    const std::vector<TickNumber> held = folder.checkpoints->ticks(first, last);
    ticks.insert(held.begin(), held.end());
  }
  return {ticks.begin(), ticks.end()};
}

std::size_t History::folders_with_checkpoint(TickNumber first, TickNumber last) const {
  return static_cast<std::size_t>(std::ranges::count_if(folders_, [&](const Folder& folder) {
    return !folder.is_archive && !folder.checkpoints->ticks(first, last).empty();
  }));
}

std::optional<Checkpoint> History::checkpoint(TickNumber tick) {
  for (const Cut& cut : available_cuts(tick, tick)) {
    for (const Folder& folder : folders_) {
      std::optional<Checkpoint> found = folder.checkpoints->read(tick);
      if (found && found->cut == cut.hash() && found->engine_version == cut.engine_version) {
        return found;
      }
    }
  }
  return std::nullopt;
}

std::optional<Settings> History::kept_settings_by(TickNumber tick) const {
  std::optional<Settings> newest;
  for (const Folder& folder : folders_) {
    // One that ends before the tick cannot know of a later change.
    if (folder.head && folder.head->tick.number >= tick) {
      auto kept = recording::kept_settings_by(files_, folder.path, tick, folder.on_read_error);
      if (kept && (!newest || kept->since > newest->since)) {
        newest = std::move(kept);
      }
    }
  }
  return newest;
}

std::vector<engine::Publication> History::available_publications(TickNumber first,
                                                                 TickNumber last) const {
  std::map<TickNumber, WallTime> times;
  for (const Cut& cut : available_cuts(first, last)) {
    times.emplace(cut.tick.number, cut.tick.time);
  }
  return merge<engine::Publication>(folders_, first, last, [&](const Folder& folder) {
    const TickNumber end = folder.is_archive ? std::min(last, folder.last_published.number) : last;
    std::vector<engine::Publication> stored = folder.reports->read(first, end);
    std::erase_if(stored, [&](const engine::Publication& publication) {
      const auto time = times.find(publication.tick.number);
      return time != times.end() && time->second != publication.tick.time;
    });
    return stored;
  });
}

void History::fail_missing(const std::string& what, TickNumber tick,
                           TickNumber Floors::*floor) const {
  for (const TickRange stretch : kept(floor)) {
    if (tick < stretch.first) {
      throw Error("no folder has {}: what came before tick {} has expired, or was not archived",
                  what, stretch.first);
    }
    if (tick <= stretch.last) {
      break;
    }
  }
  for (const Folder& folder : folders_) {
    const auto now =
        read_value<Floors>(files_, folder.path / kFloorsFile, kFloorsFormat, [](const Error&) {});
    if (now && tick < (*now).*floor && tick >= folder.floors.*floor) {
      throw Error("no folder has {}: it has expired since this command began", what);
    }
  }
  throw Error("missing or damaged in every folder: {}", what);
}

std::optional<Cut> CutReader::next() {
  if (range_.empty()) {
    return std::nullopt;
  }
  const TickNumber tick = range_.first++;
  const TickNumber batch_end = std::min(range_.last, last_tick_of(span_of(tick)));
  if (ahead_.empty()) {
    std::ranges::move(history_.available_cuts(tick, batch_end), std::back_inserter(ahead_));
  }
  if (ahead_.empty() || ahead_.front().tick.number != tick) {
    const TickNumber last = ahead_.empty() ? batch_end : ahead_.front().tick.number - 1;
    history_.fail_missing(fmt::format("the cuts of ticks {} to {}", tick, last), tick);
  }
  Cut cut = std::move(ahead_.front());
  ahead_.pop_front();
  if (last_hash_ && cut.parent != *last_hash_) {
    throw Error(
        "the cut of tick {} ({}) does not follow the one before: the folders hold different "
        "histories",
        tick, time_text(cut.tick.time));
  }
  last_hash_ = cut.hash();
  return cut;
}

}  // namespace wam::recording
