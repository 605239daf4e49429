#include "module/source.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/scratch_directory.hpp"

namespace tw::module {
namespace {

TEST(KeptPython, FromBeforeAnUpgradeIsThePresentCodeOnlyWithTheDataThatItWasLent) {
  const ScratchDirectory folder;
  const auto put = [&](const std::string& name, std::string_view text) {
    std::filesystem::create_directories((folder.path() / name).parent_path());
    std::ofstream{folder.path() / name} << text;
  };
  const auto is_same = [&] {
    return has_same_files(read_kept(folder.path() / "earlier"), read_kept(folder.path() / "present"));
  };
  put("earlier/module.py", "pass");
  put("present/module.py", "pass");
  put("present/own-data.kept", "");
  put("present/own-data/rates/price", "5");
  EXPECT_TRUE(is_same());
  put("earlier/read/rates/price", "5");
  EXPECT_TRUE(is_same());
  put("present/own-data/rates/price", "7");
  EXPECT_FALSE(is_same());
  std::filesystem::remove(folder.path() / "present/own-data/rates/price");
  EXPECT_FALSE(is_same());
}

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
  EXPECT_TRUE(after.files.contains("given/price"));
  EXPECT_TRUE(files_to_give(after, today).empty());
}

}  // namespace
}  // namespace tw::module
