// Fetches anything that is named by its digest: descriptions, states and the lists of checkpoints.
// It comes in slices, each asked for once the last has come, so it can fill no link's queue. What
// arrives is checked against its name, so any one holder will do.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <variant>
#include <vector>

#include "cluster/shell.h"

namespace wam::cluster {

// Each has its own requests and pace, and waits for no other.
enum class BlobUse : std::uint8_t { kDescription, kStart, kMove, kTakeOver, kCheckpoint, kFit };

struct FetchBlobs {
  struct From {
    Digest name = 0;
    std::uint64_t offset = 0;
  };

  BlobUse use{};
  std::uint32_t id = 0;
  std::uint64_t most_bytes = 0;
  std::vector<From> blobs;  // The holder keeps them all for the next request.
};
struct BlobSlices {
  struct Piece {
    FetchBlobs::From from;
    bool is_last = false;
    SharedBytes bytes;
  };

  BlobUse use{};
  std::uint32_t id = 0;
  std::vector<Piece> pieces;
  std::vector<Digest> absent;
};

class Blobs {
 public:
  using Holders = boost::container::small_vector<NodeId, 3>;
  using Message = std::variant<FetchBlobs, BlobSlices>;

  struct Wanted {
    Digest name = 0;
    Holders holders;  // Other nodes, which are tried in turn.
  };
  struct Pace {
    std::size_t slice_bytes = 1 << 20;  // This holds up either node's thread for about 2 ms.
    std::size_t holders_at_once = 1;
    Duration patience = 1s;  // It doubles twice, since a slow link may need longer.
    Duration per_megabyte{};
  };

  Blobs(const Shell& shell, std::function<void(NodeId, Message)> send)
      : shell_(shell), send_(std::move(send)) {}

  // It can be found and fetched for as long as anything else keeps it.
  void offer(Digest name, SharedBytes& blob);  // Swaps it for an equal one that is already here.
  [[nodiscard]] SharedBytes find(Digest name) const;  // Or null.

  // Replaces what is wanted for this use, which is kept once it is here. Call it again and again.
  void seek(BlobUse use, std::span<const Wanted> wanted, const Pace& pace);
  void forget(BlobUse use) { searches_.erase(use); }
  // The most times that any which is missing has been asked for in vain.
  [[nodiscard]] std::size_t misses(BlobUse use) const;
  // The least that the last few answers took, or 0.
  [[nodiscard]] double link_us_per_byte() const;

  void on_fetch(NodeId asker, const FetchBlobs& fetch);
  void on_slices(NodeId holder, const BlobSlices& slices);
  void tidy();

 private:
  struct Sought {
    Holders holders;
    std::size_t misses = 0;
    SteadyTime rest_until;
    NodeId asked = 0;  // While a request names it.
    Bytes so_far;
    SharedBytes whole;
  };
  struct Request {
    std::uint32_t id = 0;
    SteadyTime at;
    SteadyTime overdue_at;
  };
  struct Search {
    Pace pace;
    std::map<Digest, Sought> sought;
    std::map<NodeId, Request> requests;
    SteadyTime paid_at;
  };
  struct Loan {
    std::vector<SharedBytes> blobs;
    SteadyTime at;
  };

  void drop_lost_requests(Search& search);
  void ask(BlobUse use, Search& search);
  void add(Sought& sought, const BlobSlices::Piece& piece);
  void note_miss(Sought& sought) const;

  const Shell& shell_;
  std::function<void(NodeId, Message)> send_;
  boost::unordered_flat_map<Digest, std::weak_ptr<const Bytes>> here_;
  std::map<BlobUse, Search> searches_;
  std::map<std::pair<NodeId, BlobUse>, Loan> loans_;
  std::deque<double> us_per_byte_;
  std::uint32_t last_id_ = 0;
  SteadyTime tidy_at_;
};

}  // namespace wam::cluster
