#include "cluster/status/agent_watch.h"

#include <gmock/gmock.h>

#include "cluster/peers/test_mesh.h"

namespace wam::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Relay final : public TestShell {
 public:
  void send_to_node(NodeId node, Channel /*channel*/, SharedBytes message) override {
    if (read_envelope_header(*message).format.tag == kAgentNewsFormat.tag) {
      news[node] = *message;
    }
  }

  std::map<NodeId, Bytes> news;
};

struct Watcher {
  explicit Watcher(NodeId self)
      : mesh(shell, self, TestMesh::settings_of(5), engine::kEngineVersion) {}

  bool tell(const AgentCondition& condition, std::optional<StationId> keys_of = {}) {
    return watch.on_condition(1, {Identity::Role::kStation, keys_of},
                              pack(kAgentConditionFormat, condition));
  }

  void pass(Duration time) {
    shell.time = shell.time + time;
    for (const NodeId other : mesh.others()) {
      mesh.on_heard(other);
      mesh.on_heartbeat(other,
                        {.hears = {mesh.self()}, .engine = {.version = engine::kEngineVersion}});
    }
    mesh.refresh();
    watch.review();
  }

  void hear_all(std::uint32_t of_the_first, int periods) {
    for (int i = 0; i < periods; ++i) {
      for (StationId id = 1; id <= 6; ++id) {
        EXPECT_TRUE(tell({.station = id, .short_mode_s_per_min = id == 1 ? of_the_first : 6000}));
      }
      pass(kAgentConditionPeriod);
    }
  }

  [[nodiscard]] std::vector<AgentTrouble> troubles(
      const std::vector<StationId>& silent = {}) const {
    return watch.agents(silent).at(0).troubles;
  }

  Relay shell;
  Mesh mesh;
  AgentWatch watch{mesh};
};

TEST(AgentWatch, EveryVoterLearnsWhatAnotherNodeIsTold) {
  Watcher gateway(4);
  Watcher voter(2);
  ASSERT_TRUE(gateway.tell({.station = 7, .receiver = ReceiverState::kOutOfReach}, 7));
  gateway.pass(1s);
  EXPECT_THAT(gateway.shell.news, ElementsAre(testing::Key(1), testing::Key(2), testing::Key(3)));
  voter.watch.on_news(4, gateway.shell.news[2]);
  EXPECT_THAT(voter.troubles({7}), ElementsAre(AgentTrouble::kReceiverOutOfReach));
  voter.pass(10s);
  EXPECT_THAT(voter.troubles({7}), ElementsAre(AgentTrouble::kOutOfTouch));
  EXPECT_THAT(voter.troubles(), IsEmpty());
}

TEST(AgentWatch, AVoterThatStartsLaterNamesADeafStationToo) {
  Watcher old(1);
  Watcher restarted(2);
  old.hear_all(6000, 10);
  old.hear_all(600, 10);
  restarted.hear_all(600, 10);
  EXPECT_THAT(restarted.troubles(), IsEmpty());
  restarted.watch.on_news(1, old.shell.news[2]);
  EXPECT_THAT(restarted.troubles(), ElementsAre(AgentTrouble::kDeaf));
}

TEST(AgentWatch, AnOverflowIsNamedForAnHour) {
  Watcher node(1);
  ASSERT_TRUE(node.tell({.station = 7, .overflowed = 1234, .since_overflow = 59min}));
  EXPECT_THAT(trouble_texts(node.watch.agents({})),
              ElementsAre(testing::HasSubstr("has dropped 1234 receptions from a full spool")));
  node.pass(61s);
  EXPECT_THAT(node.troubles(), IsEmpty());
}

TEST(AgentWatch, AnAgentSpeaksOnlyForItsOwnStationAndInPlainText) {
  Watcher node(1);
  EXPECT_TRUE(node.tell({.station = 7}, 8));
  EXPECT_TRUE(node.tell({.station = TestMesh::kStations + 1}));
  EXPECT_FALSE(node.tell({.station = 7, .version = "\x1B[2J"}));
  EXPECT_FALSE(node.tell({.station = 7, .version = std::string(kLongestAgentVersion + 1, '1')}));
  EXPECT_FALSE(node.tell({.station = 7, .since_overflow = Duration::max()}));
  EXPECT_THAT(node.watch.agents({}), IsEmpty());
}

}  // namespace
}  // namespace wam::cluster
