#pragma once

#include <algorithm>
#include <deque>
#include <limits>
#include <utility>

#include "base/error.hpp"
#include "storage/log.hpp"

namespace tw::replication {

/// A log in memory, for tests. By default each `poll` finishes all background work. After `set_stuck(true)`
/// only `finish` does, so a test decides what a power loss would keep.
class MemoryLog final : public storage::Log {
 public:
  /// What a disk holds. A log made from `disk()` is this one after a power loss.
  struct Image {
    storage::Ballot ballot;
    Index base = 0;  // The entry before the first.
    Term base_term = 0;
    std::deque<storage::Entry> entries;
    std::uint64_t birthmark = 1;

    /// As `cp` makes it.
    [[nodiscard]] Image duplicate() const { return {ballot, base, base_term, entries, birthmark + 1}; }
    [[nodiscard]] Index last() const { return base + entries.size(); }
    [[nodiscard]] const storage::Entry& at(Index index) const { return entries.at(index - base - 1); }
  };

  static constexpr std::size_t all = std::numeric_limits<std::size_t>::max();

  MemoryLog() = default;
  explicit MemoryLog(Image image) : live_(image), disk_(std::move(image)), synced_(live_.last()) {}

  [[nodiscard]] const Image& disk() const { return disk_; }
  /// The log as it stands, synced or not.
  [[nodiscard]] const Image& contents() const { return live_; }
  void set_stuck(bool stuck) { stuck_ = stuck; }
  void set_full(bool full) { full_ = full; }
  void fail(std::string why) { failure_ = std::move(why); }
  /// Synced entries further than this from the end must be fetched before they can be read.
  void set_cached_entries(std::size_t count) { cached_ = count; }

  /// Makes the oldest `count` pending writes durable. The next `poll` reports it.
  void finish(std::size_t count = all) {
    for (; count > 0 && written_ < writes_.size() && !full_ && !failure_; --count) {
      writes_[written_++].apply(disk_);
    }
  }

  void poll() override {
    if (!stuck_) finish();
    for (; written_ > 0; --written_) {
      if (writes_.front().settles) --unsettled_;
      synced_ = std::max(synced_, writes_.front().syncs);
      writes_.pop_front();
    }
    for (const Index index : std::exchange(wanted_, {})) {
      if (fetched_.size() == max_readers) fetched_.pop_front();
      fetched_.push_back(index);
    }
  }

  [[nodiscard]] Index first() const override { return live_.base + 1; }
  [[nodiscard]] Index last() const override { return live_.last(); }
  [[nodiscard]] Index synced() const override { return synced_; }
  [[nodiscard]] Term term_at(Index index) const override {
    invariant(index >= live_.base && index <= last(), "term_at is within the log");
    return index == live_.base ? live_.base_term : live_.at(index).term;
  }
  [[nodiscard]] Index needed_from() const override {
    return live_.entries.empty() ? first() : live_.entries.back().needed_from;
  }

  std::optional<storage::Entry> read(Index index) override {
    invariant(index >= first() && index <= last(), "read is within the log");
    const auto covers = [&](Index from) { return index >= from && index < from + fetched_entries; };
    if (index > synced_ || last() - index < cached_ || std::ranges::any_of(fetched_, covers)) {
      return live_.at(index);
    }
    if (std::ranges::none_of(wanted_, covers)) wanted_.push_back(index);
    return std::nullopt;
  }

  void append(storage::Entry entry) override {
    invariant(entry.index == last() + 1, "appends are in order");
    const Index index = entry.index;
    write({[entry = std::move(entry)](Image& image) { image.entries.push_back(entry); }, index, false});
  }
  void truncate_after(Index index) override {
    invariant(index >= live_.base && index <= last(), "truncate_after is within the log");
    forget_syncs_after(index);
    write({[index](Image& image) { image.entries.resize(index - image.base); }, 0, true});
  }
  void restart_after(Index index, Term term) override {
    forget_syncs_after(0);
    write({[=](Image& image) { image = {image.ballot, index, term, {}, image.birthmark}; }, index, true});
  }
  void trim_before(Index index) override {
    index = std::min(index, synced_ + 1);
    if (index <= first()) return;
    const auto trim = [index](Image& image) {
      for (; image.base + 1 < index; ++image.base) {
        image.base_term = image.entries.front().term;
        image.entries.pop_front();
      }
    };
    write({trim, 0, false});
  }
  /// Only the live log is thinned: a power loss may undo a thinning.
  void thin_before(Index index, storage::Thinner thinner) override {
    for (storage::Entry& entry : live_.entries) {
      if (entry.index >= index) break;
      if (entry.thin) continue;
      entry.payload = std::make_shared<const Bytes>(thinner(entry));
      entry.thin = true;
    }
  }

  [[nodiscard]] const storage::Ballot& ballot() const override { return live_.ballot; }
  void save_ballot(const storage::Ballot& ballot) override {
    write({[ballot](Image& image) { image.ballot = ballot; }, 0, true});
  }
  [[nodiscard]] bool settled() const override { return unsettled_ == 0; }

  [[nodiscard]] std::uint64_t birthmark() const override { return live_.birthmark; }

  [[nodiscard]] std::uint64_t stored_bytes() const override {
    std::uint64_t bytes = 0;
    for (const storage::Entry& entry : live_.entries) bytes += entry.payload ? entry.payload->size() : 0;
    return bytes;
  }
  [[nodiscard]] bool disk_full() const override { return full_; }
  [[nodiscard]] const std::optional<std::string>& failure() const override { return failure_; }

 private:
  static constexpr std::size_t max_readers = 4;
  static constexpr Index fetched_entries = 16;

  struct Write {
    std::function<void(Image&)> apply;
    Index syncs = 0;  // What `synced` becomes once this is durable.
    bool settles = false;
  };

  void write(Write write) {
    write.apply(live_);
    if (write.settles) ++unsettled_;
    writes_.push_back(std::move(write));
  }
  void forget_syncs_after(Index index) {
    synced_ = std::min(synced_, index);
    for (Write& write : writes_) write.syncs = std::min(write.syncs, index);
  }

  Image live_;
  Image disk_;
  Index synced_ = 0;
  std::deque<Write> writes_;
  std::size_t written_ = 0;  // How many of `writes_` are on disk, unknown to the owner.
  std::size_t unsettled_ = 0;
  std::size_t cached_ = all;
  std::deque<Index> fetched_;
  std::vector<Index> wanted_;
  bool stuck_ = false;
  bool full_ = false;
  std::optional<std::string> failure_;
};

}  // namespace tw::replication
