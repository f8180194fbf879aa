#include "feed/joining/inlets.h"

#include <utility>

#include "feed/feed_file.h"
#include "feed/joining/gap_fetcher.h"
#include "feed/verdict_log.h"

namespace wam::feed::joining {
namespace {

constexpr Duration kSaveEvery = 2s;

class Hearing final : public Outlet {
 public:
  Hearing(Picture& picture, CentreIndex centre, const CentreBundle& bundle, Heard& heard)
      : centre_(centre), bundle_(bundle), heard_(heard) {
    feed_.add(picture.input(centre, feed_));
    feed_.add(std::make_unique<VerdictLog>(name() + ": "));
  }

  [[nodiscard]] std::string name() const override { return fmt::format("centre {}", centre_ + 1); }
  [[nodiscard]] bool can_resume() const override { return true; }

  void run(Signals& signals) override {
    net::Loop loop;
    const auto centre = bundle_.get();
    Subscription subscription(loop, centre->file, centre->members, name(), feed_);
    if (heard_.reached && heard_.cluster == centre->file.settings.cluster) {
      subscription.resume(*heard_.reached);
    } else {
      subscription.start(std::nullopt);
    }
    signals.works = true;
    follow_the_present(subscription, feed_, name(), signals);
    heard_ = {centre->file.settings.cluster, subscription.bookmark(), machine_time()};
  }

 private:
  CentreIndex centre_;
  const CentreBundle& bundle_;
  Heard& heard_;  // Before a reload or a restart.
  FanOut feed_{net::steady_now, FanOut::Wants::kToKeepUp};
};

class Saving final : public Outlet {
 public:
  Saving(Picture& picture, StateFile& file, const Handover& heard)
      : picture_(picture), file_(file), heard_(heard) {}

  [[nodiscard]] std::string name() const override { return file_.path().string(); }
  [[nodiscard]] bool can_resume() const override { return true; }

  void run(Signals& signals) override {
    file_.save(picture_.to_save());
    signals.works = true;
    for (SteadyTime saved = net::steady_now(); goes_on(signals);) {
      picture_.on_synced(file_.reserved());
      if (!file_.is_saving() &&
          (net::steady_now() - saved >= kSaveEvery || picture_.is_short_of_numbers())) {
        file_.begin_saving(picture_.to_save());
        saved = net::steady_now();
      }
      file_.add(picture_.take_news());
      picture_.on_news_written();
    }
    file_.save(picture_.last_to_save());
    file_.hand_over(heard_);
  }

 private:
  Picture& picture_;
  StateFile& file_;
  const Handover& heard_;
};

}  // namespace

Inlets::Inlets(const std::vector<net::ClusterFile>& centres, const LiveFeedOptions& options)
    : options_(options),
      bundles_{CentreBundle(centres.at(0)), CentreBundle(centres.at(1))},
      state_(options.state_file, options.state_folder),
      taken_over_(state_.take_over()),
      heard_(taken_over_.value_or(Handover{})),
      picture_(state_.load(), taken_over_ ? Recall::kWhole : Recall::kPartial) {}

MakeSupply Inlets::supply() {
  return [this](net::Loop& loop, const std::string& /*name*/, FanOut& outputs) {
    return picture_.supply(loop, outputs);
  };
}

std::vector<std::unique_ptr<Outlet>> Inlets::tasks(CentreIndex centre) {
  auto tasks = make_gap_fetchers(options_, centre, bundles_[centre]);
  tasks.push_back(std::make_unique<Hearing>(picture_, centre, bundles_[centre], heard_[centre]));
  return tasks;
}

std::unique_ptr<Outlet> Inlets::saver() {
  return std::make_unique<Saving>(picture_, state_, heard_);
}

}  // namespace wam::feed::joining
