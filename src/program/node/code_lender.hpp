#pragma once

#include "folder/kept_code.hpp"
#include "protocol/directory.hpp"

namespace tw::node {

/// Serves the downloads of kept code, for backups. It writes nothing.
class CodeLender {
 public:
  static bool serves(const protocol::Download& asked) {
    return asked.name.starts_with(folder::kept_code_prefix);
  }

  /// Throws Error.
  protocol::FilePiece read(const std::filesystem::path& folder, const protocol::Download& asked) {
    const CodeId code =
        std::strtoull(asked.name.substr(folder::kept_code_prefix.size()).c_str(), nullptr, 16);
    if (code != code_ || encoded_.empty()) {
      const std::vector<folder::CodeBundle::File> files = folder::kept_files(folder, code);
      if (files.empty()) return {};
      code_ = code;
      encoded_ = to_bytes(files);
    }
    const ByteView rest = ByteView{encoded_}.subspan(std::min<std::size_t>(asked.offset, encoded_.size()));
    protocol::FilePiece piece{encoded_.size(),
                              copy_of(rest.first(std::min(rest.size(), protocol::file_piece_bytes)))};
    if (piece.bytes.size() == rest.size()) encoded_ = Bytes{};
    return piece;
  }

 private:
  CodeId code_ = unknown_code;
  Bytes encoded_;
};

}  // namespace tw::node
