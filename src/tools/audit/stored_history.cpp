#include "audit/stored_history.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "audit/copies_at_hand.hpp"
#include "folder/data_folder.hpp"
#include "model/node_map.hpp"

namespace tw::audit {
namespace {

constexpr auto follow_every = std::chrono::milliseconds{100};
// Below the nodes, but not so low that a busy machine starves it until the log is trimmed.
constexpr int low_priority = 5;
// Shards that share a thread take turns, so that neither end of a link runs far ahead.
constexpr std::size_t bytes_a_turn = 256 << 10;
// Reading what a look has found in one burst would hold up the nodes' syncs, so a follower that is keeping up
// pauses between turns. The pauses shrink to nothing as it falls behind.
constexpr std::chrono::duration<double> longest_pause = std::chrono::milliseconds{3};
constexpr auto no_pause_after = std::chrono::milliseconds{500};

class StoredCopy final : public Copy {
 public:
  StoredCopy(const folder::FolderView& folder, ShardId shard, bool is_spare = false)
      : name_(folder.node_name()), path_(folder.log_path(shard)), is_spare_(is_spare) {}

  [[nodiscard]] std::string name() const override { return name_; }
  [[nodiscard]] std::optional<std::string> damage() const override { return damage_; }
  [[nodiscard]] bool is_refused() const override { return refused_; }
  [[nodiscard]] bool is_missing() const override { return !reader_ && lacks_log(path_); }

  [[nodiscard]] bool is_spare() const override { return is_spare_; }

  Extent look(bool at_rest) override {
    at_rest_ = at_rest;
    attempt([&] {
      if (reader_ && !at_rest) return reader_->refresh();
      reader_.reset();
      // A replacement has no log until its node has run.
      if (std::filesystem::exists(path_) && storage::has_log(*storage::open_disk(path_)))
        reader_.emplace(path_);
    });
    if (!reader_ || reader_->last() < reader_->first()) return {};
    return {reader_->first(), reader_->last(), reader_->last_term(), reader_->ballot().term};
  }

  std::optional<storage::Entry> read(Index index) override {
    std::optional<storage::Entry> entry;
    attempt([&] {
      if (!reader_) return;
      if (reader_->position() != index) reader_->seek(index);
      entry = reader_->next();
    });
    return entry;
  }

 private:
  /// A log that is trimmed, taken back or wiped under the reader is opened afresh at the next look.
  template <class Action>
  void attempt(const Action& action) {
    try {
      action();
    } catch (const storage::Trimmed&) {
      reader_.reset();
    } catch (const storage::Rewound&) {
      reader_.reset();
    } catch (const std::runtime_error& failure) {
      // Another copy may be damaged further on, where this one is sound.
      if (!at_rest_) return reader_.reset();
      damage_ = failure.what();
      refused_ |= dynamic_cast<const storage::Damaged*>(&failure) == nullptr;
    }
  }

  std::string name_;
  std::filesystem::path path_;
  bool is_spare_;
  std::optional<storage::LogReader> reader_;
  bool at_rest_ = false;
  bool refused_ = false;
  std::optional<std::string> damage_;
};

}  // namespace

struct StoredHistory::Layout {
  std::vector<folder::FolderView> folders;
  NodeMap nodes;
};

StoredHistory::StoredHistory(const std::vector<std::filesystem::path>& paths, bool compare_copies)
    : paths_(paths) {
  const std::vector<folder::FolderView> folders = folder::find_folders(paths);
  plan_ = folders.front().load_plan();
  planned_ = plan_.cluster;
  plan_.cluster = with_nodes(planned_, folder::latest_node_list(folders));
  read_in_.resize(plan_.shards.size());
  std::vector<std::vector<std::unique_ptr<Copy>>> copies(plan_.shards.size());
  for (const folder::FolderView& folder : folders) {
    for (const ShardId shard : folder.shard_ids()) {
      copies.at(shard).push_back(std::make_unique<StoredCopy>(folder, shard));
      read_in_[shard].insert(folder.path());
    }
  }
  readers_.reserve(plan_.shards.size());
  for (const ShardSpec& shard : plan_.shards)
    readers_.emplace_back(shard.id, std::move(copies[shard.id]), shard.copies.size(), compare_copies);
}

std::vector<std::string> StoredHistory::damage() const {
  std::vector<std::string> all;
  for (ShardId shard = 0; shard < readers_.size(); ++shard) {
    for (const std::string& text : readers_[shard].damage())
      all.push_back(fmt::format("shard {}: {}", shard, text));
  }
  return all;
}

void StoredHistory::stop_following() {
  following_ = false;
  for (const std::future<void>& follower : followers_) {
    if (follower.valid()) follower.wait();
  }
}

std::vector<std::future<void>> StoredHistory::in_parallel(const Work& work) const {
  const auto threads =
      static_cast<ShardId>(std::min<std::size_t>(readers_.size(), std::thread::hardware_concurrency()));
  std::vector<std::future<void>> running(threads);
  for (ShardId first = 0; first < threads; ++first)
    running[first] = std::async(std::launch::async, work, first, threads);
  return running;
}

bool StoredHistory::read_some(ShardId shard, const Consumer& consume) {
  for (std::size_t bytes = 0; bytes < bytes_a_turn;) {
    const std::optional<storage::Entry> entry = readers_[shard].next();
    if (!entry) return false;
    consume(shard, *entry);
    bytes += entry->payload->size();
  }
  return true;
}

StoredHistory::Layout StoredHistory::read_layout() const {
  std::vector<folder::FolderView> folders = folder::find_folders(paths_);
  const NodeList list = folder::latest_node_list(folders);
  return {std::move(folders), NodeMap{with_nodes(planned_, list), list}};
}

std::shared_ptr<const StoredHistory::Layout> StoredHistory::layout() {
  const std::lock_guard lock{layout_mutex_};
  if (std::chrono::steady_clock::now() < layout_due_) return layout_;
  layout_due_ = std::chrono::steady_clock::now() + std::chrono::seconds{1};
  try {
    layout_ = std::make_shared<const Layout>(read_layout());
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): a folder is being wiped or made.
  }
  return layout_;
}

void StoredHistory::add_spares(ShardId shard, const Layout& layout) {
  for (const NodeId node : layout.nodes.homes_of(shard, plan_.shards[shard].copies).all()) {
    for (const folder::FolderView& folder :
         std::ranges::equal_range(layout.folders, node, {}, &folder::FolderView::node)) {
      if (read_in_[shard].insert(folder.path()).second)
        readers_[shard].add(std::make_unique<StoredCopy>(folder, shard, true));
    }
  }
}

void StoredHistory::follow(Consumer consume) {
  following_ = true;
  followers_ = in_parallel([this, consume = std::move(consume)](ShardId first, ShardId stride) {
    ::setpriority(PRIO_PROCESS, static_cast<id_t>(::gettid()), low_priority);
    auto looked = std::chrono::steady_clock::now();
    std::shared_ptr<const Layout> known;
    while (following_) {
      bool more = false;
      for (ShardId shard = first; shard < readers_.size(); shard += stride) more |= read_some(shard, consume);
      const std::chrono::duration<double> behind = std::chrono::steady_clock::now() - looked;
      if (more) {
        std::this_thread::sleep_for(longest_pause * (1 - behind / no_pause_after));
        continue;
      }
      std::this_thread::sleep_until(looked + follow_every);
      looked = std::chrono::steady_clock::now();
      const std::shared_ptr<const Layout> latest = layout();
      for (ShardId shard = first; shard < readers_.size(); shard += stride) {
        if (latest != known) add_spares(shard, *latest);
        readers_[shard].look(false);
      }
      known = latest;
    }
  });
}

Violations StoredHistory::finish(const Consumer& consume) {
  stop_following();
  for (std::future<void>& follower : followers_) follower.get();
  if (!followers_.empty()) {
    const Layout last = read_layout();
    plan_.cluster = last.nodes.cluster();
    for (ShardId shard = 0; shard < readers_.size(); ++shard) add_spares(shard, last);
  }
  followers_.clear();
  auto running = in_parallel([&](ShardId first, ShardId stride) {
    for (ShardId shard = first; shard < readers_.size(); shard += stride) readers_[shard].look(true);
    for (bool more = true; std::exchange(more, false);) {
      for (ShardId shard = first; shard < readers_.size(); shard += stride) more |= read_some(shard, consume);
    }
  });
  for (std::future<void>& thread : running) thread.get();
  Violations violations;
  for (CommittedReader& reader : readers_) violations.add(reader.finish());
  return violations;
}

void StoredHistory::read(ShardId shard, const Consumer& consume) {
  readers_[shard].look(true);
  while (const std::optional<storage::Entry> entry = readers_[shard].next()) consume(shard, *entry);
  const Violations violations = readers_[shard].finish();
  if (violations.count > 0) throw Error("shard {}: {}", shard, violations.first.front().text);
}

}  // namespace tw::audit
