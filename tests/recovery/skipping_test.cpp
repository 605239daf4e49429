// Which timers leave out the ticks of an outage, if the file does not say.

#include "config/load.hpp"
#include "recovery/relay.hpp"

namespace tw::recovery {
namespace {

std::string sums_to(std::string_view recorder, std::string_view counter = "", std::string_view more = "") {
  return fmt::format(R"(federate.counter = {{ type = "Counter"{1} }}
                        federate.adder.type = "Adder"
                        federate.recorder = {{ type = "Recorder"{0} }}
                        connect = [{{ from = "counter.count", to = "adder" }}, {{ from = "adder", to = "recorder" }}]
                        {2})",
                     recorder, counter, more);
}

bool skips(const std::string& file, const Plan* stored = nullptr) {
  const config::LoadedFederation loaded = config::parse_federation(
      file, catalog_of<Counter, Adder, Recorder>(), config::local_cluster(3), "f.toml", stored);
  return loaded.federation.value().federates.at(0).timers.at(0).skips;
}

constexpr std::string_view with_deadline = ", deadline = '40ms'";

TEST(DefaultOfSkip, IsSetOnlyIfATimerFeedsDeadlinesAndNoRecord) {
  EXPECT_TRUE(skips(sums_to(with_deadline)));
  EXPECT_FALSE(skips(sums_to("")));
  EXPECT_FALSE(skips(sums_to(with_deadline, ", timers.tick.skip = false")));
  EXPECT_FALSE(skips(sums_to(with_deadline, ", timers.tick.period = '0s'")));
  EXPECT_FALSE(skips(sums_to(with_deadline, "", "federate.adder.complete = true")));
  EXPECT_FALSE(skips(sums_to(with_deadline, "", "subscriber.books.from = 'adder.sum'")));
  EXPECT_TRUE(
      skips(sums_to(with_deadline, "", "subscriber.books = { from = 'adder.sum', when_full = 'gap' }")));
}

TEST(DefaultOfSkip, LeavesATimerThatHasCaughtUpSoFar) {
  const Relay earlier{sums_to(with_deadline, ", timers.tick.skip = false"),
                      catalog_of<Counter, Adder, Recorder>(), 1};
  EXPECT_FALSE(skips(sums_to(with_deadline), &earlier.plan()));
  EXPECT_TRUE(skips(sums_to(with_deadline, ", timers.tick.skip = true"), &earlier.plan()));
}

TEST(DefaultOfSkip, GivesADeviceFreshCommandsAfterAnOutage) {
  Relay relay{sums_to(with_deadline), catalog_of<Counter, Adder, Recorder>(), 3};
  relay.run_until(1s);
  for (NodeId node = 0; node < 3; ++node) relay.kill(node);
  relay.run_until(61s);
  relay.start_all();
  relay.run_until(63s);
  EXPECT_GT(outside.sums.lower_bound({1100ms})->first.time, 60s);
  EXPECT_GT(outside.sums.rbegin()->first.time, 62900ms);
}

}  // namespace
}  // namespace tw::recovery
