// Reads history from servers over TLS, as a command does, with the nodes' disks in memory.
#include "node/history_server.h"

#include <random>
#include <thread>

#include "admin/cluster_folders.h"
#include "net/dialler.h"
#include "net/test_cluster.h"
#include "node/served_folder.h"
#include "recording/history/archive.h"
#include "recording/history/test_folders.h"

namespace wam::node {
namespace {

using net::Role;
using recording::Cut;
using recording::Path;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr engine::TickNumber kTicks = 2 * recording::kSpanTicks + 50;  // Too many to read at once.

// A node's port and its server, and nothing else of it.
class ServingNode {
 public:
  ServingNode(const net::ClusterFile& file, recording::Member& self, recording::FileSystem& disk)
      : server(disk, self.name, 1000),
        listener_(loop_, file.credentials(Role::kNode, self.name), {.port = self.port},
                  [this](auto socket, const auto&) { server.accept(std::move(socket)); }),
        thread_([this] { loop_.run(); }) {
    self.port = listener_.port();
  }
  ~ServingNode() {
    loop_.post([this] { loop_.stop(); });
    thread_.join();
  }
  ServingNode(const ServingNode&) = delete;
  ServingNode& operator=(const ServingNode&) = delete;

  HistoryServer server;

 private:
  net::Loop loop_;
  net::Listener listener_;
  std::thread thread_;
};

class ThroughTheCluster : public recording::Folders {
 protected:
  // Each node has all the cuts, and three in turn have each block.
  void start(int count) {
    cuts = recording::sample::chain(kTicks + 2);
    cluster.emplace(count);
    for (int i = 0; i < count; ++i) {
      recording::Member& member = members().at(i);
      recording::Recording folder(disk, member.name);
      std::vector<recording::Block> blocks;
      for (const Cut& cut : cuts) {
        if ((cut.tick.number / 8 + i) % count < 3) {
          blocks.push_back(recording::sample::block({1, cut.tick.number}));
        }
      }
      folder.append_cuts(std::span(cuts).first(cuts.size() - (i + 1 < count ? 2 : 0)));
      folder.pack_blocks(cuts, blocks);
      member.port = 0;
      nodes.emplace_back(std::in_place, cluster->file, member, disk);
    }
  }

  std::vector<recording::Member>& members() { return cluster->file.settings.members; }

  admin::ClusterFolders connect(const net::ClusterFile& file) {
    return {file, disk, [this](const std::string& sentence) { notes += sentence + "\n"; },
            [](const auto&) {}};
  }

  // `then` is called at the hundredth tick.
  std::vector<Reception> exported_while(const std::function<void()>& then) {
    admin::ClusterFolders folders = connect(cluster->file);
    std::vector<Reception> all;
    read_receptions(*folders.history({}), {}, recording::appending_to(all),
                    [&](const engine::Tick& tick) { tick.number == 100 ? then() : void(); });
    return all;
  }

  net::ClusterFile bundle(Role role) {
    net::ClusterFile made =
        net::ClusterFile::in(cluster->folder.path() / net::role_name(role), cluster->file.settings);
    net::issue_keys(cluster->file, made, role, role == Role::kNode ? "n1" : "someone");
    return made;
  }

  std::optional<net::TestCluster> cluster;
  std::deque<std::optional<ServingNode>> nodes;
};

TEST_F(ThroughTheCluster, NineNodesWithOneDownGiveWhatTheirFoldersDo) {
  start(9);
  nodes[3].reset();
  EXPECT_EQ(exported_while([] {}), recording::receptions_of(1, kTicks));
  EXPECT_THAT(notes, HasSubstr("n4: no answer at 127.0.0.1:"));
}

TEST_F(ThroughTheCluster, ReadingGoesOnThroughTheDeathOfTheNodeThatIsAheadAndOfAnother) {
  start(9);
  const auto kill = [&] {
    nodes[0].reset();  // It is read first.
    nodes[8].reset();
  };
  EXPECT_EQ(exported_while(kill), recording::receptions_of(1, kTicks));
  EXPECT_THAT(notes, HasSubstr("the other folders stand in"));
}

TEST_F(ThroughTheCluster, ABlockThatOnlyDeadNodesHoldIsNamed) {
  start(9);
  const auto kill = [&] {
    for (const int i : {4, 5, 6}) {
      nodes[i].reset();
    }
  };
  EXPECT_THAT([&] { return exported_while(kill); },
              ThrowsMessage<Error>(HasSubstr("missing or damaged in every folder: block")));
}

TEST_F(ThroughTheCluster, TheLossOfMostNodesIsAnError) {
  start(3);
  EXPECT_THAT([&] { return exported_while([&] { nodes.clear(); }); },
              ThrowsMessage<Error>(HasSubstr("no answer")));
  EXPECT_THAT([&] { return exported_while([] {}); },
              ThrowsMessage<Error>(HasSubstr("no node gives its history")));
}

TEST_F(ThroughTheCluster, TheMembersAreThoseThatTheNodesName) {
  start(5);
  for (const recording::Member& member : members()) {
    recording::Recording(disk, member.name).save_settings(cluster->file.settings);
  }
  members().resize(1);
  EXPECT_EQ(exported_while([] {}), recording::receptions_of(1, kTicks));
}

TEST_F(ThroughTheCluster, OnlyArchivistsOperatorsAndNodesMayRead) {
  start(3);
  for (const Role role : {Role::kArchivist, Role::kOperator, Role::kNode}) {
    EXPECT_EQ(connect(bundle(role)).history({})->head().tick.number, kTicks);
  }
  for (const Role role : {Role::kViewer, Role::kMaintainer, Role::kConsumer, Role::kConcentrator}) {
    const net::ClusterFile file = bundle(role);
    EXPECT_THAT([&] { return connect(file).history({}); },
                ThrowsMessage<Error>(HasSubstr("wam issue archivist")));
    std::filesystem::rename(file.folder_of(role), file.folder_of(Role::kArchivist));
    EXPECT_THAT([&] { return connect(file).history({}); },
                ThrowsMessage<Error>(HasSubstr("'s keys may not read history")));
  }
}

TEST_F(ThroughTheCluster, ARevocationClosesTheConnection) {
  start(1);
  net::Loop loop;
  bool answered = false;
  bool closed = false;
  net::Dialler reader(loop, cluster->file.history_credentials(), members()[0], {},
                      {.on_message = [&](ByteView) { answered = true; },
                       .on_closed = [&](const auto&) { closed = true; }});
  ASSERT_TRUE(net::run_until(loop, [&] { return reader.is_open(); }));
  reader.send(share(pack(cluster::kHistoryRequestFormat, cluster::HistoryRequest{})));
  ASSERT_TRUE(net::run_until(loop, [&] { return answered; }));
  EXPECT_FALSE(closed);
  nodes[0]->server.set_barred([](const net::Holder& one) { return one.role == Role::kOperator; });
  EXPECT_TRUE(net::run_until(loop, [&] { return closed; }));
}

TEST_F(ThroughTheCluster, AnOverloadedNodeLetsHistoryOnlyTrickle) {
  start(1);
  const Bytes contents(200'000, 7);
  disk.create("n1/blocks/000000004096-0-9")->append(contents);
  admin::ClusterFolders folders = connect(cluster->file);
  nodes[0]->server.set_overloaded(true);
  const SteadyTime began = net::steady_now();
  EXPECT_EQ(folders.open("n1:/blocks/000000004096-0-9")->read(0, contents.size()), contents);
  EXPECT_GT(net::steady_now() - began, 500ms);
}

TEST_F(ThroughTheCluster, NodesRememberHowFarTheBackupGoes) {
  start(3);
  EXPECT_FALSE(nodes[1]->server.backed_up_until());
  EXPECT_TRUE(connect(cluster->file).note_backup(at(50)));
  EXPECT_EQ(nodes[1]->server.backed_up_until(), at(50));
  nodes[1].emplace(cluster->file, members()[1], disk);
  net::Loop idle;
  EXPECT_TRUE(net::run_until(idle, [&] { return nodes[1]->server.backed_up_until() == at(50); }));
}

// With no network between them.
class ServedAndRemote : public recording::Folders {
 protected:
  ServedFolder served{disk, "n1", 4};
  int round_trips = 0;
  std::size_t bytes = 0;
  int idle_waits = 0;  // For a reply, with no later request on its way.
  admin::RemoteFolder remote{"n1:", std::bind_front(&ServedAndRemote::ask, this)};

 private:
  admin::RemoteFolder::Reply ask(const cluster::HistoryRequest& request) {
    const cluster::HistoryReply reply = served.answer(request);
    bytes += serial::encode(reply).size();
    return std::async(std::launch::deferred, [this, reply, number = ++round_trips] {
      idle_waits += number == round_trips ? 1 : 0;
      return cluster::HistoryReply(reply);
    });
  }
};

TEST_F(ServedAndRemote, NothingButTheRecordingIsServed) {
  store("n1", cuts);
  for (const Path path : {"n1/keys/private.key", "n1/private.key", "n2/cuts/000000000000-1-1"}) {
    disk.make_folder(path.parent_path());
    disk.create(path)->append(Bytes(9));
  }
  for (const char* path : {"keys/private.key", "private.key", "../n2/cuts/000000000000-1-1",
                           "/n2/cuts/000000000000-1-1", "cuts/../private.key", "lock", ""}) {
    EXPECT_THROW(static_cast<void>(remote.open(path)), Error) << path;
  }
  EXPECT_THROW(static_cast<void>(remote.list("../n2/cuts")), Error);
  EXPECT_THAT(remote.list("keys"), testing::IsEmpty());
  EXPECT_EQ(remote.list("cuts").size(), 1);
  EXPECT_EQ(remote.open("cuts/000000004096-1-1"), nullptr);
}

TEST_F(ServedAndRemote, AnyReadsOfMoreFilesThanStayOpenGiveTheFilesBytes) {
  std::mt19937 random(1);
  disk.make_folder("n1/blocks");
  std::vector<std::pair<Path, std::unique_ptr<recording::ReadableFile>>> files;
  for (const std::size_t size : {0, 100, 4096, 70'000, 3'000'000, 9'000'000}) {
    Bytes contents(size);
    std::ranges::generate(contents, [&] { return static_cast<std::uint8_t>(random()); });
    const std::string name = "blocks/" + recording::FileName{.serial = size}.text();
    disk.create("n1/" + name)->append(contents);
    files.emplace_back("n1/" + name, remote.open(name));
    EXPECT_EQ(files.back().second->read(0, size + 1), contents);
  }
  for (int i = 0; i < 300; ++i) {
    const auto& [path, file] = files[random() % files.size()];
    const std::uint64_t offset = random() % (file->size() + 10);
    const std::size_t size = random() % (1U << random() % 21);
    ASSERT_EQ(file->read(offset, size), disk.open(path)->read(offset, size));
  }
}

TEST_F(ServedAndRemote, ALongPassAsksForMoreBeforeItWaits) {
  Bytes contents(60'000'000);
  std::ranges::generate(contents, [next = 0U]() mutable { return next++ % 251; });
  disk.make_folder("n1/blocks");
  disk.create("n1/blocks/000000000000-0-1")->append(contents);
  const auto file = remote.open("blocks/000000000000-0-1");
  Bytes seen;
  while (seen.size() < contents.size()) {
    const Bytes part = file->read(seen.size(), 50'000);
    ASSERT_FALSE(part.empty());
    seen.insert(seen.end(), part.begin(), part.end());
  }
  EXPECT_TRUE(seen == contents);
  EXPECT_LE(idle_waits, 6);  // To open it, while the reads grow, and at its end.
  EXPECT_LT(bytes, contents.size() * 101 / 100);
}

TEST_F(ServedAndRemote, APassThatSkipsKeepsWhatIsOnItsWay) {
  constexpr std::size_t kPack = 2'500'000;
  constexpr std::size_t kPacks = 40;
  disk.make_folder("n1/blocks");
  disk.create("n1/blocks/000000000000-0-1")->append(Bytes(kPacks * kPack));
  const auto file = remote.open("blocks/000000000000-0-1");
  for (std::size_t pack = 0; pack < kPacks; pack += pack < 6 ? 1 : 3) {
    ASSERT_EQ(file->read(pack * kPack, kPack).size(), kPack);
  }
  EXPECT_LE(idle_waits, 6);
  EXPECT_LT(bytes, kPacks * kPack * 101 / 100);
}

TEST_F(ServedAndRemote, LabelsComeInFewRoundTripsAndWithoutTheirBodies) {
  Bytes records;
  for (int i = 0; i < 500; ++i) {
    recording::add_record(records, recording::kPackFormat, serial::encode(i), Bytes(40'000, 1));
  }
  disk.make_folder("n1/blocks");
  disk.create("n1/blocks/000000000000-0-1")->append(records);
  const auto file = remote.open("blocks/000000000000-0-1");
  recording::LabelReader labels(*file, {}, recording::kPackFormat, 0, file->size());
  std::vector<recording::Extent> bodies;
  while (const auto record = labels.next<int>()) {
    ASSERT_EQ(record->key, std::ssize(bodies));
    bodies.push_back(record->body);
  }
  EXPECT_EQ(bodies.size(), 500);
  EXPECT_LE(std::exchange(round_trips, 0), 6);
  EXPECT_LT(std::exchange(bytes, 0), records.size() / 8);
  for (const recording::Extent& body : bodies) {
    ASSERT_TRUE(read_body(*file, body));
  }
  EXPECT_LE(round_trips, 25);
  EXPECT_LT(bytes, records.size() * 11 / 10);
}

}  // namespace
}  // namespace wam::node
