#include "feed/joining/gaps.h"

#include <fmt/format.h>
#include <algorithm>
#include <ctime>
#include <iomanip>
#include <sstream>

#include "feed/feed_file.h"

namespace wam::feed::joining {
namespace {

using recording::real_file_system;

constexpr Format kBoundsFormat{{'W', 'G', 'B'}, 5, Versions::kEditions};

std::string draft_name(const Gap& gap, CentreIndex centre) {
  return fmt::format("{}-{}.centre-{}.wanted", time_in_name(gap.from), time_in_name(gap.to),
                     centre + 1);
}

// It has what the name of the draft cannot say.
std::filesystem::path bounds_of(const std::filesystem::path& draft) {
  std::filesystem::path path = draft.parent_path() / draft.stem();
  return path.replace_extension(fmt::format("bounds-{}", path.string().back()));
}

std::optional<Gap> read_bounds(const std::filesystem::path& draft) {
  const auto file = real_file_system().open(bounds_of(draft));
  return file ? unpack<Gap>(kBoundsFormat, file->read(0, file->size())) : std::nullopt;
}

Gap gap_in(const std::string& name) {
  std::istringstream text(name);
  const auto read = [&] {
    std::tm parts{};
    (text >> std::get_time(&parts, "%Y%m%dT%H%M%SZ")).ignore();
    return WallTime{} +
           1s * std::clamp<std::int64_t>(::timegm(&parts), 0, Duration{kLatestTimeNs} / 1s);
  };
  return {read(), read()};
}

}  // namespace

void GapFolder::add(const Gap& gap) const {
  real_file_system().make_folder(folder_);
  const auto [from, to] = std::minmax(gap.from, gap.to);  // Time may have been set back.
  for (const CentreIndex centre : {0, 1}) {
    const std::filesystem::path draft = folder_ / draft_name({from, to}, centre);
    if (!read_bounds(draft)) {  // Of two gaps within one second, the first has the bounds of both.
      const auto bounds = real_file_system().create(bounds_of(draft));
      bounds->append(pack(kBoundsFormat, gap));
      bounds->sync();
    }
    net::OutputFile(draft, net::OutputFile::Mode::kAppend).sync();
  }
  real_file_system().sync_folder(folder_);
}

void GapFolder::keep_tail(WallTime time, ByteView tail) const {
  real_file_system().make_folder(folder_);
  net::OutputFile file(folder_ / (time_in_name(time) + ".tail"), net::OutputFile::Mode::kAppend);
  file.write(std::string(tail.begin(), tail.end()));
  file.sync();
  real_file_system().sync_folder(folder_);
}

std::optional<GapFolder::Wanted> GapFolder::oldest_wanted_of(CentreIndex centre) const {
  for (const recording::FolderEntry& entry : real_file_system().list(folder_)) {
    if (const Gap gap = gap_in(entry.name); entry.name == draft_name(gap, centre)) {
      return Wanted{read_bounds(folder_ / entry.name).value_or(gap), folder_ / entry.name};
    }
  }
  return std::nullopt;
}

std::filesystem::path GapFolder::finish(const Wanted& wanted, bool is_whole) {
  std::filesystem::path name = wanted.draft;
  real_file_system().rename(wanted.draft, name.replace_extension(is_whole ? "" : "incomplete"));
  if (is_whole) {
    real_file_system().sync_folder(name.parent_path());
    real_file_system().remove(bounds_of(wanted.draft));
  }
  return name;
}

}  // namespace wam::feed::joining
