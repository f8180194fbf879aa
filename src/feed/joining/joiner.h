// Makes one picture of two centres' feeds, by the rules in docs/consumers.md. It reads no clock and
// does no I/O. Not thread-safe.
//
// The preferred centre's reports go out as they come. The other's wait until the preferred one has
// had its chance, and go out only where that could not have made them. None goes out that the
// arbiter does not believe.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "feed/consumer.h"
#include "feed/joining/arbiter.h"
#include "feed/joining/joined_status.h"
#include "feed/joining/preference.h"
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

// Whether a memory has all that the feed before this one showed.
enum class Recall : std::uint8_t { kPartial, kWhole };

class Joiner {
 public:
  // How much later than the other the preferred centre may make its report of a reply.
  static constexpr Duration kChance = 150ms;

  // `memory` may be that of a feed before this one.
  Joiner(std::function<void(Joined)> sink, SteadyTime now, TrackMemory memory = {},
         Recall recall = Recall::kPartial);
  Joiner(const Joiner&) = delete;
  Joiner& operator=(const Joiner&) = delete;

  void on_welcome(CentreIndex centre, const cluster::Welcome& welcome);
  // `made` is when that centre's tick time was that of the tick.
  void on_publication(CentreIndex centre, engine::Publication publication, SteadyTime made);
  // Call it before and after each publication, and several times a second.
  void review(SteadyTime now);

  [[nodiscard]] CentreIndex preferred() const { return preference_.centre(); }
  [[nodiscard]] bool is_left_behind(CentreIndex centre) const {
    return centre == standby() && centres_[centre].is_behind(centres_[preferred()]);
  }
  // It reserves track numbers, which are given first once on_synced() says that the disk has them.
  [[nodiscard]] TrackMemory to_save();
  [[nodiscard]] TrackMemory last_to_save();  // It leaves the reserved numbers to the next feed.
  void on_synced(std::uint32_t reserved) { tracks_.numbers().on_synced(reserved); }
  [[nodiscard]] bool is_short_of_numbers() const {
    return tracks_.numbers().is_short(tracks_.now());
  }
  [[nodiscard]] bool has_news() const { return tracks_.has_news(); }
  [[nodiscard]] TrackMemory take_news();

 private:
  struct Waiting {
    engine::Publication publication;
    SteadyTime made;
  };

  [[nodiscard]] CentreIndex standby() const { return other_than(preferred()); }
  [[nodiscard]] TrackMemory memory() const;
  [[nodiscard]] bool has_just_resumed() const { return reviewed_ - resumed_ < Centre::kLateAfter; }
  void hear(CentreIndex centre, engine::Publication publication, SteadyTime made);
  void hear_what_was_put_off();
  void describe();
  void log_differences();
  [[nodiscard]] Duration others_lead() const;
  void release_through(SteadyTime made);
  void join(CentreIndex centre, const engine::Publication& publication, SteadyTime made);
  void join(CentreIndex centre, const engine::Report& report, SteadyTime sent, Joined& joined);
  [[nodiscard]] bool admits(const Track& track, CentreIndex centre,
                            const engine::Report& report) const;
  [[nodiscard]] bool may_be_unpaired(const engine::Report& report) const;
  [[nodiscard]] bool may_repeat(const Track& track, CentreIndex centre,
                                const engine::Report& report) const;
  [[nodiscard]] bool may_fill(const Track& track, const engine::Report& report) const;
  [[nodiscard]] bool trusts_fill(std::span<const StationId> stations) const;
  [[nodiscard]] bool is_needed(std::span<const StationId> stations, WallTime sent) const;
  [[nodiscard]] bool stands_in() const;  // The other centre, for all aircraft.
  [[nodiscard]] WallTime by_others_time(CentreIndex centre, WallTime time) const;
  [[nodiscard]] WallTime by_others_slots(CentreIndex centre, WallTime time,
                                         engine::Airspace airspace) const;

  std::function<void(Joined)> sink_;
  SteadyTime shows_from_;
  Centres centres_;
  Arbiter arbiter_;
  Preference preference_;
  std::deque<Waiting> waiting_;  // Of the centre that is not preferred.
  // Of the preferred one, while the sites differ: after a stall, its witness may be back and
  // unread.
  std::deque<Waiting> put_off_;
  Tracks tracks_;
  // While the sites differ: the last Mode A/C reply that was shown from each centre, by station.
  std::array<std::map<StationId, WallTime>, 2> mode_ac_through_;
  Census census_;                       // At the last status.
  std::array<bool, 2> has_welcomed_{};  // This process.
  std::shared_ptr<const cluster::Welcome> welcome_;
  std::vector<std::string> differences_;  // Of the descriptions, as last logged.
  engine::Tick tick_;                     // The picture's.
  SteadyTime made_;                       // Of that.
  SteadyTime status_made_;
  SteadyTime reviewed_;
  SteadyTime heard_;    // The review before the last tick of either centre.
  SteadyTime resumed_;  // After this process had stalled.
};

}  // namespace wam::feed::joining
