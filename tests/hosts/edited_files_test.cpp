// A federate crashes, and so its node restarts, while the files are being edited for a change.

#include <boost/algorithm/string/replace.hpp>

#include "clients/fixture.hpp"

namespace tw::test {
namespace {

using testing::Not;

constexpr std::string_view federation = R"(
module = ["unruly.so", "LAMP"]
federate.first = { type = "Fuse", params.blown_by = "first" }
federate.second = { type = "Fuse", params.blown_by = "second" }
federate.pulse.type = "Pulse"
federate.lamp.type = "Lamp"
connect = [{ from = "pulse", to = "lamp" }]
)";

constexpr std::string_view python_lamp = R"(
from pathlib import Path
import tagwarden as tw

class Lamp(tw.Sink):
    given = tw.Input(tw.u64)

    @tw.on(given)
    def take(self, delivery):
        import words
        print(words.START + (Path(__file__).parent / "ending.txt").read_text())
)";

class EditedFiles : public BooksTest {
 protected:
  void begin(const std::string& lamp = "lamp.so") {
    fs::copy(UNRULY_MODULE, folder_ / "unruly.so");
    fs::copy(LAMP_MODULE, folder_ / "lamp.so");
    write_cluster(1);
    write("books.toml", (lamp.ends_with(".py") ? "files = ['words.py', 'ending.txt']" : "") +
                            boost::replace_all_copy(std::string{federation}, "LAMP", lamp));
    Program& init = command({"init", "books.toml", "--start-in=0s"});
    ASSERT_EQ(init.exit_code(), 0) << init.err();
    nodes_.resize(1);
    run_all();
    nodes_[0]->await_text("ready on");
  }

  void edit(const std::string& file, const std::string& before, const std::string& after) const {
    write(file, boost::replace_all_copy(read_text(folder_ / file), before, after));
  }

  static std::size_t count(const std::string& text, const std::string& part) {
    return (text.size() - boost::replace_all_copy(text, part, "").size()) / part.size();
  }

  void expect_to_outlive(const std::string& fuse) {
    const Program& node = *nodes_[0];
    const std::size_t starts = count(node.err(), "ready on");
    write(fuse, "");
    const auto refused = [&] { return count(node.err(), "\ntagwarden: ") > 0; };
    await("its next start", [&] { return count(node.err(), "ready on") > starts || refused(); });
    ASSERT_FALSE(refused());
    const std::size_t blinks = count(node.out(), "blink");
    await("the lamp", [&] { return count(node.out(), "blink") > blinks + 20; });
  }
};

TEST_F(EditedFiles, StopNoRestart) {
  begin();
  edit("books.toml", "federate.pulse.type", "federate.spare.type = 'Pulse'\nfederate.pulse.type");
  ASSERT_NO_FATAL_FAILURE(expect_to_outlive("first"));
  write("books.toml", "half a file");
  command({"restart", "--allow-outage", "--trial=200ms"});
  await("its third start", [&] { return count(nodes_[0]->err(), "ready on") == 3; });
  expect_to_outlive("second");
}

TEST_F(EditedFiles, ModulesThatAreGoneAreTakenFromTheFolderAgainAndAgain) {
  begin();
  write("unruly.so", "half a module");
  fs::remove(folder_ / "lamp.so");
  ASSERT_NO_FATAL_FAILURE(expect_to_outlive("first"));
  expect_to_outlive("second");
}

TEST_F(EditedFiles, AModuleThatWouldCrashAsItLoadsIsNotLoaded) {
  begin();
  fs::copy(UNLOADABLE_MODULE, folder_ / "lamp.so", fs::copy_options::overwrite_existing);
  ASSERT_NO_FATAL_FAILURE(expect_to_outlive("first"));
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("lamp.so differs from the code in force"));
  expect_to_outlive("second");
}

TEST_F(EditedFiles, AStandInThatExitsAsItLoadsFailsTheStart) {
  begin();
  kill_node(0);
  write("exits", "");
  Program& node =
      command({"node", "--module=" UNLOADABLE_MODULE, "--stand-in-for=0000000000000000", "--name=node0"});
  node.await_text("is refused: as it loaded, it called exit");
  EXPECT_EQ(node.exit_code(), 1);
}

TEST_F(EditedFiles, TheNodeKeepsItsClusterAndItsAddress) {
  begin();
  const std::string port = std::to_string(ports_[0].number());
  edit("cluster.toml", port, std::to_string(ports_.emplace_back(io_).number()));
  ASSERT_NO_FATAL_FAILURE(expect_to_outlive("first"));
  EXPECT_EQ(count(nodes_[0]->err(), "ready on 127.0.0.1:" + port), 2U);
  edit("cluster.toml", "[[node]]", "[[node]]\nthreads = 2");
  expect_to_outlive("second");
}

TEST_F(EditedFiles, APythonModuleKeepsItsImportsAndFindsItsData) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "Python is not built with sanitizers";
#endif
  write("lamp.py", python_lamp);
  write("words.py", "START = 'bl'");
  write("ending.txt", "ink");
  begin("lamp.py");
  edit("books.toml", "federate.pulse.type", "federate.spare.type = 'Pulse'\nfederate.pulse.type");
  ASSERT_NO_FATAL_FAILURE(expect_to_outlive("first"));
  write("words.py", "START = 'w'");
  expect_to_outlive("second");
  EXPECT_THAT(nodes_[0]->out(), Not(HasSubstr("wink")));
}

}  // namespace
}  // namespace tw::test
