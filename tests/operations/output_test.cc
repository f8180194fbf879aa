// What commands print.
#include "workbench.h"

namespace wam::operations {
namespace {

class Output : public Workbench {};

TEST_F(Output, ThatCannotBeWrittenFailsTheCommand) {
  for (const std::string command :
       {"network numbers net", "console-login a --logins b", "--help"}) {
    EXPECT_EQ(wam(command).code, 0) << command;
    EXPECT_EQ(wam(command + " >/dev/full").code, 2) << command;
  }
}

}  // namespace
}  // namespace wam::operations
