#include "folder/modules.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"

namespace tw::folder {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ModulesInFolder : public testing::Test {
 protected:
  [[nodiscard]] StoredModule module_of(const std::string& content) const {
    const std::filesystem::path file = scratch.path() / "built.so";
    std::ofstream{file} << content;
    const module::Source source{{{std::string{module::library_name}, file}}};
    return {source.id, files_of(source)};
  }

  ScratchDirectory scratch;
  std::filesystem::path folder = scratch.path() / "north";
};

TEST_F(ModulesInFolder, ComeBackWithTheirListAndDigests) {
  Modules modules;
  modules.add(module_of("five"));
  modules.add(module_of("seven"));
  modules.list.first = {{"Ledger", modules.code[0].id}};
  modules.list.devices = {{"Ledger", modules.code[1].id}};
  EXPECT_FALSE(load_module_list(scratch.path()));

  store_modules(folder, modules);
  EXPECT_EQ(load_module_list(folder), modules.list);
  for (const CodeDigest& listed : modules.list.digests)
    EXPECT_EQ(read_module(folder, listed.code).value().digest(), listed);
  EXPECT_NE(modules.list.digests[0].sha256, modules.list.digests[1].sha256);
}

TEST_F(ModulesInFolder, AreRefusedUnderAnotherName) {
  const StoredModule forged{module_of("five").id, module_of("seven").files};
  EXPECT_THAT([&] { store_module(folder, forged); }, ThrowsMessage<Error>(HasSubstr("are not the code")));
  EXPECT_FALSE(has_module(folder, forged.id));
}

TEST_F(ModulesInFolder, CountAsMissingOnceDamagedUntilTheyAreStoredAgain) {
  const StoredModule module = module_of("five");
  store_module(folder, module);
  std::ofstream{module_path(folder, module.id) / module::library_name} << "fife";
  EXPECT_FALSE(read_module(folder, module.id));
  store_module(folder, module);
  EXPECT_TRUE(has_module(folder, module.id));
}

}  // namespace
}  // namespace tw::folder
