#pragma once

#include <optional>

#include "audit/link_check.hpp"
#include "history/notes.hpp"

namespace tw::audit {

/// Cuts what came over one link into bundles for its LinkCheck. A bundle waits until the sender's entries
/// that it names are known to be committed, since a power loss can give their indexes to others.
class Arrivals {
 public:
  explicit Arrivals(LinkCheck* link) : link_(link) {}

  void add(std::uint64_t fingerprint) { bundle_.add({1, fingerprint}); }
  /// A bundle is compared once its overtaken messages have come too, or the history ends.
  void set_lacking(history::Ranges ranges) {
    lacking_ = !ranges.empty();
    ranges_ = std::move(ranges);
  }
  /// Entries were skipped.
  void forget_position();
  [[nodiscard]] std::optional<Index> position() const { return position_; }
  [[nodiscard]] bool goes_back(const history::LinkPosition& to) const;

  /// If it is not known where the bundle began, returns how many messages cannot be checked.
  std::optional<std::uint64_t> reach(const history::LinkPosition& to, Index entry, Time clock);
  /// The history ends. What has come so far is compared, without waiting for what was overtaken.
  void finish();
  /// The sender is known to have committed all its entries.
  void confirm_all() { confirm(std::numeric_limits<Index>::max()); }

  /// Those from entries that are not known to be committed.
  [[nodiscard]] std::uint64_t unconfirmed() const;
  /// Those that no position has closed.
  [[nodiscard]] std::uint64_t loose() const { return bundle_.count; }
  [[nodiscard]] bool waits_for_more() const { return lacking_ || repeating_; }

 private:
  void confirm(Index committed);
  void take_back_unconfirmed();

  LinkCheck* link_;
  std::optional<Index> position_ = 0;  // Unknown where the history has been trimmed.
  Bundle bundle_;
  std::deque<LinkCheck::Arrivals> unconfirmed_;
  bool anchored_ = true;  // The position before the unconfirmed ones is committed.
  bool lacking_ = false;
  history::Ranges ranges_;    // What it lacks, if that is known.
  LinkCheck::Arrivals last_;  // The last position, and where it was logged.
  Index last_committed_ = 0;
  bool repeating_ = false;
};

}  // namespace tw::audit
