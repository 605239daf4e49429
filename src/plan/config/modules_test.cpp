#include <gmock/gmock.h>

#include <fstream>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"
#include "config/load.hpp"

namespace tw::config {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::ThrowsMessage;

class FilesKey : public ::testing::Test {
 protected:
  FilesKey() {
    for (const char* name :
         {"port.so", "ledger.py", "rates.py", "tariffs/2026.csv", "tariffs/old/[2025].csv",
          "tariffs/.2026.csv.swp", "tariffs/__pycache__/x.pyc", "yard/guard.py", "yard/map.json"})
      put(name, "");
  }

  void put(const std::string& name, std::string_view text) {
    std::filesystem::create_directories((folder_.path() / name).parent_path());
    std::ofstream{folder_.path() / name} << text;
  }

  std::vector<module::Declared> modules(const std::string& files) {
    put("f.toml", "module = ['port.so', 'ledger.py', 'yard/guard.py']\n" + files);
    return declared_modules(std::array{folder_.path() / "f.toml"});
  }

  ScratchDirectory folder_;
};

TEST_F(FilesKey, NothingIsIncludedByDefault) { EXPECT_THAT(modules("").at(1).files, IsEmpty()); }

TEST_F(FilesKey, AListCountsFromEachPythonModulesFolder) {
  const auto all = modules("files = ['./rates.py', 'tariffs/*.csv', '*.json']");
  EXPECT_THAT(all.at(0).files, IsEmpty());
  EXPECT_THAT(all.at(1).files, ElementsAre("rates.py", "tariffs/2026.csv"));
  EXPECT_THAT(all.at(2).files, ElementsAre("map.json"));
}

TEST_F(FilesKey, ATableGivesEachModuleItsOwn) {
  put("yard/rates.py", "");
  const auto all = modules("files.'yard/guard.py' = ['rates.py']");
  EXPECT_THAT(all.at(1).files, IsEmpty());
  EXPECT_THAT(all.at(2).files, ElementsAre("rates.py"));
}

TEST_F(FilesKey, AFolderIsAllThatIsInItButHiddenFilesAndCaches) {
  EXPECT_THAT(modules("files = 'tariffs/'").at(1).files,
              ElementsAre("tariffs/2026.csv", "tariffs/old/[2025].csv"));
  std::filesystem::create_directory_symlink("../tariffs/old", folder_.path() / "yard/shared");
  EXPECT_THAT(modules("files = 'shared'").at(2).files, ElementsAre("shared/[2025].csv"));
}

TEST_F(FilesKey, WhatCannotBeMeantIsRefusedWithItsLine) {
  std::filesystem::create_symlink("gone", folder_.path() / "yard/broken.csv");
  for (const auto& [files, cause] :
       std::map<std::string, std::string>{{"files = ['rate.py']", "there is no file \"rate.py\""},
                                          {"files = ['../rates.py']", "put a link to it there"},
                                          {"files = ['/etc/tariff']", "put a link to it there"},
                                          {"files = ['tariffs/**/*.csv']", "name a folder"},
                                          {"files = ['.']", "keys and saved data"},
                                          {"files = ['*.csv']", "broken.csv is not a plain file"},
                                          {"files.'port.so' = ['rates.py']", "only a Python module"},
                                          {"files.ledger.py = ['rates.py']", "in quotes"},
                                          {"files = 3", "text"}}) {
    const auto read = [&, line = files] { modules(line); };
    EXPECT_THAT(read, ThrowsMessage<Error>(AllOf(HasSubstr("f.toml:2: "), HasSubstr(cause)))) << files;
  }
}

}  // namespace
}  // namespace tw::config
