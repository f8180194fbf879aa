#include "engine/calibration/sources/reply_bundler.h"

#include <algorithm>
#include <chrono>
#include <cstring>

#include "engine/calibration/clocks/path.h"
#include "engine/calibration/reply_sampler.h"

namespace wam::engine {
namespace {

// Prompt links differ by less than this, and no report waits for the others.
constexpr Duration kOpenFor = 200ms;
constexpr std::uint16_t kMostHeldForAStation = 128;
constexpr std::size_t kUsualStamps = 64;
constexpr std::size_t kMostStamps = 128;

}  // namespace

std::size_t ReplyBundler::Hash::operator()(const Frame& frame) const {
  std::uint64_t head = 0;
  std::uint64_t tail = 0;
  std::memcpy(&head, frame.bytes.data(), sizeof head);
  std::memcpy(&tail, &frame.bytes[frame.bytes.size() - sizeof tail], sizeof tail);
  return head ^ tail;
}

void ReplyBundler::hear(const Reception& reception, const Sites& sites, WallTime now) {
  held_.resize(sites.size());
  const std::optional<StationIndex> station = sites.index_of(reception.station);
  if (!station || held_[*station] == kMostHeldForAStation) {
    return;
  }
  for (std::size_t place = places_.size(); place < open_.size(); ++place) {
    places_[open_[place].bundle.frame] = place;
  }
  const auto [place, is_new] = places_.try_emplace(reception.frame, open_.size());
  if (is_new) {
    open_.push_back({{reception.frame, now}});
    open_.back().bundle.stamps.reserve(kUsualStamps);
  }
  auto& [open, is_muddled, hearers] = open_[place->second];
  const auto earlier = hearers[*station % hearers.size()]
                           ? std::ranges::find(open.stamps, *station, &Stamp::station)
                           : open.stamps.end();
  if (earlier != open.stamps.end()) {
    if (const Duration gap = std::chrono::abs(reception.arrival - earlier->arrival());
        gap > kSameTransmission) {
      open.is_repeated = true;
      is_muddled = is_muddled || gap < 2 * kReplySpread;
    }
  } else if (open.stamps.size() < kMostStamps) {
    open.stamps.push_back(
        {*station, {reception.arrival, reception.delivered, now - reception.delivered}});
    ++held_[*station];
    hearers.set(*station % hearers.size());
  }
}

std::vector<Bundle> ReplyBundler::take(WallTime now) {
  std::vector<Bundle> complete;
  for (; !open_.empty() && now - open_.front().bundle.came >= kOpenFor; open_.pop_front()) {
    auto& [open, is_muddled, hearers] = open_.front();
    for (const Stamp& stamp : open.stamps) {
      --held_[stamp.station];
    }
    if (!is_muddled && open.stamps.size() > 1) {
      complete.push_back(std::move(open));
    }
  }
  places_.clear();
  std::ranges::sort(complete, {},
                    [](const Bundle& each) { return std::tie(each.came, each.frame); });
  return complete;
}

}  // namespace wam::engine
