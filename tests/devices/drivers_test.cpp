#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using Drivers = BooksTest;

std::size_t count_of(const std::string& part, const std::string& text) {
  std::size_t count = 0;
  for (std::size_t at = text.find(part); at != std::string::npos; at = text.find(part, at + 1)) ++count;
  return count;
}

TEST_F(Drivers, OneThatIsMendedIsNotHeldBackAtTheNextRestart) {
  write("gauge.crashes", "");
  create(1, R"(
ingress.gauge = { driver = "Gauge", pin = 0 }
ingress.to_a = {}
federate.a = { type = "Pump", pin = 0 }
connect = [{ from = "to_a", to = "a" }])");
  run_node(0);
  const Program& node = *nodes_[0];
  node.await_text("has crashed 2 times");
  fs::remove(folder_ / "gauge.crashes");
  const auto runs = [&] { return count_of("gauge runs", node.out()); };
  await("a run that does not crash", [&] { return runs() > count_of("was stopped at", node.err()); });

  const std::size_t runs_before = runs();
  const std::size_t pauses = count_of("is next tried", node.err());
  write("a.delivery.crashes", "");
  const auto publisher = connect().publisher();
  publisher->publish(publisher->port<std::int64_t>("to_a"), 1);
  await("a run in the next process", [&] { return runs() > runs_before; });
  EXPECT_EQ(count_of("is next tried", node.err()), pauses);
}

}  // namespace
}  // namespace tw::test
