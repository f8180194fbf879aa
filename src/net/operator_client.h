// An operator's requests to a running cluster. Each call blocks, on a loop of its own.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "net/cluster_file.h"
#include "protocol/operator_protocol.h"

namespace wam::net {

constexpr const char* kNoAnswer = "no answer";  // The failure when time has run out.

struct Answer {
  recording::Member node;
  std::optional<cluster::OperatorReply> reply;
  std::string failure;             // Why there is no reply.
  std::optional<Holder> identity;  // The node's certificate, if it got as far as showing it.
};

// How long to wait for the rest once most of the nodes have replied.
enum class Stragglers : std::uint8_t { kUntilTimeout, kBriefly };

// Asks all of `nodes` at once, and returns their answers in the same order. The reply of a
// node that the others say is revoked is left out.
[[nodiscard]] std::vector<Answer> ask(const ClusterFile& file,
                                      const std::vector<recording::Member>& nodes,
                                      const cluster::OperatorRequest& request, Duration timeout,
                                      Stragglers stragglers = Stragglers::kUntilTimeout);

// For a request whose reply is an Outcome: the node's name and why it was not done, unless it was.
[[nodiscard]] std::optional<std::string> refusal_in(const Answer& answer);

// The newest settings that any node has. Throws Error if none answers.
[[nodiscard]] recording::Settings current_settings(const ClusterFile& file);

// Reads the settings, lets `edit` change them, and returns them once the change is in force. It
// starts again if another change came between, so `edit` may be called more than once, and must
// leave settings that already hold its change as they are. Throws Error, as `edit` may.
recording::Settings change_settings(const ClusterFile& file,
                                    const std::function<void(recording::Settings&)>& edit);

}  // namespace wam::net
