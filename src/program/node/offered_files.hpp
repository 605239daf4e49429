#pragma once

#include <filesystem>

#include "protocol/directory.hpp"

namespace tw::node {

/// The files of a node's folder that operators and other nodes may download. Calls throw Error.
class OfferedFiles {
 public:
  explicit OfferedFiles(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Makes the directory too.
  [[nodiscard]] std::filesystem::path path_of(const std::string& name) const;
  [[nodiscard]] bool has(const std::string& name) const { return std::filesystem::exists(path_of(name)); }
  [[nodiscard]] protocol::FilePiece read(const protocol::Download& asked) const;
  /// Those whose names start so.
  void remove_all(std::string_view prefix) const;

 private:
  [[nodiscard]] std::filesystem::path directory() const;

  std::filesystem::path folder_;
};

}  // namespace tw::node
