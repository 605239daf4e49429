#include "audit/committed.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <utility>

#include "audit/fingerprint.hpp"

namespace tw::audit {
namespace {

// For each copy; at a thousand entries a second this is far more than the default replay window.
constexpr std::size_t most_uncompared = 1U << 20U;

}  // namespace

CommittedReader::CommittedReader(ShardId shard, std::vector<std::unique_ptr<Copy>> copies,
                                 std::size_t planned, bool compare)
    : shard_(shard), holders_(copies.size()), majority_(planned / 2 + 1), compare_(compare) {
  for (std::size_t position = 0; position < copies.size(); ++position)
    holders_[position].copy = std::move(copies[position]);
}

void CommittedReader::look(bool at_rest) {
  at_rest_ = at_rest;
  Term newest = 0;
  for (Holder& holder : holders_) {
    holder.extent = holder.copy->look(at_rest);
    newest = std::max(newest, holder.extent.last_term);
  }

  std::vector<Index> ends;
  for (Holder& holder : holders_) {
    holder.current = holder.holds(holder.extent.last) && holder.extent.last_term == newest;
    // One that got those entries in a later term may have voted for a leader that has yet to replace them.
    if (holder.current && (at_rest || holder.extent.ballot_term <= newest))
      ends.push_back(holder.extent.last);
  }
  std::ranges::sort(ends, std::greater{});
  const std::size_t needed = at_rest ? 1 : majority_;
  reach_ = ends.size() < needed ? 0 : ends[needed - 1];
  for (Holder& holder : holders_) compare(holder);
  if (!at_rest && reach_ == 0) return;
  if (std::exchange(newest_, newest) != newest || at_rest) confirm_last();
  if (at_rest) return;
  choose_source();
  reach_ = std::min(reach_, holders_.front().extent.last);
}

void CommittedReader::choose_source() {
  const auto end = [](const Holder& holder) { return holder.current ? holder.extent.last : 0; };
  if (end(holders_.front()) > last_.index || reach_ <= last_.index) return;
  std::iter_swap(holders_.begin(), std::ranges::max_element(holders_, {}, end));
}

void CommittedReader::confirm_last() {
  if (last_.index == 0) return;
  if (reach_ < last_.index && std::ranges::none_of(holders_, [&](const Holder& holder) {
        return holder.extent.last >= last_.index;
      })) {
    flag(Promise::delivery, last_.index, "it was committed, and now no copy has it");
    last_.index = reach_;
    last_.term = 0;
    return;
  }
  for (Holder& holder : holders_) {
    if (!holder.current || !holder.holds(last_.index)) continue;
    const std::optional<storage::Entry> entry = holder.copy->read(last_.index);
    if (!entry || last_.term == 0 || entry->term == last_.term) return;
    flag(Promise::content, last_.index,
         fmt::format("it was committed in term {}, and replaced in term {}", last_.term, entry->term));
    last_.term = entry->term;
    return;
  }
}

std::optional<storage::Entry> CommittedReader::next() {
  Index index = reach_ + 1;
  for (const Holder& holder : holders_) {
    if (holder.current && holder.extent.last > last_.index)
      index = std::min(index, std::max(holder.extent.first, last_.index + 1));
  }
  if (index > reach_) return std::nullopt;

  // Each try at a damaged stretch is slow.
  if (at_rest_ && holders_.front().copy->damage())
    std::ranges::stable_partition(holders_, [](const Holder& holder) { return !holder.copy->damage(); });
  std::optional<storage::Entry> best;
  const Holder* source = nullptr;
  for (Holder& holder : holders_) {
    if (!holder.current || !holder.holds(index) || (best && !best->thin)) continue;
    if (std::optional<storage::Entry> entry = holder.copy->read(index)) {
      best = std::move(entry);
      source = &holder;
    }
  }
  cut_short_ = !best;
  if (!best) return std::nullopt;

  last_ = {index, best->term, compare_ ? fingerprint(*best->payload) : 0};
  for (Holder& holder : holders_) {
    if (!compare_ || best->thin || &holder == source || (holder.extent.last == 0 && holder.copy->is_spare()))
      continue;
    holder.uncompared.push_back(last_);
    if (holder.uncompared.size() > most_uncompared) holder.uncompared.pop_front();
    compare(holder);
  }
  return best;
}

void CommittedReader::compare(Holder& holder) {
  for (; !holder.uncompared.empty() && holder.uncompared.front().index <= holder.extent.last;
       holder.uncompared.pop_front()) {
    const Seen& seen = holder.uncompared.front();
    if (!holder.holds(seen.index) || holder.copy->damage()) continue;
    if (!at_rest_) return;
    const std::optional<storage::Entry> entry = holder.copy->read(seen.index);
    if (!entry || entry->thin) continue;
    // A stale copy may hold a tail that was never committed. A current one may not.
    if (entry->term == seen.term ? fingerprint(*entry->payload) == seen.fingerprint : !holder.current)
      continue;
    flag(Promise::content, seen.index,
         fmt::format("the copy on {} differs from another", holder.copy->name()));
  }
}

std::vector<std::string> CommittedReader::damage() const {
  std::vector<std::string> all;
  for (const Holder& holder : holders_) {
    if (const std::optional<std::string> damage = holder.copy->damage())
      all.push_back(fmt::format("the copy on {} cannot be read: {}", holder.copy->name(), *damage));
  }
  return all;
}

Violations CommittedReader::finish() {
  // Whatever is committed is on one of any majority of the copies.
  const auto opened = std::ranges::count_if(holders_, [](const Holder& holder) {
    return holder.extent.last > 0 || (!holder.copy->damage() && !holder.copy->is_missing());
  });
  const bool made_up = !cut_short_ && std::ranges::none_of(holders_, [](const Holder& holder) {
    return holder.copy->is_refused();
  }) && std::cmp_greater_equal(opened, majority_);
  if (compare_ || !made_up) {
    for (std::string& text : damage()) flag(Promise::delivery, 0, std::move(text));
  }
  return std::move(violations_);
}

void CommittedReader::flag(Promise promise, Index entry, std::string text) {
  violations_.add({promise, shard_, entry, std::move(text)});
}

}  // namespace tw::audit
