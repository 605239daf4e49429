#pragma once

#include "module/source.hpp"

namespace tw::folder {

/// A module on its way to the nodes.
struct CodeBundle {
  struct File {
    std::string name;  // As in module::Files.
    Bytes content;
  };

  std::uint64_t federation = 0;  // It is signed for this one alone.
  std::vector<std::string> types;
  std::vector<File> files;
};

/// Throws Error.
inline std::vector<CodeBundle::File> files_of(const module::Source& source) {
  std::vector<CodeBundle::File> files;
  files.reserve(source.files.size());
  for (const auto& [name, path] : source.files) files.push_back({name, source.read(name)});
  return files;
}

inline constexpr std::uint64_t bundle_seed = 0x62756e646c65;  // So that no other file passes for one.

inline std::string bundle_name(CodeId code) { return "code-" + code_name(code); }
/// With a code's name after it, this downloads the encoded Files of any code that the node keeps.
inline constexpr std::string_view kept_code_prefix = "kept-";

}  // namespace tw::folder
