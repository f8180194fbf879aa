#include "feed/outlet.h"

#include <spdlog/spdlog.h>
#include <list>
#include <utility>

#include "feed/file_recorder.h"
#include "feed/line_server.h"
#include "feed/verdict_log.h"
#include "recording/history/time_text.h"

namespace wam::feed {
namespace {

constexpr Duration kSaveEvery = 1s;

class Displays final : public Outlet {
 public:
  explicit Displays(const OutletOptions& options)
      : options_(options), outputs_(fan_out_for(options, FanOut::Wants::kOnlyCurrent)) {
    for (const net::Endpoint& to : options.feed.asterix_udp) {
      udp_.emplace_back(loop_, to, options.feed.multicast);
    }
    if (!udp_.empty()) {
      outputs_.add(live_writer(options, OutputFormat::kAsterix, [this](std::string_view block) {
        for (UdpSender& sender : udp_) {
          if (is_in_time()) {
            sender.send(block);
          }
        }
      }));
    }
    if (options.feed.sbs) {
      sbs_.emplace(loop_, *options.feed.sbs);
      outputs_.add(live_writer(options, OutputFormat::kSbs, [this](std::string_view lines) {
        if (is_in_time()) {
          sbs_->send(lines, *outputs_.deadline());
        }
      }));
    }
  }

  [[nodiscard]] std::string name() const override { return "displays"; }

  void run(Signals& signals) override {
    const std::unique_ptr<Supply> supply = options_.supply(loop_, name(), outputs_);
    supply->start(std::nullopt);
    follow_the_present(*supply, outputs_, name(), signals);
  }

 private:
  // The process may have been paused since the reports were chosen.
  [[nodiscard]] bool is_in_time() const {
    return !outputs_.deadline() || net::steady_now() < *outputs_.deadline();
  }

  OutletOptions options_;
  net::Loop loop_;
  std::list<UdpSender> udp_;
  std::optional<LineServer> sbs_;
  FanOut outputs_;
};

class GapWatcher final : public Consumer {
 public:
  explicit GapWatcher(std::function<void(const Gap&)> on_gap) : on_gap_(std::move(on_gap)) {}

  void on_publication(const engine::Publication& /*publication*/) override {}
  void on_gap(Gap gap) override { on_gap_(gap); }

 private:
  std::function<void(const Gap&)> on_gap_;
};

class File final : public Outlet {
 public:
  File(const OutletOptions& options, std::filesystem::path path, OutputFormat format)
      : options_(options), path_(std::move(path)), format_(format) {}

  [[nodiscard]] std::string name() const override { return path_.string(); }
  [[nodiscard]] bool can_resume() const override { return true; }

  void run(Signals& signals) override {
    try {
      while (goes_on(signals)) {
        record(signals);
      }
    } catch (const BrokenFeed& broken) {
      if (options_.feed.writer.is_joined) {
        throw;
      }
      reached_.reset();
      throw Error("{}. To go on from the present, move the file away and delete {}{}.",
                  broken.what(), FeedFile::bookmark_path(path_).string(),
                  options_.feed.from_seq ? ", and start again without --from-seq" : "");
    }
  }

 private:
  void rotate_if_due(FileRecorder& file) {
    const std::optional<Duration> every = options_.feed.rotate_every;
    const Duration now = net::wall_now() - WallTime{};
    if (every && now / *every != *rotated_ / *every &&
        file.rotate(name() + "." + time_in_name(WallTime{} + now))) {
      rotated_ = now;
    }
  }

  // Until told to stop, or until the file is taken away.
  void record(Signals& signals) {
    FileRecorder file(options_, path_, format_, reached_);
    if (!rotated_) {  // One may have fallen due while no feed ran.
      rotated_ = (file.bookmark() ? time_of(*file.bookmark()) : net::wall_now()) - WallTime{};
    }
    for (SteadyTime saved = net::steady_now(); goes_on(signals);) {
      if (!file.step()) {
        return;
      }
      reached_ = file.bookmark();
      signals.works = file.has_got_further();
      if (net::steady_now() - saved >= kSaveEvery) {
        file.save();
        rotate_if_due(file);
        saved = net::steady_now();
      }
    }
    file.finish();
  }

  OutletOptions options_;
  std::filesystem::path path_;
  OutputFormat format_;
  std::optional<Duration> rotated_;
  std::optional<Bookmark> reached_;  // In case the bookmark goes with the file.
};

class StandardOutput final : public Outlet {
 public:
  explicit StandardOutput(const OutletOptions& options) : options_(options) {}

  [[nodiscard]] std::string name() const override { return "standard output"; }

  void run(Signals& signals) override {
    net::OutputFile file("-");
    net::detach_standard_output();  // So that the reader sees the end when this outlet ends.
    FanOut outputs = fan_out_for(options_, FanOut::Wants::kEverything);
    outputs.add(live_writer(options_, options_.feed.writer.format,
                            [&](std::string_view text) { file.write(text); }));
    outputs.add(gap_watcher(
        [&](const Gap& gap) { spdlog::warn("{} goes on after {}", name(), gap_text(gap)); }));
    net::Loop loop;
    const std::unique_ptr<Supply> supply = options_.supply(loop, name(), outputs);
    supply->start(options_.feed.from_seq);
    try {
      while (goes_on(signals)) {
        supply->step();
      }
    } catch (const BrokenFeed& broken) {
      supply->finish();
      throw Error("{}. To go on from the present, start again{}.", broken.what(),
                  options_.feed.writer.is_joined ? "" : " without --from-seq");
    }
    supply->finish();
    if (const auto bookmark = supply->bookmark(); bookmark && !options_.feed.writer.is_joined) {
      spdlog::info("to go on from here, use --from-seq {}", bookmark->next_seq);
    }
  }

 private:
  OutletOptions options_;
};

}  // namespace

FanOut fan_out_for(const OutletOptions& options, FanOut::Wants wants) {
  FanOut outputs(net::steady_now, wants);
  if (options.logs_verdict) {
    outputs.add(std::make_unique<VerdictLog>());
  }
  return outputs;
}

std::unique_ptr<Consumer> live_writer(const OutletOptions& options, OutputFormat format,
                                      Sink sink) {
  WriterOptions writer = options.feed.writer;
  writer.format = format;
  writer.clock = net::wall_now;
  return make_writer(writer, std::move(sink));
}

std::unique_ptr<Consumer> gap_watcher(std::function<void(const Gap&)> on_gap) {
  return std::make_unique<GapWatcher>(std::move(on_gap));
}

std::string gap_text(const Gap& gap) {
  return fmt::format("a gap of {:.1f} s, from {} to {}", to_seconds(gap.to - gap.from),
                     recording::time_text(gap.from), recording::time_text(gap.to));
}

bool goes_on(Outlet::Signals& signals) {
  signals.idle_rounds = 0;
  return !signals.stop;
}

void follow_the_present(Supply& supply, FanOut& outputs, const std::string& name,
                        Outlet::Signals& signals) {
  const auto skip_to_present = [&](std::string_view why) {
    spdlog::warn("{}: {}. Displays go on from the present.", name, why);
    outputs.on_break();
    supply.start(std::nullopt);
  };
  while (goes_on(signals)) {
    try {
      supply.step();
    } catch (const BrokenFeed& broken) {
      skip_to_present(broken.what());
    }
    if (outputs.is_far_behind()) {
      skip_to_present("the feed has fallen far behind");
    }
  }
  supply.finish();
}

std::unique_ptr<Outlet> make_displays(const OutletOptions& options) {
  return std::make_unique<Displays>(options);
}

std::unique_ptr<Outlet> make_file(const OutletOptions& options, const std::filesystem::path& path,
                                  OutputFormat format) {
  return std::make_unique<File>(options, path, format);
}

std::unique_ptr<Outlet> make_standard_output(const OutletOptions& options) {
  return std::make_unique<StandardOutput>(options);
}

}  // namespace wam::feed
