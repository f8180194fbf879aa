#include "admin/member_advice.h"

#include <gmock/gmock.h>

namespace wam::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Each letter is a node's zone, and a dash is none.
std::vector<std::string> advice(std::string_view zones) {
  std::vector<recording::Member> members;
  for (const char zone : zones) {
    const auto id = static_cast<recording::NodeId>(members.size() + 1);
    members.push_back(
        {.id = id, .name = "n" + std::to_string(id), .zone = zone == '-' ? "" : std::string{zone}});
  }
  return advice_on_members(members);
}

TEST(MemberAdvice, NamesZonesWhoseNodesDoMoreThanTheirShare) {
  EXPECT_THAT(advice("abcab"), ElementsAre(HasSubstr("b has 2 and c has 1")));
  EXPECT_THAT(advice("aaaab"), ElementsAre(HasSubstr("a has 4 and b has 1")));
  EXPECT_THAT(advice("aaa--"), ElementsAre(HasSubstr("a has 3 and that of n4 has 1")));
  for (const char* even : {"abc", "abcabc", "aabbcd", "aaabb", "aaaaa", "-----"}) {
    EXPECT_THAT(advice(even), IsEmpty()) << even;
  }
}

TEST(MemberAdvice, TheFourthNodeEndsBackupsOfOneFolder) {
  EXPECT_THAT(advice("----"), ElementsAre(HasSubstr("`wam archive` --cluster")));
}

}  // namespace
}  // namespace wam::admin
