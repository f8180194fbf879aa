// Any bytes as an envelope, as a message between nodes, or as one to or from an operator.
#include "cluster/peers/node_protocol.h"
#include "fuzz_target.h"
#include "net/test_switchboard.h"
#include "protocol/operator_protocol.h"
#include "recording/sample_data.h"

namespace wam::fuzz {

using namespace cluster;

std::vector<Bytes> seeds() {
  const auto cut = std::make_shared<const recording::Cut>(recording::sample::chain(2).back());
  const recording::Settings settings{.members = net::TestSwitchboard::members(3),
                                     .network = {.stations = {{1, "A"}}}};
  return {serial::encode(NodeMessage{Heartbeat{}}),
          serial::encode(NodeMessage{StoreBlock{recording::sample::block({1, 1})}}),
          serial::encode(NodeMessage{Cuts{{cut}}}),
          serial::encode(NodeMessage{settings}),
          serial::encode(OperatorRequest{ChangeSettings{settings}}),
          serial::encode(OperatorReply{NodeStatus{.members = {{}}, .counters = {{"a", 1}}}}),
          pack(kOperatorRequestFormat, OperatorRequest{GoOnWithout{2}})};
}

void try_input(ByteView input) {
  const auto payload = unwrap(kOperatorRequestFormat, input);
  if (const auto* view = std::get_if<ByteView>(&payload)) {
    const Bytes again = wrap(kOperatorRequestFormat, *view);
    ensure(std::ranges::equal(again, input.first(again.size())), "an envelope has one spelling");
  }
  decode_and_check<NodeMessage>(input);
  decode_and_check<OperatorRequest>(input);
  decode_and_check<OperatorReply>(input);
}

}  // namespace wam::fuzz
