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
    return module_of(folder::load_module_list(disk()).value().first, "Printer");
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

}  // namespace
}  // namespace tw::test
