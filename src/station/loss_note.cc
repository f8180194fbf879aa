#include "station/loss_note.h"

#include <fmt/core.h>
#include <algorithm>
#include <sstream>
#include <string>
#include <utility>

namespace wam::station {
namespace {

std::string text_of(const LossesByCentre& losses) {
  std::string name;
  for (const auto& [centre, own] : losses) {
    if (own != Losses{}) {
      name += fmt::format("_{:016x}_{}_{}", centre, own.overflowed, own.lost);
    }
  }
  return name;
}

LossesByCentre losses_in(std::string name) {
  std::ranges::replace(name, '_', ' ');
  std::istringstream text(name);
  LossesByCentre losses;
  ClusterId centre = 0;
  for (Losses own; text >> std::hex >> centre >> std::dec >> own.overflowed >> own.lost;) {
    losses[centre] = own;
  }
  return losses;
}

// The spool's own use of a failing disk tells the operator of it.
template <class Action>
bool succeeds(Action action) try {
  action();
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

LossNote::LossNote(recording::FileSystem& disk, const recording::Path& spool)
    : disk_(disk),
      prefix_(fmt::format("losses_{:016x}",
                          digest(serial::encode(absolute(spool).lexically_normal().string())))) {}

// There are two if a kill came as it moved from one folder to another.
LossesByCentre LossNote::find(const std::vector<recording::Path>& folders) {
  LossesByCentre most;
  for (const recording::Path& folder : folders) {
    std::vector<recording::FolderEntry> entries;
    succeeds([&] { entries = disk_.list(folder); });
    for (const recording::FolderEntry& entry : entries) {
      const LossesByCentre found =
          losses_in(entry.name.substr(std::min(prefix_.size(), entry.name.size())));
      if (entry.name == prefix_ + text_of(found)) {
        files_.push_back(folder / entry.name);
        for (const auto& [centre, own] : found) {
          most[centre] = {std::max(most[centre].overflowed, own.overflowed),
                          std::max(most[centre].lost, own.lost)};
        }
      }
    }
  }
  return most;
}

std::optional<recording::Path> LossNote::keep(const LossesByCentre& losses,
                                              const std::vector<recording::Path>& folders) {
  const std::string name = prefix_ + text_of(losses);
  if (files_.size() == 1 && files_.front().filename() == name) {
    return std::nullopt;
  }
  for (const recording::Path& folder : folders) {
    if (succeeds([&] { move_to(folder / name); })) {
      return folder;
    }
  }
  return std::nullopt;
}

void LossNote::move_to(const recording::Path& file) {
  const auto near = std::ranges::find(files_, file.parent_path(), &recording::Path::parent_path);
  if (near != files_.end() && succeeds([&] { disk_.rename(*near, file); })) {
    files_.erase(near);
  } else {
    static_cast<void>(disk_.create(file));
  }
  for (const recording::Path& other : std::exchange(files_, {file})) {
    if (other != file) {
      succeeds([&] { disk_.remove(other); });
    }
  }
}

}  // namespace wam::station
