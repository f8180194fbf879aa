// Divides a burst of one Mode A/C code into replies, and makes a plot of each that is needed.
//
// Known sources claim their receptions first: each is tried on those at its ears. Most replies fit
// just one, which is served, and are dropped at once. The rest are searched blind, within a budget.
// A group stands only if receptions of different replies were unlikely to agree as well, judged by
// how crowded the burst is and how many choices were tried. Groups of four are left to the tiles,
// whose tracks can test them.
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

// Lives for one step of one lane, and a thread has one at a time.
class BurstGrouper {
 public:
  BurstGrouper(const Context& context, GroupingState& state, ModeAcOutput& output,
               RefusalCounts& refusals);

  // Takes the receptions of each reply that it finds, and brings the sources up to date.
  void group(Ripe& ripe, std::span<Run> runs);

 private:
  using Row = SourceTable::Row;

  // Four or more receptions fit a source, if the one at `seed` is its own.
  struct Sign {
    float support = 0;
    std::uint32_t seed = 0;
    Row source = 0;
  };

  void divide();
  void list_signs();
  void try_seed(std::uint32_t seed, std::span<const Row> rows);
  void try_signs();
  void weigh_signs_around(std::uint32_t seed, Row row);
  void search_rest();
  void try_source(std::uint32_t seed, Row row);
  [[nodiscard]] bool try_guess(const Sending& guess, std::uint32_t seed, std::size_t fewest);
  [[nodiscard]] bool search(std::uint32_t seed, std::size_t fewest);
  [[nodiscard]] std::optional<NoFix> try_alone(Members only);
  [[nodiscard]] bool skip_served(const Sending& guess, std::uint32_t seed);
  [[nodiscard]] bool is_spare(const Source& source, const Sending& sending, Places gathered) const;
  [[nodiscard]] bool shows_a_stranger(const Sending& sending, std::uint32_t seed,
                                      const Turnout& tally);

  [[nodiscard]] std::variant<Reply, NoFix> solve(const Members& members, const Hint& hint);
  [[nodiscard]] bool may_be_garbling() const;
  [[nodiscard]] std::size_t fewest_found_blind(Code code, bool in_use) const;
  [[nodiscard]] std::size_t rivals_of(Places group) const;
  [[nodiscard]] bool crowded(Places group) const;
  [[nodiscard]] Trust trust_in(const Reply& reply, double chance) const;
  [[nodiscard]] Sending sending_of(const Fix& fix, double tolerance_m) const;
  [[nodiscard]] bool may_be_mixed(const Reply& reply);
  [[nodiscard]] std::optional<Reply> unmixed(const Reply& reply);
  [[nodiscard]] std::optional<Reply> widened(const Reply& reply);
  void accept(const Reply& found, double chance, std::optional<Row> source);
  void pass_on_misstamped(Places unused, const Sending& reply);
  void remember(const Reply& reply, std::size_t hearers, std::optional<Row> row);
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
  std::vector<std::uint8_t>& failures_;  // By place: the searches that tried it in vain.
  std::vector<Sign>& signs_;
};

}  // namespace wam::engine
