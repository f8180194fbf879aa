// What a receiver has given in the last seconds.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "protocol/agent_condition.h"
#include "station/beast/decoder.h"

namespace wam::station {

class ReceiverWatch {
 public:
  void count(std::span<const Reception> receptions);

  // Call it every kAgentConditionPeriod. It gives a condition with the receiver's state and rates,
  // or none while it is too soon to say.
  [[nodiscard]] std::optional<cluster::AgentCondition> look(const beast::Decoder::Counters& read,
                                                            bool is_connected, SteadyTime now);

 private:
  struct Totals {
    std::uint64_t mode_ac = 0;
    std::uint64_t short_mode_s = 0;
    std::uint64_t long_mode_s = 0;
    beast::Decoder::Counters read;
    SteadyTime at;
  };

  Totals now_;
  std::deque<Totals> earlier_;
};

}  // namespace wam::station
