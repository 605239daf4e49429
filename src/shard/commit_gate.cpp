#include "shard/commit_gate.hpp"

#include "base/error.hpp"

namespace tw::shard {

std::size_t CommitGate::seal(order::News news, Time now) {
  SharedBytes batch;
  if (!batch_.empty()) {
    if (batch_.noteworthy()) noted_ = open_index();
    batch = std::make_shared<const Bytes>(batch_.seal({now, round_, noted_}));
    invariant(consensus_.propose(batch, needed_from_) == ++sealed_,
              "the log has an entry that its leader did not write");
  }
  const std::size_t size = batch ? batch->size() : 0;
  waiting_bytes_ += size;
  if (batch || !news.empty() || !actions_.empty()) {
    waiting_.push_back({sealed_, std::move(batch), std::move(news), std::exchange(actions_, {})});
  }
  return size;
}

std::optional<CommitGate::Cleared> CommitGate::take_cleared() {
  if (waiting_.empty() || waiting_.front().index > consensus_.committed()) return std::nullopt;
  Cleared cleared = std::move(waiting_.front());
  waiting_.pop_front();
  if (cleared.batch) waiting_bytes_ -= cleared.batch->size();
  released_ = cleared.index;
  return cleared;
}

}  // namespace tw::shard
