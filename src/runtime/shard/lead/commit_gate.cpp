#include "shard/lead/commit_gate.hpp"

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
  uncommitted_bytes_ += size;
  if (batch || !actions_.empty()) uncommitted_.push_back({sealed_, size, std::exchange(actions_, {})});
  if (batch || !news.empty()) waiting_.push_back({sealed_, std::move(batch), std::move(news)});
  unawaited_actions_ = 0;
  ++turnovers_;
  return size;
}

std::vector<history::Quarantine> CommitGate::drop_open_batch() {
  std::vector<history::Quarantine> quarantines;
  history::scan_records(batch_.view(), [&](const history::Quarantine& note) { quarantines.push_back(note); });
  batch_.clear();
  actions_.clear();
  unawaited_actions_ = 0;
  ++turnovers_;
  return quarantines;
}

Time CommitGate::waiting_since() const {
  const auto oldest =
      std::ranges::find_if(waiting_, [](const Cleared& each) { return each.batch != nullptr; });
  if (oldest == waiting_.end()) return forever;
  ByteView batch = *oldest->batch;
  return history::take_header(batch).sealed;
}

std::optional<CommitGate::Cleared> CommitGate::take_cleared() {
  if (waiting_.empty() || waiting_.front().index > consensus_.committed()) return std::nullopt;
  Cleared cleared = std::move(waiting_.front());
  waiting_.pop_front();
  let_out_ = cleared.index;
  return cleared;
}

bool CommitGate::run_committed() {
  bool ran = false;
  while (!uncommitted_.empty() && uncommitted_.front().index <= let_out_) {
    const Uncommitted done = std::move(uncommitted_.front());
    uncommitted_.pop_front();
    uncommitted_bytes_ -= done.bytes;
    released_ = done.index;
    for (const auto& action : done.actions) action();
    ran |= !done.actions.empty();
  }
  return ran;
}

}  // namespace tw::shard
