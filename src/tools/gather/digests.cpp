#include "gather/digests.hpp"

#include <fmt/core.h>

#include <map>

#include "audit/fingerprint.hpp"
#include "base/overloaded.hpp"
#include "history/batch.hpp"

namespace tw::gather {
namespace {

// Copies end within a few entries of each other, unless one was down.
constexpr std::size_t latest_marks = 16;
constexpr Index mark_every = 1024;
constexpr Term seed_term = 1;  // Every leader after a change has a later one.

void compare_ends(const ShardSpec& sender, ShardId to, audit::Bundle sent, audit::Bundle received,
                  bool stop_completed, audit::Findings& findings) {
  if (sent.count == received.count && sent.sum == received.sum) return;
  // Under an earlier release's lease a message could also arrive before it was on its sender's disks.
  const bool may_differ =
      sent.count > received.count || (sent.count < received.count && sender.lease > Duration{});
  if (may_differ && !stop_completed) {
    findings.pending += sent.count - std::min(sent.count, received.count);
    findings.shards[to].messages_unchecked += received.count;
    return;
  }
  findings.violations.add(
      {audit::Promise::delivery, to, 0,
       fmt::format("the {} messages that arrived from shard {} are not the {} that it emitted",
                   received.count, sender.id, sent.count)});
}

}  // namespace

DigestReader::DigestReader(const ShardSpec& shard, bool changed, Tag stop)
    : wiring_(shard),
      changed_(changed),
      digests_{std::vector<LinkEnd>(shard.outbound.size()), std::vector<LinkEnd>(shard.inbound.size()),
               stop} {}

void DigestReader::mark(const storage::Entry& entry) {
  const Mark before = latest_.empty() ? Mark{} : latest_.back();
  latest_.push_back(
      {entry.index, entry.term, audit::fingerprint(audit::fingerprint(*entry.payload), {}, before.digest)});
  if (latest_.size() > latest_marks) {
    if (latest_.front().index % mark_every == 0) digests_.marks.push_back(latest_.front());
    latest_.pop_front();
  }
}

void DigestReader::feed(const storage::Entry& entry) {
  ByteView records = *entry.payload;
  const Time sealed = history::take_header(records).sealed;
  const bool follows = entry.index == std::exchange(last_, entry.index) + 1;
  if (changed_ && entry.term == seed_term) {
    digests_.seeded_at = sealed;
    return;
  }
  digests_.whole = digests_.whole && follows && !entry.thin;
  if (entry.thin) return;
  if (digests_.whole) mark(entry);

  const auto add = [&](std::vector<LinkEnd>& links, const auto& message) {
    for (const audit::LinkSlot& slot : wiring_.route(message.channel).links) {
      LinkEnd& end = links[slot.link];
      audit::Bundle& bundle = message.tag <= digests_.stop ? end.through_stop : end.past_stop;
      bundle.add({1, audit::fingerprint(audit::fingerprint(message.payload), message.tag, slot.position)});
    }
  };
  const auto is_own = [&](Channel channel) { return wiring_.route(channel).writer != none; };
  history::scan_records(records, Overloaded{[&](const history::Emit& emit) {
                                              if (is_own(emit.channel)) add(digests_.sent, emit);
                                            },
                                            [&](const history::Arrive& arrive) {
                                              if (!is_own(arrive.channel)) add(digests_.received, arrive);
                                            }});
}

Digests DigestReader::take() {
  digests_.marks.insert(digests_.marks.end(), latest_.begin(), latest_.end());
  return std::move(digests_);
}

void compare_copies(ShardId shard, const Digests& one, const Digests& other, const std::string& whose,
                    audit::Findings& findings) {
  for (const Mark& mark : one.marks) {
    const auto same = std::ranges::lower_bound(other.marks, mark.index, {}, &Mark::index);
    if (same == other.marks.end() || same->index != mark.index) continue;
    if (same->term != mark.term || same->digest == mark.digest) continue;
    return findings.violations.add({audit::Promise::content, shard, mark.index,
                                    fmt::format("the copies on {} differ here or earlier", whose)});
  }
}

void compare_links(const Plan& plan, std::span<const Digests* const> shards, bool stop_completed,
                   audit::Findings& findings) {
  const auto usable = [&](ShardId shard) { return shards[shard] != nullptr && shards[shard]->whole; };
  std::map<std::pair<ShardId, ShardId>, LinkEnd> sent;
  for (const ShardSpec& shard : plan.shards) {
    for (std::size_t link = 0; usable(shard.id) && link < shard.outbound.size(); ++link)
      sent[{shard.id, shard.outbound[link].to}] = shards[shard.id]->sent.at(link);
  }
  for (const ShardSpec& shard : plan.shards) {
    for (std::size_t link = 0; shards[shard.id] != nullptr && link < shard.inbound.size(); ++link) {
      const ShardId from = shard.inbound[link].from;
      const LinkEnd& received = shards[shard.id]->received.at(link);
      if (!usable(from) || !usable(shard.id)) {
        findings.shards[shard.id].messages_unchecked += received.all().count;
        continue;
      }
      const ShardSpec& sender = plan.shards[from];
      const LinkEnd& emitted = sent.at({from, shard.id});
      if (stop_completed && shards[from]->stop == shards[shard.id]->stop) {
        compare_ends(sender, shard.id, emitted.through_stop, received.through_stop, true, findings);
        compare_ends(sender, shard.id, emitted.past_stop, received.past_stop, false, findings);
      } else {
        compare_ends(sender, shard.id, emitted.all(), received.all(), stop_completed, findings);
      }
    }
  }
}

void require_whole_log(const ShardSpec& shard, const Digests& digests, audit::Findings& findings) {
  if (digests.whole || (shard.inbound.empty() && shard.outbound.empty() && shard.copies.size() == 1)) return;
  findings.violations.add({audit::Promise::delivery, shard.id, 0,
                           "its log has been trimmed, so its links and copies could not be compared. Run "
                           "`tagwarden verify` on all the folders, or keep a longer replay window"});
}

}  // namespace tw::gather
