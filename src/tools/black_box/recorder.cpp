#include "black_box/recorder.hpp"

#include "config/select.hpp"
#include "plan/lookup.hpp"
#include "storage/followed_folders.hpp"

namespace tw::black_box {
namespace {

constexpr std::size_t bytes_a_poll = std::size_t{256} << 10U;
constexpr Duration between_tries = std::chrono::seconds{1};
constexpr Duration loss_shown_for = std::chrono::minutes{1};

/// Zero if it has none.
Index last_recorded(const fs::path& shard, std::uint64_t seed) {
  for (std::vector<StepsFile> files = steps_in(shard); !files.empty(); files.pop_back()) {
    const std::vector<StoredBlock> blocks = read_labels(files.back().path, seed);
    if (!blocks.empty()) return blocks.back().label.last;
  }
  return 0;
}

}  // namespace

void Recorder::set(const BlackBoxSpec& spec, bool certain) {
  is_certain_ = certain;
  if (spec == spec_) return;
  if (spec.federates != spec_.federates) chosen_.clear();
  // What is not yet written is read again.
  followers_.clear();
  store_.reset();
  failure_shown_until_ = retry_at_ = {};
  spec_ = spec;
}

const Members& Recorder::chosen_in(ShardId shard) {
  if (chosen_.empty()) {
    const Plan plan = node_.load_plan();
    const std::vector<bool> is_chosen = config::select_any(plan::federate_names(plan), spec_.federates);
    for (const ShardSpec& each : plan.shards) chosen_.push_back(members_of(each, is_chosen));
  }
  return chosen_.at(shard);
}

Recorder::Follower& Recorder::follower_of(ShardId shard) {
  if (const auto known = followers_.find(shard); known != followers_.end()) return known->second;
  const fs::path directory = shard_path(generation_path(box_of(node_, spec_), node_.identity()), shard);
  const Index recorded = last_recorded(directory, block_seed(node_.identity(), shard));
  return followers_[shard] = {.read = recorded};
}

bool Recorder::poll(const std::vector<const ShardSpec*>& held, Duration now) {
  if (spec_.federates.empty() || now < retry_at_) return false;
  bool more = false;
  const auto work = [&] {
    std::erase_if(followers_, [&](const auto& each) {
      return std::ranges::count(held, each.first, &ShardSpec::id) == 0;
    });
    for (const ShardSpec* shard : held) {
      if (chosen_in(shard->id).empty()) continue;
      Follower& follower = follower_of(shard->id);
      if (is_certain_) write_committed(shard->id, follower, false);
      more |= read_some(*shard, follower, now);
    }
    if (!store_ || now < expire_at_) return;
    expire_at_ = now + between_tries;
    store_->expire();
  };
  return attempt(now, work) && more;
}

void Recorder::finish(const std::vector<const ShardSpec*>& held, Duration now) {
  if (spec_.federates.empty()) return;
  attempt(now, [&] {
    // A first run may end before any round has told of the settings, and then there is nothing to delete.
    is_certain_ = is_certain_ || !fs::exists(box_of(node_, spec_));
    if (!is_certain_) return;
    while (poll(held, now)) continue;
    for (auto& [shard, follower] : followers_) write_committed(shard, follower, true);
  });
  followers_.clear();
}

bool Recorder::read_some(const ShardSpec& shard, Follower& follower, Duration now) {
  if (now < follower.retry_at) return false;
  const auto is_waiting = [&] {
    return follower.unwritten.size() > 1 && follower.unwritten.front().label.last <= follower.committed;
  };
  if (is_waiting()) return false;
  std::optional<storage::LogReader>& log = follower.log;
  try {
    if (!log) {
      const fs::path path = node_.log_path(shard.id);
      if (!fs::exists(storage::present_path(path)) || !storage::has_log(*storage::open_disk(path)))
        return false;
      log.emplace(path);
      follower.maker.emplace(shard, chosen_in(shard.id), WallTime{node_.identity().origin_ns},
                             std::min(most_block_bytes, spec_.size_bytes / 8));
    }
    if (follower.read >= log->last()) log->refresh();
    if (std::max(follower.read, log->first() - 1) >= log->last()) return false;
    if (follower.has_read && follower.read + 1 < log->first()) {
      drop_uncommitted(follower);
      fail(fmt::format("lacks entries {} to {} of shard {}, which had left the log before it read them",
                       follower.read + 1, log->first() - 1, shard.id),
           now + loss_shown_for);
    }
    log->seek(std::max(follower.read + 1, log->first()));
    for (std::size_t bytes = 0; bytes < bytes_a_poll;) {
      const std::optional<storage::Entry> entry = log->next();
      if (!entry) return is_waiting();
      follower.maker->add(*entry, follower.unwritten);
      follower.read = entry->index;
      follower.has_read = true;
      follower.committed = std::max(follower.committed, header_of(*entry->payload).round);
      bytes += entry->payload->size();
    }
    return true;
  } catch (const storage::Trimmed&) {  // NOLINT(bugprone-empty-catch): the next look says what is lacking.
  } catch (
      const storage::Rewound&) {  // NOLINT(bugprone-empty-catch): a new leader's entries are read instead.
  } catch (const std::runtime_error& error) {
    follower.retry_at = now + between_tries;
    fail(fmt::format("cannot read the log of shard {}: {}", shard.id, error.what()), now + 2 * between_tries);
  }
  log.reset();
  drop_uncommitted(follower);
  return true;
}

void Recorder::drop_uncommitted(Follower& follower) const {
  std::deque<Block>& blocks = follower.unwritten;
  for (; !blocks.empty() && blocks.back().label.first > follower.committed; blocks.pop_back())
    follower.read = blocks.back().label.first - 1;
  if (blocks.empty() || blocks.back().label.last <= follower.committed) return;
  Block& last = blocks.back();
  follower.read = last.label.last = follower.committed;
  last.batches.resize(last.label.last - last.label.first + 1);
  last.label.sealed.to = WallTime{node_.identity().origin_ns} + header_of(last.batches.back()).sealed;
}

void Recorder::write_committed(ShardId shard, Follower& follower, bool ends) {
  if (ends) drop_uncommitted(follower);
  std::deque<Block>& blocks = follower.unwritten;
  for (; blocks.size() > (ends ? 0 : 1) && blocks.front().label.last <= follower.committed;
       blocks.pop_front()) {
    if (!store_) store_.emplace(node_, spec_);
    store_->add(shard, blocks.front());
  }
}

bool Recorder::attempt(Duration now, const std::function<void()>& work) {
  try {
    work();
    return true;
  } catch (const std::exception& error) {
    store_.reset();
    retry_at_ = now + between_tries;
    fail(fmt::format("records nothing: {}", error.what()), now + 2 * between_tries);
    return false;
  }
}

void Recorder::fail(std::string failure, Duration until) {
  failure_ = std::move(failure);
  failure_shown_until_ = until;
}

}  // namespace tw::black_box
