// New code that would read the planned Params as something else.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

class SameParams : public BooksTest {
 protected:
  /// With version 1 of module/tariffs.cpp.
  void begin_with(std::string_view type) {
    module_ = "tariffs.so";
    put(1);
    launch(1,
           fmt::format(
               "ingress.gate = {{}}\nfederate.desk.type = '{}'\nconnect = [{{ from = 'gate', to = 'desk' }}]",
               type));
  }

  void put(int version) const {
    fs::copy_file(fmt::format(VERSIONS "/tariffs_{}.so", version), folder_ / module_,
                  fs::copy_options::overwrite_existing);
  }

  void stop() {
    EXPECT_EQ(command({"stop"}).exit_code(), 0);
    nodes_[0]->exit_code();
  }

  void expect_refusal(int version, const std::string& cause) {
    put(version);
    Program& apply = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_EQ(apply.exit_code(), 2);
    EXPECT_THAT(apply.out(), HasSubstr(cause));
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
  begin_with("Tariff");
  const std::string cause = "Params.free_stay unit was 3600/1 s, and is now 60/1 s";
  expect_refusal(2, cause);
  stop();
  Program& change = command({"change", "books.toml"});
  EXPECT_EQ(change.exit_code(), 0) << change.err();
  EXPECT_THAT(change.out(), HasSubstr(cause));
  run_all();
  EXPECT_EQ(fee_for(30), 50);
}

TEST_F(SameParams, OfASinkKeepTheirEnumerators) {
  begin_with("Sign");
  expect_refusal(3, "Params.rate name doubled was 1, and is now 0");
}

TEST_F(SameParams, MayGainAnEnumeratorAndLoseItAgain) {
  begin_with("Tariff");
  for (const int version : {4, 1}) {
    put(version);
    Program& apply = command({"apply", "books.toml", "--trial=0s"});
    EXPECT_EQ(apply.exit_code(), 0) << apply.out();
    EXPECT_EQ(fee_for(30), 0);
  }
}

}  // namespace
}  // namespace tw::test
