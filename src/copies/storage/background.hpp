#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/inheriting_mutex.hpp"
#include "storage/flaws.hpp"
#include "storage/open_log.hpp"

namespace tw::storage {

/// What is durable.
struct Progress {
  std::uint64_t cuts = 0;  // How many of the owner's truncations and restarts.
  std::uint64_t ballots = 0;
  Index first = 1;
  Index synced = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t free_bytes = 0;
  bool disk_full = false;
  friend bool operator==(const Progress&, const Progress&) = default;
};

/// The answer to a fetch. It has no entries if their segment went away meanwhile.
struct Fetched {
  Index first = 0;
  std::uint64_t cuts = 0;  // The owner's count when it asked.
  std::vector<Entry> entries;
};

struct Scrubbed {
  Index from = 0;
};

struct Mended {
  Index first = 0;
  bool whole = false;
  std::vector<Run> runs;  // If they were in doubt.
};

struct News {
  std::optional<Progress> progress;
  std::vector<Fetched> fetched;
  std::vector<Flaw> flaws;
  std::optional<Scrubbed> scrubbed;
  std::vector<Mended> mended;
  std::optional<std::string> failure;
  bool damaged = false;
};

/// Starts a log's background jobs, and carries their news back to the owner.
class Background {
 public:
  Background(Runner& runner, std::function<void()> wake) : runner_(runner), wake_(std::move(wake)) {}

  /// A job that throws fails the log. None runs after that, or after this object is gone.
  template <class Work>
  void post(JobLane lane, Work work) {
    runner_.post(lane, guarded(std::move(work)));
  }
  template <class Work>
  void post_later(JobLane lane, Work work) {
    runner_.post_later(lane, guarded(std::move(work)));
  }
  template <class Wait, class Then>
  void overlap(Wait wait, Then then) {
    runner_.overlap(guarded(std::move(wait)), guarded(std::move(then)));
  }

  void report(const Progress& progress) {
    tell([&] { news_.progress = progress; });
  }
  /// For progress that is new only in the entries that are synced.
  void report_synced(const Progress& progress) {
    add([&] { news_.progress = progress; });
    if (syncs_awaited_ && wake_) wake_();
  }
  void set_syncs_awaited(bool awaited) {
    if (awaited == syncs_awaited_) return;
    syncs_awaited_ = awaited;
    // A sync may have ended since the owner last polled.
    if (awaited && has_news_ && wake_) wake_();
  }
  void report(Fetched fetched) {
    tell([&] { news_.fetched.push_back(std::move(fetched)); });
  }
  void report(const std::vector<Flaw>& flaws) {
    if (!flaws.empty()) tell([&] { news_.flaws.insert(news_.flaws.end(), flaws.begin(), flaws.end()); });
  }
  void report(Scrubbed scrubbed) {
    tell([&] { news_.scrubbed = scrubbed; });
  }
  void report(Mended mended) {
    tell([&] { news_.mended.push_back(std::move(mended)); });
  }

  void fail(const std::exception& error) {
    if (failed_.exchange(true)) return;
    tell([&] {
      news_.failure = error.what();
      news_.damaged = dynamic_cast<const Damaged*>(&error) != nullptr;
    });
  }

  std::optional<News> take_news() {
    if (!has_news_.load()) return std::nullopt;
    const std::lock_guard lock{mutex_};
    has_news_ = false;
    return std::exchange(news_, {});
  }

 private:
  template <class Work>
  Job guarded(Work work) {
    return [this, alive = std::weak_ptr{alive_}, work = std::move(work)]() mutable {
      if (alive.expired() || failed_) return;
      try {
        work();
      } catch (const std::exception& error) {
        fail(error);
      }
    };
  }

  template <class Change>
  void add(Change change) {
    const std::lock_guard lock{mutex_};
    change();
    has_news_ = true;
  }

  template <class Change>
  void tell(Change change) {
    add(change);
    if (wake_) wake_();
  }

  Runner& runner_;
  std::function<void()> wake_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::atomic<bool> failed_ = false;
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> syncs_awaited_ = true;
  InheritingMutex mutex_;
  News news_;
};

}  // namespace tw::storage
