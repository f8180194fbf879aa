#include "feed/live_feed.h"

#include <spdlog/spdlog.h>
#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <future>
#include <list>
#include <set>
#include <thread>

#include "base/error.h"
#include "feed/file_recorder.h"
#include "feed/joining/gap_fetcher.h"
#include "feed/joining/inlets.h"
#include "feed/outlet.h"
#include "feed/subscription.h"
#include "net/centres.h"
#include "net/log.h"
#include "net/watchdog.h"

namespace wam::feed {
namespace {

constexpr Duration kMindEvery = 50ms;
// In rounds and not in seconds, so that a pause of the whole process is no outlet's fault.
constexpr int kStuckAfterRounds = 5s / kMindEvery;
constexpr Duration kRetryAfter = 5s;
constexpr Duration kMendedAfter = 20s;
constexpr Duration kRemindEvery = 60s;
constexpr Duration kTimeToStop = 2s;

// Runs an outlet on a thread, and keeps the log told of its trouble.
class Minder {
 public:
  explicit Minder(std::unique_ptr<Outlet> outlet) : outlet_(std::move(outlet)) { start(); }
  ~Minder() { stop(); }
  Minder(const Minder&) = delete;
  Minder& operator=(const Minder&) = delete;

  // One that can resume starts again if it is tended after that.
  void stop() { signals_.stop = true; }

  void collect() {
    if (running() && run_.wait_for(0s) == std::future_status::ready) {
      try {
        run_.get();
        if (signals_.works) {
          failure_.clear();
        }
      } catch (const Error& error) {
        const std::string_view cause = error.what();
        failure_ = cause.starts_with(outlet_->name()) ? std::string(cause)
                                                      : outlet_->name() + ": " + error.what();
        retry_at_ = net::steady_now() + kRetryAfter;
      }
    }
  }

  void tend() {
    ++signals_.idle_rounds;
    if (!running()) {
      if (!failure_.empty()) {
        complain(failure_);
      }
      if (outlet_->can_resume() && net::steady_now() >= retry_at_) {
        start();
      }
    } else if (stuck()) {
      complain(outlet_->name() + ": takes nothing. The other outputs go on.");
    } else if (!failure_.empty() && signals_.works &&
               net::steady_now() > retry_at_ + kMendedAfter) {
      spdlog::info("{}: works again", outlet_->name());
      failure_.clear();
      said_.clear();
    }
  }

  [[nodiscard]] bool running() const { return run_.valid(); }
  [[nodiscard]] bool stuck() const { return running() && signals_.idle_rounds > kStuckAfterRounds; }
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  void start() {
    signals_.idle_rounds = 0;
    signals_.works = false;
    signals_.stop = false;
    run_ = std::async(std::launch::async, [this] { outlet_->run(signals_); });
  }

  void complain(const std::string& trouble) {
    if (trouble != said_ || net::steady_now() >= remind_at_) {
      spdlog::error("{}", trouble);
      said_ = trouble;
      remind_at_ = net::steady_now() + kRemindEvery;
    }
  }

  std::unique_ptr<Outlet> outlet_;
  Outlet::Signals signals_;
  std::string failure_;
  std::string said_;
  SteadyTime retry_at_;
  SteadyTime remind_at_;
  std::future<void> run_;  // Last, because it waits for the thread that uses the others.
};

// Whether any still runs.
bool collect(std::list<Minder>& minders) {
  std::ranges::for_each(minders, &Minder::collect);
  return std::ranges::any_of(minders, &Minder::running);
}

void stop_all(std::list<Minder>& minders) {
  std::ranges::for_each(minders, &Minder::stop);
  for (const SteadyTime deadline = net::steady_now() + kTimeToStop; collect(minders);) {
    if (net::steady_now() > deadline) {  // A write to a pipe that nobody reads never returns.
      spdlog::error("stopping with reports unwritten, because nothing reads them");
      net::wait_for_log();
      std::_Exit(EXIT_FAILURE);
    }
    std::this_thread::sleep_for(5ms);
  }
}

bool has_displays(const LiveFeedOptions& options) {
  return !options.asterix_udp.empty() || options.sbs;
}

// Any displays are first.
std::list<Minder> start_outputs(const MakeSupply& supply, const LiveFeedOptions& options) {
  std::list<Minder> minders;
  const auto next = [&] {
    return OutletOptions{supply, options, minders.empty() && !options.writer.is_joined};
  };
  if (has_displays(options)) {
    minders.emplace_back(make_displays(next()));
  }
  for (const auto& [path, format] : options.files()) {
    minders.emplace_back(make_file(next(), path, format));
  }
  if (options.writer.format != OutputFormat::kNone || minders.empty()) {
    minders.emplace_back(make_standard_output(next()));
  }
  return minders;
}

// The other centre serves meanwhile.
void reload(const std::vector<std::filesystem::path>& clusters,
            std::optional<joining::Inlets>& joined,
            const std::array<std::vector<Minder*>, 2>& tasks) try {
  const std::vector<net::ClusterFile> centres = net::read_centres(clusters);
  if (!joined || centres.size() != 2) {
    throw Error("only a feed that has two centres, and keeps two, can do so; restart it");
  }
  for (const joining::CentreIndex centre : {0, 1}) {
    try {
      if (joined->bundle(centre).set(centres[centre])) {
        std::ranges::for_each(tasks[centre], &Minder::stop);
        spdlog::info("reloaded {}", centres[centre].path.string());
      }
    } catch (const Error& error) {
      spdlog::error("cannot reload centre {}: {}", centre + 1, error.what());
    }
  }
} catch (const Error& error) {
  spdlog::error("cannot reload: {}", error.what());
}

// One centre is enough for a picture. Throws Error.
void require_usable_keys(const std::vector<net::ClusterFile>& centres) {
  std::vector<std::string> faults;
  for (const net::ClusterFile& centre : centres) {
    try {
      static_cast<void>(centre.credentials(net::Role::kConsumer));
      return;
    } catch (const Error& error) {
      faults.emplace_back(error.what());
    }
  }
  throw Error("{}", fmt::join(faults, "; "));
}

// Throws Error.
void require_own_files(const LiveFeedOptions& options) {
  std::set<std::filesystem::path> taken;
  const auto take = [&](const std::filesystem::path& path) {
    std::error_code told_by_writing;
    const auto real = weakly_canonical(absolute(path), told_by_writing);
    if (!told_by_writing && !is_other(real, told_by_writing) && !taken.insert(real).second) {
      throw Error("{}: two options would write this file", path.string());
    }
  };
  for (const auto& [path, format] : options.files()) {
    take(path);
    take(FeedFile::bookmark_path(path));
    require_format(path, format);
  }
  if (!options.state_file.empty()) {
    take(options.state_file);
  }
}

// The one that is left of two keeps its number, as long as it stays in its folder.
joining::CentreIndex index_of_sole(const net::ClusterFile& centre) {
  const std::filesystem::path folder = absolute(centre.path).parent_path();
  return folder == net::bundle_of_centre(folder.parent_path(), 1) ? 1 : 0;
}

}  // namespace

std::vector<std::pair<std::filesystem::path, OutputFormat>> LiveFeedOptions::files() const {
  std::vector all{std::pair(asterix_file, OutputFormat::kAsterix),
                  std::pair(joined_file, OutputFormat::kJson)};
  std::erase_if(all, [](const auto& file) { return file.first.empty(); });
  return all;
}

void run_live_feed(const std::vector<std::filesystem::path>& clusters,
                   const std::vector<net::ClusterFile>& centres, LiveFeedOptions options) {
  net::Watchdog watchdog;
  require_usable_keys(centres);
  require_own_files(options);
  net::Loop loop;
  bool stopped = false;
  loop.on_stop_signal([&] { stopped = true; });

  if (has_displays(options) || !options.files().empty()) {
    static_cast<void>(std::signal(SIGPIPE, SIG_IGN));  // They go on if a reader leaves.
  }
  options.writer.is_joined = centres.size() > 1;
  std::optional<joining::Inlets> joined;
  const joining::CentreBundle sole(centres.front());
  MakeSupply supply = subscriber_to(centres.front(), sole.get()->members);
  if (options.writer.is_joined) {
    supply = joined.emplace(centres, options).supply();
  }

  std::list<Minder> minders = start_outputs(supply, options);
  std::list<Minder> inlets;
  std::list<Minder> savers;
  std::array<std::vector<Minder*>, 2> of_centre;
  if (joined) {
    for (const joining::CentreIndex centre : {0, 1}) {
      for (std::unique_ptr<Outlet>& task : joined->tasks(centre)) {
        of_centre[centre].push_back(&inlets.emplace_back(std::move(task)));
      }
    }
    savers.emplace_back(joined->saver());
  } else {
    for (auto& task : make_gap_fetchers(options, index_of_sole(centres.front()), sole)) {
      inlets.emplace_back(std::move(task));
    }
  }
  loop.on_reload_signal([&] { reload(clusters, joined, of_centre); });

  while (!stopped && collect(minders)) {
    std::ranges::for_each(minders, &Minder::tend);
    for (std::list<Minder>* tasks : {&inlets, &savers}) {
      collect(*tasks);
      std::ranges::for_each(*tasks, &Minder::tend);
    }
    if (joined) {
      joined->review();
    }
    // Others may wait on a reader or a disk, which a restart would not mend.
    if (!has_displays(options) || !minders.front().stuck()) {
      watchdog.reassure();
    }
    loop.run_for(kMindEvery);
  }
  stop_all(inlets);
  stop_all(savers);
  stop_all(minders);
  for (const Minder& minder : minders) {
    if (!minder.failure().empty()) {
      throw Error("{}", minder.failure());
    }
  }
}

}  // namespace wam::feed
