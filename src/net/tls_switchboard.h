// Runs a Caller on a loop, over mutual TLS.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "net/dialler.h"
#include "net/switchboard.h"

namespace wam::net {

class TlsSwitchboard final : public Switchboard {
 public:
  TlsSwitchboard(Loop& loop, Credentials credentials, DiallerOptions options);

  // The loop must not run once `caller` is gone, unless this is gone too.
  void serve(Caller& caller);

  // Polls the caller now. For use after giving it work.
  void poll();

  void set_revoked(std::vector<std::string> serials);
  void revoke(const std::vector<std::string>& serials) override;

  [[nodiscard]] SteadyTime now() const override { return steady_now(); }
  [[nodiscard]] WallTime wall_clock() const override { return wall_now(); }
  void warn(const std::string& message) override;
  [[nodiscard]] Duration least_round_trip(Line line) const override {
    return diallers_.at(line)->least_round_trip();
  }
  void dial(const recording::Member& node, bool bulk) override;
  void hang_up(Line line) override;
  void send(Line line, Bytes message) override;

 private:
  void poll_at(SteadyTime due);

  Loop& loop_;
  Credentials credentials_;
  DiallerOptions options_;
  Caller* caller_ = nullptr;
  std::map<Line, std::unique_ptr<Dialler>> diallers_;
  std::map<Line, std::string> to_close_;  // At the next poll, with the reason.
  Timer timer_;
  std::optional<SteadyTime> timer_due_;
};

}  // namespace wam::net
