// Takes receptions from stations, seals them into one block a tick, and tells each station what
// became of them.
#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "cluster/ingest/admission.h"
#include "cluster/ingest/backlog_pace.h"
#include "cluster/ingest/block_sender.h"
#include "cluster/ingest/chatter.h"
#include "cluster/ingest/open_block.h"
#include "cluster/ingest/pacer.h"
#include "cluster/ingest/ration.h"
#include "cluster/ingest/station_marks.h"
#include "cluster/ingest/thinning_orders.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

class Gateway {
 public:
  explicit Gateway(Mesh& mesh) : mesh_(mesh), sender_(mesh) {}

  // False if the connection must end: a station may not send this message, or so many that bring
  // nothing. An upload's runs before that point are still answered.
  [[nodiscard]] bool on_message(ClientId client, const Identity& identity, ByteView message);
  void on_closed(ClientId client);
  void on_stored(NodeId store, const BlocksStored& stored) { sender_.on_stored(store, stored); }
  // Acknowledges what the cut, or any before it, has saved.
  // `calibration` is this node's newest, if it has any.
  void on_settled(const recording::Cut& cut,
                  std::shared_ptr<const engine::Context> calibration = nullptr);
  void seal();  // Call once a tick.

  [[nodiscard]] std::vector<AgentClock> agent_clocks() const {
    return admission_.agent_clocks(mesh_.now());
  }
  [[nodiscard]] Pacer& pacer() { return pacer_; }
  void add_problems(std::vector<std::string>& problems) const { marks_.add_problems(problems); }

 private:
  struct Waiting {
    ClientId client = 0;
    UploadedRun run;
  };
  struct Sending {
    std::size_t runs = 0;
    bool paused = false;
  };
  struct Sealed {
    SteadyTime at;
    std::size_t receptions = 0;
    std::vector<TakenRange> owed;
  };

  [[nodiscard]] bool on_upload(ClientId client, const Identity& identity, ByteView payload);
  [[nodiscard]] bool take_greeting(ClientId client, std::uint64_t place, const UploadedRun& run);
  [[nodiscard]] bool is_busy(bool backlog) const;
  [[nodiscard]] bool take_fresh(ClientId client, const UploadedRun& run, SteadyTime now);
  void hold_backlog(ClientId client, const UploadedRun& run);
  void take(ClientId client, bool backlog, const UploadedRun& run);
  void seal_open();
  void review_ration();
  [[nodiscard]] std::optional<Duration> delay_to_publishers() const;
  void take_backlog();
  void give_up_on_sealed();
  [[nodiscard]] Duration storing_for() const;
  [[nodiscard]] bool waits_only_for_a_cut() const;
  void ask_for_patience();
  void send(ClientId client, Receipt& receipt);
  // One receipt to each client that the oldest `blocks` owe any, with what `put` makes of its
  // ranges.
  template <class Put>
  void answer(std::size_t blocks, Put put);

  Mesh& mesh_;
  GatewayNews& news_ = mesh_.claim(&Heartbeat::gateway);
  Admission admission_;
  Chatter chatter_;
  StationMarks marks_;
  Ration ration_;
  bool thins_uploads_ = false;
  ThinningOrders thinning_;
  Pacer pacer_{mesh_.shell()};
  std::vector<UploadedRun> pieces_;  // Of the last run that was put off.
  BlockSender sender_;
  UploadedRun reading_;  // Kept between uploads only for its memory.
  OpenBlock open_;
  std::deque<Sealed> sealed_;  // One for each of the sender's blocks.
  std::size_t unacknowledged_ = 0;
  std::deque<Waiting> backlog_;
  std::map<ClientId, Sending> backlog_senders_;
  std::size_t backlog_receptions_ = 0;
  BacklogPace backlog_pace_;
  std::uint64_t last_backlog_block_ = 0;  // By the count of those sealed.
  SteadyTime backlog_felt_until_;
  std::optional<Duration> last_settling_;  // How long the last block took.
  std::size_t unpublished_ticks_ = 0;
  TickNumber first_settled_ = ~TickNumber{0};
  bool shedding_ = false;
  SteadyTime settled_at_;
  SteadyTime hears_stations_until_;
  SteadyTime asked_for_patience_at_;
};

}  // namespace wam::cluster
