// Says in the log why a feed that runs has few reports or none, and when their time is unchecked.
#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "feed/consumer.h"
#include "protocol/unchecked_time.h"

namespace wam::feed {

class VerdictLog final : public Consumer {
 public:
  // `prefix` begins each line.
  explicit VerdictLog(std::string prefix = {}) : prefix_(std::move(prefix)) {}

  void on_welcome(const cluster::Welcome& welcome) override;
  void on_publication(const engine::Publication& publication) override;

 private:
  void note(const engine::Verdict& verdict);
  void note_unchecked_time(const engine::Publication& publication);

  std::string prefix_;
  recording::Settings names_;
  std::vector<engine::Cause> causes_;  // Those last logged.
  int empty_seconds_ = 0;
  cluster::UncheckedTimeWatch unchecked_time_;
  bool warned_of_time_ = false;
};

}  // namespace wam::feed
