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

}  // namespace
}  // namespace tw::module
