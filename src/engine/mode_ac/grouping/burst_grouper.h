// Divides a burst of one Mode A/C code into replies, and makes a plot of each that is needed.
//
// Known sources claim their receptions first, which is cheap however dense the burst. The rest are
// searched blind, within a budget. A group stands only if receptions of different replies were
// unlikely to agree as well, judged by how crowded the burst is and how many choices were tried.
// Groups of four are left to the tiles, whose tracks can test them.
#pragma once

#include <cstdint>
#include <span>
#include <variant>
#include <vector>

#include "engine/calibration/context.h"
#include "engine/mode_ac/grouping/blind_search.h"
#include "engine/mode_ac/grouping/burst.h"
#include "engine/mode_ac/grouping/reply.h"
#include "engine/mode_ac/grouping/source_table.h"
#include "engine/mode_ac/mode_ac_output.h"
#include "engine/refusal.h"

namespace wam::engine {

// What a lane's grouping remembers. A plain value that serial.h can encode.
struct GroupingState {
  SourceTable sources;
  std::int64_t budget = 0;  // In positions tried. Grouping stops when it is spent.
  float usual_hearers = 0;  // A running mean of the groups' sizes, in which fragments count little.

  void count_hearers(std::size_t count);  // Of one reply.
};

// How far the height of a place that was found blind may be off.
constexpr double kGuessHeightSigmaM = 1000;

// Lives for one step of one lane, and a thread has one at a time.
class BurstGrouper {
 public:
  BurstGrouper(const Context& context, GroupingState& state, ModeAcOutput& output,
               RefusalCounts& refusals);

  // Marks the receptions that it takes as gone, and brings the sources up to date.
  void group(std::span<Waiting> run);
  // The same for the one reply that `guess` has found, perhaps by `source`, from the reception at
  // `seed`. False if it is left in doubt, and nothing is taken.
  [[nodiscard]] bool plot_beyond_doubt(std::span<Waiting> run, std::uint32_t seed,
                                       const Guess& guess, Source* source);
  [[nodiscard]] const Burst& burst() const { return burst_; }  // The last that was grouped.

 private:
  void try_sources();
  void search_rest();
  void try_source(std::uint32_t seed, Source& source);
  [[nodiscard]] bool try_guess(const Guess& guess, std::uint32_t seed, std::size_t fewest);
  [[nodiscard]] bool search(std::uint32_t seed, std::size_t fewest);
  [[nodiscard]] bool skip_served(const Guess& guess, std::uint32_t seed);

  [[nodiscard]] std::variant<Reply, NoFix> solve(const Members& members, const Hint& hint);
  [[nodiscard]] std::size_t fewest_found_blind(Code code, bool in_use) const;
  [[nodiscard]] bool is_in_use_near(std::uint32_t seed) const;
  [[nodiscard]] bool crowded(std::size_t size) const;
  [[nodiscard]] Trust trust_in(const Reply& reply, double chance) const;
  [[nodiscard]] bool may_be_mixed(const Reply& reply);
  [[nodiscard]] std::optional<Reply> unmixed(const Reply& reply);
  void accept(const Reply& found, double chance, Source* source);
  void pass_on_misstamped(std::span<const std::uint32_t> unused, const Guess& reply);
  void take(std::span<const std::uint32_t> group, std::size_t also_taken = 0);
  [[nodiscard]] bool is_beside(const Source& source, const Guess& guess,
                               std::span<const std::uint32_t> gathered) const;
  void remember(const Reply& reply, std::size_t hearers, Source* source);
  [[nodiscard]] Duration rest_for(const Source& source, const Reply& reply,
                                  std::size_t hearers) const;

  const Context& context_;
  GroupingState& state_;
  std::vector<Plot>& plots_;
  std::vector<Leftover>& leftovers_;
  RefusalCounts& refusals_;
  // The thread's own memory to work in.
  Burst& burst_;
  BlindSearch& blind_;
  // Where the sources are that three of the burst's stations usually hear.
  std::vector<Eigen::Vector3f>& rivals_;
};

}  // namespace wam::engine
