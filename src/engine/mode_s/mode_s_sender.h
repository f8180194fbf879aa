// The aircraft that send one Mode S address, of which there is usually one: solves their replies,
// and decides whose each is. A plain value that serial.h can encode.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "engine/lane_output.h"
#include "engine/mode_s/mode_s_group.h"
#include "engine/mode_s/mode_s_sketch.h"
#include "engine/mode_s/mode_s_stack.h"
#include "engine/mode_s/mode_s_track.h"
#include "engine/prefetch.h"

namespace wam::engine {

class ModeSSender {
 public:
  ModeSSender() = default;  // Only to be loaded into.
  explicit ModeSSender(Address address) : address_(address) {}

  [[nodiscard]] const ModeSWants& wants() const { return wants_; }
  // Whether a report hangs on a reply that was heard then.
  [[nodiscard]] bool is_due(WallTime heard) const { return heard >= due_from_; }

  // Whether its fixes have for some time been too poor for the report that is due.
  [[nodiscard]] bool falls_short() const;

  // Empty if the reply is done with.
  [[nodiscard]] std::optional<Refusal> locate(const Context& context, const ModeSGroup& group,
                                              LaneOutput& output);
  // Takes what it can from a reply that is not solved, if its track is starved.
  void sketch(const Context& context, const ModeSGroup& group);
  void announce_sketch(const Context& context, ModeSOutput& output);
  void give_up(const Context& context, const ModeSGroup& group, LaneOutput& output);
  // A reply that was passed over carried the known squawk.
  void renew_squawk(const Frame& frame, WallTime heard);
  // For a reply that is wanted. True if that was only for what it says, and it then needs no fix.
  [[nodiscard]] bool take_if_expected(const Frame& frame, WallTime heard);
  // A station heard a reply whose address parity guards, and its clock is not calibrated.
  void note_uncalibrated(WallTime now) { uncalibrated_ = now; }

  // Starts to fetch from memory what is needed of this itself, unless it has a sketch or echoes.
  void prefetch() const {
    prefetch_line(this);
    prefetch_line(&uncalibrated_);
    prefetch_line(reinterpret_cast<const std::byte*>(&sketch_ + 1) - 1);  // Whether it has one.
  }
  // Then these fetch what locate() and sweep() will need.
  void prefetch_track() const {
    engine::prefetch(std::span(aircraft_).first(aircraft_.empty() ? 0 : 1));
  }
  void prefetch_times() const {
    prefetch_line(reinterpret_cast<const std::byte*>(this + 1) - 1);
    if (!aircraft_.empty()) {
      aircraft_.front().track.prefetch_times();
    }
  }

  // Notes empty slots and ends silent tracks. Call about once a second. True if one ended, which
  // changes what it wants.
  bool sweep(const Context& context, bool is_beacon, ModeSOutput& output);

  [[nodiscard]] Address address() const { return address_; }
  [[nodiscard]] bool is_one_aircraft() const { return aircraft_.size() == 1; }
  [[nodiscard]] bool empty() const {
    return aircraft_.empty() && unsolved_ == 0 && !sketch_ && !uncalibrated_ && !untracked_echoes_;
  }

  void write(serial::Writer& writer) const;
  void read(serial::Reader& reader);

 private:
  // A bound on the work for one address, whatever is sent under it.
  static constexpr std::size_t kMostAircraft = 12;

  struct Aircraft {
    ModeSTrack track;
    // While it is unconfirmed: when it was first heard, and the evidence that it is real.
    WallTime born;
    std::uint8_t evidence = 0;
    // For each twin: how many of its replies since then this one cannot have sent, up to a few.
    std::array<std::uint8_t, kMostAircraft> partings{};
  };

  template <class Self>
  static auto saved(Self& self) {
    return std::tie(self.address_, self.reason_, self.unsolved_, self.planned_for_, self.aircraft_,
                    self.explained_, self.last_unsolved_, self.uncalibrated_, self.sketch_,
                    self.untracked_echoes_);
  }

  [[nodiscard]] std::optional<Refusal> locate_alone(const Context& context, const ModeSGroup& group,
                                                    const ModeSTrack* owner, Witnesses& witnesses,
                                                    LaneOutput& output);
  void listen(const Context& context, const Frame& frame, WallTime heard,
              const Witnesses& witnesses);
  [[nodiscard]] static bool is_distinct(const Aircraft& aircraft);
  void start_afresh(Aircraft& newcomer);
  [[nodiscard]] ModeSStack stack_for(const Frame& frame, WallTime heard,
                                     const Witnesses& witnesses) const;
  // Only `owner` may have it, if that is not null.
  [[nodiscard]] Aircraft* nearest(const SolvedReply& reply, const ModeSTrack* owner);
  void follow(const Context& context, Aircraft& aircraft, const SolvedReply& reply,
              LaneOutput& output);
  void weigh(const Context& context, Aircraft& aircraft, const SolvedReply& reply,
             LaneOutput& output);
  [[nodiscard]] int evidence_of(const SolvedReply& reply) const;
  [[nodiscard]] std::ptrdiff_t confirmed_count() const;
  [[nodiscard]] bool shares_address(const ModeSTrack& track) const;
  void announce(ModeSTrack& track, bool undisputed, ModeSOutput& output);
  [[nodiscard]] bool contested(const ModeSTrack& track, const Fix& fix) const;
  [[nodiscard]] bool is_real() const;
  [[nodiscard]] static bool may_be_one(const Aircraft& candidate, const ModeSTrack& confirmed);
  void confirm_if_real(Aircraft& candidate, const SolvedReply& reply);
  void refuse(Refusal reason, RefusalCounts& refusals);
  void explain_absence(WallTime heard, Refusal reason, ModeSOutput& output);
  void drop_expired(WallTime now);
  void plan(Shedding shedding);

  Address address_ = 0;
  Refusal reason_ = Refusal::kNotHeard;  // Why there has been no report since the last.
  // A run of replies that could not be solved. They show that the address is real, if not where.
  std::uint8_t unsolved_ = 0;
  Shedding planned_for_ = Shedding::kNothing;
  std::vector<Aircraft> aircraft_;
  WallTime due_from_ = ModeSWants::kNever;  // These two follow from the tracks.
  ModeSWants wants_;
  WallTime explained_;  // When it was last said why an address that is heard has no track.
  WallTime last_unsolved_;
  std::optional<WallTime> uncalibrated_;       // When it was last heard so, if that was lately.
  std::optional<ModeSSketch> sketch_;          // While replies are heard and not solved.
  std::optional<EchoWatch> untracked_echoes_;  // While no track is confirmed.
};

}  // namespace wam::engine
