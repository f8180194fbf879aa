#include "console/console.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "console/http_server.h"
#include "console/recall.h"
#include "console/site.h"
#include "net/loop.h"

namespace wam::console {
namespace {

constexpr Duration kBetweenLooks = 100ms;
constexpr std::size_t kMostWaiting = 5s / engine::kTickLength;

// Has either a tick or a status.
struct Parcel {
  Moment moment;
  cluster::SharedPublished published;
  std::shared_ptr<cluster::NodeStatus> status;
};

Moment this_moment() { return {net::steady_now(), net::wall_now()}; }

}  // namespace

struct Console::Parts {
  Parts(const recording::Member& self, const std::string& listen, const Options& options,
        const Access& access)
      : site(picture, access, options.data),
        server(loop, access.listen_host(self, listen), console_port(self), options,
               [this](const Request& request) {
                 take_parcels();
                 return site.answer(request, net::steady_now());
               }),
        other_centre(options.cluster_file),
        recall(options.data) {}

  void take_parcels() {
    parcels.consume_all([this](const Parcel& parcel) {
      if (parcel.published) {
        picture.on_published(*parcel.published, parcel.moment);
      } else {
        picture.on_status(std::move(*parcel.status), parcel.moment.steady);
      }
    });
  }

  void look() {
    timer.after(kBetweenLooks, [this] { look(); });
    take_parcels();
    if (const auto news = other_centre.take()) {
      picture.on_other_centre(news->sample, net::steady_now());
    }
    recall.poll(picture);
    site.remember(net::steady_now());
  }

  // A fault here must not take the node with it.
  void run() {
    pthread_setname_np(pthread_self(), "wam-console");
    try {
      look();
      loop.run();
    } catch (const std::exception& failure) {
      spdlog::error("the console and metrics have stopped: {}", failure.what());
    }
  }

  boost::lockfree::spsc_queue<Parcel> parcels{kMostWaiting};
  Picture picture;
  Site site;
  net::Loop loop;
  net::Timer timer{loop};
  HttpServer server;
  OtherCentreWatch other_centre;
  Recall recall;
  std::jthread thread;
};

Console::Console(const recording::Member& self, const std::string& listen, const Options& options)
    : parts_(std::make_unique<Parts>(self, listen, options, Access(options))) {
  parts_->thread = std::jthread([parts = parts_.get()] { parts->run(); });
}

Console::~Console() {
  parts_->loop.stop();
  parts_->thread.join();
}

void Console::on_published(cluster::SharedPublished published) {
  parts_->parcels.push({this_moment(), std::move(published), nullptr});
}

void Console::on_status(cluster::NodeStatus status) {
  parts_->parcels.push(
      {this_moment(), nullptr, std::make_shared<cluster::NodeStatus>(std::move(status))});
}

}  // namespace wam::console
