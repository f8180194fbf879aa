#include "feed/joining/state_file.h"

#include <spdlog/spdlog.h>
#include <unistd.h>
#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/error.h"
#include "feed/envelopes.h"
#include "feed/feed_file.h"
#include "net/loop.h"

namespace wam::feed::joining {
namespace {

using recording::real_file_system;

constexpr Format kStateFormat{{'W', 'J', 'S'}, 5, Versions::kEditions};

// The steady clock begins again with the machine.
struct Stored {
  WallTime time;  // Of the last tick in `memory`.
  TrackMemory memory;
};

constexpr Format kNoteFormat{{'W', 'J', 'H'}, 1};

struct Note {
  Digest of_state = 0;
  Handover handover;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.of_state, self.handover);
  }
};

// As 0.5.0 wrote it, with values of edition 4. Its disputes were over aircraft, not stations.
struct StoredAsVersion1 {
  struct Judged {
    std::vector<Network> networks;
    std::optional<CentreIndex> edited;
    std::map<engine::Target, std::pair<SteadyTime, std::optional<CentreIndex>>> disputed;
    std::array<std::size_t, 2> against{};
  };

  Stored stored;
  std::optional<Judged> judged;

  template <class Self>
  static auto fields(Self& self) {
    auto& it = self.stored.memory;
    return std::tie(self.stored.time, it.now, it.tracks, it.names, it.numbers, it.spare_ids,
                    it.preferred, it.reserved, it.usable, self.judged);
  }
};

Judgement judgement_of(const StoredAsVersion1::Judged& old) {
  Judgement judgement{old.networks, old.edited};
  if (!old.networks.empty() && old.disputed.size() >= 3) {
    std::vector<StationId> all(old.networks[0].stations.size());
    std::ranges::transform(old.networks[0].stations, all.begin(), &Station::id);
    for (const auto& [target, witness] : old.disputed) {
      judgement.dispute.on_difference(all, true, witness.second);
    }
  }
  return judgement;
}

// Up to the first that is torn.
std::vector<Stored> parts_of(ByteView bytes) {
  std::vector<Stored> parts;
  for (;;) {
    const auto payload = unwrap({kStateFormat.tag, 1}, bytes);
    const auto* view = std::get_if<ByteView>(&payload);
    auto old = view != nullptr ? serial::decode<StoredAsVersion1>(*view, 4) : std::nullopt;
    if (!old) {
      return parts.empty() ? unpack_all<Stored>(kStateFormat, bytes) : parts;
    }
    if (old->judged) {
      old->stored.memory.judgement = judgement_of(*old->judged);
    }
    parts.push_back(std::move(old->stored));
    bytes = bytes.subspan(read_envelope_header(bytes).total_size);
  }
}

Bytes start_of(const std::filesystem::path& path) {
  std::error_code unknown;
  const auto file = is_regular_file(path, unknown) ? real_file_system().open(path) : nullptr;
  return file ? file->read(0, std::min<std::size_t>(file->size(), kStateFormat.tag.size()))
              : Bytes{};
}

// A loss of power may leave a draft empty, or as zeros. A file is only damaged if its `twin`, the
// save before or after, is a feed's.
void require_own(const std::filesystem::path& path, bool is_draft,
                 const std::filesystem::path& twin = {}) {
  std::error_code unknown;
  const auto status = std::filesystem::status(path, unknown);
  if (!exists(status)) {
    return;
  }
  if (const Bytes start = start_of(path);
      is_regular_file(status) &&
      (std::equal(start.begin(), start.end(), kStateFormat.tag.begin()) ||
       (is_draft && start == Bytes(start.size())) ||
       std::ranges::equal(start_of(twin), kStateFormat.tag))) {
    return;
  }
  throw Error("{} is not a feed's state file, and would be written over", path.string());
}

Bytes bytes_in(const std::filesystem::path& path) {
  const auto file = real_file_system().open(path);
  return file ? file->read(0, file->size()) : Bytes{};
}

// Unlike a disk's fault, that does not pass by itself.
bool is_misplaced(const std::filesystem::path& path) {
  return ::access(absolute(path).parent_path().c_str(), W_OK) != 0 && errno != EROFS &&
         errno != EIO;
}

Bytes envelope_of(TrackMemory memory) {
  const WallTime time = net::wall_now() - (net::steady_now() - memory.now);
  return pack(kStateFormat, Stored{time, std::move(memory)});
}

}  // namespace

StateFile::StateFile(std::filesystem::path path, const std::filesystem::path& folder) try
    : path_(std::move(path)) {
  const bool is_named = !path_.empty();
  for (int number = 1;; ++number) {
    if (!is_named) {
      path_ = folder / fmt::format("feed-{}.state", number);
    } else if (number > 1) {
      throw Error("{}: another feed is using it", path_.string());
    }
    if (std::error_code unknown; is_symlink(path_, unknown) && exists(path_, unknown)) {
      path_ = canonical(path_);
    }
    require_own(path_, false, spare_path());
    require_own(draft_path(), true);
    require_own(spare_path(), true, path_);
    try {
      if (try_lock()) {
        return;
      }
    } catch (const Error&) {
      if (is_misplaced(path_)) {
        throw;
      }
      return;
    }
  }
} catch (const Error& error) {
  throw Error("{}. Name a file for this feed's track numbers with --state.", error.what());
}

bool StateFile::try_lock() {
  lock_ = real_file_system().lock(path_.string() + ".lock");
  return lock_ != nullptr;
}

TrackMemory StateFile::load() const {
  const Bytes bytes = bytes_in(path_);
  if (bytes.empty()) {
    spdlog::info("{} has no track numbers to go on from", path_.string());
    return {};
  }
  std::vector<Stored> parts = parts_of(bytes);
  if (parts.empty()) {  // As after a loss of power, which the reserve of numbers allows for.
    spdlog::error("{} is damaged, so {} is tried", path_.string(), spare_path().string());
    parts = parts_of(bytes_in(spare_path()));
  }
  if (parts.empty()) {
    const auto age = std::filesystem::file_time_type::clock::now() - last_write_time(path_);
    if (std::chrono::abs(age) < Numbers::kLapsesAfter) {
      throw Error(
          "{} is damaged, so track numbers could pass to other aircraft. Start the feed again in "
          "{} s, when they have rested",
          path_.string(), (Numbers::kLapsesAfter - age) / 1s + 1);
    }
    spdlog::error("{} is damaged, so aircraft get new names and track numbers", path_.string());
    return {};
  }
  TrackMemory memory = std::move(parts.front().memory);
  for (Stored& news : std::span(parts).subspan(1)) {
    add_news(memory, std::move(news.memory));
  }
  const Duration away = std::clamp<Duration>(net::wall_now() - parts.back().time, 0s, 1h);
  move_in_time(memory, net::steady_now() - away);
  return memory;
}

void StateFile::save(TrackMemory memory) {
  if (is_saving()) {
    end_saving();
  }
  begin_saving(std::move(memory));
  end_saving();
  real_file_system().sync_folder(absolute(path_).parent_path());
  reserved_before_ = reserved_;
}

void StateFile::begin_saving(TrackMemory memory) {
  if (!lock_ && !try_lock()) {
    throw Error("{}: another feed is using it", path_.string());
  }
  news_since_draft_.clear();
  reserved_in_draft_ = memory.reserved;
  draft_ = std::async(
      std::launch::async,
      [path = draft_path()](TrackMemory all) {
        auto file = real_file_system().create(path);
        file->append(envelope_of(std::move(all)));
        file->sync();
        real_file_system().sync_folder(absolute(path).parent_path());  // For the rename before.
        return file;
      },
      std::move(memory));
}

void StateFile::end_saving() {
  auto file = draft_.get();
  file->append(news_since_draft_);
  if (file_) {  // An earlier feed's may be damaged.
    std::error_code has_no_links;
    remove(spare_path(), has_no_links);
    create_hard_link(path_, spare_path(), has_no_links);
  }
  real_file_system().rename(draft_path(), path_);
  file_ = std::move(file);
  reserved_before_ = std::exchange(reserved_, reserved_in_draft_);
}

void StateFile::hand_over(const Handover& handover) const try {
  const Note note{digest(bytes_in(path_)), handover};
  if (const Bytes start = start_of(note_path()); start == Bytes(start.size())) {  // Else another's.
    real_file_system().create(note_path())->append(pack(kNoteFormat, note));
  }
} catch (const Error& error) {
  spdlog::warn("{}", error.what());
}

std::optional<Handover> StateFile::take_over() const try {
  constexpr Duration kLongestAway = 750ms;
  auto note = unpack<Note>(kNoteFormat, bytes_in(note_path()));
  if (std::error_code kept;
      !note || !remove(note_path(), kept) || note->of_state != digest(bytes_in(path_))) {
    return std::nullopt;
  }
  for (Heard& heard : note->handover) {
    if (std::chrono::abs(machine_time() - heard.at) > kLongestAway) {
      heard = {};
    }
  }
  return note->handover;
} catch (const Error&) {
  return std::nullopt;
}

void StateFile::add(TrackMemory news) {
  if (!news.is_empty()) {
    const Bytes envelope = envelope_of(std::move(news));
    file_->append(envelope);
    news_since_draft_.insert(news_since_draft_.end(), envelope.begin(), envelope.end());
  }
  if (is_saving() && draft_.wait_for(0s) == std::future_status::ready) {
    end_saving();
  }
}

}  // namespace wam::feed::joining
