// A tracker's work of one tick. Whatever only reads runs in parallel, and is committed in a fixed
// order.
#pragma once

#include <boost/container/vector.hpp>
#include <deque>
#include <map>

#include "engine/mode_ac/degarbling/pool_search.h"
#include "engine/mode_ac/tracking/contest.h"
#include "engine/mode_ac/tracking/mode_ac_tracker.h"

namespace wam::engine {

class ModeAcTracker::Step {
 public:
  Step(ModeAcTracker& tracker, const Scene& scene, std::uint32_t& next_id, RefusalCounts& refusals,
       Yield& yield)
      : tracker_(tracker),
        table_(tracker.table_),
        pool_(tracker.pool_),
        scene_(scene),
        context_(scene.context),
        next_id_(next_id),
        refusals_(refusals),
        yield_(yield) {}

  // `plots` are by rising time.
  void run(std::span<const Plot* const> plots, WallTime from, WallTime to);

 private:
  struct Offer {
    Detection detection;
    std::optional<Contest> contest;
    std::optional<Contender> sender;  // If nearly all of its receptions fit that one.
  };

  // Who sent each reply: tracker_step.cc.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& work) const;
  void count_work(std::int64_t work, std::size_t cut_short);
  [[nodiscard]] bool is_claimed(const Detection::Reception& reception) const;
  void share_out(SearchResult first);
  void contest(std::span<const Find* const> finds, std::vector<const Find*>& lost);
  [[nodiscard]] bool has_lost(const Find& find) const;
  std::vector<const Plot*> assign(std::span<const Plot* const> plots);
  [[nodiscard]] bool is_elsewhere(std::uint32_t row, const Plot& plot) const;
  void tell_those_beside(const Contest& contest, const std::optional<Decision>& decision);
  void commit(const Decision& decision);
  void offer_to_gaps(const ModeSNeighbour& neighbour, const Assignment& reply);
  void offer_to_gaps(const ModeSNeighbour& neighbour, Report report, double clutter_per_s);
  void on_mode_s(ModeSNeighbour& neighbour, const Assignment& reply);
  void update_tracks();
  void update(Track& track, Assignment reply) const;

  // New tracks: step_initiating.cc.
  void initiate(std::span<const Plot* const> unassociated, WallTime from, WallTime to);
  void follow(const ModeSNeighbour& neighbour, const Assignment& reply);
  bool is_of_new_track(const Plot& plot, std::size_t known);
  bool begin_from(const Plot& plot, bool thick, std::span<const Plot* const> of_tick);
  void add(Track track);

  // What may be reported, and under which id: step_reporting.cc.
  static void watch(Track& track, bool is_sure);
  void tell_lookalikes(const Plot& plot, const Offer& offer);
  void tell_lookalike(const Plot& plot, Track& track) const;
  void report(std::uint32_t row);
  void hand_over(Track& track, Draft draft);
  bool may_have_crossed(Track& track);
  bool settle(const Held& held);
  static bool look_alike(const CodeFilter& a, const CodeFilter& b);

  ModeAcTracker& tracker_;
  TrackTable& table_;
  Pool& pool_;
  const Scene& scene_;
  const Context& context_;
  std::uint32_t& next_id_;
  RefusalCounts& refusals_;
  Yield& yield_;
  std::deque<Offer> found_;                 // The replies that searches have found.
  boost::container::vector<Offer> offers_;  // The lanes' plots.
  // By row. Every track that has had a reply in this tick is here.
  std::map<std::uint32_t, std::vector<Assignment>> assigned_;
  std::map<Target, Assignment> to_follow_;
};

}  // namespace wam::engine
