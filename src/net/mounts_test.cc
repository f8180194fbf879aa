#include "net/mounts.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/error.h"
#include "base/scratch_folder.h"

namespace wam::net {
namespace {

class Mounts : public testing::Test {
 protected:
  struct Mount {
    std::string point;
    int device = 2;
    std::string root = "/";
    int parent = 1;
  };

  // The root has the id 1 and is on device 1. These have the ids from 2.
  void set_mounts(const std::vector<Mount>& mounts) {
    std::string text = "1 0 8:1 / / rw - ext4 /dev/a rw\n";
    int id = 1;
    for (const Mount& mount : mounts) {
      text += fmt::format("{} {} 8:{} {} {} rw - ext4 /dev/b rw\n", ++id, mount.parent,
                          mount.device, mount.root, mount.point);
    }
    folder.write("mounts", text);
  }

  void expect_refusal(const char* table, const std::string& path = "/back up/wam",
                      const std::string& point = "/back up") {
    EXPECT_THAT(
        [&] { return require_mounted(path, tables); },
        testing::ThrowsMessage<Error>(testing::AllOf(
            testing::HasSubstr("not mounted at " + point + ";"), testing::EndsWith(table))));
  }

  ScratchFolder folder;
  std::string here = canonical(folder.path());
  MountTables tables{folder.path() / "noted", folder.path() / "fstab", folder.path() / "mounts"};
};

TEST_F(Mounts, APlannedDiskMustBeMounted) {
  folder.write("fstab", "# disks\n/dev/a none swap sw\nfar:/wam /back\\040up/ nfs nofail 0 0\n");
  expect_refusal("fstab");
  EXPECT_EQ(require_mounted("/back upper/wam", tables), "/");
  set_mounts({{"/back\\040up"}});
  EXPECT_EQ(require_mounted("/back up/wam", tables), "/back up");
}

TEST_F(Mounts, OneThatWasMountedByHandIsMissedAtTheNextRun) {
  set_mounts({{"/back\\040up"}});
  note_mount(require_mounted("/back up/wam", tables), tables);
  set_mounts({});
  expect_refusal("noted");
}

TEST_F(Mounts, LinesThatNameNoMountPointAreSkipped) {
  folder.write("fstab", "\r\nstray\n/dev/b /backup ext4 defaults 0 2\r\n\r\n");
  EXPECT_EQ(require_mounted("/srv/wam", tables), "/");
  expect_refusal("fstab", "/backup/wam", "/backup");
}

TEST_F(Mounts, ALinkThatDanglesLeadsToTheMissingDisk) {
  std::filesystem::create_symlink("ssd/spool", here + "/spool");
  folder.write("fstab", fmt::format("/dev/b {}/ssd ext4 nofail 0 2\n", here));
  expect_refusal("fstab", here + "/spool/station-1", here + "/ssd");
  set_mounts({{here + "/ssd"}});
  EXPECT_EQ(require_mounted(here + "/spool/station-1", tables), here + "/ssd");
}

TEST_F(Mounts, FstabMayNameAMountPointThroughALink) {
  std::filesystem::create_directories(here + "/var/mnt/backup");
  std::filesystem::create_symlink("var/../var/mnt/", here + "/mnt");
  folder.write("fstab", fmt::format("/dev/b {}/mnt/backup ext4 nofail 0 2\n", here));
  expect_refusal("fstab", here + "/var/mnt/backup/wam", here + "/var/mnt/backup");
  set_mounts({{here + "/var/mnt/backup"}});
  EXPECT_EQ(require_mounted(here + "/mnt/backup/wam", tables), here + "/var/mnt/backup");
}

TEST_F(Mounts, TheDiskThatHoldsALinkIsMissedToo) {
  std::filesystem::create_directory(here + "/data");
  std::filesystem::create_symlink("/ssd/wam", here + "/data/wam");
  set_mounts({{"/ssd"}, {here + "/data", 3}});
  ASSERT_TRUE(note_mount(here + "/data/wam", tables));
  std::filesystem::remove(here + "/data/wam");
  set_mounts({{"/ssd"}});
  expect_refusal("noted", here + "/data/wam", here + "/data");
}

TEST_F(Mounts, AFolderThatASandboxBindsOntoItselfIsNoDisk) {
  for (const auto& [disk, inside] : {std::pair("/wam", "/spool"), std::pair("/wam/spool", "/")}) {
    remove(tables.noted);
    set_mounts({{disk}, {"/wam/spool", 2, inside, 2}});
    EXPECT_EQ(require_mounted("/wam/spool/station-1", tables), disk);
    ASSERT_TRUE(note_mount("/wam/spool/station-1", tables));
    set_mounts({{"/wam/spool", 1, "/wam/spool"}});
    expect_refusal("noted", "/wam/spool/station-1", disk);
  }
}

TEST_F(Mounts, SuchAFolderIsNotMissedIfFstabOrAReleasedAgentNamesIt) {
  folder.write("fstab", "/wam/spool /wam/spool none bind,noexec 0 0\n");
  folder.write("noted", "none /wam/spool none none 0 0\n");
  set_mounts({{"/wam/spool", 1, "/wam/spool"}});
  EXPECT_EQ(require_mounted("/wam/spool/station-1", tables), "/");
}

TEST_F(Mounts, FstabMayBindAFolderOntoItselfThroughALink) {
  std::filesystem::create_symlink("/wam", here + "/link");
  folder.write("fstab", fmt::format("{}/link /wam none bind 0 0\n", here));
  set_mounts({{"/wam", 1, "/wam"}});
  EXPECT_EQ(require_mounted("/wam/spool", tables), "/");
}

TEST_F(Mounts, ASubvolumeThatIsMountedWhereItLiesIsNotMissed) {
  folder.write("mounts",
               "1 0 0:30 /@ / rw - btrfs /dev/a rw,subvolid=256,subvol=/@\n"
               "2 1 0:30 /@/var /var rw - btrfs /dev/a rw,subvolid=257,subvol=/@/var\n");
  for (const char* option : {"subvol=@/var", "noatime,subvol=/@/var/", "subvolid=257"}) {
    folder.write("fstab", fmt::format("UUID=1 /var btrfs {} 0 0\n", option));
    EXPECT_EQ(require_mounted("/var/spool", tables), "/") << option;
  }
  for (const char* option : {"subvol=@var", "subvolid=258", "defaults"}) {
    folder.write("fstab", fmt::format("UUID=2 /var btrfs {} 0 0\n", option));
    expect_refusal("fstab", "/var/spool", "/var");
  }
  folder.write("fstab", "/dev/a /var btrfs defaults 0 0\n");
  EXPECT_EQ(require_mounted("/var/spool", tables), "/");
  folder.write("fstab", "/dev/b /var btrfs defaults 0 0\n");
  expect_refusal("fstab", "/var/spool", "/var");
}

TEST_F(Mounts, ADiskThatALaterMountCoversIsMissed) {
  folder.write("fstab", "/dev/b /srv/wam ext4 defaults 0 2\n");
  set_mounts({{"/srv/wam"}, {"/srv", 3}});
  expect_refusal("fstab", "/srv/wam/spool", "/srv/wam");
}

TEST_F(Mounts, TheKernelsOwnTableIsRead) {
  EXPECT_EQ(require_mounted("/proc/self/fd", {.planned = {}}), "/proc");
}

}  // namespace
}  // namespace wam::net
