#pragma once

#include <set>

#include "history/known_ids.hpp"
#include "mqtt/complaints.hpp"
#include "mqtt/jumps.hpp"
#include "mqtt/payload.hpp"
#include "mqtt/recent_tags.hpp"
#include "mqtt/routing.hpp"

namespace tw::mqtt {

struct Delivery {
  const Message* message = nullptr;
  const Routing::Target* target = nullptr;
  bool outlasts_round = false;  // It may come again, though its round has been acknowledged.
};

/// Saves incoming messages on one shard, and waits for no other. Any thread may call it.
class ShardFeed {
 public:
  ShardFeed(Client& client, const std::vector<client::FoundPort>& ports, const Shared& shared,
            Complaints& complaints);

  /// Takes the session from any earlier bridge, at the first call. That comes before all the others.
  void open();
  [[nodiscard]] std::vector<history::BrokerQueue> earlier_queues() const { return relay_->earlier_queues(); }
  [[nodiscard]] bool was_used_earlier() const;
  void save_queues(const std::vector<history::BrokerQueue>& queues) { relay_->save_queues(queues); }
  /// Waits for nothing. Throws if an earlier call has shown that a later bridge has the session.
  void check_in();
  void await_leader();

  /// Those that do not fit their ports are counted and logged.
  void send(std::span<const Delivery> deliveries);
  /// Waits until all that was sent is saved, and counts it.
  void flush();
  [[nodiscard]] bool is_saved() const { return relay_->saved() >= last_sent_; }
  bool is_saved(const RawPort& port);

  /// The ports keep the ids that they have now, however many more come, until `resends_are_over`.
  void expect_resends();
  /// Whether it has since saved a message with a new id, which the queue brought at QoS 1.
  [[nodiscard]] bool has_had_news() const { return has_had_news_; }
  /// From now on, a message counts as one of those only if the broker says that it is a resend.
  void copies_are_over() { expects_copies_ = false; }
  void resends_are_over();
  /// What a bridge of format 3 left there. It is forgotten when an id of its message would be.
  std::optional<history::Bookmark> bookmark_on(const RawPort& port);

 private:
  struct Port : client::PortRange {
    Duration asked_at{};  // A boot time, before the node gave `latest`.
    std::uint32_t pinned_ids = 0;
    std::uint64_t last_sent = 0;
    bool keeps_bookmark = known_ids < history::KnownIds::latest_kept;
  };

  /// A message that fits its port.
  struct Item : Delivery {
    Reading reading;
  };

  struct Sent {
    Message message;
    PortHandle port = 0;
    std::optional<protocol::Numbered> numbered;
  };

  [[nodiscard]] std::unique_ptr<client::Relay> make_relay(std::string session);
  /// Keeps the messages that the node has refused, and returns how many they are.
  std::size_t set_refused_aside(const std::map<std::uint64_t, Sent>& settled, std::uint64_t through);
  void learn_progress(const std::set<PortHandle>& handles);
  void tell_jumps(const std::map<std::uint64_t, Sent>& settled);
  client::Relay& asker();
  [[nodiscard]] std::optional<protocol::Numbered> number_of(const Message& message,
                                                            const Reading& reading) const;
  Reading read(const Delivery& delivery, Enumerators::Clock::time_point came_by);
  bool is_too_far_ahead(const RawPort& port, Tag tag);
  std::vector<Item> sift(std::span<const Delivery> deliveries);
  void add_id(const Item& item, protocol::Relayed& terms);

  Client& client_;
  const std::vector<client::FoundPort>& found_;
  const Shared& shared_;
  Complaints& complaints_;
  std::uint64_t sender_;  // Each id names it, since the relay loses its name at a change.
  std::mutex mutex_;
  std::vector<Port> ports_;  // By handle.
  RecentTags recent_tags_;
  Jumps jumps_{shared_.counts, complaints_};
  std::mutex settling_;
  std::mutex under_way_mutex_;  // For these two. The client's thread takes it, so it is never held for long.
  std::map<std::uint64_t, Sent> under_way_;
  std::vector<MessageRefused> refusals_;
  std::unique_ptr<client::Relay> relay_;
  std::unique_ptr<client::Relay> second_relay_;
  std::atomic<std::uint64_t> last_sent_ = 0;
  std::atomic<std::uint64_t> may_be_news_ = 0;  // Among those.
  std::atomic<bool> has_had_news_ = false;
  std::atomic<bool> expects_copies_ = true;
};

}  // namespace tw::mqtt
