#include "feed/joining/dispute.h"

#include <algorithm>
#include <utility>

namespace wam::feed::joining {
namespace {

// An agreement takes one from a station's doubt, so that grows while over a third differ.
constexpr int kDoubtOfADifference = 2;
constexpr int kDisputedFrom = 6;  // One stray report is compared twice, and must not reach this.
constexpr int kMostDoubt = 9;
constexpr int kDecidingLean = 2;  // An honest position may lag, and lie by a wrong one by chance.
constexpr int kMostLean = 8;
constexpr int kClearedAfter = 3;
constexpr int kAgreementLastsS = 11;  // Two slots en route.

void vote(int& lean, CentreIndex against) {
  lean = std::clamp(lean + (against == 1 ? 1 : -1), -kMostLean, kMostLean);
}

std::optional<CentreIndex> loser_by(int lean) {
  return std::abs(lean) < kDecidingLean ? std::nullopt : std::optional<CentreIndex>(lean > 0);
}

}  // namespace

void Dispute::set_doubt(Trial& trial, int doubt) {
  disputed_ -= trial.doubt >= kDisputedFrom ? 1 : 0;
  trial = {std::clamp(doubt, 0, kMostDoubt)};
  disputed_ += trial.doubt >= kDisputedFrom ? 1 : 0;
  has_tried_lately_ = true;
}

void Dispute::on_agreement(Stations stations) {
  for (const StationId id : stations) {
    Trial& trial = tried_[id];
    set_doubt(trial, trial.doubt - 1);
    if (trial.doubt == 0) {
      forget_adsb(id);
    }
  }
  if (!stands()) {
    lean_ = 0;
    borne_out_ = {};
  }
}

void Dispute::on_difference(Stations stations, bool is_expected,
                            std::optional<CentreIndex> against) {
  for (const StationId id : stations) {
    const auto [entry, is_first] = tried_.try_emplace(id);
    set_doubt(entry->second,
              is_first && is_expected ? kDisputedFrom : entry->second.doubt + kDoubtOfADifference);
    borne_out_[0].erase(id);
    borne_out_[1].erase(id);
    if (against) {
      vote(leans_[id], *against);
    }
  }
  if (against) {
    vote(lean_, *against);
  }
}

void Dispute::on_adsb(CentreIndex centre, Stations stations, engine::AdsbVerdict verdict) {
  if (!stands() || verdict == engine::AdsbVerdict::kNotHeard) {
    return;
  }
  for (const StationId id : stations) {
    int& run = borne_out_[centre][id];
    run = verdict == engine::AdsbVerdict::kSound ? std::min(run + 1, kClearedAfter) : 0;
  }
}

// Agreement marks where a dispute stops, so it does not lapse during one.
void Dispute::age() {
  if (!std::exchange(has_tried_lately_, false) || stands()) {
    return;
  }
  for (auto& [id, trial] : tried_) {
    trial.age += trial.doubt < kDisputedFrom ? 1 : 0;
  }
  std::erase_if(tried_, [](const auto& it) { return it.second.age > kAgreementLastsS; });
}

void Dispute::forget_agreement() {
  std::erase_if(tried_, [](const auto& it) { return it.second.doubt < kDisputedFrom; });
  borne_out_ = {};
}

bool Dispute::covers(CentreIndex centre, Stations stations) const {
  return stands() && std::ranges::any_of(stations, [&](StationId id) {
           const auto trial = tried_.find(id);
           const auto run = borne_out_[centre].find(id);
           return (trial != tried_.end() ? trial->second.doubt >= kDisputedFrom : is_general()) &&
                  (run == borne_out_[centre].end() || run->second < kClearedAfter);
         });
}

bool Dispute::is_agreed(StationId station) const {
  const auto trial = tried_.find(station);
  return trial != tried_.end() && trial->second.doubt == 0;
}

std::optional<CentreIndex> Dispute::loser() const {
  return stands() ? loser_by(lean_) : std::nullopt;
}

// A report between two areas may have stations that speak against each centre.
std::optional<CentreIndex> Dispute::loser_on(Stations stations) const {
  std::array<bool, 2> has_lost{};
  for (const StationId id : stations) {
    const auto lean = leans_.find(id);
    if (const auto loser = lean != leans_.end() ? loser_by(lean->second) : std::nullopt) {
      has_lost[*loser] = true;
    }
  }
  return stands() && has_lost[0] != has_lost[1] ? std::optional<CentreIndex>(has_lost[1])
                                                : std::nullopt;
}

}  // namespace wam::feed::joining
