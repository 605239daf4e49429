#include "clients/fixture.hpp"

namespace tw::test {
namespace {

constexpr std::string_view bank = R"(
[ingress.gate]
[federate.ledger]
type = "Ledger"
count = 10
[[connect]]
from = "gate"
to = "ledger"
[[together]]
federates = ["gate", "ledger"]
)";

class Release : public BooksTest {
 protected:
  Release() {
    write("bug", "");
    launch(3, bank);
    write("poison.jsonl", R"({"amount": 1, "note": "poison"})");
    EXPECT_EQ(command({"publish", "gate", "--input=poison.jsonl"}).exit_code(), 0);
    await("the quarantines", [&] {
      Program& history = start({"history", "tagwarden-data", "--kind=quarantine"});
      return history.exit_code() == 0 && json_lines(history.out()).size() >= 10;
    });
  }

  json release(const std::string& pattern, int exit_code) {
    return output_of({"release", pattern, "--json", "--timeout=90s"}, exit_code).at(0);
  }
};

TEST_F(Release, SaysThatAFederateFailsAgain) {
  const json result = release("ledger[3]", 1);
  EXPECT_TRUE(result["released"].empty());
  EXPECT_EQ(result["quarantined"].at(0)["federate"], "ledger[3]");
}

TEST_F(Release, FreesAllThatAPatternNames) {
  fs::remove(folder_ / "bug");
  EXPECT_EQ(release("ledger[0..9]", 0)["released"].size(), 10);
  await_health();
}

}  // namespace
}  // namespace tw::test
