#include "black_box/recorder.hpp"

#include "config/select.hpp"
#include "plan/lookup.hpp"
#include "storage/followed_folders.hpp"

namespace tw::black_box {
namespace {

constexpr std::size_t bytes_a_poll = std::size_t{256} << 10U;
constexpr Duration between_tries = std::chrono::seconds{1};
constexpr Duration loss_shown_for = std::chrono::minutes{1};

std::optional<Label> last_recorded(const fs::path& shard, std::uint64_t seed) {
  for (std::vector<StepsFile> files = steps_in(shard); !files.empty(); files.pop_back()) {
    const std::vector<StoredBlock> blocks = read_labels(files.back().path, seed).blocks;
    if (!blocks.empty()) return blocks.back().label;
  }
  return std::nullopt;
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
  const std::optional<Label> last = last_recorded(directory, block_seed(node_.identity(), shard));
  return followers_[shard] =
             last ? Follower{.read = last->last, .recorded_until = last->sealed.to} : Follower{};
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
      if (is_certain_) write_committed(shard->id, follower, false, now);
      more |= follow(*shard, follower, now);
      if (follower.has_other_history && is_certain_) {
        more = true;
        return set_box_aside(follower.recorded_until.value(), now);
      }
    }
    if (!store_ || now < expire_at_) return;
    expire_at_ = now + between_tries;
    store_->expire();
    if (store_->take_shortage())
      fail("keeps less than its size, since its disk is nearly full", now + loss_shown_for);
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
    for (auto& [shard, follower] : followers_) write_committed(shard, follower, true, now);
  });
  followers_.clear();
}

void Recorder::finish_generation(const std::vector<storage::Position>& ends, Duration now) {
  attempt(now, [&] {
    const fs::path generation = generation_path(box_of(node_, spec_), node_.identity());
    for (const folder::NodePlan plan = node_.load_node_plan(); const ShardSpec& shard : plan.shards) {
      const std::optional<Label> last =
          last_recorded(shard_path(generation, shard.id), block_seed(node_.identity(), shard.id));
      const storage::Position end = ends.at(shard.id);
      // A log that ends in another term may have entries that never counted.
      if (!last || last->last >= end.index || node_.read_log(shard.id).last_term() != end.term) continue;
      // The change may have chosen other federates.
      chosen_.resize(ends.size());
      chosen_[shard.id] = last->federates;
      Follower& follower = follower_of(shard.id);
      follower.committed = end.index;
      while (follow(shard, follower, now)) write_committed(shard.id, follower, false, now);
      write_committed(shard.id, follower, true, now);
    }
  });
  followers_.clear();
}

bool Recorder::follow(const ShardSpec& shard, Follower& follower, Duration now) {
  if (now < follower.retry_at || follower.has_block_to_write()) return false;
  const auto start_again = [&] {
    follower.log.reset();
    drop_uncommitted(follower);
    return true;
  };
  try {
    return (follower.log || open_log(shard, follower)) && read_some(shard.id, follower, now);
  } catch (const storage::Trimmed&) {
    return start_again();
  } catch (const storage::Rewound&) {
    return start_again();
  } catch (const std::runtime_error& error) {
    follower.retry_at = now + between_tries;
    fail(fmt::format("cannot read the log of shard {}: {}", shard.id, error.what()), now + 2 * between_tries);
    return start_again();
  }
}

bool Recorder::open_log(const ShardSpec& shard, Follower& follower) {
  const fs::path path = node_.log_path(shard.id);
  if (!fs::exists(storage::present_path(path)) || !storage::has_log(*storage::open_disk(path))) return false;
  follower.log = std::make_unique<storage::LogReader>(path);
  follower.maker =
      std::make_unique<BlockMaker>(shard, chosen_in(shard.id), WallTime{node_.identity().origin_ns},
                                   std::min(most_block_bytes, spec_.size_bytes / 8));
  return true;
}

bool Recorder::read_some(ShardId shard, Follower& follower, Duration now) {
  storage::LogReader& log = *follower.log;
  if (follower.read >= log.last()) log.refresh();
  compare_with_box(follower);
  if (follower.has_other_history) return false;
  // The log can no longer tell whether those were taken back.
  if (follower.read < log.first()) drop_uncommitted(follower);
  if (follower.read + 1 < log.first()) {
    // A copy that has been away skips entries too, and the others have recorded those.
    if (follower.caught_up_at && now - *follower.caught_up_at > between_tries) {
      fail(fmt::format("lacks entries {} to {} of shard {}, which had left the log before it read them",
                       follower.read + 1, log.first() - 1, shard),
           now + loss_shown_for);
    }
    follower.read = log.first() - 1;
  }
  FreshEntries& fresh = fresh_of_(shard);
  for (std::size_t bytes = 0; follower.read < log.last();) {
    if (bytes >= bytes_a_poll) return true;
    // A log that ends in some term has every earlier entry of that term's leader.
    const std::optional<storage::Entry> at_hand = fresh.take({log.last_term(), follower.read + 1});
    const storage::Entry entry = at_hand ? *at_hand : entry_at(log, follower.read + 1);
    // The reader tells of a cut only if it stands past it.
    log.seek(entry.index + 1);
    follower.maker->add(entry, follower.unwritten);
    follower.read = entry.index;
    follower.committed = std::max(follower.committed, header_of(*entry.payload).round);
    bytes += entry.payload->size();
  }
  follower.caught_up_at = now;
  return follower.has_block_to_write();
}

// A log that is only behind, as on a new disk, fills up with entries that were sealed no later.
void Recorder::compare_with_box(Follower& follower) const {
  if (!follower.recorded_until) return;
  storage::LogReader& log = *follower.log;
  const Index index = std::min(follower.read, log.last());
  follower.has_other_history =
      index >= log.first() &&
      WallTime{node_.identity().origin_ns} + header_of(*entry_at(log, index).payload).sealed >
          *follower.recorded_until;
  if (!follower.has_other_history && index == follower.read) follower.recorded_until.reset();
}

// Two histories have the same indices, so no reader could tell them apart in one box.
void Recorder::set_box_aside(WallTime recorded_until, Duration now) {
  followers_.clear();
  store_.reset();
  const fs::path box = box_of(node_, spec_);
  const fs::path aside = box.parent_path() / fmt::format("abandoned-{}", recorded_until.count());
  storage::make_directory(aside);
  fs::rename(box, aside / box.filename());
  storage::open_disk(aside)->sync_names();
  fail(fmt::format("begins anew, since the logs have gone back. Its earlier record is in {}", aside.string()),
       now + loss_shown_for);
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

void Recorder::write_committed(ShardId shard, Follower& follower, bool ends, Duration now) {
  if (ends) drop_uncommitted(follower);
  std::deque<Block>& blocks = follower.unwritten;
  for (; blocks.size() > (ends ? 0 : 1) && blocks.front().label.last <= follower.committed;
       blocks.pop_front()) {
    if (!store_) store_.emplace(node_, spec_);
    if (!store_->add(shard, blocks.front()))
      fail(fmt::format(
               "lacks steps of shard {}: its size is too small for the plan, the code and one round of steps",
               shard),
           now + loss_shown_for);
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
