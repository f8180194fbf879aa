#include "feed/joining/picture.h"

#include <random>
#include <utility>

#include "feed/feed_file.h"

namespace wam::feed::joining {
namespace {

constexpr Duration kStep = 20ms;

std::uint64_t random_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

class Picture::Input final : public Consumer {
 public:
  Input(Picture& picture, CentreIndex centre, const FanOut& feed)
      : picture_(picture), centre_(centre), feed_(feed) {}

  void on_welcome(const cluster::Welcome& welcome) override {
    const std::scoped_lock held(picture_.mutex_);
    picture_.coverage_.on_welcome(centre_, welcome);
    picture_.joiner_.on_welcome(centre_, welcome);
  }

  [[nodiscard]] bool is_on_standby() const override {
    const std::scoped_lock held(picture_.mutex_);
    return picture_.joiner_.is_left_behind(centre_);
  }

  void on_gap(Gap /*gap*/) override {
    const std::scoped_lock held(picture_.mutex_);
    picture_.coverage_.on_leap(centre_);
  }

  void on_publication(const engine::Publication& publication) override {
    const std::scoped_lock held(picture_.mutex_);
    picture_.joiner_.review(picture_.clock_());
    const SteadyTime made = feed_.when(publication.tick.time);
    // The picture has long gone on without these reports, but the end of a track is always news.
    const bool is_overtaken = made + FanOut::kCurrentFor < picture_.coverage_.reached();
    picture_.coverage_.on_publication(centre_, publication, made);
    picture_.joiner_.on_publication(
        centre_,
        is_overtaken ? engine::Publication{.tick = publication.tick, .ended = publication.ended}
                     : publication,
        made);
    picture_.joiner_.review(picture_.clock_());
  }

 private:
  Picture& picture_;
  CentreIndex centre_;
  const FanOut& feed_;
};

class Picture::Tap final : public Supply {
 public:
  Tap(Picture& picture, net::Loop& loop, FanOut& outputs)
      : picture_(picture), loop_(loop), outputs_(outputs) {}

  void start(std::optional<std::uint64_t> /*from_seq*/) override {
    const std::scoped_lock held(picture_.mutex_);
    const bool wants_all = outputs_.wants() == FanOut::Wants::kEverything;
    next_ = picture_.first_tick_ + (wants_all ? 0 : picture_.ticks_.size());
  }

  bool resume(const Bookmark& bookmark) override {
    start(std::nullopt);
    reached_ = bookmark;
    has_gap_ = bookmark.lineage.empty() || bookmark.lineage.back().id != picture_.run_ ||
               bookmark.last_tick + 1 < next_;
    next_ = has_gap_ ? next_ : bookmark.last_tick + 1;
    return !has_gap_;
  }

  void step() override {
    for (const auto& entry : take()) {
      pass_on(*entry);
    }
    loop_.run_ready();
    outputs_.watch_for_silence(net::wall_now());
  }

  [[nodiscard]] std::optional<Bookmark> bookmark() const override { return reached_; }
  [[nodiscard]] std::optional<Bookmark> origin() const override { return origin_; }
  // So that every output of a feed that is stopped ends at the same tick.
  void finish() override {
    if (next_ >= picture_.first_tick()) {
      step();
    }
    outputs_.finish();
  }

 private:
  void pass_on(const Entry& entry) {
    const WallTime time = entry.publication.tick.time;
    if (std::exchange(welcome_, entry.welcome) != entry.welcome) {
      outputs_.on_welcome(*welcome_);
    }
    const Bookmark before = reached_.value_or(bookmark_in_picture(picture_.run_, next_ - 1, time));
    Bookmark after = bookmark_in_picture(picture_.run_, next_, time_of(before));
    after.landmarks = before.landmarks;
    if (entry.step) {
      after.time = entry.step->whole_through;
      after.landmarks.places = entry.step->places;
      after.landmarks.seen = machine_time(picture_.clock_() - entry.made);
      if (!entry.publication.reports.empty()) {
        after.landmarks.reported = after.time;
      }
    }
    if (reached_ && (has_gap_ || (entry.step && entry.step->follows_a_hole))) {
      outputs_.on_gap(gap_after(before, time));
      after.time = time;
    }
    outputs_.on_time(time + (picture_.clock_() - entry.made), {}, {});
    outputs_.on_origins(entry.origins);
    outputs_.on_publication(entry.publication);
    origin_ = origin_.value_or(before);
    reached_ = std::move(after);
    ++next_;
    has_gap_ = false;
  }

  std::vector<std::shared_ptr<const Entry>> take() {
    std::unique_lock held(picture_.mutex_);
    const auto& ticks = picture_.ticks_;
    picture_.grown_.wait_for(held, kStep, [&] { return next_ < picture_.first_unready(); });
    if (has_gap_) {
      next_ = picture_.first_tick_;
    } else if (next_ < picture_.first_tick_) {
      throw BrokenFeed("it fell over {} s behind the joined picture, which keeps no more",
                       kKeptFor / 1s);
    }
    const auto at = [&](engine::TickNumber tick) {
      return ticks.begin() + static_cast<std::ptrdiff_t>(tick - picture_.first_tick_);
    };
    return {at(next_), at(std::max(next_, picture_.first_unready()))};
  }

  Picture& picture_;
  net::Loop& loop_;
  FanOut& outputs_;
  std::shared_ptr<const cluster::Welcome> welcome_;
  std::optional<Bookmark> origin_;
  std::optional<Bookmark> reached_;
  bool has_gap_ = false;  // After `reached_`.
  engine::TickNumber next_ = 1;
};

Picture::Picture(TrackMemory memory, Recall recall, Duration patience,
                 std::function<SteadyTime()> clock)
    : run_(random_id()),
      patience_(patience),
      clock_(std::move(clock)),
      joiner_([this](Joined joined) { add(std::move(joined)); }, clock_(), std::move(memory),
              recall) {}

std::unique_ptr<Consumer> Picture::input(CentreIndex centre, const FanOut& feed) {
  return std::make_unique<Input>(*this, centre, feed);
}

std::unique_ptr<Supply> Picture::supply(net::Loop& loop, FanOut& outputs) {
  return std::make_unique<Tap>(*this, loop, outputs);
}

void Picture::review() {
  const std::scoped_lock held(mutex_);
  joiner_.review(clock_());
}

TrackMemory Picture::to_save() {
  const std::scoped_lock held(mutex_);
  return joiner_.to_save();
}

TrackMemory Picture::last_to_save() {
  const std::scoped_lock held(mutex_);
  return joiner_.last_to_save();
}

void Picture::on_synced(std::uint32_t reserved) {
  const std::scoped_lock held(mutex_);
  joiner_.on_synced(reserved);
}

bool Picture::is_short_of_numbers() const {
  const std::scoped_lock held(mutex_);
  return joiner_.is_short_of_numbers();
}

TrackMemory Picture::take_news() {
  std::unique_lock held(mutex_);
  grown_.wait_for(held, kStep, [&] { return for_news_.has_value(); });
  for_taken_news_ = std::exchange(for_news_, std::nullopt);
  return joiner_.take_news();
}

void Picture::on_news_written() {
  const std::scoped_lock held(mutex_);
  if (std::exchange(for_taken_news_, std::nullopt)) {
    grown_.notify_all();
  }
}

engine::TickNumber Picture::first_unready() const {
  for (const std::optional<Hold>& hold : {for_taken_news_, for_news_}) {
    if (hold && clock_() < hold->until) {
      return hold->from;
    }
  }
  return first_tick_ + ticks_.size();
}

engine::TickNumber Picture::first_tick() const {
  const std::scoped_lock held(mutex_);
  return first_tick_;
}

void Picture::add(Joined joined) {
  for (; !ticks_.empty() && joined.made - ticks_.front()->made > kKeptFor; ++first_tick_) {
    ticks_.pop_front();
  }
  if (!for_news_ && joiner_.has_news()) {
    for_news_ = {first_tick_ + ticks_.size(), clock_() + patience_};
  }
  const auto step = coverage_.add(joined, clock_());
  ticks_.push_back(std::make_shared<const Entry>(Entry{std::move(joined), step}));
  grown_.notify_all();
}

}  // namespace wam::feed::joining
