// Makes one picture of two centres' feeds, by the rules in docs/consumers.md. It reads no clock and
// does no I/O. Not thread-safe.
//
// The preferred centre's reports go out as they come. The other's wait until the preferred one has
// had its chance, and go out only where that could not have made them. A report that rests on a
// site which the two place differently goes out only if the other centre has borne it out.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "feed/consumer.h"
#include "feed/joining/dispute.h"
#include "feed/joining/tracks.h"

namespace wam::feed::joining {

// What one tick of one centre adds to the picture.
struct Joined {
  struct Lead {
    CentreIndex centre = 0;
    engine::TickNumber tick = 0;  // That centre's own.
    SteadyTime made;
  };

  std::shared_ptr<const cluster::Welcome> welcome;  // The same object until it changes.
  engine::Publication publication;                  // Its `seq` are the centre's.
  Origins origins;
  SteadyTime made;           // When the picture's time was that of the tick.
  std::optional<Lead> lead;  // Unless it only fills in.
};

class Joiner {
 public:
  // A centre is silent once the other's ticks are this far ahead. With kChance and a report's usual
  // age, that leaves room within 750 ms.
  static constexpr Duration kSilentAfter = 250ms;
  // How much later than the other the preferred centre may make its report of a reply.
  static constexpr Duration kChance = 150ms;
  // The first centre is preferred again once it has been sound for this long. That doubles at each
  // relapse, up to kLongestProbation, and starts afresh once it has served for as long.
  static constexpr Duration kFirstProbation = 20s;
  static constexpr Duration kLongestProbation = 10min;

  // `memory` may be that of a feed before this one.
  Joiner(std::function<void(Joined)> sink, SteadyTime now, TrackMemory memory = {});

  void on_welcome(CentreIndex centre, const cluster::Welcome& welcome);
  // `made` is when that centre's tick time was that of the tick.
  void on_publication(CentreIndex centre, engine::Publication publication, SteadyTime made);
  // Call it after each publication, and several times a second.
  void review(SteadyTime now);

  [[nodiscard]] CentreIndex preferred() const { return preferred_; }
  // It reserves track numbers, which are given once on_synced() says that the disk has them.
  [[nodiscard]] TrackMemory to_save();
  [[nodiscard]] TrackMemory last_to_save();  // It leaves the reserved numbers to the next feed.
  void on_synced(std::uint32_t reserved) { tracks_.on_synced(reserved); }
  [[nodiscard]] bool is_short_of_numbers() const { return tracks_.is_short_of_numbers(); }
  [[nodiscard]] bool has_news() const { return tracks_.has_news(); }
  [[nodiscard]] TrackMemory take_news();

 private:
  struct Waiting {
    engine::Publication publication;
    SteadyTime made;
  };

  [[nodiscard]] bool is_silent(CentreIndex centre) const;
  [[nodiscard]] bool is_contradicted(CentreIndex centre) const;
  [[nodiscard]] bool is_suspect(CentreIndex centre) const;
  [[nodiscard]] bool is_sound(CentreIndex centre) const;
  [[nodiscard]] bool is_witness(CentreIndex centre) const;
  void prefer(CentreIndex centre, std::string_view why);
  [[nodiscard]] Judgement judgement() const;
  [[nodiscard]] TrackMemory memory() const;
  void compare_sites();
  void describe();
  void log_differences();
  [[nodiscard]] bool is_borne_out(const Track& track) const;
  [[nodiscard]] bool needs_witness(CentreIndex centre, const engine::Report& report) const;
  void compare(const Track& track);
  [[nodiscard]] Duration others_lead() const;
  void release_through(SteadyTime made);
  void join(CentreIndex centre, const engine::Publication& publication, SteadyTime made);
  [[nodiscard]] bool admits(const Track& track, CentreIndex centre,
                            const engine::Report& report) const;
  [[nodiscard]] bool is_undecided(const engine::Report& report) const;
  [[nodiscard]] bool may_fill(const Track& track, const engine::Report& report) const;
  [[nodiscard]] bool trusts_fill(std::span<const StationId> stations) const;
  [[nodiscard]] bool is_needed(std::span<const StationId> stations, WallTime sent) const;
  [[nodiscard]] bool stands_in() const;  // The other centre, for all aircraft.
  [[nodiscard]] WallTime by_others_time(CentreIndex centre, WallTime time) const;
  [[nodiscard]] WallTime by_others_slots(CentreIndex centre, WallTime time,
                                         engine::Airspace airspace) const;

  std::function<void(Joined)> sink_;
  SteadyTime shows_from_;
  std::array<Centre, 2> centres_;
  CentreIndex preferred_ = 0;
  std::deque<Waiting> waiting_;  // Of the other.
  Tracks tracks_;
  Dispute dispute_;
  std::array<bool, 2> has_welcomed_{};                 // This process.
  std::optional<std::array<bool, 3>> judgement_told_;  // Its gist, in the last news.
  bool dispute_is_logged_ = false;
  bool sites_differ_ = false;
  bool beacons_differ_ = false;
  std::optional<CentreIndex> edited_;  // The last that moved a site, while they differ.
  // Until these, a centre's findings on ADS-B may be of the description before its edit.
  std::array<SteadyTime, 2> mended_until_;   // The edit took it to the other's description.
  std::array<SteadyTime, 2> untried_until_;  // It took it away from that, or may have.
  std::shared_ptr<const cluster::Welcome> welcome_;
  std::vector<std::string> differences_;  // Of the descriptions, as last logged.
  engine::Tick tick_;                     // The picture's.
  SteadyTime made_;                       // Of that.
  SteadyTime status_made_;
  SteadyTime leaves_out_until_;  // Aircraft, for want of a number.
  std::optional<SteadyTime> first_sound_since_;
  std::optional<SteadyTime> unfit_since_;      // The preferred centre, while the other is sound.
  std::optional<SteadyTime> one_unfit_since_;  // Either centre, while the other is not.
  SteadyTime preferred_since_;
  SteadyTime reviewed_;
  SteadyTime resumed_;  // After this process had stalled.
  Duration probation_ = kFirstProbation / 2;
};

}  // namespace wam::feed::joining
