// libFuzzer's entry points: fuzz --target=NAME CORPUS [libFuzzer's options]. It adds the seeds to CORPUS.

#include <fmt/format.h>

#include <filesystem>
#include <fstream>

#include "fuzz/targets.hpp"

namespace {

const tw::fuzz::Target* chosen = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming, readability-non-const-parameter): libFuzzer declares these.
extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  std::vector<std::string_view> names;
  for (const tw::fuzz::Target& target : tw::fuzz::targets()) {
    names.push_back(target.name);
    if (*argc > 2 && (*argv)[1] == fmt::format("--target={}", target.name)) chosen = &target;
  }
  if (chosen == nullptr) {
    fmt::print(stderr, "usage: fuzz --target={} CORPUS|FILE [options]\n", fmt::join(names, "|"));
    std::exit(1);
  }
  const std::filesystem::path corpus = (*argv)[2];
  if (std::filesystem::is_regular_file(corpus)) return 0;
  std::filesystem::create_directories(corpus);
  std::size_t number = 0;
  for (const tw::Bytes& seed : chosen->seeds())
    std::ofstream{corpus / fmt::format("seed-{}", ++number)} << std::string{seed.begin(), seed.end()};
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, std::size_t size) {
  std::ignore = chosen->accepts({bytes, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming, readability-non-const-parameter)
