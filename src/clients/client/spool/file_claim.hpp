#pragma once

#include <filesystem>

namespace tw::client {

/// Keeps others from a file. SQLite's own lock is lost when the program closes any descriptor of the file, as
/// after copying it. This one belongs to one opening, which no child of `fork` keeps.
class FileClaim {
 public:
  FileClaim() = default;
  FileClaim(const FileClaim&) = delete;
  FileClaim& operator=(const FileClaim&) = delete;
  ~FileClaim();

  /// Returns false if another has it. Throws ClientError.
  bool take(const std::filesystem::path& file);

 private:
  int descriptor_ = -1;
};

}  // namespace tw::client
