#include "node/node_log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <boost/json/serialize.hpp>
#include <map>

#include "net/log.h"
#include "net/loop.h"

namespace wam::node {
namespace {

constexpr Duration kQuietPeriod = 60s;
constexpr int kRepeatsShown = 5;

class QuotedMessage : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& event, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    line.append(boost::json::serialize(
        boost::json::string_view(event.payload.data(), event.payload.size())));
  }

  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<QuotedMessage>();
  }
};

// Standard error, less the lines that it has already had in the present period.
class SinkWithoutRepeats : public net::LogSink {
 protected:
  void sink_it_(const spdlog::details::log_msg& event) override {
    if (const SteadyTime now = net::steady_now(); now >= period_end_) {
      period_end_ = now + kQuietPeriod;
      seen_.clear();
    }
    const int count = ++seen_[std::string(event.payload.begin(), event.payload.end())];
    if (count < kRepeatsShown) {
      LogSink::sink_it_(event);
    } else if (count == kRepeatsShown) {
      const std::string text = fmt::format("{} (repeats are left out for now)", event.payload);
      LogSink::sink_it_({event.time, event.source, event.logger_name, event.level, text});
    }
  }

 private:
  std::map<std::string, int> seen_;
  SteadyTime period_end_;
};

}  // namespace

NodeLog::NodeLog(const std::string& node_name, bool verbose) : earlier_(spdlog::default_logger()) {
  auto logger = std::make_shared<spdlog::logger>(node_name, std::make_shared<SinkWithoutRepeats>());
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<QuotedMessage>('*').set_pattern(
      "time=%Y-%m-%dT%H:%M:%S.%eZ level=%l node=%n msg=%*");
  logger->set_formatter(std::move(formatter));
  logger->set_level(verbose ? spdlog::level::debug : spdlog::level::info);
  spdlog::set_default_logger(std::move(logger));
}

NodeLog::~NodeLog() { spdlog::set_default_logger(earlier_); }

}  // namespace wam::node
