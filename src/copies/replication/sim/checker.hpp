#pragma once

#include <array>
#include <map>
#include <vector>

#include "replication/consensus.hpp"
#include "replication/sim/memory_log.hpp"

namespace tw::replication::sim {

/// A payload starts with a number that no other has, and thinning keeps only that.
inline constexpr std::size_t thin_payload_bytes = sizeof(std::uint64_t);

/// Remembers all that any copy has called committed, and throws Error when a copy goes against it.
class Checker {
 public:
  struct Life {
    std::uint64_t number = 0;
    Index committed = 0;
  };

  explicit Checker(bool pinned) : pinned_(pinned) {}

  void on_start(CopyId copy) { lives_[copy] = {.number = ++starts_}; }
  Life& life(CopyId copy) { return lives_[copy]; }
  void check(CopyId copy, const Consensus& consensus, const MemoryLog& log);
  [[nodiscard]] Index committed() const { return history_.size(); }
  [[nodiscard]] bool covered_by(const MemoryLog::Image& disk) const;

 private:
  struct Content {
    Term term = 0;
    Index needed_from = 0;
    std::uint64_t number = 0;
    friend bool operator==(const Content&, const Content&) = default;
  };
  struct Fact {
    Content content;
    Term committed_in = 0;
  };

  static Content content_of(const storage::Entry& entry);
  void check_commits(CopyId copy, const Consensus& consensus, const MemoryLog& log);
  void check_leader(CopyId copy, Term term, const MemoryLog& log);

  bool pinned_;
  std::vector<Fact> history_;
  std::array<Life, max_copies> lives_;
  std::uint64_t starts_ = 0;
  std::map<Term, std::uint64_t> leaders_;  // The life that led each term.
};

}  // namespace tw::replication::sim
