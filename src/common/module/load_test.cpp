#include "module/load.hpp"

#include <dlfcn.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/error.hpp"
#include "base/scratch_directory.hpp"
#include "tagwarden/codec.hpp"

namespace tw::module {
namespace {

std::filesystem::path fixture(const char* name) { return std::filesystem::path{FIXTURES} / name; }

int answer(abi::Instance& echo, int question) {
  const Bytes payload = to_bytes(question);
  const abi::InputEvent input{.payload = payload};
  abi::Effects effects;
  echo.react({.fired = {.inputs = 1}, .inputs = {&input, 1}}, effects);
  EXPECT_EQ(effects.writes.size(), 1);
  return from_bytes<int>(effects.payload(effects.writes.at(0)));
}

TEST(Load, InstancesRunAfterTheCatalogIsGone) {
  const auto echo = load(fixture("good_module.so")).find("Echo")->create({});
  EXPECT_EQ(answer(*echo, 41), 42);
}

TEST(Load, WritingOverTheFileDoesNotChangeTheLoadedCode) {
  const ScratchDirectory folder;
  const std::filesystem::path file = folder.path() / "echo.so";
  std::filesystem::copy_file(fixture("good_module.so"), file);
  const abi::Catalog catalog = load(file);
  const auto echo = catalog.find("Echo")->create({});

  std::filesystem::copy_file(fixture("other_module.so"), file,
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(answer(*echo, 41), 42);
  std::filesystem::resize_file(file, 0);
  EXPECT_EQ(answer(*catalog.find("Echo")->create({}), 41), 42);

  // Stack traces and debuggers go by this name.
  const abi::Instance& instance = *echo;
  Dl_info object{};
  ASSERT_NE(::dladdr(&typeid(instance), &object), 0);
  EXPECT_EQ(object.dli_fname, file);
}

TEST(Load, NorDoesWritingOverALibraryThatItLinks) {
  const ScratchDirectory folder;
  for (const char* name : {"toll.so", "libtoll_rates.so"})
    std::filesystem::copy(fixture(name), folder.path());
  const auto echo = load(folder.path() / "toll.so").find("Echo")->create({});
  ASSERT_EQ(answer(*echo, 1), 331);
  std::filesystem::resize_file(folder.path() / "libtoll_rates.so", 0);
  EXPECT_EQ(answer(*echo, 1), 331);
}

TEST(Load, ANewFileIsNotTakenForALoadedOneThatWasDeleted) {
  const ScratchDirectory folder;
  // The file system hands out a freed inode's number again, often at once.
  for (int round = 0; round < 20; ++round) {
    const std::filesystem::path file = folder.path() / fmt::format("echo{}.so", round);
    std::filesystem::copy_file(fixture(round % 2 == 0 ? "good_module.so" : "other_module.so"), file);
    ASSERT_EQ(answer(*load(file).find("Echo")->create({}), 0), 1 + round % 2);
    std::filesystem::remove(file);
  }
}

TEST(Load, AFileThatIsCutShortIsNamed) {
  const ScratchDirectory folder;
  const std::filesystem::path file = folder.path() / "echo.so";
  std::filesystem::copy_file(fixture("good_module.so"), file);
  for (std::uintmax_t size = file_size(file) - 1; size > 0; size = size * 2 / 3) {
    std::filesystem::resize_file(file, size);
    EXPECT_THAT([&] { load(file); }, testing::ThrowsMessage<Error>(testing::ContainsRegex("echo.so.* short")))
        << size << " bytes";
  }
}

TEST(Load, TheFingerprintIsOfTheContentAlone) {
  const ScratchDirectory folder;
  std::filesystem::copy_file(fixture("good_module.so"), folder.path() / "renamed.so");
  const auto id_of = [](const std::filesystem::path& path) { return source_of(*load(path).types.at(0))->id; };
  EXPECT_EQ(id_of(folder.path() / "renamed.so"), id_of(fixture("good_module.so")));
  EXPECT_NE(id_of(fixture("other_module.so")), id_of(fixture("good_module.so")));
}

TEST(Load, ALibraryThatIsNamedAfterTagwardenIsPartOfTheCode) {
  const abi::Catalog catalog = load(fixture("namesake.so"));
  EXPECT_THAT(source_of(*catalog.types.at(0))->files,
              testing::Contains(testing::Key("with/libtagwarden_rates.so")));
}

TEST(Load, AKeptVersionRunsBesideALaterOneWithItsOwnLibrariesAndVariables) {
  const abi::Catalog present = load(fixture("version-2/priced_2.so"));
  const Source* loaded = source_of(*present.types.at(0));
  EXPECT_THAT(loaded->files,
              testing::ElementsAre(testing::Key("module.so"), testing::Key("with/libtariff.so")));
  const auto answer_of_kept = [&](const char* module, const char* library) {
    const Source kept{{{"module.so", fixture(module)}, {"with/libtariff.so", fixture(library)}}};
    EXPECT_NE(kept.id, loaded->id);
    return answer(*load_kept(kept).find("Echo")->create({}), 1);
  };
  EXPECT_EQ(answer_of_kept("version-1/priced_1.so", "version-1/libtariff.so"), 111);
  EXPECT_EQ(answer_of_kept("version-1/priced_1.so", "version-2/libtariff.so"), 121);
  EXPECT_EQ(answer_of_kept("version-2/priced_2.so", "version-1/libtariff.so"), 211);
  EXPECT_EQ(answer(*present.find("Echo")->create({}), 1), 221);
}

TEST(Load, AKeptLibraryNeedsNoNameOfItsOwnAndIsLoadedOnce) {
  const Source kept{{{"module.so", fixture("nameless.so")},
                     {"with/libnameless_tariff.so", fixture("libnameless_tariff.so")}}};
  const auto libraries = [] {
    std::ifstream maps{"/proc/self/maps"};
    int count = 0;
    for (std::string line; std::getline(maps, line);)
      count += line.find(":libnameless") != std::string::npos ? 1 : 0;
    return count;
  };
  EXPECT_EQ(answer(*load_kept(kept).find("Echo")->create({}), 1), 551);
  const int mapped = libraries();
  EXPECT_GT(mapped, 0);
  EXPECT_EQ(answer(*load_kept(kept).find("Echo")->create({}), 1), 551);
  EXPECT_EQ(libraries(), mapped);
}

TEST(Load, NamesWhatIsWrong) {
  for (const auto& [file, cause] :
       {std::pair{"missing.so", "No such file"},
        {"plain_library.so", "is not a Tagwarden module"},
        {"future_module.so", "ABI version 999"},
        {"first_release_module.so", "rebuild it"},
        {"misdeclared_module.so", "in the type Echo, the name 'in' is used twice"}}) {
    const auto path = fixture(file);
    EXPECT_THAT([&] { load(path); }, testing::ThrowsMessage<Error>(testing::AllOf(
                                         testing::HasSubstr(file), testing::HasSubstr(cause))));
  }
}

}  // namespace
}  // namespace tw::module
