#pragma once

#include "base/scratch_directory.hpp"
#include "black_box/requests.hpp"
#include "change/stored_code.hpp"
#include "cli/connect.hpp"

namespace tw::cli {

/// One for each node. That of a node which is out of reach only throws. Throws Unavailable if all are.
std::vector<black_box::Source> black_boxes_of(const ConnectOptions& cluster);
/// None if no path is or holds a black box. Throws Error if only some are.
std::vector<black_box::Source> black_boxes_in(const std::vector<std::filesystem::path>& paths);

CLI::Option* add_wall_time(CLI::App& command, const std::string& name, const std::string& help,
                           std::function<void(WallTime)> take);

/// Several black boxes, read as one.
class BlackBoxes {
 public:
  struct Generation {
    folder::Identity identity;
    std::vector<const black_box::Source*> sources;
  };

  /// Throws Error if none of them can be read, or has anything.
  explicit BlackBoxes(std::vector<black_box::Source> sources);

  /// Oldest first.
  [[nodiscard]] const std::vector<Generation>& generations() const { return generations_; }
  [[nodiscard]] const std::set<black_box::Mark>& marks() const { return marks_; }
  /// Throws Error.
  Plan plan_of(const Generation& generation);
  /// Its code is fetched when it is first needed.
  change::StoredCode::Options code_of(const Generation& generation);
  /// Says each thing once.
  void warn(const std::string& text);

 private:
  /// Tries the generation's sources until `work` returns true for one.
  void with_any(const Generation& generation, const std::function<bool(const black_box::Source&)>& work);

  std::vector<black_box::Source> sources_;
  std::vector<Generation> generations_;
  std::set<black_box::Mark> marks_;
  std::set<std::string> said_;
  ScratchDirectory scratch_;
};

}  // namespace tw::cli
