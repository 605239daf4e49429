#include "audit/link_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

namespace tw::audit {

void LinkCheck::sender_starts_at(Index entry) {
  const std::lock_guard lock{mutex_};
  readable_from_ = entry;
}

void LinkCheck::sent(Index entry, const Shipment& shipment) {
  const std::lock_guard lock{mutex_};
  sent_.emplace_back(entry, shipment);
  read_through_ = entry;
  match();
}

void LinkCheck::received(const Arrivals& arrivals) {
  const std::lock_guard lock{mutex_};
  if (arrivals.bundle.count == 0 && arrivals.lacking.empty() && !received_.empty() &&
      received_.back().through == arrivals.after) {
    received_.back().through = arrivals.through;  // An idle link takes no memory.
  } else {
    received_.push_back(arrivals);
  }
  match();
}

void LinkCheck::match() {
  for (; !received_.empty() && received_.front().through <= read_through_; received_.pop_front()) {
    const Arrivals& arrivals = received_.front();
    Bundle sent;
    for (; !sent_.empty() && sent_.front().first <= arrivals.through; sent_.pop_front()) {
      const auto& [entry, shipment] = sent_.front();
      if (entry <= arrivals.after) continue;
      sent.add(shipment.in_order);
      const auto range = std::ranges::lower_bound(arrivals.lacking, entry, {}, &history::Range::through);
      if (range != arrivals.lacking.end() && range->after < entry) {
        overtaken_ += shipment.overtakable.count;
      } else {
        sent.add(shipment.overtakable);
      }
    }
    if (sent.count == arrivals.bundle.count && sent.sum == arrivals.bundle.sum) continue;
    if (arrivals.after + 1 < readable_from_ && sent.count < arrivals.bundle.count) {
      unmatched_ += arrivals.bundle.count;
      last_unmatched_ = arrivals.clock;
      continue;
    }
    violations_.add(
        {Promise::delivery, to_, arrivals.entry,
         fmt::format("the {} messages that arrived from entries {} to {} of shard {} are not the "
                     "{} that it emitted there",
                     arrivals.bundle.count, arrivals.after + 1, arrivals.through, from_, sent.count)});
  }
}

std::uint64_t LinkCheck::finish(Findings& findings) {
  read_through_ = findings.shards[from_].last;
  if (read_through_ == 0) readable_from_ = read_through_ = std::numeric_limits<Index>::max();
  match();
  if (may_go_on_) {
    for (const Arrivals& arrivals : received_) unmatched_ += arrivals.bundle.count;
    if (!received_.empty()) sent_.clear();  // They are among those.
  } else if (!received_.empty()) {
    violations_.add({Promise::content, to_, received_.front().entry,
                     fmt::format("it accepted entry {} of shard {}, whose history ends at {}",
                                 received_.back().through, from_, read_through_)});
  }
  findings.violations.add(violations_);
  Coverage& receiver = findings.shards[to_];
  receiver.messages_unchecked += unmatched_;
  receiver.checked_after = std::max(receiver.checked_after, last_unmatched_);

  std::uint64_t on_the_way = overtaken_;
  for (const auto& [entry, shipment] : sent_)
    on_the_way += shipment.in_order.count + shipment.overtakable.count;
  return on_the_way;
}

}  // namespace tw::audit
