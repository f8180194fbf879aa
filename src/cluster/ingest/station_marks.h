// A gateway's part in an Inquiry. Each station shows the mark that it last had, and the marks go to
// the proposer with every offer, so `seq` leaps before their receptions can yield a report.
//
// A station gets no new mark while its own matters. So the stations keep the evidence, and no
// failure of a node can lose it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/consensus/inquiry.h"

namespace wam::cluster {

class StationMarks {
 public:
  void on_shown(ClientId client, const HistoryMark& mark) { lines_[client] = {mark}; }
  void on_closed(ClientId client) { lines_.erase(client); }
  void on_run(ClientId client, StationId station);  // A fresh one that is admitted.
  void on_settled(const HistoryMark& present, const Inquiry& inquiry);

  void add_mark(ClientId client, Receipt& receipt) const;
  [[nodiscard]] std::vector<StationMark> to_offer() const;
  [[nodiscard]] std::size_t vouching() const { return vouching_.size(); }
  // A station that sends no receptions is a witness too.
  [[nodiscard]] const HistoryMark& highest_lost() const { return highest_lost_; }
  void add_problems(std::vector<std::string>& problems) const;

 private:
  struct Line {
    HistoryMark shown;
    bool follows = false;  // It is given the present mark.
    bool saw_last_stop = false;
  };

  void ask_anew();

  boost::unordered_flat_map<ClientId, Line> lines_;
  std::map<StationId, HistoryMark> open_;  // They outlast their lines, as the receptions do.
  // Enough witnesses of each kind.
  std::vector<StationId> following_;
  std::vector<StationId> vouching_;
  std::vector<StationId> silent_;
  HistoryMark present_;
  HistoryMark highest_lost_;
  bool all_may_follow_ = false;
  std::optional<StationId> unheeded_;
};

}  // namespace wam::cluster
