#include "engine/mode_ac/grouping/source_table.h"

#include <algorithm>

#include "engine/prefetch.h"

namespace wam::engine {
namespace {

// Four times what the busiest lane holds for a continent with dense radio.
constexpr std::size_t kMostSources = 20'000;

}  // namespace

void SourceTable::follow(const Sites& sites) {
  if (revision_ != sites.network().revision || station_count_ != sites.size()) {
    *this = {};
    revision_ = sites.network().revision;
    station_count_ = sites.size();
  }
}

std::span<Source> SourceTable::of(Code code) {
  const auto [first, end] = std::ranges::equal_range(codes_, code);
  return std::span(sources_).subspan(first - codes_.begin(), end - first);
}

std::span<Source* const> SourceTable::heard_by(std::span<Source> sources,
                                               std::uint64_t station_bits) const {
  thread_local std::vector<Source*> chosen;
  chosen.resize(std::max(chosen.size(), sources.size()));
  std::size_t count = 0;
  const std::uint64_t* ear_bits = ear_bits_.data() + (sources.data() - sources_.data());
  for (Source& source : sources) {
    const std::uint64_t common = *ear_bits++ & station_bits;
    const std::uint64_t less_one = common & (common - 1);
    chosen[count] = &source;
    count += static_cast<std::size_t>((less_one & (less_one - 1)) != 0);
  }
  for (const Source* source : std::span(chosen).first(count)) {
    prefetch_value(*source);
  }
  return {chosen.data(), count};
}

void SourceTable::prefetch() const {
  constexpr std::size_t kFew = 96;  // A busier lane keeps its lists in the cache anyway.
  if (codes_.size() <= kFew) {
    engine::prefetch(std::span(codes_));
    engine::prefetch(std::span(ear_bits_));
  }
}

Source* SourceTable::add(Code code) {
  if (sources_.size() >= kMostSources) {
    return nullptr;
  }
  const std::ptrdiff_t place = std::ranges::upper_bound(codes_, code) - codes_.begin();
  codes_.insert(codes_.begin() + place, code);
  ear_bits_.insert(ear_bits_.begin() + place, 0);
  return &*sources_.emplace(sources_.begin() + place);
}

void SourceTable::expire(NetworkTime now) {
  std::size_t count = 0;
  for (std::size_t i = 0; i < sources_.size(); ++i) {
    if (std::chrono::abs(now - sources_[i].time()) <= Source::kLasts) {
      codes_[count] = codes_[i];
      ear_bits_[count] = ear_bits_[i];
      sources_[count++] = sources_[i];
    }
  }
  codes_.resize(count);
  ear_bits_.resize(count);
  sources_.resize(count);
}

void SourceTable::write(serial::Writer& writer) const {
  writer.put(std::tie(revision_, station_count_, codes_, sources_));
}

void SourceTable::read(serial::Reader& reader) {
  auto saved = std::tie(revision_, station_count_, codes_, sources_);
  reader.get(saved);
  if (codes_.size() != sources_.size() || !std::ranges::is_sorted(codes_)) {
    reader.fail();
  }
  ear_bits_.clear();
  for (const Source& source : sources_) {
    ear_bits_.push_back(source.ear_bits());
    if (std::ranges::any_of(source.ears(),
                            [this](StationIndex ear) { return ear >= station_count_; })) {
      reader.fail();
    }
  }
}

}  // namespace wam::engine
