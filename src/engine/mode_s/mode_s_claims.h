// What a Mode S aircraft says about itself, other than its altitude and position. Each field has a
// source and an age, and is null once it has expired or is in doubt. Fed only with replies that are
// this aircraft's, so that nothing is taken from another with the same address. A plain value that
// serial.h can encode.
#pragma once

#include <optional>
#include <string>
#include <tuple>

#include "engine/claim_lifetimes.h"
#include "engine/mode_s/field_claim.h"
#include "engine/mode_s/mode_s_wants.h"
#include "engine/report.h"
#include "radio/mode_s.h"

namespace wam::engine {

[[nodiscard]] AddressType address_type_of(const Frame& squitter);

class ModeSClaims {
 public:
  void hear(const Frame& frame, WallTime time);
  void forget();  // All but the kind of its address.
  // Only part of the replies is being heard, as under overload, so a change may pass unheard.
  void note_partial_hearing(WallTime now);

  // The words that need not be solved, for they were heard lately. As in ModeSWants.
  [[nodiscard]] raw::Words known(WallTime now) const;
  // Whether `frame` is news to `known` only because its callsign has not been heard lately.
  [[nodiscard]] bool only_renews(const Frame& frame, WallTime now, raw::Words known) const;
  // Whether its emergency cannot be named until its version of ADS-B has been heard.
  [[nodiscard]] bool wants_version(WallTime now) const;
  // From when it is worth noting that the squawk stands.
  [[nodiscard]] WallTime squawk_wanted_from() const;

  // `report` holds its time, height and velocity. Reports are due every `period`.
  void describe(Duration period, Report& report) const;
  [[nodiscard]] std::optional<Code> squawk(WallTime now) const;
  // By its own word, which may be wrong.
  [[nodiscard]] bool on_ground(WallTime now) const;
  [[nodiscard]] WallTime squawk_time() const { return squawk_.last_heard(); }
  [[nodiscard]] bool has_icao_address() const { return address_type_ != AddressType::kNonIcao; }

  template <class Self>
  static auto fields(Self& self) {
    return std::tie(self.words_, self.address_type_, self.squawk_changed_, self.change_missed_,
                    self.alert_ended_, self.adsb_version_, self.heard_, self.squawk_,
                    self.callsign_, self.emergency_, self.alert_, self.ident_, self.on_ground_,
                    self.left_squawk_, self.last_change_returned_, self.squawk_returned_);
  }

 private:
  using Squawk = FieldClaim<Code, 2>;

  void hear_squawk(raw::Source source, Code code, bool alert, WallTime time);
  void hear_status(raw::Source source, const FlightStatus& status, WallTime time);
  [[nodiscard]] const Squawk::Statement* best_squawk(WallTime now) const;

  raw::Words words_;  // As last heard.
  AddressType address_type_ = AddressType::kIcao;
  WallTime squawk_changed_;
  // Replies that go to and fro between two codes are of two aircraft that nothing else tells apart.
  Squawk::Statement left_squawk_;
  bool last_change_returned_ = false;
  WallTime squawk_returned_;
  // The last sign that a change of squawk may have gone unheard: an alert, or a gap in hearing.
  WallTime change_missed_;
  WallTime alert_ended_;
  std::optional<std::uint8_t> adsb_version_;
  WallTime heard_;
  Squawk squawk_;
  FieldClaim<std::string, 2> callsign_;    // Empty if it is blank or illegible.
  FieldClaim<std::uint8_t, 1> emergency_;  // The state, as sent.
  FieldClaim<bool, 2> alert_;
  FieldClaim<bool, 2> ident_;
  FieldClaim<bool, raw::kSourceCount> on_ground_;
};

}  // namespace wam::engine
