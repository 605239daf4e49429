#pragma once

#include <future>

#include "mqtt/inbound.hpp"
#include "mqtt/inbox.hpp"
#include "mqtt/lineup.hpp"

namespace tw::mqtt {

/// Carries one queue's messages to their shards, in rounds, over one connection after another. The broker
/// hears that a message has arrived only once it is saved.
class QueueReader : public Leg {
 public:
  void finish() override;

 protected:
  struct Turn {
    std::span<const Message> round;
    bool is_idle = false;  // The broker has read every acknowledgement, and nothing more has come.
  };

  /// With a `shard`, it passes over the others' messages, which their own queues have too.
  QueueReader(Inbound& inbound, std::string name, std::optional<ShardId> shard);

  /// Makes a connection, unless the last one has left its successor, and subscribes.
  void connect(const std::stop_token& stop);
  /// Uses that connection until it is stopped, or `after_round` says so.
  void read(const std::stop_token& stop);

  /// Returns whether the session is the one that earlier connections had.
  virtual bool subscribe(BrokerLink& link, const std::stop_token& stop) = 0;
  /// Returns whether to go on. All that was sent is saved.
  virtual bool after_round(Inbox& inbox, const Turn& turn) = 0;

  [[nodiscard]] Inbound& inbound() const { return inbound_; }
  [[nodiscard]] const Shared& shared() const { return inbound_.shared; }
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] std::string own_topic(std::string_view last_level) const;
  /// Any queue with a wildcard may get the end marks of a former one.
  [[nodiscard]] std::string end_topic() const { return own_topic("end"); }
  [[nodiscard]] bool has_successor() const { return link_ != nullptr; }

 private:
  [[nodiscard]] std::unique_ptr<BrokerLink> dial(const std::stop_token& stop) const;
  void greet(BrokerLink& link, const std::stop_token& stop);
  std::unique_ptr<BrokerLink> look_ahead(BrokerLink& first, const std::stop_token& stop);
  std::unique_ptr<BrokerLink> take_over(Inbox& old, const std::stop_token& stop);
  void keep(Inbox::Rest rest);
  void leave_to_broker();
  void carry(Inbox& inbox, const std::stop_token& stop);
  /// Returns whether the last that it took is a resend.
  bool line_up(Inbox& inbox, Duration wait);
  /// Throws Redial if the next round may have expired by the time that its shard can stamp it.
  void require_known_ages();
  std::vector<Message> take_round();
  [[nodiscard]] bool is_unwanted(const Message& message, const Routing::Target& target) const;
  ShardFeed& feed_of(ShardId shard);
  void send(std::span<const Message> messages);
  void flush(Inbox* inbox);
  void send_ahead(Inbox& inbox);

  Inbound& inbound_;
  const std::string name_;
  const std::optional<ShardId> shard_;
  bool any_tagged_ = false;
  std::unique_ptr<BrokerLink> link_;  // For the next `read`.
  bool is_same_session_ = false;
  Lineup lineup_;
  bool has_new_resends_ = false;  // In the lineup.
  bool has_asked_again_ = false;  // Since the last round.
  std::set<ShardFeed*> unflushed_;
  std::future<void> flushed_;  // It may outlast a connection.
};

}  // namespace tw::mqtt
