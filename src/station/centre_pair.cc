#include "station/centre_pair.h"

#include <exception>

#include "base/error.h"

namespace wam::station {
namespace {

using Pair = std::array<ClusterId, 2>;

// It outlasts a mount as another device.
struct FolderId {
  std::uint64_t inode = 0;
  std::int64_t birth_ns = 0;

  bool operator==(const FolderId&) const = default;
};

constexpr Format kPairFormat{{'W', 'S', 'T'}, 1};
struct PairNote {
  ClusterId first = kUnknownCentre;
  ClusterId second = kUnknownCentre;
  // In the refuge: a spool's folder that had the file. From any other it was not deleted.
  std::optional<FolderId> copy_of;

  bool operator==(const PairNote&) const = default;
};

// The file in one folder. It does nothing if there is no folder, or once that has failed.
class PairFile {
 public:
  PairFile(recording::FileSystem& disk, const recording::Path& folder)
      : disk_(disk), path_(folder.empty() ? folder : folder / kForTwoFile) {
    attempt([&] {
      if (const auto file = disk_.open(path_)) {
        note_ = unpack<PairNote>(kPairFormat, file->read(0, file->size())).value_or(PairNote{});
      }
    });
  }

  void keep(const std::optional<Pair>& pair, const std::optional<FolderId>& copy_of) {
    attempt([&] {
      if (!pair) {
        if (note_) {
          disk_.remove(path_);
        }
      } else if (const PairNote note{(*pair)[0], (*pair)[1], copy_of}; note != note_) {
        disk_.create(path_)->append(pack(kPairFormat, note));
      }
    });
  }

  [[nodiscard]] std::optional<Pair> pair() const {
    return note_ ? std::optional(Pair{note_->first, note_->second}) : std::nullopt;
  }
  [[nodiscard]] std::optional<FolderId> copy_of() const {
    return note_ ? note_->copy_of : std::nullopt;
  }
  [[nodiscard]] bool is_sound() const { return !path_.empty() && !failure_; }
  void throw_any_failure() const {
    if (failure_) {
      std::rethrow_exception(failure_);
    }
  }

 private:
  template <class Action>
  void attempt(Action action) {
    try {
      if (is_sound()) {
        action();
      }
    } catch (const Error&) {
      failure_ = std::current_exception();
    }
  }

  recording::FileSystem& disk_;
  recording::Path path_;
  std::optional<PairNote> note_;
  std::exception_ptr failure_;
};

}  // namespace

void CentrePair::set_given(std::set<ClusterId> given) {
  given_ = std::move(given);
  is_newly_given_ = true;
}

void CentrePair::review(const HeldFolder* spool) {
  PairFile own(disk_, spool != nullptr ? spool->path() : "");
  PairFile other(disk_, refuge_);
  const FolderId id =
      spool != nullptr ? FolderId{spool->inode(), disk_.birth_ns(spool->path())} : FolderId{};
  const bool spool_decides = !other.pair() || (own.is_sound() && other.copy_of() == id);
  const std::optional<Pair> stored = spool_decides ? own.pair() : other.pair();
  const bool is_deleted = std::exchange(is_newly_given_, false) && is_kept_ && !stored;
  if (given_.size() > 1) {
    pair_ = {*given_.begin(), *given_.rbegin()};
  } else if (!pair_ || is_deleted) {
    pair_ = stored;
  }
  own.keep(pair_, {});
  if (own.is_sound()) {
    other.keep(pair_, id);
  } else if (other.pair() != pair_) {
    other.keep(pair_, {});
  }
  const PairFile& in_use = spool != nullptr ? own : other;
  is_kept_ = in_use.is_sound();
  in_use.throw_any_failure();
}

std::optional<ClusterId> CentrePair::absent() const {
  if (!pair_ || given_.size() != 1) {
    return std::nullopt;
  }
  const auto [first, second] = *pair_;
  if (given_.contains(first)) {
    return second;
  }
  return given_.contains(second) ? first : kUnknownCentre;
}

}  // namespace wam::station
