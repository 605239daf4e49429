#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "shard/recover/replayer.hpp"
#include "storage/file_shelf.hpp"

namespace tw::replay {

/// The first place where a federate's code does not give what the log has.
struct Difference {
  FederateId federate = 0;
  std::string name;
  Tag tag;
  std::string how;
};

struct Outcome {
  std::uint64_t steps = 0;
  std::uint64_t messages = 0;
  std::uint64_t from_start = 0;  // Federates rerun from their initial state,
  std::uint64_t from_snapshot = 0;
  std::uint64_t not_rerun = 0;     // and those with no snapshot in what is left of the log.
  std::uint64_t without_code = 0;  // Those that came to a step whose code is not kept, with no difference.
  std::vector<Difference> differences;

  /// Keeps the differences in tag order.
  void add(const Outcome& more);
};

/// Reruns some of one shard's federates over its log, each on its logged inputs alone.
class ShardReplay {
 public:
  /// `spec`, `catalog` and `codes` outlive it. `chosen` has a flag for each FederateId. With `codes` each
  /// step is rerun by the code that made it, and otherwise by the catalog's.
  ShardReplay(const ShardSpec& spec, const abi::Catalog& catalog, const std::vector<bool>& chosen,
              CodeStore* codes = nullptr);

  /// Whether any federate that has code to rerun was chosen.
  [[nodiscard]] bool wanted() const { return wanted_; }
  /// Entries come in ascending order. Throws Error if the catalog does not fit the shard.
  void feed(const storage::Entry& entry);
  Outcome finish();

 private:
  void retire_replayer();

  const ShardSpec& spec_;
  const abi::Catalog& catalog_;
  CodeStore* codes_;
  std::vector<bool> chosen_;  // By position in the shard.
  bool wanted_ = false;
  std::unique_ptr<Shelf> shelf_ = storage::open_shelf(std::filesystem::temp_directory_path());
  std::optional<shard::Replayer> replayer_;
  Index first_ = 0;
  Outcome outcome_;
  std::map<std::uint32_t, history::Quarantine> broken_;
  std::set<std::uint32_t> without_code_;
};

}  // namespace tw::replay
