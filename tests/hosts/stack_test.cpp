// A frame that is larger than its stack never writes to what lies beyond.

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

struct Place {
  std::string name;
  std::string federation;  // With a place for how it overflows.
  std::string verdict;
};

void PrintTo(const Place& place, std::ostream* out) {  // NOLINT(readability-identifier-naming)
  *out << place.name;
}

class Stack : public BooksTest, public testing::WithParamInterface<std::tuple<Place, std::string>> {};

TEST_P(Stack, TheCodeIsStoppedAndNamed) {
  const auto& [place, how] = GetParam();
#ifdef __SANITIZE_THREAD__
  if (how == "array") GTEST_SKIP() << "this sanitizer gives each thread its own guard";
#endif
  module_ = HOSTS_MODULE;
  create(1, fmt::format(fmt::runtime(place.federation), how));
  run_node(0);
  const Program& node = *nodes_[0];
  await("an outcome", [&] {
    return node.out().find("got away") != std::string::npos ||
           node.err().find("restarting") != std::string::npos;
  });
  ASSERT_THAT(node.out(), testing::Not(HasSubstr("got away")));
  // The node restarts at once, so the verdict may follow.
  node.await_text(place.verdict);
  EXPECT_THAT(node.out(), testing::Not(HasSubstr("got away")));
  EXPECT_THAT(node.err(), testing::ContainsRegex(place.verdict + "[^\n]*overflowed its stack"));
}

INSTANTIATE_TEST_SUITE_P(
    Overflow, Stack,
    testing::Combine(testing::Values(Place{"reaction",
                                           "federate.wave = {{ type = 'Wave', params.how = '{}' }}",
                                           "wave is quarantined"},
                                     Place{"sink", R"(
federate.wave.type = "Wave"
federate.plotter = {{ type = "Plotter", params.delivery.how = "{}" }}
connect = [{{ from = "wave", to = "plotter" }}])",
                                           "plotter is quarantined"},
                                     Place{"fail_safe", R"(
ingress.buoy = {{}}
federate.plotter = {{ type = "Plotter", params.lapse.how = "{}", pin = 0, deadline = "50ms", command_period = "10ms" }}
connect = [{{ from = "buoy", to = "plotter" }}])",
                                           "the fail-safe of plotter failed"},
                                     Place{"driver", R"(
ingress.buoy = {{ driver = "Buoy", params.how = "{}", pin = 0 }}
federate.plotter.type = "Plotter"
connect = [{{ from = "buoy", to = "plotter" }}])",
                                           "the driver of buoy"}),
                     testing::Values("array", "leap")),
    [](const auto& test) { return std::get<1>(test.param) + "_in_" + std::get<Place>(test.param).name; });

}  // namespace
}  // namespace tw::test
