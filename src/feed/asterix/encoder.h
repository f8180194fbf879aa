// Turns a feed into ASTERIX: CAT020 for each report and ended track, and CAT019 every second.
// docs/asterix.md says what each item holds.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "feed/asterix/adsb_source.h"
#include "feed/asterix/cat019.h"
#include "feed/asterix/track_table.h"
#include "feed/consumer.h"

namespace wam::feed::asterix {

class Encoder final : public Consumer {
 public:
  // `sink` gets one block at a time. If it `takes_over`, another process may have left tracks open.
  Encoder(const std::vector<Source>& sources, const Sink& sink, bool takes_over = false,
          std::optional<AdsbSource> adsb = {});

  // Throws Error if an area has too many stations from the start. One that grows is flagged.
  void on_welcome(const cluster::Welcome& welcome) override;
  void on_publication(const engine::Publication& publication) override;
  void on_break() override;
  void on_silence(WallTime now) override;
  [[nodiscard]] OpenTracks open_tracks() override;
  void inherit(const OpenTracks& tracks) override;

 private:
  struct Part {
    Site site;
    bool is_last = false;  // No source of this area carries higher tracks.
    TrackTable tracks;
    std::optional<Step> overflowed;
    // If they are known: the tracks that the process before left open, until each is heard of.
    std::optional<std::set<std::uint32_t>> inherited;
  };

  void send_report(Part& part, const engine::Report& report, Step now);
  void send_end(Part& part, const engine::TrackEnd& ended, Step now);
  void note_handover(const engine::Publication& publication, Step now);
  [[nodiscard]] bool may_inherit(Part& part, const engine::Target& target,
                                 std::uint32_t engine_track);
  void end_inherited(Part& part, const engine::Target& target, std::uint32_t engine_track,
                     Step now);
  void end_track(Part& part, TrackTable::Track& track, Step now);
  void send_status(Step now);

  // The first minutes, in which a track may be one that another process has sent.
  struct Handover {
    std::optional<Step> began;
    std::set<engine::Target> seen;
  };

  std::vector<Part> parts_;
  std::optional<Handover> handover_;
  Blocks reports_;
  Blocks statuses_;
  std::optional<AdsbSource> adsb_;
  SystemState state_;
  Step last_tick_ = 0;
  bool shedding_ = false;  // At any time since the last status.
  bool welcomed_ = false;
};

}  // namespace wam::feed::asterix
