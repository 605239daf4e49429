#pragma once

// P2 between shards. Keeping each message until its arrival is read would take gigabytes, so each end sums
// the fingerprints of its messages: the sender for each entry, the receiver between its LinkPosition records.
// Order within a channel is ContentCheck's business, which is why a sum is enough.

#include <deque>
#include <mutex>

#include "audit/findings.hpp"
#include "history/notes.hpp"

namespace tw::audit {

struct Bundle {
  std::uint64_t count = 0;
  std::uint64_t sum = 0;

  void add(const Bundle& more) {
    count += more.count;
    sum += more.sum;
  }
};

/// What one of the sender's entries has for a link.
struct Shipment {
  Bundle in_order;
  Bundle overtakable;
};

/// One link. Its two ends may call from different threads, at any pace.
class LinkCheck {
 public:
  LinkCheck(ShardId from, ShardId to) : from_(from), to_(to) {}

  /// For each of the link's channels. Call it before either end is read.
  void set_overtakable(std::vector<bool> channels) { overtakable_ = std::move(channels); }
  [[nodiscard]] bool is_overtakable(std::uint32_t position) const {
    return position < overtakable_.size() && overtakable_[position];
  }

  /// The sender's entries before this one cannot be read.
  void sender_starts_at(Index entry);
  /// The sender may have entries past the last that was read.
  void sender_may_go_on() { may_go_on_ = true; }
  void sent(Index entry, const Shipment& shipment);

  struct Arrivals {
    Index after = 0;  // They are to be the messages of the sender's entries (after, through].
    Index through = 0;
    Bundle bundle;
    Index entry = 0;  // The receiver's.
    Time clock{};
    history::Ranges lacking;  // Except the overtakable ones of these, which are still to come.
  };
  void received(const Arrivals& arrivals);

  /// Call when both ends have been read, with their coverage in `findings`. Returns how many are still on
  /// their way.
  std::uint64_t finish(Findings& findings);

 private:
  void match();

  ShardId from_;
  ShardId to_;
  std::vector<bool> overtakable_;
  std::mutex mutex_;
  Index readable_from_ = 1;
  Index read_through_ = 0;
  bool may_go_on_ = false;
  std::deque<std::pair<Index, Shipment>> sent_;
  std::uint64_t overtaken_ = 0;  // And still to come.
  std::deque<Arrivals> received_;
  Violations violations_;
  std::uint64_t unmatched_ = 0;
  Time last_unmatched_ = Time::min();
};

}  // namespace tw::audit
