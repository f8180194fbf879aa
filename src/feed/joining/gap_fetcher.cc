#include "feed/joining/gap_fetcher.h"

#include <spdlog/spdlog.h>
#include <thread>
#include <utility>

#include "feed/feed_file.h"
#include "feed/joining/gap_span.h"
#include "net/output_file.h"

namespace wam::feed::joining {
namespace {

constexpr Duration kLookEvery = 200ms;

struct Stopped : std::exception {};

// Notes the ticks that come, and passes on those of a span.
class Window final : public Consumer {
 public:
  explicit Window(std::unique_ptr<Consumer> writer) : writer_(std::move(writer)) {}

  void on_welcome(const cluster::Welcome& welcome) override {
    if (span) {
      writer_->on_welcome(welcome);
    }
  }
  void on_publication(const engine::Publication& publication) override {
    last = publication.tick;
    first = first.value_or(last);
    const bool held = std::exchange(holds_, span && span->holds(last));
    has_a_leap |= std::exchange(leaps_, false) && (held || holds_);
    is_over = span && span->is_over_at(publication);
    if (holds_) {
      writer_->on_publication(publication);
    }
  }
  void on_gap(Gap /*gap*/) override { leaps_ = span.has_value(); }
  void on_break() override { writer_->on_break(); }

  std::optional<GapSpan> span;
  std::optional<engine::Tick> first;
  engine::Tick last;
  bool has_a_leap = false;
  bool is_over = false;

 private:
  std::unique_ptr<Consumer> writer_;
  bool holds_ = false;  // The last tick.
  bool leaps_ = false;  // Before the next.
};

// Reads a centre's past. It waits for as long as that centre is away. Throws Stopped.
class PastReader {
 public:
  PastReader(const net::ClusterFile& cluster, KnownMembers& members, const std::string& name,
             std::unique_ptr<Consumer> writer, Outlet::Signals& signals)
      : signals_(signals), subscription_(loop_, cluster, members, name, outputs_) {
    auto window = std::make_unique<Window>(std::move(writer));
    window_ = window.get();
    outputs_.add(std::move(window));
  }

  // False if the centre lacks a part of it.
  bool read(const Gap& gap, CentreIndex centre) {
    bool is_whole = true;
    // The first tick has no reports, and none before it to go on from.
    for (engine::TickNumber least = 2;; least = window_->last.number + 1) {
      window_->span.reset();
      subscription_.start(std::nullopt);
      await_first();
      present_ = subscription_.bookmark().value();
      const GapSpan span(gap, centre, present_, machine_time());
      const auto first = span.first(least, [this](auto tick) { return time_of(tick); });
      window_->span = span;
      try {
        is_whole &= span.is_whole_from(go_to(first));
        while (!window_->is_over) {
          step();
        }
        return is_whole && !window_->has_a_leap;
      } catch (const BrokenFeed&) {
        rethrow_unless_a_tick_came();
        is_whole = false;
        outputs_.on_break();
      }
    }
  }

 private:
  void step() {
    if (!goes_on(signals_)) {
      throw Stopped();
    }
    subscription_.step();
  }

  engine::Tick await_first() {
    for (window_->first.reset(); !window_->first;) {
      step();
    }
    return *window_->first;
  }

  engine::Tick go_to(engine::TickNumber tick) {
    subscription_.rewind(present_, tick);
    return await_first();
  }

  std::optional<WallTime> time_of(engine::TickNumber tick) {
    try {
      go_to(tick);
    } catch (const BrokenFeed&) {
      rethrow_unless_a_tick_came();
    }
    const engine::Tick found = window_->first.value();
    return found.number == tick ? std::optional(found.time) : std::nullopt;
  }

  // The step that brings the first tick may also reach a break after it.
  void rethrow_unless_a_tick_came() const {
    if (!window_->first) {
      throw;
    }
  }

  Outlet::Signals& signals_;
  net::Loop loop_;
  FanOut outputs_{net::steady_now, FanOut::Wants::kEverything};
  Window* window_;
  Subscription subscription_;
  Bookmark present_;
};

class GapFetcher final : public Outlet {
 public:
  GapFetcher(const std::filesystem::path& file, WriterOptions writer, CentreIndex centre,
             const CentreBundle& bundle)
      : name_(fmt::format("the gaps of {}, from centre {}", file.string(), centre + 1)),
        folder_(file),
        writer_(std::move(writer)),
        centre_(centre),
        bundle_(bundle) {}

  [[nodiscard]] std::string name() const override { return name_; }
  [[nodiscard]] bool can_resume() const override { return true; }

  void run(Signals& signals) override try {
    for (; goes_on(signals); std::this_thread::sleep_for(kLookEvery)) {
      if (const auto wanted = folder_.oldest_wanted_of(centre_)) {
        fetch(*wanted, signals);
      }
      signals.works = true;
    }
  } catch (const Stopped&) {
    spdlog::info("{}: will be fetched after the next start", name_);
  }

 private:
  void fetch(const GapFolder::Wanted& wanted, Signals& signals) {
    net::OutputFile draft(wanted.draft);
    auto writer = make_writer(writer_, [&](std::string_view bytes) { draft.write(bytes); });
    const auto centre = bundle_.get();
    const bool is_whole =
        PastReader(centre->file, centre->members, name_, std::move(writer), signals)
            .read(wanted.gap, centre_);
    draft.sync();
    spdlog::log(is_whole ? spdlog::level::info : spdlog::level::err,
                "{} has {} that centre {} published in that gap",
                GapFolder::finish(wanted, is_whole).string(),
                is_whole ? "all" : "only what is left of all", centre_ + 1);
  }

  std::string name_;
  GapFolder folder_;
  WriterOptions writer_;
  CentreIndex centre_;
  const CentreBundle& bundle_;
};

}  // namespace

std::vector<std::unique_ptr<Outlet>> make_gap_fetchers(const LiveFeedOptions& options,
                                                       CentreIndex centre,
                                                       const CentreBundle& bundle) {
  std::vector<std::unique_ptr<Outlet>> fetchers;
  for (const auto& [path, format] : options.files()) {
    WriterOptions writer = options.writer;
    writer.format = format;
    fetchers.push_back(std::make_unique<GapFetcher>(path, writer, centre, bundle));
  }
  return fetchers;
}

}  // namespace wam::feed::joining
