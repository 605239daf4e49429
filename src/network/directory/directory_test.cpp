#include "directory/directory.hpp"

#include <gmock/gmock.h>

#include <ctime>

#include "config/load.hpp"
#include "config/suggest.hpp"
#include "tagwarden/module.hpp"

namespace tw::directory {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

struct Splitter : Federate {
  struct State {
    int unused = 0;
  };
  Input<int> in{this, "in"};
  Output<double> whole{this, "whole"};
  WideOutput<int> parts{this, "parts"};

  void declare(Reactions<State>& react) const {
    react.on(in).writes(whole, parts).run([](State&, Writer<double>, WideWriter<int>) {});
  }
};

constexpr std::string_view federation = R"(
[ingress.meter]
count = 4
tags = "client"
[federate.splitter]
type = "Splitter"
count = 4
widths.parts = 3
pin = { step = 1 }
[[connect]]
from = "meter"
to = "splitter.in"
[subscriber.books]
from = "splitter[2].whole"
)";

class DirectoryTest : public testing::Test {
 protected:
  protocol::Ports find(std::vector<std::string> patterns) {
    return std::get<protocol::Ports>(directory.answer(protocol::FindPorts{std::move(patterns)}));
  }

  std::string refusal(const protocol::Question& question) {
    return std::get<protocol::Unknown>(directory.answer(question)).reason;
  }

  Plan plan = config::prepare_text(federation, catalog_of<Splitter>(), config::local_cluster(3)).plan;
  Directory directory{plan};
};

TEST_F(DirectoryTest, ABanksTypeCanBeLearntFromItsFirstMemberAlone) {
  const auto found = std::get<protocol::Ports>(directory.answer(protocol::FindPorts{{"meter"}, true}));
  EXPECT_THAT(found.ports, ElementsAre(testing::Field(&protocol::PortEntry::name, "meter[0]")));
  EXPECT_EQ(found.schemas, find({"meter"}).schemas);
}

TEST(Directory, AnIngressPortNamesACompleteFederateThatItFeedsThroughOthers) {
  constexpr std::string_view chain = R"(
    ingress = { far = {}, apart = {} }
    federate.middle = { type = "Splitter", widths.parts = 1, pin = 0 }
    federate.billing = { type = "Splitter", widths.parts = 1, pin = 1, complete = true }
    federate.other = { type = "Splitter", widths.parts = 1 }
    connect = [{ from = "far", to = "middle.in" }, { from = "middle.parts", to = "billing.in" },
               { from = "apart", to = "other.in" }])";
  const Plan plan = config::prepare_text(chain, catalog_of<Splitter>(), config::local_cluster(3)).plan;
  const auto found = std::get<protocol::Ports>(Directory{plan}.answer(protocol::FindPorts{{"far", "apart"}}));
  EXPECT_EQ(found.ports.at(0).complete_reader, "billing");
  EXPECT_EQ(found.ports.at(1).complete_reader, "");
}

// Processor time, against that of the plainest spelling: a pass over the bank for each pattern is many
// times as much.
TEST(DirectoryWork, ANameCostsNoPassOverItsBankHoweverItIsSpelt) {
  std::string rows;
  for (int row = 1; row <= 10'000; ++row) rows += fmt::format("{{ id = 'M{}' }},", row);
  const std::string file = fmt::format(R"(ingress.meter = {{ rows = [{}], key = "id" }}
    federate.splitter = {{ type = "Splitter", widths.parts = 100000 }}
    federate.reader = {{ type = "Splitter", count = 10000 }}
    connect = [{{ from = "meter[M1..]", to = "reader.in" }}, {{ from = "meter[M1]", to = "splitter.in" }}])",
                                       rows);
  const Plan plan = config::prepare_text(file, catalog_of<Splitter>(), config::local_cluster(1)).plan;
  Directory directory{plan};
  const auto cost_of = [&](const std::string& pattern) {
    // A busy host only ever adds to a cost.
    std::clock_t least = std::numeric_limits<std::clock_t>::max();
    for (int attempt = 0; attempt < 5; ++attempt) {
      const std::clock_t start = std::clock();
      const auto found = std::get<protocol::Ports>(directory.answer(protocol::FindPorts{{5000, pattern}}));
      least = std::min(least, std::clock() - start);
      EXPECT_EQ(found.ports.size(), 5000) << pattern;
    }
    return least;
  };
  const std::clock_t plain = cost_of("meter[M7..M7]");
  for (const char* pattern : {"meter [M7]", "splitter.parts[7]"})
    EXPECT_LT(cost_of(pattern), 8 * plain) << pattern;

  const auto stepped = [&](std::size_t times) {
    return directory.answer(protocol::FindPorts{{times, "meter[M7.. by 20000]"}});
  };
  EXPECT_TRUE(std::holds_alternative<protocol::Ports>(stepped(500)));
  EXPECT_THAT(std::get<protocol::Unknown>(stepped(5000)).reason, HasSubstr("step over too many keys"));
}

TEST_F(DirectoryTest, FindsOutputsAndSlotsInTheOrderAsked) {
  const protocol::Ports found = find({"splitter[2..3].whole", "splitter[0].parts[1..]", "splitter[1]"});
  EXPECT_THAT(config::names_of(found.ports),
              ElementsAre("splitter[2].whole", "splitter[3].whole", "splitter[0].parts[1]",
                          "splitter[0].parts[2]", "splitter[1].whole", "splitter[1].parts[0]",
                          "splitter[1].parts[1]", "splitter[1].parts[2]"));
  EXPECT_EQ(found.schemas.size(), 2);
  for (const protocol::PortEntry& port : found.ports) {
    EXPECT_EQ(plan.shards[port.shard].channel_name(port.channel), port.name);
    EXPECT_EQ(found.schemas[port.schema],
              port.name.ends_with("whole") ? schema_of<double>() : schema_of<int>());
    EXPECT_EQ(port.ingress, protocol::Ingress::no);
  }
}

TEST_F(DirectoryTest, GivesAnIngressPortItsModeAndNumber) {
  const protocol::PortEntry port = find({"meter[3]"}).ports.at(0);
  EXPECT_EQ(port.ingress, protocol::Ingress::client_tags);
  EXPECT_EQ(plan.shards[port.shard].federates[port.federate].name, "meter[3]");
}

TEST_F(DirectoryTest, FindsADurableSubscribersOutput) {
  const auto found = std::get<protocol::Ports>(directory.answer(protocol::FindSubscriber{"books"}));
  EXPECT_THAT(config::names_of(found.ports), ElementsAre("splitter[2].whole"));
}

TEST_F(DirectoryTest, SuggestsWhatWasMeant) {
  EXPECT_THAT(refusal(protocol::FindPorts{{"spliter[1].whole"}}), HasSubstr("did you mean \"splitter\""));
  EXPECT_THAT(refusal(protocol::FindPorts{{"splitter[1].whol"}}), HasSubstr("did you mean \"whole\""));
  EXPECT_THAT(refusal(protocol::FindSubscriber{"boks"}), HasSubstr("did you mean \"books\""));
}

TEST_F(DirectoryTest, RefusesMalformedPatterns) {
  for (const std::string pattern :
       {"", ".", "[", "]", "meter[", "meter[4]", "meter[]", "meter.", "meter[0]..", "splitter[0].parts[3]",
        "splitter[0].parts[", "meter[-1]"}) {
    EXPECT_NE(refusal(protocol::FindPorts{{pattern}}), "") << pattern;
  }
  EXPECT_THAT(refusal(protocol::FindFederates{std::string(5000, 'a')}), HasSubstr("at most"));
}

}  // namespace
}  // namespace tw::directory
