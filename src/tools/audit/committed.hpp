#pragma once

// One shard's history, from its copies. No copy records what is committed, and a running node may take its
// last entries back, so the commit is worked out as a leader would: logs that end in the newest term are
// prefixes of one another, and what a majority of them hold will never change.

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "audit/findings.hpp"
#include "storage/log.hpp"

namespace tw::audit {

/// One copy's log, which may be changing. Reading out of order is slow, so it is done only when a term
/// changes.
class Copy {
 public:
  struct Extent {
    Index first = 1;
    Index last = 0;
    Term last_term = 0;
    Term ballot_term = 0;
  };

  virtual ~Copy() = default;
  [[nodiscard]] virtual std::string name() const = 0;
  /// Looks at the log again. `at_rest`: no node is running, so what cannot be read is not just changing.
  virtual Extent look(bool at_rest) = 0;
  /// Nothing if the entry is no longer there.
  virtual std::optional<storage::Entry> read(Index index) = 0;
  /// Why part of a log at rest could not be read.
  [[nodiscard]] virtual std::optional<std::string> damage() const = 0;
  /// It could not be read for another reason than decay, such as a later format.
  [[nodiscard]] virtual bool is_refused() const { return false; }
  /// There is no log where one should be, so it says nothing of what was committed.
  [[nodiscard]] virtual bool is_missing() const { return false; }
  /// A log would be there only if a copy had moved there.
  [[nodiscard]] virtual bool is_spare() const { return false; }
};

class CommittedReader {
 public:
  /// `planned` counts the shard's copies, including any that are not at hand. With `compare`, the copies are
  /// checked against each other (P5). That waits until they are at rest, since reading all three would take
  /// disk time from the commits of a running federation.
  CommittedReader(ShardId shard, std::vector<std::unique_ptr<Copy>> copies, std::size_t planned,
                  bool compare);

  void add(std::unique_ptr<Copy> spare) { holders_.push_back({std::move(spare)}); }

  /// Finds out how far the history reaches. At rest that is the end of the best log: a wiped copy may have
  /// left a committed entry on one disk, and the next leader would commit that log whole in any case.
  void look(bool at_rest);
  /// Nothing once past what `look` found. It passes over entries that no copy has any more.
  std::optional<storage::Entry> next();

  /// Call after the last `next`. A damaged copy is a violation if the copies are compared, or if the others
  /// could not make up for it.
  Violations finish();
  /// For a person to read, about each copy that has any.
  [[nodiscard]] std::vector<std::string> damage() const;

 private:
  struct Seen {
    Index index = 0;
    Term term = 0;
    std::uint64_t fingerprint = 0;
  };

  struct Holder {
    std::unique_ptr<Copy> copy;
    Copy::Extent extent;
    bool current = false;         // Its log ends in the newest term.
    std::deque<Seen> uncompared;  // Entries that were read from another copy.

    [[nodiscard]] bool holds(Index index) const { return extent.first <= index && index <= extent.last; }
  };

  void choose_source();
  void confirm_last();
  void compare(Holder& holder);
  void flag(Promise promise, Index entry, std::string text);

  ShardId shard_;
  std::vector<Holder> holders_;  // Entries are taken from the first that has them.
  std::size_t majority_;
  bool compare_;
  bool at_rest_ = false;
  bool cut_short_ = false;  // No copy could give an entry.
  Term newest_ = 0;
  Index reach_ = 0;
  Seen last_;
  Violations violations_;
};

}  // namespace tw::audit
