// Who sent a detection. Every aircraft near it, and an unknown one, is given the odds that it did
// against clutter: the density of the arrival times at its place, times the chance of the code.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>

#include "engine/mode_ac/degarbling/overlap.h"
#include "engine/mode_ac/tracking/scene.h"

namespace wam::engine {

// An aircraft of the table, or a track that is not in it yet.
struct Contender {
  enum class Kind : std::uint8_t { kTrack, kModeS, kNewTrack };
  Kind kind = Kind::kTrack;
  std::uint32_t row = 0;

  auto operator<=>(const Contender&) const = default;
};

struct Decision {
  Contender sender;
  Assignment assignment;
  NetworkTime sent;                 // As the receptions imply it for the sender's place.
  bool repeated = false;            // The sender has this reply already.
  std::optional<Target> companion;  // The nearest that answered the same interrogation.
  Target identity;                  // The sender's, with where it was expected and how surely.
  Ecef expected = Ecef::Zero();
  double sigma_m = 0;
};

using Asides = boost::container::small_vector<std::pair<std::uint32_t, Aside>, 4>;

// Making one only reads the scene, and is most of the work. `detection` must outlive it.
class Contest {
 public:
  Contest(const Detection& detection, const Scene& scene);

  void enter(const Track& new_track);

  // Leaves out each track for whose row `is_elsewhere` holds.
  template <class Test>
  void leave_out(Test is_elsewhere) {
    for (Entry& entry : entries_) {
      entry.elsewhere =
          entry.sender.kind == Contender::Kind::kTrack && is_elsewhere(entry.sender.row);
    }
  }

  [[nodiscard]] double best_odds() const;
  // Leaves out the aircraft that have since been given another answer to that interrogation. Empty
  // if an unknown aircraft or clutter is likelier than any of the rest.
  [[nodiscard]] std::optional<Decision> decide() const;
  // By their rows, the tracks that it came from beside and that `decision` has not given it to.
  [[nodiscard]] Asides asides(const std::optional<Decision>& decision) const;

 private:
  struct Entry {
    Contender sender;
    Target identity;         // A Mode S aircraft and the track that follows it are no rivals.
    double probability = 1;  // That the aircraft is there.
    double timing_odds = 0;
    double odds = 0;  // With the code.
    MemberMask members = 0;
    bool on_time = false;  // For the detection's interrogation.
    NetworkTime sent;
    Ecef expected = Ecef::Zero();
    Ecef about = Ecef::Zero();
    double apart_m2 = 0;
    double sigma_m = 0;  // Of where it was expected.
    bool elsewhere = false;
  };

  void enter(Contender contender, const Forecast& expected);
  void enter_farther(std::span<const std::pair<Contender, Forecast>> entered);
  // False if it is neither a rival nor a companion.
  template <class Codes>
  bool enter(Entry entry, const Forecast& expected, const Codes& codes, double wingman_chance = 0);
  [[nodiscard]] bool is_out_of_time(const Forecast& expected) const;
  void fit(Entry& entry, const Forecast& expected) const;
  [[nodiscard]] const Cues& cues_near(const Ecef& place, std::optional<Cues>& room) const;
  [[nodiscard]] CodeReading read(const Entry& sender) const;
  void weigh_bystanders(const Entry& sender, Assignment& reply) const;
  [[nodiscard]] double unknown_chance(const CodeReading& reading) const;
  [[nodiscard]] double code_ratio(const CodeReading& reading, double chance) const;
  [[nodiscard]] double most_gain(const Entry& entry) const;

  const Detection* detection_;
  const Scene* scene_;
  Cues cues_;               // About the detection's own position.
  double anyone_odds_ = 0;  // By timing alone, of an aircraft that is surely near.
  bool anyone_on_time_ = false;
  double unknown_odds_ = 0;
  boost::container::small_vector<std::pair<Target, Bystander>, 4> bystanders_;
  boost::container::small_vector<Entry, 4> entries_;
};

}  // namespace wam::engine
