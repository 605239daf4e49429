#pragma once

// A copy that was away, or has a new disk, never sees some entries. It borrows their excerpts from the other
// copies, which keep no state for it.

#include <boost/icl/interval_set.hpp>

#include "history/excerpt.hpp"
#include "model/shard_spec.hpp"
#include "storage/log.hpp"

namespace tw::shard {

using EntrySet = boost::icl::interval_set<Index>;

inline EntrySet::interval_type entries(Index first, Index last) {
  return EntrySet::interval_type::closed(first, last);
}
EntrySet to_set(const std::vector<history::EntryRange>& ranges);
std::vector<history::EntryRange> to_ranges(const EntrySet& set);

struct Borrow {
  std::vector<history::EntryRange> missing;
  Index page = 0;  // Where to look on, in the lender's incident log.
};

struct Lent {
  Index asked_page = 0;
  Index next_page = 0;
  bool finished = false;
  std::vector<history::Excerpt> excerpts;
};

/// From the next few pages, as far as they are in memory.
Lent lend(const Borrow& question, storage::Log& pages);

/// When to ask one other copy, and for which of its pages.
class Lender {
 public:
  explicit Lender(WorkerAddress address) : address_(address) {}

  [[nodiscard]] WorkerAddress address() const { return address_; }
  /// It has been asked for all that it has.
  [[nodiscard]] bool is_done() const { return passes_left_ == 0; }
  /// More has gone missing.
  void start_over();
  /// The page to ask for now, if a question is due.
  std::optional<Index> poll(Duration now);
  void on_answer(const Lent& answer, Duration now);

 private:
  WorkerAddress address_;
  Index page_ = 0;
  int passes_left_ = 0;
  bool asked_ = false;  // Answers that were already on their way must not use up the passes.
  Duration ask_at_ = Duration::min();
};

}  // namespace tw::shard
