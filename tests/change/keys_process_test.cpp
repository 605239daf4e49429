// Members' keys in the commands, on real folders and processes.

#include "process/harness.hpp"

namespace tw::test {
namespace {

using testing::HasSubstr;

class KeyedFleet : public ProcessTest {
 protected:
  void write_fleet(const std::string& rows, const std::string& key = "key = 'name'") const {
    std::ofstream{folder_ / "fleet.csv"} << "name\n" << rows;
    std::ofstream{folder_ / "fleet.toml"} << fmt::format(R"(module = "{0}"
      connect = [{{ from = "gate", to = "adder" }}]
      [ingress.gate]
      rows = "fleet.csv"
      {1}
      [federate.adder]
      type = "Adder"
      rows = "fleet.csv"
      {1})",
                                                         COUNTING_MODULE, key);
  }

  std::string run(const Arguments& arguments, int code = 0) {
    Program& program = start(arguments);
    EXPECT_EQ(program.exit_code(), code) << program.out();
    return program.out() + program.err();
  }

  void while_up(const std::function<void()>& work, Arguments options = {}) {
    options.insert(options.begin(), {"up", "fleet.toml", "--data=data", "--verify", "--no-realtime"});
    Program& up = start(options);
    up.await_text("ready");
    work();
    up.signal(SIGINT);
    EXPECT_EQ(up.exit_code(), 0);
  }

  std::string publish(const std::string& port, int value, const std::string& holder = "operator-admin",
                      int code = 0) {
    std::ofstream{folder_ / "value"} << value << '\n';
    return run({"publish", port, "--input=value", "--cluster=data/cluster.toml",
                "--identity=data/keys/" + holder + ".pem"},
               code);
  }
};

TEST_F(KeyedFleet, AStateAndACertificateStayWithTheirMember) {
  write_fleet("AGV-1\nAGV-2\nKran Süd\n", "");
  while_up([&] {
    publish("gate[0]", 1);
    publish("gate[2]", 100);
  });
  write_fleet("Kran Süd\nAGV-2\nAGV-1\n", "");
  expect_refusal({"up", "fleet.toml", "--data=data"}, "the table of adder was edited before it had a key");
  EXPECT_THAT(run({"change", "fleet.toml", "--data=data"}, 2), HasSubstr("was edited before it had a key"));

  write_fleet("AGV-1\nAGV-2\nKran Süd\n");
  EXPECT_THAT(run({"change", "fleet.toml", "--data=data"}), HasSubstr("adder[Kran Süd]: from adder[2]"));
  run({"certify", "--cluster=data/cluster.toml", "--client=crew", "--publish=gate[AGV-2, Kran Süd]"});
  while_up([] {}, {"--fault=at=0ms,federates=adder[AGV-1, Kran Süd],delay=1ms,for=10ms"});

  write_fleet("Kran Süd\nAGV-3\nAGV-1\n");
  EXPECT_THAT(run({"change", "fleet.toml", "--data=data"}, 2), HasSubstr("--drop-state 'adder[AGV-2]'"));
  run({"change", "fleet.toml", "--data=data", "--drop-state=adder[AGV-2]"});
  while_up([&] {
    EXPECT_THAT(publish("gate[AGV-3]", 5, "client-crew", 1), HasSubstr("may not publish to gate[AGV-3]"));
    EXPECT_THAT(publish("gate[0]", 5, "operator-admin", 1), HasSubstr("there is no gate[0]"));
    publish("gate[Kran Süd]", 20, "client-crew");
    EXPECT_THAT(
        run({"tail", "adder[Kran Süd].sum", "--from-start", "--count=1", "--cluster=data/cluster.toml"}),
        testing::AllOf(HasSubstr(R"("port":"adder[Kran Süd].sum")"), HasSubstr(R"("value":120)")));
    run({"why", "adder[Kran Süd]", "--cluster=data/cluster.toml"});
  });
  EXPECT_THAT(run({"history", "data", "--federate=adder[Kran Süd]", "--kind=step"}),
              HasSubstr("adder[Kran Süd]"));
}

}  // namespace
}  // namespace tw::test
