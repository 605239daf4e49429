#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "replay/decisions.hpp"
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

/// How a federate was rerun. Where passes over the log disagree, the later of these counts.
enum class Rerun : std::uint8_t {
  not_at_all,  // What is left of the log has no snapshot of it.
  from_snapshot,
  from_start,
  without_code,  // It came to a step whose code is not kept.
};

struct Outcome {
  std::uint64_t steps = 0;
  std::uint64_t messages = 0;
  std::uint64_t not_compared = 0;               // Steps with no snapshot of their federate before them.
  std::vector<std::optional<Rerun>> federates;  // By id. None for one that was not chosen.
  std::vector<Difference> differences;
  std::vector<Difference>
      cut_short;  // Where other code had gone on from a difference, and could go no further.

  [[nodiscard]] std::size_t count(Rerun how) const {
    return std::ranges::count(federates, std::optional{how});
  }
  /// Keeps each federate's first difference, in tag order.
  void add(const Outcome& more);
};

/// Reruns some of one shard's federates over its log, each on its logged inputs alone.
class ShardReplay final : order::Onlooker {
 public:
  /// `spec`, `catalog` and `codes` outlive it. `chosen` has a flag for each FederateId. With `codes` each
  /// step is rerun by the code that made it, and otherwise by the catalog's.
  ShardReplay(const ShardSpec& spec, const abi::Catalog& catalog, const std::vector<bool>& chosen,
              Scope scope, CodeStore* codes = nullptr);

  /// Whether any federate that has code to rerun was chosen.
  [[nodiscard]] bool wanted() const { return wanted_; }
  /// It outlives this. The catalog's code then goes on from its own state where it writes something else.
  void show_to(Decisions& decisions) { decisions_ = &decisions; }
  /// Entries come in ascending order. Throws Error if the catalog does not fit the shard.
  void feed(const storage::Entry& entry);
  /// The next entries have nothing of these federates, which are sorted.
  void leave_out(const std::vector<std::uint32_t>& federates);
  Outcome finish();

 private:
  struct TimedStep {
    history::Step step;
    bool is_in_time = false;
  };

  void list_steps(ByteView batch);
  /// Those of the last step.
  void count_messages();
  void retire_replayer();
  void stepped(const history::Step& step, const order::Stepper& stepper) override;
  bool tolerates(std::uint32_t federate, Tag tag, const std::string& difference) override;
  void signs_on(std::uint32_t federate) override;
  /// It is broken by a failure in a tenure that was not asked for.
  [[nodiscard]] bool has_failed_for_another(std::uint32_t federate);
  void note_failure(const history::Quarantine& mark);

  const ShardSpec& spec_;
  const abi::Catalog& catalog_;
  Scope scope_;
  CodeStore* codes_;
  std::vector<bool> chosen_;  // By position in the shard.
  bool wanted_ = false;
  std::unique_ptr<Shelf> shelf_ = storage::open_shelf(std::filesystem::temp_directory_path());
  std::optional<shard::Replayer> replayer_;
  bool has_passed_scope_ = false;
  std::deque<TimedStep> steps_ahead_;  // In this batch.
  std::map<std::uint32_t, Tag> first_after_scope_;
  std::vector<bool> was_in_scope_;  // Each federate's last step, or else its first state.
  bool is_step_in_scope_ = false;
  std::uint64_t steps_seen_ = 0;  // Of the replayer's counts.
  std::uint64_t messages_seen_ = 0;
  std::vector<bool> from_start_;
  Outcome outcome_;
  std::map<std::uint32_t, history::Quarantine> broken_;
  std::set<std::uint32_t> without_code_;
  std::set<std::uint32_t> rerun_;
  std::vector<std::uint32_t> left_out_;
  Decisions* decisions_ = nullptr;
  std::map<std::uint32_t, history::Quarantine> tolerated_;
};

}  // namespace tw::replay
