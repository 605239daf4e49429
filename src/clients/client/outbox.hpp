#pragma once

#include <boost/container/devector.hpp>
#include <deque>
#include <map>
#include <optional>
#include <queue>
#include <vector>

#include "protocol/client_messages.hpp"
#include "protocol/stored_forms.hpp"
#include "tagwarden/client_publisher.hpp"

namespace tw::client {

/// What one session has for one shard that is not yet saved. It does no I/O.
///
/// An item has two numbers: the publisher's, which counts across shards, and its *place* in this shard's
/// session, which is the one on the wire.
class Outbox {
 public:
  /// With `skips`, a number may go without a receipt, as one does whose replay cannot be compared.
  /// Unless it `is_heard`, nobody reads the receipts.
  explicit Outbox(bool replays, bool skips = false, bool is_heard = true)
      : replays_(replays), skips_(skips), is_heard_(is_heard) {}

  /// A port whose replay has begun, and is still too short to be compared.
  struct Doubt {
    std::uint64_t number = 0;  // The first whose receipt is held back.
    std::uint32_t federate = 0;
    std::uint64_t passed = 0;
  };

  void add(std::uint64_t number, protocol::ItemView item, Duration stale_at = forever);
  /// Drops the unsent items that are stale, keeps each port's progress, and returns how many were messages.
  /// Unless a frame could leave, it looks only once a second. Settle first.
  /// If it `keeps_places`, the shard still counts them, since a later publisher goes on from that count.
  std::uint64_t drop_stale(Duration now, bool is_connected, bool keeps_places = false);

  /// The session was opened, perhaps again, so all that is not saved will be sent. Throws ClientError if the
  /// shard's count cannot be squared with this publisher's.
  void opened(std::uint64_t saved, const std::vector<history::PortCount>& ports = {});
  void saved(std::uint64_t through);

  /// Removes the items that are saved, and appends their receipts.
  void settle(std::vector<Receipt>& receipts);
  /// A long replay's receipts take several calls of `settle`, so that the link is served in between.
  [[nodiscard]] bool owes_receipts() const { return !passed_.empty(); }

  /// Appends one frame of unsent items, unless there are none or enough frames are under way. Settle first.
  bool take_frame(Bytes& out, Time sent_at = forever);

  /// All that is unsaved, for a connection that has yet to hear of its opening. Those items keep their places
  /// until a connection is opened with no resend. It gives none if they are many, or one is stale or was
  /// refused. Settle first.
  std::optional<protocol::Publish> take_for_resend(Duration now);

  /// The publisher's number of the item in that place, if it is here.
  [[nodiscard]] std::optional<std::uint64_t> number_at(std::uint64_t place) const;
  /// Sends an empty item in that place, so that later ones keep theirs.
  void skip(std::uint64_t place);
  /// Drops that item and all after it.
  void truncate(std::uint64_t place);

  // After a change, the same publisher goes on in other outboxes.

  /// Keeps what earlier publishers had saved on the port, and how far its replay has come, if `former` knew.
  /// Call it before the first opening.
  void take_over_port(std::uint32_t federate, const Outbox& former, std::uint32_t its_federate);
  /// Moves each item to the outbox that `reroute` gives, once that has changed its port. Settle first.
  void hand_over(const std::function<Outbox&(protocol::ItemView&, Duration& stale_at)>& reroute);

  /// By place. Empty until the first opening has told what the places are.
  [[nodiscard]] std::vector<protocol::Unsaved> unsaved() const;
  /// The lowest number that waits for the shard or for `settle`. Those in doubt wait for the user.
  [[nodiscard]] std::optional<std::uint64_t> oldest() const;
  [[nodiscard]] std::optional<Doubt> oldest_doubt() const;
  [[nodiscard]] std::size_t bytes() const { return bytes_.size() - head_ + entries_.size() * sizeof(Entry); }
  [[nodiscard]] bool ever_opened() const { return ever_opened_; }
  /// What the session had saved on a port when this publisher first opened it.
  [[nodiscard]] history::PortCount saved_earlier(std::uint32_t federate) const;

  [[nodiscard]] bool can_compare(std::uint32_t federate) const;
  /// A port whose replay differs from what is saved, or cannot be compared. The outbox then takes nothing
  /// more.
  [[nodiscard]] std::optional<std::uint32_t> differing_port() const { return differing_port_; }
  /// Some port has not yet had as many items again as it has saved.
  [[nodiscard]] bool awaits_replay() const { return short_ports_ > 0; }
  /// The first such port. It must have one.
  [[nodiscard]] Doubt short_port() const;
  /// Each port that has saved anything has been compared in full, and none differs.
  [[nodiscard]] bool replay_confirmed() const { return ports_in_doubt_ == 0; }

  // A port's replay has *moved* if its items are the saved ones, but under other numbers. Either the ports
  // take other turns, or items that were never saved have been left out. Only the whole session can tell.

  /// The sum of all that `saved_earlier` gives.
  [[nodiscard]] const history::PortCount& all_saved_earlier() const { return all_earlier_; }
  [[nodiscard]] bool holds_moved() const { return !moved_and_held_.empty(); }
  /// It has been given an item that is no replay.
  [[nodiscard]] bool has_news() const { return has_news_; }
  /// Gives the receipts that moved ports hold back. Returns whether there were any.
  bool accept_moved();
  /// Makes a moved port a differing one.
  void refuse_moved();

 private:
  struct Entry {
    std::uint64_t number = 0;
    std::uint32_t size = 0;
    bool skipped = false;
    bool dropped = false;  // Only its progress is left.
    bool resent = false;   // The shard may yet take it in this place.
    Duration stale_at = forever;
  };

  struct Earlier {
    history::PortCount saved;
    history::PortCount passed;
    std::uint64_t added = 0;          // Passed over or not.
    Tag progress;                     // Of those that were passed over.
    std::vector<std::uint64_t> held;  // Numbers that get receipts if the whole replay proves equal.
    bool is_confirmed = false;
    bool is_taken_over = false;  // The shard's count includes this publisher's own items.
  };

  void push(std::uint64_t number, const protocol::ItemView& item, Duration stale_at);
  void pass_over(std::uint64_t number, const protocol::ItemView& item, Earlier& earlier);
  /// The later item takes the progress of the earlier, and so owes its receipts.
  void merge(Entry& earlier, std::uint64_t later);
  void confirm(Earlier& earlier);
  void count_in(const Earlier& earlier);
  void learn_earlier(const std::vector<history::PortCount>& ports);

  bool replays_;
  bool skips_;
  bool is_heard_;
  /// By an item's number: those of the stale declarations that it stands for.
  std::map<std::uint64_t, std::vector<std::uint64_t>> merged_;
  // A replay is passed over port by port, since a change may have brought ports together from several shards.
  std::map<std::uint32_t, Earlier> earlier_;
  history::PortCount all_earlier_;
  std::size_t ports_in_doubt_ = 0;
  std::size_t short_ports_ = 0;
  std::optional<Doubt> moved_;                 // The first port that did.
  std::vector<std::uint32_t> moved_and_held_;  // Ports.
  bool has_news_ = false;
  std::optional<std::uint32_t> differing_port_;
  std::uint64_t differing_number_ = 0;
  std::map<std::uint64_t, std::uint32_t> doubts_;  // The ports that hold numbers, by their first.
  std::priority_queue<std::uint64_t, std::deque<std::uint64_t>, std::greater<>> passed_;  // Owed receipts.
  boost::container::devector<Entry> entries_;
  Bytes bytes_;  // The encoded items, from `head_` on.
  std::size_t head_ = 0;
  std::uint64_t first_ = 1;  // The place of the first entry.
  std::uint64_t saved_ = 0;
  bool ever_opened_ = false;
  bool has_resent_ = false;      // On the latest connection.
  std::uint64_t ever_sent_ = 0;  // The highest place, on any connection.
  std::size_t sent_entries_ = 0;
  std::size_t sent_bytes_ = 0;
  Duration first_stale_at_ = forever;  // No unsent item is stale before this.
  Duration looked_for_stale_at_{};
  boost::container::devector<std::uint64_t> frame_ends_;  // The last place of each frame under way.
};

}  // namespace tw::client
