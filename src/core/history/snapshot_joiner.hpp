#pragma once

#include <deque>
#include <map>

#include "base/overloaded.hpp"
#include "history/batch.hpp"

namespace tw::history {

/// Lets a reader of a log meet a snapshot that is in pieces where it belongs: right after the entry with its
/// mark. The entries from there to its last piece wait here meanwhile.
///
/// A reader is called with each `Entry`, with each Snapshot, and with a DecodeError in place of snapshots
/// that cannot be read.
template <class Entry>
class SnapshotJoiner {
 public:
  /// The entry that is being read has a mark, and the reader wants that snapshot.
  void expect(const SnapshotMark& mark) { unfinished_.try_emplace(mark.federate); }
  [[nodiscard]] bool is_waiting() const { return !unfinished_.empty(); }
  /// Entries that were passed in and have not been read.
  [[nodiscard]] std::size_t held() const { return held_.size(); }

  /// Takes a later entry of the log, and gives the reader all that is no longer held up.
  void pass(const Entry& entry, const auto& read) {
    if (std::exchange(last_, entry.index) + 1 != entry.index) flush(read);
    if (!is_waiting() && held_.empty()) {
      marked_at_ = entry.index;
      return read(entry);
    }
    held_.push_back(entry);
    go_on(read);
  }

  /// The log ends, so the reader gets the rest without the snapshots that are not whole.
  void flush(const auto& read) {
    while (is_waiting()) {
      unfinished_.clear();
      go_on(read);
    }
  }

 private:
  void go_on(const auto& read) {
    while (true) {
      try {
        while (is_waiting() && searched_ < held_.size()) search(*held_[searched_++].payload);
        if (is_waiting()) return;
        for (const Snapshot& snapshot : std::exchange(whole_, {})) read(snapshot);
      } catch (const DecodeError& error) {
        unfinished_.clear();
        whole_.clear();
        read(error);
      }
      searched_ = 0;
      if (held_.empty()) return;
      const Entry entry = std::move(held_.front());
      held_.pop_front();
      marked_at_ = entry.index;
      read(entry);
    }
  }

  void search(ByteView batch) {
    const auto add = [&](const SnapshotPiece& piece) {
      if (const auto found = unfinished_.find(piece.federate); found != unfinished_.end())
        append(found->second, piece.bytes);
    };
    const auto end = [&](const SnapshotEnd& last) {
      const auto joined = unfinished_.extract(last.federate);
      if (!joined || last.mark == 0) return;
      if (last.format == 0 || last.format > format_version)
        throw DecodeError("a snapshot has an unknown format");
      whole_.push_back(from_packed<Snapshot>(joined.mapped(), last.format));
      if (last.mark != marked_at_ || whole_.back().federate != last.federate)
        throw DecodeError("the pieces of a snapshot do not belong to its mark");
    };
    // No leader goes on with another's pieces.
    scan_batch(batch, Overloaded{add, end, [&](const Resume&) { unfinished_.clear(); }});
  }

  std::map<std::uint32_t, Bytes> unfinished_;
  std::vector<Snapshot> whole_;
  Index last_ = 0;
  Index marked_at_ = 0;
  std::deque<Entry> held_;
  std::size_t searched_ = 0;  // Of those.
};

}  // namespace tw::history
