#include "replication/pasts.hpp"

#include <fmt/core.h>

#include <boost/container_hash/hash.hpp>

namespace tw::replication {
namespace {

enum class Verdict : std::uint8_t { known, lacking, forgotten };

/// What `own`'s disk says to the starts of `own` that are on `other`'s.
Verdict verdict(const DiskStarts& disks, CopyId own, CopyId other) {
  const std::vector<StartNumber>& made = (*disks[own])[own];
  const std::vector<StartNumber>& told = (*disks[other])[own];
  const auto comparable =
      made.size() < storage::starts_kept ? told.begin() : std::ranges::lower_bound(told, made.front());
  if (!told.empty() && comparable == told.end()) return Verdict::forgotten;
  return std::includes(made.begin(), made.end(), comparable, told.end()) ? Verdict::known : Verdict::lacking;
}

/// Finds a disk that the signs point to, and not to another as well.
std::optional<Stranger> single_out(const DiskStarts& disks, CopyId copy,
                                   const std::function<bool(CopyId)>& is_current) {
  using Sign = Stranger::Sign;
  std::size_t others = 0;
  std::size_t forgotten = 0;
  std::size_t lacking = 0;
  CopyId lacker = copy;
  bool is_old = true;
  for (CopyId other = 0; other < max_copies; ++other) {
    if (other == copy || disks[other] == nullptr) continue;
    ++others;
    const Verdict theirs = verdict(disks, other, copy);
    if (theirs == Verdict::forgotten) ++forgotten;
    if (theirs == Verdict::lacking) {
      ++lacking;
      lacker = other;
    }
    is_old = is_old && verdict(disks, copy, other) == Verdict::lacking;
  }

  if (forgotten > 0 && forgotten + lacking == others) return Stranger{copy, Sign::forgotten};
  if (lacking > 1) return Stranger{copy, Sign::unknown_to_both};
  // One disk that lacks a start may simply be old. But of two in one history, the older knows nothing that
  // the newer lacks.
  if (lacking == 1 && (is_old || (is_current && is_current(lacker))))
    return Stranger{copy, Sign::forked, lacker};
  return std::nullopt;
}

}  // namespace

std::optional<Stranger> judge_disk(const DiskStarts& disks, CopyId copy,
                                   const std::function<bool(CopyId)>& is_current) {
  if (const std::optional<Stranger> found = single_out(disks, copy, is_current)) return found;
  // Two have forked, and the third was away for both histories. Either may be the one that ran elsewhere.
  for (CopyId other = 0; other < max_copies; ++other) {
    if (other != copy && disks[other] != nullptr && verdict(disks, copy, other) == Verdict::lacking &&
        verdict(disks, other, copy) == Verdict::lacking && !single_out(disks, other, {}))
      return Stranger{copy, Stranger::Sign::forked, other};
  }
  return std::nullopt;
}

std::string describe(const Stranger& stranger, const std::function<std::string(CopyId)>& name_of) {
  const std::string name = name_of(stranger.copy);
  if (stranger.sign == Stranger::Sign::forgotten) {
    return fmt::format("the disk of {} is too old to tell whether it has run elsewhere: replace it", name);
  }
  if (stranger.sign == Stranger::Sign::forked) {
    return fmt::format(
        "the disks of {} and {} have different histories. Replace the one that has run elsewhere, as a "
        "backup that was tried out",
        name, name_of(stranger.other));
  }
  return fmt::format(
      "the disk of {} knows of starts that the other two never made. If it has run elsewhere, as a backup "
      "that was tried out, replace it. If both others are old, vouch for it",
      name);
}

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
  if (peers_[copy].joined_as != 0 || !has_heard_all()) return std::nullopt;
  DiskStarts disks{};
  for (CopyId each = 0; each < local_.settings().copies; ++each) disks[each] = &starts_on(each);
  return judge_disk(disks, copy, [&](CopyId other) { return is_current(other, copy); });
}

}  // namespace tw::replication
