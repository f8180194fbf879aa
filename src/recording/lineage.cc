#include "recording/lineage.h"

#include <fmt/core.h>
#include <algorithm>
#include <chrono>
#include <limits>
#include <ranges>

#include "recording/history/time_text.h"

namespace wam::recording {
namespace {

using Cause = Branch::Cause;

// About 3 kB. Whoever has been away for more stops than this is told of a break.
constexpr std::size_t kMostBranches = 100;
constexpr std::chrono::sys_days kFixedDay = std::chrono::January / 1 / 2025;

// In each lineage, the place after the newest branch that they share. Zeros if there is none.
std::pair<std::size_t, std::size_t> after_common_branch(const Lineage& one, const Lineage& other) {
  for (std::size_t place = one.size(); place > 0; --place) {
    const auto twin = std::ranges::find(other, one[place - 1].id, &Branch::id);
    if (twin != other.end()) {
      return {place, twin - other.begin() + 1};
    }
  }
  return {0, 0};
}

engine::TickNumber tick_before(const Lineage& lineage, std::size_t place) {
  return place < lineage.size() ? lineage[place].first_tick - 1 : ~engine::TickNumber{0};
}

}  // namespace

// A branch with no tick is a cluster file's word that there has been a history.
bool tells_of_earlier_history(const Lineage& lineage) {
  return std::ranges::any_of(lineage, [](const Branch& earlier) {
    return earlier.first_tick != 1 || earlier.cause != Cause::kFounded;
  });
}

void add_branch(Lineage& lineage, std::uint64_t id, const engine::Tick& last,
                const engine::Tick& first, Cause cause) {
  if (last.number == 0) {
    const bool again = cause == Cause::kRestored || tells_of_earlier_history(lineage);
    cause = again ? Cause::kFoundedAgain : Cause::kFounded;
    lineage.clear();
  }
  std::erase_if(lineage, [&](const Branch& dead) { return dead.first_tick >= first.number; });
  if (lineage.size() >= kMostBranches) {
    const auto plain =
        std::ranges::find(lineage.begin() + 1, lineage.end(), Cause::kResumed, &Branch::cause);
    lineage.erase(plain != lineage.end() ? plain : lineage.begin() + 1);
  }
  lineage.push_back({id, cause, first.number, first.time, last.time});
}

engine::TickNumber last_common_tick(const Lineage& one, const Lineage& other) {
  const auto [in_one, in_other] = after_common_branch(one, other);
  return std::min(tick_before(one, in_one), tick_before(other, in_other));
}

std::uint64_t last_branch(const Settings& settings) {
  return settings.lineage.empty() ? 0 : settings.lineage.back().id;
}

engine::TickNumber last_surely_settled(const Lineage& lineage, engine::TickNumber last) {
  for (const Branch& branch : std::views::reverse(lineage)) {
    if (last > branch.first_tick) {
      return last - 1;
    }
    last = branch.first_tick - 1;
  }
  return 0;
}

bool is_complete(const Lineage& lineage) { return lineage.size() < kMostBranches; }

std::optional<Branch> find_break(const Lineage& before, engine::TickNumber seen,
                                 const Lineage& now) {
  const std::size_t first_new = after_common_branch(before, now).second;
  if (first_new == now.size() || seen <= last_common_tick(before, now)) {
    return std::nullopt;
  }
  return now[first_new];
}

bool is_break(const Branch& branch) {
  return branch.cause != Cause::kFounded && branch.cause != Cause::kResumed;
}

void mark_as_break(Branch& branch) {
  branch.cause = branch.first_tick == 1 ? Cause::kFoundedAgain : Cause::kRestored;
}

bool has_lost_unnoticed(const Lineage& lineage, engine::TickNumber last, std::uint64_t branch,
                        engine::TickNumber tick) {
  if (is_break(lineage.back())) {
    return false;
  }
  if (auto later = std::ranges::find(lineage, branch, &Branch::id); later != lineage.end()) {
    ++later;
    return tick > (later == lineage.end() ? last : later->first_tick - 1) &&
           std::none_of(later, lineage.end(), is_break);
  }
  // The time bounds a random id, and the id bounds a time that was ahead.
  const auto came_later = [&](const Branch& other) {
    return std::min(epoch_of_branch(other.id), epoch_by_clock(other.began)) >
           epoch_of_branch(branch);
  };
  const auto oldest_plain = std::ranges::find(lineage, Cause::kResumed, &Branch::cause);
  const bool was_left_out =
      !is_complete(lineage) && oldest_plain != lineage.end() && came_later(*oldest_plain);
  return !was_left_out && std::ranges::none_of(lineage, [&](const Branch& other) {
    return is_break(other) && came_later(other);
  });
}

std::uint32_t epoch_by_clock(WallTime now) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(
      (Duration{now.ns} - kFixedDay.time_since_epoch()) / 1s, 0, std::numeric_limits<int>::max()));
}

WallTime time_of_epoch(std::uint32_t epoch) {
  return WallTime{} + Duration{kFixedDay.time_since_epoch()} + std::int64_t{epoch} * 1s;
}

std::string branch_text(const Branch& branch) {
  const std::string began = time_text(branch.began);
  switch (branch.cause) {
    case Cause::kFounded:
      return fmt::format("history began at {}", began);
    case Cause::kFoundedAgain:
      return fmt::format("history began again at {}, on empty disks", began);
    case Cause::kRestored:
      return fmt::format("history was restored at {}, from a copy that ends at {}", began,
                         time_text(branch.after));
    case Cause::kInDoubt:
      return fmt::format(
          "history went on at {} with a leap of seq, since no stations could confirm that the "
          "disks were the latest",
          began);
    case Cause::kResumed:
      break;
  }
  return fmt::format("history went on at {}, from disks that ended at {}", began,
                     time_text(branch.after));
}

}  // namespace wam::recording
