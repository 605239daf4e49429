#include "audit/listing.hpp"

#include <gmock/gmock.h>

#include "audit/digest.hpp"
#include "audit/fixtures/example_history.hpp"
#include "base/error.hpp"

namespace tw::audit {
namespace {

using namespace example;
using testing::ElementsAre;

std::vector<std::string> list(const Listing::Filter& filter) {
  const Plan plan = example::plan();
  const Graph graph{plan};
  std::vector<std::string> lines;
  Listing listing{graph, plan.shards[1], filter,
                  [&](const Listing::Json& line) { lines.push_back(line.dump()); }};
  for (const storage::Entry& entry : honest_logs()[1].entries()) listing.feed(entry);
  return lines;
}

TEST(Listing, NamesATardyMessageWithBothTags) {
  EXPECT_THAT(list({{"tardy"}, {true, true, true}}),
              ElementsAre(R"({"kind":"tardy","federate":"fusion","input":"fusion.scan","sender":"sensor",)"
                          R"("intended":{"time_ns":10000000,"microstep":0},)"
                          R"("delivered":{"time_ns":10000000,"microstep":0},)"
                          R"("verdict":"late sender","passage":null,"offset_ns":null,"bound_ns":null,)"
                          R"("cluster_ns":26000000,"reference":null,"shift_ns":0,)"
                          R"("clock_ns":26000000,"shard":1,"entry":3})"));
}

TEST(Listing, KeepsToTheChosenFederatesAndDecodesValues) {
  std::vector<int> values;
  for (const std::string& line : list({{"message", "effect", "timeout"}, {false, false, true}}))
    values.push_back(nlohmann::json::parse(line).at("value"));
  EXPECT_THAT(values, ElementsAre(5, 6, 7, 8));
}

std::vector<OutputDigest> digests(const std::array<Log, 2>& logs, Time through) {
  const Plan plan = example::plan();
  Digester digester{plan, through};
  for (ShardId shard = 0; shard < logs.size(); ++shard) {
    for (const storage::Entry& entry : logs[shard].entries()) digester.feed(shard, entry);
  }
  return digester.outputs();
}

TEST(Digest, ChangesOnlyWithItsOwnOutputThroughTheGivenTime) {
  std::array<Log, 2> logs = honest_logs();
  const std::vector<OutputDigest> before = digests(logs, 20ms);
  EXPECT_EQ(before[1].name, "fusion.track");
  EXPECT_EQ(before[1].messages, 3U);
  logs[1].at<Emit>(3).payload = byte(9);
  EXPECT_EQ(combine(digests(logs, 20ms)).digest, combine(before).digest);
  logs[1].at<Emit>(0).payload = byte(9);
  EXPECT_EQ(digests(logs, 20ms)[0].digest, before[0].digest);
  EXPECT_NE(digests(logs, 20ms)[1].digest, before[1].digest);
}

TEST(Digest, RefusesATrimmedHistory) {
  const Plan plan = example::plan();
  EXPECT_THROW(Digester(plan, forever).feed(0, honest_logs()[0].entries()[1]), Error);
}

}  // namespace
}  // namespace tw::audit
