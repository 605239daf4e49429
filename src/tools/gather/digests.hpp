#pragma once

// What `verify` checks between logs, for logs that are on different hosts: each is reduced to digests there,
// and the digests are compared anywhere.

#include <deque>
#include <span>

#include "audit/findings.hpp"
#include "audit/link_check.hpp"
#include "audit/wiring.hpp"
#include "model/plan.hpp"
#include "storage/log.hpp"

namespace tw::gather {

/// Covers every entry of a log through one.
struct Mark {
  Index index = 0;
  Term term = 0;
  std::uint64_t digest = 0;
};

/// The messages at one end of a link.
struct LinkEnd {
  audit::Bundle through_stop;
  audit::Bundle past_stop;  // Clients go on publishing, so these may be on their way when the nodes exit.

  [[nodiscard]] audit::Bundle all() const {
    audit::Bundle both = through_stop;
    both.add(past_stop);
    return both;
  }
};

struct Digests {
  std::vector<LinkEnd> sent;  // In the order of the shard's links.
  std::vector<LinkEnd> received;
  Tag stop = Tag::never();       // The last in the log.
  std::vector<Mark> marks;       // Ascending: one now and then, and the last few.
  bool whole = true;             // No entry was trimmed. Otherwise only `received` is of use, to be counted.
  Time seeded_at = Time::min();  // The stop that a change started this log from.
};

class DigestReader {
 public:
  /// `changed`: the log began with the seed of a change. All links start afresh after that.
  explicit DigestReader(const ShardSpec& shard, bool changed = false, Tag stop = Tag::never());

  void feed(const storage::Entry& entry);
  [[nodiscard]] Digests take();

 private:
  void mark(const storage::Entry& entry);

  audit::Wiring wiring_;
  bool changed_;
  Index last_ = 0;
  Digests digests_;
  std::deque<Mark> latest_;
};

/// P5: two copies of a shard have the same history up to any entry whose term they agree on.
void compare_copies(ShardId shard, const Digests& one, const Digests& other, const std::string& whose,
                    audit::Findings& findings);

/// P2: what arrived on each link is what was sent. `shards` has null for one with no history at hand.
/// Messages may be on their way unless a completed stop covers their tags, and then such messages of that
/// link are counted as unchecked.
void compare_links(const Plan& plan, std::span<const Digests* const> shards, bool stop_completed,
                   audit::Findings& findings);

/// Counts it as a violation that a shard's links or copies could not be compared because its log is trimmed.
void require_whole_log(const ShardSpec& shard, const Digests& digests, audit::Findings& findings);

}  // namespace tw::gather
