#include "storage/layout.hpp"

#include <ranges>
#include <set>

#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

constexpr std::uint64_t scan_chunk_blocks = 512;

class Finder {
 public:
  Finder(Disk& disk, const StateFile& file) : disk_(disk), state_(file.state()), synced_(file.synced()) {}

  Segments recover() {
    std::vector<SegmentFile> unheaded;
    std::optional<SegmentReader> newest;
    for (const SegmentNumber number : open_numbers() | std::views::reverse) {
      SegmentReader reader = open({number});
      if (const auto header = reader.read_header()) {
        scan(reader, *header, std::numeric_limits<Index>::max());
        newest.emplace(std::move(reader));
        break;
      }
      unheaded.push_back({number});
    }
    if (!newest && state_.tail.last >= state_.first) add_closed_tail();

    const Index missing = newest ? newest->position() : state_.tail.last + 1;
    if (missing <= synced_.last) {
      throw open({synced_.segment}).damage_at(missing);
    }
    if (newest && newest->shows_synced(missing)) throw newest->damage_at(missing);
    for (const SegmentFile file : unheaded) {
      if (SegmentReader reader = open(file); reader.shows_synced(missing)) throw reader.damage_at(missing);
    }
    return with_earlier(state_.first);
  }

  Segments synced(Index since) {
    if (synced_.last < state_.first) return {};
    SegmentReader reader = open_either(synced_.segment);
    const SegmentHeader header = header_of(reader, synced_.last);
    const Summary marked{
        reader.file(), header.first, synced_.last, synced_.bytes, {{synced_.last, synced_.term}}};
    add(reader, header, header.own.value_or(marked), synced_.last);
    return with_earlier(std::max(since, state_.first));
  }

 private:
  std::set<SegmentNumber> open_numbers() {
    std::set<SegmentNumber> numbers;
    for (const std::string& name : disk_.list()) {
      const auto file = SegmentFile::parse(name);
      if (file && !file->thin && file->number >= state_.open_from) numbers.insert(file->number);
    }
    return numbers;
  }

  SegmentReader open(SegmentFile file) {
    return {disk_, state_.log_id, file, scan_chunk_blocks * disk_.block_bytes()};
  }

  /// A thin file is whole once it has its name, and the other may have been recycled by then.
  SegmentReader open_either(SegmentNumber number) {
    const SegmentFile thin{number, true};
    return open(disk_.open(thin.name(), Access::read, Caching::cached) ? thin : SegmentFile{number});
  }

  SegmentHeader header_of(SegmentReader& reader, Index last) {
    auto header = reader.read_header();
    if (header) return std::move(*header);
    throw Damaged("{} is damaged: its header cannot be read, and it held the entries up to {}",
                  disk_.describe(reader.file().name()), last);
  }

  void scan(SegmentReader& reader, const SegmentHeader& header, Index through) {
    Summary summary = Summary::starting_at(reader.file(), header.first);
    while (summary.last < through) {
      const auto record = reader.try_next();
      if (!record) break;
      summary.add(record->header.term, record->header.needed_from, record->payload.size());
    }
    const Index last = summary.last;
    add(reader, header, std::move(summary), last);
  }

  void add_closed_tail() {
    SegmentReader reader = open_either(state_.tail.segment);
    const SegmentHeader header = header_of(reader, state_.tail.last);
    if (header.own) return add(reader, header, *header.own, state_.tail.last);
    scan(reader, header, state_.tail.last);
    if (reader.position() <= state_.tail.last) throw reader.damage_at(reader.position());
  }

  /// Puts a segment in front of those found so far.
  void add(const SegmentReader& reader, const SegmentHeader& header, Summary summary, Index last) {
    summary.cut_after(last);
    if (summary.file != reader.file()) throw Damaged("{} is missing", disk_.describe(summary.file.name()));
    if (summary.last != last) throw reader.damage_at(summary.last + 1);
    // Padding after the last payload may not have reached the disk.
    if (reader.records_at() + summary.bytes >= reader.file_bytes() + record_alignment) {
      throw Damaged("{} is damaged: it is too short to hold entries {} to {}",
                    disk_.describe(reader.file().name()), summary.first, last);
    }
    first_ = header.first;
    previous_ = header.previous;
    if (!summary.empty()) segments_.push_front({std::move(summary), reader.records_at()});
  }

  Segments with_earlier(Index since) {
    while (first_ > since) {
      if (!previous_ || previous_->last + 1 != first_) {
        throw Damaged("{} does not match the segments: none holds entry {}", disk_.describe(StateFile::name),
                      first_ - 1);
      }
      SegmentReader reader = open_either(previous_->file.number);
      const SegmentHeader header = header_of(reader, previous_->last);
      add(reader, header, header.own.value_or(*previous_), previous_->last);
    }
    return std::move(segments_);
  }

  Disk& disk_;
  const State& state_;
  const Tail& synced_;
  Segments segments_;
  Index first_ = 0;                  // Of the oldest segment found so far,
  std::optional<Summary> previous_;  // and what its header says of the one before.
};

}  // namespace

Segments recover_segments(Disk& disk, const StateFile& state) { return Finder{disk, state}.recover(); }

Segments synced_segments(Disk& disk, const StateFile& state, Index since) {
  return Finder{disk, state}.synced(since);
}

}  // namespace tw::storage
