#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <queue>
#include <set>

#include "shard/lead/leader_parts.hpp"
#include "shard/retain/trimmer.hpp"
#include "shard/serve/durable_places.hpp"
#include "shard/serve/feed_writer.hpp"
#include "shard/serve/recall.hpp"
#include "shard/serve/seat_excerpts.hpp"
#include "shard/serve/slowest_of_late.hpp"

namespace tw::shard {

/// Sends committed outputs to clients. Those that keep up are *in step*: they share one pass over each entry,
/// and cost nothing while it has nothing for them. The others read the log at their own pace, so a slow one
/// costs no memory.
class Subscriptions {
 public:
  Subscriptions(const LeaderParts& parts, order::State& state, Tables& tables, const Trimmer& trimmer)
      : parts_(parts), state_(state), tables_(tables), node_(parts.copy.self.node), trimmer_(trimmer) {}

  void subscribe(ClientId client, const protocol::Subscribe& request, const std::string& certificate);
  void acknowledge(ClientId client, history::Cursor cursor);
  void forget(ClientId client);
  [[nodiscard]] bool any() const { return !feeds_.empty(); }
  void on_recalled(WorkerAddress from, const Recalled& answer, Duration now);

  /// `stopped_after` is the last entry with any work, once the shard has reached its stop. Returns when to
  /// call it again.
  Duration poll(Duration now, std::optional<Index> stopped_after);
  /// Every client that keeps up has been sent everything through that entry.
  [[nodiscard]] bool sent(Index index) const;

  struct LastSent {
    std::uint32_t seat = none;  // Its first port, if the feed is a holder's.
    std::string_view certificate;
    Time tag{};
    const SlowestOfLate* slowest = nullptr;
  };
  /// Of each feed that has had a message.
  [[nodiscard]] std::vector<LastSent> last_sent() const;
  /// Each client that reads any of those channels, with the first.
  [[nodiscard]] std::vector<protocol::Reader> readers_of(std::vector<Channel> channels) const;

 private:
  struct Feed {
    ClientId client = 0;
    Reading reading;
    Bookmark place;  // While it is in step, its cursor is `head_` instead.
    std::uint32_t durable = none;
    std::string name;  // Of a durable subscriber.
    std::optional<Lenders> lenders;
    Duration speak_at = Duration::min();
    std::optional<Tag> told_of_stop;
    bool answered = true;  // It has been told where it starts.
    FeedWriter unsent;
    bool is_of_seat = false;
    bool in_step = false;
    bool awaits_heartbeat = false;  // It is in `heartbeats_`.
    std::uint64_t pass = 0;         // The last pass that it took part in,
    std::uint32_t taken = 0;        // and how many messages it had from that.
    // A seat's holder gets only its own tenure. Its feed ends once it has had that, and another has begun.
    const history::Tenure* tenure = nullptr;  // The seat's latest.
    Tag since{Time::min()};
    Tag until = Tag::never();
    /// After a change, a durable subscriber may be further in some outputs than in others.
    std::map<Channel, Index> later_starts;
    Time last_tag = Time::min();
    SlowestOfLate slowest;
    std::string certificate;

    [[nodiscard]] bool covers(Channel channel, Tag tag, Index index) const {
      const auto start = later_starts.find(channel);
      return tag >= since && tag < until && (start == later_starts.end() || index >= start->second);
    }
  };

  using Readers = boost::container::small_vector<Feed*, 1>;
  using Heartbeat = std::pair<Duration, ClientId>;

  [[nodiscard]] std::size_t most_shared_channels() const;
  void try_to_get_in_step(Feed& feed);
  /// It has had every entry before `head_`.
  void fall_out_of_step(Feed& feed);
  void all_fall_out_of_step();
  /// Whether it takes the messages of this pass.
  bool takes_part(Feed& feed, Index index);
  /// For those in step. Returns when the next is due.
  Duration send_heartbeats(Duration now);

  /// Moves `head_` on, with every feed that is there.
  void advance_head();
  void find_wanted(ByteView batch);
  /// Of a message in `wanted_`, into the cache.
  void fetch_readers_of(std::size_t position) const;
  /// Gives an entry to every feed that is at it, in one pass, and returns the bytes read and copied. Returns
  /// nothing if no feed is, or if the entry is not here whole.
  std::optional<std::size_t> share(Index index);
  /// Lets the feeds that are behind read, and returns when to call it again.
  Duration take_turns(Duration now, Index least_entries);
  /// Sends what the feed has gathered, or a heartbeat if one is due.
  void speak(Feed& feed, Duration now);
  /// The stop, if the shard has reached it and all its work lies before that entry.
  [[nodiscard]] std::optional<Tag> stop_before(Index index) const;

  /// Call before any feed is given an entry that it has not had.
  void bound_feeds_of_past_holders();
  void end_feeds_of_past_holders();
  void end_after_open_entry(ClientId client);
  void refuse_holder(ClientId client, const char* reason);
  void refuse_lost(ClientId client, const Feed& feed);
  /// Call before using a feed's `durable`, since `apply` may have added or removed subscribers.
  void follow_renumbering();
  /// Of the subscriber's outputs. They differ only after a change.
  [[nodiscard]] std::uint32_t least_acknowledged(std::uint32_t output) const;
  /// Takes the feed past what was cut for it. Returns false if that has yet to be committed.
  bool skip_cut(Feed& feed, Duration now);
  /// The log may have let go of what lies between a durable subscriber's acknowledgement and its place.
  void skip_quiet_stretch(Feed& feed) const;
  /// Whether its next entry is one that only other copies may have.
  [[nodiscard]] bool borrows(const Feed& feed) const;
  /// Returns when to call it again.
  Duration borrow(ClientId client, Feed& feed, Duration now);
  /// Once every copy has said where its log begins, a reader from the start goes to the earliest.
  void seek_earliest_lender(Feed& feed) const;
  /// Reads towards `head_`, taking along the feeds that it passes, and adds the bytes to `scanned`.
  Reading::Progress catch_up(Feed& feed, Index least_entries, std::uint64_t& scanned);
  /// The same for a seat's holder. Returns false if it got nowhere.
  bool read_excerpts(Feed& feed, Index least_entries, std::uint64_t& scanned);
  [[nodiscard]] history::Cursor resume_at(const Feed& feed) const;
  [[nodiscard]] bool is_congested(ClientId client) const;

  LeaderParts parts_;
  order::State& state_;
  Tables& tables_;
  NodeId node_;
  const Trimmer& trimmer_;
  DurablePlaces durable_places_{parts_, tables_.subscribers};
  std::uint64_t renumberings_ = tables_.renumberings;
  SeatExcerpts excerpts_{parts_.spec, parts_.log};
  std::map<ClientId, Feed> feeds_;
  std::map<ClientId, Feed*> out_of_step_;
  std::size_t channels_in_step_ = 0;
  std::vector<Feed*> gathering_;  // Those that a pass has given messages in this poll.
  std::priority_queue<Heartbeat, std::vector<Heartbeat>, std::greater<>> heartbeats_;
  std::uint64_t pass_ = 0;
  std::vector<Readers> readers_;       // By channel.
  std::vector<bool> was_read_;         // The same, and small enough to stay in the cache.
  std::vector<history::Emit> wanted_;  // During a pass: the entry's messages on those channels.
  Index head_ = 1;                     // The next entry of the shared pass.
  std::map<std::uint32_t, std::set<ClientId>> holders_;  // By their seat's first port.
  std::map<ClientId, Index> past_holders_;  // With the last entry that may have a message for each.
  std::optional<Index> stopped_after_;      // As of the last poll,
  std::optional<Tag> stop_at_head_;         // and what the feeds in step were told then.
  ClientId next_turn_ = 0;  // Where the last poll left off, if it did not get through them all.
};

}  // namespace tw::shard
