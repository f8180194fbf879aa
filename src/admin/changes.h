// An operator's changes to the settings. Each leaves settings that already hold it as they are, and
// throws Error, saying why, rather than make a change that would break the cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/operator_client.h"

namespace wam::admin {

// A history that was lost may have had a node of that name and id, whose keys are shut out.
void add_node(recording::Settings& settings, const recording::Member& member, WallTime now);

// Marks it as leaving. The cluster removes it once its blocks are held elsewhere.
void retire_node(recording::Settings& settings, recording::NodeId id);

// Gives the node of that name the address and zone of `successor`.
void move_node(recording::Settings& settings, const recording::Member& successor);

void set_lane_copies(recording::Settings& settings, int copies);

// Adds what `known` has revoked, which a cluster that was founded anew or restored may have lost.
void keep_revocations(recording::Settings& settings, const recording::Settings& known);

void revoke(recording::Settings& settings, const std::vector<std::string>& serials);
// Whatever was issued to this holder before `time`, whether or not the authority has a record of
// it.
void revoke_all_of(recording::Settings& settings, net::Role role, const std::string& name,
                   WallTime time);

// Throws if revoking `serials` would shut out the operator, or leave too few of the voters that
// have given `answers`.
void check_revocation(const std::vector<std::string>& serials, const net::Holder& self,
                      const std::vector<net::Answer>& answers);

// The member, if any, that does not say itself that its share of the recording is whole, so that
// the node `name` may hold the only copy of something. None if that node does not answer: it is
// lost anyway. A machine that `settings` shut out counts as silent, though it may not know yet.
[[nodiscard]] std::optional<std::string> who_relies_on(const std::string& name,
                                                       const recording::Settings& settings,
                                                       const std::vector<net::Answer>& answers);

}  // namespace wam::admin
