#include "shard/retain/fetch.hpp"

#include <algorithm>

#include "model/link_timing.hpp"
#include "shard/scheduler.hpp"

namespace tw::shard {
namespace {

/// An answer costs the other copy a quantum, so this leaves it the live work's share of its thread.
constexpr Duration between_questions = Scheduler::live_share * Scheduler::quantum;

}  // namespace

std::vector<storage::Entry> Fetched::take_entries() {
  std::vector<storage::Entry> entries;
  for (Item& item : std::exchange(items, {})) {
    entries.push_back({first + entries.size(), item.term, item.needed_from, item.thin,
                       std::make_shared<const Bytes>(std::move(item.payload))});
  }
  return entries;
}

Fetched read_range(const Fetch& question, storage::Log& log, Index last, const Quantum& quantum,
                   const std::function<Bytes(const Bytes&)>& keep) {
  Fetched answer{question, std::max(question.first, log.first())};
  last = std::min({last, question.last, log.last()});
  while (answer.first + answer.items.size() <= last) {
    const std::optional<storage::Entry> entry = log.read(answer.first + answer.items.size());
    if (entry) answer.items.push_back({entry->term, entry->needed_from, entry->thin, keep(*entry->payload)});
    if (!entry || quantum.is_over()) break;
  }
  answer.at_end = answer.first + answer.items.size() > last;
  return answer;
}

std::optional<WorkerAddress> Fetcher::poll(Duration now) {
  if (give_up_at_ && now >= *give_up_at_) turn_to_next(now);
  if (exhausted() || now < ask_at_) return std::nullopt;
  ask_at_ = now + link::keepalive;
  if (!give_up_at_) give_up_at_ = now + patience;
  return copies_.front();
}

void Fetcher::on_answer(WorkerAddress from, Outcome outcome, Duration now) {
  if (outcome == Outcome::progress) {
    failures_ = 0;
    give_up_at_.reset();
  } else if (exhausted() || from != copies_.front()) {
    return;
  }
  if (outcome == Outcome::lacking) return turn_to_next(now);
  ask_at_ = now + between_questions;
}

void Fetcher::turn_to_next(Duration now) {
  std::ranges::rotate(copies_, copies_.begin() + 1);
  ++failures_;
  give_up_at_.reset();
  ask_at_ = now;
}

std::vector<WorkerAddress> other_copies(const ShardSpec& spec, NodeId self) {
  std::vector<WorkerAddress> copies = spec.copies;
  std::erase_if(copies, [self](WorkerAddress copy) { return copy.node == self; });
  return copies;
}

}  // namespace tw::shard
