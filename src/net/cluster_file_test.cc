#include "net/cluster_file.h"

#include <gmock/gmock.h>
#include <future>

#include "geo/durations.h"
#include "net/test_cluster.h"

namespace wam::net {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kHead = "version = 1\ncluster = \"00000000000000ab\"\n";
const std::string kNode = "[[node]]\nid = 1\nname = \"a\"\nhost = \"h\"\nvoter = true\n";

TEST(ClusterFile, ReadsWhatItWroteAfterTheFolderMoves) {
  const ScratchFolder scratch;
  recording::Settings settings = new_cluster(loopback_members(5, 9000));
  settings.members[4].leaving = true;
  settings.next_node_id = 9;
  settings.lane_copies = 3;
  settings.retention = {36h, 90min};
  settings.revoked = {"4000000000000001", "4000000000000002"};
  ClusterFile written = ClusterFile::in(scratch.path() / "before", settings);
  written.network_folder = scratch.path() / "a \"quoted\" name";
  write_cluster_file(written);
  fs::rename(scratch.path() / "before", scratch.path() / "after");

  const ClusterFile file = read_cluster_file(scratch.path() / "after/cluster.toml");
  EXPECT_EQ(file.settings, settings);
  EXPECT_EQ(file.keys_folder, scratch.path() / "after/keys");
  EXPECT_EQ(file.network_folder, written.network_folder);
}

TEST(ClusterFile, WritersAtOnceAllSucceedAndLeaveItWhole) {
  const ScratchFolder scratch;
  const auto write_and_read = [&](int nodes) {
    const ClusterFile file =
        ClusterFile::in(scratch.path(), new_cluster(loopback_members(nodes, 9000)));
    for (int round = 0; round < 20; ++round) {
      write_cluster_file(file);
      EXPECT_THAT(read_cluster_file(file.path).settings.members.size(), testing::AnyOf(3U, 5U));
    }
  };
  auto other = std::async(std::launch::async, write_and_read, 3);
  EXPECT_NO_THROW(write_and_read(5));
  EXPECT_NO_THROW(other.get());
}

TEST(ClusterFile, AMistakeIsNamedWithItsLine) {
  std::string deep_key = "a";
  while (deep_key.size() < 400'000) {
    deep_key += ".a";
  }
  const std::vector<std::pair<std::string, std::string>> cases{
      {kHead + "lane_copys = 2\n" + kNode, "c.toml:3: 'lane_copys' is not one of"},
      {kHead + "lane_copies = 0\n" + kNode, "c.toml:3: 'lane_copies' must be from 1"},
      {kHead + "revoked = [\"x\"]\n" + kNode, "c.toml:3: 16 lower-case hex digits"},
      {kHead + kNode + "port = \"80\"\n", "c.toml:8: 'port' must be a whole number"},
      {kHead + kNode + "port = 65535\n", "c.toml:3: the port of a must be"},
      {kHead + kNode + "zone = \"../x\"\n", "c.toml:3: '../x' will not do"},
      {kHead + kNode + kNode, "c.toml:8: there is already a node named a"},
      {kHead + kNode + "[[node]]\nid = 2\nname = \"b\"\nhost = \"h\"\nport = 7403\n", "overlap"},
      {kHead + kNode + "[[node]]\nid = 2\nname = \"b\"\nhost = \"i\"\n", "three or more, not 2"},
      {kHead + kNode + "[retention]\nreports = \"1 week\"\n",
       "c.toml:9: 'reports' is not a duration"},
      {kHead + "lane_copies = 64\n" + kNode, "c.toml:3: 'lane_copies' must be from 1 to 3"},
      {kHead + "[[node]]\nid = 1\nname = \"a\"\nhost = \"h:7400\"\n", "c.toml:3: 'h:7400' is not"},
      {kHead + kNode + "[[revoked_holder]]\nrole = \"Station\"\n", "c.toml:9: 'Station' is not a"},
      {kHead + kNode + "[[node]]\nid = 2\nname = \"b\"\nhost = \"i\"\nvoter = true\n" +
           "[[node]]\nid = 3\nname = \"c\"\nhost = \"j\"\nvoter = true\nzone = \"b\"\n",
       "c.toml:3: the nodes must lie in three zones"},
      {kHead + "node = []\n", "c.toml:3: a cluster has one node"},
      {kHead + "node = [1]\n", "c.toml:3: a table was expected"},
      {kHead + "[[node\n", "c.toml:3: "},
      {kHead + deep_key + " = 1\n", "c.toml:3: the keys have too many dots"},
      {kHead + "[" + deep_key + "]\n", "c.toml:3: the keys have too many dots"},
      {kHead, "'node' is missing"},
      {"version = 2\n", "c.toml:1: this program reads only version 1"}};
  ScratchFolder scratch;
  for (const auto& mistake : cases) {
    const fs::path path = scratch.write("c.toml", mistake.first);
    EXPECT_THAT([&] { return read_cluster_file(path); },
                ThrowsMessage<Error>(HasSubstr(mistake.second)));
  }
}

TEST(Members, AreReadFromOneWord) {
  EXPECT_EQ(parse_member("a=h"), (recording::Member{0, "a", "h", kDefaultPort, "a"}));
  EXPECT_EQ(parse_member("a=[::1]:80@z"), (recording::Member{0, "a", "::1", 80, "z"}));
  for (const char* text : {"a", "a=", "a=h:", "a=h:x", "a=h:70000", "a=::1"}) {
    EXPECT_THROW(static_cast<void>(parse_member(text)), Error) << text;
  }
}

TEST(Members, VotersLieInDifferentZones) {
  std::vector<recording::Member> members = loopback_members(4, 9000);
  members[1].zone = members[0].zone;
  const recording::Settings settings = new_cluster(members);
  EXPECT_FALSE(settings.members[1].voter);
  EXPECT_TRUE(settings.members[3].voter);
  members.pop_back();
  EXPECT_THAT([&] { return new_cluster(members); }, ThrowsMessage<Error>(HasSubstr("in 2 zones")));
}

TEST(Durations, AreWholeNumbersWithAUnit) {
  EXPECT_EQ(parse_duration("30d"), 720h);
  EXPECT_EQ(duration_text(90min), "90m");
  EXPECT_EQ(round_duration(71h + 59min), 71h);
  for (const char* text : {"", "d", "5", "0s", "-1h", "1.5h", "99999999999999999999d", "40000d"}) {
    EXPECT_EQ(parse_duration(text), std::nullopt) << text;
  }
}

TEST(Keys, UnsoundOnesAreRefusedWithTheCause) {
  const TestCluster cluster(1);
  const ClusterFile& file = cluster.file;
  const auto refused = [&](Role role, const std::string& cause) {
    EXPECT_THAT([&] { return file.credentials(role, "7"); },
                ThrowsMessage<Error>(HasSubstr(cause)));
  };
  refused(Role::kStation, "`wam issue station 7`");
  issue_keys(file, file, Role::kStation, "7", -1h);
  refused(Role::kStation, "has expired");

  const KeyFiles consumer = KeyFiles::in(file.folder_of(Role::kConsumer));
  fs::permissions(consumer.key, fs::perms::others_read, fs::perm_options::add);
  refused(Role::kConsumer, "chmod 600");
  fs::rename(KeyFiles::in(file.folder_of(Role::kOperator)).key, consumer.key);
  refused(Role::kConsumer, "not the key of");
  fs::rename(file.etcd_keys("n1").authority, consumer.authority);
  refused(Role::kConsumer, "not signed by the authority");
}

}  // namespace
}  // namespace wam::net
