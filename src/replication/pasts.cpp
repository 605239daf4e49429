#include "replication/pasts.hpp"

#include <boost/container_hash/hash.hpp>

namespace tw::replication {

std::uint64_t digest_of(const Starts& starts) { return boost::hash_value(starts) | 1U; }

bool Pasts::note(CopyId from, const Report& report) {
  Past& past = peers_[from];
  if (report.starts) {
    past.starts = *report.starts;
    past.digest = digest_of(past.starts);
  } else if (past.digest == 0 || report.answers.starts_held != past.digest) {
    return false;
  }
  past.roster = report.roster;
  past.joined_as = report.start;
  return true;
}

const Starts& Pasts::starts_on(CopyId copy) const {
  return copy == local_.settings().self ? local_.starts() : peers_[copy].starts;
}

Pasts::Verdict Pasts::verdict(CopyId own, CopyId other) const {
  const std::vector<StartNumber>& made = starts_on(own)[own];
  const std::vector<StartNumber>& told = starts_on(other)[own];
  const auto comparable =
      made.size() < storage::starts_kept ? told.begin() : std::ranges::lower_bound(told, made.front());
  if (!told.empty() && comparable == told.end()) return Verdict::forgotten;
  return std::includes(made.begin(), made.end(), comparable, told.end()) ? Verdict::known : Verdict::lacking;
}

bool Pasts::has_heard_all() const {
  return std::ranges::all_of(local_.peers(), [&](CopyId peer) { return peers_[peer].digest != 0; });
}

bool Pasts::is_current(CopyId own, CopyId other) const {
  const Roster& roster = other == local_.settings().self ? local_.roster() : peers_[other].roster;
  const StartNumber start = peers_[own].joined_as;
  // A higher number may be a rival's. With two copies nothing else would show a fork, so that is doubted too.
  return start != 0 && (roster[own] <= start || local_.peers().size() == 1);
}

std::optional<Stranger> Pasts::judge(CopyId copy) const {
  using Sign = Stranger::Sign;
  if (peers_[copy].joined_as != 0 || !has_heard_all()) return std::nullopt;

  std::size_t forgotten = 0;
  std::size_t lacking = 0;
  CopyId lacker = copy;
  bool is_old = true;
  for (CopyId other = 0; other < local_.settings().copies; ++other) {
    if (other == copy) continue;
    const Verdict theirs = verdict(other, copy);
    if (theirs == Verdict::forgotten) ++forgotten;
    if (theirs == Verdict::lacking) {
      ++lacking;
      lacker = other;
    }
    is_old = is_old && verdict(copy, other) == Verdict::lacking;
  }

  const std::size_t others = local_.peers().size();
  if (forgotten > 0 && forgotten + lacking == others) return Stranger{copy, Sign::forgotten};
  if (lacking > 1) return Stranger{copy, Sign::unknown_to_both};
  // One disk that lacks a start may simply be old. But of two in one history, the older knows nothing that
  // the newer lacks.
  if (lacking == 1 && (is_old || is_current(lacker, copy))) return Stranger{copy, Sign::forked, lacker};
  return std::nullopt;
}

}  // namespace tw::replication
