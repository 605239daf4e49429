#include "storage/log_reader.hpp"

#include "storage/layout.hpp"
#include "storage/open_log.hpp"
#include "storage/segment_reader.hpp"

namespace tw::storage {
namespace {

/// Small, so that the commits of a running node never queue behind a long read.
constexpr std::uint64_t chunk_blocks = 64;

/// A running node drops and thins files at any moment, so what looks like damage is believed only if it is
/// still there after this many fresh looks.
constexpr int looks = 8;

struct View {
  State state;
  Segments segments;

  [[nodiscard]] Index last() const { return segments.empty() ? state.first - 1 : segments.back().last; }
  /// Whether `other` can differ from this only by entries appended, trimmed and thinned.
  [[nodiscard]] bool uncut(const State& other) const {
    return state.log_id == other.log_id && state.closings == other.closings;
  }
};

/// Entries before this one that `now` holds are the same in `before`.
Index first_difference(const View& before, const View& now) {
  if (before.state.log_id != now.state.log_id) return now.state.first;
  Index same_before = now.state.first;
  for (const Segment& segment : now.segments) {
    const Segment* old = segment_holding(before.segments, segment.first);
    if (old && old->file.number == segment.file.number) same_before = std::min(old->last, segment.last) + 1;
  }
  return same_before;
}

}  // namespace

class LogReader::Body {
 public:
  Body(Disk* borrowed, std::unique_ptr<Disk> owned)
      : owned_(std::move(owned)), disk_(borrowed ? *borrowed : *owned_) {
    if (!has_log(disk_)) throw Error("there is no log at {}", disk_.describe(""));
    const StateFile before{disk_, Access::read};
    try {
      view_ = {before.state(), recover_segments(disk_, before).segments};
    } catch (const Damaged&) {
      // A write that was under way looks like damage once the next has begun.
      const StateFile after{disk_, Access::read};
      if (after.synced() == before.synced() && after.state().serial == before.state().serial) throw;

      look(Depth::whole);
    }
    position_ = view_.state.first;
  }

  [[nodiscard]] const View& view() const { return view_; }
  [[nodiscard]] Index position() const { return position_; }

  void seek(Index index) {
    if (index < view_.state.first) throw trimmed(index);
    if (index > view_.last() + 1) {
      throw Error("the log at {} ends with entry {}, before {}", disk_.describe(""), view_.last(), index);
    }
    position_ = index;
  }

  std::optional<Entry> next() {
    for (int attempt = 1;; ++attempt) {
      if (position_ < view_.state.first) throw trimmed(position_);
      const Segment* segment = segment_holding(view_.segments, position_);
      if (!segment) return std::nullopt;
      try {
        return read_from(*segment);
      } catch (const Damaged&) {
        reader_.reset();
        if (attempt == looks) throw;
      }
      if (!has_log(disk_)) throw trimmed(position_);
      look(Depth::whole);
    }
  }

  void refresh() {
    if (disk_.open(StateFile::name, Access::read, Caching::cached)) look(Depth::end);
  }

 private:
  Entry read_from(const Segment& segment) {
    if (!reader_ || reader_->file() != segment.file) {
      reader_.emplace(disk_, view_.state.log_id, segment.file, chunk_blocks * disk_.block_bytes());
    }
    const Place place = Place::of(segment, position_);
    if (reader_->position() < place.from.index || reader_->position() > position_) reader_->go_to(place);
    reader_->set_limit(segment.bytes);
    Entry entry = reader_->read(position_).to_entry();
    ++position_;
    return entry;
  }

  /// At the end only, segments that were complete at the last look are taken to be as they were.
  enum class Depth : std::uint8_t { end, whole };

  void look(Depth depth) {
    for (int attempt = 1;; ++attempt) {
      try {
        const StateFile file{disk_, Access::read};
        return view_.uncut(file.state()) ? extend(file, depth)
                                         : replace({file.state(), synced_segments(disk_, file, 0)});
      } catch (const Damaged&) {
        if (attempt == looks) throw;
      }
    }
  }

  void extend(const StateFile& file, Depth depth) {
    Segments& segments = view_.segments;
    if (depth == Depth::whole || file.synced().last > view_.last()) {
      const Index since = depth == Depth::whole || segments.empty() ? 0 : segments.back().first;
      for (Segment& fresh : synced_segments(disk_, file, since)) {
        const auto known = std::ranges::lower_bound(segments, fresh.first, {}, &Segment::first);
        if (known == segments.end()) {
          segments.push_back(std::move(fresh));
        } else if (fresh.last >= known->last) {  // The first look may have seen more than the mark tells.
          *known = std::move(fresh);
        }
      }
    }
    view_.state = file.state();
    while (!segments.empty() && segments.front().last < view_.state.first) segments.pop_front();
  }

  void replace(View now) {
    const Index same_before = first_difference(view_, now);
    view_ = std::move(now);
    reader_.reset();
    if (position_ <= same_before) return;
    position_ = same_before;
    throw Rewound("the entries from {} on were taken back from the log at {}", position_, disk_.describe(""));
  }

  [[nodiscard]] Trimmed trimmed(Index index) const {
    return Trimmed("entry {} has been trimmed from the log at {}, which now starts at {}", index,
                   disk_.describe(""), view_.state.first);
  }

  std::unique_ptr<Disk> owned_;
  Disk& disk_;
  View view_;
  Index position_ = 1;
  std::optional<SegmentReader> reader_;
};

LogReader::LogReader(const std::filesystem::path& directory)
    : body_(std::make_unique<Body>(nullptr, open_disk(directory))) {}
LogReader::LogReader(Disk& disk) : body_(std::make_unique<Body>(&disk, nullptr)) {}
LogReader::LogReader(LogReader&&) noexcept = default;
LogReader& LogReader::operator=(LogReader&&) noexcept = default;
LogReader::~LogReader() = default;

Index LogReader::first() const { return body_->view().state.first; }
Index LogReader::last() const { return body_->view().last(); }
Term LogReader::term_before() const { return body_->view().state.term_before; }
Term LogReader::last_term() const {
  const Segments& segments = body_->view().segments;
  return segments.empty() ? term_before() : segments.back().runs.back().term;
}
Term LogReader::term_at(Index index) const {
  const Segment* segment = index < first() ? nullptr : segment_holding(body_->view().segments, index);
  if (segment == nullptr) return term_before();
  if (index < segment->runs.front().first) throw Error("the log is being written near entry {}", index);
  return std::prev(std::ranges::upper_bound(segment->runs, index, {}, &Run::first))->term;
}
const Ballot& LogReader::ballot() const { return body_->view().state.ballot; }
std::uint64_t LogReader::owner() const { return body_->view().state.owner; }
Index LogReader::position() const { return body_->position(); }
void LogReader::seek(Index index) { body_->seek(index); }
std::optional<Entry> LogReader::next() { return body_->next(); }
void LogReader::refresh() { body_->refresh(); }

}  // namespace tw::storage
