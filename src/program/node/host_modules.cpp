#include "node/host_modules.hpp"

#include "base/error.hpp"
#include "config/load.hpp"
#include "folder/modules.hpp"
#include "node/logging.hpp"

namespace tw::node {

std::vector<module::Declared> declared_on_host(const Options& options) {
  return config::declared_modules(options.federation.empty() ? std::span{options.modules}
                                                             : std::span{&options.federation, 1});
}

std::vector<CodeId> find_stored(const std::filesystem::path& folder, const module::Declared& declared) {
  const auto is_copy = [](const std::filesystem::path& copy, const std::filesystem::path& file) {
    std::error_code missing;
    return file_size(copy, missing) == file_size(file) &&
           module::content_of(copy) == module::content_of(file);
  };
  std::vector<CodeId> codes = folder::stored_codes(folder);
  std::erase_if(codes, [&](CodeId code) {
    const std::filesystem::path place = folder::module_path(folder, code);
    const auto has = [&](const std::string& name) {
      return std::ranges::any_of(
          std::array{module::companions, module::given_directory, module::own_data, module::data_directory},
          [&](std::string_view part) {
            return is_copy(place / part / name, declared.main.parent_path() / name);
          });
    };
    return !is_copy(place / (module::is_python(declared.main) ? module::python_name : module::library_name),
                    declared.main) ||
           !std::ranges::all_of(declared.files, has);
  });
  return codes;
}

std::vector<protocol::HostModule> review_host_modules(const Options& options) try {
  if (options.federation.empty() && options.modules.empty()) return {};
  spdlog::info(
      "a start takes no code or setting from its host's files. `tagwarden apply` puts those in force");
  std::vector<protocol::HostModule> modules;
  for (const module::Declared& declared : declared_on_host(options)) {
    modules.push_back({declared.main, find_stored(options.data / options.name, declared)});
    if (modules.back().stored_as.empty()) {
      spdlog::warn(
          "{} differs from the code in force, and a start brings no code. To run it, use `tagwarden apply`",
          declared.main.string());
    }
  }
  return modules;
} catch (const std::exception& error) {
  spdlog::info("it does not need its host's files, which cannot be read: {}", error.what());
  return {};
}

}  // namespace tw::node
