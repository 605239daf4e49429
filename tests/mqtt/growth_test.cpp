// A port's type gains a field while the bridge runs. The modules are versions of code/module/moves.cpp.

#include "mqtt/bridge_fixture.hpp"

namespace tw::test {
namespace {

struct WeighedMove {
  std::uint32_t container;
  std::optional<std::uint32_t> weight_kg;
};

class BridgeGrowth : public Bridge {
 protected:
  void put_clerk(int version) const {
    fs::copy_file(fmt::format(VERSIONS "/clerk_{}.so", version), folder_ / "clerk.so",
                  fs::copy_options::overwrite_existing);
  }
};

TEST_F(BridgeGrowth, AGainedFieldIsSavedThoughItFirstComesInAnOutage) {
  put_clerk(1);
  module_ = "clerk.so";
  launch(1,
         "ingress.moves = {}\nfederate.clerk.type = 'Clerk'\nconnect = [{ from = 'moves', to = 'clerk' }]\n"
         "subscriber.books.from = 'clerk.passed'\n");
  start_broker();
  Program& bridge = start_bridge("[[in]]\ntopic = 'moves'\nport = 'moves'\nid = 'container'\n");
  put_clerk(2);
  Program& applying = command({"apply", "books.toml", "--trial=0s", "--timeout=90s"});
  ASSERT_EQ(applying.exit_code(), 0) << applying.err();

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

}  // namespace
}  // namespace tw::test
