#include "storage/open_log.hpp"

#include "base/random.hpp"
#include "storage/log_writer.hpp"
#include "storage/read_ahead.hpp"
#include "storage/scrubber.hpp"
#include "storage/unopened_log.hpp"
#include "tagwarden/codec.hpp"

namespace tw::storage {
namespace {

/// The owner's side of a log. It answers from memory, and shares nothing with a job that is doing I/O.
class DiskLog final : public Log {
 public:
  DiskLog(Disk& disk, Runner& runner, LogOptions options)
      : options_(std::move(options)),
        background_(runner, options_.wake),
        writer_(disk, background_, options_),
        read_ahead_(disk, writer_.state().log_id, writer_.catalog(), background_, options_),
        scrubber_(*this, disk, writer_.state().log_id, writer_.catalog(), background_, options_),
        durable_(writer_.progress()),
        first_(durable_.first),
        last_(durable_.synced),
        synced_(last_),
        ballot_(writer_.state().ballot),
        runs_{Run{first_ - 1, writer_.state().term_before, first_}} {
    for (const Segment& segment : writer_.catalog().segments()) {
      for (const Run& run : segment.runs) extend_runs(runs_, run);
    }
    scrubber_.accept({.flaws = writer_.flaws()});
    writer_.start();
  }

  void own(std::unique_ptr<Disk> disk, std::unique_ptr<Runner> runner) {
    own_disk_ = std::move(disk);
    own_runner_ = std::move(runner);
  }

  void poll() override {
    auto news = background_.take_news();
    if (!news || failure_) return;
    if (news->progress) take_note(*news->progress);
    read_ahead_.accept(std::move(news->fetched));
    for (const Mended& mended : news->mended) {
      for (const Run& run : mended.runs) correct_runs(runs_, run);
    }
    scrubber_.accept(*news);
    failure_ = std::move(news->failure);
    damaged_ = news->damaged;
    if (failure_ || scrubber_.taken_on() || !scrubber_.has_damage()) return;
    scrubber_.give_up(scrubber_.damage().front().text);
    poll();
  }

  [[nodiscard]] Index first() const override { return first_; }
  [[nodiscard]] Index last() const override { return last_; }
  [[nodiscard]] Index synced() const override { return synced_; }

  [[nodiscard]] Term term_at(Index index) const override {
    invariant(index + 1 >= first_ && index <= last_, "term_at is within the log");
    if (index >= runs_.back().first) return runs_.back().term;
    return std::prev(std::ranges::upper_bound(runs_, index, {}, &Run::first))->term;
  }

  [[nodiscard]] Index needed_from() const override {
    return last_ < first_ ? first_ : runs_.back().needed_from;
  }

  std::optional<Entry> read(Index index) override {
    if (index < first_ || index > last_) return std::nullopt;
    const Index uncached = last_ - recent_.size();
    if (index > uncached) return recent_[index - uncached - 1];
    if (scrubber_.hides(index)) return std::nullopt;
    // A fetch that stopped short of the cache would find that it had moved on, every time.
    return read_ahead_.read(index, std::max(uncached, synced_));
  }

  void keep_cached_from(Index index) override { cached_from_ = index; }
  void set_syncs_awaited(bool awaited) override { background_.set_syncs_awaited(awaited); }

  void append(Entry entry) override {
    invariant(entry.index == last_ + 1, "entries are appended in order");
    invariant(entry.payload && entry.payload->size() <= max_entry_bytes, "an entry is within the size limit");
    last_ = entry.index;
    extend_runs(runs_, {entry.index, entry.term, entry.needed_from});
    recent_bytes_ += cached_bytes(entry);
    read_ahead_.count_appended(cached_bytes(entry));
    if (options_.appended) options_.appended(entry);
    recent_.push_back(entry);
    writer_.submit(std::move(entry));
  }

  void truncate_after(Index index) override {
    if (index >= last_) return;
    const Term term = term_at(index);
    while (runs_.back().first > index) runs_.pop_back();
    cut({index, term, false}, index);
  }

  void restart_after(Index index, Term term) override {
    first_ = index + 1;
    runs_ = {Run{index, term, first_}};
    cut({index, term, true}, 0);
  }

  void trim_before(Index index) override {
    index = std::min(index, last_ + 1);
    if (index <= std::max(trim_asked_, first_)) return;
    trim_asked_ = index;
    writer_.submit(LogWriter::Trim{index});
  }

  void thin_before(Index index, Thinner thinner) override {
    index = std::min(index, last_ + 1);
    if (std::exchange(thin_asked_, index) != index)
      writer_.submit(LogWriter::Thin{index, std::move(thinner)});
  }

  void thin_again(Index from, Index before, const Thinner& thinner) override {
    writer_.submit(LogWriter::ThinAgain{from, before, thinner});
  }

  [[nodiscard]] const Ballot& ballot() const override { return ballot_; }

  void save_ballot(const Ballot& ballot) override {
    Ballot but_for_places = std::exchange(ballot_, ballot);
    const bool has_new_places = std::exchange(but_for_places.places, ballot.places) != ballot.places;
    but_for_places.roster = ballot.roster;  // A place takes its start with it.
    ++ballots_;
    if (has_new_places && to_bytes(but_for_places) == to_bytes(ballot))
      return writer_.submit(LogWriter::NewPlaces{ballot});
    writer_.submit(ballot_);
  }

  [[nodiscard]] bool settled() const override {
    return durable_.ballots == ballots_ && durable_.cuts == cuts_;
  }
  [[nodiscard]] std::uint64_t birthmark() const override { return birthmark_; }
  [[nodiscard]] std::uint64_t stored_bytes() const override { return durable_.stored_bytes; }
  [[nodiscard]] Index start_of_newest(std::uint64_t bytes) const override {
    return writer_.catalog().start_of_newest(bytes);
  }
  [[nodiscard]] std::uint64_t free_bytes() const override { return durable_.free_bytes; }
  [[nodiscard]] bool disk_full() const override { return durable_.disk_full; }
  [[nodiscard]] const std::optional<std::string>& failure() const override { return failure_; }
  [[nodiscard]] bool damaged() const override { return damaged_; }
  Repairs* repairs() override { return &scrubber_; }

 private:
  void cut(const LogWriter::Cut& order, Index last_kept) {
    last_ = order.index;
    synced_ = std::min(synced_, last_kept);
    for (; !recent_.empty() && recent_.back().index > last_kept; recent_.pop_back()) {
      recent_bytes_ -= cached_bytes(recent_.back());
    }
    read_ahead_.forget_after(last_kept);
    scrubber_.review();
    trim_asked_ = thin_asked_ = 0;
    ++cuts_;
    writer_.submit(order);
  }

  void take_note(const Progress& progress) {
    durable_ = progress;
    if (progress.cuts != cuts_) return;  // It speaks of entries that may be gone.
    synced_ = progress.synced;
    if (progress.first > first_) {
      first_ = progress.first;
      while (runs_.size() > 1 && runs_[1].first < first_) runs_.pop_front();
      read_ahead_.forget_before(first_);
    }
    for (; !recent_.empty() && recent_.front().index <= synced_; recent_.pop_front()) {
      const std::uint64_t room = (recent_.front().index < cached_from_ ? 1 : 5) * options_.cache_bytes;
      if (recent_bytes_ <= room && recent_.front().index >= first_) break;
      recent_bytes_ -= cached_bytes(recent_.front());
    }
  }

  std::unique_ptr<Disk> own_disk_;
  LogOptions options_;
  Background background_;
  Index cached_from_ = std::numeric_limits<Index>::max();
  LogWriter writer_;
  ReadAhead read_ahead_;
  Scrubber scrubber_;

  Progress durable_;
  Index first_;
  Index last_;
  Index synced_;
  Ballot ballot_;
  std::uint64_t birthmark_ = writer_.birthmark();
  std::deque<Run> runs_;      // From entry first - 1 on.
  std::deque<Entry> recent_;  // Ends with the last entry.
  std::uint64_t recent_bytes_ = 0;
  std::uint64_t cuts_ = 0;
  std::uint64_t ballots_ = 0;
  Index trim_asked_ = 0;
  Index thin_asked_ = 0;
  std::optional<std::string> failure_;
  bool damaged_ = false;

  std::unique_ptr<Runner> own_runner_;  // Last, so that its threads end before what they use.
};

}  // namespace

void create_log(Disk& disk, std::optional<std::uint64_t> id) {
  StateFile::create(disk, id ? *id : random_number());
}

bool has_log(Disk& disk) {
  return std::ranges::any_of(disk.list(), [](const std::string& name) {
    return name == StateFile::name || SegmentFile::parse(name).has_value();
  });
}

std::unique_ptr<Log> open_log(Disk& disk, Runner& runner, const LogOptions& options) {
  try {
    return std::make_unique<DiskLog>(disk, runner, options);
  } catch (const Damaged& damage) {
    if (!options.opens_damaged) throw;
    return unopened_log(damage.what(), options.wake);
  }
}

std::unique_ptr<Log> open_log(const std::filesystem::path& directory, const LogOptions& options,
                              const std::function<void(JobLane)>& on_thread_start) {
  make_directory(directory);
  auto disk = open_disk(directory);
  if (!has_log(*disk)) create_log(*disk);
  auto runner = make_thread_runner(on_thread_start);
  auto log = open_log(*disk, *runner, options);
  if (auto* opened = dynamic_cast<DiskLog*>(log.get())) opened->own(std::move(disk), std::move(runner));
  return log;
}

}  // namespace tw::storage
