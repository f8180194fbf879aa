#include "net/operator_client.h"

#include <thread>

#include "base/contains.h"
#include "base/error.h"
#include "base/overloaded.h"
#include "net/dialler.h"
#include "net/members.h"

namespace wam::net {
namespace {

using recording::Member;
using recording::Settings;

constexpr Duration kReadTimeout = 2s;
constexpr Duration kStragglersTime = 250ms;
constexpr Duration kChangeTimeout = 10s;  // A node gives its answer within 8 s.
constexpr Duration kBetweenAttempts = 200ms;
constexpr int kChangeAttempts = 5;

// Asks the voters in turn. Returns why the change was not made, if it was not.
std::optional<std::string> propose(const ClusterFile& file, const Settings& before,
                                   const Settings& after) {
  std::optional<std::string> reason = "no voter answers";
  // A voter that is paused or cut off would hold the command up, so only those that answer are
  // asked.
  for (const Answer& probe :
       ask(file, before.members, cluster::AskStatus{}, kReadTimeout, Stragglers::kBriefly)) {
    if (!probe.reply || !probe.node.voter) {
      continue;
    }
    reason =
        refusal_in(ask(file, {probe.node}, cluster::ChangeSettings{after}, kChangeTimeout).front());
    if (!reason) {
      break;
    }
  }
  return reason;
}

bool accuses(const Answer& witness, const Answer& other) {
  return witness.reply && other.reply &&
         std::visit(Overloaded{[](const cluster::Outcome&) { return false; },
                               [&](const auto& said) {
                                 return contains(said.revoked, other.identity->serial);
                               }},
                    *witness.reply);
}

// Whoever holds revoked keys may accuse the sound nodes, so the most accused go first.
void strike_out_the_revoked(std::vector<Answer>& answers) {
  for (auto witnesses = std::ssize(answers); witnesses > 0; --witnesses) {
    std::vector<Answer*> accused;
    for (Answer& answer : answers) {
      if (std::ranges::count_if(answers, [&](const Answer& one) { return accuses(one, answer); }) >=
          witnesses) {
        accused.push_back(&answer);
      }
    }
    for (Answer* answer : accused) {
      answer->reply.reset();
      answer->failure = "its certificate has been revoked";
    }
  }
}

}  // namespace

std::vector<Answer> ask(const ClusterFile& file, const std::vector<Member>& nodes,
                        const cluster::OperatorRequest& request, Duration timeout,
                        Stragglers stragglers) {
  const Credentials credentials = file.credentials(Role::kOperator);
  const SharedBytes message = share(pack(cluster::kOperatorRequestFormat, request));
  Loop loop;
  Timer impatience(loop);
  std::size_t replies = 0;
  std::vector<Answer> answers(nodes.size());
  std::vector<std::optional<Dialler>> diallers(nodes.size());
  std::size_t waiting = nodes.size();
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    answers[i] = {.node = nodes[i], .failure = kNoAnswer};
    const auto finish = [&, i](const std::string& failure) {
      answers[i].failure = failure;
      diallers[i].reset();
      if (--waiting == 0) {
        loop.stop();
      }
    };
    const auto on_open = [&, i] {
      answers[i].identity = *diallers[i]->peer();
      diallers[i]->send(message);
    };
    const auto on_message = [&, i, finish](ByteView reply) {
      if (++replies == nodes.size() / 2 + 1 && stragglers == Stragglers::kBriefly) {
        impatience.after(kStragglersTime, [&] { loop.stop(); });
      }
      answers[i].reply = unpack<cluster::OperatorReply>(cluster::kOperatorReplyFormat, reply);
      finish(answers[i].reply ? "" : "its reply is not in this version's format");
    };
    diallers[i].emplace(loop, credentials, nodes[i],
                        DiallerOptions{.revoked = file.settings.revoked},
                        DiallerHandlers{on_open, on_message, finish});
  }
  if (waiting > 0) {
    loop.run_for(timeout);
  }
  strike_out_the_revoked(answers);
  return answers;
}

std::optional<std::string> refusal_in(const Answer& answer) {
  const auto* outcome = answer.reply ? std::get_if<cluster::Outcome>(&*answer.reply) : nullptr;
  if (outcome != nullptr && outcome->done) {
    return std::nullopt;
  }
  return answer.node.name + ": " + (outcome != nullptr ? outcome->reason : answer.failure);
}

Settings current_settings(const ClusterFile& file) {
  std::optional<Settings> newest;
  std::string failures;
  for (Answer& answer : ask(file, file.settings.members, cluster::AskSettings{}, kReadTimeout,
                            Stragglers::kBriefly)) {
    auto* settings = answer.reply ? std::get_if<Settings>(&*answer.reply) : nullptr;
    if (settings == nullptr) {
      failures += fmt::format("\n  {} at {}: {}", answer.node.name, address_text(answer.node),
                              answer.failure);
    } else if (!newest || settings->since > newest->since) {
      newest = std::move(*settings);
    }
  }
  if (!newest) {
    throw Error("no node of {} answers:{}", file.path.string(), failures);
  }
  return std::move(*newest);
}

Settings change_settings(const ClusterFile& file, const std::function<void(Settings&)>& edit) {
  std::string reason;
  for (int attempt = 0;; ++attempt) {
    const Settings before = current_settings(file);
    Settings after = before;
    edit(after);
    if (after == before) {
      return after;
    }
    if (attempt == kChangeAttempts) {
      throw Error("the cluster did not confirm the change: {}", reason);
    }
    const auto failure = propose(file, before, after);
    if (!failure) {
      return after;
    }
    reason = *failure;
    std::this_thread::sleep_for(kBetweenAttempts);
  }
}

}  // namespace wam::net
