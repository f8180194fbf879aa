// Gets this node's calibrator the results of its fits. A large fit is made by two nodes, and the
// others take it once both vouch for it. Every node has the input, so whatever goes wrong, it can
// make the fit itself.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/compute/fit_messages.h"
#include "cluster/jobs.h"
#include "cluster/peers/mesh.h"
#include "engine/calibration/fit/fit_job.h"

namespace wam::cluster {

// Beyond this, reports wait for a fit. It is the longest time between two of a large region.
constexpr Duration kMostFitOvertime = 24s;

// For a cut of that time: how long past their due time fits must wait, until the nodes have them.
[[nodiscard]] Duration fit_overtime(const View& view, WallTime time);

class FitExchange : public std::enable_shared_from_this<FitExchange> {
 public:
  FitExchange(Mesh& mesh, Jobs& jobs) : mesh_(mesh), jobs_(jobs) {}

  // The fits that are under way after that tick.
  void follow(const engine::Tick& tick, const engine::FitJobs& jobs);
  void stop();    // The calibrator has gone.
  void review();  // Call it every few milliseconds.

  // It has every fit that is due up to this time. Empty while it follows no calibrator, or all
  // fits are so small that the ticks make them.
  [[nodiscard]] std::optional<WallTime> ready_until() const;
  // Whether a tick that needs those due up to then can be computed. If not, it hurries them.
  [[nodiscard]] bool demand(WallTime due);
  // A tick that has been cut needs those due up to then, so they get full priority.
  void hurry(WallTime due);

  void on_fetch(NodeId node, const FetchFit& fetch);
  void on_answer(NodeId node, const FitAnswer& answer);

 private:
  enum class State : std::uint8_t { kSought, kToMake, kBusy, kDone };
  struct Fit {
    std::shared_ptr<engine::FitJob> job;
    SteadyTime since;
    State state = State::kSought;
    bool is_demanded = false;
    bool is_hurried = false;  // It is being made or loaded at full priority.
    bool was_fetched = false;
    SharedBytes fetched;  // Until it is loaded.
    std::vector<NodeId> asked;
    std::vector<NodeId> declined;
    std::map<NodeId, FitResult> results;  // They agree.
  };
  struct Kept {
    FitResult result;
    SharedBytes blob;
    SteadyTime used;
  };
  struct Request {
    NodeId node = 0;
    FetchFit fetch;
    SteadyTime since;
  };

  // The two to which it falls. This node is left out if it is far behind them, or has begun it.
  [[nodiscard]] std::vector<NodeId> makers_of(const Fit& fit) const;
  void seek(Fit& fit);
  void advance();
  [[nodiscard]] bool is_urgent(const Fit& fit) const { return fit.job->due() <= hurried_until_; }
  void compute(Fit& fit, std::function<void()> work, std::function<void(bool)> done);
  void make(Fit& fit);
  void fetch_results();
  void load(Fit& fit);
  void finish(const std::shared_ptr<engine::FitJob>& job, State state);
  [[nodiscard]] bool try_to_answer(const Request& request);

  Mesh& mesh_;
  Jobs& jobs_;
  TickNumber tick_ = 0;  // 0 while it follows no calibrator.
  WallTime time_;
  std::optional<WallTime> demanded_;
  WallTime hurried_until_;
  SteadyTime reviewed_;
  std::size_t aside_ = 0;    // Jobs under way at low priority,
  std::size_t hurried_ = 0;  // and at full.
  std::map<Digest, Fit> fits_;
  std::map<Digest, Kept> kept_;  // Those made here.
  std::vector<Request> requests_;
};

}  // namespace wam::cluster
