#pragma once

#include <thread>

#include "node/offered_files.hpp"
#include "node/setup.hpp"

namespace tw::node {

/// Takes the code that `apply` brings, which an operator has signed, and fetches from other nodes what this
/// one lacks.
class CodeReceiver {
 public:
  /// `setup` outlives this.
  explicit CodeReceiver(Setup& setup);

  /// Any thread may call it. Throws.
  void take(CodeId code, ByteView file, bool only_keeps = false);
  /// See protocol::MoveDevices. Throws Error, and has then changed nothing.
  void move_devices(std::span<const TypeCode> modules);

 private:
  void fetch(CodeId code);

  Setup& setup_;
  OfferedFiles offered_{setup_.folder.path()};
  std::mutex mutex_;  // For the folder's code, and the list.
  folder::ModuleList list_ = setup_.modules;
  std::map<CodeId, std::size_t> tries_;
  std::set<CodeId> warned_;
  std::jthread fetcher_;
};

}  // namespace tw::node
