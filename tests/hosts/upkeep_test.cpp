// What a node meets on a real host: fresh mounts, files that were copied in part, and a journal that has
// stopped reading.

#include <fcntl.h>
#include <sys/stat.h>

#include "clients/fixture.hpp"
#include "storage/descriptor.hpp"

namespace tw::test {
namespace {

using FreshMount = BooksTest;

TEST_F(FreshMount, IsAsGoodAsAnEmptyFolder) {
  for (const char* mount : {"tagwarden-data", "tagwarden-data/node0", "project"})
    fs::create_directories(folder_ / mount / "lost+found");
  launch(1);
  EXPECT_EQ(start({"new", "project"}).exit_code(), 0);
  expect_refusal({"new", "project"}, "not an empty folder");
}

using CutShort = BooksTest;

TEST_F(CutShort, ALibraryThatTheModuleLinksIsNamed) {
  fs::copy_file(LINKED_LIBRARY, folder_ / "libtariffs.so");
  fs::resize_file(folder_ / "libtariffs.so", 8192);
  write("waves.toml", "module = '" HOSTS_MODULE "'\nfederate.wave.type = 'Wave'\n");
  next_wrapper_ = {"LD_LIBRARY_PATH=" + folder_.string()};
  expect_refusal({"check", "waves.toml"}, "libtariffs.so is cut short");
}

class BlockedLog : public BooksTest {
 protected:
  BlockedLog() {
    ::mkfifo((folder_ / "journal").c_str(), S_IRUSR | S_IWUSR);
    journal_ = storage::Descriptor{::open((folder_ / "journal").c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC)};
    while (::write(journal_.get(), "\n", 1) == 1) continue;
    create(3);
    next_wrapper_ = {"sh", "-c", "exec $0 $@ 2>journal"};
    run_all();
  }

  storage::Descriptor journal_{-1};
};

TEST_F(BlockedLog, HoldsUpNeitherTheWorkNorAnExit) {
  charge(*connect().publisher(), 1, 3);
  expect_balances(*connect().subscribe<Balance>({.durable = "books"}), 1, 3);
  nodes_[0]->signal(SIGTERM);
  EXPECT_EQ(nodes_[0]->exit_code(), 0);
}

TEST_F(BlockedLog, HoldsUpNoRestart) {
  Program& restart = command({"restart"});
  EXPECT_EQ(restart.exit_code(), 0) << restart.out();
  await_health();
}

}  // namespace
}  // namespace tw::test
