// A folder with no list of modules, whose host has been given the next release. tests/stored_format has real
// ones.

#include "clients/fixture.hpp"
#include "folder/modules.hpp"

namespace tw::test {
namespace {

class Migration : public BooksTest {
 protected:
  Migration() {
    module_ = "chain.so";
    put(1);
    create(1, R"(
federate.counter.type = "Counter"
federate.printer.type = "Printer"
connect = [{ from = "counter", to = "printer" }]
)");
  }

  void put(int version) const {
    fs::copy_file(fmt::format(VERSIONS "/versions_{}.so", version), folder_ / module_,
                  fs::copy_options::overwrite_existing);
  }

  [[nodiscard]] fs::path disk() const { return folder_ / "tagwarden-data/node0"; }

  /// Returns the sink's first module.
  CodeId migrate_with(int version) {
    fs::remove(disk() / "modules");
    put(version);
    run_all();
    const folder::ModuleList list = folder::load_module_list(disk()).value();
    EXPECT_EQ(list.devices, list.first);
    return module_of(list.first, "Printer");
  }
};

TEST_F(Migration, GivesASinkTheModuleThatIsLoggedForTheFederateBeforeIt) {
  const CodeId logged = folder::stored_codes(disk()).at(0);
  run_all();
  nodes_[0]->await_text("sum ");
  kill_node(0);
  EXPECT_EQ(migrate_with(2), logged);
}

TEST_F(Migration, GivesASinkTheModuleOfItsLastStartIfNoLogTells) {
  const CodeId started_with = folder::stored_codes(disk()).at(0);
  fs::last_write_time(folder::module_path(disk(), started_with), fs::file_time_type::clock::now() + 1s);
  EXPECT_EQ(migrate_with(2), started_with);
}

TEST_F(Migration, GivesASinkTheHostsModuleIfNoneHasRunInThisGeneration) {
  const CodeId earlier = folder::stored_codes(disk()).at(0);
  fs::last_write_time(folder::module_path(disk(), earlier), fs::file_time_type::clock::now() - 1h);
  EXPECT_NE(migrate_with(2), earlier);
}

using PythonMigration = BooksTest;

TEST_F(PythonMigration, WaitsUntilAFileThatAFederateNamesIsDeclared) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "Python is not built with sanitizers";
#endif
  module_ = "meter.py";
  write(module_, R"(
import os
import tagwarden as tw

class Meter(tw.Federate):
    tick = tw.Timer(period=10 * tw.ms)
    price = tw.Output(int)

    @tw.on(tick, writes=[price])
    def charge(self):
        self.price.set(5 if os.path.exists("tariff.txt") else 1)

class Book(tw.Sink):
    price = tw.Input(int)

    @tw.on(price)
    def note(self, price):
        print("book.txt", price.value, flush=True)
)");
  create(1, R"(
federate.meter.type = "Meter"
federate.book.type = "Book"
connect = [{ from = "meter", to = "book" }]
)");
  const fs::path disk = folder_ / "tagwarden-data/node0";
  fs::remove(disk / "modules");
  for (const char* file : {"tariff.txt", "book.txt"}) write(file, "");
  run_node(0);
  EXPECT_EQ(nodes_[0]->exit_code(), 1);
  EXPECT_THAT(nodes_[0]->err(), HasSubstr("tariff.txt, and would no longer find it"));

  write("books.toml", "files = ['tariff.txt']\n" + read_text(folder_ / "books.toml"));
  run_node(0);
  nodes_[0]->await_text("book.txt 5");
  EXPECT_THAT(nodes_[0]->out(), testing::Not(HasSubstr("book.txt 1")));
}

}  // namespace
}  // namespace tw::test
