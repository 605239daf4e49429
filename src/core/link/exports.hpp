#pragma once

#include <deque>
#include <vector>

#include "link/commit_times.hpp"
#include "link/outbound.hpp"
#include "order/frontiers.hpp"
#include "storage/log.hpp"

namespace tw::link {

/// All of a leader's outbound links. It sorts committed entries into them: live ones share one pass over each
/// entry, and one that is behind reads the log for itself.
class Exports {
 public:
  /// No message of an earlier leader is tagged after `newest`.
  Exports(const ShardSpec& shard, Term term, Epoch epoch, Time newest,
          std::vector<history::Receipt>& receipts, Wire& wire);

  /// Null if there is no link to that shard.
  Outbound* find(ShardId to);

  /// Entries come in order, each once it may leave.
  void release(Index index, ByteView batch, Time now);
  /// Frontiers that rest on the entries released so far.
  void release(const order::News& news);

  /// Each parcel from now on has that backup's number, or none if it is zero.
  void mark_parcels(std::uint64_t backup) { tenure_.backup = backup; }

  /// Serves short backlogs, and sends. Returns when to call it again.
  Duration poll(storage::Log& log, order::Frontiers& frontiers, Duration now);
  /// A receiver is being served from the log.
  [[nodiscard]] bool has_backlog() const;
  [[nodiscard]] Duration surge_paused_until() const;
  /// Serves a little of the long backlogs. Returns whether it did anything.
  bool catch_up(storage::Log& log);
  /// The same for the overtaken entries.
  bool repay(storage::Log& log, Duration now);

  [[nodiscard]] bool delivered(Index index) const;
  [[nodiscard]] const std::vector<Outbound>& links() const { return links_; }

 private:
  struct Route {
    std::uint32_t link = 0;
    std::uint32_t position = 0;
  };

  enum class Taking : std::uint8_t { no, yes, dated };

  /// No message up to that entry is tagged after `newest`.
  struct Mark {
    Index index = 0;
    Time newest{};
  };

  [[nodiscard]] std::span<const Route> routes(Channel channel) const {
    if (!is_exported_[channel]) return {};
    return std::span{routes_}.subspan(first_route_[channel],
                                      first_route_[channel + 1] - first_route_[channel]);
  }
  /// `newest` is the entry's, once it has been needed.
  void add_message(Index index, ByteView batch, std::optional<Time>& newest, Route route,
                   const history::Emit& emit);
  [[nodiscard]] bool has_message_for(std::uint32_t link, ByteView batch) const;
  [[nodiscard]] Time newest_in(ByteView batch) const;
  /// Defers, unread, the entries after `index` that are known to be stale.
  void leap(Outbound& link, Index index);
  /// Gives the entry to every link that wants it next, so links that are behind share one pass over the log.
  void serve_entry(const storage::Entry& entry);
  /// These two return the bytes that they have read: at least `most` if there may be more to do.
  std::size_t serve_backlog(std::uint32_t link, storage::Log& log, std::size_t most);
  std::size_t repay(std::uint32_t link, storage::Log& log, std::size_t most, Duration now);

  const ShardSpec& shard_;
  Tenure tenure_;
  std::vector<Outbound> links_;
  std::vector<Taking> taking_;  // By link, while an entry is served.
  std::vector<Route> routes_;
  std::vector<std::uint32_t> first_route_;
  std::vector<bool> is_exported_;  // Few are, and this is small enough to stay in the cache.
  Index released_;
  Time newest_;
  std::deque<Mark> marks_;  // Of the last few seconds.
  CommitTimes commit_times_;
  std::size_t backlog_turn_ = 0;
  std::size_t repayment_turn_ = 0;
};

}  // namespace tw::link
