#include "recording/kept_settings.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "recording/whole_file.h"

namespace wam::recording {
namespace {

constexpr Format kKeptFormat{{'W', 'D', 'P'}, 5, Versions::kEditions};

using Kept = std::vector<Settings>;  // Oldest first.

Kept read_kept(FileSystem& files, const Path& folder, const OnReadError& on_error = {}) {
  return read_value<Kept>(files, folder / kKeptSettingsFile, kKeptFormat, on_error)
      .value_or(Kept{});
}

// None if a cut is missing that may have changed them.
std::optional<Settings> settings_before(FileSystem& files, const Path& folder, const CutStore& cuts,
                                        TickNumber end) {
  if (auto newest = read_value<Settings>(files, folder / kSettingsFile, kSettingsFormat);
      newest && newest->since.tick < end && !cuts.read(end, end).empty()) {
    return newest;
  }
  for (const TickNumber oldest = cuts.first_tick(); end > oldest;) {
    const TickNumber first = std::max(oldest, first_tick_of(span_of(end - 1)));
    std::vector<Cut> some = cuts.read(first, end - 1);
    for (; end > first; some.pop_back()) {
      if (some.empty() || some.back().tick.number != --end) {
        return std::nullopt;
      }
      if (some.back().settings) {
        return std::move(some.back().settings);
      }
    }
  }
  return kept_settings_by(files, folder, end);
}

}  // namespace

std::optional<Settings> kept_settings_by(FileSystem& files, const Path& folder, TickNumber tick,
                                         const OnReadError& on_error) {
  Kept kept = read_kept(files, folder, on_error);
  std::erase_if(kept, [&](const Settings& settings) { return settings.since.tick > tick; });
  return kept.empty() ? std::nullopt : std::optional(std::move(kept.back()));
}

void keep_settings(FileSystem& files, const Path& folder, const Settings& settings) {
  Kept kept = read_kept(files, folder);
  const auto place = std::ranges::lower_bound(kept, settings.since, {}, &Settings::since);
  if (place == kept.end() || place->since != settings.since) {
    kept.insert(place, settings);
    replace_file(files, folder / kKeptSettingsFile, kKeptFormat, serial::encode(kept));
  }
}

void keep_only_settings_of(TickNumber tick, FileSystem& files, const Path& folder,
                           const std::optional<Settings>& settings) {
  const Kept before = read_kept(files, folder);
  Kept kept = before;
  std::erase_if(kept, [&](const Settings& old) { return old.since.tick <= tick; });
  if (settings) {
    kept.insert(kept.begin(), *settings);
  }
  if (kept != before) {
    replace_file(files, folder / kKeptSettingsFile, kKeptFormat, serial::encode(kept));
  }
}

void keep_settings_for(Span span, FileSystem& files, const Path& folder, CutStore& cuts) {
  if (span > 0 && !cuts.files().spans(0, span - 1).empty()) {
    const TickNumber first = first_tick_of(span);
    keep_only_settings_of(first, files, folder, settings_before(files, folder, cuts, first));
  }
}

}  // namespace wam::recording
