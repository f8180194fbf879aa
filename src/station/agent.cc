#include "station/agent.h"

#include <spdlog/spdlog.h>
#include <cstdlib>
#include <utility>

#include "base/error.h"
#include "base/release.h"
#include "net/centres.h"
#include "net/log.h"
#include "net/watchdog.h"
#include "station/beast/input.h"
#include "station/centre_links.h"
#include "station/receiver_watch.h"

namespace wam::station {
namespace {

constexpr std::size_t kReadBytes = 128 << 10;
constexpr std::size_t kLeastFullRead = 4095;  // The most that a serial port gives at a time.

constexpr std::string_view kNotBeast =
    "is not in the Beast binary format; a compressed capture must be unpacked first, and AVR or "
    "SBS text cannot be read";

constexpr Duration kLastReceipts = 300ms;
constexpr Duration kLastWrites = 30s;      // Well within the 90 s that systemd allows.
constexpr Duration kFirstWarning = 500ms;  // Of a spool that cannot be used.
constexpr Duration kWarnEvery = 10s;
constexpr Duration kLongStall = 5s;
constexpr Duration kReportEvery = 60s;

// When a count last rose.
class LastRise {
 public:
  std::optional<Duration> since(std::uint64_t count, SteadyTime now) {
    if (count > std::exchange(count_, count)) {
      at_ = now;
    }
    return at_ ? std::optional(now - *at_) : std::nullopt;
  }

 private:
  std::uint64_t count_ = 0;
  std::optional<SteadyTime> at_;
};

struct Served : CentreLinks::Centre {
  bool is_absent = false;
};

std::string for_centre(const Served& centre) {
  if (centre.is_absent) {
    return " for the centre that is not given";
  }
  return centre.number ? fmt::format(" for centre {}", *centre.number) : "";
}

std::string centre_field(const Served& centre) {
  if (centre.is_absent) {
    return "centre=absent ";
  }
  return centre.number ? fmt::format("centre={} ", *centre.number) : "";
}

class Agent {
 public:
  Agent(const AgentOptions& options, const std::vector<net::ClusterFile>& centres)
      : options_(options),
        input_(options.address
                   ? beast::tcp_input(loop_, *options.address, options.receiver.tcp_settings)
                   : beast::file_input(options.file, options.receiver.serial_settings,
                                       options.serial)),
        decoder_(options.station, options.receiver,
                 input_->is_live() ? beast::Pace::kLive : beast::Pace::kRecorded),
        folder_(options.spool / fmt::format("station-{}", options.station)),
        spool_(recording::real_file_system(), folder_, options.most_spool_bytes,
               net::MountTables{.noted = options.refuge / folder_.filename() / "disks"}),
        links_(loop_, options.station, dispatcher_, spool_) {
    links_.follow(centres);
    loop_.on_stop_signal([this] { stopped_ = true; });
    loop_.on_reload_signal([this] { reload(options_.clusters); });
  }

  void run(net::Watchdog& watchdog) {
    SteadyTime warn_at = net::steady_now() + kFirstWarning;
    SteadyTime report_at = net::steady_now() + kReportEvery;
    SteadyTime tell_at = net::steady_now();
    read_and_upload();
    while (!stopped_ && !(ended_ && dispatcher_.is_done())) {
      watchdog.reassure();
      loop_.run_for(SpoolWorker::kWriteEvery);
      tend();
      if (const SteadyTime now = net::steady_now(); now >= tell_at && input_->is_live()) {
        tell_at = now + cluster::kAgentConditionPeriod;
        tell_condition(now);
      }
      if (const SteadyTime now = net::steady_now(); now >= warn_at) {
        warn_at = now + kWarnEvery;
        warn();
        if (now >= report_at) {
          report_at = now + kReportEvery;
          report();
        }
      }
    }
    finish();
    if (!stopped_) {
      fail_if_any_was_lost();
    }
  }

 private:
  void reload(const std::vector<std::filesystem::path>& clusters) {
    try {
      const std::vector<net::ClusterFile> centres = net::read_centres(clusters);
      links_.follow(centres);
      for (const net::ClusterFile& centre : centres) {
        spdlog::info("reloaded {}", centre.path.string());
      }
      warn();
    } catch (const Error& error) {
      spdlog::error("cannot reload, so nothing has changed: {}", error.what());
    }
  }

  [[nodiscard]] std::vector<Served> served() const {
    std::vector<Served> centres;
    for (const CentreLinks::Centre& centre : links_.centres()) {
      centres.push_back({centre});
    }
    // Just after a reload, the spool's word is out of date.
    if (const auto absent = dispatcher_.absent_centre();
        absent && centres.size() == 1 && centres.front().id != absent) {
      centres.push_back({{.id = *absent}, true});
    }
    return centres;
  }

  void tend() {
    disk_ = spool_.health();
    dispatcher_.tend();
    links_.keep_notes();
  }

  void tell_condition(SteadyTime now) {
    auto condition = receiver_.look(decoder_.counters(), input_->is_connected(), now);
    if (!condition) {
      return;
    }
    condition->station = options_.station;
    condition->version = program_version();
    condition->spool_bytes = dispatcher_.spool_bytes();
    condition->most_spool_bytes = options_.most_spool_bytes;
    const DiskErrors& errors = dispatcher_.disk_errors();
    const bool is_failing = !errors.standing.empty() || disk_.stalled > kLongStall;
    const auto since_error = errors_.since(errors.count + disk_.sync_errors.count, now);
    condition->since_disk_failure = is_failing ? 0s : since_error;
    for (const CentreLinks::Centre& centre : links_.centres()) {
      const Losses losses = dispatcher_.tally(centre.id).losses;
      condition->overflowed = losses.overflowed;
      condition->lost = losses.lost;
      condition->since_overflow = overflows_[centre.id].since(losses.overflowed, now);
      if (Route* route = dispatcher_.route(centre.id)) {
        route->sender().tell(*condition);
      }
    }
  }

  void finish() {
    if (!std::exchange(ended_, true)) {
      receptions_.clear();
      decoder_.finish(net::wall_now(), receptions_);
      upload();
    }
    // So that the next start has nothing to repeat.
    dispatcher_.flush();
    for (const SteadyTime end = net::steady_now() + kLastReceipts;
         dispatcher_.is_waiting_for_receipts() && net::steady_now() < end;) {
      loop_.run_for(engine::kTickLength);
    }
    links_.keep_notes();
    warn();  // Once the spool is closed, no later agent tells of its losses.
    if (!spool_.finish_within(kLastWrites)) {
      report();
      spdlog::error(
          "stopping while the spool's disk does not answer; what was waiting may be lost");
      net::wait_for_log();
      std::_Exit(2);
    }
    tend();
    warn();
    report();
  }

  void fail_if_any_was_lost() const {
    for (const Served& centre : served()) {
      const Losses losses = dispatcher_.tally(centre.id).losses;
      if (!centre.is_absent && dispatcher_.route(centre.id) == nullptr) {
        throw Error("the input has ended, and waits in the spool{}: {}", for_centre(centre),
                    centre.trouble);
      }
      if (losses.lost + losses.overflowed > 0) {
        throw Error("the input has ended, and about {} receptions in the spool were lost{}",
                    losses.lost + losses.overflowed, for_centre(centre));
      }
    }
    if (const DiskErrors& errors = dispatcher_.disk_errors(); errors.may_hide_files) {
      throw Error("the input has ended, but a part of the spool is out of reach: {}",
                  errors.standing);
    }
    if (const auto read = decoder_.counters(); read.shows_damage()) {
      throw Error(
          "the input has ended, and {} of its {} bytes could not be read: it is damaged, or a part "
          "{}",
          read.garbage_bytes, read.bytes, kNotBeast);
    }
  }

  // An agent's cost is nearly all in waking up, so it reads only when an upload is due.
  void read_and_upload() {
    if (ended_) {
      return;
    }
    receptions_.clear();
    for (std::size_t bytes = 0;
         bytes < kReadBytes && (input_->is_live() || dispatcher_.has_room());) {
      const std::size_t got = read();
      bytes += got;
      if (got < kLeastFullRead || ended_) {
        break;
      }
    }
    if (!input_->is_live() && !has_uploaded_ && decoder_.counters().has_garbage_over(2, {})) {
      throw Error("nothing is saved, since the file {}", kNotBeast);
    }
    read_timer_.at(upload(), [this] { read_and_upload(); });
  }

  std::size_t read() {
    const beast::Input::Read got = input_->read(buffer_);
    ended_ = got.ended;
    if (got.broke) {
      decoder_.restart_stream();
    }
    decoder_.decode(ByteView(buffer_).first(got.bytes), net::steady_now(), net::wall_now(),
                    receptions_);
    if (ended_) {
      decoder_.finish(net::wall_now(), receptions_);
    }
    return got.bytes;
  }

  // Returns when to read again.
  SteadyTime upload() {
    receiver_.count(receptions_);
    for (const Reception& reception : receptions_) {
      runs_.add(reception);
    }
    if (!input_->is_live() && !runs_.empty()) {
      has_uploaded_ = true;
      dispatcher_.add_backlog(runs_.take());
    }
    const SteadyTime next = dispatcher_.add_fresh(runs_.take(), net::steady_now());
    spool_.desk().set_withheld(decoder_.withheld());
    if (ended_) {
      dispatcher_.flush();
    }
    return next;
  }

  void warn() {
    const DiskErrors& errors = dispatcher_.disk_errors();
    const std::uint64_t error_count = errors.count + disk_.sync_errors.count;
    const bool failing = error_count > std::exchange(warned_errors_, error_count);
    for (const Served& centre : served()) {
      const Losses losses = dispatcher_.tally(centre.id).losses;
      const Losses before = std::exchange(warned_losses_[centre.id], losses);
      if (losses.overflowed > before.overflowed) {
        spdlog::error("the spool is full: its oldest {} receptions{} have been dropped so far",
                      losses.overflowed, for_centre(centre));
      }
      if (failing || losses.lost > before.lost) {
        spdlog::error("the spool's disk is failing, and {} receptions{} are lost so far: {}",
                      losses.lost, for_centre(centre),
                      errors.last.empty() ? disk_.sync_errors.last : errors.last);
      }
      if (!centre.trouble.empty()) {
        spdlog::error("the bundle{} cannot be used; mend it, and send SIGHUP: {}",
                      for_centre(centre), centre.trouble);
      }
    }
    if (!std::exchange(warned_of_absence_, dispatcher_.absent_centre().has_value()) &&
        warned_of_absence_) {
      spdlog::warn(
          "only one of two centres is given, so the spool keeps all that it can for the other; if "
          "that is gone for good, delete {} and send SIGHUP",
          (folder_ / kForTwoFile).string());
    }
    if (!errors.standing.empty() &&
        std::exchange(warned_of_disk_, errors.standing) != errors.standing) {
      spdlog::error("{}", errors.standing);
    }
    if (disk_.stalled > kLongStall) {
      spdlog::error("the spool's disk has not answered for {:.0f} s", to_seconds(disk_.stalled));
    }
    warn_of_input();
  }

  void warn_of_input() {
    const beast::Decoder::Counters read = decoder_.counters();
    const beast::Decoder::Counters before = std::exchange(warned_read_, read);
    if (read.has_garbage_over(2, before)) {
      spdlog::error("the input {}", kNotBeast);
    }
    if (read.statuses_at_odds > before.statuses_at_odds + 1) {
      spdlog::error("the receiver says that it sends GPS time; use --receiver radarcape");
    }
  }

  void report() const {
    const beast::Decoder::Counters read = decoder_.counters();
    for (const Served& centre : served()) {
      const Dispatcher::Tally tally = dispatcher_.tally(centre.id);
      spdlog::info(
          "{}receptions={} acknowledged={} rejected={} waiting={} spool_bytes={} overflowed={} "
          "lost={} synthetic={} bad_stamps={} garbage_bytes={}",
          centre_field(centre), read.receptions, tally.saved, tally.rejected, tally.waiting,
          dispatcher_.spool_bytes(), tally.losses.overflowed, tally.losses.lost, read.synthetic,
          read.bad_stamps, read.garbage_bytes);
    }
  }

  const AgentOptions& options_;
  net::Loop loop_;
  std::unique_ptr<beast::Input> input_;
  beast::Decoder decoder_;
  RunMaker runs_{new_stream()};
  std::filesystem::path folder_;
  SpoolWorker spool_;
  Dispatcher dispatcher_{spool_.desk()};
  CentreLinks links_;

  net::Timer read_timer_{loop_};
  Bytes buffer_ = Bytes(kReadBytes);
  std::vector<Reception> receptions_;
  SpoolWorker::Health disk_;
  ReceiverWatch receiver_;
  LastRise errors_;
  std::map<ClusterId, LastRise> overflows_;
  bool stopped_ = false;
  bool ended_ = false;
  bool has_uploaded_ = false;
  std::uint64_t warned_errors_ = 0;
  std::string warned_of_disk_;
  bool warned_of_absence_ = false;
  std::map<ClusterId, Losses> warned_losses_;
  beast::Decoder::Counters warned_read_;
};

}  // namespace

void run_agent(const AgentOptions& options) {
  net::Watchdog watchdog;
  Agent(options, net::read_centres(options.clusters)).run(watchdog);
}

}  // namespace wam::station
