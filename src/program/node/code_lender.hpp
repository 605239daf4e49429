#pragma once

#include "node/setup.hpp"
#include "protocol/directory.hpp"

namespace tw::node {

/// Serves the downloads of modules and of their lists, for other nodes and for operators. It writes nothing.
class CodeLender {
 public:
  /// `setup` outlives this.
  explicit CodeLender(const Setup& setup) : setup_(setup) {}

  static bool serves(const protocol::Download& asked);
  /// Throws Error.
  protocol::FilePiece read(const protocol::Download& asked);

 private:
  /// Empty if it has no such thing.
  [[nodiscard]] Bytes encode(const std::string& name) const;

  const Setup& setup_;
  std::string name_;  // Of a download that is under way.
  Bytes encoded_;
};

}  // namespace tw::node
