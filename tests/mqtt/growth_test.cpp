// A port's type gains a field while the bridge runs. The modules are versions of code/module/moves.cpp.

#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

struct WeighedMove {
  std::uint32_t container;
  std::optional<std::uint32_t> weight_kg;
};

constexpr std::string_view clerk = R"(
[ingress.moves]
[federate.clerk]
type = "Clerk"
[subscriber.books]
from = "clerk.passed"
[[connect]]
from = "moves"
to = "clerk"
)";

class BridgeGrowth : public Bridge {
 protected:
  void put_clerk(int version) const {
    fs::copy_file(fmt::format(VERSIONS "/clerk_{}.so", version), folder_ / "clerk.so",
                  fs::copy_options::overwrite_existing);
  }

  void apply(Arguments more) {
    more.insert(more.begin(), {"apply", "books.toml", "--trial=0s", "--timeout=90s"});
    Program& applying = command(more);
    ASSERT_EQ(applying.exit_code(), 0) << applying.out() << applying.err();
  }
};

TEST_F(BridgeGrowth, AGainedFieldIsSavedThoughItFirstComesInAnOutage) {
  put_clerk(1);
  module_ = "clerk.so";
  launch(1, clerk);
  start_broker();
  Program& bridge = start_bridge("[[in]]\ntopic = 'moves'\nport = 'moves'\nid = 'container'\n");
  put_clerk(2);
  apply({});

  nodes_[0]->signal(SIGSTOP);
  Device device{port_, "none"};
  device.publish("moves", R"({"container": 1, "weight_kg": 900})");
  bridge.await_text("no answer");
  std::this_thread::sleep_for(std::chrono::seconds{3});  // Longer than a question waits for its answer.
  nodes_[0]->signal(SIGCONT);
  device.publish("moves", R"({"container": 2, "weight_kg": 800})");

  const auto books = connect().subscribe<WeighedMove>({.durable = "books"});
  for (const std::uint32_t weight : {900U, 800U})
    EXPECT_EQ(books->next(long_enough).value().as<WeighedMove>().weight_kg, weight);
}

TEST_F(BridgeGrowth, EventsKeepAFieldThatWasGainedBeforeAChange) {
  put_clerk(1);
  module_ = "clerk.so";
  launch(1, clerk);
  start_broker();
  Device books{port_, "events"};
  Program& bridge = start_bridge("[[out]]\ndurable = 'books'\ntopic = 'events'\n");
  bridge.signal(SIGSTOP);
  put_clerk(2);
  apply({});
  const auto passed = connect().subscribe<WeighedMove>({.ports = {"clerk.passed"}});
  const auto publisher = connect().publisher();
  publisher->publish(publisher->port<WeighedMove>("moves"), {1, 900});
  ASSERT_TRUE(passed->next(long_enough));
  write("books.toml", fmt::format("module = 'clerk.so'\n{}[ingress.more]\n[federate.second]\ntype = 'Clerk'\n"
                                  "[[connect]]\nfrom = 'more'\nto = 'second'\n",
                                  clerk));
  apply({"--stop"});
  bridge.signal(SIGCONT);
  EXPECT_EQ(json::parse(books.listen(1).front().payload).value("weight_kg", 0), 900);
}

}  // namespace
}  // namespace tw::test
