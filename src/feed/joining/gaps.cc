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

constexpr Duration kNearEnough = 10s;  // To read on from there is as quick as to search.

std::string draft_name(Gap gap, CentreIndex centre) {
  return fmt::format("{}-{}.centre-{}.wanted", time_in_name(gap.from), time_in_name(gap.to),
                     centre + 1);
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

void GapFolder::add(Gap gap) const {
  real_file_system().make_folder(folder_);
  const auto [from, to] = std::minmax(gap.from, gap.to);  // Time may have been set back.
  for (const CentreIndex centre : {0, 1}) {
    net::OutputFile(folder_ / draft_name({from, to}, centre), net::OutputFile::Mode::kAppend)
        .sync();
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
      return Wanted{gap, folder_ / entry.name};
    }
  }
  return std::nullopt;
}

// If a loss of power undoes this, the draft is only fetched again.
std::filesystem::path GapFolder::finish(const Wanted& wanted, bool is_whole) {
  std::filesystem::path name = wanted.draft;
  real_file_system().rename(wanted.draft, name.replace_extension(is_whole ? "" : "incomplete"));
  return name;
}

WallTime credible_time(const engine::Tick& tick, const engine::Tick& present) {
  if (tick.number >= present.number) {
    return tick.time;
  }
  const WallTime latest =
      present.time - static_cast<std::int64_t>(present.number - tick.number) * engine::kTickLength;
  return tick.time - latest > 1s ? latest : tick.time;
}

bool may_lie_in(Gap span, const engine::Tick& tick, const engine::Tick& present) {
  return span.from <= tick.time && credible_time(tick, present) <= span.to;
}

engine::TickNumber find_tick_before(
    WallTime time, engine::TickNumber least, const engine::Tick& present,
    const std::function<std::optional<WallTime>(engine::TickNumber)>& time_of) {
  std::optional<engine::TickNumber> before;
  engine::TickNumber end = std::max(least, present.number);
  // The first guess is right unless the centre has stopped since.
  const auto since = static_cast<engine::TickNumber>(
      std::max<Duration>(present.time - time + kNearEnough / 2, 0s) / engine::kTickLength);
  for (engine::TickNumber tick = end - std::min(since, end - least); least < end;
       tick = least + (end - least) / 2) {
    const std::optional<WallTime> found = time_of(tick);
    if (found && *found <= time) {
      before = tick;
      least = time - *found < kNearEnough ? end : tick + 1;
    } else if (found || before) {
      end = tick;
    } else {
      least = tick + 1;  // It has expired.
    }
  }
  return before.value_or(end);
}

}  // namespace wam::feed::joining
