#include "change/carry_records.hpp"

#include <deque>

#include "audit/kept_incidents.hpp"
#include "folder/files.hpp"
#include "folder/incident_logs.hpp"

namespace tw::change {
namespace {

using history::CarriedPiece;
using history::Excerpt;

/// An export is one file, and is held in memory.
constexpr std::size_t most_bytes_per_node = std::size_t{1} << 30U;
/// As for the pages that a copy writes itself.
constexpr std::uint64_t largest_piece_bytes = 128 * std::uint64_t{1024};
constexpr std::uint64_t pieces_per_quota = 256;

std::size_t size_of(const Excerpt& excerpt) { return sizeof excerpt + excerpt.batch.size(); }
Time sealed(const Excerpt& excerpt) { return history::header_of(excerpt).sealed; }

/// Whether its shard had records before it.
bool follows_others(const Excerpt& excerpt) { return excerpt.before && excerpt.before->noted > 0; }

storage::Entry read_entry(storage::LogReader& log, Index index) {
  if (log.position() != index) log.seek(index);
  return log.next().value();
}

history::BatchHeader read_header(storage::LogReader& log, Index index) {
  const storage::Entry entry = read_entry(log, index);
  ByteView batch = *entry.payload;
  return history::take_header(batch);
}

/// Returns the last entry of the shard's log that the copy had looked at.
Index read_kept(storage::LogReader pages, SavedRecords& saved, std::string& trouble) {
  Index through = 0;
  for (Index index = pages.first(); index <= pages.last(); ++index) {
    try {
      auto page = history::read_page(*read_entry(pages, index).payload);
      std::ranges::move(page.excerpts, std::back_inserter(saved.kept));
      through = page.through;
      saved.is_partial = !page.missing.empty();
    } catch (const storage::Damaged& error) {
      trouble = error.what();
    }
  }
  return trouble.empty() ? through : 0;
}

/// Each header names the last noteworthy entry, so the others are not read.
void read_tail(storage::LogReader log, Index after, SavedRecords& saved) {
  if (log.last() < log.first()) return;
  saved.term = log.last_term();
  saved.last = log.last();
  Index index = read_header(log, log.last()).noted;
  while (index > after && index >= log.first()) {
    std::optional<history::BatchHeader> before;
    if (index > log.first()) before = read_header(log, index - 1);
    const storage::Entry entry = read_entry(log, index);
    if (!entry.thin) saved.tail.push_back({index, before, history::excerpt_of(*entry.payload)});
    saved.is_partial |= entry.thin;
    index = before ? before->noted : index - 1;
  }
  saved.is_partial |= index > after;
}

/// Returns whether any had to go.
bool keep_newest(std::vector<Excerpt>& excerpts, std::size_t most_bytes) {
  std::ranges::sort(excerpts, std::greater{}, &Excerpt::index);
  std::size_t bytes = 0;
  const auto first_dropped = std::ranges::find_if(
      excerpts, [&](const Excerpt& excerpt) { return (bytes += size_of(excerpt)) > most_bytes; });
  const bool drops = first_dropped != excerpts.end();
  excerpts.erase(first_dropped, excerpts.end());
  return drops;
}

struct Gathered {
  std::map<std::uint32_t, audit::CarriedGeneration> generations;
  std::uint32_t carried_from = 0;
  Time latest{};
};

/// Whether some shard's first records may have gone for lack of room, and not for their age.
bool was_crowded(const GenerationRecords& records) {
  struct Kept {
    const Excerpt* first = nullptr;
    std::uint64_t most_bytes = 0;
  };
  std::map<ShardId, Kept> shards;
  for (const SavedRecords& copy : records.copies) {
    Kept& kept = shards[copy.shard];
    std::uint64_t bytes = 0;
    for (const Excerpt& excerpt : copy.kept) {
      bytes += size_of(excerpt);
      if (kept.first == nullptr || excerpt.index < kept.first->index) kept.first = &excerpt;
    }
    kept.most_bytes = std::max(kept.most_bytes, bytes);
  }
  return std::ranges::any_of(shards, [&](const auto& shard) {
    const auto [first, bytes] = shard.second;
    if (first == nullptr || !audit::crowds(bytes, records.incident_quotas.at(shard.first))) return false;
    return history::is_carried_piece(*first) ? first->index > 1 : follows_others(*first);
  });
}

bool has_a_full_copy_of_each(const GenerationRecords& records) {
  std::map<ShardId, bool> has_one;
  for (const SavedRecords& copy : records.copies) has_one[copy.shard] |= !copy.is_partial && copy.last > 0;
  return std::ranges::all_of(has_one, [](const auto& shard) { return shard.second; });
}

Gathered gather(GenerationRecords records) {
  const bool is_whole = records.has_all_copies && has_a_full_copy_of_each(records) && !was_crowded(records);
  const auto rank = [](const SavedRecords& copy) { return std::pair{copy.term, copy.last}; };
  std::map<ShardId, std::pair<Term, Index>> best;
  for (const SavedRecords& copy : records.copies) best[copy.shard] = std::max(best[copy.shard], rank(copy));

  audit::CarriedRecords inherited;
  audit::CarriedGeneration ending{records.identity.plan_fingerprint, std::move(records.plan)};
  Gathered gathered;
  for (SavedRecords& copy : records.copies) {
    if (rank(copy) == best[copy.shard]) std::ranges::move(copy.tail, std::back_inserter(copy.kept));
    for (Excerpt& excerpt : std::exchange(copy.kept, {})) {
      gathered.latest = std::max(gathered.latest, sealed(excerpt));
      if (history::is_carried_piece(excerpt)) {
        inherited.add(excerpt);
      } else {
        ending.add(copy.shard, std::move(excerpt));
      }
    }
  }
  // Once a shard's first records have expired, so has whatever came before them.
  const bool outlived = std::ranges::any_of(
      ending.shards, [](const auto& shard) { return follows_others(shard.second.begin()->second); });
  const std::uint32_t generation = records.identity.generation;
  gathered.carried_from =
      is_whole ? inherited.carried_from().value_or(outlived ? 0 : generation) : generation + 1;
  gathered.generations = inherited.take();
  gathered.generations[generation] = std::move(ending);
  return gathered;
}

/// Adds an earlier generation's records. They close a gap only if none is left between them and the rest.
void add_earlier(Gathered& gathered, GenerationRecords records) {
  const bool adjoins = gathered.carried_from == records.identity.generation + 1;
  Gathered earlier = gather(std::move(records));
  if (adjoins) gathered.carried_from = earlier.carried_from;
  for (auto& [number, carried] : earlier.generations) {
    audit::CarriedGeneration& known = gathered.generations[number];
    known.plan_fingerprint = carried.plan_fingerprint;
    known.plan = std::move(carried.plan);
    for (auto& [shard, excerpts] : carried.shards) {
      for (auto& [index, excerpt] : excerpts) known.add(shard, std::move(excerpt));
    }
  }
}

/// The generation from which on, by these copies of `generation`, no unexpired record was left behind.
std::uint32_t first_carried(std::uint32_t generation, const std::vector<SavedRecords>& copies) {
  std::optional<std::uint32_t> first;
  bool outlived = false;
  for (const SavedRecords& copy : copies) {
    if (copy.kept.empty()) continue;
    outlived |= !copy.is_partial && follows_others(*std::ranges::min_element(copy.kept, {}, &Excerpt::index));
    for (const Excerpt& excerpt : copy.kept) {
      if (history::is_carried_piece(excerpt))
        first = std::max(first.value_or(0), history::unwrap(excerpt).carried_from);
    }
  }
  return first.value_or(outlived ? 0 : generation);
}

/// Makes one new shard's pieces.
class PieceCutter {
 public:
  PieceCutter(const Retention& retention, const Gathered& gathered)
      : retention_(retention),
        piece_bytes_(std::min(largest_piece_bytes, retention.incident_quota_bytes / pieces_per_quota)),
        carried_from_(gathered.carried_from),
        latest_(gathered.latest) {}

  void add_records(std::uint32_t generation, ShardId shard, std::map<Index, Excerpt> excerpts) {
    std::size_t bytes = piece_bytes_;
    for (auto& [index, excerpt] : excerpts) {
      if (later_by(sealed(excerpt), retention_.incidents) < latest_) continue;
      if (bytes >= piece_bytes_) {
        open_.push_back({.content = {carried_from_, generation, shard}});
        bytes = 0;
      }
      bytes += size_of(excerpt);
      open_.back().sealed = std::max(open_.back().sealed, sealed(excerpt));
      open_.back().content.excerpts.push_back(std::move(excerpt));
    }
  }

  /// Pages are dropped in order, so the plan follows its records.
  void end_generation(std::uint32_t generation, const audit::CarriedGeneration& carried) {
    if (open_.empty()) return;
    std::ranges::stable_sort(open_, {}, &OpenPiece::sealed);
    const Time end = open_.back().sealed;
    for (const OpenPiece& piece : std::exchange(open_, {})) add(piece.content, piece.sealed);
    for (std::size_t offset = 0; offset < carried.plan.size(); offset += piece_bytes_) {
      const ByteView piece =
          ByteView{carried.plan}.subspan(offset, std::min(piece_bytes_, carried.plan.size() - offset));
      add({.carried_from = carried_from_,
           .generation = generation,
           .plan_fingerprint = carried.plan_fingerprint,
           .plan_size = carried.plan.size(),
           .plan_offset = offset,
           .plan = {piece.begin(), piece.end()}},
          end);
    }
  }

  WrappedPieces finish() {
    wrapped_.push_back(history::wrap({carried_from_}, 0, latest_));
    WrappedPieces pieces{std::move_iterator{wrapped_.begin()}, std::move_iterator{wrapped_.end()}};
    for (Index index = 0; Excerpt & excerpt : pieces) excerpt.index = ++index;
    return pieces;
  }

 private:
  struct OpenPiece {
    CarriedPiece content;
    Time sealed = Time::min();
  };

  /// A copy would drop what is past the quota at once. Such a generation counts as left behind.
  void add(const CarriedPiece& piece, Time time) {
    bytes_ += size_of(wrapped_.emplace_back(history::wrap(piece, 0, time)));
    for (; wrapped_.size() > 1 && bytes_ > retention_.incident_quota_bytes; wrapped_.pop_front()) {
      bytes_ -= size_of(wrapped_.front());
      carried_from_ = std::max(carried_from_, history::unwrap(wrapped_.front()).generation + 1);
    }
  }

  Retention retention_;
  std::size_t piece_bytes_;
  std::uint32_t carried_from_;
  Time latest_;
  std::vector<OpenPiece> open_;
  std::deque<Excerpt> wrapped_;
  std::size_t bytes_ = 0;
};

/// Records must not be kept by fewer copies than they could be.
std::vector<ShardId> with_most_copies(const Plan& plan) {
  std::size_t most = 0;
  for (const ShardSpec& shard : plan.shards) most = std::max(most, shard.copies.size());
  std::vector<ShardId> shards;
  for (const ShardSpec& shard : plan.shards) {
    if (shard.copies.size() == most) shards.push_back(shard.id);
  }
  return shards;
}

/// Takes what it reads from `room`.
std::vector<SavedRecords> read_within(const folder::FolderView& folder, std::size_t& room,
                                      const std::function<void(const std::string&)>& complain) {
  const std::size_t share = room / std::max<std::size_t>(1, folder.shard_ids().size());
  std::vector<SavedRecords> copies;
  for (const ShardId shard : folder.shard_ids()) {
    SavedRecords& saved = copies.emplace_back(SavedRecords{shard});
    std::string trouble;
    const auto attempt = [&](const auto& action) {
      try {
        action();
      } catch (const std::runtime_error& error) {
        trouble = error.what();
      }
    };
    Index through = 0;
    if (const auto path = folder::incident_log_path(folder, shard); std::filesystem::exists(path))
      attempt([&] { through = read_kept(storage::LogReader{path}, saved, trouble); });
    attempt([&] { read_tail(folder.read_log(shard), through, saved); });
    if (keep_newest(saved.kept, share))
      trouble = fmt::format("only the newest {} MiB are taken", share >> 20U);
    for (const Excerpt& excerpt : saved.kept) room -= size_of(excerpt);
    if (!trouble.empty()) {
      saved.is_partial = true;
      complain(fmt::format("{} cannot pass on all timeout and tardy records of shard {} in generation {}: {}",
                           folder.node_name(), shard, folder.identity().generation, trouble));
    }
  }
  return copies;
}

}  // namespace

std::vector<SavedRecords> read_records(const folder::FolderView& folder,
                                       const std::function<void(const std::string&)>& complain) {
  std::size_t room = most_bytes_per_node;
  return read_within(folder, room, complain);
}

std::vector<EarlierRecords> read_left_behind(const folder::FolderView& folder,
                                             const std::vector<SavedRecords>& present,
                                             const std::function<void(const std::string&)>& complain) {
  std::vector<EarlierRecords> all;
  std::size_t room = most_bytes_per_node;
  for (std::uint32_t next = first_carried(folder.identity().generation, present); next > 0;) {
    const std::filesystem::path path = folder::earlier_generation(folder.path(), --next);
    if (!folder::is_data_folder(path)) continue;
    try {
      const folder::FolderView earlier{path};
      std::ignore = earlier.load_plan();  // A damaged one must not fail the change later.
      all.push_back({earlier.identity(), folder::read_file(path / folder::plan_file),
                     read_within(earlier, room, complain)});
      next = std::min(next, first_carried(next, all.back().copies));
    } catch (const std::runtime_error& error) {
      complain(fmt::format("the records in {} cannot be passed on: {}", path.string(), error.what()));
    }
  }
  return all;
}

std::vector<WrappedPieces> carry_records(std::vector<GenerationRecords> generations, const Plan& after) {
  Gathered gathered = gather(std::move(generations.back()));
  for (auto earlier = generations.rbegin() + 1; earlier != generations.rend(); ++earlier)
    add_earlier(gathered, std::move(*earlier));
  std::vector<PieceCutter> cutters;
  cutters.reserve(after.shards.size());
  for (const ShardSpec& shard : after.shards) cutters.emplace_back(shard.retention, gathered);
  const std::vector<ShardId> keepers = with_most_copies(after);
  for (auto& [generation, carried] : gathered.generations) {
    for (auto& [shard, excerpts] : carried.shards)
      cutters[keepers[shard % keepers.size()]].add_records(generation, shard, std::move(excerpts));
    for (PieceCutter& cutter : cutters) cutter.end_generation(generation, carried);
  }
  std::vector<WrappedPieces> pieces(cutters.size());
  std::ranges::transform(cutters, pieces.begin(), &PieceCutter::finish);
  return pieces;
}

void plant(storage::Log& pages, WrappedPieces pieces) {
  for (Excerpt& excerpt : pieces) {
    history::IncidentPage page{sealed(excerpt), excerpt.index};
    page.excerpts.push_back(std::move(excerpt));
    pages.append({.index = pages.last() + 1, .payload = std::make_shared<const Bytes>(to_bytes(page))});
  }
}

}  // namespace tw::change
