#include "replication/pasts.hpp"

#include <fmt/core.h>

#include <boost/container_hash/hash.hpp>

namespace tw::replication {
namespace {

enum class Verdict : std::uint8_t { known, lacking, forgotten };

/// What `own`'s disk says to the starts of `own` that are on `other`'s.
Verdict verdict(const DiskTraces& disks, CopyId own, CopyId other) {
  const std::vector<StartNumber>& made = disks[own]->starts[own];
  const std::vector<StartNumber>& told = disks[other]->starts[own];
  const auto comparable =
      made.size() < storage::starts_kept ? told.begin() : std::ranges::lower_bound(told, made.front());
  if (!told.empty() && comparable == told.end()) return Verdict::forgotten;
  return std::includes(made.begin(), made.end(), comparable, told.end()) ? Verdict::known : Verdict::lacking;
}

/// Whether `test` holds for every other disk that is at hand.
template <class Test>
bool all_others(const DiskTraces& disks, CopyId copy, const Test& test) {
  for (CopyId other = 0; other < max_copies; ++other) {
    if (other != copy && disks[other] && !test(*disks[other])) return false;
  }
  return true;
}

/// Whether no disk but that of `holder` has this start of `of`, though each would remember it.
bool is_only_on(const DiskTraces& disks, CopyId holder, CopyId of, StartNumber start) {
  return all_others(disks, holder, [&](const Traces& disk) {
    const std::vector<StartNumber>& known = disk.starts[of];
    return (known.size() < storage::starts_kept || start > known.front()) &&
           !std::ranges::binary_search(known, start);
  });
}

bool alone_knows_its_last_start(const DiskTraces& disks, CopyId copy) {
  const std::vector<StartNumber>& own = disks[copy]->starts[copy];
  return !own.empty() && all_others(disks, copy, [&](const Traces& disk) {
    return !std::ranges::binary_search(disk.starts[copy], own.back());
  });
}

/// Whether the disk has been started in a way that no other can confirm, as any backup that was tried has.
bool has_unconfirmed_start(const DiskTraces& disks, CopyId copy) {
  return alone_knows_its_last_start(disks, copy) ||
         std::ranges::any_of(disks[copy]->starts[copy],
                             [&](StartNumber start) { return is_only_on(disks, copy, copy, start); });
}

/// Whether a log has gone past a committed entry without it, as none does in one history.
bool has_bypassed(const Outline& outline, Position committed) {
  if (committed.index == 0 || outline.empty() || outline.front() <= committed) return false;
  for (const Position entry : outline) {
    if (entry.term <= committed.term) return entry < committed;
    if (entry.index <= committed.index) return true;
  }
  return false;
}

/// Whether `own` has forgotten the last starts of it that `other` knows, but perhaps for one claim. The marks
/// that followed that claim may be lower, and so have gone before it.
bool has_all_but_forgotten(const DiskTraces& disks, CopyId own, CopyId other) {
  const std::vector<StartNumber>& made = disks[own]->starts[own];
  const std::vector<StartNumber>& told = disks[other]->starts[own];
  return made.size() == storage::starts_kept && !told.empty() && told.back() <= made.front();
}

/// A disk of `other` that lacks a vouched start is older than that start, if there is one history. So its log
/// cannot go further than the one that was vouched for.
bool has_run_beside_another(const DiskTraces& disks, CopyId copy, CopyId other) {
  std::size_t unknown = 0;
  for (const storage::Vouch& vouch : disks[copy]->vouches[other]) {
    if (!is_only_on(disks, copy, other, vouch.mark)) continue;
    if (disks[other]->end > vouch.end) return true;
    ++unknown;
  }
  // The first is no longer kept. A blank disk shows nothing, and without a third any old one looks like this.
  return unknown == storage::vouches_kept && disks[other]->end.index > 0 &&
         std::ranges::all_of(disks, [](const auto& disk) { return disk.has_value(); });
}

/// Finds a disk that the signs point to, and not to another as well.
std::optional<Stranger> single_out(const DiskTraces& disks, CopyId copy,
                                   const std::function<bool(CopyId)>& is_current) {
  using Sign = Stranger::Sign;
  std::size_t others = 0;
  std::size_t forgotten = 0;
  std::size_t lacking = 0;
  CopyId lacker = copy;
  bool is_old = true;
  for (CopyId other = 0; other < max_copies; ++other) {
    if (other == copy || !disks[other]) continue;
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

  // An earlier release kept no starts. But the others' disks are later, so they have all that it committed.
  const Traces& disk = *disks[copy];
  const auto is_behind = [&](const Traces& later) { return later.end.index > 0 && later.end < disk.end; };
  if (others > 0 && is_old && disk.starts[copy].empty() && all_others(disks, copy, is_behind))
    return Stranger{copy, Sign::old_but_ahead};
  return std::nullopt;
}

/// Finds a disk that has run with one other copy, whose present disk shows no start that the trial lacks.
std::optional<Stranger> find_trial_of_two(const DiskTraces& disks, CopyId copy) {
  if (!has_unconfirmed_start(disks, copy)) return std::nullopt;
  for (CopyId other = 0; other < max_copies; ++other) {
    if (other == copy || !disks[other]) continue;
    if (has_all_but_forgotten(disks, other, copy)) return Stranger{copy, Stranger::Sign::forgotten};
    if (has_run_beside_another(disks, copy, other)) return Stranger{copy, Stranger::Sign::ran_beside, other};
    if (has_bypassed(disks[copy]->outline, disks[other]->committed))
      return Stranger{copy, Stranger::Sign::forked, other};
  }
  return std::nullopt;
}

}  // namespace

std::optional<Stranger> judge_disk(const DiskTraces& disks, CopyId copy,
                                   const std::function<bool(CopyId)>& is_current) {
  if (const std::optional<Stranger> found = single_out(disks, copy, is_current)) return found;
  // Two have forked, and the third was away for both histories. Either may be the one that ran elsewhere.
  for (CopyId other = 0; other < max_copies; ++other) {
    if (other != copy && disks[other] && verdict(disks, copy, other) == Verdict::lacking &&
        verdict(disks, other, copy) == Verdict::lacking && !single_out(disks, other, {}))
      return Stranger{copy, Stranger::Sign::forked, other};
  }
  return find_trial_of_two(disks, copy);
}

std::optional<Stranger> judge_without_third(const DiskTraces& disks, CopyId copy) {
  if (!alone_knows_its_last_start(disks, copy)) return std::nullopt;
  for (CopyId other = 0; other < max_copies; ++other) {
    if (other != copy && disks[other] && verdict(disks, other, copy) == Verdict::lacking &&
        disks[other]->end < disks[copy]->end)
      return Stranger{copy, Stranger::Sign::ran_beside, other};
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
  if (stranger.sign == Stranger::Sign::ran_beside) {
    return fmt::format(
        "the disk of {0} has run beside another disk of {1}. If it has run elsewhere, as a backup that was "
        "tried out, replace it. If that of {1} was restored instead, vouch for {0}",
        name, name_of(stranger.other));
  }
  if (stranger.sign == Stranger::Sign::old_but_ahead) {
    return fmt::format(
        "the disk of {} is from before the upgrade, yet ahead of the others, as a backup that was tried out "
        "is: replace it",
        name);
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
  past.vouches = report.vouches;
  past.end = report.own_end;
  past.committed = report.committed;
  past.outline = report.outline;
  past.roster = report.roster;
  past.joined_as = report.start;
  return true;
}

const Starts& Pasts::starts_on(CopyId copy) const {
  return copy == local_.settings().self ? local_.starts() : peers_[copy].starts;
}

Traces Pasts::traces_on(CopyId copy) const {
  if (copy == local_.settings().self)
    return {local_.starts(), local_.vouches(), local_.own_end(), local_.saved_commit(),
            outline_of(local_.log())};
  const Past& past = peers_[copy];
  return {past.starts, past.vouches, past.end, past.committed, past.outline};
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
  DiskTraces disks{};
  for (CopyId each = 0; each < local_.settings().copies; ++each) disks[each].emplace(traces_on(each));
  return judge_disk(disks, copy, [&](CopyId other) { return is_current(other, copy); });
}

}  // namespace tw::replication
