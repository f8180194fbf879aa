// Data folders in memory, for the tests of history.
#pragma once

#include <gmock/gmock.h>

#include "recording/history/export.h"
#include "recording/history/replay.h"
#include "recording/memory_file_system.h"
#include "recording/pipeline.h"
#include "recording/sample_data.h"

namespace wam::recording {

inline std::vector<Reception> receptions_of(TickNumber first, TickNumber last) {
  std::vector<Reception> all;
  for (TickNumber tick = first; tick <= last; ++tick) {
    std::ranges::copy(sample::traffic({1, tick}).receptions, std::back_inserter(all));
  }
  return all;
}

inline ReceptionSink appending_to(std::vector<Reception>& all) {
  return
      [&all](std::span<const Reception> some) { all.insert(all.end(), some.begin(), some.end()); };
}

class Folders : public testing::Test {
 protected:
  // Stores the cuts with their blocks and publications, and packs all but the last few.
  void store(const Path& folder, std::span<const Cut> some,
             TickNumber last_published = ~TickNumber{0}) {
    Recording recording(disk, folder);
    recording.append_cuts(some);
    std::vector<Block> blocks;
    std::vector<engine::Publication> publications;
    for (const Cut& cut : some) {
      blocks.push_back(sample::block({1, cut.tick.number}));
      if (cut.tick.number <= last_published) {
        publications.push_back(sample::publication(cut.tick.number));
      }
    }
    recording.append_blocks(std::span(blocks).first(blocks.size() - 3));
    recording.pack_blocks(some.first(some.size() - 3));
    recording.tidy_intake(1);
    recording.append_blocks(std::span(blocks).last(3));
    recording.append_publications(publications);
  }

  void store_checkpoint(const Path& folder, const Cut& cut, const Settings& settings = {}) {
    Checkpoint checkpoint{.settings = settings};
    Pipeline().save(checkpoint);
    checkpoint.tick = cut.tick;
    checkpoint.cut = cut.hash();
    Recording(disk, folder).save_checkpoint(checkpoint);
  }

  History open(const std::vector<Path>& folders = {"n1", "n2", "n3"}) {
    return {disk, folders, [this](const std::string& sentence) { notes += sentence + "\n"; }};
  }

  static std::vector<Reception> exported(History history, const TimeRange& times = {}) {
    std::vector<Reception> all;
    read_receptions(history, times, appending_to(all), [](const engine::Tick&) {});
    return all;
  }

  // The first and last tick, and how many there were.
  static std::array<TickNumber, 3> replayed(History history, const TimeRange& times = {}) {
    std::array<TickNumber, 3> seen{};
    replay(history, times, 1, [&](const auto&, const engine::Publication& publication) {
      seen = {seen[2] == 0 ? publication.tick.number : seen[0], publication.tick.number,
              seen[2] + 1};
    });
    return seen;
  }

  static WallTime at(TickNumber tick) { return sample::tick(tick).time; }

  MemoryFileSystem disk;
  std::vector<Cut> cuts = sample::chain(100);
  std::string notes;
};

}  // namespace wam::recording
