#pragma once

#include <set>
#include <thread>

#include "node/setup.hpp"

namespace tw::node {

/// Takes the code that `apply` and `mend` bring, which an operator has signed. What the folder's list or a
/// log names and this node lacks, it fetches from any other.
class CodeReceiver {
 public:
  /// `setup` outlives this.
  explicit CodeReceiver(Setup& setup);

  // One thread may call these. They throw.

  void take(CodeId code, ByteView file, bool only_keeps);
  /// See protocol::MoveDevices. If it fails, no device moves.
  void move_devices(std::span<const TypeCode> modules);

 private:
  void fetch(std::span<const CodeDigest> digests);
  void ask_for_lists();

  Setup& setup_;
  NodeCode& code_ = *setup_.codes;
  std::map<CodeId, std::size_t> tries_;
  std::set<CodeId> warned_;
  std::jthread fetcher_;
};

}  // namespace tw::node
