// New code that would read the planned Params as something else.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

class SameParams : public BooksTest {
 protected:
  /// With version 1 of module/tariffs.cpp. The federation is then stopped.
  void run_once(std::string_view type) {
    module_ = "tariffs.so";
    put(1);
    launch(1,
           fmt::format(
               "ingress.gate = {{}}\nfederate.desk.type = '{}'\nconnect = [{{ from = 'gate', to = 'desk' }}]",
               type));
    stop();
  }

  void put(int version) const {
    fs::copy_file(fmt::format(VERSIONS "/tariffs_{}.so", version), folder_ / module_,
                  fs::copy_options::overwrite_existing);
  }

  void stop() {
    EXPECT_EQ(command({"stop"}).exit_code(), 0);
    nodes_[0]->exit_code();
  }

  void expect_refusal(int version, const std::string& given, const std::string& cause) {
    put(version);
    Program& node = command({"node", given, "--name=node0", "--no-realtime"});
    await("a verdict", [&] {
      return node.err().find("ready on") != std::string::npos || node.err().find("Undo") != std::string::npos;
    });
    ASSERT_THAT(node.err(), HasSubstr(cause));
    EXPECT_EQ(node.exit_code(), 1);
  }

  std::int64_t fee_for(std::int64_t minutes) {
    Client client = connect();
    const auto fees = client.subscribe<std::int64_t>({.ports = {"desk.fee"}});
    const auto publisher = client.publisher();
    publisher->publish(publisher->port<std::int64_t>("gate"), minutes);
    publisher->flush();
    return fees->next(long_enough).value().as<std::int64_t>();
  }
};

TEST_F(SameParams, GetAnotherUnitOnlyByAChange) {
  run_once("Tariff");
  const std::string cause = "Params.free_stay unit was 3600/1 s, and is now 60/1 s";
  ASSERT_NO_FATAL_FAILURE(expect_refusal(2, "--module=./tariffs.so", cause));
  ASSERT_NO_FATAL_FAILURE(expect_refusal(2, "books.toml", cause));
  Program& change = command({"change", "books.toml"});
  EXPECT_EQ(change.exit_code(), 0) << change.err();
  EXPECT_THAT(change.out(), HasSubstr(cause));
  run_all();
  EXPECT_EQ(fee_for(30), 50);
}

TEST_F(SameParams, OfASinkKeepTheirEnumerators) {
  run_once("Sign");
  expect_refusal(3, "books.toml", "Params.rate name doubled was 1, and is now 0");
}

TEST_F(SameParams, MayGainAnEnumeratorAndLoseItAgain) {
  run_once("Tariff");
  run_all();
  for (const int version : {4, 1}) {
    put(version);
    Program& restart = command({"restart", "--trial=200ms", "--allow-outage"});
    EXPECT_EQ(restart.exit_code(), 0) << restart.out();
    EXPECT_EQ(fee_for(30), 0);
  }
}

}  // namespace
}  // namespace tw::test
