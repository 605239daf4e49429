#include "module/source.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/scratch_directory.hpp"

namespace tw::module {
namespace {

TEST(KeptPython, IsGivenTheDeclaredFilesThatItLacksAndKeepsItsName) {
  const ScratchDirectory folder;
  const auto put = [&](const std::string& name) {
    std::filesystem::create_directories((folder.path() / name).parent_path());
    std::ofstream{folder.path() / name} << name;
  };
  for (const char* name : {"module.py", "with/rates.py", "own-data/tax", "read/price"}) put(name);
  const Declared today{"/host/ledger.py", {"rates.py", "tax", "price", "discount"}};
  const Source before = read_kept(folder.path());
  EXPECT_EQ(files_to_give(before, today),
            (Files{{"given/discount", "/host/discount"}, {"given/price", folder.path() / "read/price"}}));
  put("given/discount");
  put("given/price");
  const Source after = read_kept(folder.path());
  EXPECT_EQ(after.id, before.id);
  EXPECT_EQ(after.main(), before.main());
  EXPECT_TRUE(after.files.contains("given/price"));
  EXPECT_TRUE(files_to_give(after, today).empty());
}

}  // namespace
}  // namespace tw::module
