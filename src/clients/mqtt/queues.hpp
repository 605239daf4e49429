#pragma once

// Each shard has a queue: a session at the broker, with the subscriptions for its ports. MQTT cannot list
// sessions or subscriptions, so every shard saves the list of them, and so does the broker. One that is on it
// and that this bridge does not use is a *former* queue. Its *heirs* have taken over any of its topics.

#include <atomic>
#include <list>
#include <mutex>

#include "mqtt/broker_list.hpp"
#include "mqtt/leg.hpp"
#include "mqtt/routing.hpp"

namespace tw::mqtt {

using history::BrokerQueue;

/// Counts and logs that the broker has forgotten that queue.
void note_gap(const Shared& shared, const std::string& queue);

/// An edit of the routes was undone before its drain had ended. The queue that has its name back holds older
/// messages than its heirs, so it must stay a former one.
struct QueueNameTaken : Error {
  using Error::Error;
};

/// Any thread may call it.
class Queues {
 public:
  /// `drain` starts on a former queue, and does not wait.
  Queues(const Routing& routing, const Shared& shared, std::uint32_t naming,
         std::function<void(const std::string&)> drain);

  [[nodiscard]] const BrokerQueue& of(ShardId shard) const { return current_.at(shard).queue; }
  /// Stands for the list on a shard that has none, as version 0.2 left it.
  [[nodiscard]] BrokerQueue shared_queue(bool exists) const;
  /// Throws QueueNameTaken.
  void learn(const std::vector<BrokerQueue>& saved);
  /// The list for a shard to save, oldest first. Whether each exists is as that shard `knew` it.
  std::vector<BrokerQueue> list(const std::vector<BrokerQueue>& knew);
  void note_list_saved() { ++lists_saved_; }
  /// Until then no topic may change queues, since the next bridge might reach only a shard that does not
  /// know.
  [[nodiscard]] bool is_listed_everywhere() const { return lists_saved_ == current_.size(); }

  /// Learns the broker's list, and brings it up to date. No queue may be read or subscribe before that: it
  /// might pass one that only the list names, or be unknown after a restore. Throws as BrokerLink does, and
  /// QueueNameTaken.
  void share_list(const std::stop_token& stop);
  /// The broker has forgotten a queue, and so perhaps the list.
  void doubt_list() { is_list_in_doubt_ = true; }

  /// Whether no earlier queue may still hold messages of its topics.
  bool may_be_read(const std::string& name);
  bool all_drained();
  std::vector<std::string> filters_of_former(const std::string& name);
  void note_drained(const std::string& name, bool was_found);

  // These throw as BrokerLink does.

  /// Refuses a broker that would make one session of several queues.
  void check_broker(const std::stop_token& stop);
  /// Has the broker keep messages for all of them, though their shards may be down.
  void subscribe_heirs(const std::string& former, const std::stop_token& stop);
  /// The queue's reader connects and subscribes in `subscribe`, and nobody else does so meanwhile or later.
  void subscribe_own(ShardId shard, const std::function<void()>& subscribe);

 private:
  struct Current {
    BrokerQueue queue;
    std::mutex connecting;
    bool is_subscribed = false;
  };

  struct Former : BrokerQueue {
    bool is_drained = false;
    bool is_missed = false;  // It was not there, which has not been called a gap.
  };

  Former& former(const std::string& name);
  void update_list(BrokerList& broker);
  void learn_from_broker(std::vector<BrokerQueue> listed);
  std::vector<BrokerQueue> list_for_broker(const std::vector<BrokerQueue>& had);
  void report_if_lost(Former& former) const;

  const Routing& routing_;
  const Shared& shared_;
  const std::string stem_;
  const std::function<void(const std::string&)> drain_;
  std::map<ShardId, Current> current_;
  std::atomic<std::size_t> lists_saved_ = 0;
  std::mutex checking_;
  bool is_checked_ = false;
  std::mutex sharing_;
  std::optional<std::vector<BrokerQueue>> at_broker_;
  bool needs_list_ = shared_.broker.keeps_list;
  std::atomic<bool> is_list_in_doubt_ = false;
  std::mutex mutex_;
  std::list<Former> formers_;
};

}  // namespace tw::mqtt
