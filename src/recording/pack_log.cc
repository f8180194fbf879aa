#include "recording/pack_log.h"

#include <algorithm>

namespace wam::recording {
namespace {

// A repaired block lies in another pack than its neighbours, so one reader in order needs two. More
// serve peers that catch up side by side, as long as they are small.
constexpr std::size_t kLeastRecentPacks = 2;
constexpr std::size_t kMostRecentPacks = 6;
constexpr std::size_t kRecentBytes = 24 << 20;

}  // namespace

std::optional<std::size_t> PackReader::claim(BlockId id) {
  for (std::size_t place = claimed_; place < ids_.size(); ++place) {
    if (ids_[place] == id) {
      claimed_ = place + 1;
      return place;
    }
  }
  return std::nullopt;
}

std::optional<Bytes> PackReader::take(std::size_t place) {
  if (!unpacker_) {
    unpacker_ = unpacker_for(body_, edition_);
  }
  std::optional<Bytes> block;
  for (; taken_ <= place && place < ids_.size(); ++taken_) {
    block = unpacker_->next();
  }
  return block;
}

std::size_t PackReader::usual_bytes() const {
  return body_.size() / std::max<std::size_t>(ids_.size(), 1);
}

PackLog::PackLog(FileSystem& files, const Path& data_folder, const OnReadError& on_error)
    : files_(files, data_folder / kPacksFolder, on_error), index_(files_, kPackFormat) {}

void PackLog::append(Span span, PackWriter& pack) {
  record_.clear();
  add_record(record_, kPackFormat, serial::encode(pack.ids()), pack.finish());
  files_.append(span, 0, record_, Sync::kForGood);
}

template <class Wanted>
std::vector<PackLog::Stored> PackLog::packs_with(Span span, Wanted wanted) const {
  std::vector<Stored> found;
  index_.each(span, [&](const Key& ids, const StoredBody& body) {
    if (std::ranges::any_of(ids, wanted)) {
      found.push_back({ids, body});
    }
  });
  return found;
}

std::optional<PackLog::Unpacked> PackLog::unpack_all(const Stored& stored) {
  const auto body = stored.body.read();
  if (!body) {
    return std::nullopt;
  }
  const auto unpacker = unpacker_for(*body, stored.body.extent.edition);
  Unpacked pack;
  for (const BlockId id : stored.ids) {
    auto block = unpacker->next();
    if (!block) {
      return std::nullopt;
    }
    pack.bytes += block->size();
    pack.blocks.emplace(id, share(std::move(*block)));
  }
  return pack;
}

SharedBytes PackLog::read(BlockId id, Span span) const {
  for (const Stored& stored : packs_with(span, [&](BlockId held) { return held == id; })) {
    if (auto pack = unpack_all(stored)) {
      const std::scoped_lock held(mutex_);
      const std::size_t fitting = kRecentBytes / (pack->bytes + 1);
      recent_.push_front(std::move(*pack));
      recent_.resize(
          std::min(recent_.size(), std::clamp(fitting, kLeastRecentPacks, kMostRecentPacks)));
      return recent_.front().blocks.at(id);
    }
  }
  return nullptr;
}

SharedBytes PackLog::read_recent(BlockId id) const {
  const std::scoped_lock held(mutex_);
  for (const Unpacked& pack : recent_) {
    if (const auto found = pack.blocks.find(id); found != pack.blocks.end()) {
      return found->second;
    }
  }
  return nullptr;
}

std::shared_ptr<PackReader> PackLog::open(BlockId id, Span span) const {
  for (Stored& stored : packs_with(span, [&](BlockId held) { return held == id; })) {
    if (auto body = stored.body.read()) {
      return std::make_shared<PackReader>(std::move(stored.ids), std::move(*body),
                                          stored.body.extent.edition);
    }
  }
  return nullptr;
}

std::set<BlockId> PackLog::sound_among(const std::set<BlockId>& ids, Span span) const {
  const auto wanted = [&](BlockId id) { return ids.contains(id); };
  std::set<BlockId> sound;
  for (const Stored& stored : packs_with(span, wanted)) {
    if (stored.body.read()) {
      std::ranges::copy_if(stored.ids, std::inserter(sound, sound.end()), wanted);
    }
    stored.body.file->uncache(stored.body.extent.offset, stored.body.extent.size);
  }
  return sound;
}

}  // namespace wam::recording
