// The publications in one data folder. Thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "engine/report.h"
#include "recording/span_index.h"

namespace wam::recording {

// Before the switch of an upgrade with a stop: half a second that was not yet stored, the start of
// the nodes, and a whole warm-up of 15 s.
constexpr TickNumber kMostUnstoredTicks = 20s / engine::kTickLength;

class ReportLog {
 public:
  ReportLog(FileSystem& files, const Path& data_folder, const OnReadError& on_error = {});

  void append(std::span<const engine::Publication> publications, Sync when);

  // The sound ones from `first` to `last`, rising.
  [[nodiscard]] std::vector<engine::Publication> read(TickNumber first, TickNumber last) const;
  // Up to `limit` of consecutive ticks, from the one that holds report `seq`.
  [[nodiscard]] std::vector<engine::Publication> read_from_seq(std::uint64_t seq,
                                                               std::size_t limit) const;
  // The newest whose first seq is below `seq`.
  [[nodiscard]] std::optional<engine::Publication> read_before_seq(std::uint64_t seq) const;
  // Those with a publication whose checksum holds, rising.
  [[nodiscard]] std::vector<TickNumber> sound_ticks(TickNumber first, TickNumber last) const;
  [[nodiscard]] std::optional<engine::Tick> last() const;

  // Moves the span's files to `folder` if they hold a publication after `common` that is not of one
  // of the ticks `ours`, and keeps the others. False if there was none.
  bool set_aside(Span span, TickNumber common, std::span<const engine::Tick> ours,
                 const Path& folder);
  // The same, if they hold a foreign one from tick `first` on.
  bool set_aside(Span span, TickNumber first, const Path& folder,
                 const std::function<bool(const engine::Tick&)>& is_foreign);

  [[nodiscard]] SpanFiles& files() { return files_; }
  void forget() const { index_.forget(); }

 private:
  struct Key {
    TickNumber tick = 0;
    std::uint64_t first_seq = 0;
    std::uint64_t reports = 0;
  };

  using Copies = std::map<TickNumber, std::vector<StoredBody>>;

  [[nodiscard]] Copies copies_between(TickNumber first, TickNumber last) const;

  SpanFiles files_;
  SpanIndex<Key> index_;
};

}  // namespace wam::recording
