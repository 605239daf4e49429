#pragma once

#include <dirent.h>

#include <memory>
#include <optional>
#include <set>

#include "base/scratch_directory.hpp"
#include "module/child/messages.hpp"
#include "module/source.hpp"

namespace tw::module {

/// The folder in which a Python module finds its files, and nothing else. Calls throw Error.
class Home {
 public:
  enum class Origin : std::uint8_t { author, kept };

  /// A kept module runs where it lies. One gets a scratch copy if its author may edit it, or if it is from
  /// before format 6 and has its files in several places.
  Home(Source source, Origin origin);

  [[nodiscard]] const Source& source() const { return source_; }
  /// It follows a kept folder that has been moved.
  [[nodiscard]] Setup setup() const;

  // An older module has all that its top level imported, and one of format 5 all that it opened too. So a
  // file that it was given later, such as next year's tariff in a folder that it lists, is only for its
  // handlers. But a top level that fails without such files must have had them.

  /// Returns whether the module must load again, with other files.
  bool reconsider(const Loaded& loaded);
  /// For a second child, which needs a folder of its own if any file comes and goes.
  [[nodiscard]] static std::shared_ptr<Home> for_another_child(const std::shared_ptr<Home>& first);
  void before_top_level() const;
  void after_top_level() const;

 private:
  void copy(const std::string& name, const std::filesystem::path& to) const;

  Source source_;
  std::optional<ScratchDirectory> scratch_;
  std::unique_ptr<DIR, int (*)(DIR*)> folder_{nullptr, ::closedir};
  std::set<std::string> withheld_;
  bool is_settled_ = false;
};

}  // namespace tw::module
