// Gives a station's runs to each of its centres, and to the one spool that they share. Each centre
// has its own sender, so its own connections, receipts, backlog and bound on memory. It does no I/O
// of its own. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "station/sender.h"
#include "station/spool_desk.h"

namespace wam::station {

// A sender to one centre, which is polled when it has been given work.
class Route {
 public:
  // Old receptions that it may hold. The rest wait in the spool, and come a segment at a time.
  static constexpr std::size_t kMostBacklog = 32'000;

  virtual ~Route() = default;

  virtual void send(std::vector<Run> runs) = 0;
  virtual void send_backlog(std::vector<Run> runs) = 0;
  [[nodiscard]] virtual Sender& sender() = 0;
};

class Dispatcher {
 public:
  using Connect = std::function<std::unique_ptr<Route>(Outbox::OnSettled)>;

  // Counts of receptions, since the centre's route was made.
  struct Tally {
    std::uint64_t saved = 0;
    std::uint64_t rejected = 0;
    std::uint64_t waiting = 0;  // In memory.
    Losses losses;              // Since the centre was first given or missed.
  };

  // `desk` must outlive this.
  explicit Dispatcher(SpoolDesk& desk) : desk_(desk) {}

  // Any others go. One with an empty `Connect` keeps its route. If it has none, its receptions wait
  // in the spool.
  void set_centres(const std::map<ClusterId, Connect>& centres);

  // Each centre gets them at its own time to upload. Returns the next such time.
  SteadyTime add_fresh(const std::vector<Run>& runs, SteadyTime now);
  void add_backlog(const std::vector<Run>& runs);
  void flush();  // Without waiting for those times.
  // Takes what the spool has loaded, and asks for more. Call it as often as the desk is served.
  void tend();

  [[nodiscard]] bool has_room() const;  // For more of a recording, at any centre.
  // Of the centres that have routes.
  [[nodiscard]] bool is_waiting_for_receipts() const;
  [[nodiscard]] bool is_done() const;

  [[nodiscard]] Tally tally(ClusterId centre) const;   // Also of the absent one.
  [[nodiscard]] Route* route(ClusterId centre) const;  // Null if it has none.
  [[nodiscard]] std::uint64_t spool_bytes() const { return spool_bytes_; }
  [[nodiscard]] std::optional<ClusterId> absent_centre() const { return absent_centre_; }
  [[nodiscard]] const DiskErrors& disk_errors() const { return disk_errors_; }

 private:
  struct Centre {
    Outlet outlet = 0;
    std::unique_ptr<Route> route;
    std::vector<Run> gathered;  // For its next upload.
    SteadyTime next_upload;
    bool spool_has_more = true;
    Tally tally;
  };

  void share_link();
  void on_settled(Centre& centre, const Run& run, Outcome outcome);
  void spool(const std::vector<Run>& runs);

  SpoolDesk& desk_;
  std::map<ClusterId, Centre> centres_;
  Outlet last_outlet_ = 0;
  std::uint64_t spool_bytes_ = 0;
  std::map<ClusterId, Losses> losses_;
  std::optional<ClusterId> absent_centre_;
  DiskErrors disk_errors_;
};

}  // namespace wam::station
