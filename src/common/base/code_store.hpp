#pragma once

#include <optional>
#include <string_view>

#include "base/code_id.hpp"
#include "tagwarden/abi.hpp"

namespace tw {

/// The modules that a process can run. It chooses none: a shard's log does. Any thread may call it, and on a
/// node no call waits for a peer or a child process.
class CodeStore {
 public:
  struct Found {
    const abi::Catalog* catalog = nullptr;  // It lasts as long as the store.
    bool is_loading = false;  // Its files are here. With neither, they are missing or do not load.

    [[nodiscard]] bool is_missing() const { return catalog == nullptr && !is_loading; }
  };

  virtual ~CodeStore() = default;

  /// What a federate of that type is bound to, if its log names no module for it.
  [[nodiscard]] virtual CodeId first(std::string_view type) const = 0;
  /// Whether `first` allows for starts that the node missed before format 6. The first call begins to ask its
  /// peers, and callers ask again.
  virtual bool has_heard_of_missed_starts() { return true; }
  /// What the node has opened the devices and drivers of that type with.
  [[nodiscard]] virtual CodeId device(std::string_view type) const { return first(type); }
  /// The first call for a module begins to load it. Callers ask again until it is ready.
  virtual Found find(CodeId module) = 0;
  /// What an operator has given to make that module's logged steps again. It makes no new ones.
  virtual Found stand_in_for(CodeId /*module*/) { return {}; }
  /// None if it lacks the module's files.
  virtual std::optional<CodeDigest> digest_of(CodeId /*module*/) { return std::nullopt; }
  /// A log names the module. If its files are missing, they are fetched from any peer whose copy has that
  /// digest. It is not loaded. Repeating this costs little.
  virtual void expect(const CodeDigest& /*module*/) {}
};

}  // namespace tw
