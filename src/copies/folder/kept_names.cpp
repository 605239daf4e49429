#include "folder/kept_names.hpp"

#include "folder/files.hpp"

namespace tw::folder {
namespace {

std::vector<TypeFacts> load_names(const std::filesystem::path& file, const Identity& identity) {
  try {
    return load<std::vector<TypeFacts>>(file, seed_of(identity, 0));
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace

std::vector<TypeFacts> load_claims(const std::filesystem::path& folder, const Identity& identity) {
  return load_names(folder / claims_file, identity);
}

std::vector<TypeFacts> format_3_names(const std::filesystem::path& folder, const Identity& identity) {
  return load_names(folder / facts_file, identity);
}

}  // namespace tw::folder
