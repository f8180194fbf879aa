#include "cluster/peers/blobs.h"

#include <algorithm>
#include <utility>

#include "base/contains.h"

namespace wam::cluster {
namespace {

constexpr Duration kRestAfterAllMissed = 100ms;
constexpr std::size_t kAnswersTimed = 8;
constexpr Duration kLoanLasts = 4s;  // The longest patience.

}  // namespace

void Blobs::offer(Digest name, SharedBytes& blob) {
  if (SharedBytes equal = find(name)) {
    blob = std::move(equal);
  } else {
    here_[name] = blob;
  }
}

SharedBytes Blobs::find(Digest name) const {
  const auto found = here_.find(name);
  return found != here_.end() ? found->second.lock() : nullptr;
}

void Blobs::seek(BlobUse use, std::span<const Wanted> wanted, const Pace& pace) {
  Search& search = searches_[use];
  search.pace = pace;
  std::map<Digest, Sought> before = std::exchange(search.sought, {});
  for (const auto& [name, holders] : wanted) {
    search.sought.insert(before.extract(name));
    Sought& sought = search.sought[name];
    sought.holders = holders;
    sought.whole = find(name);
  }
  drop_lost_requests(search);
  ask(use, search);
}

std::size_t Blobs::misses(BlobUse use) const {
  std::size_t most = 0;
  if (const auto search = searches_.find(use); search != searches_.end()) {
    for (const auto& [name, sought] : search->second.sought) {
      most = std::max(most, sought.whole ? 0 : sought.misses);
    }
  }
  return most;
}

double Blobs::link_us_per_byte() const {
  return us_per_byte_.empty() ? 0 : std::ranges::min(us_per_byte_);
}

void Blobs::note_miss(Sought& sought) const {
  if (++sought.misses % std::max<std::size_t>(sought.holders.size(), 1) == 0) {
    sought.rest_until = shell_.now() + kRestAfterAllMissed;
  }
}

// A node that is no longer named as a holder is out of reach, and is not waited for.
void Blobs::drop_lost_requests(Search& search) {
  Holders awaited;
  for (auto& [name, sought] : search.sought) {
    if (sought.whole || !contains(sought.holders, sought.asked)) {
      sought.asked = 0;
    } else if (shell_.now() >= search.requests.at(sought.asked).overdue_at) {
      sought.asked = 0;
      ++sought.misses;
    } else if (!contains(awaited, sought.asked)) {
      awaited.push_back(sought.asked);
    }
  }
  std::erase_if(search.requests, [&](const auto& to) { return !contains(awaited, to.first); });
}

void Blobs::ask(BlobUse use, Search& search) {
  const SteadyTime now = shell_.now();
  std::map<NodeId, FetchBlobs> fetches;
  for (auto& [name, sought] : search.sought) {
    if (sought.whole || sought.asked != 0 || sought.holders.empty() ||
        now < std::max(sought.rest_until, search.paid_at)) {
      continue;
    }
    const NodeId holder = sought.holders[sought.misses % sought.holders.size()];
    if (search.requests.size() < search.pace.holders_at_once && !search.requests.contains(holder)) {
      const int times = 1 << std::min<std::size_t>(sought.misses, 2);
      search.requests[holder] = {++last_id_, now, now + times * search.pace.patience};
      fetches[holder] = {use, last_id_, search.pace.slice_bytes};
    }
    if (const auto fetch = fetches.find(holder); fetch != fetches.end()) {
      fetch->second.blobs.push_back({name, sought.so_far.size()});
      sought.asked = holder;
    }
  }
  for (auto& [holder, fetch] : fetches) {
    send_(holder, std::move(fetch));
  }
}

void Blobs::on_fetch(NodeId asker, const FetchBlobs& fetch) {
  BlobSlices answer{fetch.use, fetch.id};
  Loan loan{.at = shell_.now()};
  std::size_t room = fetch.most_bytes;
  for (const FetchBlobs::From& from : fetch.blobs) {
    const SharedBytes blob = find(from.name);
    if (!blob || from.offset > blob->size()) {
      answer.absent.push_back(from.name);
      continue;
    }
    const ByteView rest = ByteView(*blob).subspan(from.offset);
    const ByteView piece = rest.first(std::min(rest.size(), room));
    if (room > 0) {
      answer.pieces.push_back(
          {from, piece.size() == rest.size(),
           piece.size() == blob->size() ? blob : share({piece.begin(), piece.end()})});
    }
    if (piece.size() < rest.size()) {
      loan.blobs.push_back(blob);
    }
    room -= piece.size();
  }
  loans_[{asker, fetch.use}] = std::move(loan);
  send_(asker, std::move(answer));
}

void Blobs::add(Sought& sought, const BlobSlices::Piece& piece) {
  if (sought.whole || piece.from.offset != sought.so_far.size()) {
    return;
  }
  SharedBytes whole = piece.bytes;
  if (!piece.is_last || piece.from.offset > 0) {
    sought.so_far.insert(sought.so_far.end(), piece.bytes->begin(), piece.bytes->end());
    if (!piece.is_last) {
      return;
    }
    whole = share(std::exchange(sought.so_far, {}));
  }
  if (digest(*whole) != piece.from.name) {
    note_miss(sought);
    return;
  }
  offer(piece.from.name, whole);
  sought.whole = std::move(whole);
}

void Blobs::on_slices(NodeId holder, const BlobSlices& slices) {
  Search& search = searches_[slices.use];
  std::size_t bytes = 0;
  for (const BlobSlices::Piece& piece : slices.pieces) {
    bytes += piece.bytes->size();
    search.paid_at = std::max(search.paid_at, shell_.now()) +
                     search.pace.per_megabyte * std::ssize(*piece.bytes) / 1'000'000;
    if (const auto sought = search.sought.find(piece.from.name); sought != search.sought.end()) {
      add(sought->second, piece);
    }
  }
  // A late answer is of use, but must not set a second chain of requests going.
  const auto request = search.requests.find(holder);
  if (request == search.requests.end() || request->second.id != slices.id) {
    return;
  }
  if (slices.use == BlobUse::kCheckpoint && bytes > 0) {  // Those come regularly, and are large.
    us_per_byte_.push_front(1e6 * to_seconds(shell_.now() - request->second.at) /
                            static_cast<double>(bytes));
    us_per_byte_.resize(std::min(us_per_byte_.size(), kAnswersTimed));
  }
  search.requests.erase(request);
  for (auto& [name, sought] : search.sought) {
    if (sought.asked == holder) {
      sought.asked = 0;
      if (contains(slices.absent, name)) {
        note_miss(sought);
      }
    }
  }
  ask(slices.use, search);
}

void Blobs::tidy() {
  if (const SteadyTime now = shell_.now(); now >= tidy_at_) {
    tidy_at_ = now + 1s;
    std::erase_if(loans_, [now](const auto& loan) { return now - loan.second.at > kLoanLasts; });
    erase_if(here_, [](const auto& blob) { return blob.second.expired(); });
  }
}

}  // namespace wam::cluster
