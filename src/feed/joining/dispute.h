// On which stations two centres put the same aircraft at different places, and which centre ADS-B
// bears out. A description that is wrong as a whole gives a centre no cause to doubt its positions.
//
// Only evidence on a station ends the dispute over it, so that outlasts any silence of a centre. A
// plain value that serial.h can encode. It is stored.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <span>
#include <tuple>

#include "feed/joining/centre.h"

namespace wam::feed::joining {

class Dispute {
 public:
  using Stations = std::span<const StationId>;

  // For a report made with `stations`, which the other centre's bears out or contradicts.
  void on_agreement(Stations stations);
  // It `is_expected` where the centres place a site differently. ADS-B may speak `against` one.
  void on_difference(Stations stations, bool is_expected, std::optional<CentreIndex> against);
  void on_adsb(CentreIndex centre, Stations stations, engine::AdsbVerdict verdict);
  void age();                        // Call it about once a second.
  void forget_agreement();           // A site has been moved.
  void forget_adsb() { lean_ = 0; }  // On the whole.
  void forget_adsb(StationId station) { leans_.erase(station); }

  [[nodiscard]] bool stands() const { return disputed_ > 0; }
  // Over most of the stations that have been tried. It then covers the untried too.
  [[nodiscard]] bool is_general() const { return 2 * disputed_ > tried_.size(); }
  // Over any of `stations` on which ADS-B has not since borne out `centre`.
  [[nodiscard]] bool covers(CentreIndex centre, Stations stations) const;
  [[nodiscard]] bool is_agreed(StationId station) const;
  [[nodiscard]] std::optional<CentreIndex> loser() const;  // By ADS-B.
  [[nodiscard]] std::optional<CentreIndex> loser_on(Stations stations) const;

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.tried_, self.disputed_, self.lean_, self.edition_5_, self.leans_);
  }

 private:
  struct Trial {
    int doubt = 0;
    int age = 0;  // In seconds in which only other stations were tried.
  };

  void set_doubt(Trial& trial, int doubt);

  std::map<StationId, Trial> tried_;
  std::size_t disputed_ = 0;  // Of those.
  int lean_ = 0;  // ADS-B's votes against the second centre, less those against the first.
  serial::Edition<5> edition_5_;
  std::map<StationId, int> leans_;  // The same, of the reports made with each.
  bool has_tried_lately_ = false;
  std::array<std::map<StationId, int>, 2> borne_out_;  // Reports in a row, during a dispute.
};

// The description with which one centre was found right. That says nothing for a later one.
struct Acquittal {
  CentreIndex centre = 0;
  Network network;
  bool is_by_sites = false;  // The other had others, and would be right with these.
};

// What a feed has found of two centres. Once one is lost, the next feed could not find it again.
struct Judgement {
  std::vector<Network> networks;      // Each centre's, or none.
  std::optional<CentreIndex> edited;  // Its edit alone may have parted the pictures.
  // Each has been edited since the pictures last differed. If it is kept out, by enough to mend it.
  std::array<bool, 2> is_untried{};
  Dispute dispute;
  serial::Edition<5> edition_5;
  std::optional<Acquittal> acquittal;  // Only once that centre has been edited since.
};

}  // namespace wam::feed::joining
