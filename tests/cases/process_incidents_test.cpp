#include <fstream>

#include "cases/processes.hpp"

namespace tw::cases {
namespace {

using testing::HasSubstr;

class ProcessIncidents : public Processes {
 protected:
  test::Program& incidents(test::Arguments more) {
    more.insert(more.begin(), {"incidents", "tagwarden-data"});
    test::Program& program = start(more);
    EXPECT_EQ(program.exit_code(), 0) << program.err();
    return program;
  }

  std::vector<std::filesystem::path> paths_ending(std::string_view end) {
    std::vector<std::filesystem::path> found;
    for (const auto& entry : std::filesystem::recursive_directory_iterator{folder_ / "tagwarden-data"}) {
      if (entry.path().string().ends_with(end)) found.push_back(entry.path());
    }
    return found;
  }
};

TEST_F(ProcessIncidents, TheyAreListedWithoutTheLogsAndDamageIsNamed) {
  prepare(one_link("params.unit = 1", R"(type = "Monitor", maxwait = "20ms")"), 2);
  run_node(0);
  nodes_[1] = &start({"node", "books.toml", "--cluster=cluster.toml", "--name=node1", "--no-realtime",
                      "--fault=at=0s,node=1,skew=-2s"});
  first(30);
  finish();
  const std::vector<json> before = test::json_lines(incidents({"--json", "--list=1"}).out());
  ASSERT_FALSE(before.empty());

  for (const std::filesystem::path& kept : paths_ending(".incidents"))
    std::filesystem::remove_all(std::filesystem::path{kept}.replace_extension());
  EXPECT_THAT(incidents({}).out(), HasSubstr("Z; "));
  EXPECT_THAT(test::json_lines(incidents({"--json", "--list=1"}).out()), testing::Contains(before.front()));

  for (const std::filesystem::path& state : paths_ending(".incidents/state"))
    std::ofstream{state} << "rubbish";
  EXPECT_THAT(incidents({}).err(), HasSubstr(".incidents/state"));
}

}  // namespace
}  // namespace tw::cases
