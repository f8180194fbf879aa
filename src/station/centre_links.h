// Keeps a dispatcher's routes in step with an agent's cluster files, and notes what each centre
// teaches for the next agent. Use it on its loop's thread.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "net/cluster_file.h"
#include "net/loop.h"
#include "station/dispatcher.h"
#include "station/spool_worker.h"

namespace wam::station {

class CentreLinks {
 public:
  struct Centre {
    ClusterId id = 0;
    std::optional<std::size_t> number;  // From 1, if there is another.
    std::string trouble;                // Why its bundle cannot be used, if it cannot.
    std::string bundle;                 // Tells the one in use from any other.
  };

  // All must outlive this, and the dispatcher must not be used afterwards.
  CentreLinks(net::Loop& loop, StationId station, Dispatcher& dispatcher, SpoolWorker& spool);

  // A centre whose bundle is as before keeps its connections, and so does one whose new bundle
  // cannot be used. Throws Error, and changes nothing, if none can be.
  void follow(const std::vector<net::ClusterFile>& files);
  void keep_notes();

  [[nodiscard]] const std::vector<Centre>& centres() const { return centres_; }  // As given.

 private:
  void connect(const std::vector<net::ClusterFile>& files);
  bool update_notes(const std::vector<net::ClusterFile>& files);
  [[nodiscard]] CentreNote& note_of(const net::ClusterFile& file);
  [[nodiscard]] Digest digest_of(const net::ClusterFile& file) const;
  void rename_old(CentreNote& note, const net::ClusterFile& file) const;

  net::Loop& loop_;
  StationId station_;
  Dispatcher& dispatcher_;
  SpoolWorker& spool_;
  std::vector<net::ClusterFile> files_;
  std::vector<Centre> centres_;
  std::map<ClusterId, CentreNote> notes_;  // Also of former centres, which may return.
};

}  // namespace wam::station
