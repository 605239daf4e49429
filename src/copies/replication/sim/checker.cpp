#include "replication/sim/checker.hpp"

#include "tagwarden/codec.hpp"

namespace tw::replication::sim {

Checker::Content Checker::content_of(const storage::Entry& entry) {
  if (entry.thin != (entry.payload->size() == thin_payload_bytes)) {
    throw Error("entry {} is wrong about being thin", entry.index);
  }
  return {entry.term, entry.needed_from,
          from_bytes<std::uint64_t>(ByteView(*entry.payload).first(thin_payload_bytes))};
}

void Checker::check(CopyId copy, const Consensus& consensus, const MemoryLog& log) {
  check_commits(copy, consensus, log);
  if (consensus.leading()) check_leader(copy, consensus.term(), log);
}

bool Checker::covered_by(const MemoryLog::Image& disk) const {
  if (committed() <= disk.base) return true;
  return committed() <= disk.last() && disk.at(committed()).term == history_.back().content.term;
}

void Checker::check_commits(CopyId copy, const Consensus& consensus, const MemoryLog& log) {
  const Index now = consensus.committed();
  const Index before = std::exchange(lives_[copy].committed, now);
  if (now < before || now > log.last())
    throw Error("copy {}'s commit index went from {} to {}", copy, before, now);
  if (now > committed() && !consensus.leading())
    throw Error("copy {} committed {} without leading", copy, now);
  for (Index index = std::max(before + 1, log.first()); index <= now; ++index) {
    const Content content = content_of(log.contents().at(index));
    if (index > committed()) history_.push_back({content, consensus.term()});
    if (history_.at(index - 1).content != content)
      throw Error("copy {} changed committed entry {}", copy, index);
  }
}

void Checker::check_leader(CopyId copy, Term term, const MemoryLog& log) {
  const auto [leader, elected] = leaders_.try_emplace(term, lives_[copy].number);
  if (leader->second != lives_[copy].number) throw Error("term {} has two leaders", term);
  if (!elected) return;
  if (pinned_ && copy != 0) throw Error("copy {} leads a pinned shard", copy);
  if (log.first() > 1 && (log.last() < log.first() || log.needed_from() < log.first())) {
    throw Error("copy {} leads without all that the shard needs", copy);
  }
  for (Index index = log.first(); index <= committed(); ++index) {
    const Fact& fact = history_[index - 1];
    if (fact.committed_in > term) break;  // It won late, and is already deposed.
    if (index > log.last() || content_of(log.contents().at(index)) != fact.content) {
      throw Error("copy {} leads term {} without committed entry {}", copy, term, index);
    }
  }
}

}  // namespace tw::replication::sim
