#include "storage/layout.hpp"

#include <map>
#include <ranges>
#include <set>

#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

constexpr std::uint64_t scan_chunk_blocks = 512;

class Finder {
 public:
  Finder(Disk& disk, const StateFile& file, std::vector<Flaw>* flaws)
      : disk_(disk),
        state_(file.state()),
        synced_(file.synced()),
        has_mark_(file.mark_was_readable()),
        flaws_(flaws) {}

  Recovered recover() {
    std::vector<SegmentFile> unheaded;
    std::optional<SegmentReader> newest;
    for (const SegmentNumber number : open_numbers() | std::views::reverse) {
      SegmentReader reader = open({number});
      if (const auto header = reader.read_header()) {
        scan(reader, *header, synced_, std::numeric_limits<Index>::max());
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
    // A disk that fails its reads for a moment must not lose its tail by that.
    if (newest && newest->met_bad_block() && !has_mark_) throw newest->damage_at(missing);
    // Guessed terms must not be saved as the tail's.
    if (flaws_ != nullptr && !flaws_->empty() && flaws_->back().damage.anchor &&
        flaws_->back().damage.anchor->index >= missing)
      throw Damaged("{}", flaws_->back().damage.text);
    bool is_torn =
        newest && (newest->met_bad_block() || !newest->is_blank() || newest->shows_written(missing));
    for (const SegmentFile file : unheaded) {
      SegmentReader reader = open(file);
      if (!reader.shows_written(missing)) continue;
      if (reader.shows_synced(missing)) throw reader.damage_at(missing);
      is_torn = true;
    }
    return {with_earlier(state_.first), is_torn};
  }

  Segments synced(Index since) {
    if (synced_.last < state_.first) return {};
    SegmentReader reader = open_thinnest(synced_.segment);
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

  /// A thin file is whole once it has its name, and the one before may have been recycled by then.
  SegmentReader open_thinnest(SegmentNumber number) {
    const auto listed = thinnest_.find(number);
    if (listed != thinnest_.end() && disk_.open(listed->second.name(), Access::read, Caching::cached))
      return open(listed->second);
    for (const std::string& name : disk_.list()) {
      if (const auto file = SegmentFile::parse(name))
        thinnest_[file->number] = std::max(thinnest_[file->number], *file);
    }
    return open(std::max(thinnest_[number], SegmentFile{number}));
  }

  static SegmentHeader header_of(SegmentReader& reader, Index last) {
    auto header = reader.read_header();
    if (!header) throw reader.damaged_header(last);
    return std::move(*header);
  }

  void scan(SegmentReader& reader, const SegmentHeader& header, const Tail& synced, Index through) {
    Summary summary = Summary::starting_at(reader.file(), header.first);
    while (summary.last < through) {
      if (const auto record = reader.try_next()) {
        summary.add(record->header.term, record->header.needed_from, record->payload.size());
        continue;
      }
      const Index bad = reader.position();
      const bool marked = synced.segment == reader.file().number && bad <= synced.last;
      if (!marked && !reader.shows_synced(bad)) break;
      if (flaws_ == nullptr) throw reader.damage_at(bad);
      flaws_->push_back(pass_damage(reader, header, marked ? &synced : nullptr, summary));
    }
    const Index last = summary.last;
    add(reader, header, std::move(summary), last);
  }

  /// Goes on to the next sound header, or to the end of `synced` if that is sooner.
  Flaw pass_damage(SegmentReader& reader, const SegmentHeader& header, const Tail* synced, Summary& summary) {
    const SeekPoint from = reader.point();
    Damage damage{.first = from.index, .last = from.index, .text = reader.damage_at(from.index).what()};
    if (const std::optional<RecordHeader> own = reader.peek()) {
      reader.skip_damage();
      summary.add(own->term, own->needed_from, own->payload_bytes);
      damage.bytes = summary.bytes - from.offset;
      return {reader.file(), from.offset, std::move(damage)};
    }
    const bool found = reader.skip_damage() && (synced == nullptr || reader.position() <= synced->last);
    if (!found && synced == nullptr) throw reader.damage_at(from.index);
    const Anchor anchor =
        found ? Anchor{reader.position(), reader.peek().value().term} : Anchor{synced->last, synced->term};
    if (!found) reader.go_to(SeekPoint{synced->last + 1, synced->bytes});
    damage.last = reader.position() - 1;

    // Terms never fall, so they are known if they are the same on both sides. If not, these are guesses.
    const Run before = !summary.runs.empty() ? summary.runs.back()
                       : header.previous     ? header.previous->runs.back()
                                             : Run{0, state_.term_before, 1};
    if (anchor.term != before.term && anchor.index > from.index) damage.anchor = anchor;
    summary.add(before.term, before.needed_from, 0);
    summary.last = damage.last;
    summary.bytes = reader.point().offset;
    if (!found) correct_runs(summary.runs, {anchor.index, anchor.term, before.needed_from});
    damage.bytes = summary.bytes - from.offset;
    return {reader.file(), from.offset, std::move(damage)};
  }

  void add_closed_tail() {
    SegmentReader reader = open_thinnest(state_.tail.segment);
    const SegmentHeader header = header_of(reader, state_.tail.last);
    if (header.own) return add(reader, header, *header.own, state_.tail.last);
    scan(reader, header, state_.tail, state_.tail.last);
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
      SegmentReader reader = open_thinnest(previous_->file.number);
      const SegmentHeader header = header_of(reader, previous_->last);
      add(reader, header, header.own.value_or(*previous_), previous_->last);
    }
    return std::move(segments_);
  }

  Disk& disk_;
  const State& state_;
  const Tail& synced_;
  bool has_mark_;
  std::vector<Flaw>* flaws_;
  std::map<SegmentNumber, SegmentFile> thinnest_;  // At the last listing.
  Segments segments_;
  Index first_ = 0;                  // Of the oldest segment found so far,
  std::optional<Summary> previous_;  // and what its header says of the one before.
};

}  // namespace

Recovered recover_segments(Disk& disk, const StateFile& state, std::vector<Flaw>* flaws) {
  return Finder{disk, state, flaws}.recover();
}

Segments synced_segments(Disk& disk, const StateFile& state, Index since) {
  return Finder{disk, state, nullptr}.synced(since);
}

}  // namespace tw::storage
