#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

#include "module/child/messages.hpp"

namespace tw::python {

/// Which files a module's federates may use. Each check gives the reason for a refusal, or nothing. Paths are
/// absolute.
class Policy {
 public:
  using Path = std::filesystem::path;
  using Refusal = std::optional<std::string>;

  Policy(const module::Setup& setup, const std::vector<std::string>& installed);

  /// Listing a folder is reading it.
  [[nodiscard]] Refusal check_read(const Path& path) const;
  [[nodiscard]] Refusal check_change(const Path& path) const;
  /// `flags` are those of open(2).
  Refusal check_open(const Path& path, int flags);
  Refusal check_new_folder(const Path& path);
  /// A call may read back the scratch files that it has made, but no later call may.
  void end_call() { made_.clear(); }

  /// Counted from the module's folder. Nothing if it lies elsewhere.
  [[nodiscard]] std::optional<std::string> name_in_home(const Path& path) const;

 private:
  [[nodiscard]] bool is_installed(const Path& path, const Path& real) const;

  Path home_;
  Path main_;
  /// Only in the author's folder: where the declared files and their folders really lie.
  std::optional<std::set<Path>> declared_;
  std::vector<Path> installed_;
  std::vector<Path> made_;
};

}  // namespace tw::python
