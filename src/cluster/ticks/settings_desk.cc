#include "cluster/ticks/settings_desk.h"

#include <fmt/format.h>
#include <algorithm>

#include "base/contains.h"
#include "cluster/consensus/membership.h"
#include "recording/reference_point.h"
#include "recording/settings_log.h"

namespace wam::cluster {
namespace {

constexpr Duration kResendAfter = 250ms;
constexpr Duration kGiveUpAfter = 8s;
constexpr Duration kRestAfterFailure = 2s;

}  // namespace

void reply(Shell& shell, ClientId client, const OperatorReply& answer) {
  shell.send_to_client(client, share(pack(kOperatorReplyFormat, answer)));
}

void SettingsDesk::on_change(ClientId client, ChangeSettings change, const Identity& author) {
  change.settings.reference_point = recording::reference_point(mesh_.settings());
  const Certificate holder = author.certificate.value_or(Certificate{"operator"});
  recording::log_change(mesh_.settings(), change.settings, mesh_.shell().wall_clock(),
                        holder.role + " " + holder.name);
  if (const auto objection = objection_to(change.settings, mesh_)) {
    reply(mesh_.shell(), client, Outcome{false, *objection});
  } else if (!requests_
                  .emplace(client,
                           Request{change, mesh_.descriptions().keep(change.settings.network),
                                   mesh_.now(), mesh_.now()})
                  .second) {
    reply(mesh_.shell(), client, Outcome{false, "the last change is still under way"});
  }
}

// A node that lacks the description stands still at its cut, so it goes first. One slow node is not
// waited for long.
void SettingsDesk::send(Request& request) {
  std::vector<NodeId> lacking;
  std::size_t voters_with_it = 0;
  for (const Peer& peer : mesh_.peers()) {
    if (peer.id() == mesh_.self() ||
        (peer.responsive && contains(peer.news.descriptions, request.description))) {
      voters_with_it += peer.member.voter ? 1 : 0;
    } else if (peer.responsive) {
      lacking.push_back(peer.id());
    }
  }
  const bool has_spread = voters_with_it >= mesh_.quorum() &&
                          (lacking.empty() || mesh_.now() - request.received > kGiveUpAfter / 2);
  if (std::exchange(request.has_spread, has_spread) == has_spread &&
      mesh_.now() < request.send_at) {
    return;
  }
  request.send_at = mesh_.now() + kResendAfter;
  if (has_spread) {
    mesh_.send(mesh_.voters(), request.change);
  } else {
    mesh_.send(lacking, DescriptionComing{request.description});
  }
}

std::optional<Outcome> SettingsDesk::pursue(Request& request) {
  const recording::Settings& current = mesh_.settings();
  if (current.since == request.change.settings.since) {
    send(request);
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

// A node that starts has the whole log to tell, and its newest entry is enough.
void SettingsDesk::tell_changes() {
  const std::vector<recording::Change>& changes = mesh_.settings().log.changes;
  if (changes.empty() || changes.back().number == told_) {
    return;
  }
  for (const recording::Change& change : changes) {
    if (change.number > (told_ == 0 ? changes.back().number - 1 : told_)) {
      mesh_.shell().log(Severity::kInfo,
                        fmt::format("change {}, by {}: {}", change.number, change.author,
                                    fmt::join(change.phrases, "; ")));
    }
  }
  told_ = changes.back().number;
}

void SettingsDesk::poll() {
  tell_changes();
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
