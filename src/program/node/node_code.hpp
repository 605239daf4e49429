#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <set>
#include <thread>

#include "base/code_store.hpp"
#include "folder/modules.hpp"

namespace tw::node {

/// The modules in a node's folder. A thread of its own loads each one that a shard asks for.
class NodeCode final : public CodeStore {
 public:
  struct StandIn {
    std::vector<CodeId> names;  // Those that it stands in for.
    abi::Catalog catalog;
  };

  /// `list` is the folder's, at the node's start.
  NodeCode(std::filesystem::path folder, folder::ModuleList list, StandIn stand_in);

  [[nodiscard]] CodeId first(std::string_view type) const override;
  bool has_heard_of_missed_starts() override;
  [[nodiscard]] CodeId device(std::string_view type) const override { return module_of(list_.devices, type); }
  Found find(CodeId module) override;
  Found stand_in_for(CodeId module) override;
  std::optional<CodeDigest> digest_of(CodeId module) override;
  void expect(const CodeDigest& module) override;

  // The rest may wait for the disk or a module's own code, so no worker may call it.

  /// A module that has failed to load gets another try. Throws Error.
  const abi::Catalog& load(CodeId module);
  /// Throws Error.
  void store(const folder::StoredModule& module);
  /// For each module that is expected and not in the folder, the digests of which a copy must have one.
  std::vector<std::vector<CodeDigest>> lacking();
  [[nodiscard]] bool awaits_peers_lists() const { return lists_wanted_ && !lists_heard_; }
  /// A peer's first module of one of the `sinks` came by a later start, if this folder has never had it.
  void take_peers_lists(std::span<const folder::ModuleList> lists, const std::set<std::string>& sinks);

 private:
  enum class Stage : std::uint8_t { unasked, asked, missing, refused, loaded };

  struct Entry {
    Stage stage = Stage::unasked;
    bool is_stored = false;
    /// Nodes may have given different files to a Python module from before format 6.
    std::vector<CodeDigest> digests;
    abi::Catalog catalog;
  };

  void load_those_asked_for(const std::stop_token& stop);

  const std::filesystem::path folder_;
  const folder::ModuleList list_;
  const StandIn stand_in_;
  std::atomic<bool> lists_wanted_ = false;
  std::atomic<bool> lists_heard_ = false;
  std::vector<TypeCode> missed_;  // Fixed once the lists are heard.
  std::mutex files_mutex_;        // Held while a module is stored or loaded.
  std::mutex mutex_;              // For the entries. It is never held for long, since workers take it.
  std::map<CodeId, Entry> entries_;
  std::condition_variable_any asked_;
  std::jthread loader_;
};

}  // namespace tw::node
