// Keeps reports that would be late from being published. A tick's reports follow from the cuts, so
// only a cut can withhold them, and only if no two publishers can have made the tick without it.
// So a publisher that finds a tick overdue *holds* it for the next cuts, and says so. A cut that
// counts two such holds *rules* on that tick and those after it. See journal/overdue-ticks.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/consensus/cut_log.h"
#include "cluster/peers/mesh.h"

namespace wam::cluster {

// It lasts as long as the process, whichever publishers start and stop.
class Punctuality {
 public:
  Punctuality(Mesh& mesh, EngineNews& news, const CutLog& log)
      : mesh_(mesh), news_(news), log_(log) {}

  void review();  // Before each turn of the publisher.

  [[nodiscard]] bool holds(const recording::Cut& cut) const;
  // For a tick that is not held, and has all its input. If this is false, it is now held.
  // `oldest_report` is called only if the tick has waited long.
  [[nodiscard]] bool begin(const recording::Cut& cut,
                           const std::function<std::optional<WallTime>()>& oldest_report);

 private:
  void follow_time();
  [[nodiscard]] WallTime tick_time() const;
  [[nodiscard]] bool may_be_ruled_on(const recording::Cut& cut) const;
  [[nodiscard]] bool is_worth_holding(const recording::Cut& cut) const;
  void join_a_long_hold();
  void hold(TickNumber tick);

  Mesh& mesh_;
  EngineNews& news_;
  const CutLog& log_;
  // The last reading of tick time that had not fallen back.
  struct {
    WallTime time;
    SteadyTime at;
    TickNumber rising_since = 0;
    std::optional<SteadyTime> fell_at;
  } sound_;
  TickNumber earlier_holds_until_ = ~TickNumber{0};  // Those that it made before it last started.
  std::optional<TickNumber> holds_from_;  // It may have begun earlier ticks before it last started.
  TickNumber cuts_in_vain_ = 0;           // For this tick, while another held too.
};

// What `cut`, which follows the top and has its time, rules on the ticks that are held.
[[nodiscard]] std::vector<recording::Skip> ruling_in(const recording::Cut& cut, const Mesh& mesh,
                                                     const Chain& chain);

}  // namespace wam::cluster
