#include <gmock/gmock.h>

#include "base/error.hpp"
#include "config/load.hpp"
#include "tagwarden/codec.hpp"

namespace tw::config {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

TEST(ClusterFile, WhatIsWrittenReadsBack) {
  Cluster cluster = local_cluster(12);
  for (std::size_t i = 0; i < cluster.nodes.size(); ++i) cluster.nodes[i].port = 7'400 + i;
  cluster.nodes[3].host = "::1";
  cluster.nodes[3].threads = 4;
  cluster.copies = 2;
  cluster.hop = 1'250us;
  cluster.reserve = 0ms;
  cluster.max_skew = 1s;
  const LoadedCluster loaded = parse_cluster(cluster_file_text(cluster));
  ASSERT_EQ(describe(loaded.problems), "");
  EXPECT_EQ(to_bytes(*loaded.cluster), to_bytes(cluster));
}

TEST(ClusterFile, NamesThreeRacksOrNone) {
  Cluster cluster = local_cluster(4);
  for (std::size_t i = 0; i < cluster.nodes.size(); ++i) {
    cluster.nodes[i].port = 7'400 + i;
    cluster.nodes[i].rack = i % 2 == 0 ? "north" : "south";
  }
  EXPECT_THAT(describe(parse_cluster(cluster_file_text(cluster)).problems),
              HasSubstr("at least 3 or none, not 2"));
  cluster.nodes[3].rack = "west";
  EXPECT_EQ(to_bytes(parse_cluster(cluster_file_text(cluster)).cluster.value()), to_bytes(cluster));
}

TEST(ClusterFile, TwoRacksMustBeAbleToLead) {
  Cluster cluster = local_cluster(4);
  for (std::size_t i = 0; i < cluster.nodes.size(); ++i) cluster.nodes[i].port = 7'400 + i;
  cluster.nodes[0].rack = cluster.nodes[1].rack = "north";
  cluster.nodes[3].leads = false;
  EXPECT_EQ(to_bytes(parse_cluster(cluster_file_text(cluster)).cluster.value()), to_bytes(cluster));
  cluster.nodes[2].leads = false;
  EXPECT_THAT(describe(parse_cluster(cluster_file_text(cluster)).problems), HasSubstr("at least two nodes"));
}

TEST(ClusterFile, ListsEveryProblem) {
  const LoadedCluster loaded = parse_cluster(R"(copys = 3
    node = [{ name = "a", host = "h", port = 1 },
            { name = "a", host = "h", port = 1 },
            { name = "b", host = "h:1", port = 70000 },
            { name = "c", host = "h" }])");
  EXPECT_FALSE(loaded.cluster);
  EXPECT_EQ(describe(loaded.problems),
            R"(cluster.toml:1: error: there is no key "copys"; did you mean "copies"?
cluster.toml:3: error: node: the node at line 2 already has the name a
cluster.toml:3: error: node: the node at line 2 already has the address h:1
cluster.toml:4: error: node.host: expected a host name or an address, with no port, not "h:1"
cluster.toml:4: error: node.port: expected a whole number from 1 to 65535, not 70000
cluster.toml:5: error: node: the key "port" is missing
)");
}

TEST(ClusterFile, AnAddressMeansWhatItSeemsTo) {
  const auto problems = [](const char* host) {
    return describe(
        parse_cluster(fmt::format("node = [{{ name = 'a', host = '{}', port = 1 }}]", host)).problems);
  };
  EXPECT_THAT(problems("[::1]"), HasSubstr("without brackets"));
  for (const char* host : {"127.0.0.010", "127.1", "0x7f.0.0.1"})
    EXPECT_THAT(problems(host), HasSubstr("four decimal numbers"));
  for (const char* host : {"::1", "127.0.0.10", "010.example"}) EXPECT_EQ(problems(host), "");
}

TEST(ClusterFile, ANodesNameIsSafeAsAFolders) {
  EXPECT_THAT(describe(parse_cluster("node = [{ name = '../a', host = 'h', port = 1 }]").problems),
              HasSubstr("must start with a letter"));
}

TEST(ClusterFile, AClusterHasNodes) {
  EXPECT_THAT(describe(parse_cluster("").problems), HasSubstr("there are no nodes"));
  EXPECT_THROW(local_cluster(0), Error);
  EXPECT_THROW(local_cluster(10'001), Error);
}

}  // namespace
}  // namespace tw::config
