// Makes the next cut and puts it to etcd. Every voter is ready to: the one that made the last cut
// goes first and the others a moment later, and the compare-and-swap picks one.
#pragma once

#include <optional>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/consensus/epoch_keeper.h"
#include "cluster/consensus/succession.h"
#include "cluster/peers/mesh.h"
#include "cluster/ticks/offers.h"
#include "cluster/ticks/shedder.h"
#include "cluster/ticks/tick_clock.h"
#include "cluster/ticks/upgrade.h"

namespace wam::cluster {

// Gateways seal on the tick grid, and cuts follow this much later: time for one sync and two hops.
constexpr Duration kCutPhase = 8ms;

class Proposer {
 public:
  // `after_answer` runs after each answer from etcd.
  Proposer(Mesh& mesh, CutLog& log, EpochKeeper& epochs, const TickClock& clock,
           std::function<void()> after_answer);

  void on_offer(const Offer& offer);
  void on_relayed(const RelayedOffer& relayed);
  void on_change(const ChangeSettings& change) { change_ = change.settings; }

  void on_handover(NodeId from, const Handover& handover) { handovers_[from] = handover; }

  // Returns when it next has something to do, if it knows.
  std::optional<SteadyTime> poll();

 private:
  [[nodiscard]] bool may_propose() const;
  [[nodiscard]] std::size_t rank() const;
  [[nodiscard]] SteadyTime due();
  [[nodiscard]] recording::Cut next_cut();
  void add_change(recording::Cut& cut);
  [[nodiscard]] std::vector<recording::Skip> next_skips(std::uint32_t engine_version) const;
  void propose();
  void swap(const Bytes& expected, const Bytes& desired);
  void take_decided(const SharedCut& cut, SteadyTime at);

  Mesh& mesh_;
  CutLog& log_;
  EpochKeeper& epochs_;
  const TickClock& clock_;
  std::function<void()> after_answer_;
  Succession succession_;
  Offers offers_;
  Shedder shedder_;
  std::optional<recording::Settings> change_;
  Handovers handovers_;
  bool swapping_ = false;
  SteadyTime swapped_;
  std::optional<Position> ready_after_;  // The top for which `ready_at_` holds.
  SteadyTime ready_at_;
};

}  // namespace wam::cluster
