#pragma once

#include <map>

#include "protocol/client_frames.hpp"
#include "shard/lead/leader_parts.hpp"
#include "shard/retain/trimmer.hpp"
#include "shard/serve/reading.hpp"

namespace tw::shard {

/// Sends committed outputs to clients. Those that keep up share one pass over each entry. The others read
/// the log at their own pace, so a slow one costs no memory.
class Subscriptions {
 public:
  Subscriptions(const LeaderParts& parts, std::span<history::Cursor> positions,
                std::span<order::ChannelState> channels, NodeId node, const Trimmer& trimmer)
      : parts_(parts), positions_(positions), channels_(channels), node_(node), trimmer_(trimmer) {}

  void subscribe(ClientId client, const protocol::Subscribe& request);
  void acknowledge(ClientId client, history::Cursor cursor);
  void forget(ClientId client);
  [[nodiscard]] bool any() const { return !feeds_.empty(); }
  void on_fetched(WorkerAddress from, Fetched answer, Duration now);

  /// Serves those that keep up. `stopped_after` is the last entry with any work, once the shard has reached
  /// its stop. Returns when to call it again.
  Duration poll(const Quantum& quantum, Duration now, std::optional<Index> stopped_after);
  /// Reads for those that are behind. Returns whether it did.
  bool catch_up(const Quantum& quantum);
  /// Every client that keeps up has been sent everything through that entry.
  [[nodiscard]] bool sent(Index index) const;

 private:
  struct Feed {
    Reading reading;
    Bookmark place;
    std::uint32_t durable = none;
    std::optional<Fetcher> lenders;
    Duration send_at = Duration::min();
    bool told_of_stop = false;
    bool answered = true;  // It has been told where it starts.
    protocol::MessagesWriter unsent;
    bool sharing = false;     // It takes the entry that the shared pass is on,
    std::uint32_t taken = 0;  // and has had this many messages from it.
  };

  /// Moves `head_` on, with every feed that is there.
  void advance_head(const Quantum& quantum);
  /// Gives an entry to every feed that is at it, in one pass. Returns false if no feed is, or if the entry is
  /// not here whole.
  bool share(Index index);
  /// Sends what the feed has gathered, or a heartbeat if one is due.
  void send_due(ClientId client, Feed& feed, Duration now, std::optional<Index> stopped_after);

  /// Whether its next entry is one that only other copies may have.
  [[nodiscard]] bool borrows(const Feed& feed) const;
  /// Returns when to call it again.
  Duration borrow(ClientId client, Feed& feed, Duration now);
  /// Reads one entry for it, and for the feeds that are with it. Returns false if it must wait, or is gone.
  bool read_on(ClientId client, Feed& feed);
  [[nodiscard]] history::Cursor resume_at(const Feed& feed) const;
  [[nodiscard]] bool is_congested(ClientId client) const;

  LeaderParts parts_;
  std::span<history::Cursor> positions_;  // Of the durable subscribers.
  std::span<order::ChannelState> channels_;
  NodeId node_;
  const Trimmer& trimmer_;
  std::map<ClientId, Feed> feeds_;
  std::vector<std::vector<Feed*>> readers_;  // By channel.
  Index head_ = 1;                           // The next entry of the shared pass.
};

}  // namespace tw::shard
