#include "process/harness.hpp"

namespace tw::test {
namespace {

using Help = ProcessTest;

TEST_F(Help, EachCommandHasAnExampleAndItsExitCodesAndRefusesAnUnknownOption) {
  for (const std::string name :
       {"check",   "plan",    "publish", "tail",   "mqtt",    "status",    "why",    "drain",
        "restart", "release", "stop",    "verify", "history", "incidents", "replay", "certify",
        "pack",    "init",    "node",    "sum-up", "merge",   "up"}) {
    Program& help = start({name, "--help"});
    EXPECT_EQ(help.exit_code(), 0);
    EXPECT_THAT(help.out(), testing::ContainsRegex("Example: [^\n]*tagwarden " + name));
    EXPECT_THAT(help.out(), testing::HasSubstr("Exit codes: 0"));
    EXPECT_EQ(start({name, "--no-such-option"}).exit_code(), 1) << name;
  }
}

}  // namespace
}  // namespace tw::test
