#pragma once

// Before format 6, nodes took modules from their hosts, and a kept Python module could read files there.

#include "folder/modules.hpp"

namespace tw::folder {

/// The file `release` of formats 4 and 5: what ran in place of the host's modules.
struct OlderRelease {
  struct Module {
    CodeId id = unknown_code;
    std::string path;
  };
  enum class HostFiles : std::uint8_t { known, unseen, unusable };

  std::uint32_t generation = 0;
  std::vector<Module> modules;
  std::vector<CodeId> replaced;
  HostFiles host_files = HostFiles::known;
  std::vector<Duration> replaced_time_limits{};

  static constexpr std::size_t format_4_fields = 3;
};

/// A module in its author's folder.
struct PresentModule {
  module::Declared declared;
  abi::Catalog catalog;
};

/// Gives each Python module in that folder the files that it lacks, of those which its present version
/// declares. Call it only for a folder from before format 6. Returns a sentence for each that does not load
/// even so. Throws Error.
std::vector<std::string> complete_older_modules(const std::filesystem::path& folder,
                                                std::span<const PresentModule> present);

}  // namespace tw::folder
