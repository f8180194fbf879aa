#include "console/logins.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>
#include <fstream>
#include <future>
#include <sstream>

#include "base/error.h"
#include "base/scratch_folder.h"

namespace wam::console {
namespace {

using enum Logins::Verdict;
using testing::HasSubstr;
using testing::Not;

constexpr const char* kRight = "Basic YTowMTIzNDU2Nzg5YWJjZGVm";  // a:0123456789abcdef
constexpr const char* kWrong = "Basic YTowMTIzNDU2Nzg5YWJjZGVn";
constexpr SteadyTime kStart{1'000'000'000'000};

class LoginFile : public testing::Test {
 protected:
  [[nodiscard]] std::string text() const {
    return (std::ostringstream() << std::ifstream(file).rdbuf()).str();
  }

  ScratchFolder folder;
  std::filesystem::path file = folder.write(
      "logins", "# Night shift\r\na:$5$pepper$IuM67d8S4tzilG24SG0Np5OEMXc5smbegY3./xHhqSB\r\n");
};

TEST_F(LoginFile, ANewUserLeavesTheOthersAndTheComments) {
  make_login(file, "b");
  EXPECT_THAT(text(), testing::StartsWith("# Night shift\na:$"));
  Logins logins(file);
  EXPECT_EQ(logins.check(kRight, "x", kStart), kAccepted);
  for (const char* header : {kWrong, "", "Basic", "Basic ====", "Basic YQ==", "Bearer YTo="}) {
    EXPECT_EQ(logins.check(header, header, kStart), kRefused) << header;
  }
}

TEST_F(LoginFile, SpacesAtTheEndsOfLinesChangeNothing) {
  std::string lines = text();
  lines.insert(lines.find_last_not_of('\n') + 1, " \t\r\n ");
  EXPECT_EQ(Logins(folder.write("logins", lines)).check(kRight, "x", kStart), kAccepted);
}

TEST_F(LoginFile, ANewPasswordReplacesTheUsersOldOneAndIsNotStored) {
  const std::string password = make_login(file, "a");
  EXPECT_EQ(password.size(), 32U);
  EXPECT_THAT(text(), Not(HasSubstr(password)));
  EXPECT_EQ(Logins(file).check(kRight, "x", kStart), kRefused);
  EXPECT_THROW(make_login(file, "a:b"), Error);
}

TEST_F(LoginFile, AChangeCountsWithinASecondAndADamagedFileLetsNobodyIn) {
  const std::string with_a = text();
  Logins logins(file);
  SteadyTime now = kStart;
  for (const std::string& without :
       {"b" + with_a.substr(with_a.find(':')), with_a + "c:plain\n", std::string()}) {
    ASSERT_EQ(logins.check(kRight, "x", now), kAccepted);
    folder.write("logins", without);
    EXPECT_EQ(logins.check(kRight, "x", now + 1s), kRefused) << without;
    folder.write("logins", with_a);
    now = now + 2s;
  }
}

TEST_F(LoginFile, RootLeavesTheFileToItsOwner) {
  constexpr uid_t kNodeUser = 12'345;
  if (::chown(file.c_str(), kNodeUser, kNodeUser) != 0) {
    GTEST_SKIP() << "needs root";
  }
  make_login(file, "b");
  struct stat after {};
  ASSERT_EQ(::stat(file.c_str(), &after), 0);
  EXPECT_EQ(after.st_uid, kNodeUser);
}

TEST_F(LoginFile, AGroupThatCouldReadTheFileStillCan) {
  using std::filesystem::perms;
  std::filesystem::permissions(file, perms{0644});
  make_login(file, "b");
  EXPECT_EQ(std::filesystem::status(file).permissions(), perms{0640});
}

TEST_F(LoginFile, APasswordChangedThroughALinkEndsTheOldOne) {
  const std::filesystem::path link = file.parent_path() / "link";
  std::filesystem::create_symlink(file, link);
  ASSERT_EQ(Logins(file).check(kRight, "x", kStart), kAccepted);
  make_login(link, "a");
  EXPECT_EQ(Logins(file).check(kRight, "x", kStart), kRefused);
}

TEST_F(LoginFile, PlainPasswordsAndHashesThatCannotBeTrustedAreRefused) {
  for (const std::string hash :
       {"0123456789abcdef", "$6$0123456789abcdef", "_J9..CCCCXBrJUJV154M", "",
        "$apr1$pepper12$0123456789abcdefghijkl",
        "{SHA}0123456789abcdefghijklmnopq=", "{SSHA}0123456789abcdefghijklmnopqrstuv",
        "!$5$pepper$IuM67d8S4tzilG24SG0Np5OEMXc5smbegY3./xHhqSB",
        "$5$pepper$IuM67d8S4tzilG24SG0Np5OEMXc5smbegY3./xHhqS"}) {
    EXPECT_THROW(Logins(folder.write("logins", "a:" + hash)), Error) << hash;
  }
}

TEST_F(LoginFile, RunsAtOnceEachKeepTheirUser) {
  std::vector<std::future<std::string>> runs(8);
  for (std::size_t user = 0; user < runs.size(); ++user) {
    runs[user] = std::async(std::launch::async, make_login, file, fmt::format("user{}", user));
  }
  for (auto& run : runs) {
    EXPECT_NO_THROW(run.get());
  }
  for (std::size_t user = 0; user < runs.size(); ++user) {
    EXPECT_THAT(text(), HasSubstr(fmt::format("user{}:", user)));
  }
}

TEST_F(LoginFile, AnAddressThatGuessesMustWaitAndOthersNeedNot) {
  Logins logins(file);
  for (int guess = 0; guess < 5; ++guess) {
    EXPECT_EQ(logins.check(fmt::format("Basic {}", guess), "x", kStart), kRefused);
  }
  EXPECT_EQ(logins.check(kRight, "y", kStart), kAccepted);
  EXPECT_EQ(logins.check(kRight, "x", kStart + 4s), kTooManyGuesses);
  EXPECT_EQ(logins.check(kRight, "x", kStart + 5s), kAccepted);
}

TEST_F(LoginFile, RepeatingOneWrongPasswordLocksNobodyOut) {
  Logins logins(file);
  for (int poll = 0; poll < 100; ++poll) {
    EXPECT_EQ(logins.check(kWrong, "x", kStart), kRefused);
  }
  EXPECT_EQ(logins.check(kRight, "x", kStart), kAccepted);
}

TEST_F(LoginFile, RepeatingTwoWrongPasswordsLocksNobodyOut) {
  Logins logins(file);
  for (int poll = 0; poll < 10; ++poll) {
    EXPECT_EQ(logins.check(fmt::format("Basic {}", poll % 2), "x", kStart), kRefused);
  }
  EXPECT_EQ(logins.check(kRight, "x", kStart), kAccepted);
}

TEST_F(LoginFile, ManyAddressesShareOneBudgetAndThoseLoggedInStay) {
  Logins logins(file);
  EXPECT_EQ(logins.check(kRight, "x", kStart), kAccepted);
  int tried = 0;
  for (int address = 0; address < 4200; ++address) {
    tried += logins.check("Basic", std::to_string(address), kStart) == kRefused ? 1 : 0;
  }
  EXPECT_EQ(tried, 24);
  EXPECT_EQ(logins.check(kRight, "new", kStart), kTooManyGuesses);
  EXPECT_EQ(logins.check(kRight, "x", kStart), kAccepted);
}

}  // namespace
}  // namespace wam::console
