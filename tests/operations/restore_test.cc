// Backup and restore, as docs/backup.md describes them.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <boost/json/parse.hpp>
#include <csignal>
#include <sstream>

#include "admin/restoration.h"
#include "geo/network_csv.h"
#include "net/loop.h"
#include "net/members.h"
#include "net/operator_client.h"
#include "recording/history/restore.h"
#include "recording/recording.h"
#include "recording/sample_data.h"
#include "workbench.h"

namespace wam::operations {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class Restore : public Workbench {
 protected:
  // Leaves a cluster that has reported, and whose settings are no longer its first.
  void SetUp() override {
    fs::remove_all(path("net"));
    ASSERT_EQ(wam("sim small --seed 1 --seconds 6 --out net").code, 0);
    up_ = up();
    must("network save edited");
    Network network = read_network(path("edited"));
    network.airports.push_back({"new strip", network.stations.front().position, 5});
    replace_network(path("edited"), network);
    must("network apply edited");
    must("issue consumer thief --out thief");
    must("revoke consumer thief");
    must("play net");
  }

  void stop_all() {
    ::kill(up_, SIGTERM);
    ASSERT_EQ(ending_of_one(), "up exited with code 0");
  }

  void copy(const std::string& from, const std::string& to) const {
    fs::remove_all(path(to));
    fs::copy(path(from), path(to), fs::copy_options::recursive);
  }

  [[nodiscard]] std::string new_addresses() const {
    return fmt::format("--node n1=127.0.0.1:{} --node n2=127.0.0.1:{} --node n3=127.0.0.1:{}",
                       port_of(4), port_of(5), port_of(2));
  }

  void start_bundles() {
    for (const std::string name : {"n1", "n2", "n3"}) {
      start_from_bundle("d/bundles/" + name, name);
    }
  }

  [[nodiscard]] std::vector<std::int64_t> seqs(const std::string& arguments) const {
    const Result replayed = wam("replay " + arguments);
    EXPECT_EQ(replayed.code, 0);
    std::vector<std::int64_t> all;
    std::istringstream lines(replayed.text);
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with('{')) {
        all.push_back(boost::json::parse(line).at("seq").as_int64());
      }
    }
    return all;
  }

  // `copy` is what it was restored from, and `node` the one data folder that is then read.
  void expect_carried_on(const std::string& copy, const std::string& node) {
    ASSERT_TRUE(becomes_healthy());
    EXPECT_THAT(operate("status").text,
                AllOf(HasSubstr("warning: history was restored"), HasSubstr("network revision 2"),
                      Not(HasSubstr("problem"))));
    EXPECT_TRUE(net::is_shut_out(net::current_settings(file()),
                                 net::read_holder(path("thief/keys/consumer/certificate.crt"))));
    must("play net");
    const std::vector<std::int64_t> before = seqs(copy);
    const std::vector<std::int64_t> all = seqs(node);
    ASSERT_FALSE(before.empty());
    ASSERT_GT(all.size(), before.size());
    EXPECT_EQ(all.front(), before.front());
    // Once, past any number that the lost history can have given out.
    const auto gap = std::ranges::adjacent_find(all, [](auto a, auto b) { return b != a + 1; });
    ASSERT_NE(gap, all.end());
    EXPECT_GE(*gap, before.back());
    EXPECT_GT(gap[1], *gap + 1'000'000'000);
    EXPECT_EQ(all.back() - gap[1] + 1, all.end() - gap - 1);
  }

  // It starts at a checkpoint after the first tick, and has reports after that.
  void archive_the_end() {
    ASSERT_TRUE(eventually([&] { return !fs::is_empty(path("d/n1/checkpoints")); }));
    const auto now = [] { return net::wall_now().ns; };
    const std::int64_t from = now();
    must("play net");
    const Result made =
        wam(fmt::format("archive d/n1 d/n2 d/n3 --from {} --to {} --out archive", from, now()));
    ASSERT_EQ(made.code, 0) << made.text;
    ASSERT_THAT(made.text, Not(HasSubstr("(ticks 1 to")));
  }

 private:
  pid_t up_ = 0;
};

TEST_F(Restore, FromDataFoldersAtNewAddresses) {
  EXPECT_THAT(operate("restore d/n1 d/n2 d/n3").text, HasSubstr("still runs"));
  stop_all();
  EXPECT_THAT(
      operate(fmt::format("restore d/n1 d/n2 d/n3 --node n1=127.0.0.1:{}", port_of(4))).text,
      HasSubstr("learn the new addresses from n2"));
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(operate("restore d/n1 d/n2 d/n3 " + new_addresses()).text,
                HasSubstr("need new bundles too"));
  }
  copy("d/n1", "d/bundles/n1/data");
  copy("d/n2", "d/bundles/n2/data");
  start_bundles();
  expect_carried_on("d/n1 d/n2 d/n3", "d/bundles/n3/data");
  EXPECT_THAT(operate("changes").text, HasSubstr("move node n1"));
}

TEST_F(Restore, IsRefusedBesideNodesThatOnlyTheCopyKnowsOf) {
  net::ClusterFile stale = file();
  for (recording::Member& member : stale.settings.members) {
    member.port = port_of(member.id + 3);
  }
  net::write_cluster_file(stale);
  EXPECT_THAT(operate("restore d/n1 d/n2 d/n3").text, HasSubstr("still runs"));
}

TEST_F(Restore, IsRefusedBesideNodesThatRefuseOurKeys) {
  copy("d/keys/operator", "old-keys");
  const std::string serial = net::read_holder(path("old-keys/certificate.crt")).serial;
  must("issue operator first --out d");
  must("revoke --serial " + serial);
  copy("old-keys", "d/keys/operator");
  EXPECT_THAT(operate("restore d/n1 d/n2 d/n3").text, HasSubstr("still runs"));
}

TEST_F(Restore, ThatIsAbandonedLeavesAWayBackAndIsNotRepeatedBesideTheOldNodes) {
  stop_all();
  copy("d/keys", "old-keys");
  const std::string said = operate("restore d/n1 d/n2 d/n3").text;
  copy("old-keys", "d/keys");  // As the nodes' machines still have them.
  copy("d/cluster.toml", "restored.toml");
  copy("d/" + said.substr(said.find("cluster-before-"),
                          said.find(".toml over") + 5 - said.find("cluster-before-")),
       "d/cluster.toml");
  up();
  EXPECT_THAT(operate("status").text, Not(HasSubstr("restored")));
  copy("restored.toml", "d/cluster.toml");
  EXPECT_THAT(operate("restore d/n1 d/n2 d/n3").text, HasSubstr("still runs"));
}

TEST_F(Restore, ThatIsAbandonedTeachesTheAdminFolderNothingThoughANodeStillRuns) {
  stop_all();
  copy("d/cluster.toml", "before.toml");
  must("restore d/n1 d/n2 d/n3");
  copy("d/n3", "d/bundles/n3/data");
  start_from_bundle("d/bundles/n3", "n3");
  ASSERT_TRUE(eventually([&] { return operate("changes").code == 0; }));
  copy("before.toml", "d/cluster.toml");
  EXPECT_THAT(operate("certificates").text, HasSubstr("a restored node answers"));
  EXPECT_EQ(read("d/cluster.toml"), read("before.toml"));
}

TEST_F(Restore, FromAnArchiveOnOneNodeWithARevocationThatCameAfterIt) {
  archive_the_end();
  must("issue consumer late --out late");
  must("revoke consumer late");
  stop_all();
  must("restore archive " + new_addresses());
  copy("archive", "d/bundles/n2/data");
  start_bundles();
  expect_carried_on("archive", "d/bundles/n1/data");
  EXPECT_TRUE(net::is_shut_out(net::current_settings(file()),
                               net::read_holder(path("late/keys/consumer/certificate.crt"))));
}

TEST_F(Restore, AnArchivePutBackByHandMakesAWholeClusterAndStatusNamesTheBreak) {
  archive_the_end();
  const auto tick = [&] {
    return boost::json::parse(operate("status --json").text).at("tick").as_int64();
  };
  const std::int64_t archived = tick();
  ASSERT_TRUE(eventually([&] { return tick() > archived + 100; }));
  stop_all();
  copy("archive", "d/n1");
  fs::remove_all(path("d/n2"));
  fs::remove_all(path("d/n3"));
  up();
  expect_carried_on("archive", "d/n3");
}

class Refounding : public Workbench {
 protected:
  void SetUp() override {
    fs::remove_all(path("net"));
    ASSERT_EQ(wam("sim small --seed 1 --seconds 1 --out net").code, 0);
    ASSERT_EQ(
        wam(fmt::format("init d --network net --disk-gb 6000 --node n1=127.0.0.1:{}", port_of(1)))
            .code,
        0);
    must("issue operator other --out other");
  }

  void fly() {
    must("issue concentrator all --out all");
    start("sim small --seed 1 --seconds 120 --cluster all/cluster.toml");
  }

  // Of a node that runs, or has run, from the bundle n1.
  [[nodiscard]] std::int64_t first_seq() const {
    std::string text;
    const auto first = [&] { return text.find("{\"seq\":"); };
    EXPECT_TRUE(eventually([&] {
      text = wam("replay n1/data").text;
      return first() != std::string::npos;
    }));
    return std::stoll(text.substr(first() + 7));
  }

  void start_again_empty(pid_t node) {
    ::kill(node, SIGTERM);
    EXPECT_EQ(ending_of_one(), "node exited with code 0");
    fs::remove_all(path("n1/data"));
    start_from_bundle("n1", "n1");
  }

  [[nodiscard]] bool says_that_it_began_again() const {
    return wam("status --json --cluster other/cluster.toml").text.find("founded_again") !=
           std::string::npos;
  }
};

TEST_F(Refounding, FromTheFirstBundleIsKnownAsABreak) {
  fs::copy(path("d/bundles/n1"), path("n1"), fs::copy_options::recursive);
  const pid_t node = start_from_bundle("n1", "n1");
  ASSERT_TRUE(eventually(
      [&] { return operate("status --nodes").code == 0 && fs::exists(path("n1/history-seen")); }));
  EXPECT_TRUE(fs::exists(path("d/bundles/n1/history-seen")));
  start_again_empty(node);
  EXPECT_TRUE(eventually([&] { return says_that_it_began_again(); }));
}

TEST_F(Refounding, FromAReadOnlyFirstBundleIsExposedByTheStations) {
  fs::copy(path("d/bundles/n1"), path("n1"), fs::copy_options::recursive);
  fs::create_directories(path("n1/history-seen"));
  const pid_t node = start_from_bundle("n1", "n1");
  fly();
  EXPECT_EQ(first_seq(), 1);
  start_again_empty(node);
  EXPECT_GT(first_seq(), 1'000'000'000);
  EXPECT_TRUE(says_that_it_began_again());
}

TEST_F(Refounding, AFirstStartFromAnIssuedBundleCountsFromOne) {
  must("issue node n1 --out n1");
  const pid_t node = start_from_bundle("n1", "n1");
  fly();
  EXPECT_EQ(first_seq(), 1);
  EXPECT_FALSE(says_that_it_began_again());
  start_again_empty(node);
  EXPECT_GT(first_seq(), 1'000'000'000);
}

TEST_F(Restore, ThatIsRepeatedNamesTheWayBackToTheLastNodesThatRan) {
  stop_all();
  const auto restore_and_read_way_back = [&](const std::string& folders) {
    const std::string said = operate("restore " + folders).text;
    const std::size_t name = said.find("cluster-before-");
    return net::read_cluster_file(
               path("d/" + said.substr(name, said.find(".toml over") + 5 - name)))
        .settings.revoked;
  };
  const auto old_nodes = file().settings.revoked;
  for (int run = 0; run < 3; ++run) {
    EXPECT_EQ(restore_and_read_way_back("d/n1 d/n2 d/n3"), old_nodes);
  }
  const auto new_nodes = file().settings.revoked;
  copy("d/n1", "started");
  {
    recording::Recording recording(recording::real_file_system(), path("started"));
    recording::add_restoring_cut(recording, admin::restoring_cut_of(file()).value());
  }
  EXPECT_EQ(restore_and_read_way_back("started d/n2 d/n3"), new_nodes);
}

TEST_F(Restore, AStopIsNoBreakAndEmptyDisksAre) {
  stop_all();
  const pid_t again = up();
  EXPECT_THAT(operate("status").text,
              AllOf(HasSubstr("history began at"), Not(HasSubstr("warning: history"))));
  must("play net");  // It has no mark.
  EXPECT_THAT(operate("status").text, HasSubstr("warning: no stations could confirm"));
  ::kill(again, SIGTERM);
  ASSERT_EQ(ending_of_one(), "up exited with code 0");
  for (const char* node : {"d/n1", "d/n2", "d/n3"}) {
    fs::remove_all(path(node));
  }
  up();
  EXPECT_THAT(operate("status").text, HasSubstr("warning: history began again"));
  must("issue operator other --out other");
  EXPECT_THAT(wam("status --json --cluster other/cluster.toml").text, HasSubstr("founded_again"));
}

TEST_F(Restore, ReplayFailsIfTheStoredReportsAreOthers) {
  stop_all();
  {
    recording::Recording recording(recording::real_file_system(), path("d/n1"));
    std::vector<engine::Publication> stored = recording.read_publications(1, 1);
    ++stored.at(0).reports.at(0).lat_e6;
    recording.restore_publications(stored);
  }
  const Result replayed = wam("replay d/n1");
  EXPECT_EQ(replayed.code, 1);
  EXPECT_THAT(replayed.text, HasSubstr("differ from the stored ones in 1 of"));
  EXPECT_EQ(wam("replay d/n2").code, 0);
}

TEST_F(Restore, ABackupOfFoldersThatHaveStoppedGrowingFails) {
  stop_all();
  const auto backup = [&] {
    return wam(fmt::format("archive d/n1 --to {} --out archive", net::wall_now().ns));
  };
  EXPECT_TRUE(eventually([&] { return backup().code == 1; }));
  EXPECT_THAT(backup().text, HasSubstr("lacks the end of the range"));
  EXPECT_FALSE(seqs("archive --published").empty());
}

// A node's folder with one tick, which is three hours old.
class OldFolder : public Workbench {
 protected:
  void SetUp() override {
    recording::Cut cut = recording::sample::cut_after(nullptr);
    cut.tick.time = net::wall_now() - 3h;
    engine::Traffic traffic = recording::sample::traffic({1, 1});
    traffic.receptions.front().frame = {2, {0x9A, 0x3C}};
    recording::Recording recording(recording::real_file_system(), path("old"));
    recording.append_blocks(
        std::array{recording::Block{{1, 1}, share(recording::encode_traffic(traffic))}});
    recording.append_cuts({&cut, 1});
  }
};

TEST_F(OldFolder, TheHourlyArchiveCopiesItsLastHourAndFails) {
  EXPECT_EQ(wam("archive old --out archive").code, 1);
  EXPECT_THAT(wam("export archive").text, HasSubstr("3 receptions"));
}

TEST_F(OldFolder, ExportLeavesOutTheSpareBitsOfAModeAcFrame) {
  EXPECT_THAT(wam("export old").text, HasSubstr(",1234,"));
}

}  // namespace
}  // namespace wam::operations
