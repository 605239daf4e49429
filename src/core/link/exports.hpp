#pragma once

#include <deque>
#include <vector>

#include "base/quantum.hpp"
#include "link/outbound.hpp"
#include "order/dependence.hpp"
#include "order/frontiers.hpp"
#include "storage/log.hpp"

namespace tw::link {

/// All of a leader's outbound links. It sorts the entries that may leave into them: live ones share one pass
/// over each entry, and one that is behind reads the log for itself.
class Exports {
 public:
  /// No message of an earlier leader is tagged after `newest`.
  Exports(const ShardSpec& shard, Term term, Epoch epoch, Time newest,
          std::vector<history::Receipt>& receipts, Wire& wire);

  /// Null if there is no link to that shard.
  Outbound* find(ShardId to);

  /// Sends on what was waiting for that.
  void set_committed(Index index);
  /// Entries come in order, each once it may leave. What rests on a choice waits for that to be committed.
  void release(Index index, const SharedBytes& batch, const order::Dependence& dependence);
  /// Frontiers that rest on the entries released so far.
  void release(const order::News& news, const order::Dependence& dependence);

  /// For a leader that may let nothing out yet: asks receivers to subscribe. Returns when to call it again.
  Duration call(Duration now);
  /// Serves the links that are behind from the log, but for those whose next entry was sealed before that
  /// time. Returns whether it did anything.
  bool catch_up(storage::Log& log, const Quantum& quantum, Time sealed_from = Time::min());
  /// The same for the overtaken entries.
  bool repay(storage::Log& log, const Quantum& quantum, Duration now);
  /// Sends. Returns when to call it again.
  Duration flush(order::Frontiers& frontiers, Duration now);

  [[nodiscard]] bool delivered(Index index) const;
  /// The earliest tag for whose sake a receiver has not taken all up to that entry: `forever` if they all
  /// have, and nothing if one is behind for another reason.
  [[nodiscard]] std::optional<Time> held_back_for(Index index, Duration now) const;
  [[nodiscard]] const std::vector<Outbound>& links() const { return links_; }

 private:
  struct Route {
    std::uint32_t link = 0;
    std::uint32_t position = 0;
  };

  /// No message up to that entry is tagged after `newest`.
  struct Mark {
    Index index = 0;
    Time newest{};
  };

  /// A message, or without a payload a frontier.
  struct Item {
    Index needs = 0;  // It leaves once this entry is committed. On a channel, these never fall.
    Channel channel = 0;
    Tag tag;
    std::optional<ByteView> payload;
  };

  /// An entry that leaves in parts, with the frontiers that had to wait with it.
  struct Partial {
    Index index = 0;
    Index needs = 0;  // The last choice up to it.
    SharedBytes batch;
    std::vector<Item> items;
  };

  [[nodiscard]] std::span<const Route> routes(Channel channel) const {
    return std::span{routes_}.subspan(first_route_[channel],
                                      first_route_[channel + 1] - first_route_[channel]);
  }
  /// `newest` is the entry's, once it has been needed.
  void add_message(Index index, ByteView batch, std::optional<Time>& newest, Route route,
                   const history::Emit& emit);
  /// Adds it to the live links, or to `only` that one.
  void add_item(Index index, const Item& item, const Outbound* only = nullptr);
  /// Gives a link that has just become live what the others have had: parts of entries, and frontiers.
  void add_partial_entries(Outbound& link);
  void finish_entry(Index index);
  [[nodiscard]] Time newest_in(ByteView batch) const;
  /// Defers, unread, the entries after `index` that are known to be stale.
  void skip_stale_entries(Outbound& link, Index index);
  /// These two serve one entry, if they can.
  bool serve_backlog(std::uint32_t position, storage::Log& log, Time sealed_from);
  bool serve_overtaken(std::uint32_t position, storage::Log& log, Duration now);

  SenderState sender_;
  std::vector<Outbound> links_;
  std::vector<order::Few<std::uint32_t>> loop_links_;  // By loop, those that take its reports.
  std::vector<Route> routes_;
  std::vector<std::uint32_t> first_route_;
  std::vector<Tag> frontiers_;  // By channel, the furthest that has been let out.
  Index released_;              // Whole.
  std::deque<Partial> partials_;
  Time newest_;
  std::deque<Mark> marks_;  // Of the last few seconds.
  std::size_t backlog_turn_ = 0;
  std::size_t repayment_turn_ = 0;
};

}  // namespace tw::link
