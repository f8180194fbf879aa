#include "cluster/ticks/settings_desk.h"

#include "cluster/consensus/membership.h"

namespace wam::cluster {
namespace {

constexpr Duration kResendAfter = 250ms;
constexpr Duration kGiveUpAfter = 8s;
constexpr Duration kRestAfterFailure = 2s;

}  // namespace

void reply(Shell& shell, ClientId client, const OperatorReply& answer) {
  shell.send_to_client(client, share(pack(kOperatorReplyFormat, answer)));
}

void SettingsDesk::on_change(ClientId client, const ChangeSettings& change) {
  if (const auto objection = objection_to(change.settings, mesh_.settings())) {
    reply(mesh_.shell(), client, Outcome{false, *objection});
  } else if (!requests_.emplace(client, Request{change, mesh_.now(), mesh_.now()}).second) {
    reply(mesh_.shell(), client, Outcome{false, "the last change is still under way"});
  }
}

std::optional<Outcome> SettingsDesk::pursue(Request& request) {
  const recording::Settings& current = mesh_.settings();
  if (current.since == request.change.settings.since) {
    if (mesh_.now() >= request.send_at) {
      request.send_at = mesh_.now() + kResendAfter;
      mesh_.send(mesh_.voters(), request.change);
    }
  } else if (const Chain::Link* link = log_.chain().at(current.since.tick);
             link != nullptr && link->cut->position() == current.since &&
             log_.settled() >= current.since.tick) {
    recording::Settings wanted = request.change.settings;
    wanted.since = current.since;
    return wanted == current ? Outcome{true, {}}
                             : Outcome{false, "the settings have changed meanwhile; look again"};
  }
  if (mesh_.now() - request.received > kGiveUpAfter) {
    return Outcome{false, "the change was not confirmed in time, and may still take effect"};
  }
  return std::nullopt;
}

void SettingsDesk::poll() {
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (const auto outcome = pursue(request->second)) {
      reply(mesh_.shell(), request->first, *outcome);
      request = requests_.erase(request);
    } else {
      ++request;
    }
  }
  if (saved_ != mesh_.settings().since && !saving_ && !alarm_.failed_within(kRestAfterFailure)) {
    save();
  }
}

void SettingsDesk::save() {
  saving_ = true;
  jobs_.write(
      Queue::kCutLog,
      [settings = mesh_.settings()](recording::Recording& recording) {
        recording.save_settings(settings);
      },
      [this, since = mesh_.settings().since](const std::string& error) {
        saving_ = false;
        if (alarm_.note(error)) {
          saved_ = since;
        }
      });
}

}  // namespace wam::cluster
