#include "cluster/ingest/station_marks.h"

#include <fmt/core.h>
#include <algorithm>
#include <utility>

#include "base/contains.h"

namespace wam::cluster {
namespace {

constexpr std::size_t kMostOffered = 2 * kWitnesses;  // Some may be false.

void add_witness(std::vector<StationId>& witnesses, StationId station) {
  if (witnesses.size() < kWitnesses && !contains(witnesses, station)) {
    witnesses.push_back(station);
  }
}

}  // namespace

void StationMarks::on_run(ClientId client, StationId station) {
  const auto found = lines_.find(client);
  const Line line = found != lines_.end() ? found->second : Line{kNoMarksKnown, all_may_follow_};
  if (line.shown == kNoMarksKnown) {
    add_witness(silent_, station);
  } else if (!line.follows) {
    open_[station] = line.shown;
  }
  if (line.saw_last_stop) {
    add_witness(vouching_, station);
  }
  if (line.follows) {
    add_witness(following_, station);
  }
}

// A gateway that has run through a stop knows how far its stations had come, with marks or without.
void StationMarks::ask_anew() {
  vouching_.clear();
  for (auto& [client, line] : lines_) {
    line.shown = std::exchange(line.follows, false) ? present_ : line.shown;
  }
  for (const StationId station : std::exchange(following_, {})) {
    open_.emplace(station, present_);
  }
}

void StationMarks::on_settled(const HistoryMark& present, const Inquiry& inquiry) {
  if (present.branch != present_.branch) {
    ask_anew();
  }
  present_ = present;
  all_may_follow_ = inquiry.may_replace({});
  highest_lost_ = {};
  for (auto& [client, line] : lines_) {
    if (!line.follows) {
      if (line.shown > highest_lost_ && inquiry.is_believed_alone(line.shown)) {
        highest_lost_ = line.shown;
      }
      line = {line.shown, inquiry.may_replace(line.shown), inquiry.saw_last_stop(line.shown)};
    }
  }
  unheeded_.reset();
  std::erase_if(open_, [&](const auto& open) {
    const auto& [station, mark] = open;
    if (inquiry.saw_last_stop(mark)) {
      add_witness(vouching_, station);
    }
    if (inquiry.may_replace(mark)) {
      add_witness(following_, station);
      return true;
    }
    if (mark.branch != present.branch && !inquiry.hears_one_alone()) {
      unheeded_ = station;
    }
    return false;
  });
}

void StationMarks::add_mark(ClientId client, Receipt& receipt) const {
  if (const auto line = lines_.find(client); line != lines_.end() && line->second.follows) {
    receipt.saved.push_back({kMarkStation, present_.branch, present_.tick});
  }
}

// The latest marks are the likeliest to be lost ones, or to vouch.
std::vector<StationMark> StationMarks::to_offer() const {
  std::vector<StationMark> marks;
  marks.reserve(open_.size() + kMostOffered);
  for (const auto& [station, mark] : open_) {
    marks.push_back({station, mark});
  }
  std::ranges::stable_sort(marks, std::greater{}, &StationMark::mark);
  marks.resize(std::min(marks.size(), kMostOffered));
  for (const StationId station : following_) {
    marks.push_back({station, present_});
  }
  for (const StationId station : silent_) {
    marks.push_back({station, kNoMarksKnown});
  }
  return marks;
}

void StationMarks::add_problems(std::vector<std::string>& problems) const {
  if (unheeded_) {
    problems.push_back(fmt::format(
        "station {} shows a mark of ticks that history lacks: unless it is faulty, old disks were "
        "put back and seq has been used again",
        *unheeded_));
  }
}

}  // namespace wam::cluster
