#include "station/spool.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace wam::station {
namespace {

constexpr std::uint64_t kUsualReceptionBytes = 20;
// In one tend(), for which the next write waits.
constexpr std::size_t kMostTidied = 200;
constexpr std::size_t kMostBroughtHome = 8;
// A centre that is up has saved a segment by this long after it was opened in memory.
constexpr Duration kSavedWithin = 5s;
// And it saves something this often, also while it loses a node.
constexpr Duration kAnsweredWithin = 1500ms;

}  // namespace

void Spool::Segment::note(const Run& run) {
  if (end_number == 0) {
    stream = run.stream;
    first_number = run.first_number;
  }
  first_number = std::min(first_number, run.first_number);
  end_number = std::max(end_number, run.first_number + run.receptions.size());
}

bool Spool::Account::needs(Number segment) const {
  return owed.contains(segment) || lent.contains(segment);
}

bool Spool::Account::is_due(Number segment, SteadyTime now) const {
  const auto found = unreadable.find(segment);
  return found == unreadable.end() || found->second.retry_at <= now;
}

void Spool::Account::forget_unreadable(Number segment) {
  if (const auto entry = unreadable.extract(segment)) {
    losses.lost -= entry.mapped().lost;
  }
}

Spool::Spool(recording::FileSystem& disk, recording::Path folder, std::uint64_t most_bytes,
             std::optional<net::MountTables> mounts)
    : folder_(disk, std::move(folder), std::move(mounts)), most_bytes_(most_bytes) {
  look();
  inherited_ = folder_.find_losses();
}

void Spool::look() {
  std::optional<std::vector<SegmentCopy>> found = folder_.look(now_);
  if (found) {
    close_segment();
    for (SegmentCopy& copy : *found) {
      adopt(std::move(copy));
    }
    astray_.clear();
    for (const auto& [number, segment] : segments_) {
      if (!folder_.is_home(segment.file)) {
        astray_.insert(number);
      }
    }
    bring_home_at_ = now_;
  }
  review_accounts();
}

// A second copy may hold what the first lacked, so it is owed like any other file.
void Spool::adopt(SegmentCopy copy) {
  const Number number = copy.number;
  const std::optional<ClusterId> label = copy.label;
  const auto [entry, is_new] = segments_.try_emplace(number, Segment{{.number = number}});
  Segment& segment = entry->second;
  const std::uint64_t bytes_before = segment.file.bytes;
  if ((!is_new && segment.file.is_in_memory()) || !segment.file.add(std::move(copy))) {
    return;
  }
  bytes_ += segment.file.bytes - bytes_before;
  segment.receptions.reset();
  for (auto& [centre, account] : accounts_) {
    account.forget_unreadable(number);
    if (label != centre) {
      account.owed.insert(number);
    }
  }
  untidy_.insert(number);
}

void Spool::set_outlets(const Outlets& outlets) {
  outlets_ = outlets;
  std::set<ClusterId> given;
  for (const auto& [outlet, centre] : outlets) {
    given.insert(centre);
  }
  folder_.note_centres(std::move(given));
  review_accounts();
}

void Spool::review_accounts() {
  std::map<ClusterId, std::optional<Outlet>> wanted;
  if (const auto absent = absent_centre()) {
    wanted.try_emplace(*absent);
  }
  for (const auto& [outlet, centre] : outlets_) {
    wanted[centre] = outlet;
  }
  // A kill may have torn the file that named the absent centre, and spared the note of its losses.
  if (accounts_.empty() && absent_centre() == kUnknownCentre) {
    for (const auto& [centre, losses] : LossesByCentre(inherited_)) {
      if (!wanted.contains(centre)) {
        inherited_[kUnknownCentre].overflowed += losses.overflowed;
        inherited_[kUnknownCentre].lost += losses.lost;
        inherited_.erase(centre);
      }
    }
  }
  Losses so_far;  // Of a centre with no name. A new one may be that.
  if (const auto unknown = accounts_.find(kUnknownCentre);
      unknown != accounts_.end() && !unknown->second.outlet) {
    so_far = unknown->second.losses;
  } else if (accounts_.empty() && !wanted.contains(kUnknownCentre)) {
    so_far = inherited_[kUnknownCentre];
  }
  bool has_changed = std::erase_if(accounts_, [&](const auto& entry) {
                       return !wanted.contains(entry.first);
                     }) > 0;
  for (const auto& [centre, outlet] : wanted) {
    if (!accounts_.contains(centre)) {
      has_changed = true;
      open_account(centre, so_far);
    }
    Account& account = accounts_.at(centre);
    if (std::exchange(account.outlet, outlet) != outlet) {
      for (const auto& [number, count] : std::exchange(account.lent, {})) {
        account.owed.insert(number);
      }
    }
  }
  if (has_changed) {
    for (const auto& [number, segment] : segments_) {
      untidy_.insert(number);
    }
  }
}

void Spool::open_account(ClusterId centre, Losses so_far) {
  Account& account = accounts_[centre];
  const auto earlier = inherited_.extract(centre);
  account.losses = earlier ? earlier.mapped() : so_far;
  for (const auto& [number, segment] : segments_) {
    if (segment.file.label != centre) {
      account.owed.insert(number);
    }
  }
}

std::uint64_t Spool::receptions_in_open() const {
  return open_ ? segments_.at(*open_).receptions.value_or(0) : 0;
}

void Spool::append(const std::vector<Run>& runs, SteadyTime now) {
  now_ = now;
  look();
  for (auto next = runs.begin(); next != runs.end();) {
    const auto first = next;
    for (std::uint64_t count = receptions_in_open();
         next != runs.end() && count < kSegmentReceptions; ++next) {
      count += next->receptions.size();
    }
    write({first, next});
    if (receptions_in_open() >= kSegmentReceptions) {
      close_segment();
    }
  }
  if (open_) {
    const Segment& open = segments_.at(*open_);
    if (now - open.opened >=
        (open.file.is_in_memory() ? SpoolFolder::kRetryAfter : kSegmentLength)) {
      close_segment();
    }
  }
}

void Spool::open_segment(bool on_disk) {
  close_segment();
  SegmentFile file = folder_.open(on_disk);
  open_ = file.number;
  if (file.is_in_memory()) {
    astray_.insert(file.number);
  }
  segments_[*open_] = {std::move(file), now_};
}

void Spool::write(const std::vector<Run>& runs) {
  const Bytes record = pack(kSpoolFormat, runs);
  if (!open_) {
    open_segment(true);
  }
  while (!folder_.append(segments_.at(open_.value()).file, record)) {
    open_segment(false);
  }
  Segment& segment = segments_.at(open_.value());
  bytes_ += record.size();
  bytes_in_memory_ += segment.file.is_in_memory() ? record.size() : 0;
  segment.receptions = receptions_in_open() + receptions_in(runs);
  unanswered_since_ = unanswered_since_.value_or(now_);
  std::ranges::for_each(runs, [&](const Run& run) { segment.note(run); });
  for (auto& [centre, account] : accounts_) {
    if (account.outlet) {
      account.lent[segment.file.number] += receptions_in(runs);
    } else {
      account.owed.insert(segment.file.number);
    }
  }
}

void Spool::close_segment() {
  if (open_) {
    folder_.close();
    untidy_.insert(*open_);
    open_.reset();
  }
}

void Spool::close() {
  is_closing_ = true;
  close_segment();
  tidy_up(untidy_.size());
  bring_home(std::numeric_limits<std::size_t>::max());
  for (const Number number : std::set(astray_)) {
    if (segments_.at(number).file.is_in_memory()) {
      drop(number, &Losses::lost);
    }
  }
  if (!accounts_.empty()) {
    folder_.keep_losses({});
  }
}

void Spool::settle(Outlet outlet, const cluster::ReceptionRange& run, Outcome outcome) {
  Account& account = accounts_.at(outlets_.at(outlet));
  if (outcome == Outcome::kSaved) {
    unanswered_since_.reset();
  }
  const auto lent = std::ranges::find_if(account.lent, [&](const auto& entry) {
    const Segment& segment = segments_.at(entry.first);
    return segment.stream == run.stream && segment.first_number <= run.first_number &&
           run.first_number < segment.end_number;
  });
  if (lent == account.lent.end()) {
    return;
  }
  if (outcome == Outcome::kReleased) {
    account.owed.insert(lent->first);
  }
  lent->second -= std::min<std::uint64_t>(run.count, lent->second);
  if (lent->second == 0) {
    untidy_.insert(lent->first);
    account.lent.erase(lent);
  }
}

bool Spool::has_more_for(Outlet outlet) const {
  const Account& account = accounts_.at(outlets_.at(outlet));
  return std::ranges::any_of(account.owed,
                             [&](Number number) { return account.is_due(number, now_); });
}

LossesByCentre Spool::losses() const {
  LossesByCentre losses;
  for (const auto& [centre, account] : accounts_) {
    losses[centre] = account.losses;
  }
  return losses;
}

Spool::Loaded Spool::read(const Segment& segment) {
  const auto [bytes, failed] = folder_.read(segment.file);
  auto [runs, sound_bytes] = read_segment(bytes);
  const std::uint64_t each =
      runs.empty() ? kUsualReceptionBytes : sound_bytes / receptions_in(runs);
  const std::uint64_t lost = (segment.file.bytes - sound_bytes + each - 1) / each;
  if (lost > 0 && !failed) {
    folder_.note_damage(segment.file);
  }
  return {std::move(runs), lost, failed};
}

std::vector<Run> Spool::load(Outlet outlet) {
  Account& account = accounts_.at(outlets_.at(outlet));
  const auto oldest = std::ranges::find_if(account.owed, [&](Number number) {
    return number != open_ && !account.lent.contains(number) && account.is_due(number, now_);
  });
  if (oldest == account.owed.end()) {
    return {};
  }
  const Number number = *oldest;
  Segment& segment = segments_.at(number);
  Loaded loaded = read(segment);
  account.forget_unreadable(number);
  account.losses.lost += loaded.lost;
  if (loaded.runs.empty() && loaded.failed) {  // The disk may come back.
    account.unreadable[number] = {now_ + kRetryFileAfter, loaded.lost};
    return {};
  }
  account.owed.erase(oldest);
  segment.receptions = receptions_in(loaded.runs) + loaded.lost;
  untidy_.insert(number);
  for (const Run& run : loaded.runs) {
    segment.note(run);
    account.lent[number] += run.receptions.size();
  }
  return std::move(loaded.runs);
}

void Spool::tend() {
  tidy_up(kMostTidied);
  if (open_ && astray_.contains(*open_) && is_nothing_being_saved() && spare_segment()) {
    close_segment();
    bring_home_at_ = now_;
  }
  if (now_ >= bring_home_at_) {
    bring_home(kMostBroughtHome);
  }
  keep_bounds();
  note_losses();
}

// As they would be after a kill.
void Spool::note_losses() {
  LossesByCentre all = accounts_.empty() ? inherited_ : losses();
  for (const auto& [centre, account] : accounts_) {
    Losses& own = all[centre];
    own.lost += withheld_;
    for (const auto& [number, unreadable] : account.unreadable) {
      own.lost -= unreadable.lost;  // The next agent tries again.
    }
    for (const Number number : astray_) {
      if (const Segment& segment = segments_.at(number);
          segment.file.is_in_memory() && account.needs(number)) {
        own.lost += account.owed.contains(number) ? segment.receptions.value_or(0)
                                                  : account.lent.at(number);
      }
    }
  }
  folder_.keep_losses(all);
}

// Only deleting and labelling count towards `most`.
void Spool::tidy_up(std::size_t most) {
  while (most > 0 && !untidy_.empty() && !accounts_.empty()) {
    const Number number = untidy_.extract(untidy_.begin()).value();
    const auto needs = [&](const auto& entry) { return entry.second.needs(number); };
    const auto content = std::ranges::find_if_not(accounts_, needs);
    if (number == open_ || content == accounts_.end()) {
      continue;
    }
    SegmentFile& file = segments_.at(number).file;
    if (std::ranges::none_of(accounts_, needs)) {
      remove(number);
      --most;
    } else if (file.label != content->first) {
      folder_.label(file, content->first);
      --most;
    }
  }
}

bool Spool::is_saved_somewhere(Number segment) const {
  return std::ranges::any_of(accounts_,
                             [&](const auto& entry) { return !entry.second.needs(segment); });
}

bool Spool::is_in_use(Number segment) const {
  return segment == open_ || std::ranges::any_of(accounts_, [&](const auto& entry) {
           return entry.second.lent.contains(segment);
         });
}

// First what no centre has. Room that was made for that is not for the others.
void Spool::bring_home(std::size_t most) {
  bool has_made_room = false;
  for (const bool saved : {false, true}) {
    for (auto next = astray_.begin(); next != astray_.end() && most > 0;) {
      if (*next == open_ || is_saved_somewhere(*next) != saved) {
        ++next;
        continue;
      }
      SegmentFile& file = segments_.at(*next).file;
      const std::uint64_t in_memory = file.memory.size();
      if (!(saved && has_made_room) && folder_.bring_home(file)) {
        bytes_in_memory_ -= in_memory;
        next = astray_.erase(next);
        --most;
      } else if (saved || !make_room_for(*next)) {
        bring_home_at_ = now_ + SpoolFolder::kRetryAfter;
        return;
      } else {
        has_made_room = true;
        --most;
      }
    }
  }
}

bool Spool::is_nothing_being_saved() const {
  return is_closing_ || (unanswered_since_ && now_ - *unanswered_since_ >= kAnsweredWithin);
}

// The oldest on a full disk that some centre has.
std::optional<Spool::Number> Spool::spare_segment() const {
  if (folder_.is_full()) {
    for (const auto& [number, segment] : segments_) {
      if (is_saved_somewhere(number) && !astray_.contains(number) &&
          folder_.takes_room_here(segment.file) && (is_closing_ || !is_in_use(number))) {
        return number;
      }
    }
  }
  return std::nullopt;
}

// A disk that one centre's backlog has filled must not cost the other its own.
bool Spool::make_room_for(Number segment) {
  const bool may_soon_be_saved =
      !is_nothing_being_saved() && now_ - segments_.at(segment).opened < kSavedWithin;
  const std::optional<Number> spare = may_soon_be_saved ? std::nullopt : spare_segment();
  if (spare) {
    drop(*spare, &Losses::overflowed);
  }
  return spare.has_value();
}

// First what some centre has, and the oldest of either kind.
void Spool::keep_bounds() {
  const auto is_over = [&] { return bytes_ > most_bytes_; };
  const auto is_memory_over = [&] { return bytes_in_memory_ > kMostBytesInMemory; };
  for (const bool only_saved : {true, false}) {
    for (auto next = segments_.begin();
         next != segments_.end() && !accounts_.empty() && (is_over() || is_memory_over());) {
      const auto& [number, segment] = *next++;
      if ((is_over() || segment.file.is_in_memory()) && !is_in_use(number) &&
          (!only_saved || is_saved_somewhere(number))) {
        drop(number, is_over() ? &Losses::overflowed : &Losses::lost);
      }
    }
  }
}

void Spool::drop(Number segment, std::uint64_t Losses::*count) {
  const Segment& dropped = segments_.at(segment);
  std::uint64_t all = dropped.receptions.value_or(0);
  if (!dropped.receptions) {
    const Loaded loaded = read(dropped);
    all = receptions_in(loaded.runs) + loaded.lost;
  }
  for (auto& [centre, account] : accounts_) {
    account.forget_unreadable(segment);
    const auto lent = account.lent.extract(segment);
    const std::uint64_t with_sender = lent ? lent.mapped() : 0;
    account.losses.*count += account.owed.erase(segment) > 0 ? all : with_sender;
  }
  note_losses();
  remove(segment);
}

void Spool::remove(Number segment) {
  const SegmentFile file = std::move(segments_.extract(segment).mapped().file);
  folder_.remove(file);
  bytes_ -= file.bytes;
  bytes_in_memory_ -= file.memory.size();
  untidy_.erase(segment);
  astray_.erase(segment);
}

}  // namespace wam::station
