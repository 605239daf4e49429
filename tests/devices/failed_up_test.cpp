// `up` fails while its nodes run.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using FailedUp = BooksTest;

TEST_F(FailedUp, WaitsForItsNodesToStopTheirDevices) {
  create(1, R"(
ingress.to_a = {}
federate.a = { type = "Pump", pin = 0, command_period = "1h", deadline = "1h" }
connect = [{ from = "to_a", to = "a" }])");
  Arguments arguments{"up", "books.toml", "--nodes=3", "--data=local", "--no-realtime"};
  for (const int second : {3, 20, 60})
    arguments.push_back(fmt::format("--fault=at={}s,node=2,wipe=100ms", second));
  Program& up = start(arguments);
  up.await_text("ready after");
  const pid_t node = std::stoi(read_text(fmt::format("/proc/{0}/task/{0}/children", up.pid())));
  // The next wipe has nowhere to make its folder.
  fs::rename(folder_ / "local", folder_ / "moved");
  write("local", "");
  EXPECT_EQ(up.exit_code(), 1);
  EXPECT_FALSE(fs::exists(fmt::format("/proc/{}", node)));
  EXPECT_THAT(up.out(), HasSubstr("a stopped"));
}

}  // namespace
}  // namespace tw::test
