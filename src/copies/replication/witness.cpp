#include "replication/witness.hpp"

#include <fmt/format.h>

#include "tagwarden/codec.hpp"

namespace tw::replication {
namespace {

template <class Test>
bool any_other(const Disks& disks, CopyId copy, const Test& test) {
  return std::ranges::any_of(disks,
                             [&](const auto& disk) { return &disk != &disks[copy] && disk && test(*disk); });
}

/// The last entry that both logs are known to hold.
Position last_shared(const Evidence& one, const Evidence& other) {
  Position last;
  for (const EntryStamp& stamp : one.stamps) {
    if (std::ranges::count(other.stamps, stamp) > 0) last = std::max(last, stamp.position);
  }
  return last;
}

bool knows_writer(const Disks& disks, CopyId witness, CopyId copy) {
  return witness != copy && disks[witness] && disks[copy] &&
         std::ranges::count(disks[witness]->starts[copy], disks[copy]->wrote_as) > 0;
}

/// Among five copies it is usual for some to have missed each other's starts, so that shows nothing.
bool are_three(const Disks& disks) {
  const auto is_at_hand = [](const auto& disk) { return disk.has_value(); };
  return std::ranges::none_of(disks.begin() + movable_copies, disks.end(), is_at_hand);
}

/// Whether the other two have run on together, unknown to this disk, beside an earlier snapshot of it.
bool were_tried_with_its_snapshot(const Disks& disks, CopyId copy) {
  if (!are_three(disks)) return false;
  const Evidence& disk = *disks[copy];
  const CopyId one = (copy + 1) % movable_copies;
  const CopyId other = third_beside(copy, one);
  const auto knows_a_shorter_log = [&](const Evidence& peer) {
    return std::ranges::any_of(peer.endings[copy], [&](const storage::Ending& ending) {
      return ending.writer == disk.wrote_as && ending.end < disk.end;
    });
  };
  return knows_writer(disks, one, other) && knows_writer(disks, other, one) &&
         !knows_writer(disks, copy, one) && !knows_writer(disks, copy, other) &&
         any_other(disks, copy, knows_a_shorter_log);
}

bool witnesses(const Disks& disks, CopyId witness, CopyId copy) {
  return knows_writer(disks, witness, copy) && !were_tried_with_its_snapshot(disks, copy);
}

/// Whether the third log is known to count, though it and these two know nothing of each other's last runs.
bool are_of_another_history(const Disks& disks, CopyId one, CopyId other) {
  if (!are_three(disks)) return false;
  const CopyId third = third_beside(one, other);
  const auto is_stranger = [&](CopyId copy) {
    return !disks[copy]->is_accepted && disks[copy]->wrote_as != 0 && !witnesses(disks, copy, third) &&
           !witnesses(disks, third, copy);
  };
  return disks[third] && disks[third]->is_accepted && disks[third]->wrote_as != 0 && is_stranger(one) &&
         is_stranger(other);
}

/// Whether its writer is from before all that `other` remembers, and it knows no start that `other` denies.
bool is_forgotten_by(const Evidence& other, const Evidence& disk, CopyId copy) {
  const auto is_too_early = [&](CopyId of, storage::StartNumber start) {
    return !other.starts[of].empty() && count_of(start) < count_of(std::ranges::min(other.starts[of]));
  };
  for (CopyId peer = 0; peer < max_copies; ++peer) {
    if (disk.starts[peer].empty()) continue;
    const storage::StartNumber last = disk.starts[peer].back();
    if (std::ranges::count(other.starts[peer], last) == 0 && !is_too_early(peer, last)) return false;
  }
  return is_too_early(copy, disk.wrote_as);
}

// A higher term may come from two disks of one bench. They are accepted only if they gave this place up
// there.
bool covers(const Evidence& other, const Evidence& disk, CopyId copy) {
  const bool rank_decides = disk.wrote_as == 0 || is_forgotten_by(other, disk, copy) ||
                            (other.is_accepted && other.places[copy].stage != Place::Stage::vacant);
  return (rank_decides ? other.end : last_shared(disk, other)) >= disk.end;
}

bool log_counts(const Disks& disks, CopyId copy) {
  const Evidence& disk = *disks[copy];
  if (disk.is_accepted) return true;
  if (disk.wrote_as == 0) {
    // A run elsewhere ends in a term of its own, and lacks what the others have saved meanwhile.
    const auto shares_its_term = [&](const Evidence& other) {
      return last_shared(disk, other).term == disk.end.term;
    };
    const auto has_more = [&](const Evidence& other) { return last_shared(disk, other) < other.end; };
    return any_other(disks, copy, shares_its_term) || !any_other(disks, copy, has_more);
  }
  for (CopyId other = 0; other < max_copies; ++other) {
    if (witnesses(disks, other, copy) && !are_of_another_history(disks, copy, other)) return true;
  }
  const auto is_written = [](const Evidence& other) { return other.wrote_as != 0 || other.end.index > 0; };
  return !any_other(disks, copy, is_written);
}

}  // namespace

EntryStamp stamp_of(const storage::Entry& entry) {
  ByteView payload = *entry.payload;
  return {{entry.term, entry.index}, from_bytes<std::uint64_t>(take(payload, sizeof(std::uint64_t)))};
}

LogVerdict judge_log(const Disks& disks, CopyId copy) {
  if (log_counts(disks, copy)) return LogVerdict::counts;
  Places places{};
  bool is_covered = false;
  for (CopyId other = 0; other < max_copies; ++other) {
    if (!disks[other] || !log_counts(disks, other)) continue;
    places = later_of(places, disks[other]->places);
    is_covered |= covers(*disks[other], *disks[copy], copy);
  }
  // A move that no other disk knows of puts it ahead too.
  return is_covered && have_same_holders(later_of(places, disks[copy]->places), places)
             ? LogVerdict::set_aside
             : LogVerdict::refused;
}

std::optional<std::string> find_refusal(const Disks& disks,
                                        const std::function<std::string(CopyId)>& name_of) {
  std::vector<std::string> names;
  for (CopyId copy = 0; copy < max_copies; ++copy) {
    if (disks[copy] && judge_log(disks, copy) == LogVerdict::refused) names.push_back(name_of(copy));
  }
  if (names.empty()) return std::nullopt;
  return fmt::format(
      "no other disk knows the run that wrote the log of {}. If a disk has run elsewhere, as a backup that "
      "was tried out, replace it, and if two have, replace both at once. Also replace a disk named here that "
      "was put back from an old copy. Otherwise another is old or lost: start the node whose disk is current "
      "with --vouch",
      fmt::join(names, ", nor that of "));
}

}  // namespace tw::replication
