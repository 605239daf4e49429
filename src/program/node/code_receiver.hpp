#pragma once

#include <thread>

#include "node/offered_files.hpp"
#include "node/setup.hpp"

namespace tw::node {

/// Throws Error unless an operator has signed it for this federation.
folder::CodeBundle open_bundle(const net::Station& station, ByteView file);

/// Takes the code that `apply` brings, and fetches from other nodes what this one has missed. It loads only
/// what an operator has signed, so no node can have another run code of its making.
class CodeReceiver {
 public:
  /// `setup` outlives this.
  explicit CodeReceiver(Setup& setup);

  /// Any thread may call it. Throws.
  void take(CodeId code, ByteView file, bool only_keeps = false);

 private:
  void fetch(CodeId code);

  Setup& setup_;
  OfferedFiles offered_{setup_.folder.path()};
  std::mutex mutex_;
  std::map<CodeId, std::size_t> tries_;
  std::set<CodeId> warned_;
  std::jthread fetcher_;
};

}  // namespace tw::node
