// The reasons of a verdict in an operator's words.
#pragma once

#include <string>

#include "engine/verdict/verdict.h"
#include "protocol/operator_protocol.h"
#include "recording/settings.h"

namespace wam::cluster {

// One sentence, without its full stop. `settings` give nodes and stations their names.
[[nodiscard]] std::string reason_text(const engine::Verdict::Reason& reason,
                                      const recording::Settings& settings);

[[nodiscard]] std::string interference_text(const engine::Interference& event,
                                            const recording::Settings& settings);

[[nodiscard]] ServiceStatus in_words(const engine::Verdict& verdict,
                                     const recording::Settings& settings, WallTime now);

}  // namespace wam::cluster
