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
  const auto is_witness = [&](const Evidence& other) {
    return std::ranges::count(other.starts[copy], disk.wrote_as) > 0;
  };
  const auto is_written = [](const Evidence& other) { return other.wrote_as != 0 || other.end.index > 0; };
  return any_other(disks, copy, is_witness) || !any_other(disks, copy, is_written);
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
    is_covered |= disks[other]->end >= disks[copy]->end;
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
      "was tried out, replace it. If none has, another is old or lost: start the node whose disk is current "
      "with --vouch",
      fmt::join(names, ", nor that of "));
}

}  // namespace tw::replication
